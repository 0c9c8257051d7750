// Offices that lack a file from before a lineage break, as after a restore.
#include "link/format/resend_code.h"
#include "link/send/export.h"
#include "office/test_world.h"
#include "store/disk/span_file.h"
#include "store/test_node.h"

namespace weir::office {
namespace {

using testing::Contains;
using testing::HasSubstr;

class EarlierGapTest : public testing::Test {
 protected:
  // The plant is restored from half way, and followed.
  EarlierGapTest() {
    world.run_for(40s);
    const std::vector<SpanPtr> backup = world.plant().history();
    parted = world.plant().store().applied().position;
    TestPlant clone(
        world.network, "clone", "s01", kWithoutATail,
        [this](const SharedBytes& file) { sent_by_a_clone = file; }, backup);
    world.run_for(40s);
    exported = export_after(world.plant(), {});
    exported_by_a_clone = export_after(clone, {});
    clone.stop();
    world.run_for(200ms);
    world.link().loss = 1;
    world.run_for(20s);
    exported_later = export_after(world.plant(), {});
    world.plant().stop();
    world.link().loss = 0;
    world.start_plant("s01", backup);
    EXPECT_TRUE(world.eventually([&] { return world.run("new-lineage", kRuling).ok(); }));
    EXPECT_TRUE(world.catches_up());
    world.plant().idle = true;
    world.run_for(60s);  // until its repeats no longer reach the old history
    const SnapshotPtr before = world.read().value().snapshot;
    old_last = before->breaks().at(0).facts.old_last;
    shown = test_store::table_of(before);
  }

  // As `weir import` does: the file, and then its head alone.
  Status import(const SharedBytes& file) {
    const SharedBytes head = share(file->substr(0, read_head_unverified(*file).head_bytes));
    Status status;
    for (const SharedBytes& upload : {file, head}) {
      status.Update(world
                        .outcome_of<Result<Receipt>>(
                            [&](const auto& done) { world.office("o3").take_file(upload, done); })
                        .status());
      world.run_for(1s);
    }
    return status;
  }

  static SharedBytes export_after(const TestPlant& plant, Position position) {
    const PlantStore& store = plant.store();
    const std::string code = resend_code("s01", store.lineage(), {position, store.position()});
    std::string file;
    const Export made = Export::prepare(store, {TestPlant::key_of("s01")}, code).value();
    EXPECT_EQ(made.write([&](std::string_view piece) { return file += piece, ok(); }), ok());
    return share(std::move(file));
  }

  // Restarts all nodes without their files of era 0 at `position`. Gives what those covered.
  Range restart_without_files_at(Position position) {
    Range lost{position, position};
    for (const NodeName& node : world.up()) world.crash(node);
    for (const NodeName node : {"o1", "o2", "o3"}) {
      fake::Disk::Image image = world.machine(node).disk.image();
      std::erase_if(image, [&](const auto& file) {
        const std::string& path = file.first;
        // The power cut may bring back copies that the cache had removed, which would fill the gap.
        if (path.find("/cache/") != std::string::npos) return true;
        if (path.find("/era-0/") == std::string::npos) return false;
        const auto name = storage::SpanFileName::parse(path.substr(path.rfind('/') + 1));
        if (!name) return true;
        if (!name->range.covers({position - 1, position})) return false;
        lost = {std::min(lost.after, name->range.after), std::max(lost.last, name->range.last)};
        return true;
      });
      world.machine(node).disk.restore(image);
      world.start(node);
    }
    return lost;
  }
  // The same, and the operator lets queries go on with what is left.
  Range lose_files_at(Position position) {
    const Range lost = restart_without_files_at(position);
    world.override_chain();
    return lost;
  }

  void expect_halts_with(const std::string& code) {
    ASSERT_TRUE(world.reaches(ChainState::halted));
    world.run_for(2s);
    EXPECT_THAT(world.alarm_codes(), Contains(code));
    EXPECT_FALSE(world.chain().report.gaps.empty());
    const PinnedSource pinned = world.read().value();
    EXPECT_EQ(pinned.status.state, "halted");
    EXPECT_LE(pinned.status.complete_through_ns.value_or(0), pinned.snapshot->last().wall_ns);
  }

  void expect_all_is_back_but(Range lost, const std::vector<std::string>& alarms = {}) {
    ASSERT_TRUE(world.catches_up());
    ASSERT_TRUE(world.reaches(ChainState::live));
    for (const NodeName& node : world.up()) {
      ASSERT_TRUE(world.eventually([&] { return world.read_on(node).ok(); }));
      const test_store::Table now = test_store::table_of(world.read_on(node).value().snapshot);
      for (const auto& [sample, write] : shown) {
        if (lost.covers({write.position - 1, write.position})) continue;
        ASSERT_TRUE(now.contains(sample)) << write;
        ASSERT_EQ(now.at(sample), write);
      }
    }
    EXPECT_EQ(world.alarm_codes(), alarms);
  }

