#include "office/cluster/report_pace.h"

#include "office/test_world.h"

namespace weir::office {
namespace {

using testing::ElementsAre;

TEST(ReportPace, ALargeOfficeHurriesOnlyTheReportsThatSteerWork) {
  std::vector<Peer> peers(12);
  for (size_t node = 0; node < peers.size(); ++node) peers[node].name = fmt::format("o{:02}", node);
  const Directory directory = seed_directory(peers, {{"s01", {}, {"o03", "o04", "o05"}}});
  Roster roster(0s);
  NodeReport report{.sequence = 2, .replicas = {{"s01", {.state = ReplicaState::open}}}};
  for (const char* node : {"o03", "o04", "o05"}) roster.record(node, report);
  roster.record("o09", {.sequence = 1, .landing = {"s01"}});
  EXPECT_THAT(due_for(report, "o03", directory, roster), ElementsAre("o09"));

  NodeReport behind = report;
  behind.sequence = 3;
  behind.replicas.at("s01").chain.gaps.emplace_back();
  roster.record("o05", behind);
  EXPECT_THAT(due_for(report, "o03", directory, roster), ElementsAre("o04", "o05", "o09"));

  report.sequence = 5;
  EXPECT_EQ(due_for(report, "o03", directory, roster).size(), 11);
}

TEST(ReportPace, ALargeOfficeHealsAnOutageAndADeadNodeAndTakesCommands) {
  World world({.nodes = 12, .sources = {"s01", "s02"}, .office = {.replace_after = 5s}});
  world.link("s02").divert = [&](const SharedBytes& file) { world.deliver(file, "o9"); };
  world.run_for(3s);
  world.link("s02").loss = 1;
  world.run_for(10s);
  world.crash(world.replicas("s02").back());
  world.link("s02").loss = 0;
  EXPECT_TRUE(world.catches_up("s02"));
  EXPECT_TRUE(world.eventually([&] { return world.open_replicas("s02") == 3; }));
  EXPECT_TRUE(
      world.eventually([&] { return std::ranges::count(world.replicas("s02"), "o9") > 0; }, 150s));
  EXPECT_EQ(world.run("token", {{"name", "bob"}}).status(), ok());
  for (const NodeName& node : world.up()) {
    EXPECT_TRUE(world.office(node).directory().tokens.contains("bob")) << node;
  }
}

}  // namespace
}  // namespace weir::office
