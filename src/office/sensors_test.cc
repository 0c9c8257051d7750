// The sensor catalog in the directory, while nodes are cut off.
#include "office/test_world.h"

namespace weir::office {
namespace {

using testing::HasSubstr;

OfficeCommand import_after(const std::vector<SensorRule>& before, Duration hold) {
  return {.verb = "sensors",
          .actor = "ada",
          .sensors = {
              change_between({before}, {std::vector<SensorRule>{{"", "*", {.hold = hold}}}}).edit}};
}

Status run(World& world, const NodeName& node, const OfficeCommand& command) {
  return world
      .outcome_of<Result<std::string>>(
          [&](const auto& done) { world.office(node).run(command, done); })
      .status();
}

// As a statement finds it.
Result<SensorsVersion> version_at(World& world, const NodeName& node) {
  WEIR_TRY(world.outcome_of<Status>([&](const auto& done) {
    world.machine(node).post([&world, node, done] { world.office(node).confirm_sources(done); });
  }));
  return world.office(node).locate().at(0).sensors.value();
}

void cut_off(World& world, const std::vector<NodeName>& side) {
  for (const NodeName& inside : side) {
    for (const NodeName& outside : world.up()) {
      if (std::ranges::count(side, outside) > 0) continue;
      world.network.faults.cut.insert({{inside, outside}, {outside, inside}});
    }
  }
}

std::vector<NodeName> leader_and_a_voter(World& world) {
  std::vector<NodeName> voters = world.any().directory().electorate().voters;
  std::iter_swap(voters.begin(), std::ranges::find(voters, world.any().overview().leader));
  return {voters[0], voters[1]};
}

// Two voters are a quorum, and so are the other four nodes.
TEST(Sensors, ACatalogThatOneQuorumLacksIsShownByNoOther) {
  World world({});
  world.run_for(5s);
  const std::vector<NodeName> side = leader_and_a_voter(world);
  const OfficeCommand command = import_after({}, 1h);
  cut_off(world, side);
  EXPECT_THAT(message_of(run(world, side[0], command)), HasSubstr("is recorded, but"));
  EXPECT_EQ(version_at(world, "o6").value(), kNoSensors);
  EXPECT_THAT(message_of(version_at(world, side[0]).status()), HasSubstr("a new sensor catalog"));

  world.network.faults.cut.clear();
  world.run_for(3s);
  for (const NodeName& node : world.up()) {
    EXPECT_EQ(version_at(world, node).value(), command.sensors[0].after) << node;
  }
  // Once it is settled, the two answer by themselves again.
  cut_off(world, side);
  world.run_for(5s);
  EXPECT_EQ(version_at(world, side[0]).value(), command.sensors[0].after);
  EXPECT_THAT(message_of(run(world, side[0], import_after({{"", "*", {.hold = 1h}}}, 2h))),
              HasSubstr("too few office nodes can learn of it"));
  EXPECT_EQ(version_at(world, side[0]).value(), command.sensors[0].after);
}

TEST(Sensors, ANodeThatMissedAnImportDoesNotAnswerByTheOldCatalog) {
  World world({});
  world.run_for(5s);
  cut_off(world, {"o6"});
  const OfficeCommand command = import_after({}, 1h);
  ASSERT_EQ(run(world, "o1", command), ok());
  EXPECT_FALSE(version_at(world, "o6").ok());
  world.network.faults.cut.clear();
  EXPECT_EQ(version_at(world, "o6").value(), command.sensors[0].after);
}

TEST(Sensors, AnEditOfAnEarlierVersionIsRefused) {
  World world({.nodes = 1});
  world.run_for(5s);
  ASSERT_EQ(run(world, "o1", import_after({}, 1h)), ok());
  EXPECT_THAT(message_of(run(world, "o1", import_after({}, 2h))), HasSubstr("just been imported"));
  EXPECT_EQ(world.any().directory().sensors.value.size(), 1);
}

}  // namespace
}  // namespace weir::office
