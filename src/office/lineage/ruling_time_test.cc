// After a ruling, `complete_through` may be withheld. It neither goes back nor overstates.
#include "office/test_world.h"
#include "query/delivery.h"

namespace weir::office {
namespace {

using testing::HasSubstr;

// It has no room in its pools, so a new history comes only by the diode, after the ruling.
const World::Options kWithoutPools{.nodes = 3,
                                   .office = {.chain = {.store = {.held_bytes_max = 0}}}};

std::optional<int64_t> shown_ns(World& world) {
  return world.read().value().status.shown_through_ns();
}

// For a plant whose clock is slow.
Status rule_despite_the_stamps(World& world) {
  std::map<std::string, std::string> ruling = kRuling;
  ruling["accept"] = "late-files";
  return world.run("new-lineage", ruling).status();
}

// How `values_at` fares. It fails unless the instant counts as delivered.
Status ask_value_at(World& world, int64_t instant_ns) {
  ScanKind kind = NewestScan{.instant_ns = instant_ns};
  Selection selection;
  WEIR_TRY(fit_to_delivery(delivered_now(world.read().value().status, 0), kind, selection));
  return std::get<NewestScan>(kind).delivered ? ok() : not_found("no value");
}

void expect_withheld(World& world, int64_t before_ns) {
  EXPECT_EQ(shown_ns(world), std::nullopt);
  EXPECT_EQ(world.chain().report.complete_through_ns, std::nullopt);
  EXPECT_THAT(message_of(ask_value_at(world, before_ns)), HasSubstr("its new lineage"));
}

void accept_clocks(World& world) {
  ASSERT_EQ(world.run("clock", kRuling).status(), ok());
  world.run_for(2s);
}

// No read on the way gives an earlier time.
void expect_comes_back(World& world, int64_t before_ns) {
  std::optional<int64_t> through_ns;
  ASSERT_TRUE(world.eventually([&] { return (through_ns = shown_ns(world)).has_value(); }));
  EXPECT_GE(through_ns, before_ns);
  EXPECT_EQ(ask_value_at(world, before_ns), ok());
}

// Stops the plant, and restores it with two elections that the office does not hear. A clone that
// ran for those 2 s long ago, and was then off, would send the same manifests. Gives the time
// before.
int64_t restore_with_two_elections(World& world) {
  world.run_for(5s);
  const std::vector<SpanPtr> backup = world.plant().history();
  world.run_for(20s);
  world.plant().stop();
  world.link().loss = 1;
  world.start_plant("s01", backup);
  world.run_for(2s);
  world.plant().stop();
  const int64_t before_ns = shown_ns(world).value();
  world.link().loss = 0;
  world.start_plant("s01", std::vector(world.plant().history()));
  world.run_for(3s);
  world.link().loss = 1;
  world.run_for(2s);  // until the caches have written what they hold in memory
  world.empty_caches();
  EXPECT_EQ(world.run("new-lineage", kRuling).status(), ok());
  return before_ns;
}

TEST(CompleteThrough, IsWithheldUntilTheNewHistoryShowsThatItNeedNotGoBack) {
  World world({.nodes = 3});
  const int64_t before_ns = restore_with_two_elections(world);
  world.run_for(1s);
  world.link().loss = 0;
  expect_comes_back(world, before_ns);
}

TEST(CompleteThrough, StaysWithheldIfThatHistoryDoesNotCome) {
  World world(kWithoutPools);
  const int64_t before_ns = restore_with_two_elections(world);
  world.run_for(1min);
  expect_withheld(world, before_ns);
  for (const NodeName& name : world.replicas()) world.restart(name);
  world.run_for(5s);
  expect_withheld(world, before_ns);
  world.restart_from("o1", {});
  world.run_for(10s);
  expect_withheld(world, before_ns);
}

TEST(CompleteThrough, StaysWithheldThroughAFurtherRuling) {
  World world(kWithoutPools);
  const int64_t before_ns = restore_with_two_elections(world);
  world.plant().stop();
  world.run_for(5s);
  world.link().loss = 0;
  world.start_plant("s01");
  ASSERT_TRUE(world.reaches(ChainState::forked));
  world.run_for(3s);
  world.link().loss = 1;
  world.empty_caches();
  auto ruling = kRuling;
  ruling["accept"] = "old-gap";
  ASSERT_EQ(world.run("new-lineage", ruling).status(), ok());
  world.run_for(3s);
  expect_withheld(world, before_ns);
  world.link().loss = 0;
  expect_comes_back(world, before_ns);
}

TEST(CompleteThrough, IsWithheldUntilARestoredPlantsSlowClockIsSet) {
  World world({.nodes = 3});
  world.run_for(5s);
  const std::vector<SpanPtr> backup = world.plant().history();
  world.run_for(5s);
  const int64_t before_ns = shown_ns(world).value();
  world.plant().stop();
  world.start_plant("s01", backup).machine().wall_origin_ns -= Duration(1h).count();
  world.run_for(4s);
  ASSERT_EQ(rule_despite_the_stamps(world), ok());
  world.run_for(20s);
  expect_withheld(world, before_ns);
  EXPECT_EQ(ask_value_at(world, backup.back()->header().last.wall_ns), ok());
  ScanKind earlier = TrendScan{.edges_ns = {0, backup.back()->header().last.wall_ns}};
  Selection all;
  ASSERT_EQ(fit_to_delivery(delivered_now(world.read().value().status, 0), earlier, all), ok());
  EXPECT_GE(std::get<TrendScan>(earlier).horizon_ns, before_ns);
  world.plant().machine().wall_origin_ns += Duration(1h).count();
  expect_comes_back(world, before_ns);
}

TEST(CompleteThrough, StillCoversWhatCameBeforeThePartingIfThatPlantFallsSilent) {
  World world({.nodes = 3, .budget = kWithoutATail});
  world.run_for(5s);
  const std::vector<SpanPtr> backup = world.plant().history();
  world.run_for(5s);
  const int64_t before_ns = shown_ns(world).value();
  world.plant().stop();
  world.start_plant("s01", backup).machine().wall_origin_ns -= Duration(1h).count();
  world.run_for(4s);
  world.link().loss = 1;
  ASSERT_EQ(rule_despite_the_stamps(world), ok());
  world.run_for(1min);
  expect_withheld(world, before_ns);
  EXPECT_EQ(ask_value_at(world, backup.back()->header().last.wall_ns), ok());
}

TEST(CompleteThrough, AcceptingTheClocksEndsATimeThatOnlyWrongOnesHadReached) {
  World world({.nodes = 3});
  const auto step_office = [&](Duration step) {
    for (const NodeName& name : world.up()) world.machine(name).wall_origin_ns += step.count();
  };
  step_office(1h);
  world.plant().machine().wall_origin_ns += Duration(1h).count();
  world.run_for(5s);
  world.plant().stop();
  world.start_plant("s01").machine().wall_origin_ns += Duration(1h).count();
  world.run_for(4s);
  ASSERT_EQ(world.run("new-lineage", kRuling).status(), ok());
  world.run_for(3s);
  step_office(-1h);
  world.plant().machine().wall_origin_ns -= Duration(1h).count();
  world.run_for(10s);
  EXPECT_EQ(shown_ns(world), std::nullopt);
  accept_clocks(world);
  const int64_t true_ns = fake::kWallOriginNs + world.scheduler.now().count();
  EXPECT_GT(shown_ns(world), true_ns - Duration(3s).count());
  EXPECT_LE(shown_ns(world), true_ns);

  // Nor does that time come back once the clocks reach it.
  world.link().loss = 1;
  step_office(1h);
  world.run_for(5s);
  EXPECT_LE(shown_ns(world), true_ns);
}

// All clocks are a minute fast at a ruling for a rebuilt plant, and are then set right and
// accepted.
void rule_under_fast_clocks(World& world) {
  const auto step_office = [&](Duration step) {
    for (const NodeName& name : world.up()) world.machine(name).wall_origin_ns += step.count();
  };
  step_office(1min);
  world.plant().machine().wall_origin_ns += Duration(1min).count();
  world.run_for(5s);
  world.plant().stop();
  world.start_plant("s01");
  world.run_for(4s);
  // Only the rebuilt plant's clock is right, so it seems slow.
  ASSERT_EQ(rule_despite_the_stamps(world), ok());
  world.run_for(3s);
  step_office(-1min);
  world.run_for(10s);
  accept_clocks(world);
}

TEST(CompleteThrough, NorIsItWithheldWhenTheRightClocksComeToThatTime) {
  World world({.nodes = 3});
  rule_under_fast_clocks(world);
  for (int second = 0; second < 60; ++second, world.run_for(1s)) {
    const int64_t recent_ns = world.machine("o1").wall_ns() - Duration(3s).count();
    ASSERT_GT(shown_ns(world), recent_ns) << second;
    ASSERT_EQ(ask_value_at(world, recent_ns), ok());
  }
}

TEST(CompleteThrough, NorIfTheLinkIsDownByThenAndTheReplicasRestart) {
  World world({.nodes = 3, .budget = kWithoutATail});
  rule_under_fast_clocks(world);
  const int64_t before_ns = shown_ns(world).value();
  world.link().loss = 1;
  world.run_for(1min);
  EXPECT_GE(shown_ns(world), before_ns);
  for (const NodeName& name : world.replicas()) world.restart(name);
  world.run_for(5s);
  EXPECT_GE(shown_ns(world), before_ns);
}

TEST(CompleteThrough, DoesNotFollowTheClockWhileTheNewHistoryIsMissingAfterFastClocks) {
  World world({.nodes = 3, .budget = kWithoutATail});
  const auto step_office = [&](Duration step) {
    for (const NodeName& name : world.up()) world.machine(name).wall_origin_ns += step.count();
  };
  step_office(2min);
  world.plant().machine().wall_origin_ns += Duration(2min).count();
  world.run_for(5s);
  world.plant().stop();
  world.link().loss = 1;
  const int64_t rebuilt_ns = fake::kWallOriginNs + world.scheduler.now().count();
  world.start_plant("s01").machine().wall_origin_ns += Duration(2min).count();
  world.run_for(60s);
  world.link().loss = 0;
  ASSERT_TRUE(world.reaches(ChainState::forked));
  world.run_for(4s);
  ASSERT_EQ(world.run("new-lineage", kRuling).status(), ok());
  world.run_for(3s);
  step_office(-2min);
  world.plant().machine().wall_origin_ns -= Duration(2min).count();
  world.run_for(3s);
  for (int second = 0; second < 150; second += 5, world.run_for(5s)) {
    ASSERT_LE(shown_ns(world), rebuilt_ns + Duration(1s).count()) << second;
    ASSERT_TRUE(absl::IsUnavailable(ask_value_at(world, rebuilt_ns - 1))) << second;
    ASSERT_NE(ask_value_at(world, rebuilt_ns + Duration(5s).count()), ok()) << second;
  }
  ASSERT_EQ(world.chain().report.state, ChainState::halted);
  ASSERT_TRUE(world.plant().sender().resend(world.chain().report.alarms.at(0).resend_code).ok());
  expect_comes_back(world, rebuilt_ns);
}

TEST(CompleteThrough, StaysWithheldAfterAllClocksWereSlowForAWhile) {
  World world({.nodes = 3});
  const auto step_office = [&](Duration step) {
    for (const NodeName& name : world.up()) world.machine(name).wall_origin_ns += step.count();
    world.run_for(5s);
  };
  world.run_for(5s);
  const std::vector<SpanPtr> backup = world.plant().history();
  world.run_for(5s);
  const int64_t before_ns = shown_ns(world).value();
  world.plant().stop();
  world.start_plant("s01", backup).machine().wall_origin_ns -= Duration(1h).count();
  world.run_for(4s);
  ASSERT_EQ(rule_despite_the_stamps(world), ok());
  world.run_for(3s);
  step_office(-1h);
  step_office(1h);
  EXPECT_EQ(shown_ns(world), std::nullopt);
  EXPECT_TRUE(absl::IsUnavailable(ask_value_at(world, before_ns)));
}

// As in an office that was filled from exports. The plant is `lead` fast, and is not heard again.
int64_t lose_the_time(World& world, Duration lead) {
  world.plant().machine().wall_origin_ns += lead.count();
  world.run_for(15s);
  world.link().loss = 1;
  const int64_t cut_ns = world.machine("o1").wall_ns();
  world.run_for(2s);
  for (const NodeName& name : world.replicas()) world.crash(name);
  for (const NodeName name : {"o1", "o2", "o3"}) {
    fake::Disk::Image image = world.machine(name).disk.image();
    EXPECT_EQ(image.erase("/data/chains/s01/replica"), 1);
    std::erase_if(image, [](const auto& file) {
      return file.first.ends_with(CompleteThrough::Saved::kFileName) ||
             file.first.starts_with("/data/board/");
    });
    world.restart_from(name, image);
  }
  world.run_for(10s);
  return cut_ns;
}

TEST(CompleteThrough, IsWithheldIfOnlyAPlantsFastClockTellsIt) {
  World world({.nodes = 3});
  const int64_t cut_ns = lose_the_time(world, 1h);
  EXPECT_EQ(shown_ns(world), std::nullopt);
  EXPECT_TRUE(absl::IsUnavailable(ask_value_at(world, cut_ns - Duration(5s).count())));
  world.link().loss = 0;
  expect_comes_back(world, cut_ns - Duration(5s).count());
}

TEST(CompleteThrough, AndStaysSoOnceTheOfficesClockHasReachedThatTime) {
  World world({.nodes = 3, .budget = kWithoutATail});
  const int64_t cut_ns = lose_the_time(world, 1min);
  EXPECT_THAT(message_of(world.run("clock", kRuling).status()), HasSubstr("plant's clocks"));
  world.run_for(1min);
  EXPECT_EQ(shown_ns(world), std::nullopt);
  EXPECT_THAT(message_of(ask_value_at(world, cut_ns)), HasSubstr("not heard the plant"));
  EXPECT_THAT(world.alarm_codes(), testing::Contains("time_withheld"));
}

TEST(CompleteThrough, AnOperatorMayVouchForThePlantsClockInstead) {
  World world({.nodes = 3, .budget = kWithoutATail});
  const int64_t cut_ns = lose_the_time(world, 0s);
  EXPECT_EQ(shown_ns(world), std::nullopt);
  accept_clocks(world);
  for (int round = 0; round < 2; ++round) {
    EXPECT_LE(shown_ns(world), cut_ns);
    EXPECT_EQ(ask_value_at(world, cut_ns - Duration(1s).count()), ok());
    for (const NodeName& name : world.replicas()) world.restart(name);
    world.run_for(15s);
  }
  EXPECT_THAT(world.alarm_codes(), testing::Not(testing::Contains("time_withheld")));
}

// The replicas have lost the time, as in a restore from a backup that lacks a file.
TEST(CompleteThrough, DoesNotGoBackWhileANewLineageRepeatsOlderBoundaries) {
  World world(kWithoutPools);
  world.run_for(13s);
  const std::vector<SpanPtr> backup = world.plant().history();
  world.run_for(20s);
  world.plant().stop();
  world.run_for(2s);
  const int64_t before_ns = shown_ns(world).value();
  world.start_plant("s01", backup);
  world.link().loss = 1;  // until its first live spans are no longer repeated
  world.run_for(3s);
  world.link().loss = 0;
  world.run_for(3s);
  world.link().loss = 1;
  world.run_for(100ms);
  world.empty_caches();
  ASSERT_EQ(world.run("new-lineage", kRuling).status(), ok());
  world.run_for(3s);
  for (const NodeName& name : world.replicas()) {
    fake::Disk::Image image = world.machine(name).disk.image();
    std::erase_if(image, [](const auto& file) {
      return file.first.ends_with(CompleteThrough::Saved::kFileName);
    });
    world.restart_from(name, image);
  }
  world.run_for(5s);
  EXPECT_GE(shown_ns(world), before_ns);
  const Position at_the_break = world.read().value().snapshot->position();
  for (const SpanPtr& span : backup) {
    for (const NodeName& name : world.up()) {
      world.office(name).replica("s01")->store().offer(*span->bytes(), [](const auto&) {});
    }
    world.run_for(10ms);
  }
  ASSERT_GT(world.read().value().snapshot->position(), at_the_break);
  EXPECT_GE(shown_ns(world), before_ns);
}

}  // namespace
}  // namespace weir::office
