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

TEST(Readers, OneSlowDiskDoesNotSlowTheReadsOfItsChain) {
  World world({});
  world.run_for(5s);
  const auto first_choice = [&] { return world.any().locate().at(0).replicas.at(0).node; };
  const auto mean_wait = [&] {
    constexpr int kReads = 100;
    Duration waited{};
    for (int read = 0; read < kReads; ++read, world.run_for(130ms)) {
      const Duration began = world.scheduler.now();
      world.read_on(first_choice()).IgnoreError();  // a query then asks the next replica
      waited += world.scheduler.now() - began;
    }
    return waited / kReads;
  };
  ASSERT_LT(mean_wait(), 20ms);
  world.machine(first_choice()).lane_delay_max = 300ms;
  world.run_for(20s);
  EXPECT_LT(mean_wait(), 20ms);
}

TEST(Readers, AReplicaThatIsBehindBothOthersSendsAQueryOnAtOnce) {
  World world({});
  world.run_for(5s);
  const NodeName first = world.any().locate().front().replicas.front().node;
  world.link().divert = [&](const SharedBytes& file) { world.deliver(file, "o6"); };
  world.machine(first).lane_delay_max = 1h;
  world.run_for(500ms);
  const Duration began = world.scheduler.now();
  EXPECT_TRUE(absl::IsUnavailable(
      world.outcome_of<Status>([&](const auto& done) { world.begin_visit(first, done); })));
  EXPECT_LT(world.scheduler.now() - began, 350ms);
}

TEST(Readers, APortThatLosesLargePacketsIsNamedAndAvoided) {
  World world({});
  world.run_for(5s);
  const auto first = [&] { return world.office("o6").locate().front().replicas.front().node; };
  const auto alarm = [&] {
    for (const auto& [subject, raised] : world.office("o6").own_alarms()) {
      if (subject.empty() && raised.code == "office_path_bad") return raised.message;
    }
    return std::string();
  };
  const NodeName sick = first();
  world.network.faults.narrow = {sick};
  world.run_for(10s);
  EXPECT_THAT(alarm(), testing::HasSubstr("reach " + sick + " and come back, but large ones"));
  EXPECT_NE(first(), sick);
  world.network.faults.narrow.clear();
  EXPECT_TRUE(world.eventually([&] { return alarm().empty(); }, 4s));
}

}  // namespace
}  // namespace weir::office