  World world{{.nodes = 3, .budget = kWithoutATail}};
  Position parted;
  Position old_last;
  SharedBytes exported;        // the old history
  SharedBytes exported_later;  // and what the office never heard of it
  SharedBytes exported_by_a_clone;
  SharedBytes sent_by_a_clone;
  test_store::Table shown;
};

TEST_F(EarlierGapTest, ThePartThatThePlantSharesIsResentAndOnlyTheRestIsGivenUp) {
  const Range lost = lose_files_at(Position{parted.value / 3});
  ASSERT_GT(lost.last, parted);
  expect_halts_with("gap_unsent");
  EXPECT_THAT(message_of(world.run("new-lineage", kRuling).status()), HasSubstr("needless-loss"));
  ASSERT_TRUE(world.plant().sender().resend(world.chain().report.alarms.at(0).resend_code).ok());
  ASSERT_TRUE(world.eventually([&] { return world.run("new-lineage", kRuling).ok(); }));
  expect_all_is_back_but({parted, lost.last});
}

TEST_F(EarlierGapTest, OneThatThePlantNeverHadIsGivenUpAndAllAfterItIsKept) {
  const Range lost = lose_files_at(old_last - (old_last - parted) / 4);
  expect_halts_with("gap_lost");
  ASSERT_EQ(world.run("new-lineage", kRuling).status(), ok());
  expect_all_is_back_but(lost);

  const std::vector<ShownBreak> breaks = world.read().value().snapshot->breaks();
  ASSERT_EQ(breaks.size(), 2);
  EXPECT_EQ(breaks[1].facts.old_last, old_last);
  world.restart_from("o2", {});
  expect_all_is_back_but(lost);
}

TEST_F(EarlierGapTest, AnExportOfTheOldHistoryFillsIt) {
  lose_files_at(old_last - (old_last - parted) / 4);
  expect_halts_with("gap_lost");
  EXPECT_EQ(import(exported), ok());
  expect_all_is_back_but({});
}

TEST_F(EarlierGapTest, WithoutAnOverrideQueriesAreRefusedUntilItIsFilled) {
  restart_without_files_at(old_last - (old_last - parted) / 4);
  ASSERT_TRUE(world.reaches(ChainState::halted));
  world.run_for(2s);
  EXPECT_THAT(world.alarm_codes(), testing::IsSupersetOf({"gap_lost", "chain_lost"}));
  EXPECT_FALSE(world.read().ok());
  EXPECT_THAT(message_of(world.run("new-lineage", kRuling).status()), HasSubstr("weir override"));
  EXPECT_EQ(import(exported), ok());
  expect_all_is_back_but({});
}

TEST_F(EarlierGapTest, AnExportThatGoesOnBeyondTheOldEndFillsThatEndAndKeepsTheRest) {
  lose_files_at(old_last);
  expect_halts_with("gap_lost");
  EXPECT_EQ(import(exported_later), ok());
  world.run_for(15s);
  expect_all_is_back_but({}, {"spans_left_out"});
}

TEST_F(EarlierGapTest, AClonesExportDoesNotFillIt) {
  world.deliver(sent_by_a_clone);
  ASSERT_TRUE(world.reaches(ChainState::forked));
  ASSERT_TRUE(world.eventually([&] { return world.run("dismiss-fork", kRuling).ok(); }));
  world.run_for(1s);
  lose_files_at(parted + 1);
  expect_halts_with("gap_unsent");
  const Position before = world.read().value().snapshot->position();
  EXPECT_THAT(message_of(import(exported_by_a_clone)), HasSubstr("it is a clone's"));
  world.run_for(5s);
  EXPECT_LE(world.read().value().snapshot->position(), std::max(before, parted));
  EXPECT_EQ(import(exported), ok());
  expect_all_is_back_but({}, {"spans_left_out"});
}

TEST_F(EarlierGapTest, AWholeFirstEraCanBeGivenUp) {
  for (const NodeName& node : world.up()) world.crash(node);
  for (const NodeName node : {"o1", "o2", "o3"}) {
    ASSERT_EQ(world.machine(node).disk.remove("/data/chains/s01/store/era-0"), ok());
    ASSERT_EQ(world.machine(node).disk.remove("/data/cache"), ok());
    world.start(node);
  }
  world.override_chain();
  expect_halts_with("gap_unsent");
  std::map<std::string, std::string> forced = kRuling;
  forced["accept"] = "needless-loss";
  ASSERT_EQ(world.run("new-lineage", forced).status(), ok());
  world.plant().idle = false;
  world.run_for(10s);
  EXPECT_EQ(world.chain().report.state, ChainState::live);
  expect_all_is_back_but({Position{}, old_last});
}

TEST_F(EarlierGapTest, TheLostEndOfAnEraIsGivenUp) {
  const Range lost = lose_files_at(old_last);
  expect_halts_with("gap_lost");
  ASSERT_EQ(world.run("new-lineage", kRuling).status(), ok());
  expect_all_is_back_but(lost);
}

TEST_F(EarlierGapTest, AReplicaThatMissesTheRulingNumbersItsErasAnewLater) {
  const Range lost = lose_files_at(old_last - (old_last - parted) / 4);
  expect_halts_with("gap_lost");
  world.crash("o1");
  world.run_for(6s);
  std::map<std::string, std::string> forced = kRuling;
  EXPECT_THAT(message_of(world.run("new-lineage", forced).status()), HasSubstr("absent-replica"));
  forced["accept"] = "absent-replica";
  ASSERT_EQ(world.run("new-lineage", forced).status(), ok());
  world.run_for(6s);
  world.start("o1");
  expect_all_is_back_but(lost);
}

}  // namespace
}  // namespace weir::office
