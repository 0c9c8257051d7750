#include "office/lag/manifest_tracker.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

namespace weir::office {
namespace {

class Completeness : public testing::Test {
 protected:
  // A file that was begun at `asked` by the plant's clock, and whose tick closed at `closed`. By
  // the office's clock the first arrives at 100.074 s.
  Duration after_file(Duration asked, Duration closed) {
    now_ += 72ms;
    Manifest manifest;
    manifest.counter = ++files_;
    manifest.health = health;
    manifest.log_time = now_;
    manifest.wall_ns = asked.count();
    manifest.head.position = Position(files_);
    Boundary boundary;
    boundary.position = manifest.head.position;
    boundary.log_time = now_;
    boundary.wall_ns = closed.count();
    manifests_.heard(manifest, 1000, {now_, (100'002ms + now_).count()}, boundary);
    return Duration(manifests_.complete_through_ns().value());
  }

  std::optional<int64_t> plant_wall_ns() const { return manifests_.plant_wall_ns(); }

  PlantHealth health;

 private:
  ManifestTracker manifests_{0s, {}};
  Duration now_{};
  uint64_t files_ = 0;
};

TEST_F(Completeness, StaysAtABoundaryThatIsLaterThanItsFile) {
  EXPECT_EQ(after_file(100'000ms, 100'000ms), 100'000ms);
  EXPECT_EQ(after_file(100'072ms, 100'073ms), 100'073ms);
}

TEST_F(Completeness, StandsStillWhileThePlantsClockIsBehindIt) {
  EXPECT_EQ(after_file(100s, 100s), 100s);
  EXPECT_EQ(after_file(50s, 50s), 100s);
  EXPECT_EQ(after_file(100'144ms, 100'144ms), 100'144ms);
}

TEST_F(Completeness, GoesOnlyByATimeThatTwoOfThePlantsClocksBack) {
  health.stamp_lead = 900ms;
  EXPECT_EQ(after_file(100s, 100s), 99'100ms);
  health.stamp_lead = 1h;
  EXPECT_EQ(after_file(1h + 99'172ms, 1h + 99'172ms), 99'172ms);
  EXPECT_EQ(plant_wall_ns(), Duration(99'172ms).count());
}

TEST_F(Completeness, StandsStillWhileAnEarlierReleaseSaysThatItsClocksDisagree) {
  EXPECT_EQ(after_file(99s, 99s), 99s);
  health.alarms = {{"clocks_disagree"}};
  EXPECT_EQ(after_file(1h, 1h), 99s);
  EXPECT_EQ(plant_wall_ns(), std::nullopt);
}

TEST_F(Completeness, NeverPassesTheArrivalOfTheLastFile) {
  EXPECT_EQ(after_file(1h, 1h), 100'074ms);
  EXPECT_EQ(after_file(100'072ms, 100'072ms), 100'074ms);
}

// Until then reads give the boundary's own time, which a heartbeat's margin must not undercut.
TEST(FirstFile, VouchesForABoundaryThatWasAppliedBeforeIt) {
  ManifestTracker manifests(0s, {});
  const Boundary applied{.position = {6}, .log_time = 1s, .wall_ns = Duration(101s).count()};
  manifests.applied(applied, applied.wall_ns);
  const Manifest heartbeat{
      .counter = 1, .log_time = 1100ms, .wall_ns = Duration(101'100ms).count(), .head = applied};
  manifests.heard(heartbeat, 1000, {0s, heartbeat.wall_ns}, applied);
  EXPECT_EQ(manifests.complete_through_ns(), applied.wall_ns);
}

// The plant's clocks are an hour fast from then on.
TEST(NewLeader, ItsFilesDoNotPassForFreshIfTheyComeOutOfAQueue) {
  ManifestTracker manifests(0s, {});
  uint64_t files = 0;
  const auto hear = [&](uint64_t session, Duration sent, Duration delay) {
    const Boundary head{.position = {++files},
                        .log_time = sent,
                        .wall_ns = (sent + (session == 1 ? 0h : 1h)).count()};
    manifests.heard({.session = session,
                     .counter = files,
                     .log_time = sent,
                     .wall_ns = head.wall_ns,
                     .head = head},
                    1000, {sent + delay, (sent + delay).count()}, head);
    manifests.through().begin_saving();
    manifests.through().end_saving(true);
  };
  for (Duration sent = 1s; sent <= 10s; sent += 100ms) hear(1, sent, 0s);
  hear(2, 10'900ms, 40s);
  hear(2, 11s, 40s);
  EXPECT_EQ(manifests.complete_through_ns(), Duration(11s).count());
}

// In an outage of the link, the stamps were 10 s fast for a while, and the plant was down for 20 s.
TEST(NewLeader, VouchesForNoLeapOfTheStampsBeforeItsElection) {
  ManifestTracker manifests(0s, {});
  const auto at = [](uint64_t position, Duration log_time, Duration wall) {
    return Boundary{.position = {position}, .log_time = log_time, .wall_ns = wall.count()};
  };
  const Boundary first = at(1, 1s, 101s);
  const Boundary last = at(9, 40s, 160s);
  for (const Boundary& head : {first, last}) {
    manifests.heard({.epochs = {{.first = head.position, .log_time = head.log_time}},
                     .session = head.position.value,
                     .counter = 1,
                     .log_time = head.log_time,
                     .wall_ns = head.wall_ns,
                     .head = head},
                    1000, {Duration(head.wall_ns), head.wall_ns}, first);
    manifests.through().begin_saving();
    manifests.through().end_saving(true);
  }
  manifests.applied(at(4, 10s, 120s), last.wall_ns);
  manifests.applied(at(5, 20s, 130s), last.wall_ns);
  EXPECT_EQ(manifests.complete_through_ns(), Duration(120s).count());
  manifests.applied(last, last.wall_ns);
  EXPECT_EQ(manifests.complete_through_ns(), last.wall_ns);
}

// It stamps by its own fast clock until it has heard the third. The files of that time are lost,
// and each takes 300 ms.
TEST(NewLeader, ItsFirstStampsDoNotGainTheDiodesDelay) {
  ManifestTracker manifests(0s, {});
  const auto at = [](uint64_t position, Duration log_time, Duration lead = 0s) {
    return Boundary{
        .position = {position}, .log_time = log_time, .wall_ns = (100s + log_time + lead).count()};
  };
  const auto hear = [&](uint64_t session, const Boundary& head, const Boundary& applied) {
    const Duration arrived = head.log_time + 300ms;
    manifests.heard({.session = session,
                     .counter = head.position.value,
                     .log_time = head.log_time,
                     .wall_ns = head.wall_ns,
                     .head = head},
                    1000, {arrived, (100s + arrived).count()}, applied);
    manifests.through().begin_saving();
    manifests.through().end_saving(true);
  };
  hear(1, at(1, 1s), at(1, 1s));
  hear(2, at(3, 3s), at(1, 1s));
  manifests.applied(at(2, 2s, 90s), Duration(104s).count());
  EXPECT_GE(manifests.complete_through_ns(), Duration(102s).count());
  EXPECT_LT(manifests.complete_through_ns(), Duration(102'005ms).count());
}

// A plant that was resumed from a snapshot says at 130 s that its history ends at position 6.
class CopyOfThePlant : public testing::Test {
 protected:
  static Boundary boundary(uint64_t position, uint64_t hash) {
    const Duration log_time = std::chrono::seconds(position);
    return {{position}, hash, log_time, (100s + log_time).count()};
  }
  void hear_it(const Boundary& applied, Duration log_time = 30s) {
    const Manifest heartbeat{
        .counter = 1, .log_time = log_time, .wall_ns = kNowNs, .head = boundary(6, 1)};
    manifests.heard(heartbeat, 1000, {0s, kNowNs}, applied);
  }
  // Enough for a baseline. The last file comes at 0 s, with a log time of 8 s.
  void hear_it_for_two_seconds(const Boundary& applied) {
    uint64_t counter = 0;
    for (Duration at = -2s; at <= 0s; at += 100ms) {
      const Manifest heartbeat{.counter = ++counter,
                               .log_time = 8s + at,
                               .wall_ns = kNowNs + at.count(),
                               .head = boundary(6, 1)};
      manifests.heard(heartbeat, 1000, {at, heartbeat.wall_ns}, applied);
    }
  }
  SourceStatus status_at(const Boundary& applied) {
    manifests.applied(applied, kNowNs);
    manifests.through().begin_saving();
    manifests.through().end_saving(true);
    SourceStatus status{.complete_through_ns = manifests.complete_through_ns()};
    manifests.through().caveat({}, kNowNs).apply_to(status);
    return status;
  }

  static constexpr int64_t kNowNs = Duration(130s).count();
  ManifestTracker manifests{0s, {}};
};

TEST_F(CopyOfThePlant, VouchesForNoOtherHistoryThatComesToTheSamePosition) {
  hear_it(boundary(3, 1));
  EXPECT_EQ(status_at(boundary(6, 2)).shown_through_ns(), boundary(6, 2).wall_ns);
}

// The plant had saved position 9 in an outage, before it was reverted.
TEST_F(CopyOfThePlant, KnownBugItVouchesForATimeWithWritesThatNeverCrossed) {
  hear_it(boundary(6, 1));
  const std::optional<int64_t> through_ns = status_at(boundary(6, 1)).shown_through_ns();
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(through_ns, boundary(9, 2).wall_ns), "through_ns");
}

TEST_F(CopyOfThePlant, ItsTimeIsWithheldOnceWritesArriveThatItLacks) {
  hear_it(boundary(6, 1));
  const int64_t given_ns = status_at(boundary(6, 1)).shown_through_ns().value();
  const SourceStatus status = status_at(boundary(9, 2));
  EXPECT_EQ(status.shown_through_ns(), std::nullopt);
  EXPECT_EQ(status.complete_through_ns, boundary(9, 2).wall_ns);
  EXPECT_EQ(status.taken_back_ns, given_ns);
}

TEST_F(CopyOfThePlant, SoItIsIfItHasOnlyJustWokenAndItsLogTimeIsBehindThoseWrites) {
  hear_it(boundary(6, 1), 7s);
  ASSERT_GT(status_at(boundary(6, 1)).shown_through_ns(), boundary(20, 2).wall_ns);
  EXPECT_EQ(status_at(boundary(9, 2)).shown_through_ns(), std::nullopt);
}

TEST_F(CopyOfThePlant, SoItIsIfTheReplicaRestartsBeforeTheyArrive) {
  hear_it(boundary(6, 1));
  status_at(boundary(6, 1));
  manifests = ManifestTracker(0s, manifests.memory(), manifests.through().saved());
  manifests.through().stand_at({6}, 0);
  ASSERT_GT(status_at(boundary(6, 1)).shown_through_ns(), boundary(20, 2).wall_ns);
  EXPECT_EQ(status_at(boundary(9, 2)).shown_through_ns(), std::nullopt);
}

TEST_F(CopyOfThePlant, SoItIsIfThoseWritesShowTheFork) {
  hear_it(boundary(6, 1));
  status_at(boundary(6, 1));
  manifests.start_over(true);
  EXPECT_EQ(status_at(boundary(9, 2)).shown_through_ns(), std::nullopt);
}

TEST_F(CopyOfThePlant, InAForkItsBaselineGivesNoLagToTheOtherHistory) {
  hear_it_for_two_seconds(boundary(2, 1));
  manifests.applied(boundary(8, 2), kNowNs);
  ASSERT_LT(manifests.lag(0s).value(), 1s);  // though those writes are 22 s old
  manifests.heed_fork(true, {0s, kNowNs});
  EXPECT_FALSE(manifests.lag(0s).ok());
  manifests.heed_fork(false, {0s, kNowNs});
  EXPECT_TRUE(manifests.lag(0s).ok());
}

TEST_F(CopyOfThePlant, ItsOwnLagStaysKnownInAFork) {
  hear_it_for_two_seconds(boundary(6, 1));
  manifests.heed_fork(true, {5s, kNowNs + Duration(5s).count()});
  EXPECT_EQ(manifests.lag(5s).value(), 5s);
}

TEST_F(CopyOfThePlant, APlantWhoseClockIsSetBackIsNotTakenForOne) {
  hear_it(boundary(6, 1));
  const std::optional<int64_t> given_ns = status_at(boundary(6, 1)).shown_through_ns();
  EXPECT_EQ(status_at({{9}, 2, 31s, Duration(110s).count()}).shown_through_ns(), given_ns);
}

// The plant's clocks agree until it stands still, which log time omits.
struct Outages : testing::Test {
  void hear(Duration clock_behind = 0s) {
    ++session;
    std::vector<Epoch> epochs;
    if (names_elections) epochs.push_back({.id = session, .log_time = now - stood_still});
    for (uint64_t counter = 1; counter <= 100; ++counter, now += 100ms) {
      const Manifest manifest{.epochs = epochs,
                              .session = session,
                              .counter = counter,
                              .log_time = now - stood_still,
                              .wall_ns = (now - clock_behind).count(),
                              .head = {.position = {100 * session + counter}}};
      hearing.heard(manifest, 1000, {now, now.count()}, held);
    }
  }
  void stand_still(Duration length) {
    now += length;
    stood_still += length;
  }
  Boundary last_heard() const {
    const Manifest& last = hearing.newest().value();
    return {.position = last.head.position, .log_time = last.log_time, .wall_ns = last.wall_ns};
  }

  ManifestTracker hearing{0s, {}};
  Boundary held{.position = {5}, .log_time = 100s, .wall_ns = Duration(100s).count()};
  Duration now = 107s;
  Duration stood_still{};
  uint64_t session = 0;
  bool names_elections = false;
};

TEST_F(Outages, ALeaderWithASlowClockDoesNotMakeOneGoAway) {
  hearing.applied(held, now.count());
  stand_still(3s);
  hear();
  EXPECT_FALSE(hearing.lag(now).ok());
  hear(3s);
  EXPECT_FALSE(hearing.lag(now).ok());
  hearing.applied(last_heard(), now.count());
  EXPECT_EQ(hearing.lag(now).value(), 100ms);
}

TEST_F(Outages, NorOneThatCameWhileTheLagWasKnown) {
  hear();
  held = last_heard();
  hearing.applied(held, now.count());
  const Boundary next{held.position + 1, 0, held.log_time + 100ms, now.count()};
  now += 1s;
  stand_still(3s);
  ++session;  // whose files are lost
  hear();
  EXPECT_TRUE(hearing.lag(now).ok());
  hear(3s);
  hearing.applied(next, now.count());
  EXPECT_FALSE(hearing.lag(now).ok());
}

TEST_F(Outages, NorAHeartbeatThatRanAheadOfTheLog) {
  const Duration elected_at = now + 100ms;
  const auto hear_file = [&](uint64_t counter, Position head, std::vector<Epoch> epochs) {
    const Manifest manifest{.epochs = std::move(epochs),
                            .session = session,
                            .counter = counter,
                            .log_time = now - stood_still,
                            .wall_ns = now.count(),
                            .head = {.position = head}};
    hearing.heard(manifest, 1000, {now, now.count()}, held);
    now += 100ms;
  };
  // Too few to tell the lag by.
  for (uint64_t counter = 1; counter <= 5; ++counter) hear_file(counter, held.position, {{}});
  now += 20s;
  stood_still = now - elected_at;
  ++session;
  for (uint64_t counter = 1; counter <= 50; ++counter) {
    hear_file(counter, Position{9}, {{}, {.first = {8}, .id = 1, .log_time = elected_at}});
  }
  EXPECT_GE(hearing.lag(now).value_or(1h), 20s);
}

TEST_F(Outages, AShortOneAfterOldDataIsCountedIn) {
  names_elections = true;
  hear();
  Boundary old = last_heard();
  old.position = old.position + 1;
  const Duration written_at = now - 100ms;
  now += 10min;
  ++session;
  hear();
  stand_still(5s);
  hear();
  hearing.applied(old, now.count());
  EXPECT_GE(hearing.lag(now).value(), now - written_at);
}

TEST_F(Outages, NorASecondOne) {
  stand_still(3s);
  hear();
  Boundary between = last_heard();
  between.position = between.position + 1;
  stand_still(3s);
  ++session;
  hear();
  hear(3s);
  hearing.applied(between, now.count());
  EXPECT_FALSE(hearing.lag(now).ok());
}

}  // namespace
}  // namespace weir::office
