// The office has a tick that both histories share, between two gaps. No hash links it to either.
#include <gtest/gtest-spi.h>

#include "office/lineage/test_pool.h"

namespace weir::office {
namespace {

TEST(UnprovedTicks, KnownBugTheyAreCalledAThirdHistory) {
  World world({.nodes = 3, .budget = kWithoutATail});
  world.run_for(3s);
  world.link().loss = 1;
  world.run_for(40s);
  const SpanPtr tick = world.plant().history().back();
  world.run_for(200ms);
  const std::vector<SpanPtr> backup = world.plant().history();
  world.run_for(40s);
  world.plant().stop();
  world.deliver(world.link().sent.back());
  world.run_for(1s);
  for (const NodeName& node : world.up())
    world.office(node).replica("s01")->store().offer(*tick->bytes(), [](const auto&) {});
  world.run_for(3s);
  world.start_plant("s01", backup);
  world.run_for(60s);
  world.link().loss = 0;
  EXPECT_TRUE(world.reaches(ChainState::forked));
  world.run_for(15s);
  const std::string refusal = message_of(rule(world, "new-lineage"));
  const auto names_none = testing::Not(testing::HasSubstr("third-history"));
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(refusal, names_none), "third-history");
}

}  // namespace
}  // namespace weir::office
