#include "office/test_world.h"

namespace weir::office {
namespace {

// The voter that dies is no leader, and is last heard as the seat moves.
void drain_a_voter_as_another_dies(World& world, const NodeName& drained) {
  world.run_for(5s);
  const NodeName leader = world.any().overview().leader;
  const std::vector<NodeName> voters = world.any().directory().electorate().voters;
  const NodeName doomed = *std::ranges::find_if(
      voters, [&](const NodeName& node) { return node != leader && node != drained; });
  world.office(leader).run({"drain-node", {{"node", drained}}}, [](const auto&) {});
  const auto has_moved = [&] {
    return std::ranges::none_of(voters, [&](const NodeName& node) {
      return world.office(node).directory().seat_of(drained).has_value();
    });
  };
  world.scheduler.run_until(has_moved, 10s);
  ASSERT_TRUE(has_moved());
  world.crash(doomed);
}

bool takes_a_revocation(World& world) {
  return world.eventually([&] { return world.run("token", {{"name", "bob"}}).ok(); }, 15s);
}

TEST(Seat, CommandsGoOnWhenAVoterIsDrainedJustAsAnotherDies) {
  for (const char* drained : {"o1", "o2", "o3"}) {
    World world({.sources = {}});
    drain_a_voter_as_another_dies(world, drained);
    world.run_for(5s);
    EXPECT_TRUE(takes_a_revocation(world)) << drained;
  }
}

TEST(Seat, TheFormerHolderCannotVouchForAnHeirThatHasSinceLostItsDisk) {
  World world({.sources = {}});
  drain_a_voter_as_another_dies(world, "o3");
  world.run_for(1s);
  ASSERT_TRUE(takes_a_revocation(world));
  const NodeName heir = world.any().directory().seats.at("o3");
  world.restart_from(heir, {});
  world.run_for(15s);
  EXPECT_THAT(
      world.office(heir).own_alarms(),
      testing::Contains(testing::Pair("", testing::Field(&Alarm::code, "directory_waiting"))));
}

TEST(Seat, ALeaderWhoseDiskHangsLeavesCommandsToAnother) {
  World world({});
  world.run_for(5s);
  const NodeName leader = world.any().overview().leader;
  for (const char* lane : {"office-directory", "office-disk-watch"})
    world.machine(leader).block(lane, 1h);
  world.run_for(7s);
  EXPECT_NE(world.any().overview().leader, leader);
  EXPECT_EQ(world.run("drain-node", {{"node", leader}}).status(), ok());
}

}  // namespace
}  // namespace weir::office
