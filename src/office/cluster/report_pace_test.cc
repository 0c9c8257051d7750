#include "office/cluster/report_pace.h"

#include "office/test_world.h"

namespace weir::office {
namespace {

using testing::ElementsAre;

// Node o03, which holds s01 with o04 and o05. Its files land on o02.
struct PacedNode {
  explicit PacedNode(size_t nodes) {
    std::vector<Peer> peers(nodes);
    for (size_t node = 0; node < nodes; ++node) peers[node].name = fmt::format("o{:02}", node);
    directory = seed_directory(peers, {{"s01", {}, {"o03", "o04", "o05"}}});
    for (const Peer& peer : peers) hear(peer.name, {});
    for (const char* node : {"o03", "o04", "o05"}) hear(node, report);
    hear("o02", {.landing = {"s01"}});
    reports_in_eight_ticks();
  }

  void hear(const NodeName& node, NodeReport theirs) {
    theirs.sequence = ++heard;
    roster.record(node, std::move(theirs));
  }

  // To o00, o01, o02 and o04.
  std::vector<size_t> reports_in_eight_ticks() {
    std::map<NodeName, size_t> sent;
    for (int tick = 0; tick < 8; ++tick) {
      ++report.sequence;
      ++report.replicas.at("s01").position.value;
      for (const NodeName& node : pace.due_for(report, false, "o03", directory, roster))
        ++sent[node];
    }
    return {sent["o00"], sent["o01"], sent["o02"], sent["o04"]};
  }

  Directory directory;
  Roster roster{0s};
  ReportPace pace;
  NodeReport report{.replicas = {{"s01", {.state = ReplicaState::open}}}};
  uint64_t heard = 0;
};

TEST(ReportPace, ACalmNodeReportsSeldomAndItsNewsAtOnce) {
  PacedNode node(6);
  EXPECT_THAT(node.reports_in_eight_ticks(), ElementsAre(1, 1, 2, 2));
  node.report.alarms.push_back({"disk_filling"});
  EXPECT_THAT(node.reports_in_eight_ticks(), ElementsAre(5, 5, 5, 5));
  EXPECT_THAT(node.reports_in_eight_ticks(), ElementsAre(1, 1, 2, 2));
  node.hear("o00", {.boot = 2});
  EXPECT_THAT(node.reports_in_eight_ticks(), ElementsAre(5, 5, 5, 5));
}

TEST(ReportPace, ANodeWithClientsHearsOfAFrozenReplicaSooner) {
  PacedNode node(6);
  node.hear("o01", {.has_clients = true});
  EXPECT_THAT(node.reports_in_eight_ticks(), ElementsAre(1, 8, 2, 2));
  EXPECT_EQ(node.pace.interval_max(node.directory), 800ms);
  node.report.has_clients = true;
  node.reports_in_eight_ticks();
  EXPECT_EQ(node.pace.interval_max(node.directory), 100ms);
}

TEST(ReportPace, ALargeOfficeHurriesOnlyTheReportsThatSteerWork) {
  PacedNode node(12);
  NodeReport behind = node.report;
  behind.replicas.at("s01").chain.gaps.emplace_back();
  node.hear("o05", behind);
  EXPECT_THAT(node.reports_in_eight_ticks(), ElementsAre(2, 2, 8, 8));
  node.hear("o05", node.report);
  EXPECT_THAT(node.reports_in_eight_ticks(), ElementsAre(1, 1, 2, 2));
  node.report.replicas.at("s01").leans_on_peers = true;
  EXPECT_THAT(node.reports_in_eight_ticks(), ElementsAre(2, 2, 8, 8));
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
