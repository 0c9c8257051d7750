// What a plant answers when some of its nodes have dropped files that another keeps.
#include <gtest/gtest-spi.h>

#include "plant/test_full_disk.h"

namespace weir::test_substation {
namespace {

TEST_F(FullDisk, ANodeThatHasDroppedFilesAnswersAtNoMomentOfARestart) {
  write_for(10s);
  Node& node = follower();
  store_of(node).evict_oldest();
  scheduler.run_for(2s);
  for (Node& each : nodes) stop(each);
  for (Node& each : nodes) start(each);
  EXPECT_FALSE(scheduler.run_until([&] { return node.plant->check_keeps_most().ok(); }, 10s));
}

// A node does not fetch again what it has dropped.
TEST_F(FullDisk, AReadThatMayNeedRowsThatOnlyADeadNodeKeepsIsRefused) {
  ASSERT_EQ(write(leader(), "first", 1, 1), ok());
  write_for(10s);
  Node& keeper = follower();
  for (Node& node : nodes) {
    if (&node != &keeper) store_of(node).evict_oldest(2);
  }
  scheduler.run_for(10s);
  stop(keeper);
  scheduler.run_for(10s);
  const Status whole = read_guarded(leader());
  EXPECT_TRUE(absl::IsUnavailable(whole)) << whole;
  EXPECT_THAT(message_of(whole), testing::HasSubstr("bring " + keeper.machine.self() + " back"));
  EXPECT_EQ(read_guarded(leader(), leader().plant->wall_ns() + Duration(27h).count()), ok());

  keeper.machine.disk.restore({});
  start(keeper);
  scheduler.run_for(30s);
  EXPECT_EQ(read_guarded(leader()), ok());
}

TEST_F(FullDisk, SoIsOneWhenThatNodeDiesAsTheOthersDropThem) {
  write_for(10s);
  Node& keeper = follower();
  for (Node& node : nodes) {
    if (&node != &keeper) store_of(node).evict_oldest(2);
  }
  scheduler.run_for(1s);
  stop(keeper);
  scheduler.run_for(10s);
  EXPECT_TRUE(absl::IsUnavailable(read_guarded(leader()))) << read_guarded(leader());
}

TEST_F(FullDisk, ADeadNodeStopsNoReadUntilTheOthersDropWhatItHas) {
  write_for(20s);
  for (Node& node : nodes) store_of(node).evict_oldest(1);
  scheduler.run_for(10s);
  stop(follower());
  scheduler.run_for(10s);
  EXPECT_EQ(read_guarded(leader()), ok());
  store_of(leader()).evict_oldest(1);
  scheduler.run_for(1s);
  EXPECT_TRUE(absl::IsUnavailable(read_guarded(leader()))) << read_guarded(leader());
}

TEST_F(FullDisk, ADeadNodeStopsNoReadOfTimesAfterTheDroppedSamples) {
  const int64_t dropped_ns = leader().plant->wall_ns();
  ASSERT_EQ(write(leader(), "early", dropped_ns, 1), ok());
  write_for(40s);
  stop(follower());
  scheduler.run_for(10s);
  Node& node = leader();
  const Position floor = floor_of(node);
  cramp(node);
  ASSERT_TRUE(scheduler.run_until([&] { return floor_of(node) > floor; }, 10s));
  EXPECT_TRUE(absl::IsUnavailable(read_guarded(node, dropped_ns)));
  EXPECT_EQ(read_guarded(node, dropped_ns + 1), ok());
}

TEST_F(FullDisk, NorForASampleFromTheFutureThatAllHaveDropped) {
  const int64_t now_ns = leader().plant->wall_ns();
  ASSERT_EQ(write(leader(), "ahead", now_ns + Duration(1h).count(), 1), ok());
  write_for(40s);
  const auto drop_some = [&](Node& node) {
    const Position floor = floor_of(node);
    cramp(node);
    ASSERT_TRUE(scheduler.run_until([&] { return floor_of(node) > floor; }, 10s));
    node.machine.disk.faults = {};
  };
  for (Node& node : nodes) drop_some(node);
  write_for(10s);
  stop(follower());
  write_for(30s);
  Node& node = leader();
  drop_some(node);
  EXPECT_TRUE(absl::IsUnavailable(read_guarded(node)));
  EXPECT_EQ(read_guarded(node, now_ns), ok());
}

TEST_F(FullDisk, AReadIsRefusedWhileANodeThatIsFarBehindStillHasItsRows) {
  write_for(10s);
  Node& keeper = follower();
  stop(keeper);
  write_for(20s);
  Node& node = leader();
  store_of(node).evict_oldest(store_of(node).stats().file_count - 1);
  scheduler.run_for(5s);
  keeper.machine.disk.faults.full_under = "/store/";
  start(keeper);
  scheduler.run_for(1s);
  for (Node& other : nodes) {
    if (&other != &keeper && &other != &node)
      store_of(other).evict_oldest(store_of(other).stats().file_count - 1);
  }
  scheduler.run_for(2s);
  ASSERT_EQ(floor_of(keeper), Position{});
  ASSERT_LT(store_of(keeper).sealed().position, floor_of(node));
  EXPECT_TRUE(absl::IsUnavailable(read_guarded(node))) << read_guarded(node);
}

TEST_F(FullDisk, ANodeThatIsCopyingTheHistoryStopsNoRead) {
  write_for(20s);
  for (Node& node : nodes) store_of(node).evict_oldest(2);
  Node& heir = follower();
  stop(heir);
  heir.machine.disk.restore({});
  heir.machine.disk.faults.full_under = "/store/";
  start(heir);
  scheduler.run_for(5s);
  ASSERT_LT(store_of(heir).sealed().position, floor_of(leader()));
  EXPECT_EQ(read_guarded(leader()), ok());
}

// It keeps the only copies, and one of them is unreadable as it starts.
class KeeperWithABadSector : public FullDisk {
 protected:
  Node& restart_keeper() {
    write_for(20s);
    Node& keeper = follower();
    const Position second = store_of(keeper).spans_after({}).at(1)->header().after.position;
    for (Node& node : nodes) {
      if (&node != &keeper) store_of(node).evict_oldest(5);
    }
    scheduler.run_for(5s);
    stop(keeper);
    keeper.machine.disk.faults.reads_fail_as_bad_sectors = true;
    keeper.machine.disk.faults.read_fails = [second](const std::string& path, auto /*offset*/) {
      return path.ends_with(".span") && path.find(fmt::format("/{:012}-", second)) != path.npos;
    };
    start(keeper);
    return keeper;
  }
};

TEST_F(KeeperWithABadSector, KeepsThemIfTheFileCanSoonBeRead) {
  Node& keeper = restart_keeper();
  write_for(1min);
  EXPECT_TRUE(absl::IsUnavailable(read_guarded(leader()))) << read_guarded(leader());
  keeper.machine.disk.faults = {};
  scheduler.run_for(20s);
  EXPECT_EQ(read(keeper), saved);
  EXPECT_EQ(floor_of(keeper), Position{});
}

TEST_F(KeeperWithABadSector, KeepsThemUntilAPersonRemovesTheFile) {
  Node& keeper = restart_keeper();
  EXPECT_FALSE(scheduler.run_until([&] { return keeper.plant->knows_registers(); }, 11min));
  EXPECT_EQ(floor_of(keeper), Position{});
  EXPECT_THAT(keeper.plant->alarms(),
              testing::Contains(testing::Field(&Alarm::code, "last_copy_damaged")));
  write_for(5s);

  stop(keeper);
  fake::Disk& disk = keeper.machine.disk;
  for (const auto& [path, bytes] : disk.image()) {
    if (disk.faults.read_fails(path, 0)) {
      ASSERT_EQ(disk.remove(path), ok());
    }
  }
  start(keeper);
  EXPECT_TRUE(scheduler.run_until([&] { return keeper.plant->knows_registers(); }, 1min));
  scheduler.run_for(PeerReports::kInterval * 2);
  EXPECT_EQ(read_guarded(leader()), ok());
}

// With that file or without, they join on to nothing, and a store has no holes.
TEST_F(KeeperWithABadSector, KnownBugGivesThemUpOnceItsPeersHaveDroppedMoreThanItEverHad) {
  Node& keeper = restart_keeper();
  stop(keeper);
  write_for(20s);
  for (Node& node : nodes) {
    if (&node != &keeper) store_of(node).evict_oldest(store_of(node).stats().file_count - 1);
  }
  scheduler.run_for(5s);
  start(keeper);
  EXPECT_TRUE(scheduler.run_until([&] { return keeper.plant->knows_registers(); }, 1min));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(floor_of(keeper), Position{}), "floor_of");
}

// Its rows are nowhere else, so no answer that would have them can be right.
TEST_F(FullDisk, ADamagedLastCopyStopsOnlyTheReadsThatNeedIt) {
  write_for(20s);
  ASSERT_EQ(write(leader(), "later", 1000, 7), ok());
  Node& keeper = leader();
  const Range second = range_of(store_of(keeper).spans_after(Position{}).at(1)->header());
  for (Node& node : nodes) {
    if (&node != &keeper) store_of(node).evict_oldest(3);
  }
  scheduler.run_for(5s);
  rot(keeper, second, 20);
  scheduler.run_for(2min);
  ASSERT_EQ(store_of(keeper).stats().damaged_spans, 1);
  EXPECT_EQ(floor_of(keeper), Position{});
  EXPECT_TRUE(absl::IsDataLoss(read_guarded(keeper))) << read_guarded(keeper);
  EXPECT_EQ(read_guarded(keeper, 1000), ok());
}

}  // namespace
}  // namespace weir::test_substation
