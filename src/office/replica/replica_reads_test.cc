// Reads at the board's point. The replicas of s01 are o1, o2 and o3.
#include "office/test_world.h"

namespace weir::office {
namespace {

using testing::Contains;
using testing::HasSubstr;

// The message of the alarm, once it is raised.
std::string why_unreadable(World& world) {
  std::string message;
  world.eventually(
      [&] {
        for (const ChainAlarm& raised : world.chain().report.alarms) {
          if (raised.alarm.code == "chain_unreadable") message = raised.alarm.message;
        }
        return !message.empty();
      },
      12s);
  return message;
}

TEST(ReplicaReads, AnyOneNodeMayDieOrPause) {
  for (const bool pause : {false, true}) {
    World world({});
    world.run_for(2s);
    world.link().divert = [&](const SharedBytes& file) { world.deliver(file, "o5"); };
    pause ? world.machine("o1").pause_for(1h) : world.crash("o1");
    for (int round = 0; round < 50; ++round) {
      world.run_for(130ms);
      const Position saved = world.plant().store().applied().position;
      const Duration began = world.scheduler.now();
      const PinnedSource read = world.read_on(round % 2 == 0 ? "o2" : "o3").value();
      // New rows wait for an election, if the node was the clerk.
      EXPECT_TRUE(round < 8 || read.snapshot->position() + 2 >= saved) << round;
      EXPECT_LT(world.scheduler.now() - began, 50ms);
    }
  }
}

TEST(ReplicaReads, AReplicaThatIsCutOffAnswersNothing) {
  World world({});
  world.run_for(2s);
  world.network.isolate("o1");
  EXPECT_TRUE(absl::IsUnavailable(world.read_on("o1").status()));
  EXPECT_TRUE(world.read_on("o2").ok());
}

TEST(ReplicaReads, ReplicasWhoseDisksFillOneAfterAnotherStillAnswer) {
  World world({});
  world.run_for(2s);
  for (const char* name : {"o1", "o2", "o3"}) {
    ASSERT_TRUE(world.read().ok());
    world.machine(name).disk.faults.capacity_bytes = 1;
    world.run_for(1s);
  }
  const auto applied = [&](const char* name) {
    return world.office(name).replica("s01")->store().applied().position;
  };
  ASSERT_LT(applied("o1"), applied("o2"));
  ASSERT_LT(applied("o2"), applied("o3"));
  EXPECT_EQ(world.read_on("o2").value().snapshot->position(), applied("o2"));
}

// As when many chains catch up at once: each replica is at another position, and each message waits
// for a busy loop.
TEST(ReplicaReads, ReplicasAtThreePositionsAnswerThoughMessagesAreSlow) {
  World world({});
  world.run_for(2s);
  for (const char* name : {"o1", "o2", "o3"}) {
    world.machine(name).disk.faults.capacity_bytes = 1;
    world.run_for(1s);
  }
  world.network.faults.delay_min = world.network.faults.delay_max = 300ms;
  EXPECT_EQ(why_unreadable(world), "");
  EXPECT_TRUE(world.read().ok());
}

TEST(ReplicaReads, MessagesThatTakeOverHalfASecondFailNoRead) {
  World world({});
  world.run_for(2s);
  world.network.faults.delay_min = world.network.faults.delay_max = 600ms;
  EXPECT_EQ(why_unreadable(world), "");
  EXPECT_TRUE(world.read().ok());
  EXPECT_TRUE(world.catches_up());
}

void restart_until_open(World& world, const NodeName& node) {
  world.restart(node);
  const auto is_open = [&] {
    const Replica* replica = world.office(node).replica("s01");
    return replica != nullptr && replica->report().state == ReplicaState::open;
  };
  ASSERT_TRUE(world.scheduler.run_until(is_open, 10s));
}

TEST(ReplicaReads, OneReplicaDownOneFullAndOneRestartedStillAnswer) {
  World world({.nodes = 3});
  world.run_for(2s);
  const auto room = std::exchange(world.machine("o2").disk.faults.capacity_bytes, 1);
  EXPECT_EQ(why_unreadable(world), "");

  restart_until_open(world, "o3");
  world.crash("o1");
  EXPECT_EQ(why_unreadable(world), "");
  EXPECT_TRUE(world.read().ok());

  world.machine("o2").disk.faults.capacity_bytes = room;
  EXPECT_TRUE(world.catches_up());
}

TEST(ReplicaReads, IfThoseThatHaveThePointAreDownAnAlarmSaysSoThoughNobodyReads) {
  World world({});
  world.run_for(2s);
  world.machine("o2").disk.faults.capacity_bytes = 1;
  world.run_for(2s);
  for (const char* node : {"o1", "o3"}) world.crash(node);
  EXPECT_EQ(why_unreadable(world),
            "s01 cannot be read: o1 is down; on o2, its copy lacks rows that have been shown; "
            "o3 is down");
  EXPECT_FALSE(world.read().ok());
}

TEST(ReplicaReads, ReplicasThatAreCutOffOnlyFromEachOtherGoOn) {
  World world({});
  world.run_for(2s);
  world.link().divert = [&](const SharedBytes& file) { world.deliver(file, "o5"); };
  world.network.faults.cut = {{"o1", "o2"}, {"o2", "o3"}, {"o3", "o1"}};
  EXPECT_EQ(why_unreadable(world), "");
  EXPECT_TRUE(world.catches_up());
}

TEST(ReplicaReads, TwoThatHavePassedThePointOnAClonesHistoryDoNotShowIt) {
  World world({});
  world.run_for(2s);
  world.plant().idle = true;
  world.run_for(1s);
  const std::vector<SpanPtr> shared = world.plant().history();
  const fake::Disk::Image old_disk = world.machine("o2").disk.image();

  // A read shows what only o1 and o2 have, and then o2 goes back to its old disk.
  world.network.isolate("o3");
  world.link().divert = [&](const SharedBytes& file) { world.deliver(file, "o1"); };
  world.plant().idle = false;
  world.run_for(500ms);
  world.plant().stop();
  world.run_for(1s);
  const Position shown = world.read_on("o1").value().snapshot->position();
  world.network.isolate("o1");
  world.restart_from("o2", old_disk);
  world.run_for(1s);

  world.network.faults.cut.clear();
  world.network.isolate("o1");
  world.link().divert = [&](const SharedBytes& file) { world.deliver(file, "o3"); };
  world.start_plant("s01", shared);
  world.run_for(World::kReadTimeout + 200ms);

  for (const char* name : {"o2", "o3"}) {
    ASSERT_GT(world.office(name).replica("s01")->store().position(), shown);
  }
  for (const char* name : {"o2", "o3"}) {
    EXPECT_EQ(world.office(name).replica("s01")->report().state, ReplicaState::diverged);
    EXPECT_THAT(message_of(world.read_on(name).status()), HasSubstr("another history"));
  }
}

TEST(ReplicaReads, ReplicasFillEachOthersHoles) {
  World world({});
  world.run_for(2s);
  world.network.isolate("o3");
  world.link().divert = [&](const SharedBytes& file) { world.deliver(file, "o1"); };
  world.run_for(60s);
  world.plant().stop();
  world.network.faults.cut.clear();
  world.run_for(3s);
  EXPECT_EQ(world.office("o3").replica("s01")->store().applied(),
            world.office("o1").replica("s01")->store().applied());
}

TEST(ReplicaReads, AnOldDiskDoesNotJoinAStaleReplicaInAMajority) {
  World world({});
  world.run_for(2s);
  const fake::Disk::Image backup = world.machine("o2").disk.image();
  world.network.isolate("o3");
  world.link().divert = [&](const SharedBytes& file) { world.deliver(file, "o1"); };
  world.run_for(3s);
  world.plant().stop();
  const Position seen = world.read_on("o1").value().snapshot->position();

  world.network.faults.cut.clear();
  world.network.isolate("o1");
  world.restart_from("o2", backup);
  world.run_for(7s);
  EXPECT_FALSE(world.read_on("o2").ok());
  EXPECT_FALSE(world.read_on("o3").ok());
  EXPECT_THAT(world.alarm_codes(), Contains("chain_unreadable"));

  world.network.faults.cut.clear();
  ASSERT_TRUE(world.eventually([&] { return world.open_replicas() == 3; }));
  EXPECT_GE(world.read_on("o2").value().snapshot->position(), seen);
}

TEST(ReplicaReads, AChainOpensWhileTwoOtherNodesAreDead) {
  World world({.sources = {"s01", "s02"}});
  world.run_for(3s);
  world.crash("o1");
  world.crash("o2");
  world.restart("o4");
  ASSERT_TRUE(world.eventually([&] { return world.read_on("o4", "s02").ok(); }, 2s));
  EXPECT_TRUE(world.catches_up("s02"));
}

TEST(ReplicaReads, SmallOfficesKeepWhatReplicasTheyCan) {
  for (const size_t nodes : {1, 3}) {
    World world({.nodes = nodes});
    world.run_for(2s);
    EXPECT_EQ(world.replicas().size(), nodes);
    EXPECT_TRUE(world.catches_up());
  }
}

// Each round ends with every replica open, so that one disk at a time is old.
void strike(World& world, std::map<NodeName, fake::Disk::Image>& backups) {
  fake::Scheduler& dice = world.scheduler;
  const std::vector<NodeName> up = world.up();
  const NodeName& victim = up[dice.below(up.size())];
  const NodeName& other = up[dice.below(up.size())];
  switch (dice.below(6)) {
    case 0:
      return world.restart(victim);
    case 1:
      world.network.isolate(other);
      world.run_for(dice.between(0s, 2s));
      world.network.faults.cut.clear();
      world.network.isolate(up[dice.below(up.size())]);
      return world.restart_from(victim, backups[victim]);
    case 2:
      return world.machine(victim).pause_for(dice.between(0s, 8s));
    case 3:
      return world.network.isolate(victim);
    case 4:
      world.network.faults.cut.emplace(victim, other);
      return;
    default:
      backups[victim] = world.machine(victim).disk.image();
  }
}

class Storm : public testing::TestWithParam<uint64_t> {};

// World checks each read against all that ended before it. Long-silent nodes lose their chains, so
// moves happen among the faults.
TEST_P(Storm, NoReadGoesBackward) {
  World world({.seed = GetParam(), .nodes = 4, .office = {.replace_after = 5s}});
  world.network.faults.loss = 0.01;
  world.network.faults.reordering = 0.02;
  world.network.faults.duplication = 0.01;
  world.link().loss = 0.01;
  size_t answered = 0;
  const auto read_for = [&](Duration length) {
    for (Duration passed{}; passed < length; passed += 50ms) {
      const std::vector<NodeName> up = world.up();
      world.begin_read(up[world.scheduler.below(up.size())], "s01",
                       [&](const auto& pinned) { answered += pinned.ok() ? 1 : 0; });
      world.run_for(50ms);
    }
  };
  std::map<NodeName, fake::Disk::Image> backups;
  for (int round = 0; round < 8; ++round) {
    strike(world, backups);
    read_for(world.scheduler.between(1s, 8s));
    world.network.faults.cut.clear();
    read_for(8s);
    ASSERT_TRUE(world.eventually([&] { return world.open_replicas() == 3; }));
  }
  EXPECT_GT(answered, 500);
  EXPECT_TRUE(world.catches_up());
}

// The replica that is furthest ahead comes and goes.
TEST_P(Storm, NoReadGoesBackwardAmongFullDisks) {
  World world({.seed = GetParam()});
  ASSERT_TRUE(world.eventually([&] { return world.open_replicas() == 3; }));
  world.network.faults.loss = 0.01;
  fake::Scheduler& dice = world.scheduler;
  const auto any = [&] { return fmt::format("o{}", 1 + dice.below(3)); };
  const auto unbounded = world.machine("o1").disk.faults.capacity_bytes;
  size_t answered = 0;
  for (int round = 0; round < 30; ++round) {
    world.machine(any()).disk.faults.capacity_bytes = dice.below(3) == 0 ? unbounded : 1;
    world.network.faults.cut.clear();
    if (dice.below(2) == 0) world.network.isolate(any());
    for (uint64_t reads = dice.below(30); reads > 0; --reads) {
      world.begin_read(any(), "s01", [&](const auto& pinned) { answered += pinned.ok() ? 1 : 0; });
      world.run_for(100ms);
    }
  }
  world.run_for(World::kReadTimeout);
  EXPECT_GT(answered, 20);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Storm, testing::Range<uint64_t>(1, 7));

}  // namespace
}  // namespace weir::office
