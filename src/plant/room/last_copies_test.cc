// What a plant answers when some of its nodes have dropped files that another keeps.
#include <random>

#include "plant/room/test_full_disk.h"

namespace weir::test_substation {
namespace {

TEST_F(FullDisk, ANodeThatHasDroppedFilesAnswersAtNoMomentOfARestart) {
  write_for(10s);
  Node& node = follower();
  store_of(node).evict_oldest();
  scheduler.run_for(2s);
  for (Node& each : nodes) stop(each);
  for (Node& each : nodes) start(each);
  EXPECT_FALSE(
      scheduler.run_until([&] { return node.plant->dropped().check_keeps_most().ok(); }, 10s));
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
  expect_only_lost_rows_refused(leader());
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
  expect_only_lost_rows_refused(leader());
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

TEST_F(FullDisk, AReadThatReachesIntoWhatAllHaveDroppedIsRefusedAlsoAfterARestart) {
  const int64_t dropped_ns = leader().plant->wall_ns();
  ASSERT_EQ(write(leader(), "meter", dropped_ns, 1), ok());
  write_for(20s);
  ASSERT_EQ(write(leader(), "meter", dropped_ns + 1, 2), ok());
  for (Node& node : nodes) store_of(node).evict_oldest(2);
  scheduler.run_for(5s);
  for (Node& node : nodes) stop(node);
  for (Node& node : nodes) start(node);
  scheduler.run_for(10s);
  for (Node& node : nodes) {
    const Status refusal = read_guarded(node, dropped_ns);
    EXPECT_TRUE(absl::IsFailedPrecondition(refusal)) << refusal;
    EXPECT_THAT(message_of(refusal), testing::HasSubstr("full disks"));
    EXPECT_EQ(read_guarded(node, dropped_ns + 1), ok());
  }
}

TEST_F(FullDisk, ADroppedForecastStopsOnlyTheReadsOfItsOwnSeriesAndTime) {
  const int64_t ahead_ns = leader().plant->wall_ns() + Duration(20h).count();
  ASSERT_EQ(write(leader(), "forecast", ahead_ns, 1), ok());
  write_for(40s);
  for (Node& node : nodes) store_of(node).evict_oldest(2);
  scheduler.run_for(5s);
  const int64_t lately_ns = leader().plant->wall_ns() - Duration(20s).count();
  EXPECT_THAT(message_of(read_guarded(leader(), lately_ns)), testing::HasSubstr("'forecast v'"));
  EXPECT_EQ(read_guarded(leader(), lately_ns, SeriesId{1}), ok());
  EXPECT_EQ(read_guarded(leader(), ahead_ns + 1), ok());
}

TEST_F(FullDisk, RowsThatHaveExpiredStopNoRead) {
  retention = 40s;
  for (Node& node : nodes) stop(node);
  for (Node& node : nodes) {
    node.machine.disk.restore({});
    start(node);
  }
  write_for(20s);
  for (Node& node : nodes) store_of(node).evict_oldest(2);
  scheduler.run_for(5s);
  EXPECT_TRUE(absl::IsFailedPrecondition(read_guarded(leader())));
  write_for(40s);
  EXPECT_EQ(read_guarded(leader()), ok());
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
  expect_only_lost_rows_refused(leader());
}

class Keeper : public FullDisk {
 protected:
  // The peers of the stopped `keeper` drop more than it ever had, and it then rejoins them.
  void outrun(Node& keeper) {
    write_for(20s);
    scheduler.run_for(5s);
    for (Node& node : nodes) {
      if (&node != &keeper) store_of(node).evict_oldest(store_of(node).stats().file_count - 1);
    }
    scheduler.run_for(5s);
    start(keeper);
    ASSERT_TRUE(scheduler.run_until([&] { return keeper.plant->knows_registers(); }, 1min));
    scheduler.run_for(5s);
  }

  // The contents of each.
  static std::multiset<std::string> span_files(const Node& node, std::string_view folder = "/") {
    std::multiset<std::string> files;
    for (const auto& [path, bytes] : node.machine.disk.image()) {
      if (path.ends_with(".span") && path.find(folder) != path.npos) files.insert(bytes);
    }
    return files;
  }

  static size_t stranded_file_count(const Node& node) {
    return span_files(node, "/stranded/").size();
  }

  // The contents of each that an export could use.
  static std::multiset<std::string> stranded(const Node& node) {
    std::multiset<std::string> files;
    for (const SpanPtr& span : store_of(node).stranded().spans()) files.insert(**span->bytes());
    return files;
  }
};

// It keeps the only copies, and one of them is unreadable as it starts.
class KeeperWithABadSector : public Keeper {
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
  expect_only_lost_rows_refused(leader());
}

TEST_F(KeeperWithABadSector, KeepsThemOnceItsPeersHaveDroppedMoreThanItEverHad) {
  Node& keeper = restart_keeper();
  stop(keeper);
  const std::multiset<std::string> had = span_files(keeper);
  outrun(keeper);
  keeper.machine.disk.faults = {};
  stop(keeper);
  start(keeper);
  EXPECT_EQ(stranded(keeper), had);
}

// It is away while its peers drop more than it ever had.
class StrandedKeeper : public Keeper {
 protected:
  Node& strand_keeper() {
    write_for(20s);
    Node& keeper = follower();
    scheduler.run_for(5s);
    stop(keeper);
    had = span_files(keeper);
    outrun(keeper);
    return keeper;
  }

  std::multiset<std::string> had;
};

// A row in them may have been corrected in the stretch that no node has.
TEST_F(StrandedKeeper, KeepsItsFilesAndAnswersAsItsPeersDo) {
  Node& keeper = strand_keeper();
  ASSERT_GT(had.size(), 5);
  EXPECT_EQ(stranded(keeper), had);
  EXPECT_EQ(read(keeper), read(leader()));
  expect_only_lost_rows_refused(leader());
}

TEST_F(StrandedKeeper, KeepsThemThroughAPowerCutAtAnyMoment) {
  Node& keeper = strand_keeper();
  stop(keeper);
  write_for(10s);
  had = span_files(keeper);
  const fake::Disk::Image before = keeper.machine.disk.image();
  outrun(keeper);
  for (uint64_t changes = 0, is_cut = true; is_cut; ++changes) {
    stop(keeper);
    keeper.machine.disk.restore(before);
    start(keeper);
    is_cut = false;
    keeper.machine.disk.faults.changes_until_frozen = changes;
    keeper.machine.disk.faults.on_frozen = [&] { is_cut = true; };
    ASSERT_TRUE(
        scheduler.run_until([&] { return is_cut || keeper.plant->knows_registers(); }, 1min));
    keeper.machine.disk.faults = {};
    stop(keeper);
    start(keeper);
    ASSERT_TRUE(scheduler.run_until([&] { return keeper.plant->knows_registers(); }, 1min));
    ASSERT_EQ(stranded(keeper), had) << changes;
  }
}

// All three disks are of one size, and the peers' are full when the node returns.
class StrandedOnEqualDisks : public StrandedKeeper {
 protected:
  // Enough for the files to outweigh all else on a disk.
  void pour_for(Duration length, Duration pause = 100ms) {
    for (const Duration end = scheduler.now() + length; scheduler.now() < end;) {
      std::string lines;
      for (int line = 0; line < 100; ++line) {
        lines += fmt::format("m v={}i {}\n", scheduler.below(1 << 30), ++writes);
      }
      Plant& plant = *leader().plant;
      const SharedBytes entry = encode_entry(plant.parse(lines, {})->batch);
      ASSERT_EQ(outcome_of<Status>([&](auto done) { plant.write(entry, std::move(done)); }), ok());
      scheduler.run_for(pause);
    }
  }

  // The node's disk is `percent` full when it goes.
  Node& strand_keeper_at(uint64_t percent) {
    pour_for(3min);
    Node& keeper = follower();
    scheduler.run_for(5s);
    stop(keeper);
    had = span_files(keeper);
    const Position sealed = store_of(leader()).sealed().position;
    const uint64_t capacity = keeper.machine.disk.used_bytes() * 100 / percent;
    for (Node& node : nodes) node.machine.disk.faults.capacity_bytes = capacity;
    const auto is_past = [&](const Node& node) { return !node.plant || floor_of(node) > sealed; };
    while (!std::ranges::all_of(nodes, is_past) && !HasFailure()) pour_for(10s);
    start(keeper);
    pour_for(1min);
    return keeper;
  }

  // It votes, and has all that the link needs.
  void expect_takes_full_part(Node& keeper) {
    EXPECT_EQ(keeper.plant->takes_writes(), ok());
    EXPECT_LE(floor_of(keeper), leader().plant->sender().stats().sending_after);
    stop(*std::ranges::find_if(nodes, [&](const Node& node) { return &node != &keeper; }));
    scheduler.run_for(10s);
    EXPECT_EQ(write(keeper, "later", 1, 1), ok());
  }
};

TEST_F(StrandedOnEqualDisks, ItKeepsThemRatherThanCopiesOfItsPeersOldFiles) {
  Node& keeper = strand_keeper_at(60);
  EXPECT_EQ(stranded(keeper).size(), had.size());
  pour_for(5min);
  expect_takes_full_part(keeper);
  EXPECT_TRUE(stranded(keeper) == had);
}

TEST_F(StrandedOnEqualDisks, ItDropsNoMoreOfThemThanTheFilesThatTheLinkNeedsTake) {
  Node& keeper = strand_keeper_at(85);
  pour_for(2min);
  expect_takes_full_part(keeper);
  EXPECT_LT(stranded(keeper).size(), had.size());
  EXPECT_GT(stranded(keeper).size(), had.size() * 2 / 3);
}

TEST_F(StrandedOnEqualDisks, TheyMakeWayForWritesThatComeFaster) {
  Node& keeper = strand_keeper_at(75);
  for (const Duration pause : {80ms, 65ms, 50ms, 40ms}) {
    for (int second = 0; second < 20; ++second) {
      pour_for(1s, pause);
      ASSERT_EQ(keeper.plant->takes_writes(), ok());
    }
  }
  EXPECT_LT(stranded(keeper).size(), had.size());
}

TEST_F(StrandedOnEqualDisks, TheyOutlastTheOnlyPeerThatHasAsMuchRoom) {
  Node& keeper = strand_keeper_at(30);
  Node& large = *std::ranges::find_if(
      nodes, [&](const Node& node) { return &node != &keeper && &node != &leader(); });
  const uint64_t extra_bytes = 2 * store_of(keeper).stranded().bytes();
  for (Node* node : {&keeper, &large}) node->machine.disk.faults.capacity_bytes += extra_bytes;
  pour_for(5min);
  ASSERT_TRUE(stranded(keeper) == had);
  stop(large);
  pour_for(2min);
  EXPECT_TRUE(stranded(keeper) == had);
}

// The node's disk is larger than its peers' by a random amount, and they drop batches of files
// ahead of need, as they do when their logs swell. The model: the node adds to its peers' history
// either its stranded files or as much as its extra room holds, whichever is more.
class StrandedOnAnyDisk : public StrandedOnEqualDisks, public testing::WithParamInterface<int> {
 protected:
  void drop_a_batch_at_peers_of(const Node& keeper, std::mt19937& random) {
    const Position carried = leader().plant->sender().stats().sending_after;
    const auto is_carried = [&](const SpanPtr& file) {
      return file->header().last.position < carried;
    };
    const size_t percent = 50 + random() % 50;
    for (Node& node : nodes) {
      const size_t count = std::ranges::count_if(store_of(node).spans_after({}), is_carried);
      if (&node != &keeper) store_of(node).evict_oldest(count * percent / 100);
    }
  }
};

TEST_P(StrandedOnAnyDisk, ThePlantKeepsAllTheHistoryThatItCan) {
  std::mt19937 random(GetParam());
  Node& keeper = strand_keeper_at(25 + random() % 20);
  const StrandedFiles& files = store_of(keeper).stranded();
  const uint64_t stranded_bytes = files.bytes();
  ASSERT_TRUE(stranded(keeper) == had);
  // A tenth of a disk is its reserve, so the extra room is clearly less or clearly more.
  const bool has_more_room = GetParam() % 2 == 1;
  const uint64_t percent = has_more_room ? 140 + random() % 60 : GetParam() * 10;
  const uint64_t extra_bytes = stranded_bytes * percent / 100;
  const uint64_t capacity = keeper.machine.disk.faults.capacity_bytes += extra_bytes;
  // Or the disks are of one size, and another program has that much of the peers'.
  for (Node& node : nodes) {
    if (&node == &keeper || GetParam() % 4 < 2) continue;
    node.machine.disk.faults.capacity_bytes = capacity;
    ASSERT_EQ(publish_file(node.machine.disk, "/other", std::string(extra_bytes, 'x')), ok());
  }

  const Position first_floor = floor_of(keeper);
  int seconds_with_last_copies = 0;
  for (int second = 0; second < 600; ++second) {
    if (random() % 60 == 0) drop_a_batch_at_peers_of(keeper, random);
    const Position floor = floor_of(keeper);
    const bool has_last_copies = std::ranges::all_of(
        nodes, [&](const Node& node) { return &node == &keeper || floor_of(node) > floor; });
    seconds_with_last_copies += has_last_copies;
    const uint64_t bytes_before = files.bytes();
    pour_for(1s);
    ASSERT_LE(bytes_before - files.bytes(), capacity / 20) << "more went than was needed";
    if (has_more_room && has_last_copies && files.bytes() > 0) {
      ASSERT_EQ(floor_of(keeper), floor) << "a newer last copy went first";
    }
  }
  EXPECT_GT(seconds_with_last_copies, 10);
  EXPECT_EQ(files.bytes(), has_more_room ? 0 : stranded_bytes);
  EXPECT_EQ(stranded_file_count(keeper), has_more_room ? 0 : had.size());
  EXPECT_GT(floor_of(keeper), first_floor);
  expect_takes_full_part(keeper);
}

INSTANTIATE_TEST_SUITE_P(Seeds, StrandedOnAnyDisk, testing::Range(0, 8));

TEST_F(StrandedKeeper, DropsThemAsTheyExpire) {
  retention = 2min;
  for (Node& node : nodes) stop(node);
  for (Node& node : nodes) start(node);
  const Duration began = scheduler.now();
  Node& keeper = strand_keeper();
  write_for(began + retention - 5s - scheduler.now());
  EXPECT_EQ(stranded(keeper), had);
  write_for(40s);
  EXPECT_EQ(stranded_file_count(keeper), 0);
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
