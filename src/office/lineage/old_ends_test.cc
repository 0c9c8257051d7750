#include "office/lineage/old_ends.h"

#include "office/lineage/test_pool.h"
#include "store/disk/span_file.h"
#include "store/test_node.h"

namespace weir::office {
namespace {

// o3 is cut off while the old history goes on, and then takes a restored plant's files for its own.
// The others rule without it. Gives the old history's end.
Boundary lead_o3_astray(World& world, Duration astray_for) {
  world.run_for(3s);
  world.network.isolate("o3");
  world.link().divert = [&](const SharedBytes& file) { world.deliver(file, "o1"); };
  const std::vector<SpanPtr> backup = world.plant().history();
  world.run_for(4s);
  world.plant().stop();
  world.run_for(1s);
  const Boundary old_end = world.read_on("o1").value().snapshot->last();

  world.start_plant("s01", backup);
  world.run_for(astray_for);
  world.plant().idle = true;
  world.run_for(1s);
  world.give_history_to("o3");
  EXPECT_EQ(world.office("o3").replica("s01")->store().applied(), world.plant().store().applied());
  world.plant().idle = false;
  world.crash("o3");
  world.network.faults.cut.clear();
  EXPECT_TRUE(world.eventually([&] { return rule(world, "new-lineage", "absent-replica").ok(); }));
  EXPECT_TRUE(world.catches_up());
  return old_end;
}

// Leaves that node down.
void copy_the_chain_of_o3_to(World& world, const NodeName& node) {
  world.crash(node);
  fake::Disk::Image image = world.machine(node).disk.image();
  const auto is_of_chain = [](const auto& file) {
    return file.first.find("/chains/") != std::string::npos;
  };
  std::erase_if(image, is_of_chain);
  std::ranges::copy_if(world.machine("o3").disk.image(), std::inserter(image, image.end()),
                       is_of_chain);
  world.machine(node).disk.restore(image);
}

void expect_only_shows(World& world, const NodeName& node, const Boundary& old_end) {
  Result<PinnedSource> pinned = unavailable("not read");
  ASSERT_TRUE(world.eventually([&] { return (pinned = world.read_on(node)).ok(); }));
  EXPECT_EQ(pinned->snapshot->as_of(old_end.position).value()->last(), old_end);
}

TEST(OldEnds, AReplicaThatTookTheNewHistoryForTheOldFetchesTheRightOne) {
  World world({.nodes = 3});
  const Boundary old_end = lead_o3_astray(world, 10s);
  world.start("o3");
  expect_only_shows(world, "o3", old_end);
}

TEST(OldEnds, OneRightReplicaMendsTwoWrongOnes) {
  for (const Duration astray_for : {2s, 10s}) {
    World world({.nodes = 3});
    const Boundary old_end = lead_o3_astray(world, astray_for);
    copy_the_chain_of_o3_to(world, "o2");
    world.start("o2");
    world.start("o3");
    for (const NodeName& node : world.up()) expect_only_shows(world, node, old_end);
  }
}

TEST(OldEnds, IfAllAreWrongNoneAnswersAndTheRunbookLeadsOut) {
  World world({.nodes = 3});
  lead_o3_astray(world, 10s);
  const Position parted = world.read().value().snapshot->breaks().at(0).facts.shared_through;
  const std::vector<NodeName> nodes{"o1", "o2", "o3"};
  for (const char* node : {"o1", "o2"}) copy_the_chain_of_o3_to(world, node);
  for (const NodeName& node : nodes) world.start(node);
  world.run_for(10s);
  EXPECT_FALSE(world.read().ok());
  EXPECT_THAT(world.alarm_codes(), testing::Contains("old_history_wrong"));

  for (const NodeName& node : nodes) world.crash(node);
  world.forget_reads();
  for (const NodeName& node : nodes) {
    fake::Disk::Image image = world.machine(node).disk.image();
    std::erase_if(image, [&](const auto& file) {
      const std::string& path = file.first;
      const auto name = storage::SpanFileName::parse(path.substr(path.rfind('/') + 1));
      return path.find("/era-0/") != std::string::npos && (!name || name->range.last > parted);
    });
    world.machine(node).disk.restore(image);
    world.start(node);
  }
  const auto follows_the_alarms = [&] {
    world.run_for(5s);
    for (const ChainAlarm& alarm : world.chain().report.alarms) {
      if (!alarm.resend_code.empty())
        world.plant().sender().resend(alarm.resend_code).IgnoreError();
      if (alarm.alarm.code == "chain_lost") world.override_chain();
      if (alarm.alarm.code == "gap_lost") world.run("new-lineage", kRuling).IgnoreError();
    }
    return world.read().ok() && world.chain().report.state == ChainState::live;
  };
  ASSERT_TRUE(world.eventually(follows_the_alarms, 90s));
  EXPECT_TRUE(world.catches_up());
}

// Breaks of earlier releases have no hash.
class UnhashedBreakTest : public testing::TestWithParam<bool> {
 protected:
  UnhashedBreakTest() {
    old.add_seals(2);
    const Position parted = old.last().position;
    restored = old;
    restored.random.seed(2);
    old.add_seals(2);
    restored.add({.writes = {{"new", 1}}, .opens_epoch = GetParam()});
    restored.add_seals(4);
    record.breaks = {{.facts = {.old_last = old.last().position,
                                .lineage = old.lineage(),
                                .new_after = parted,
                                .shared_through = parted,
                                .doubted_through = parted + (GetParam() ? 0 : 3)},
                      .followed = Descent{old.lineage(), restored.epochs, restored.last()}}};
  }

  std::optional<size_t> wrong_era_with(const test_store::Chain& first_era, bool has_next_era) {
    test_store::World world;
    test_store::Node node(world, "a");
    test_store::Node peer(world, "b");
    node.offer(first_era.sealed);
    EXPECT_EQ(node.start_lineage(record.breaks[0].facts), ok());
    if (has_next_era) {
      peer.offer(old.sealed);
      EXPECT_EQ(peer.start_lineage(record.breaks[0].facts), ok());
      peer.offer(restored.sealed);
      EXPECT_EQ(node.pull("b"), ok());
    }
    OldEnds ends(node.machine, node.office(), record, [] {});
    ends.look();
    EXPECT_FALSE(ends.are_right());
    world.scheduler.run_for(1s);
    EXPECT_EQ(ends.are_right(), !ends.wrong_era());
    return ends.wrong_era();
  }

  test_store::Chain old{1};
  test_store::Chain restored{1};
  SourceRecord record;
};

TEST_P(UnhashedBreakTest, AWrongEraIsKnownByWhatItHasOfTheNextOne) {
  EXPECT_EQ(wrong_era_with(old, true), std::nullopt);
  EXPECT_EQ(wrong_era_with(old, false), std::nullopt);
  EXPECT_EQ(wrong_era_with(restored, true), 0);
  if (GetParam()) EXPECT_EQ(wrong_era_with(restored, false), 0);
}

INSTANTIATE_TEST_SUITE_P(WithElection, UnhashedBreakTest, testing::Bool());

}  // namespace
}  // namespace weir::office
