// Commands, while nodes fail.
#include "office/test_world.h"

namespace weir::office {
namespace {

using testing::Contains;
using testing::Field;
using testing::HasSubstr;

Status revoke(World& world, const std::string& token = "bob") {
  return world.run("token", {{"name", token}}).status();
}

bool takes_a_revocation(World& world, const std::string& token = "bob") {
  return world.eventually([&] { return revoke(world, token).ok(); }, 5s);
}

void expect_all_to_confirm(World& world, const std::string& revoked) {
  for (const NodeName& node : world.up()) {
    EXPECT_EQ(world.confirm_on(node), ok()) << node;
    EXPECT_TRUE(world.office(node).directory().tokens.contains(revoked)) << node;
  }
}

const board::Nodes& keepers(World& world) {
  return world.any().board().node().latest()->keepers().present;
}

TEST(DirectoryClerk, CommandsGoOnWhicheverTwoOfSixDie) {
  for (int one = 1; one <= 6; ++one) {
    for (int other = one + 1; other <= 6; ++other) {
      SCOPED_TRACE(fmt::format("o{} and o{}", one, other));
      World world({.sources = {}});
      world.run_for(3s);
      for (const int node : {one, other}) world.crash(fmt::format("o{}", node));
      EXPECT_EQ(revoke(world), ok());
      expect_all_to_confirm(world, "bob");
    }
  }
}

TEST(DirectoryClerk, ARevocationOutlastsAPowerCutWithOneNodeDeadAndOneOnAnOldDisk) {
  for (int dead = 1; dead <= 6; ++dead) {
    const NodeName old = fmt::format("o{}", dead % 6 + 1);
    SCOPED_TRACE(old);
    World world({.sources = {}});
    world.run_for(3s);
    const fake::Disk::Image old_disk = world.machine(old).disk.image();
    ASSERT_EQ(revoke(world), ok());
    std::vector<NodeName> nodes = world.up();
    for (const NodeName& node : nodes) world.crash(node);
    world.machine(old).disk.restore(old_disk);
    std::erase(nodes, fmt::format("o{}", dead));
    for (const NodeName& node : nodes) world.start(node);
    EXPECT_TRUE(takes_a_revocation(world, "eve"));
    expect_all_to_confirm(world, "bob");
  }
}

TEST(DirectoryClerk, CommandsGoOnWhenARackOfNineNodesDies) {
  std::map<NodeName, std::string> zones;
  for (int node = 0; node < 9; ++node)
    zones[fmt::format("o{}", node + 1)] = fmt::format("rack{}", node / 3);
  for (const char* rack : {"rack0", "rack1", "rack2"}) {
    World world({.nodes = 9, .sources = {}, .zones = zones});
    world.run_for(5s);
    for (const auto& [node, zone] : zones) {
      if (zone == rack) world.crash(node);
    }
    EXPECT_EQ(revoke(world), ok()) << rack;
    expect_all_to_confirm(world, "bob");
  }
}

TEST(DirectoryClerk, CommandsGoOnWhenAKeeperIsDrainedJustAsAnotherDies) {
  for (const char* drained : {"o1", "o2", "o3"}) {
    World world({.sources = {}});
    world.run_for(5s);
    const NodeName clerk = world.any().overview().leader;
    world.office(clerk).run({"drain-node", {{"node", drained}}}, [](const auto&) {});
    const auto is_changing = [&] {
      return world.office(clerk).board().node().latest()->keepers().is_joint();
    };
    world.scheduler.run_until(is_changing, 10s);
    ASSERT_TRUE(is_changing());
    world.crash(clerk == drained ? "o6" : clerk);
    EXPECT_TRUE(takes_a_revocation(world)) << drained;
  }
}

TEST(DirectoryClerk, ADrainedNodeIsCalledSoOnlyOnceItIsNoKeeper) {
  World world({.nodes = 3, .sources = {}});
  world.run_for(5s);
  const Peer added = World::peer("o4");
  ASSERT_EQ(world
                .run("replace-node",
                     {{"old", "o1"}, {"node", "o4"}, {"peer_url", added.url}, {"http", added.http}})
                .status(),
            ok());
  const auto state = [&] { return world.office("o2").overview().nodes.front().state; };
  world.run_for(15s);
  EXPECT_EQ(state(), keepers(world).contains("o1") ? "draining" : "drained");
  world.start("o4");
  ASSERT_TRUE(world.eventually([&] { return state() == "drained" && keepers(world).size() == 3; }));
  EXPECT_EQ(keepers(world), (board::Nodes{"o2", "o3", "o4"}));
}

TEST(DirectoryClerk, AClerkWhoseDiskHangsLeavesCommandsToAnother) {
  World world({});
  world.run_for(5s);
  const NodeName clerk = world.any().overview().leader;
  for (const char* lane : {"office-directory", "office-disk-watch"})
    world.machine(clerk).block(lane, 1h);
  world.run_for(7s);
  EXPECT_NE(world.any().overview().leader, clerk);
  EXPECT_EQ(world.run("drain-node", {{"node", clerk}}).status(), ok());
}

// A keeper that was cut off has claimed a higher term, which the clerk learns from its next vote.
TEST(DirectoryClerk, TheFirstCommandAfterAKeeperHasReturnedSucceedsOnce) {
  for (const size_t nodes : {3, 6}) {
    for (size_t node = 1; node <= nodes; ++node) {
      World world({.nodes = nodes, .sources = {}});
      world.run_for(3s);
      world.network.isolate(fmt::format("o{}", node));
      world.run_for(3s);
      world.network.faults.cut.clear();
      EXPECT_EQ(revoke(world), ok()) << node << " of " << nodes;
      EXPECT_EQ(std::ranges::count(world.any().office_audit(), "token", &AuditEvent::action), 1);
    }
  }
}

// Each clerk proposes a directory with an origin of its own.
TEST(DirectoryClerk, AnOfficeThatSeveralClerksTriedToFoundTakesCommandsAfterARestart) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    World world({.seed = seed, .nodes = 3, .sources = {}});
    const auto leads = [&](const NodeName& node) {
      return world.office(node).board().node().latest()->is_founded() &&
             world.office(node).board().node().state().is_clerk;
    };
    const std::vector<NodeName> nodes = world.up();
    world.scheduler.run_until([&] { return std::ranges::any_of(nodes, leads); }, 10s);
    const auto first = std::ranges::find_if(nodes, leads);
    ASSERT_NE(first, nodes.end());
    world.network.isolate(*first);
    world.run_for(4s);
    world.network.faults.cut.clear();
    world.run_for(4s);
    for (const NodeName& node : nodes) world.restart(node);
    EXPECT_TRUE(takes_a_revocation(world)) << seed;
    expect_all_to_confirm(world, "bob");
  }
}

