#include <gtest/gtest.h>

#include "office/test_world.h"

namespace weir::office {
namespace {

// The link returns for one catch-up time. Its first half lands on o5, and its second on `second`.
bool heals_if_the_rest_lands_on(const NodeName& second) {
  World world({});
  world.plant().rows_per_tick = 100;
  world.link().loss = 1;
  world.run_for(kSmallBudget.outage);
  const Position written = world.plant().store().position();
  const size_t first = world.link().sent.size();
  world.run_for(kSmallBudget.catch_up);
  const std::vector<SharedBytes> files(world.link().sent.begin() + first, world.link().sent.end());
  for (size_t file = 0; file < files.size(); ++file) {
    if (file == files.size() / 2) {
      world.kill("o5");
      if (second == "o5") world.start("o5");
      world.run_for(5s);
    }
    world.deliver(files[file], file < files.size() / 2 ? "o5" : second);
    world.run_for(50ms);
  }
  if (second != "o5") world.start("o5");
  world.run_for(20s);
  return world.chain().applied >= written;
}

TEST(HandOver, PacketsThatTwoNodesHaveBegunToSolveAddUp) {
  ASSERT_TRUE(heals_if_the_rest_lands_on("o5"));
  EXPECT_TRUE(heals_if_the_rest_lands_on("o6"));
}

}  // namespace
}  // namespace weir::office
