// A plant's `complete_through`, beyond which `values_at` gives NULL, while one clock is wrong.
#include <gtest/gtest-spi.h>

#include "plant/test_substation.h"

namespace weir::test_substation {
namespace {

class CompleteThrough : public Substation {
 protected:
  int64_t true_ns() const { return fake::kWallOriginNs + scheduler.now().count(); }

  Plant::Present present(Node& node) {
    WEIR_CHECK(scheduler.run_until([&] { return node.plant->knows_registers(); }, 30s));
    const auto read = [&](auto done) { node.plant->read_present(std::move(done)); };
    return outcome_of<Result<Plant::Present>>(read).value();
  }

  // It must be neither withheld nor of the future.
  int64_t through_ns(Node& node) {
    const Plant::Present given = present(node);
    EXPECT_LE(given.complete_through_ns, true_ns());
    EXPECT_EQ(given.taken_back_ns, std::nullopt);
    return given.complete_through_ns;
  }

  void step_all(Duration step) {
    for (Node& node : nodes) node.machine.wall_origin_ns += step.count();
    scheduler.run_for(5s);
  }

  // The third node has been down for so long that the others may restart without it.
  void lose_third() {
    scheduler.run_for(5s);
    stop(nodes[2]);
    scheduler.run_for(2min);
  }

  void restart(std::initializer_list<Node*> some, Duration step_of_first) {
    for (Node* node : some) stop(*node);
    scheduler.run_for(3s);
    (*some.begin())->machine.wall_origin_ns += step_of_first.count();
    for (Node* node : some) start(*node);
  }

  // The first node is suspended for 20 s, and is cut off so that no message waits for it. Returns
  // what the second gave meanwhile.
  int64_t suspend(bool stops_wall_clock, bool third_dies) {
    scheduler.run_for(5s);
    network.isolate("a");
    scheduler.run_for(10ms);
    wrong().machine.suspend_for(20s);
    if (stops_wall_clock) wrong().machine.wall_origin_ns -= Duration(20s).count();
    const Duration wakes_at = scheduler.now() + 20s;
    scheduler.run_for(17s);
    const int64_t given_ns = through_ns(right());
    if (third_dies) stop(nodes[2]);
    scheduler.run_for(wakes_at - scheduler.now());
    network.faults.cut.clear();
    return given_ns;
  }

  void expect_no_earlier_time_on_waking(bool stops_wall_clock, bool third_dies) {
    const int64_t first_ns = suspend(stops_wall_clock, third_dies);
    int answers = 0;
    for (int round = 0; round < 100; ++round, scheduler.run_for(100ms)) {
      wrong().plant->read_present([&](const Result<Plant::Present>& given) {
        if (!given.ok()) return;
        ++answers;
        EXPECT_GE(given->taken_back_ns.value_or(given->complete_through_ns), first_ns);
      });
    }
    scheduler.run_for(10s);
    EXPECT_GT(answers, 50);
  }

