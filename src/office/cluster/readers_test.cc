#include "office/test_world.h"

namespace weir::office {
namespace {

using testing::Each;
using testing::Key;
using testing::Not;
using testing::Pair;

std::map<NodeName, int> times_first(const Office& office) {
  std::map<NodeName, int> counts;
  for (const SourceLocation& location : office.locate()) ++counts[location.replicas.front().node];
  return counts;
}

TEST(Readers, EachNodeAnswersForItsShareOfTheChainsUntilItDies) {
  World world({.nodes = 6, .sources = {"s01", "s02", "s03", "s04", "s05", "s06"}});
  world.run_for(5s);
  EXPECT_THAT(times_first(world.any()), Each(Pair(testing::_, 1)));

  world.crash("o2");
  world.run_for(1s);
  EXPECT_THAT(times_first(world.any()), Each(Not(Key("o2"))));
  EXPECT_EQ(times_first(world.any()).size(), 5);
}

TEST(Readers, ANodeWithClientsTurnsFromAFrozenReplicaWithinHalfASecond) {
  World world({});
  world.run_for(5s);
  const auto first_at = [&](const NodeName& node) {
    return world.office(node).locate().front().replicas.front().node;
  };
  const NodeName first = first_at("o1");
  std::vector<NodeName> others = world.up();
  for (const NodeName& replica : world.replicas()) std::erase(others, replica);
  const NodeName asked = others.back();

  world.machine(asked).post([&] { world.office(asked).confirm_sources([](const Status&) {}); });
  EXPECT_FALSE(world.eventually([&] { return first_at(asked) != first; }, 2s));
  world.machine(first).pause_for(5s);
  EXPECT_TRUE(world.eventually([&] { return first_at(asked) != first; }, 500ms));
}

}  // namespace
}  // namespace weir::office
