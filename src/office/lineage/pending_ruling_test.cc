// Between `new-lineage` and its break, no replica answers. Faults then may only cost time.
#include "office/test_world.h"

namespace weir::office {
namespace {

const SourceRecord& record_of(World& world) { return world.any().directory().sources.at("s01"); }

void restore_the_plant(World& world) {
  world.run_for(2s);
  const std::vector<SpanPtr> backup = world.plant().history();
  world.run_for(2s);
  world.plant().stop();
  world.run_for(1s);
  world.start_plant("s01", backup);
  ASSERT_TRUE(world.reaches(ChainState::forked));
}

void rule(World& world) {
  ASSERT_TRUE(world.eventually([&] { return world.run("new-lineage", kRuling).ok(); }));
}

// A node that has yet to hear of the ruling holds up its break, until it counts as down.
void hold_up_a_ruling(World& world) {
  world.run_for(2s);
  const NodeName leader = world.any().overview().leader;
  const NodeName absent = leader == "o1" ? "o2" : "o1";
  world.machine(absent).pause_for(2500ms);
  rule(world);
  world.run_for(1s);
}

void make_breaks(World& world, size_t count) {
  while (count-- > 0) {
    restore_the_plant(world);
    rule(world);
    ASSERT_TRUE(world.catches_up());
  }
}

TEST(PendingRuling, HoldsUpNoRead) {
  World world({.nodes = 3});
  restore_the_plant(world);
  hold_up_a_ruling(world);
  const NodeName clerk = world.any().overview().leader;
  size_t while_pending = 0;
  for (int read = 0; read < 100; ++read, world.run_for(50ms)) {
    while_pending += record_of(world).pending_break ? 1 : 0;
    const Duration began = world.scheduler.now();
    ASSERT_EQ(world.read_on(clerk).status(), ok()) << read;
    EXPECT_LT(world.scheduler.now() - began, 100ms) << read;
  }
  EXPECT_GT(while_pending, 0);
  EXPECT_EQ(record_of(world).breaks.size(), 1);
}

TEST(PendingRuling, EndsThoughReplicasWithAnEarlierBreakRestartMeanwhile) {
  World world({.nodes = 3});
  make_breaks(world, 1);
  restore_the_plant(world);
  hold_up_a_ruling(world);
  for (const NodeName& node : world.up()) world.restart(node);
  world.run_for(100ms);
  ASSERT_TRUE(record_of(world).pending_break);
  EXPECT_TRUE(world.catches_up());
  EXPECT_EQ(record_of(world).breaks.size(), 2);
}

class StormInAPendingRuling : public testing::TestWithParam<uint64_t> {
 protected:
  NodeName any() { return world.replicas().at(world.scheduler.below(3)); }

  void strike() {
    const NodeName victim = any();
    fake::Disk& disk = world.machine(victim).disk;
    switch (world.scheduler.below(6)) {
      case 0:
        disk.faults.capacity_bytes = 1;
        return;
      case 1:
        disk.faults = {};
        return;
      case 2:
        return world.machine(victim).pause_for(world.scheduler.between(0s, 4s));
      default:
        // A node does not start without room for its folders.
        const fake::Disk::Faults faults = std::exchange(disk.faults, {});
        if (world.scheduler.below(2) == 0 && !std::exchange(has_lost_a_disk, true)) {
          world.restart_from(victim, old_disks[victim]);
        } else {
          world.restart(victim);
        }
        disk.faults = faults;
    }
  }

  World world{{.seed = GetParam(), .nodes = GetParam() % 2 == 0 ? 3U : 6U}};
  std::map<NodeName, fake::Disk::Image> old_disks;
  bool has_lost_a_disk = false;
};

TEST_P(StormInAPendingRuling, TheChainGoesOnOnceTheFaultsEnd) {
  fake::Scheduler& dice = world.scheduler;
  world.run_for(2s);
  const size_t earlier_breaks = dice.below(3);
  for (size_t made = 0; made < earlier_breaks; ++made) {
    if (const NodeName node = any(); dice.below(2) == 0)
      old_disks[node] = world.machine(node).disk.image();
    make_breaks(world, 1);
  }
  restore_the_plant(world);
  if (dice.below(2) == 0) world.machine(any()).disk.faults.capacity_bytes = 1;
  (dice.below(4) == 0 ? rule : hold_up_a_ruling)(world);
  for (int step = 0; step < 5; ++step) {
    strike();
    if (dice.below(2) == 0) world.run_for(dice.between(0s, 3s));
  }
  for (const NodeName& node : world.up()) world.machine(node).disk.faults = {};
  EXPECT_TRUE(world.catches_up());
  EXPECT_TRUE(world.eventually([&] { return world.open_replicas() == 3; }));
  EXPECT_EQ(record_of(world).breaks.size(), earlier_breaks + 1);
}

INSTANTIATE_TEST_SUITE_P(Seeds, StormInAPendingRuling, testing::Range<uint64_t>(17, 21));

}  // namespace
}  // namespace weir::office
