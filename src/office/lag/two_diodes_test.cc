// A plant with two diodes of different rates, and a whole office.
#include "office/test_world.h"

namespace weir::office {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::StartsWith;

Budget slower_budget() {
  Budget budget = kSmallBudget;
  budget.link_mbit = 5;
  budget.files_per_hour = 15'000;
  return budget;
}

// The parameter is the diode that fails.
struct TwoDiodes : testing::TestWithParam<uint32_t> {
  TwoDiodes() {
    world.link().divert = [this](const SharedBytes& file) {
      const uint32_t link = read_head_unverified(*file).manifest.link;
      if (world.scheduler.chance(loss.at(link))) return;
      world.scheduler.at(world.scheduler.now() + delay.at(link),
                         [this, file] { world.deliver(file); });
    };
    world.run_for(8s);
  }

  Duration worst_lag_in(Duration length) {
    Duration worst{};
    for (; length > 0s; length -= 50ms) {
      world.run_for(50ms);
      const Duration shown = world.read().value().snapshot->last().log_time;
      worst = std::max(worst, world.plant().store().applied().log_time - shown);
    }
    return worst;
  }
  DiodeReport diode(uint32_t link) { return world.chain().report.diodes.at(link); }
  void expect_alarm(const std::string& code) {
    ASSERT_THAT(world.alarm_codes(), ElementsAre(code));
    EXPECT_THAT(world.chain().report.alarms[0].alarm.message,
                StartsWith(fmt::format("diode {}: ", bad + 1)));
  }

  const uint32_t bad = GetParam();
  const uint32_t good = 1 - bad;
  std::array<double, 2> loss{};
  std::array<Duration, 2> delay{1ms, 1ms};
  World world{{.twin = slower_budget()}};
};

TEST_P(TwoDiodes, LosingOneCostsUnderASecondAndShowsUntilItIsBack) {
  EXPECT_THAT(world.alarm_codes(), IsEmpty());
  loss[bad] = 1;
  EXPECT_LT(worst_lag_in(13s), 400ms);
  EXPECT_LT(world.chain().report.lag.value(), 1s);
  expect_alarm("diode_silent");
  EXPECT_GT(diode(bad).lag, 12s);
  EXPECT_LT(diode(good).lag.value(), 1s);
  loss[bad] = 0;
  EXPECT_LT(worst_lag_in(3s), 400ms);
  EXPECT_THAT(world.alarm_codes(), IsEmpty());
}

TEST_P(TwoDiodes, TheOtherAloneHealsAnOutageOfBoth) {
  loss = {1, 1};
  world.run_for(kSmallBudget.outage);
  loss[good] = 0;
  world.run_for(kSmallBudget.catch_up);
  EXPECT_LT(worst_lag_in(1s), 400ms);
}

TEST_P(TwoDiodes, AfterAnOutageOfBothTheLaterToReturnRaisesNoAlarm) {
  loss = {1, 1};
  world.run_for(15s);
  EXPECT_THAT(world.alarm_codes(), ElementsAre("silent"));
  loss[good] = 0;
  world.run_for(5s);
  EXPECT_THAT(world.alarm_codes(), IsEmpty());
}

TEST_P(TwoDiodes, LossIsCountedAgainstTheDiodeThatHasIt) {
  loss[bad] = 0.3;
  EXPECT_LT(worst_lag_in(40s), 400ms);
  expect_alarm("loss_over_budget");
  EXPECT_NEAR(diode(bad).link.loss, 0.25, 0.1);
  EXPECT_EQ(diode(good).link.loss, 0);
}

TEST_P(TwoDiodes, OneThatQueuesIsBehindAloneAndTheChainIsOnceTheOtherDies) {
  delay[bad] = 12s;
  EXPECT_LT(worst_lag_in(20s), 400ms);
  expect_alarm("behind");
  loss[good] = 1;
  world.run_for(20s);
  EXPECT_NEAR(to_seconds(world.chain().report.lag.value()), 12.3, 0.7);
}

TEST_P(TwoDiodes, AStalledOneKeepsNoBacklogOfWhatTheOtherHasFinishedRepeating) {
  world.plant().stalled_link = bad;
  world.run_for(120s);
  const Senders& senders = world.plant().sender();
  EXPECT_FALSE(senders.stats().stalled);
  EXPECT_GT(senders.stats().sending_after, Position{1000});
  EXPECT_GE(senders.stats_by_path()[bad].sent, senders.stats().sending_after);

  loss[good] = 1;
  world.run_for(kSmallBudget.outage);
  world.plant().stalled_link.reset();
  EXPECT_TRUE(world.catches_up());
}

TEST_P(TwoDiodes, AResendGoesThroughWhicheverWorks) {
  loss = {1, 1};
  world.run_for(150s);
  loss[good] = 0;
  ASSERT_TRUE(world.reaches(ChainState::halted));
  world.resend_what_alarms_ask_for();
  EXPECT_TRUE(world.catches_up());
}

INSTANTIATE_TEST_SUITE_P(Either, TwoDiodes, testing::Values(0, 1));

}  // namespace
}  // namespace weir::office
