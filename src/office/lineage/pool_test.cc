// A ruling only chooses a path. All else that has come stays in the pool until it is discarded.
#include "office/lineage/pool.h"

#include "office/lineage/test_pool.h"
#include "store/test_node.h"

namespace weir::office {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using testing::IsSupersetOf;

Landmarks ticks_of(std::span<const SpanPtr> spans) {
  Landmarks ticks;
  for (const SpanPtr& span : spans) ticks.insert(span->header().last.landmark());
  return ticks;
}

class DismissedClone : public testing::Test {
 protected:
  explicit DismissedClone(World::Options options = {.nodes = 3}) : world(std::move(options)) {}

  void dismiss_a_clone() {
    world.run_for(3s);
    const std::vector<SpanPtr> image = world.plant().history();
    world.run_for(1s);
    clone = &world.start_plant("s01", image);
    world.run_for(8s);
    clone->idle = true;
    world.run_for(3s);
    clone->stop();
    clones_own = ticks_of(std::span(clone->history()).subspan(image.size()));
    world.run_for(1s);
    ASSERT_EQ(rule(world, "dismiss-fork"), ok());
    ASSERT_TRUE(world.reaches(ChainState::live));
  }

  World world;
  TestPlant* clone = nullptr;
  Landmarks clones_own;
};

TEST_F(DismissedClone, AllThatItSentIsKeptByEveryReplicaAndNothingElse) {
  dismiss_a_clone();
  ASSERT_TRUE(world.eventually([&] { return has_alarm(world, "spans_left_out"); }));
  for (const NodeName& node : world.up()) {
    EXPECT_THAT(pooled_on(world, node), IsSupersetOf(clones_own));
    EXPECT_THAT(ticks_of(clone->history()), IsSupersetOf(pooled_on(world, node)));
  }
}

TEST_F(DismissedClone, ItOutlastsTheLossOfEachDiskInTurn) {
  dismiss_a_clone();
  for (const NodeName& node : world.up()) {
    world.restart_from(node, {});
    world.run_for(8s);
  }
  EXPECT_EQ(world.chain().report.state, ChainState::live);
  for (const NodeName& node : world.up())
    EXPECT_THAT(pooled_on(world, node), IsSupersetOf(clones_own));
}

// Flips a bit in the rows of each pooled file's first span, so that the file still opens.
void rot_the_pool(fake::Disk& disk) {
  for (const auto& [path, bytes] : disk.image()) {
    if (path.find("/store/pool/") == std::string::npos) continue;
    if (path.ends_with(".span")) disk.flip_bit(path, 8 * 10);
    if (!path.ends_with(".live")) continue;
    const SharedBytes first = storage::decode_run(bytes)->front()->bytes().value();
    disk.flip_bit(path, 8 * (bytes.find(*first) + 10));
  }
}

class DismissedCloneAndRot : public DismissedClone {
 protected:
  DismissedCloneAndRot()
      : DismissedClone({.nodes = 3, .office = {.chain = {.store = {.scrub_period = 10s}}}}) {}
};

TEST_F(DismissedCloneAndRot, ItOutlastsRotOnEachDiskInTurn) {
  dismiss_a_clone();
  world.run_for(5s);
  for (const NodeName& node : world.up()) {
    rot_the_pool(world.machine(node).disk);
    world.run_for(40s);
  }
  for (const NodeName& node : world.up()) {
    Pool& pool = world.office(node).replica("s01")->histories().pool();
    for (const auto& [name, file] : pool.files()) EXPECT_EQ(pool.folder()->scrub(name), ok());
    EXPECT_THAT(pooled_on(world, node), IsSupersetOf(clones_own));
  }
}

TEST(Pool, ARulingIsNotHeldUpByARottenRunOfTheOldHistory) {
  World world({.nodes = 3});
  world.run_for(3s);
  TestPlant& old = world.plant();
  world.start_plant("s01");
  ASSERT_TRUE(world.reaches(ChainState::forked));
  const uint64_t seals = old.store().seal_count();
  ASSERT_TRUE(world.eventually([&] { return old.store().seal_count() > seals + 1; }));
  world.run_for(kSmallBudget.seal_interval() * 3 / 4);
  old.stop();
  world.run_for(5s);
  rot_the_pool(world.machine("o1").disk);
  ASSERT_TRUE(world.eventually([&] { return rule(world, "new-lineage", "old-gap").ok(); }));
  ASSERT_TRUE(world.catches_up());
  const std::vector<LineageBreak> breaks = world.office("o1").replica("s01")->store().breaks();
  ASSERT_EQ(breaks.size(), 1);
  EXPECT_GE(breaks[0].old_last, old.history().back()->header().after.position);
}

class DismissedCloneAndMoves : public DismissedClone {
 protected:
  DismissedCloneAndMoves() : DismissedClone({.nodes = 6}) {}
};

TEST_F(DismissedCloneAndMoves, NoMoveEndsBeforeTheNewReplicaHasIt) {
  dismiss_a_clone();
  const std::vector<NodeName> former = world.replicas();
  for (const NodeName& node : world.up()) world.machine(node).lane_delay_max = 30ms;
  for (const NodeName& node : former) {
    ASSERT_TRUE(world.eventually([&] { return world.run("drain-node", {{"node", node}}).ok(); }));
  }
  const auto have_left = [&] {
    return std::ranges::find_first_of(former, world.replicas()) == former.end();
  };
  ASSERT_TRUE(world.eventually(have_left, 2min));
  for (const NodeName& node : world.replicas())
    EXPECT_THAT(pooled_on(world, node), IsSupersetOf(clones_own));
}

TEST_F(DismissedClone, OnlyAnAuditedDiscardDeletesItAlsoFromANodeThatWasDown) {
  dismiss_a_clone();
  ASSERT_TRUE(world.eventually([&] { return has_alarm(world, "spans_left_out"); }));
  EXPECT_THAT(message_of(rule(world, "discard")), HasSubstr("--accept deletion"));
  world.crash("o3");
  world.run_for(5s);
  ASSERT_EQ(rule(world, "discard", "deletion"), ok());
  world.run_for(3s);
  world.start("o3");
  world.run_for(15s);
  for (const NodeName& node : world.up()) EXPECT_THAT(pooled_on(world, node), IsEmpty());
  EXPECT_THAT(world.alarm_codes(), IsEmpty());
  EXPECT_EQ(world.any().office_audit().back().action, "discard");
  EXPECT_THAT(message_of(rule(world, "discard")), HasSubstr("keeps nothing"));
}

class DismissedCloneAndRetention : public DismissedClone {
 protected:
  DismissedCloneAndRetention()
      : DismissedClone({.nodes = 3, .office = {.chain = {.store = {.retention = 40s}}}}) {}
};

TEST_F(DismissedCloneAndRetention, ItExpiresWithWhatWasShownAtTheTime) {
  dismiss_a_clone();
  world.run_for(30s);
  EXPECT_THAT(pooled_on(world, "o1"), IsSupersetOf(clones_own));
  EXPECT_TRUE(world.eventually([&] { return pooled_on(world, "o1").empty(); }, 3min));
}

TEST(Pool, LiveSpansBehindAGapOutlastARestartOfTheWholeOffice) {
  World world({.nodes = 3, .budget = kWithoutATail});
  world.run_for(3s);
  world.link().loss = 1;
  world.run_for(40s);
  const uint64_t seals = world.plant().store().seal_count();
  ASSERT_TRUE(world.eventually([&] { return world.plant().store().seal_count() > seals; }));
  world.link().loss = 0;
  const size_t first = world.plant().history().size();
  world.run_for(500ms);
  world.plant().stop();
  const std::span<const SpanPtr> heard = std::span(world.plant().history()).subspan(first);
  const Range range{heard.front()->header().after.position,
                    heard.rbegin()[1]->header().last.position};
  world.run_for(3s);
  for (const NodeName& node : world.up()) world.restart(node);
  world.run_for(3s);
  const std::vector<Range> held = world.office("o1").replica("s01")->store().holdings().held;
  EXPECT_TRUE(std::ranges::any_of(held, [&](Range run) { return run.covers(range); }));
}

TEST(Pool, ARulingShowsWhatTheNewPlantSentDuringTheForkThoughThatIsGone) {
  World world({.nodes = 3});
  world.run_for(3s);
  const std::vector<SpanPtr> backup = world.plant().history();
  world.run_for(3s);
  world.plant().stop();
  world.start_plant("s01", backup);
  world.run_for(30s);
  world.plant().idle = true;
  world.run_for(5s);
  world.plant().stop();
  for (const NodeName& node : world.up()) world.restart(node);
  ASSERT_TRUE(world.eventually([&] { return rule(world, "new-lineage").ok(); }));
  EXPECT_TRUE(world.catches_up());
  world.run_for(3s);
  EXPECT_THAT(pooled_on(world, "o1"), IsEmpty());
}

TEST(Pool, AFileThatHasRottedInTheSpoolTakesThePlaceOfNoSoundCopy) {
  test_store::World world;
  test_store::Node node(world, "a");
  test_store::Chain chain(1);
  chain.add_seals(1);
  fake::Disk& disk = node.machine.disk;
  Pool pool(node.machine.environment().runtime, node.office(), {}, 1 << 20);
  const auto settle = [&] {
    for (int round = 0; round < 5; ++round) {
      pool.refresh();
      world.scheduler.run_for(1s);
    }
  };
  const auto keep = [&](const std::string& path) {
    ASSERT_EQ(world.wait<Status>([&](const auto& done) { pool.keep_file(path, done); }), ok());
    settle();
  };
  for (const char* path : {"data/rotten", "data/sound"})
    ASSERT_EQ(publish_file(disk, path, **chain.sealed[0]->bytes()), ok());
  disk.flip_bit("data/rotten", 8 * 10);  // in its rows, so that it still opens

  pool.keep_live(*chain.live[0]->bytes(), nullptr);
  settle();
  keep("data/rotten");
  ASSERT_EQ(pool.files().size(), 1);
  EXPECT_EQ(pool.files().begin()->first.kind, SpanKind::live);

  keep("data/sound");
  ASSERT_EQ(pool.files().size(), 1);
  const storage::PoolName name = pool.files().begin()->first;
  EXPECT_EQ(disk.image().at(pool.folder()->path_of(name)), **chain.sealed[0]->bytes());
}

// A gateway may keep spans of an old history for longer than their heads.
void expect_kept_without_its_head(World& world, const Span& span) {
  const Landmark last = span.header().last.landmark();
  const SpanQuestion question{id_of(span), {7, last}};
  Inlet& inlet = world.office("o1").replica("s01")->inlet();
  ASSERT_TRUE(world.eventually([&] {
    inlet.take_live(question, *span.bytes());
    return inlet.holding(question) == Holding::has;
  }));
  ASSERT_TRUE(world.eventually([&] { return has_alarm(world, "spans_left_out"); }));
  EXPECT_EQ(world.chain().report.state, ChainState::live);
  EXPECT_EQ(pooled_on(world, "o2"), Landmarks{last});
  EXPECT_EQ(inlet.answer(question), Holding::has_aside);
}

TEST(Pool, ASpanOfAnotherHistoryWhoseHeadNeverCameIsKeptAndStopsNothing) {
  World world({.nodes = 3});
  world.link().loss = 1;
  world.run_for(60s);
  world.plant().stop();
  const SpanPtr span = world.plant().history().back();
  world.link().loss = 0;
  world.start_plant("s01");
  world.run_for(5s);
  expect_kept_without_its_head(world, *span);
}

TEST(Pool, AfterARulingSuchASpanIsNotHeldAsThePlantsFuture) {
  World world({.nodes = 3});
  world.run_for(3s);
  const std::vector<SpanPtr> backup = world.plant().history();
  world.run_for(3s);
  world.plant().stop();
  world.link().loss = 1;
  world.start_plant("s01", world.plant().history());
  world.run_for(60s);
  world.plant().stop();
  const SpanPtr span = world.plant().history().back();
  world.link().loss = 0;
  world.start_plant("s01", backup);
  ASSERT_TRUE(world.eventually([&] { return rule(world, "new-lineage").ok(); }));
  ASSERT_TRUE(world.catches_up());
  expect_kept_without_its_head(world, *span);
}

TEST(Pool, NorIsItForLongInAnOfficeThatKnowsOfNoRuling) {
  World world({.nodes = 3});
  world.run_for(3s);
  world.plant().stop();
  const std::vector<SpanPtr> backup = world.plant().history();
  world.link().loss = 1;
  world.start_plant("s01", backup);
  world.run_for(5s);
  world.plant().stop();
  const SpanPtr span = world.plant().history().back();
  world.link().loss = 0;
  world.start_plant("s01", backup).idle = true;
  expect_kept_without_its_head(world, *span);
}

TEST(Pool, AFullOneTurnsAnotherHistoryAwayAndThePlantSendsItAgain) {
  World world({.nodes = 3, .office = {.chain = {.store = {.held_bytes_max = 20'000}}}});
  world.run_for(3s);
  world.plant().stop();
  world.start_plant("s01");
  ASSERT_TRUE(world.eventually([&] { return has_alarm(world, "pool_full"); }));
  ASSERT_EQ(rule(world, "new-lineage"), ok());
  world.resend_what_alarms_ask_for();
  EXPECT_TRUE(world.catches_up());
}

}  // namespace
}  // namespace weir::office
