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
  WEIR_TRY(world.confirm_on(node));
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

// The clerk is cut off with one other node, just as it has settled an import.
TEST(Sensors, NoStatementFindsTheOldCatalogAfterOneHasFoundTheNew) {
  for (Duration cut_after = 0ms; cut_after < 2ms; cut_after += 250us) {
    World world({});
    world.run_for(3s);
    const NodeName clerk = world.any().overview().leader;
    const OfficeCommand command = import_after({}, 1h);
    const auto is_settled = std::make_shared<bool>();
    world.office(clerk).run(command, [](const auto&) {});
    world.office(clerk).board().watch([is_settled](const auto& before, const auto& settled) {
      *is_settled |= before.directory != settled.directory;
    });
    world.scheduler.run_until([&] { return *is_settled; }, 5s);
    world.run_for(cut_after);
    cut_off(world, {clerk, clerk == "o1" ? "o2" : "o1"});
    bool has_found_it = false;
    for (const NodeName& node : {clerk, NodeName(clerk == "o6" ? "o5" : "o6"), NodeName("o4")}) {
      const Result<SensorsVersion> version = version_at(world, node);
      if (!version.ok()) continue;
      EXPECT_TRUE(!has_found_it || *version == command.sensors[0].after) << node;
      has_found_it |= *version == command.sensors[0].after;
    }
    world.network.faults.cut.clear();
    world.run_for(3s);
    for (const NodeName& node : world.up())
      EXPECT_EQ(version_at(world, node).value(), command.sensors[0].after) << node;
  }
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