TEST(DirectoryClerk, ANewOfficeHasLostNoQuorum) {
  for (uint64_t seed = 300; seed < 400; ++seed) {
    World world({.seed = seed, .nodes = 8, .sources = {}});
    world.run_for(1s);
    ASSERT_GT(world.any().directory().version, 0) << seed;
    EXPECT_EQ(world.any().board().node().latest()->roster->doubted, board::Term{}) << seed;
  }
}

TEST(DirectoryClerk, ASeatPassesFromADeadNodeSoThatNoRestoreWaitsForIt) {
  World world({.sources = {}});
  world.run_for(3s);
  world.crash("o2");
  EXPECT_TRUE(world.eventually([&] { return !world.any().directory().seat_of("o2"); }, 15s));
  EXPECT_EQ(world.any().directory().first_keepers().size(), 3);
}

TEST(DirectoryClerk, TwoOfSixGoOnOnlyByAnOverrideWhichIsAuditedAndTheRestRejoin) {
  World world({.sources = {}});
  world.run_for(3s);
  EXPECT_THAT(message_of(world.office("o1").open_directory_gate("ada").status()),
              HasSubstr("does not wait"));
  const std::vector<NodeName> dead{"o1", "o2", "o3", "o4"};
  for (const NodeName& node : dead) world.crash(node);
  world.run_for(30s);
  EXPECT_THAT(message_of(revoke(world)), HasSubstr("no clerk"));
  EXPECT_THAT(world.office("o5").own_alarms(),
              Contains(testing::Pair("", Field(&Alarm::code, "directory_waiting"))));
  ASSERT_EQ(world.office("o5").open_directory_gate("ada").status(), ok());
  // The four could be restored without it.
  EXPECT_THAT(message_of(revoke(world)), HasSubstr("is in force, but too few machines"));
  expect_all_to_confirm(world, "bob");
  for (const char* action : {"override", "quorum lost"})
    EXPECT_EQ(std::ranges::count(world.any().office_audit(), action, &AuditEvent::action), 1);

  for (const NodeName& node : dead) world.start(node);
  EXPECT_TRUE(world.eventually([&] { return keepers(world).size() == 6; }));
  expect_all_to_confirm(world, "bob");
}

}  // namespace
}  // namespace weir::office
