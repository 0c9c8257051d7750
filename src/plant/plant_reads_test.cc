// A plant's `complete_through`, beyond which `values_at` gives NULL, while one clock is wrong.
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

}  // namespace
}  // namespace weir::test_substation
