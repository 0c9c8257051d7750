#include "office/test_world.h"

namespace weir::office {
namespace {

using testing::Contains;
using testing::Field;

bool takes_a_file(World& world, const NodeName& node) {
  const auto receipt = world.outcome_of<Result<Receipt>>(
      [&](const auto& done) { world.office(node).take_file(world.link().sent.back(), done); });
  return receipt.ok() && !receipt->cut_off;
}

TEST(PathWatch, ANodeWhoseLargePacketsAreLostTurnsTheDiodeAwayWithinASecond) {
  World world({});
  world.run_for(5s);
  world.network.faults.narrow = {"o1"};
  world.run_for(1100ms);
  EXPECT_FALSE(takes_a_file(world, "o1"));
  EXPECT_TRUE(takes_a_file(world, "o2"));
  world.network.faults.narrow = {};
  world.run_for(3s);
  EXPECT_TRUE(takes_a_file(world, "o1"));
}

TEST(PathWatch, DeadPeersTurnNoDiodeAwayAndAreNoBadPath) {
  World world({});
  world.run_for(5s);
  for (const char* node : {"o4", "o5", "o6"}) world.crash(node);
  EXPECT_FALSE(world.eventually([&] { return !takes_a_file(world, "o1"); }, 15s));
  EXPECT_THAT(world.office("o1").overview().alarms,
              testing::Not(Contains(Field(&Alarm::code, "office_path_bad"))));
}

TEST(PathWatch, OneCutPathIsNamedOnEveryNode) {
  World world({});
  world.run_for(5s);
  world.network.faults.cut = {{"o1", "o2"}, {"o2", "o1"}};
  world.run_for(12s);
  for (const NodeName& node : world.up()) {
    EXPECT_THAT(world.office(node).overview().alarms,
                Contains(Field(&Alarm::code, "office_path_bad")))
        << node;
  }
}

}  // namespace
}  // namespace weir::office
