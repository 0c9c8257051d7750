#include "office/lag/lag.h"

#include <gtest/gtest.h>

namespace weir::office {
namespace {

// A plant and an office, each with two clocks, and a diode between them.
struct Rig {
  Duration now = 1000h;  // true time
  Duration log_origin = 990h;
  Duration booted{};
  Duration plant_ahead{};
  Duration office_ahead{};
  Duration pick_up{};
  uint64_t session = 1;
  Duration elected_at{};  // a log time
  LagEstimator estimator{0s, {}};
  Instant last_sent;

  // A file every 100 ms, whose delay changes by `growth` a second.
  void send_for(Duration length, Duration delay, Duration growth = 0s) {
    for (const Duration end = now + length; now < end; delay += growth / 10) {
      now += 100ms;
      last_sent = {now - delay - log_origin, (now - delay + plant_ahead).count()};
      estimator.heard(session, last_sent, {now - booted, (now + office_ahead).count()}, pick_up);
      estimator.leads_since(elected_at);
    }
  }
  void change_leader(Duration pause) {
    now += pause;
    log_origin += pause;
    elected_at = now - log_origin;
    ++session;
  }
  // Both of the plant's clocks stop, and its session goes on.
  void suspend_plant(Duration length) {
    now += length;
    log_origin += length;
    plant_ahead -= length;
  }
  void hear_from(const Rig& peer) {
    estimator.suggest_clock(peer.estimator.plant_clock(now).value(), now);
  }
  void restart_process() { estimator = LagEstimator(0s, estimator.memory()); }
  void restart_office() {
    booted = now;
    restart_process();
  }
  bool is_confirmed() const { return estimator.basis() == LagBasis::clocks; }

