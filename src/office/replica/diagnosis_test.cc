#include "office/test_world.h"

namespace weir::office {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

void lose_all_for(World& world, Duration length) {
  world.link().loss = 1;
  world.run_for(length);
  world.link().loss = 0;
}

TEST(Diagnosis, AChainThatHasNeverSpokenIsListedAsSilent) {
  World world({});
  world.link().loss = 1;
  world.run_for(1s);
  EXPECT_THAT(world.alarm_codes(), ElementsAre("not_yet_heard"));
  world.run_for(10s);
  EXPECT_EQ(world.chain().report.state, ChainState::silent);
  EXPECT_EQ(world.chain().report.lag, std::nullopt);
  EXPECT_THAT(world.alarm_codes(), ElementsAre("silent"));
  EXPECT_EQ(world.read().value().snapshot->position(), Position{});
}

TEST(Diagnosis, ReadsDoNotFlickerBackToLiveAsASilenceBegins) {
  World world({});
  for (const NodeName& node : world.replicas()) {
    world.run_for(2030ms);  // so that their ticks lie apart
    world.restart(node);
  }
  world.run_for(5s);
  world.link().loss = 1;
  world.run_for(9s);
  while (world.read().value().status.state == "live") world.run_for(1ms);
  world.run_for(5ms);
  for (const NodeName& node : world.replicas()) {
    EXPECT_EQ(world.read_on(node).value().status.state, "silent") << node;
  }
}

TEST(Diagnosis, LostFilesAreRebuiltWithoutAnAlarm) {
  World world({});
  world.link().loss = 0.003;
  world.run_for(120s);
  ASSERT_TRUE(world.eventually([&] { return world.chain().report.link.files_lost > 0; }, 20min));
  world.link().loss = 0;
  world.run_for(2s);
  const ChainReport report = world.chain().report;
  EXPECT_EQ(report.state, ChainState::live);
  EXPECT_THAT(world.alarm_codes(), IsEmpty());
  EXPECT_GT(report.link.files_lost, 0);
  EXPECT_EQ(report.link.files_rebuilt, report.link.files_lost);
  EXPECT_LT(report.lag.value(), 200ms);
}

TEST(Diagnosis, LossAboveTheBudgetAlarms) {
  World world({});
  world.link().loss = 0.1;
  world.run_for(40s);
  EXPECT_THAT(world.alarm_codes(), Contains("loss_over_budget"));
  EXPECT_NEAR(world.chain().report.link.loss, 0.1, 0.04);
}

TEST(Diagnosis, AnIdleChainIsLiveAndItsCompletenessAdvances) {
  World world({});
  world.run_for(2s);
  world.plant().idle = true;
  world.run_for(60s);
  const SourceStatus status = world.read().value().status;
  EXPECT_EQ(status.state, "live");
  EXPECT_LT(status.lag_s.value(), 1.5);
  const int64_t behind_ns = world.plant().machine().wall_ns() - status.complete_through_ns.value();
  EXPECT_GT(behind_ns, 0);
  EXPECT_LT(Duration(behind_ns), 3s);
}

TEST(Diagnosis, StatusAndReadsSayWhenTheWallClocksDoNotConfirmTheLag) {
  World world({});
  world.link().delay = 20s;
  world.plant().machine().wall_origin_ns += Duration(3h).count();
  world.run_for(30s);
  EXPECT_EQ(world.read().value().status.lag_basis, "least_delay");
  EXPECT_EQ(world.chain().report.lag_basis, LagBasis::least_delay);

  world.plant().machine().wall_origin_ns = fake::kWallOriginNs;
  world.link().delay = 1ms;
  world.run_for(2s);
  EXPECT_EQ(world.read().value().status.lag_basis, "clocks");
  EXPECT_EQ(world.chain().report.lag_basis, LagBasis::clocks);
}

TEST(Diagnosis, APlantClockThatJumpsWhileAllReplicasAreDownHidesNoDelay) {
  World world({});
  world.run_for(7s);
  world.link().delay = 20s;
  world.plant().machine().wall_origin_ns += Duration(3h).count();
  const std::vector<NodeName> replicas = world.replicas();
  for (const NodeName& node : replicas) world.crash(node);
  world.run_for(21s);
  for (const NodeName& node : replicas) world.start(node);
  world.run_for(10s);
  EXPECT_THAT(world.chain().report.lag_unknown, testing::HasSubstr("files seem 20s late"));
}

void suspend(World& world, const std::vector<NodeName>& nodes, Duration length) {
  for (const NodeName& node : nodes) world.machine(node).suspend_for(length);
  world.run_for(length);
}

void expect_silent_with_confirmed_lag(World& world, double lag_s) {
  for (const NodeName& node : world.replicas()) {
    const SourceStatus status = world.read_on(node).value().status;
    EXPECT_EQ(status.state, "silent") << node;
    EXPECT_NEAR(status.lag_s.value(), lag_s, 1) << node;
    EXPECT_EQ(status.lag_basis, "clocks") << node;
  }
  EXPECT_NEAR(to_seconds(world.chain().report.lag.value()), lag_s, 1);
  EXPECT_THAT(world.alarm_codes(), ElementsAre("silent"));
}

TEST(Diagnosis, AReplicaThatWasSuspendedLearnsOfTheSilenceFromItsPeers) {
  // Its wall clock is right on waking, or has stood still too.
  for (const Duration wall_behind : {0s, 25s}) {
    World world({});
    world.run_for(5s);
    world.link().loss = 1;
    world.run_for(1s);
    const NodeName sleeper = world.replicas().front();
    suspend(world, {sleeper}, 25s);
    world.machine(sleeper).wall_origin_ns -= wall_behind.count();
    world.run_for(2s);
    expect_silent_with_confirmed_lag(world, 28);
  }
}

TEST(Diagnosis, NoReadAndNoOtherNodeGoesByTheClockOfAReplicaThatHasJustWoken) {
  for (size_t index = 0; index < 3; ++index) {
    World world({});
    world.run_for(5s);
    world.link().loss = 1;
    world.run_for(1s);
    const NodeName sleeper = world.replicas().at(index);
    world.network.isolate(sleeper);
    world.run_for(10ms);
    suspend(world, {sleeper}, 25s);
    world.machine(sleeper).wall_origin_ns -= Duration(25s).count();
    // Its own messages are the first to get through.
    for (const NodeName& node : world.up()) world.network.faults.cut.erase({sleeper, node});
    int answers = 0;
    for (int turn = 0; turn < 200; ++turn, world.run_for(10ms)) {
      if (turn == 100) world.network.faults.cut.clear();
      world.begin_read(sleeper, "s01", [&](const Result<PinnedSource>& read) {
        if (!read.ok()) return;
        ++answers;
        EXPECT_EQ(read->status.state, "silent");
        EXPECT_GT(read->status.lag_s, 25);
      });
      for (const NodeName& node : world.up()) {
        if (node == sleeper) continue;
        const ChainReport report = world.office(node).overview().chains.at(0).report;
        ASSERT_EQ(report.state, ChainState::silent) << node;
        ASSERT_GT(report.lag, 25s) << node;
      }
    }
    world.run_for(5s);
    EXPECT_GT(answers, 50);
  }
}

TEST(Diagnosis, FilesThatWaitedForASuspendedReplicaDoNotEndTheSilence) {
  World world({});
  world.run_for(5s);
  const NodeName sleeper = world.replicas().front();
  world.network.isolate(sleeper);
  world.link().divert = [&](const SharedBytes& file) { world.deliver(file, world.replicas()[1]); };
  world.run_for(10ms);
  world.machine(sleeper).suspend_for(25s);
  world.run_for(1s);
  const SharedBytes waiting = world.link().sent.back();
  world.run_for(9s);
  world.link().loss = 1;
  world.run_for(15s);
  world.network.faults.cut.clear();
  world.run_for(1s);
  world.deliver(waiting, sleeper);
  world.run_for(2s);
  EXPECT_EQ(world.read_on(sleeper).value().status.state, "silent");
}

TEST(Diagnosis, LagIsALowerBoundAfterTheWholeOfficeWasSuspendedUntilFilesCome) {
  World world({});
  world.run_for(5s);
  world.link().loss = 1;
  world.run_for(1s);
  suspend(world, world.up(), 25s);
  world.run_for(2s);
  EXPECT_EQ(world.read().value().status.lag_basis, "least_delay");
  EXPECT_EQ(world.chain().report.lag_basis, LagBasis::least_delay);

  world.link().loss = 0;
  ASSERT_TRUE(world.reaches(ChainState::repairing));
  EXPECT_GT(world.chain().report.lag.value(), 27s);
  ASSERT_TRUE(world.reaches(ChainState::live));
  world.run_for(1s);
  EXPECT_LT(world.chain().report.lag.value(), 1s);
  EXPECT_EQ(world.chain().report.lag_basis, LagBasis::clocks);
}

TEST(Diagnosis, OneReplicasClockThatStepsForwardIsNoSuspend) {
  World world({});
  world.run_for(5s);
  const NodeName stepper = world.replicas().front();
  // A node may refuse files just after such a step. A diode then turns to another.
  const Duration stepped_at = world.scheduler.now();
  world.link().divert = [&, other = world.replicas().back()](const SharedBytes& file) {
    world.machine(stepper).post([&, file, other] {
      world.office(stepper).take_file(file, [&, file, other](const Result<Receipt>& receipt) {
        if (receipt.ok() && !receipt->cut_off) return;
        EXPECT_LT(world.scheduler.now() - stepped_at, 1s);
        world.deliver(file, other);
      });
    });
  };
  world.machine(stepper).wall_origin_ns += Duration(1h).count();
  for (int turn = 0; turn < 20; ++turn, world.run_for(100ms)) {
    const SourceStatus status = world.read_on(stepper).value().status;
    EXPECT_EQ(status.state, "live");
    EXPECT_LT(status.lag_s.value(), 1);
  }
  world.link().loss = 1;
  world.run_for(1s);
  world.machine(stepper).wall_origin_ns += Duration(1h).count();
  world.run_for(14s);
  expect_silent_with_confirmed_lag(world, 15);
}

TEST(Diagnosis, AnOutageWithinTheBudgetShowsAGapAndHeals) {
  World world({.sources = {"s01", "s02"}});
  world.run_for(3s);
  world.link().loss = 1;
  world.run_for(15s);
  EXPECT_EQ(world.chain().report.state, ChainState::silent);
  EXPECT_NEAR(to_seconds(world.chain().report.lag.value()), 15, 0.5);
  EXPECT_EQ(world.chain("s02").report.state, ChainState::live);

  world.link().loss = 0;
  ASSERT_TRUE(world.reaches(ChainState::repairing));
  const ChainView chain = world.chain();
  EXPECT_EQ(chain.report.gaps.at(0).first, chain.applied + 1);
  EXPECT_TRUE(chain.report.gaps.at(0).being_sent);
  EXPECT_TRUE(world.eventually(
      [&] {
        EXPECT_NE(world.chain().report.state, ChainState::halted);
        return world.chain().report.state == ChainState::live;
      },
      5s));
  EXPECT_TRUE(world.catches_up());
  EXPECT_THAT(world.alarm_codes(), IsEmpty());
}

TEST(Diagnosis, TheTimeLeftThatIsShownAfterAnOutageOfAnyLengthIsTrue) {
  for (const Duration outage : {6s, 15s}) {
    World world({});
    world.run_for(40s);
    lose_all_for(world, outage);
    ASSERT_TRUE(world.reaches(ChainState::repairing));
    std::vector<Duration> ends;
    Duration took{};
    for (; world.chain().report.state != ChainState::live && took < 30s; took += 100ms) {
      const std::optional<CatchUp> shown = world.chain().report.catch_up;
      if (shown && shown->left) ends.push_back(took + *shown->left);
      world.run_for(100ms);
    }
    EXPECT_TRUE(!ends.empty() || took < 2s);
    for (const Duration end : ends) EXPECT_NEAR(to_seconds(end), to_seconds(took), 2);
  }
}

TEST(Diagnosis, AnOutageBeyondTheBudgetHaltsUntilTheCodeIsUsed) {
  World world({.budget = kWithoutATail});
  world.run_for(3s);
  lose_all_for(world, 60s);
  ASSERT_TRUE(world.reaches(ChainState::halted));
  EXPECT_FALSE(
      world.eventually([&] { return world.chain().report.state != ChainState::halted; }, 10s));
  const ChainView chain = world.chain();
  const ChainAlarm& halt = chain.report.alarms.at(0);
  EXPECT_EQ(halt.alarm.code, "gap_unsent");
  EXPECT_THAT(halt.alarm.message, HasSubstr(fmt::format("positions {} to", chain.applied + 1)));
  EXPECT_THAT(halt.alarm.message,
              HasSubstr(format_wall(chain.report.gaps.at(0).from_ns).substr(0, 19) + "Z"));
  EXPECT_EQ(chain.report.plant.value().node_count, 1);
  EXPECT_NEAR(to_seconds(chain.report.lag.value()), 71, 3);
  EXPECT_EQ(world.read().value().snapshot->position(), chain.applied);
  EXPECT_TRUE(absl::IsFailedPrecondition(
      world.run("new-lineage", {{"source", "s01"}, {"reason", "impatient"}}).status()));

  ASSERT_TRUE(world.plant().sender().resend(halt.resend_code).ok());
  EXPECT_TRUE(world.catches_up());
  EXPECT_TRUE(world.reaches(ChainState::live));
}

TEST(Diagnosis, AResendLongAfterTheHaltIsNotOverdue) {
  World world({.budget = kWithoutATail});
  world.run_for(3s);
  lose_all_for(world, 60s);
  ASSERT_TRUE(world.reaches(ChainState::halted));
  world.run_for(2min);
  ASSERT_TRUE(world.plant().sender().resend(world.chain().report.alarms.at(0).resend_code).ok());
  EXPECT_TRUE(world.eventually(
      [&] {
        EXPECT_THAT(world.alarm_codes(), testing::Not(Contains("gap_overdue")));
        return world.chain().report.state == ChainState::live;
      },
      1min));
}

TEST(Diagnosis, AnOfficeThatTakesOnlyAPartOfEachPassAsksForNoSecondResend) {
  Budget budget = kWithoutATail;
  budget.link_mbit = 2;
  World world({.nodes = 1, .budget = budget});
  world.plant().rows_per_tick = 100;
  world.run_for(3s);
  lose_all_for(world, 150s);
  world.plant().rows_per_tick = 2;  // which leaves room for encores
  lose_all_for(world, 40s);
  ASSERT_TRUE(world.reaches(ChainState::halted));
  const Range gap =
      world.plant().sender().resend(world.chain().report.alarms.at(0).resend_code).value();
  // Each pass gives it one more quarter of the gap, and the rest of the pass is spoiled.
  const uint64_t quarter = (gap.last - gap.after) / 4 + 1;
  uint64_t passes = 1;
  Position reached;
  world.link().divert = [&](const SharedBytes& file) {
    const FileHead head = read_head_unverified(*file);
    std::string bytes = *file;
    for (uint64_t offset = head.head_bytes; const PacketLabel& label : head.manifest.packets) {
      const std::optional<Slice>& slice = label.slice;
      if (slice && slice->stream % 2 == 0) {
        const Position at = slice->is_mix() ? gap.last : slice->spans[0].span.range.after;
        if (!slice->is_mix() && at + quarter < std::exchange(reached, at)) ++passes;
        if (at >= gap.after + passes * quarter) bytes[offset] ^= 1;
      }
      offset += label.size_bytes();
    }
    world.deliver(share(std::move(bytes)));
  };
  world.run_for(2s);
  const auto state = [&] { return world.chain().report.state; };
  ASSERT_TRUE(world.eventually([&] { return state() != ChainState::repairing; }, 5min));
  EXPECT_THAT(world.alarm_codes(), testing::Not(Contains(testing::StartsWith("gap_"))));
  EXPECT_EQ(state(), ChainState::live);
  EXPECT_EQ(passes, 4);
}

TEST(Diagnosis, ALiveChainThatIsBehindThePromiseAlarms) {
  World world({});
  world.run_for(5s);
  for (world.link().delay = 1s; world.link().delay < 9s; world.link().delay += 1s)
    world.run_for(3s);
  EXPECT_THAT(world.alarm_codes(), IsEmpty());
  for (; world.link().delay < 16s; world.link().delay += 1s) world.run_for(5s);
  EXPECT_EQ(world.chain().report.state, ChainState::live);
  EXPECT_THAT(world.alarm_codes(), ElementsAre("behind"));
  world.link().delay = 1ms;
  world.run_for(20s);
  EXPECT_THAT(world.alarm_codes(), IsEmpty());
}

TEST(Diagnosis, ACutOffNodeIsSuspectedAndDoesNotCallItsChainLive) {
  World world({});
  world.run_for(3s);
  const NodeName cut_off = world.replicas().front();
  world.network.isolate(cut_off);
  world.link().divert = [&](const SharedBytes& file) { world.deliver(file, cut_off); };
  world.run_for(6s);
  EXPECT_EQ(world.office(cut_off).overview().chains.at(0).report.state, ChainState::silent);
  world.run_for(6s);
  const Alarm alarm = world.chain().report.alarms.at(0).alarm;
  EXPECT_EQ(alarm.code, "silent");
  EXPECT_THAT(alarm.action, HasSubstr("delivering to " + cut_off));
}

// Stops all replicas but the first for longer than the budget, and gives those.
std::vector<NodeName> leave_one_replica_running(World& world) {
  world.run_for(3s);
  const std::vector<NodeName> replicas = world.replicas();
  const std::vector<NodeName> stopped(replicas.begin() + 1, replicas.end());
  world.leave_no_spare_node();
  for (const NodeName& node : stopped) world.crash(node);
  world.run_for(60s);
  EXPECT_GT(world.office(replicas.front()).peek("s01")->position() + 100,
            world.plant().store().applied().position);
  return stopped;
}

TEST(Diagnosis, AChainIsHaltedIfOnlyOneReplicaGetsPastTheGap) {
  World world({.budget = kWithoutATail});
  const std::vector<NodeName> stopped = leave_one_replica_running(world);
  world.empty_caches();
  // Its reports reach o6, but no replica can fetch from it.
  const NodeName ahead = world.replicas().front();
  for (const NodeName& node : stopped) {
    world.network.faults.cut.insert({{ahead, node}, {node, ahead}});
    world.start(node);
  }
  ASSERT_TRUE(world.reaches(ChainState::halted));
  EXPECT_NE(world.chain().report.alarms.at(0).resend_code, "");
}

TEST(Diagnosis, AChainIsHaltedIfTheOnlyReplicaPastTheGapHasDamageThere) {
  World world({.office = {.chain = {.store = {.scrub_period = 4s}}}, .budget = kWithoutATail});
  world.link().divert = [&](const SharedBytes& file) { world.deliver(file, "o6"); };
  const std::vector<NodeName> stopped = leave_one_replica_running(world);
  world.empty_caches();
  world.kill("o6");
  world.start("o6");  // or its gateway would bring the spans again
  fake::Disk& disk = world.machine(world.replicas().front()).disk;
  for (const auto& [path, bytes] : disk.image()) {
    if (path.ends_with(".span")) disk.flip_bit(path, 4 * bytes.size());
  }
  world.run_for(10s);
  for (const NodeName& node : stopped) world.start(node);
  ASSERT_TRUE(world.reaches(ChainState::halted));
  ASSERT_TRUE(world.plant().sender().resend(world.chain().report.alarms.at(0).resend_code).ok());
  EXPECT_TRUE(world.catches_up());
}

TEST(Diagnosis, ARangeThatThePlantHasLostNeedsANewLineage) {
  World world({.plant_retention = 1s});
  world.run_for(3s);
  lose_all_for(world, 200s);
  ASSERT_TRUE(world.reaches(ChainState::halted));
  world.run_for(5s);
  EXPECT_THAT(world.alarm_codes(), Contains("gap_lost"));
  const Position before = world.read().value().snapshot->position();

  ASSERT_EQ(world.run("new-lineage", {{"source", "s01"}, {"reason", "flood"}}).status(), ok());
  EXPECT_TRUE(world.catches_up());
  EXPECT_TRUE(world.reaches(ChainState::live));
  const std::vector<ShownBreak> breaks = world.read().value().snapshot->breaks();
  ASSERT_EQ(breaks.size(), 1);
  EXPECT_EQ(breaks[0].facts.old_last, before);
  EXPECT_EQ(breaks[0].facts.reason, "flood");
}

TEST(Diagnosis, ReplayedFilesNeitherEndASilenceNorChangeData) {
  World world({});
  world.run_for(5s);
  world.plant().idle = true;
  world.run_for(5s);
  world.plant().stop();
  world.run_for(12s);
  const Position before = world.read().value().snapshot->position();
  for (const NodeName& node : world.replicas()) world.restart(node);
  world.run_for(11s);
  for (const SharedBytes& file : world.link().sent) world.deliver(file);
  world.run_for(1s);
  EXPECT_EQ(world.chain().report.state, ChainState::silent);
  EXPECT_GT(world.chain().report.lag.value_or(1h), 20s);
  EXPECT_EQ(world.read().value().snapshot->position(), before);
}

TEST(Diagnosis, ADiodeThatIsLateFromItsFirstFileRaisesAnAlarm) {
  World world({.nodes = 3});
  world.link().delay = 40s;
  world.run_for(110s);
  ASSERT_FALSE(world.chain().report.lag);
  EXPECT_THAT(world.alarm_codes(), ElementsAre("lag_unknown"));
  world.link().delay = 1ms;
  EXPECT_TRUE(world.eventually([&] { return world.alarm_codes().empty(); }, 1min));
}

TEST(Diagnosis, AHaltOutlastsRestartsUntilTheChainMoves) {
  World world({.nodes = 3});
  world.run_for(3s);
  world.link().divert = [&](const SharedBytes& file) {
    world.deliver(share(file->substr(0, head_size(*file))));
  };
  ASSERT_TRUE(world.reaches(ChainState::halted));
  ASSERT_THAT(world.alarm_codes(), Contains("gap_overdue"));
  world.run_for(1s);
  for (const NodeName& node : world.up()) world.restart(node);
  world.run_for(3s);
  EXPECT_THAT(world.alarm_codes(), Contains("gap_overdue"));
  world.restart_from("o1", {});
  world.run_for(4s);
  EXPECT_EQ(world.office("o1").replica("s01")->report().chain.state, ChainState::halted);
  world.link().divert = nullptr;
  EXPECT_TRUE(world.reaches(ChainState::live));
}

TEST(Diagnosis, AResendBringsAFileThatThePlantCouldNotReadAtFirst) {
  World world({.nodes = 3, .budget = kWithoutATail});
  world.run_for(3s);
  lose_all_for(world, 80s);
  ASSERT_TRUE(world.reaches(ChainState::halted));
  fake::Disk& disk = world.plant().machine().disk;
  std::vector<std::string> files;
  for (const auto& [path, bytes] : disk.image()) {
    if (path.ends_with(".span")) files.push_back(path);
  }
  disk.faults.read_fails = [bad = files.at(8)](const std::string& path, std::optional<uint64_t>) {
    return path == bad;
  };
  world.resend_what_alarms_ask_for();
  world.run_for(8s);
  ASSERT_NE(world.chain().report.state, ChainState::live);
  disk.faults = {};
  EXPECT_TRUE(world.catches_up());
}

}  // namespace
}  // namespace weir::office
