#include "office/test_world.h"

namespace weir::office {
namespace {

TEST(DiodeTurns, ASoundNodeThatItsDiodeHasLeftSaysSoUntilTheDiodeIsBackOrHasMovedForGood) {
  World world({});
  NodeName landing = "o1";
  world.link().divert = [&](const SharedBytes& file) { world.deliver(file, landing); };
  const auto is_raised = [&] {
    return std::ranges::count(world.any().overview().alarms, "diode_turned_away", &Alarm::code) > 0;
  };
  EXPECT_FALSE(world.eventually(is_raised, 15s));
  world.link().loss = 1;  // a dead diode is another fault
  EXPECT_FALSE(world.eventually(is_raised, 18s));
  world.link().loss = 0;
  landing = "o2";
  EXPECT_TRUE(world.eventually(is_raised, 18s));
  landing = "o1";
  EXPECT_TRUE(world.eventually(std::not_fn(is_raised), 2s));
  landing = "o2";
  EXPECT_TRUE(world.eventually(is_raised, 18s));
  EXPECT_TRUE(world.eventually(std::not_fn(is_raised), 2min));
}

}  // namespace
}  // namespace weir::office
