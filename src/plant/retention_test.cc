// Retention across a plant's nodes.
#include "plant/test_substation.h"
#include "store/upkeep/retention_control.h"

namespace weir::test_substation {
namespace {

TEST_F(Substation, ANodeThatHasJustStartedShowsNoExpiredRow) {
  retention = 15s;
  for (Node& node : nodes) stop(node);
  for (Node& node : nodes) start(node);
  scheduler.run_for(5s);
  ASSERT_EQ(store_of(leader()).retention().keep, retention);
  ASSERT_EQ(write(leader(), "first", 1, 1), ok());
  write_for(3s);
  Node& late = follower();
  stop(late);
  write_for(14s);
  ASSERT_FALSE(read(leader()).contains("first 1"));
  start(late);
  // It is then in step before it has erased anything.
  late.machine.block(Lane("store-files"), 2s);
  for (int step = 0; step < 100; ++step) {
    if (can_read(late)) ASSERT_FALSE(read(late).contains("first 1")) << step;
    scheduler.run_for(10ms);
  }
  EXPECT_TRUE(can_read(late));
}

TEST_F(Substation, SeriesWhoseSamplesHaveExpiredLeaveTheirRoomAndKeepTheirNumbers) {
  retention = 15s;
  series_max = 100;
  const auto restart = [&] {
    for (Node& node : nodes) stop(node);
    for (Node& node : nodes) start(node);
    leader();
  };
  const auto taken_of = [&](const char* measurement, int count) {
    std::string lines;
    for (int n = 0; n < count; ++n) lines += fmt::format("{},n={} v=1 1\n", measurement, n);
    Plant& plant = *follower().plant;
    const ParsedWrite parsed = *plant.parse(lines, {});
    std::optional<Status> saved;
    plant.write(encode_entry(parsed.batch), [&](const Status& status) { saved = status; });
    EXPECT_TRUE(scheduler.run_until([&] { return saved == ok(); }, 10s));
    scheduler.run_for(1s);
    return count - parsed.refused_lines;
  };
  const auto keep_writing = [&](Duration length) {
    for (const Duration end = scheduler.now() + length; scheduler.now() < end;) {
      ASSERT_EQ(write(leader(), "steady", 1, 1), ok());
      scheduler.run_for(500ms);
    }
  };
  restart();
  scheduler.run_for(5s);
  ASSERT_EQ(store_of(leader()).retention().keep, retention);
  keep_writing(5s);
  const uint64_t room = series_max - store_of(leader()).catalog().size();
  for (const char* measurement : {"first", "second", "third"}) {
    ASSERT_EQ(taken_of(measurement, 100), room) << measurement;
    EXPECT_THAT(leader().plant->alarms(),
                testing::Contains(testing::Field(&Alarm::code, "series_limit")));
    keep_writing(90s);
    ASSERT_GT(store_of(leader()).floor().position, Position{});
    EXPECT_THAT(leader().plant->alarms(), testing::IsEmpty());
    restart();
  }
  const auto number = [&] { return store_of(leader()).catalog().find({"", "first,n=0", "v"}); };
  const std::optional<SeriesId> before = number();
  for (int turn = 0; turn < 5; ++turn) {
    ASSERT_EQ(taken_of("first", 30), 30);
    keep_writing(3s);
  }
  EXPECT_EQ(number(), before);
  EXPECT_EQ(taken_of("fourth", 100), room - 30);
}

TEST_F(Substation, ADeleteOfRetiredSeriesLeavesThemRetired) {
  retention = 15s;
  series_max = 4;
  for (Node& node : nodes) stop(node);
  for (Node& node : nodes) start(node);
  scheduler.run_for(5s);
  const auto keep_writing = [&](int seconds) {
    for (; seconds > 0; --seconds, scheduler.run_for(1s)) {
      ASSERT_EQ(write(leader(), "steady", 1, 1), ok());
    }
  };
  for (const char* key : {"steady", "a", "b", "c"}) ASSERT_EQ(write(leader(), key, 1, 1), ok());
  keep_writing(90);
  ASSERT_EQ(act(leader(), {.deletion = Deletion{.series = {0, 1, 2, 3}}}), ok());
  keep_writing(8);
  EXPECT_EQ(leader().plant->parse("d v=1\ne v=1\nf v=1\ng v=1", {})->refused_lines, 1);
}

TEST_F(Substation, RowsThatWereNeverSealedMakeAShorterRetentionWaitForConfirmation) {
  retention = 0s;
  for (Node& node : nodes) stop(node);
  for (Node& node : nodes) {
    node.machine.disk.restore({});
    start(node);
  }
  ASSERT_EQ(write(leader(), "first", 1, 1), ok());
  for (Node& node : nodes) stop(node);
  retention = 15s;
  for (Node& node : nodes) start(node);
  for (Node& node : nodes) ASSERT_EQ(store_of(node).series_count(), 0);
  write_for(30s);
  EXPECT_TRUE(read(leader()).contains("first 1"));
  EXPECT_EQ(std::ranges::count(leader().plant->alarms(), "retention_unconfirmed", &Alarm::code), 1);
}

TEST_F(Substation, AnEmptiedNodeThatWaitsAsksToConfirmNoRetention) {
  retention = 1h;
  for (Node& node : nodes) stop(node);
  for (Node& node : nodes) {
    node.machine.disk.restore({});
    start(node);
  }
  scheduler.run_for(5s);
  write_for(10s);
  Node& emptied = follower();
  stop(leader());
  stop(emptied);
  emptied.machine.disk.restore({});
  start(emptied);
  scheduler.run_for(5s);
  EXPECT_EQ(std::ranges::count(emptied.plant->alarms(), "retention_unconfirmed", &Alarm::code), 0);
}

// The parameter moves the suspension between two of the node's counts, in ms. Every other time,
// its wall clock stands still too.
class Suspended : public Substation, public testing::WithParamInterface<int> {};

TEST_P(Suspended, AMachineErasesNothingByTheOldRetention) {
  retention = 10s;
  for (Node& node : nodes) stop(node);
  for (Node& node : nodes) start(node);
  write_for(15s);
  scheduler.run_for(GetParam() * 1ms);
  Node& sleeper = follower();
  network.isolate(sleeper.machine.self());
  const Duration wakes_at = scheduler.now() + 40s;
  sleeper.machine.suspend_for(40s);
  if (GetParam() % 100 == 0) sleeper.machine.wall_origin_ns -= Duration(40s).count();
  retention = 720h;
  for (Node& node : nodes) {
    if (&node != &sleeper) stop(node);
    if (&node != &sleeper) start(node);
  }
  scheduler.run_for(4s);
  for (Node& node : nodes) {
    if (&node != &sleeper) node.plant->commands().override_gate("ann").IgnoreError();
  }
  ASSERT_EQ(write(leader(), "kept", 1, 1), ok());
  write_for(20s);
  const Values before = read(leader());
  ASSERT_TRUE(before.contains("kept 1"));
  scheduler.run_for(wakes_at - scheduler.now());
  network.faults.cut.clear();
  scheduler.run_for(20s);
  for (Node& node : nodes) EXPECT_EQ(read(node), before);
}

INSTANTIATE_TEST_SUITE_P(Moments, Suspended, testing::Range(0, 500, 50));

// The newest rows, by which the others had aged, are only in the log at the start.
TEST_F(Substation, ARestartWithALongerRetentionBringsBackNoRow) {
  budget = {.outage = 10min, .catch_up = 5min};
  retention = 90s;
  for (Node& node : nodes) stop(node);
  for (Node& node : nodes) start(node);
  ASSERT_EQ(write(leader(), "first", 1, 1), ok());
  while (read(leader()).contains("first 1")) write_for(500ms);
  const Values before = read(leader());
  retention = 720h;
  for (Node& node : nodes) stop(node);
  for (Node& node : nodes) start(node);
  scheduler.run_for(5s);
  for (Node& node : nodes) EXPECT_EQ(read(node), before);
}

TEST_F(Substation, AnOddRetentionAndOneCutLinkStopNoRead) {
  retention = 10s;
  for (Node& node : nodes) stop(node);
  for (Node& node : nodes) start(node);
  write_for(15s);
  Node& odd = follower();
  stop(odd);
  retention = 720h;
  start(odd);
  scheduler.run_for(5s);
  for (const Node& other : nodes) {
    if (&other == &odd || &other == &leader()) continue;
    network.faults.cut = {{odd.machine.self(), other.machine.self()},
                          {other.machine.self(), odd.machine.self()}};
  }
  for (int round = 0; round < 5; ++round) {
    write_for(3s);
    const Values values = read(leader());
    for (Node& node : nodes) EXPECT_LE(read(node).size(), values.size());
  }
}

TEST_F(Substation, ANodeThatReportsButHearsNothingStopsNoRead) {
  retention = 10s;
  for (Node& node : nodes) stop(node);
  for (Node& node : nodes) start(node);
  write_for(15s);
  const NodeName deaf = follower().machine.self();
  for (const NodeName& name : names) network.faults.cut.insert({name, deaf});
  for (int round = 0; round < 8; ++round) {
    write_for(1s);
    ASSERT_TRUE(can_read(leader())) << round;
  }
}

TEST_F(Substation, NoNodeShowsRowsThatAnotherHasJustLeftOut) {
  write_for(20s);
  retention = 15s;
  for (Node& node : nodes) stop(node);
  for (Node& node : nodes) start(node);
  scheduler.run_for(5s);
  const size_t all = read(leader()).size();
  ASSERT_EQ(store_of(leader()).retention_control().confirm({retention}), ok());
  const RetentionControl& control = store_of(leader()).retention_control();
  ASSERT_TRUE(scheduler.run_until([&] { return !control.hidden().empty(); }, 2s));
  const size_t left = read(leader()).size();
  EXPECT_LT(left, all);
  for (Node& node : nodes) EXPECT_LE(read(node).size(), left);
}

}  // namespace
}  // namespace weir::test_substation
