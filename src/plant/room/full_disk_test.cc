// What a plant keeps, and what it goes on doing, when its disks fill or rot.
#include <gtest/gtest-spi.h>

#include "link/format/resend_code.h"
#include "plant/room/test_full_disk.h"

namespace weir::test_substation {
namespace {

TEST_F(Substation, AnIdlePlantsRowsGoOnAgeing) {
  write_for(2s);
  const Duration written = store_of(leader()).applied().log_time;
  scheduler.run_for(150s);
  EXPECT_GT(store_of(leader()).applied().log_time, written + 100s);
}

TEST_F(FullDisk, TimeWithoutALeaderCountsAgainstNoFile) {
  write_for(10s);
  scheduler.run_for(2s);
  Node& survivor = leader();
  for (Node& node : nodes) {
    if (&node != &survivor) stop(node);
  }
  cramp(survivor);
  scheduler.run_for(2min);
  EXPECT_EQ(floor_of(survivor), Position{});
}

TEST_F(FullDisk, NorDoesItAddToAStallWithinTheBudget) {
  for (Node& node : nodes) node.diode_stalled = true;
  write_for(8s);
  scheduler.run_for(2s);  // for the last seal, which frees some of the log
  for (Node& node : nodes) node.machine.pause_for(1min);
  for (Node& node : nodes) fill(node, 20'000);
  scheduler.run_for(1min + 4s);
  for (const Node& node : nodes) EXPECT_EQ(floor_of(node), Position{});
  scheduler.run_for(20s);
  for (const Node& node : nodes) EXPECT_GT(floor_of(node), Position{});
}

TEST_F(FullDisk, NorDoesAnOutboxThatFailsWithTheDisks) {
  write_for(10s);
  for (Node& node : nodes) {
    fill(node);
    node.outbox_works = false;
  }
  scheduler.run_for(3s);
  for (Node& node : nodes) {
    node.machine.disk.faults.capacity_bytes = node.machine.disk.used_bytes() + 12'000;
  }
  scheduler.run_for(1min);
  for (const Node& node : nodes) EXPECT_EQ(floor_of(node), Position{});
}

TEST_F(FullDisk, AnOutboxThatFailsByItselfIsAnOutageLikeAnyOther) {
  for (Node& node : nodes) node.outbox_works = false;
  write_for(8s);
  scheduler.run_for(2s);
  for (Node& node : nodes) fill(node, 20'000);
  scheduler.run_for(2s);
  ASSERT_NE(leader().plant->takes_writes(), ok());
  scheduler.run_for(20s);
  for (const Node& node : nodes) EXPECT_GT(floor_of(node), Position{});
}

TEST_F(FullDisk, FilesThatAQueryHoldsAreNotDroppedInVainAgainAndAgain) {
  write_for(2min);
  scheduler.run_for(40s);
  Node& node = follower();
  SnapshotPtr held = snapshot(node);
  const uint64_t bytes = store_of(node).stats().file_bytes;
  cramp(node);
  scheduler.run_for(1min);
  held.reset();
  scheduler.run_for(10s);
  EXPECT_GT(floor_of(node), Position{});
  EXPECT_GT(store_of(node).stats().file_bytes, bytes * 3 / 4);
}

TEST_F(FullDisk, ThePlantRefusesWritesButGoesOnSendingAndAnswering) {
  write_for(5s);
  scheduler.run_for(2s);
  for (Node& node : nodes) fill(node);
  scheduler.run_for(5s);
  const uint64_t files_before = leader().files;
  for (Node& node : nodes) {
    EXPECT_THAT(message_of(write(node, "m", 1, 1)), testing::HasSubstr("nothing was saved"));
    EXPECT_NE(node.plant->takes_writes(), ok());
    EXPECT_EQ(read(node), saved);
  }
  scheduler.run_for(3s);
  EXPECT_GT(leader().files, files_before + 10);

  for (Node& node : nodes) node.machine.disk.faults = {};
  scheduler.run_for(3s);
  EXPECT_EQ(leader().plant->takes_writes(), ok());
  EXPECT_EQ(write(leader(), "m", 1, 1), ok());
}

TEST_F(FullDisk, ANewNodeHasItsHeadroomBeforeItTakesPart) {
  stop(nodes[0]);
  nodes[0].machine.disk.restore({});
  start(nodes[0]);
  EXPECT_EQ(nodes[0].machine.disk.image()["/data/headroom"].size(), headroom_bytes_max);
}

TEST_F(FullDisk, OneFullNodeFailsItsHealthCheckAndStopsNoOther) {
  write_for(2s);
  Node& full = follower();
  fill(full);
  scheduler.run_for(3s);
  EXPECT_NE(full.plant->takes_writes(), ok());
  EXPECT_EQ(leader().plant->takes_writes(), ok());
  write_for(1s);
}

TEST_F(FullDisk, ANodeThatJoinsOnASmallDiskDropsOldFilesAsItCopies) {
  write_for(3min);
  Node& node = follower();
  stop(node);
  node.machine.disk.faults.capacity_bytes = node.machine.disk.used_bytes() * 2 / 3;
  node.machine.disk.restore({});
  start(node);
  EXPECT_TRUE(scheduler.run_until([&] { return node.plant->knows_registers(); }, 2min));
  EXPECT_GT(floor_of(node), Position{});
}

TEST_F(FullDisk, ACatchUpThatFailsOnceDoesNotTurnToThePeerThatKeepsLess) {
  write_for(5s);
  Node& behind = follower();
  stop(behind);
  write_for(30s);
  Node& keeper = leader();
  store_of(follower()).evict_oldest(20);
  scheduler.run_for(2s);
  keeper.machine.disk.faults.read_fails = [](const std::string& path, auto /*offset*/) {
    return path.ends_with(".span");
  };
  start(behind);
  scheduler.run_for(2s);
  keeper.machine.disk.faults = {};
  scheduler.run_for(20s);
  EXPECT_TRUE(behind.plant->knows_registers());
  EXPECT_EQ(floor_of(behind), Position{});
}

// Under one token, nothing tells a flood from live data, and what is saved must be kept.
TEST_F(FullDisk, AfterAFloodWritesAreRefusedOnlyUntilItsFilesMayGo) {
  for (Node& node : nodes) node.machine.disk.faults.capacity_bytes = 400'000;
  scheduler.run_for(2s);
  for (int64_t time_ns = 0; time_ns < 100'000;) {
    std::string lines;
    for (int line = 0; line < 1000; ++line) {
      lines += fmt::format("flood v={}i {}\n", scheduler.random() >> 1, ++time_ns);
    }
    leader().plant->write(encode_entry(leader().plant->parse(lines, {})->batch),
                          [](const Status&) {});
    scheduler.run_for(100ms);
  }
  std::string lines;
  for (int line = 0; line < 2000; ++line) lines += fmt::format("meter v=0.{}1 {}\n", line, line);
  const SharedBytes live = encode_entry(leader().plant->parse(lines, {})->batch);
  const auto write_live = [&] {
    return outcome_of<Status>([&](auto done) { leader().plant->write(live, std::move(done)); });
  };
  const Status at_once = write_live();
  EXPECT_TRUE(absl::IsUnavailable(at_once));
  EXPECT_THAT(message_of(at_once), testing::HasSubstr("the disk is full"));
  EXPECT_THAT(leader().plant->alarms(),
              testing::Contains(testing::Field(&Alarm::code, "disk_filling")));
  EXPECT_EQ(floor_of(leader()), Position{});
  scheduler.run_for(40s);
  EXPECT_EQ(write_live(), ok());
}

class TwoTokens : public FullDisk {
 protected:
  Status send(Node& node, const std::string& writer, int count) {
    std::string lines;
    while (count-- > 0)
      lines += fmt::format("{} v={}i {}\n", writer, scheduler.random() >> 1, ++time_ns);
    const SharedBytes entry = encode_entry(node.plant->parse(lines, {})->batch);
    WEIR_TRY(node.plant->admit_writer(writer, entry->size()));
    return outcome_of<Status>([&](auto done) { node.plant->write(entry, std::move(done)); });
  }

  int64_t time_ns = 0;
};

// The other token's samples in a second.
class Flood : public TwoTokens, public testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(Samples, Flood, testing::Values(500, 2000));

TEST_P(Flood, AtOneNodeLeavesRoomForAnotherTokenAtAnother) {
  for (Node& node : nodes) node.machine.disk.faults.capacity_bytes = 1'000'000;
  int refusals = 0;
  for (int round = 0; round < 1500; ++round, scheduler.run_for(10ms)) {
    if (round >= 200 && !send(leader(), "flood", 100).ok()) ++refusals;
    if (round % 100 == 0) {
      ASSERT_EQ(send(follower(), "meter", GetParam()), ok()) << round;
    }
  }
  EXPECT_GT(refusals, 100);
  EXPECT_THAT(leader().plant->alarms(),
              testing::Contains(testing::Field(&Alarm::message, testing::HasSubstr("'flood'"))));
}

// Its disks hold under half of what comes before the first file may go.
class SmallDisks : public TwoTokens {
 protected:
  SmallDisks() { budget.outage = 10min; }
};

TEST_F(SmallDisks, TheMainCollectorIsRefusedOnlyNearTheirEnd) {
  constexpr uint64_t kCapacity = 3'000'000;
  for (Node& node : nodes) node.machine.disk.faults.capacity_bytes = kCapacity;
  for (; send(leader(), "main", 1000).ok(); scheduler.run_for(1s)) {
    time_ns = leader().machine.wall_ns();
    ASSERT_EQ(send(leader(), "meter", 200), ok());
  }
  EXPECT_GT(leader().machine.disk.used_bytes(), kCapacity * 3 / 4);
  EXPECT_EQ(send(leader(), "meter", 200), ok());
}

TEST_F(FullDisk, TheLeadGoesToTheNodeThatKeepsMostThoughAllHaveDroppedSomething) {
  write_for(40s);
  Node& first = leader();
  for (Node& node : nodes) store_of(node).evict_oldest(&node == &first ? 5 : 1);
  scheduler.run_for(10s);
  EXPECT_LT(floor_of(leader()), floor_of(first));
  EXPECT_THAT(first.plant->dropped().peers_that_keep_more(), testing::SizeIs(2));
  EXPECT_THAT(leader().plant->dropped().peers_that_keep_more(), testing::IsEmpty());
}

TEST_F(FullDisk, NoRangeIsCalledDroppedWhileItIsStillThere) {
  for (Node& node : nodes) node.diode_stalled = true;
  write_for(30s);
  scheduler.run_for(2s);
  Node& node = follower();
  cramp(node);
  node.machine.disk.faults.full_under = "ledger";
  scheduler.run_for(10s);
  ASSERT_EQ(floor_of(node), Position{});
  EXPECT_THAT(node.plant->alarms(),
              testing::Not(testing::Contains(testing::Field(&Alarm::code, "spans_evicted"))));
}

TEST_F(FullDisk, ALeaderThatCannotWriteItsStoreHandsOver) {
  Node& first = leader();
  first.machine.disk.faults.full_under = "/store/";
  write_for(8s);
  EXPECT_NE(&leader(), &first);
}

TEST_F(FullDisk, ADamagedLastCopyIsCalledLostOnceTheOfficeHasAllBeforeIt) {
  write_for(40s);
  Node& keeper = leader();
  const Range second = range_of(store_of(keeper).spans_after({}, 2).at(1)->header());
  for (Node& node : nodes) {
    if (&node != &keeper) store_of(node).evict_oldest(3);
  }
  scheduler.run_for(2s);
  rot(keeper, second);
  scheduler.run_for(5s);
  const auto resend_after = [&](Position after) {
    const Range range{after, second.last + 1};
    const std::string code = resend_code("s01", store_of(keeper).lineage(), range);
    ASSERT_TRUE(outcome_of<Result<Range>>([&](auto done) {
                  keeper.plant->resend("ann", code, {}, std::move(done));
                }).ok());
    scheduler.run_for(20s);
  };

  resend_after(Position{});
  EXPECT_EQ(keeper.plant->lost_through(), std::nullopt);
  resend_after(second.after);
  EXPECT_EQ(keeper.plant->lost_through().value_or(Boundary{}).position, second.last);
  EXPECT_EQ(floor_of(keeper), Position{});
}

TEST_F(Substation, ReadsThatFailForAWhileOnTwoNodesLoseNoWrite) {
  Node& spared = follower();
  stop(spared);
  ASSERT_EQ(write(leader(), "m", 1, 1), ok());
  for (Node& node : nodes) stop(node);
  for (Node& node : nodes) {
    node.machine.disk.faults.reads_fail_as_bad_sectors = true;
    node.machine.disk.faults.read_fails = [fails = &node != &spared](const std::string& path,
                                                                     auto) {
      return fails && path.ends_with(".log");
    };
    start(node);
  }
  scheduler.run_for(30s);
  for (Node& node : nodes) node.machine.disk.faults = {};
  EXPECT_EQ(read(spared), saved);
}

// The parameter says which of the sealed files it is, from the first to the last.
class UnreadableEverywhere : public Substation, public testing::WithParamInterface<double> {};

TEST_P(UnreadableEverywhere, AFileThatNoNodeCouldReadAtItsStartIsTriedAgain) {
  write_for(20s);
  scheduler.run_for(5s);
  const std::vector<SpanPtr> files = store_of(leader()).spans_after({});
  const auto index = static_cast<size_t>(GetParam() * static_cast<double>(files.size() - 1));
  const std::string name = fmt::format("/{:012}-", files.at(index)->header().after.position);
  for (Node& node : nodes) stop(node);
  for (Node& node : nodes) {
    node.machine.disk.faults.reads_fail_as_bad_sectors = true;
    node.machine.disk.faults.read_fails = [&](const std::string& path, auto /*offset*/) {
      return path.ends_with(".span") && path.find(name) != std::string::npos;
    };
    start(node);
    ASSERT_EQ(store_of(node).stats().damaged_spans, 1);
  }
  scheduler.run_for(12s);
  for (Node& node : nodes) node.machine.disk.faults = {};
  scheduler.run_for(20s);
  write_for(5s);
  for (Node& node : nodes) {
    EXPECT_EQ(read(node), saved);
    EXPECT_THAT(node.plant->alarms(), testing::IsEmpty());
  }
}

INSTANTIATE_TEST_SUITE_P(Files, UnreadableEverywhere, testing::Values(0, 0.5, 1));

// As after an upgrade from a release that kept no headroom.
class TwoDisksWithoutAFreeByte : public Substation {
 protected:
  void SetUp() override {
    Substation::SetUp();
    write_for(2s);
    for (Node& node : nodes) stop(node);
    for (Node& node : nodes) {
      fake::Disk& disk = node.machine.disk;
      disk.remove("/data/headroom").IgnoreError();
      if (&node != &nodes[0]) disk.faults.capacity_bytes = disk.used_bytes();
      start(node);
    }
    scheduler.run_for(30s);
  }

  void fill_the_logs() {
    int acts = 0;
    while (acts < kMany && act(nodes[0], {.action = "test"}).ok()) ++acts;
    ASSERT_LT(acts, kMany) << "the logs never ran out of room";
  }

  void pin_often() {
    for (int reads = 0; reads < kMany; ++reads) {
      const auto pin = [&](auto done) { leader().plant->pin(std::move(done)); };
      ASSERT_EQ(outcome_of<Result<PinnedSource>>(pin).status(), ok()) << reads;
    }
  }

  // More entries than the log's files have room for.
  static constexpr int kMany = 1000;
};

TEST_F(TwoDisksWithoutAFreeByte, StopNoQueries) {
  ASSERT_NO_FATAL_FAILURE(pin_often());
  EXPECT_EQ(read(leader()), saved);
}

TEST_F(TwoDisksWithoutAFreeByte, NorWhileOneOfThoseNodesIsDown) {
  stop(&leader() == &nodes[1] ? nodes[2] : nodes[1]);
  scheduler.run_for(10s);
  ASSERT_NO_FATAL_FAILURE(pin_often());
  EXPECT_EQ(read(leader()), saved);
}

TEST_F(TwoDisksWithoutAFreeByte, ALeaderThatHearsNoPeerAnswersNone) {
  Node& alone = leader();
  for (Node& node : nodes) {
    if (&node != &alone) stop(node);
  }
  EXPECT_FALSE(can_read(alone));
}

TEST_F(TwoDisksWithoutAFreeByte, KnownBugLogsThatTakeNoEntryAtAllStopQueries) {
  ASSERT_NO_FATAL_FAILURE(fill_the_logs());
  const bool answers = std::ranges::any_of(nodes, [this](Node& node) { return can_read(node); });
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(answers), "answers");
}

TEST_F(TwoDisksWithoutAFreeByte, RaiseAnAlarmAndLoseNothing) {
  ASSERT_NO_FATAL_FAILURE(fill_the_logs());
  EXPECT_THAT(nodes[1].plant->alarms(),
              testing::Contains(testing::Field(&Alarm::code, "disk_filling")));
  nodes[1].machine.disk.faults = {};
  scheduler.run_for(5s);
  EXPECT_EQ(read(nodes[0]), saved);
  EXPECT_EQ(write(nodes[0], "m", 1, 1), ok());
}

TEST_F(Substation, CheckpointsThatCannotBeReadForAWhileLoseNoRegister) {
  ASSERT_EQ(act(leader(), {.note = Note{"token", "valid"}}), ok());
  write_for(10s);
  for (Node& node : nodes) stop(node);
  for (Node& node : nodes) {
    node.machine.disk.faults.reads_fail_as_bad_sectors = true;
    node.machine.disk.faults.read_fails = [](const std::string& path, auto /*offset*/) {
      return path.ends_with("/checkpoint");
    };
    start(node);
  }
  scheduler.run_for(30s);
  for (Node& node : nodes) node.machine.disk.faults = {};
  write_for(5s);
  for (Node& node : nodes) {
    EXPECT_EQ(node.registers["token"], "valid");
    EXPECT_THAT(node.plant->alarms(), testing::IsEmpty());
  }
}

// The file stays unreadable for as long as it has the same bytes, as a bad sector does.
class BadSector : public Substation, public testing::WithParamInterface<std::string> {};

TEST_P(BadSector, KeepsNoNodeFromStartingAndCatchingUp) {
  write_for(10s);
  Node& node = follower();
  store_of(node).evict_oldest();
  scheduler.run_for(1s);
  stop(node);
  fake::Disk& disk = node.machine.disk;
  const fake::Disk::Image image = disk.image();
  const auto bad = std::ranges::find_if(
      image, [](const auto& file) { return file.first.ends_with(GetParam()); });
  ASSERT_NE(bad, image.end());
  disk.faults.reads_fail_as_bad_sectors = true;
  disk.faults.read_fails = [&](const std::string& path, std::optional<uint64_t> offset) {
    return offset && path == bad->first && disk.image()[path] == bad->second;
  };
  start(node);
  write_for(10s);
  EXPECT_EQ(node.plant->role(), LogRole::follower);
  EXPECT_GE(store_of(node).sealed().position + 200, store_of(leader()).sealed().position);
  EXPECT_THAT(node.plant->alarms(), testing::IsEmpty());
  disk.faults = {};
}

INSTANTIATE_TEST_SUITE_P(Files, BadSector,
                         testing::Values(".span", "/ledger", "/checkpoint", "/state", ".log"));

}  // namespace
}  // namespace weir::test_substation
