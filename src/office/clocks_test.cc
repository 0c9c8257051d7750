#include "office/test_world.h"

namespace weir::office {
namespace {

int64_t through_ns(const Result<PinnedSource>& pinned) {
  return pinned.value().status.complete_through_ns.value_or(0);
}

int64_t true_ns(const World& world) { return fake::kWallOriginNs + world.scheduler.now().count(); }

TEST(CompleteThrough, AFastPlantVouchesForNothingThatComesAfterItsLinkFailed) {
  World world({});
  world.plant().machine().wall_origin_ns += Duration(1h).count();
  world.run_for(15s);
  world.link().loss = 1;
  world.run_for(100ms);
  const int64_t failed_ns = true_ns(world);
  world.run_for(10s);
  EXPECT_LE(through_ns(world.read()), failed_ns);
  for (const NodeName& name : world.replicas()) world.restart(name);
  world.run_for(5s);
  EXPECT_LE(through_ns(world.read()), failed_ns);
  world.restart_from("o1", {});
  world.run_for(10s);
  EXPECT_LE(through_ns(world.read_on("o1")), failed_ns);
  EXPECT_GE(through_ns(world.read_on("o1")), failed_ns - Duration(1s).count());
}

void step_both_sides(World& world, Duration step) {
  world.plant().machine().wall_origin_ns += step.count();
  for (const NodeName& name : world.up()) world.machine(name).wall_origin_ns += step.count();
}

void expect_gone_back(World& world, int64_t given_ns, int64_t sure_until_ns) {
  for (const NodeName& name : world.replicas()) {
    if (!world.is_up(name)) continue;
    const SourceStatus status = world.read_on(name).value().status;
    EXPECT_EQ(status.shown_through_ns(), std::nullopt) << name;
    EXPECT_EQ(status.doubt, TimeDoubt::clocks_went_back);
    EXPECT_GE(status.taken_back_ns, given_ns);
    EXPECT_LE(status.complete_through_ns, sure_until_ns);
  }
  EXPECT_EQ(world.chain().report.complete_through_ns, std::nullopt);
}

TEST(CompleteThrough, IsWithheldWhileTheClocksOfBothSidesAreBehindIt) {
  World world({.nodes = 3});
  world.run_for(5s);
  const int64_t before_ns = through_ns(world.read());
  step_both_sides(world, -1min);
  world.run_for(15s);
  expect_gone_back(world, before_ns, true_ns(world) - Duration(59s).count());
  EXPECT_GE(through_ns(world.read()), true_ns(world) - Duration(63s).count());
  EXPECT_THAT(world.alarm_codes(), testing::Contains("time_withheld"));
  world.run_for(50s);
  EXPECT_GE(world.read().value().status.shown_through_ns(), before_ns);
  EXPECT_THAT(world.alarm_codes(), testing::IsEmpty());
}

TEST(CompleteThrough, AndDoesNotComeBackWithTheClocksAloneOnAnyDisk) {
  World world({.nodes = 3});
  step_both_sides(world, 1min);
  world.run_for(5s);
  const int64_t before_ns = through_ns(world.read());
  step_both_sides(world, -1min);
  world.run_for(8s);
  world.link().loss = 1;
  const int64_t cut_ns = true_ns(world);
  world.run_for(2min);
  for (const NodeName& name : world.replicas()) world.restart(name);
  world.run_for(5s);
  world.restart_from("o1", {});
  world.run_for(10s);
  expect_gone_back(world, before_ns, cut_ns);
}

TEST(CompleteThrough, IsWithheldIfTheOfficesClocksAreSetRightWhileNoFileComes) {
  for (const size_t nodes : {1, 3}) {
    World world({.nodes = nodes});
    step_both_sides(world, 1h);
    world.run_for(5s);
    const int64_t before_ns = through_ns(world.read());
    world.link().loss = 1;
    const int64_t cut_ns = true_ns(world) + Duration(10ms).count();
    world.run_for(20s);
    step_both_sides(world, -1h);
    world.run_for(5s);
    expect_gone_back(world, before_ns, cut_ns);
    EXPECT_GE(through_ns(world.read()), cut_ns - Duration(2s).count());
    ASSERT_EQ(world.run("clock", kRuling).status(), ok());
    world.run_for(5s);
    EXPECT_LE(world.read().value().status.shown_through_ns().value(), cut_ns);
  }
}

TEST(CompleteThrough, AnAcceptanceJustAfterTheStepGoesByTheNewTime) {
  for (const size_t late : {0, 1, 2}) {
    World world({.nodes = 3});
    step_both_sides(world, 1h);
    world.run_for(5s);
    // That replica then takes over its peers' doubt before it believes their clocks.
    world.network.isolate(world.replicas()[late]);
    step_both_sides(world, -1h);
    world.run_for(1s);
    world.network.faults.cut.clear();
    Result<std::string> detail;
    ASSERT_TRUE(world.eventually([&] { return (detail = world.run("clock", kRuling)).ok(); }));
    EXPECT_THAT(*detail, testing::HasSubstr("59m")) << late;
    world.run_for(3s);
    const std::optional<int64_t> shown_ns = world.read().value().status.shown_through_ns();
    EXPECT_GE(shown_ns, true_ns(world) - Duration(3s).count()) << late;
    EXPECT_LE(shown_ns, true_ns(world)) << late;
  }
}

TEST(CompleteThrough, AnAcceptanceJustAfterASecondStepGoesByTheNewTime) {
  World world({.nodes = 3});
  step_both_sides(world, 2h);
  world.run_for(5s);
  step_both_sides(world, -1h);
  world.run_for(20s);
  step_both_sides(world, -1h);
  world.run_for(1s);
  Result<std::string> detail;
  ASSERT_TRUE(world.eventually([&] { return (detail = world.run("clock", kRuling)).ok(); }));
  EXPECT_THAT(*detail, testing::HasSubstr("1h59m"));
  world.run_for(3s);
  const std::optional<int64_t> shown_ns = world.read().value().status.shown_through_ns();
  EXPECT_GE(shown_ns, true_ns(world) - Duration(3s).count());
  EXPECT_LE(shown_ns, true_ns(world));
}

TEST(CompleteThrough, IsNotWithheldForOneReplicaThatStartsWithASlowClock) {
  World world({.nodes = 3});
  world.run_for(5s);
  world.link().loss = 1;
  world.run_for(2s);
  const int64_t before_ns = through_ns(world.read());
  world.machine("o1").wall_origin_ns -= Duration(1h).count();
  world.network.isolate("o1");
  world.restart("o1");
  world.run_for(5s);
  world.network.faults.cut.clear();
  world.run_for(5s);
  for (const NodeName& name : world.replicas()) {
    EXPECT_GE(world.read_on(name).value().status.shown_through_ns(), before_ns);
  }
}

TEST(CompleteThrough, GoesBackOnCommandEvenAtAReplicaThatWasDown) {
  World world({.nodes = 3});
  EXPECT_TRUE(world.catches_up());
  EXPECT_TRUE(absl::IsFailedPrecondition(world.run("clock", kRuling).status()));
  step_both_sides(world, 48h);
  world.run_for(5s);
  const int64_t before_ns = through_ns(world.read());
  world.crash("o1");
  step_both_sides(world, -48h);
  world.machine("o1").wall_origin_ns -= Duration(48h).count();
  world.run_for(8s);
  expect_gone_back(world, before_ns, true_ns(world));
  EXPECT_THAT(world.run("clock", kRuling).value(), testing::HasSubstr("47h59m5"));
  EXPECT_EQ(world.any().directory().audit.back().action, "clock");
  world.start("o1");
  int64_t shown_ns = 0;
  for (size_t round = 0; round < 100; ++round, world.run_for(100ms)) {
    const Result<PinnedSource> pinned = world.read_on(world.replicas()[round % 3]);
    if (!pinned.ok() || !pinned->status.shown_through_ns()) continue;
    ASSERT_LE(through_ns(pinned), true_ns(world));
    ASSERT_GE(through_ns(pinned), std::exchange(shown_ns, through_ns(pinned)));
  }
  EXPECT_GE(shown_ns, true_ns(world) - Duration(2s).count());
  EXPECT_GE(world.read_on("o1").value().status.shown_through_ns(), shown_ns);
  EXPECT_THAT(world.alarm_codes(), testing::IsEmpty());
}

TEST(CompleteThrough, NeverGoesBackFromOneReplicaToTheNext) {
  World world({});
  world.run_for(2s);
  world.plant().idle = true;
  world.network.faults.loss = 0.2;
  int64_t before_ns = 0;
  for (size_t round = 0; round < 600; ++round) {
    world.run_for(17ms);
    const Result<PinnedSource> pinned = world.read_on(world.replicas()[round % 3]);
    if (!pinned.ok()) continue;
    ASSERT_GE(through_ns(pinned), before_ns) << "in round " << round;
    before_ns = through_ns(pinned);
  }
  EXPECT_GT(before_ns, true_ns(world) - Duration(10s).count());
}

TEST(CompleteThrough, OneSlowClockAtTheOfficeDoesNotHoldItBack) {
  World world({});
  world.machine("o1").wall_origin_ns -= Duration(1h).count();
  world.run_for(3s);
  EXPECT_GT(through_ns(world.read_on("o1")), true_ns(world) - Duration(2s).count());
}

TEST(CompleteThrough, OutlastsARulingAndARestartWhileTheNewHistoryIsAwaited) {
  World world({});
  world.run_for(3s);
  world.plant().stop();
  world.run_for(10s);
  // Only one of the new plant's files crosses, and that lacks its first ticks.
  world.link().loss = 1;
  world.start_plant("s01");
  world.run_for(700ms);
  world.deliver(world.link().sent.back());
  ASSERT_TRUE(world.reaches(ChainState::forked));
  world.run_for(1s);
  const PinnedSource before = world.read().value();
  ASSERT_EQ(world.run("new-lineage", kRuling).status(), ok());
  world.run_for(3s);
  EXPECT_GE(through_ns(world.read()), through_ns(before));
  for (const NodeName& name : world.replicas()) world.restart(name);
  world.run_for(5s);
  EXPECT_GE(through_ns(world.read()), before.snapshot->last().wall_ns);
  EXPECT_LE(through_ns(world.read()), through_ns(before));
}

TEST(CompleteThrough, DoesNotGoBackAtARulingForARestoredPlant) {
  for (const auto start : {TestPlant::Start::from_disk, TestPlant::Start::with_memory}) {
    World world({.nodes = 3});
    world.run_for(13s);
    const std::vector<SpanPtr> backup = world.plant().history();
    world.run_for(40s);
    world.plant().idle = true;
    world.run_for(20s);
    world.plant().stop();
    world.run_for(1s);
    const Result<PinnedSource> before = world.read();
    const int64_t before_ns = through_ns(before);
    const Position the_break = before->snapshot->position() + 1;
    world.start_plant("s01", backup, start);
    world.run_for(3s);
    // An election that comes once the office has heard the plant hides nothing.
    world.plant().stop();
    world.start_plant("s01", std::vector(world.plant().history()));
    world.run_for(3s);
    world.link().loss = 1;
    const Duration unheard_from = world.scheduler.now();
    ASSERT_EQ(world.run("new-lineage", kRuling).status(), ok());
    // It rises only once the pool has given up what the new plant sent.
    for (int64_t last_ns = before_ns; world.scheduler.now() < unheard_from + 10s;
         world.run_for(100ms)) {
      const Result<PinnedSource> read = world.read();
      EXPECT_GE(through_ns(read), std::exchange(last_ns, through_ns(read)));
      const Boundary last = read->snapshot->last();
      // The new era begins with a repeat of the seal in which the two parted.
      const bool is_new = read->snapshot->position() > the_break &&
                          last.log_time > backup.back()->header().last.log_time;
      EXPECT_EQ(last_ns, is_new ? last.wall_ns : before_ns);
    }
  }
}

TEST(CompleteThrough, OfAnIdlePlantOutlastsARestartOfEveryReplica) {
  World world({.nodes = 3});
  world.run_for(3s);
  world.plant().idle = true;
  world.run_for(30s);
  world.link().loss = 1;
  world.run_for(2s);
  const int64_t before_ns = through_ns(world.read());
  for (const NodeName& name : world.replicas()) world.restart(name);
  world.run_for(5s);
  EXPECT_EQ(through_ns(world.read()), before_ns);
}

TEST(CompleteThrough, DoesNotGoBackIfAllReplicasDieWithTheirLink) {
  for (const Duration fast : {0s, 3600s}) {
    World world({.nodes = 3});
    world.plant().machine().wall_origin_ns += fast.count();
    world.run_for(3s);
    for (size_t round = 0; round < 9; ++round) {
      world.plant().idle = round % 3 != 0;
      world.link().loss = 0;
      world.run_for(4300ms);
      const int64_t before_ns = through_ns(world.read_on(world.replicas()[round % 3]));
      EXPECT_GE(before_ns, true_ns(world) - Duration(5s).count());
      world.link().loss = 1;
      for (const NodeName& name : world.replicas()) world.restart(name);
      world.run_for(5s);
      EXPECT_GE(through_ns(world.read_on(world.replicas()[round / 3])), before_ns) << round;
    }
  }
}

TEST(CompleteThrough, AFastPlantVouchesForNothingThatIsStillInASlowDiode) {
  World world({.nodes = 3});
  world.run_for(10s);
  world.plant().machine().wall_origin_ns += Duration(10min).count();
  world.run_for(5s);
  world.link().delay = 20s;
  world.run_for(45s);
  EXPECT_LE(through_ns(world.read()), true_ns(world) - Duration(19s).count());
  EXPECT_GE(through_ns(world.read()), true_ns(world) - Duration(23s).count());
}

// o1 is behind when it reads, and o3 is ahead of it on a clone's history.
TEST(CompleteThrough, AReplicaThatHasStrayedLendsNoTimeToAPeerThatCatchesUp) {
  World world({.nodes = 3});
  world.run_for(3s);
  world.link().loss = 1;
  world.run_for(1s);
  const std::vector<SpanPtr> image = world.plant().history();
  world.run_for(1s);
  TestPlant& original = world.plant();
  original.stop();
  const int64_t stopped_ns = true_ns(world);
  TestPlant& clone = world.start_plant("s01", image);
  clone.idle = true;
  world.run_for(10s);
  clone.idle = false;
  world.run_for(100ms);
  clone.stop();
  const auto offer = [&](const NodeName& node, const TestPlant& plant) {
    for (const SpanPtr& span : plant.history())
      world.office(node).replica("s01")->store().offer(*span->bytes(), [](const auto&) {});
  };
  world.network.isolate("o2");
  offer("o2", original);
  offer("o3", clone);
  world.network.isolate("o3");
  world.run_for(1s);
  world.network.faults.cut.clear();
  world.network.isolate("o2");
  world.begin_read("o1", "s01", [](const auto&) {});
  world.run_for(30ms);
  world.network.isolate("o3");
  ASSERT_LT(world.office("o1").replica("s01")->store().position(),
            image.back()->header().last.position);
  offer("o1", original);
  world.run_for(1s);
  world.network.faults.cut.clear();
  world.run_for(2s);
  EXPECT_LE(through_ns(world.read_on("o1")), stopped_ns);
}

TEST(CompleteThrough, WithNoFileHeardItIsThatOfThePinnedHistory) {
  World world({.nodes = 3});
  world.link().loss = 1;
  world.run_for(10s);
  world.plant().stop();
  const std::vector<SpanPtr>& spans = world.plant().history();
  size_t reads = 0;
  for (const SpanPtr& span : spans) {
    for (const NodeName& name : world.up()) {
      world.office(name).replica("s01")->store().offer(*span->bytes(), [](const auto&) {});
    }
    world.begin_read("o1", "s01", [&](const Result<PinnedSource>& pinned) {
      if (!pinned.ok()) return;
      ++reads;
      EXPECT_LE(through_ns(pinned), pinned->snapshot->last().wall_ns);
    });
    world.run_for(1ms);
  }
  world.run_for(4s);
  EXPECT_GT(reads, spans.size() / 2);
}

TEST(CompleteThrough, OneFastClockAtTheOfficeDoesNotLetAFastPlantVouchForTheFuture) {
  World world({.nodes = 3});
  world.run_for(3s);
  world.machine("o1").wall_origin_ns += Duration(1h).count();
  world.plant().machine().wall_origin_ns += Duration(1h).count();
  world.run_for(5s);
  EXPECT_LE(through_ns(world.read_on("o1")), true_ns(world));
}

TEST(CompleteThrough, TheOldPlantDoesNotVouchForOneThatRanBesideItAndWasThenLongOff) {
  World world({.nodes = 3});
  world.run_for(5s);
  const int64_t began_ns = true_ns(world);
  TestPlant next(world.network, "next", "s01", kSmallBudget, [](const SharedBytes&) {});
  world.run_for(90s);
  next.stop();
  world.plant().stop();
  world.run_for(120s);
  world.start_plant("s01", next.history());
  ASSERT_TRUE(world.reaches(ChainState::forked));
  world.link().loss = 1;
  ASSERT_TRUE(world.eventually([&] { return world.run("new-lineage", kRuling).ok(); }));
  world.run_for(3s);
  EXPECT_LE(through_ns(world.read()), began_ns);
}

TEST(CompleteThrough, TheOldPlantsTimeDoesNotVouchForOneThatRanBesideIt) {
  World world({});
  world.run_for(5s);
  const int64_t began_ns = true_ns(world);
  bool has_the_diode = false;
  const TestPlant next(world.network, "next", "s01", kSmallBudget, [&](const SharedBytes& file) {
    if (has_the_diode) world.deliver(file);
  });
  world.run_for(90s);
  world.plant().stop();
  world.run_for(10s);
  has_the_diode = true;
  world.run_for(30s);
  ASSERT_TRUE(world.reaches(ChainState::forked));
  ASSERT_TRUE(world.eventually([&] { return world.run("new-lineage", kRuling).ok(); }));
  ASSERT_TRUE(world.reaches(ChainState::halted));
  EXPECT_LE(through_ns(world.read()), began_ns + Duration(5s).count());
}

TEST(CompleteThrough, AClockThatWasFastBeforeARulingVouchesForNothingAfterIt) {
  World world({});
  world.plant().machine().wall_origin_ns += Duration(1h).count();
  world.run_for(5s);
  world.plant().stop();
  world.run_for(10s);
  world.start_plant("s01");
  ASSERT_TRUE(world.reaches(ChainState::forked));
  std::map<std::string, std::string> ruling = kRuling;
  ruling["accept"] = "late-files";
  ASSERT_TRUE(world.eventually([&] { return world.run("new-lineage", ruling).ok(); }));
  ASSERT_TRUE(world.catches_up());
  world.link().loss = 1;
  world.run_for(1s);
  const int64_t failed_ns = true_ns(world);
  world.run_for(20s);
  EXPECT_LE(through_ns(world.read()), failed_ns);
}

}  // namespace
}  // namespace weir::office
