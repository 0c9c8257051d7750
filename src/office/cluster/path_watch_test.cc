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

TEST(PathWatch, ANodeThatIsWhollyCutOffTurnsTheDiodeAwayBeforeTheLastEchoes) {
  World world({});
  world.run_for(5s);
  for (const char* peer : {"o2", "o3", "o4", "o5", "o6"})
    world.network.faults.cut.insert({{"o1", peer}, {peer, "o1"}});
  world.run_for(1200ms);
  EXPECT_FALSE(takes_a_file(world, "o1"));
  EXPECT_TRUE(takes_a_file(world, "o2"));
  world.network.faults.cut = {};
  EXPECT_TRUE(world.eventually([&] { return takes_a_file(world, "o1"); }, 15s));
}

// It is first ahead of its peers, and behind them once the diode has turned away.
TEST(PathWatch, NoReadWaitsASecondAtAReplicaWhoseLargePacketsAreLost) {
  World world({});
  world.run_for(5s);
  const std::vector<NodeName> replicas = world.replicas();
  NodeName landing = replicas[0];
  world.link().divert = [&](const SharedBytes& file) { world.deliver(file, landing); };
  ASSERT_EQ(world.read_on(replicas[0]).status(), ok());
  world.network.faults.narrow = {replicas[0]};
  world.network.faults.narrow_bytes = 300;  // this plant's spans are small
  std::vector<Duration> waits;
  for (int read = 0; read < 50; ++read) {
    if (read == 10) landing = replicas[1];
    world.begin_visit(replicas[0], [&, began = world.scheduler.now()](const auto&) {
      waits.push_back(world.scheduler.now() - began);
    });
    world.run_for(100ms);
  }
  world.run_for(4s);
  ASSERT_EQ(waits.size(), 50U);
  EXPECT_LT(to_seconds(std::ranges::max(waits)), 0.9);
  EXPECT_EQ(world.read_on(replicas[1]).status(), ok());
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
