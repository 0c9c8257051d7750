// What becomes of packets that a replica cannot keep.
#include <gtest/gtest-spi.h>

#include "link/format/resend_code.h"
#include "link/send/export.h"
#include "office/lineage/test_pool.h"
#include "office/test_world.h"
#include "store/test_node.h"

namespace weir::office {
namespace {

const std::vector<NodeName> kReplicas = {"o1", "o2", "o3"};

// s01 stops at a gap that the plant no longer sends. Gives the gap as `weir export` would.
SharedBytes halt_and_export(World& world) {
  world.plant().rows_per_tick = 100;
  world.run_for(3s);
  world.link().loss = 1;
  world.run_for(60s);
  world.link().loss = 0;
  EXPECT_TRUE(world.reaches(ChainState::halted));
  world.run_for(40s);
  std::string file;
  const Result<Export> made = Export::prepare(world.plant().store(), {TestPlant::key_of("s01")},
                                              world.chain().report.alarms.at(0).resend_code);
  EXPECT_EQ(made->write([&](std::string_view piece) { return file += piece, ok(); }), ok());
  return share(std::move(file));
}

Status import_file(World& world, const SharedBytes& file) {
  return world
      .outcome_of<Result<Receipt>>(
          [&](const auto& done) { world.office("o6").take_file(file, done); })
      .status();
}

void fill_disks(World& world) {
  for (const NodeName& node : kReplicas) {
    fake::Disk& disk = world.machine(node).disk;
    disk.faults.capacity_bytes = disk.used_bytes();
  }
}

TEST(NoRoom, AnImportThatNoReplicaCanKeepFailsAndSaysWhy) {
  World world({.office = {.chain = {.spool_bytes_max = 1000}}, .budget = kWithoutATail});
  const Status imported = import_file(world, halt_and_export(world));
  EXPECT_TRUE(absl::IsUnavailable(imported)) << imported;
  EXPECT_THAT(message_of(imported), testing::HasSubstr("office.spool_max"));
}

TEST(Import, AForkedChainKeepsItForTheRuling) {
  World world({.budget = kWithoutATail});
  const SharedBytes gap = halt_and_export(world);
  world.plant().stop();
  world.start_plant("s01");
  ASSERT_TRUE(world.reaches(ChainState::forked));
  world.run_for(1s);
  ASSERT_EQ(import_file(world, gap), ok());
  ASSERT_TRUE(world.eventually([&] { return world.run("new-lineage", kRuling).ok(); }));
  ASSERT_TRUE(world.catches_up());
  EXPECT_EQ(world.read().value().snapshot->breaks().size(), 1);
}

TEST(Import, AnExportFromBeyondWhereARulingEndedItsHistoryCanBeAdmitted) {
  World world({.budget = kWithoutATail});
  const SharedBytes gap = halt_and_export(world);
  world.plant().idle = true;
  world.run_for(3s);
  const test_store::Table saved = test_store::table_of(world.plant().store().snapshot());
  world.plant().stop();
  world.start_plant("s01").idle = true;
  ASSERT_TRUE(world.reaches(ChainState::forked));
  std::map<std::string, std::string> ruling = kRuling;
  ruling["accept"] = "old-gap";
  ASSERT_TRUE(world.eventually([&] { return world.run("new-lineage", ruling).ok(); }, 60s));
  world.run_for(3s);
  const SharedBytes head = share(gap->substr(0, read_head_unverified(*gap).head_bytes));
  EXPECT_THAT(message_of(import_file(world, head)), testing::HasSubstr("not all of it is kept"));
  ASSERT_EQ(import_file(world, gap), ok());
  world.run_for(1s);
  EXPECT_EQ(import_file(world, head), ok());
  ruling["accept"] = "mixed-histories";
  ASSERT_TRUE(world.eventually([&] { return world.run("admit", ruling).ok(); }));
  world.run_for(5s);
  const test_store::Table shown = test_store::table_of(world.read().value().snapshot);
  for (const auto& [sample, write] : saved) {
    const bool is_rewritten = write.time_ns < 4;  // by the new plant's first tick
    ASSERT_TRUE(is_rewritten || shown.at(sample).bits == write.bits) << write;
  }
}

TEST(Import, AnExportThatWasDiscardedIsNotSaidToBeTakenAgain) {
  World world({.budget = kWithoutATail});
  const SharedBytes gap = halt_and_export(world);
  world.plant().stop();
  world.start_plant("s01");
  ASSERT_TRUE(world.eventually([&] { return rule(world, "new-lineage", "old-gap").ok(); }, 90s));
  world.run_for(3s);
  // As `weir import` does: the file, and then its head alone.
  const auto is_taken = [&] {
    const Status whole = import_file(world, gap);
    world.run_for(1s);
    const SharedBytes head = share(gap->substr(0, read_head_unverified(*gap).head_bytes));
    return whole.ok() && import_file(world, head).ok();
  };
  const auto is_kept = [&] { return has_alarm(world, "spans_left_out"); };
  ASSERT_TRUE(is_taken());
  ASSERT_TRUE(world.eventually(is_kept));
  ASSERT_TRUE(world.eventually([&] { return rule(world, "discard", "deletion").ok(); }));
  world.run_for(15s);
  ASSERT_FALSE(is_kept());
  EXPECT_FALSE(is_taken());
}

TEST(NoRoom, OneReplicaWithRoomIsEnoughForAnImport) {
  World world({.budget = kWithoutATail});
  const SharedBytes gap = halt_and_export(world);
  const Position gap_end = world.chain().report.gaps.at(0).last;
  for (const char* node : {"o1", "o2"}) world.machine(node).disk.faults.full_under = "/data/c";
  EXPECT_EQ(import_file(world, gap), ok());
  EXPECT_GE(world.office("o3").replica("s01")->store().position(), gap_end);
  world.crash("o6");
  for (const NodeName& node : kReplicas) world.machine(node).disk.faults = {};
  EXPECT_TRUE(world.eventually([&] { return world.chain().applied >= gap_end; }));
  EXPECT_TRUE(world.catches_up());
}

TEST(NoRoom, PacketsWaitWhereTheyLandedUntilAReplicaHasRoom) {
  World world({});
  world.link().divert = [&](const SharedBytes& file) { world.deliver(file, "o6"); };
  world.plant().rows_per_tick = 100;
  world.run_for(3s);
  world.link().loss = 1;
  world.run_for(10s);
  const Position outage_end = world.plant().store().position();
  for (const NodeName& node : kReplicas) world.machine(node).disk.faults.capacity_bytes = 1;
  world.link().loss = 0;
  world.run_for(3 * kSmallBudget.catch_up);
  world.link().loss = 1;
  world.run_for(5s);
  for (const NodeName& node : kReplicas) world.machine(node).disk.faults = {};
  EXPECT_TRUE(world.eventually([&] {
    const Result<PinnedSource> read = world.read();
    return read.ok() && read->snapshot->position() >= outage_end;
  }));
}

TEST(NoRoom, AFullDiskKeepsTheSpansBeyondAGapAndTakesTheGapOnceItHasRoom) {
  World world({.budget = kWithoutATail});
  const SharedBytes gap = halt_and_export(world);
  world.link().loss = 1;
  world.run_for(3s);
  const Position held_end =
      world.office("o1").replica("s01")->report().holdings.held_files.at(0).last;
  world.empty_caches();
  fill_disks(world);
  EXPECT_FALSE(world.eventually([&] { return import_file(world, gap).ok(); }, 10s));
  for (const NodeName& node : kReplicas) world.machine(node).disk.faults = {};
  EXPECT_TRUE(world.eventually([&] { return import_file(world, gap).ok(); }));
  EXPECT_TRUE(world.eventually([&] {
    const Result<PinnedSource> read = world.read();
    return read.ok() && read->snapshot->position() >= held_end;
  }));
}

TEST(NoRoom, SpansBeyondAGapStayIfTheDiskHasRoomAgain) {
  World world({.budget = kWithoutATail});
  const SharedBytes gap = halt_and_export(world);
  world.link().loss = 1;
  world.run_for(3s);
  const auto held = [&] { return world.office("o1").replica("s01")->report().holdings.held_files; };
  const Position held_through = held().back().last;
  fill_disks(world);
  EXPECT_FALSE(import_file(world, gap).ok());
  for (const NodeName& node : kReplicas) world.machine(node).disk.faults = {};
  world.run_for(100ms);  // for the last refusals to arrive
  EXPECT_EQ(import_file(world, share(gap->substr(0, gap->size() / 2))), ok());
  world.run_for(3s);
  EXPECT_GE(held().empty() ? world.chain().applied : held().back().last, held_through);
}

// The backlog has about 90 kB. Its old shards cross with young ones riding on them, and the node
// drops those young ones for room.
TEST(NoRoom, ABacklogHealsWithRoomForOnlyAPartOfIt) {
  for (const auto& [room, limit] : std::map<uint64_t, Duration>{{15'000, 90s}, {40'000, 30s}}) {
    World world(
        {.nodes = 3,
         .office = {.chain = {.store = {.held_bytes_max = 10'000}, .spool_bytes_max = room}}});
    world.plant().rows_per_tick = 40;
    world.run_for(3s);
    world.link().divert = [](const SharedBytes&) {};
    world.run_for(kSmallBudget.outage - 2s);
    world.link().divert = [&](const SharedBytes& file) { world.deliver(file, "o1"); };
    const Position written = world.plant().store().position();
    EXPECT_TRUE(world.eventually([&] { return world.chain().applied >= written; }, limit)) << room;
    EXPECT_TRUE(world.catches_up()) << room;
    EXPECT_TRUE(world.reaches(ChainState::live)) << room;
  }
}

// The backlog has 18 spans, and the live data takes 0.13 Mbit/s.
class RoomForFourSpans : public testing::Test {
 protected:
  World& suffer_an_outage_on(double link_mbit) {
    World& world = world_.emplace(World::Options{
        .nodes = 1,
        .office = {.chain = {.store = {.held_bytes_max = 30'000}, .spool_bytes_max = 60'000}},
        .budget = {
            .outage = 20s, .catch_up = 4s, .link_mbit = link_mbit, .files_per_hour = 18'000}});
    world.plant().rows_per_tick = 400;
    world.run_for(70s);
    world.link().loss = 1;
    world.run_for(18s);
    world.link().loss = 0;
    return world;
  }
  bool heals() {
    const Position written = world_->plant().store().position();
    return world_->eventually([&] { return world_->chain().applied >= written; }, 90s);
  }

  std::optional<World> world_;
};

TEST_F(RoomForFourSpans, TheTailCompletesASpanThatAThinMixHadHeldUp) {
  suffer_an_outage_on(1000);
  EXPECT_TRUE(heals());
}

TEST_F(RoomForFourSpans, KnownBugALinkWithoutATailNeedsAResend) {
  World& world = suffer_an_outage_on(2);
  const bool heals_unaided = heals();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(heals_unaided), "heals_unaided");
  world.resend_what_alarms_ask_for();
  EXPECT_TRUE(heals());
}

// One turn crosses while the solver is busy, and then no more files do.
bool heals_in_one_turn_despite(const std::function<void(World&)>& fault,
                               const Lane& busy = {"solve-s01", Priority::bulk}) {
  World world({.nodes = 1});
  world.run_for(3s);
  world.link().loss = 1;
  world.run_for(10s);
  const Position sealed = world.plant().store().sealed().position;
  world.machine("o1").block(busy, kSmallBudget.catch_up + 1s);
  world.link().loss = 0;
  world.run_for(kSmallBudget.catch_up);
  world.link().loss = 1;
  fault(world);
  return world.eventually([&] { return world.chain().applied >= sealed; }, 10s);
}

TEST(SlowSolver, ARestartKeepsThePacketsThatWaitForIt) {
  EXPECT_TRUE(heals_in_one_turn_despite([](World&) {}));
  EXPECT_TRUE(heals_in_one_turn_despite([](World& world) {
    world.kill("o1");
    world.start("o1");
  }));
}

TEST(SlowSolver, ARestartKeepsTheUploadsThatWaitForAStalledDisk) {
  const auto restart = [](World& world) {
    world.kill("o1");
    world.start("o1");
  };
  EXPECT_TRUE(heals_in_one_turn_despite(restart, "intake-s01"));
}

TEST(SlowSolver, HasNoUploadWrittenTwice) {
  EXPECT_TRUE(heals_in_one_turn_despite([](World& world) {
    EXPECT_FALSE(world.machine("o1").disk.list("/data/deferred/s01").ok());
  }));
}

TEST(SlowSolver, LiveSpansPassAStalledDiskThoughTheDiodeWaitsForEachAnswer) {
  World world({.nodes = 1});
  world.run_for(3s);
  std::deque<SharedBytes> files;
  size_t most = 0;
  std::function<void()> upload_next = [&] {
    most = std::max(most, files.size());
    world.office("o1").take_file(files.front(), [&](const Result<Receipt>&) {
      files.pop_front();
      if (!files.empty()) upload_next();
    });
  };
  world.link().divert = [&](const SharedBytes& file) {
    files.push_back(file);
    if (files.size() == 1) upload_next();
  };
  world.machine("o1").block("intake-s01", 5s);
  world.run_for(4s);
  EXPECT_LT(most, 5);
  EXPECT_LT(world.chain().report.lag.value(), 1s);
}

TEST(SlowSolver, APowerCutKeepsThePacketsThatWaitForIt) {
  EXPECT_TRUE(heals_in_one_turn_despite([](World& world) {
    world.crash("o1");
    world.start("o1");
  }));
}

}  // namespace
}  // namespace weir::office
