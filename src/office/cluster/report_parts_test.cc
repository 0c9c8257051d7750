#include "office/cluster/report_parts.h"

#include "office/test_world.h"

namespace weir::office {
namespace {

std::vector<std::string> many_sources() {
  std::vector<std::string> sources(kFewReplicas * 3 / 2);
  for (size_t index = 0; index < sources.size(); ++index)
    sources[index] = fmt::format("s{:02}", index + 1);
  return sources;
}

// "a" holds many chains, and reports to "b", which takes the files of s01.
struct ReportPartsTest : testing::Test {
  ReportPartsTest() {
    for (const std::string& source : many_sources()) {
      directory.sources[source].placement.replicas = {"a"};
      own.replicas[source] = {.state = ReplicaState::open, .chain = {ChainState::live, 50ms}};
    }
    at_a.record("b", {.boot = 1, .sequence = 1, .landing = {"s01"}});
    times_told(48);
  }

  // Of s01 and s02.
  std::pair<size_t, size_t> times_told(int ticks) {
    std::pair<size_t, size_t> times;
    for (int tick = 0; tick < ticks; ++tick) {
      NodeReport sent{.sequence = ++own.sequence, .made_at = own.made_at += 100ms};
      for (auto& [source, replica] : own.replicas) replica.wall_ns = own.made_at.count();
      parts.note(own);
      EXPECT_EQ(parts.part_for("b", "a", own, directory, at_a).add_to(sent), ok());
      times.first += sent.replicas.count("s01");
      times.second += sent.replicas.count("s02");
      at_b.record("a", std::move(sent));
    }
    return times;
  }

  Directory directory;
  NodeReport own;
  ReportParts parts;
  Roster at_a{0s};
  Roster at_b{0s};
};

TEST_F(ReportPartsTest, AReplicaAtEaseIsToldSeldomAndItsTroubleAtOnce) {
  EXPECT_THAT(times_told(24), testing::Pair(6, 1));
  EXPECT_EQ(at_b.replica_on("a", "s02")->wall_ns, own.made_at.count());
  times_told(1);
  own.replicas.at("s02").chain.lag = 2s;
  times_told(4);
  EXPECT_EQ(at_b.replica_on("a", "s02")->chain.lag, 2s);
  own.replicas.erase("s02");
  times_told(1);
  EXPECT_EQ(at_b.replica_on("a", "s02"), nullptr);
}

TEST_F(ReportPartsTest, AReplicaAtWorkIsToldOftenOnlyToThoseThatActOnIt) {
  for (auto& [source, replica] : own.replicas) replica.chain.gaps.emplace_back();
  times_told(4);
  EXPECT_EQ(at_b.replica_on("a", "s02")->chain.gaps.size(), 1);
  times_told(8);
  EXPECT_THAT(times_told(24), testing::Pair(24, 1));
}

TEST_F(ReportPartsTest, ANodeThatHasRestartedTakesNoPartForTheWhole) {
  times_told(1);
  at_b = Roster(0s);
  times_told(1);
  EXPECT_FALSE(at_b.is_up("a"));
  at_a.record("b", {.boot = 2, .sequence = 1});
  times_told(1);
  EXPECT_TRUE(at_b.is_open("a", "s02"));
}

TEST(ReportParts, AnOfficeOfManyChainsHealsAnOutageAndADeadNode) {
  World world({.nodes = 4, .sources = many_sources(), .office = {.replace_after = 5s}});
  world.run_for(6s);
  world.link("s02").loss = 1;
  EXPECT_TRUE(world.reaches(ChainState::silent, "s02"));
  world.crash(world.replicas("s02").back());
  world.link("s02").loss = 0;
  for (const std::string& source : many_sources()) {
    EXPECT_TRUE(world.catches_up(source)) << source;
    EXPECT_TRUE(world.eventually([&] { return world.open_replicas(source) == 3; }, 120s)) << source;
  }
}

}  // namespace
}  // namespace weir::office