  // In seconds; -1 if unknown.
  double lag() const {
    const Result<Duration> sent_at = estimator.office_time_of(last_sent);
    return sent_at.ok() ? to_seconds(now - booted - *sent_at) : -1;
  }
};

TEST(Lag, ClocksHoursApartAreShownAsAnOffset) {
  for (const Duration ahead : {Duration(3h), Duration(-3h)}) {
    Rig rig{.plant_ahead = ahead};
    rig.send_for(1s, 5ms);
    EXPECT_EQ(rig.lag(), -1);
    rig.send_for(5s, 5ms);
    EXPECT_NEAR(rig.lag(), 0, 0.01);
    EXPECT_NEAR(to_seconds(rig.estimator.memory().clock_offset.value()), -to_seconds(ahead), 0.01);
  }
}

TEST(Lag, ClockStepsChangeNothing) {
  Rig rig;
  rig.send_for(2s, 0s);
  for (const Duration step : {Duration(5h), Duration(-9h), Duration(7s)}) {
    rig.plant_ahead += step;
    rig.office_ahead -= step;
    rig.send_for(1s, 2s);
    EXPECT_NEAR(rig.lag(), 2, 0.01);
  }
  rig.change_leader(30s);
  rig.send_for(2s, 0s);
  EXPECT_NEAR(rig.lag(), 0, 0.01);
}

TEST(Lag, AGrowingDelayShowsInFullThroughAFailover) {
  Rig rig{.plant_ahead = 2h};
  rig.send_for(5s, 0s);
  rig.send_for(600s, 0s, 100ms);
  EXPECT_NEAR(rig.lag(), 60, 0.2);
  rig.change_leader(500ms);
  rig.send_for(10s, 60s);
  EXPECT_NEAR(rig.lag(), 60, 0.2);
}

TEST(Lag, ADelayThatARestartCannotTellFromAClockStepIsUnknown) {
  Rig rig;
  rig.send_for(2s, 0s);
  rig.restart_office();
  rig.send_for(60s, 8h);
  EXPECT_EQ(rig.lag(), -1);
  rig.send_for(1s, 0s);
  EXPECT_NEAR(rig.lag(), 0, 0.01);
}

TEST(Lag, AReplayThatAWrongClockFindsOnTimeLeavesItUnknown) {
  Rig rig{.office_ahead = -9s};
  rig.send_for(300ms, 9700ms);
  EXPECT_EQ(rig.lag(), -1);
  rig.now += 5s;
  rig.send_for(300ms, 14s);  // the next files of that time
  EXPECT_EQ(rig.lag(), -1);
  rig.send_for(5s, 0s);
  EXPECT_NEAR(rig.lag(), 0, 0.01);
}

TEST(Lag, OneSecondOfFilesMakesItKnown) {
  Rig rig;
  rig.send_for(1100ms, 0s);
  EXPECT_NEAR(rig.lag(), 0, 0.01);
  rig.change_leader(30s);
  rig.send_for(1100ms, 0s);
  EXPECT_NEAR(rig.lag(), 0, 0.01);
}

TEST(Lag, AnElectionLeavesItKnown) {
  Rig rig;
  rig.send_for(2s, 0s);
  rig.change_leader(2s);
  rig.send_for(100ms, 0s);
  EXPECT_NEAR(rig.lag(), 0, 0.01);
}

TEST(Lag, SoDoesOneBehindASlowDiodeThoughNoPaceEverShows) {
  Rig rig;
  rig.send_for(2s, 0s);
  rig.send_for(8s, 0s, 500ms);
  rig.change_leader(300ms);
  rig.send_for(100ms, 4s);
  EXPECT_NEAR(rig.lag(), 4, 0.01);
  rig.now += 1500ms;
  rig.send_for(2s, 5500ms);
  EXPECT_NEAR(rig.lag(), 5.5, 0.01);
}

TEST(Lag, APlantOutageBehindASlowDiodeLeavesItKnown) {
  Rig rig;
  rig.send_for(2s, 0s);
  rig.send_for(2s, 20s);
  rig.change_leader(1min);
  rig.send_for(2s, 20s);
  EXPECT_NEAR(rig.lag(), 20, 0.01);
}

TEST(Lag, FilesThatComeInBatchesHaveAPaceToo) {
  Rig rig;
  for (int round = 0; round < 2; ++round) {
    rig.now += 10s;
    for (Duration age = 9s; age >= 0s; age -= 1s) rig.send_for(100ms, age);
  }
  EXPECT_NEAR(rig.lag(), 0, 0.01);
}

TEST(Lag, APeerKnowsTheDelayThatARestartWouldHideOrLeaveUnknown) {
  Rig peer;
  peer.send_for(2s, 0s);
  peer.send_for(2s, 60s);
  for (const Duration ahead : {Duration(-1h), Duration(-60s), Duration(0s)}) {
    Rig rig{.now = peer.now, .office_ahead = ahead};
    rig.send_for(100ms, 60s);
    rig.estimator.suggest_clock(peer.estimator.plant_clock(rig.now).value(), rig.now);
    rig.send_for(2s, 60s);
    EXPECT_NEAR(rig.lag(), 60, 0.01);
  }
}

TEST(Lag, ASlowDiodeAtFirstContactIsUnknownUnlessItIsConfigured) {
  Rig rig;
  rig.send_for(60s, 20s);
  EXPECT_EQ(rig.lag(), -1);
  rig.estimator = LagEstimator(20s, {});
  rig.send_for(2s, 20s);
  EXPECT_NEAR(rig.lag(), 20, 0.01);
}

TEST(Lag, ADiodeThatThePlantSeesToBeSlowNeedsNoSetting) {
  Rig rig{.pick_up = 20s};
  rig.send_for(2s, 10s);
  EXPECT_NEAR(rig.lag(), 10, 0.01);
}

TEST(Lag, AnEmptiedNodeTakesNoLongQueueForAWrongClock) {
  Rig rig;
  rig.estimator.suggest_offset(0s);
  rig.send_for(60s, 8h);
  EXPECT_EQ(rig.lag(), -1);
}

TEST(Lag, ADrainingQueueAtFirstContactIsNotTakenForAWrongClock) {
  Rig rig;
  rig.send_for(60s, 8h, -3s);
  EXPECT_EQ(rig.lag(), -1);
}

TEST(Lag, NorIsAQueueThatIsGrowing) {
  Rig rig{.office_ahead = 1000h};
  rig.send_for(10s, 10s, 500ms);
  EXPECT_EQ(rig.lag(), -1);
}

TEST(Lag, AMomentBeforeAnUnseenPlantOutageIsUnknown) {
  Rig rig;
  rig.send_for(2s, 0s);
  const Instant last_applied = rig.last_sent;
  rig.change_leader(1h);
  rig.now += 10s;
  rig.send_for(2s, 0s);
  EXPECT_FALSE(rig.estimator.office_time_of(last_applied).ok());
}

TEST(Lag, AClockThatIsSetBackHidesNoUnseenOutage) {
  for (const bool office_boots : {false, true}) {
    Rig rig{.plant_ahead = 1h};
    rig.send_for(5s, 0s);
    const Instant last_applied = rig.last_sent;
    rig.change_leader(1h);
    rig.plant_ahead = 0s;
    if (office_boots) rig.restart_office();
    rig.send_for(5s, 0s);
    const Result<Duration> applied_at = rig.estimator.office_time_of(last_applied);
    EXPECT_TRUE(!applied_at.ok() || rig.now - rig.booted - *applied_at >= 1h) << office_boots;
  }
}

TEST(Lag, ACatchUpAcrossAShortElectionOrNoneHasALag) {
  Rig rig;
  rig.send_for(5s, 0s);
  const Instant last_applied = rig.last_sent;
  Rig booted = rig;
  rig.now += 10min;
  rig.change_leader(500ms);
  rig.send_for(5s, 0s);
  EXPECT_NEAR(to_seconds(rig.now - rig.estimator.office_time_of(last_applied).value()), 605, 1);

  booted.now += 10min;
  booted.restart_office();
  booted.send_for(5s, 0s);
  EXPECT_NEAR(to_seconds(5s - booted.estimator.office_time_of(last_applied).value()), 605, 0.01);
}

TEST(Lag, AFigureThatTheWallClocksNeverAgreedWithSaysSoUntilTheyDo) {
  for (const Duration ahead : {Duration(3h), Duration(-3h), Duration(70s)}) {
    Rig rig{.plant_ahead = ahead};
    rig.send_for(5s, 60s);
    EXPECT_NEAR(rig.lag(), 0, 0.01);
    EXPECT_FALSE(rig.is_confirmed());
    rig.restart_office();
    rig.change_leader(30s);
    rig.send_for(5s, 60s);
    EXPECT_FALSE(rig.is_confirmed());
    rig.plant_ahead = 0s;
    rig.send_for(1s, 60s);
    EXPECT_FALSE(rig.is_confirmed());
    rig.send_for(1s, 0s);
    EXPECT_TRUE(rig.is_confirmed());
  }
}

TEST(Lag, AConfirmedFigureStaysSoThroughStepsBootsAndFailovers) {
  Rig rig;
  rig.send_for(2s, 0s);
  rig.plant_ahead = 3h;
  rig.send_for(2s, 0s);
  rig.restart_office();
  rig.send_for(2s, 0s);
  rig.change_leader(30s);
  rig.send_for(2s, 0s);
  EXPECT_TRUE(rig.is_confirmed());

  // The office's clock comes back slow, and nothing can tell whether the diode did too.
  rig.restart_office();
  rig.office_ahead = -1h;
  rig.send_for(5s, 60s);
  EXPECT_NEAR(rig.lag(), 0, 0.01);
  EXPECT_FALSE(rig.is_confirmed());
}

TEST(Lag, ADelayOutlastsAnElectionThatBringsAnotherClock) {
  for (const Duration ahead : {Duration(1h), Duration(-1h), Duration(20s)}) {
    Rig rig;
    rig.send_for(2s, 0s);
    rig.send_for(10s, 60s);
    rig.change_leader(800ms);
    rig.plant_ahead = ahead;
    rig.send_for(5s, 60s);
    EXPECT_NEAR(rig.lag(), 60, 0.01);
  }
}

TEST(Lag, FilesThatADiodeKeptThroughAPowerCutAreNoLastingDelay) {
  Rig rig;
  rig.send_for(10s, 0s);
  rig.now += 1h;
  rig.send_for(200ms, 1h);
  rig.log_origin += 1h;
  rig.change_leader(0s);
  rig.plant_ahead = 5h;
  rig.send_for(5s, 0s);
  EXPECT_NEAR(rig.lag(), 0, 0.01);
  EXPECT_FALSE(rig.is_confirmed());
}

TEST(Lag, TheBaselineOutlastsTheProcess) {
  Rig rig;
  rig.send_for(2s, 0s);
  rig.restart_process();
  rig.now += 1min;
  rig.plant_ahead = 1h;
  rig.send_for(5s, 60s);
  EXPECT_NEAR(rig.lag(), 60, 0.01);
  EXPECT_TRUE(rig.is_confirmed());
}

TEST(Lag, APlantClockThatSteppedDuringABootHidesNoDelay) {
  for (const Duration step : {Duration(1h), Duration(-1h)}) {
    Rig rig{.office_ahead = -2h};
    rig.send_for(5s, 0s);
    rig.restart_office();
    rig.plant_ahead = step;
    rig.send_for(10s, 60s);
    EXPECT_EQ(rig.lag(), -1);
    rig.send_for(2s, 0s);
    EXPECT_NEAR(rig.lag(), 0, 0.01);
  }
}

TEST(Lag, AQueueThatDrainsPastTheClocksOffsetIsNotOnTime) {
  Rig rig{.plant_ahead = 60s};
  rig.send_for(5s, 0s);
  rig.restart_office();
  rig.send_for(5s, 100s);
  rig.send_for(50s, 100s, -1s);
  EXPECT_EQ(rig.lag(), -1);
}

TEST(Lag, AQueueThatDrainsSlowlyIsNotSteady) {
  Rig rig;
  rig.send_for(60s, 8h, -500ms);
  EXPECT_EQ(rig.lag(), -1);
}

TEST(Lag, ALastingDelayIsNotTakenForDrift) {
  for (const Duration drift : {Duration(0s), Duration(30us), Duration(-30us)}) {
    Rig rig;
    rig.send_for(2s, 0s);
    for (int second = 0; second < 24 * 3600; second += 10) {
      rig.log_origin += 10 * drift;
      rig.send_for(10s, 20s);
    }
    EXPECT_NEAR(rig.lag(), 20, 0.1);
  }
}

TEST(Lag, ADelayThatGrowsAsSlowlyAsDriftLeavesTheFigureUnconfirmed) {
  Rig rig;
  rig.send_for(12h, 0s, 40us);
  EXPECT_NEAR(rig.lag(), 0, 0.1);
  EXPECT_FALSE(rig.is_confirmed());
}

TEST(Lag, APeerPassesOnWhatItsFigureRestsOn) {
  for (const Duration at_first : {Duration(0s), Duration(3h)}) {
    Rig peer{.plant_ahead = at_first};
    peer.send_for(5s, 0s);
    Rig rig{.now = peer.now, .plant_ahead = 3h};
    rig.send_for(5s, 0s);
    rig.estimator.suggest_clock(peer.estimator.plant_clock(rig.now).value(), rig.now);
    EXPECT_EQ(rig.is_confirmed(), at_first == 0s);
  }
}

TEST(Lag, ASuspendedPlantIsCurrentAgainOnceItsClockIsSet) {
  for (const Duration set_after : {Duration(0s), Duration(5min)}) {
    Rig rig;
    rig.send_for(5s, 0s);
    const Instant before = rig.last_sent;
    rig.suspend_plant(44s);
    rig.send_for(set_after, 0s);
    rig.plant_ahead = 0s;
    rig.now += 10s;
    rig.send_for(10s, 10s, -1s);
    EXPECT_GE(rig.lag(), 44);
    rig.send_for(4s, 0s);
    EXPECT_NEAR(rig.lag(), 0, 0.01);
    EXPECT_FALSE(rig.is_confirmed());
    EXPECT_FALSE(rig.estimator.office_time_of(before).ok());
    rig.send_for(20min, 7s);
    EXPECT_NEAR(rig.lag(), 7, 0.1);
    rig.change_leader(500ms);
    rig.send_for(2s, 0s);
    EXPECT_NEAR(rig.lag(), 0, 0.01);
    EXPECT_TRUE(rig.is_confirmed());
  }
}

TEST(Lag, ASlowDiodeStaysSlowThroughASuspend) {
  Rig rig;
  rig.send_for(2s, 0s);
  rig.send_for(5s, 20s);
  rig.suspend_plant(5min);
  rig.plant_ahead = 0s;
  rig.send_for(5s, 20s);
  EXPECT_NEAR(rig.lag(), 20, 0.01);
}

TEST(Lag, APlantThatWasResumedBeforeFirstContactIsCurrentOnceItsClockIsSet) {
  Rig rig{.plant_ahead = -44s, .pick_up = 60s};
  rig.send_for(5s, 0s);
  EXPECT_NEAR(rig.lag(), 44, 0.01);
  rig.plant_ahead = 0s;
  rig.send_for(4s, 0s);
  EXPECT_NEAR(rig.lag(), 0, 0.01);
}

TEST(Lag, AClockStepExcusesNoOtherDelay) {
  for (const Duration step : {Duration(-60s), Duration(20s), Duration(58s), Duration(62s)}) {
    Rig rig;
    rig.send_for(5s, 0s);
    rig.plant_ahead = step;
    rig.send_for(10s, 60s);
    EXPECT_NEAR(rig.lag(), 60, 0.01);
    rig.send_for(100s, 60s, -500ms);
    EXPECT_NEAR(rig.lag(), 10, 0.1);
    rig.send_for(1s, 0s);
    rig.send_for(10s, abs(step));
    EXPECT_NEAR(rig.lag(), to_seconds(abs(step)), 0.01);
    EXPECT_TRUE(rig.is_confirmed());
  }
}

TEST(Lag, ReplicasAgreeOnASuspendWhicheverSeesItFirst) {
  Rig first;
  Rig second;
  for (Rig* rig : {&first, &second}) {
    rig->send_for(5s, 0s);
    rig->suspend_plant(44s);
    rig->plant_ahead = 0s;
  }
  first.send_for(4s, 0s);
  second.now += 3s;
  second.send_for(1s, 0s);
  first.hear_from(second);
  EXPECT_NEAR(first.lag(), 0, 0.01);
  for (int round = 0; round < 2; ++round, second.restart_process()) {
    for (Rig* rig : {&first, &second}) rig->send_for(100ms, 0s);
    second.hear_from(first);
    for (Rig* rig : {&first, &second}) {
      rig->now += 44s;
      rig->send_for(5s, 44s);
    }
    EXPECT_NEAR(second.lag(), 44, 0.01);
    EXPECT_FALSE(second.is_confirmed());
  }
}

}  // namespace
}  // namespace weir::office