  Node& wrong() { return nodes[0]; }
  Node& right() { return nodes[1]; }
};

TEST_F(CompleteThrough, ASlowNodeThatHasHeardOnePeerTellsNoEarlierTimeThanThatPeerHas) {
  lose_third();
  restart({&wrong()}, -10min);
  for (int round = 0; round < 5; ++round) {
    scheduler.run_for(5s);
    const int64_t first_ns = through_ns(right());
    EXPECT_GE(through_ns(wrong()), first_ns);
  }
}

TEST_F(CompleteThrough, NorIfItHasYetToApplyThatTimeAsItsReadBegins) {
  lose_third();
  restart({&wrong()}, -10min);
  scheduler.run_for(10s);
  if (&leader() == &wrong()) {
    ASSERT_EQ(wrong().plant->replica().log().hand_over("b"), ok());
  }
  scheduler.run_for(2s);
  ReplicatedLog& log = wrong().plant->replica().log();
  log.pause_applying(true);
  const int64_t first_ns = through_ns(right());
  wrong().machine.environment().runtime.after(100ms, [&] { log.pause_applying(false); });
  EXPECT_GE(through_ns(wrong()), first_ns);
}

TEST_F(CompleteThrough, NorDoesEitherOfTwoThatHaveBothRestarted) {
  lose_third();
  const int64_t first_ns = through_ns(right());
  restart({&wrong(), &right()}, -10min);
  for (Node* node : {&wrong(), &right()}) EXPECT_GE(through_ns(*node), first_ns);
}

TEST_F(CompleteThrough, AFastOneOfTwoVouchesForNoFutureThroughAnyRestarts) {
  lose_third();
  for (const Duration step : {10min, 0min, 0min}) {
    restart({&wrong(), &right()}, step);
    for (Node* node : {&wrong(), &right()}) EXPECT_GE(through_ns(*node), true_ns() - 1'000'000'000);
  }
}

TEST_F(CompleteThrough, IsWithheldWhileAllClocksAreBehindWhatWasGiven) {
  const int64_t first_ns = through_ns(right());
  step_all(-1min);
  for (int round = 0; round < 2; ++round) {
    for (Node& node : nodes) EXPECT_GE(present(node).taken_back_ns, first_ns);
    restart({&nodes[0], &nodes[1], &nodes[2]}, 0s);
  }
  scheduler.run_for(1min);
  for (Node& node : nodes) EXPECT_GE(through_ns(node), first_ns);
}

TEST_F(CompleteThrough, IsNotWithheldForClocksThatDifferALittle) {
  nodes[0].machine.wall_origin_ns -= Duration(900ms).count();
  nodes[1].machine.wall_origin_ns += Duration(900ms).count();
  for (int round = 0; round < 50; ++round, scheduler.run_for(110ms)) {
    for (Node& node : nodes) EXPECT_EQ(present(node).taken_back_ns, std::nullopt);
  }
}

TEST_F(CompleteThrough, ATimeFromClocksThatWereAllDaysFastIsNotKept) {
  step_all(48h);
  present(right());
  step_all(-48h);
  through_ns(right());
  lose_third();
  restart({&wrong(), &right()}, 10min);
  through_ns(wrong());
}

TEST_F(CompleteThrough, ATimeFromFastClocksIsNoWitnessForANodeThatRestartsFast) {
  step_all(1h);
  present(right());
  step_all(-1h);
  lose_third();
  for (const Duration step : {10min, 50min, 60min}) {
    restart({&wrong(), &right()}, step);
    for (Node* node : {&wrong(), &right()}) {
      const Plant::Present given = present(*node);
      EXPECT_LE(given.complete_through_ns, true_ns());
      EXPECT_NE(given.taken_back_ns, std::nullopt);
    }
  }
}

TEST_F(CompleteThrough, NorIfTheClocksWerePutRightWhileThePlantWasOff) {
  step_all(5min);
  present(right());
  for (Node& node : nodes) stop(node);
  step_all(-5min);
  for (Node& node : nodes) start(node);
  lose_third();
  restart({&wrong(), &right()}, 10min);
  for (Node* node : {&wrong(), &right()}) {
    const Plant::Present given = present(*node);
    EXPECT_LE(given.complete_through_ns, true_ns());
  }
}

TEST_F(CompleteThrough, NorIfItIsTooFarAheadToBeWithheld) {
  step_all(48h);
  present(right());
  step_all(-48h);
  lose_third();
  restart({&wrong()}, 10min);
  through_ns(wrong());
}

TEST_F(CompleteThrough, ATimeFromFastClocksIsWithheldUntilItHasCome) {
  step_all(1min);
  const int64_t first_ns = present(right()).complete_through_ns;
  step_all(-1min);
  for (Node& node : nodes) EXPECT_EQ(present(node).taken_back_ns, first_ns);
  scheduler.run_for(1min);
  for (Node& node : nodes) EXPECT_GE(through_ns(node), first_ns);
}

TEST_F(CompleteThrough, TakesOneRoundOfTheLogHoweverSlowThatIs) {
  scheduler.run_for(5s);
  const auto read_at_each_node = [&](auto read) {
    Duration longest{};
    for (int round = 0; round < 30; ++round, scheduler.run_for(round < 15 ? 1100ms : 70ms)) {
      read(*nodes[round % 3].plant, [&, began = scheduler.now()](const auto& outcome) {
        EXPECT_EQ(outcome.status(), ok());
        longest = std::max(longest, scheduler.now() - began);
      });
    }
    scheduler.run_for(10s);
    return longest;
  };
  network.faults.delay_min = network.faults.delay_max = 50ms;
  const Duration plain = read_at_each_node([](Plant& plant, auto done) { plant.read(done); });
  EXPECT_LT(read_at_each_node([](Plant& plant, auto done) { plant.read_present(done); }),
            plain + 50ms);
}

TEST_F(CompleteThrough, IsNoEarlierAtANodeThatWakes) {
  expect_no_earlier_time_on_waking(false, false);
}

TEST_F(CompleteThrough, NorIfItsWallClockStoodStillToo) {
  expect_no_earlier_time_on_waking(true, false);
}

TEST_F(CompleteThrough, ANodeThatWakesBesideADeadOneWaitsForItAndGivesNoEarlierTime) {
  const int64_t first_ns = suspend(true, true);
  for (int round = 0; round < 100; ++round, scheduler.run_for(100ms)) {
    wrong().plant->read_present([](const auto& given) { EXPECT_FALSE(given.ok()); });
  }
  scheduler.run_for(5s);
  start(nodes[2]);
  scheduler.run_for(5s);
  EXPECT_GE(through_ns(wrong()), first_ns);
}

// The nodes see just what they do in NorDoesEitherOfTwoThatHaveBothRestarted.
TEST_F(CompleteThrough, KnownBugATimeFromFastClocksThatNoLeaderSawPutRightIsNoWitness) {
  step_all(5min);
  present(right());
  lose_third();
  right().machine.wall_origin_ns -= Duration(5min).count();
  restart({&wrong(), &right()}, 5min);
  const Plant::Present given = present(right());
  EXPECT_NONFATAL_FAILURE(
      EXPECT_TRUE(given.taken_back_ns || given.complete_through_ns <= true_ns()),
      "complete_through_ns");
}

TEST_F(CompleteThrough, KnownBugANodeWhoseClocksBothStoodStillStampsNoLineInThePast) {
  const int64_t first_ns = suspend(true, true);
  scheduler.run_for(8s);
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(wrong().plant->stamp_ns().value_or(INT64_MAX), first_ns)
                              << "stamped in the past",
                          "stamped in the past");
}

}  // namespace
}  // namespace weir::test_substation
