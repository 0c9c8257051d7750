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
      awake[source] = {.state = ReplicaState::open, .chain = {ChainState::live, 50ms}};
      awake[source].status = share("");
    }
    at_a.record("b", {.boot = 1, .sequence = 1, .landing = {"s01"}});
    times_told(48);
  }

  // Of s01 and s02.
  std::pair<size_t, size_t> times_told(int ticks, bool is_lost = false) {
    std::pair<size_t, size_t> times;
    for (int tick = 0; tick < ticks; ++tick) {
      NodeReport own{.sequence = sequence + 1,
                     .replicas = awake,
                     .follows = sequence,
                     .gone = std::exchange(gone, {})};
      parts.note(own);
      at_a.record("a", std::move(own));
      NodeReport sent{.sequence = ++sequence};
      EXPECT_EQ(parts.part_for("b", "a", directory, at_a).add_to(sent), ok());
      times.first += sent.replicas.count("s01");
      times.second += sent.replicas.count("s02");
      if (!is_lost) at_b.record("a", std::move(sent));
      parts.hear("b", boot_of_b, at_b.echo_for("a"));
    }
    return times;
  }

  Directory directory;
  std::map<std::string, ReplicaReport> awake;
  std::set<std::string> gone;
  uint64_t sequence = 0;
  uint64_t boot_of_b = 1;
  ReportParts parts;
  Roster at_a{0s};
  Roster at_b{0s};
};

TEST_F(ReportPartsTest, AReplicaIsToldOftenOnlyToThoseThatActOnItAndItsNewsToAll) {
  EXPECT_THAT(times_told(24), testing::Pair(24, 1));
  at_b.take_news();
  ++awake.at("s02").gist;
  ++awake.at("s03").lag_corrections;
  times_told(1);
  EXPECT_THAT(at_b.take_news(), testing::ElementsAre("s02", "s03"));
  awake.erase("s02");
  gone = {"s02"};
  times_told(1);
  EXPECT_EQ(at_b.replica_on("a", "s02"), nullptr);
  EXPECT_THAT(at_b.take_news(), testing::ElementsAre("s02"));
}

TEST_F(ReportPartsTest, OneThatRestsIsNotToldAtAllAndASilentOneSeldom) {
  awake.erase("s01");
  awake.at("s02").chain.state = ChainState::silent;
  times_told(24);
  EXPECT_THAT(times_told(640), testing::Pair(0, 2));
  EXPECT_TRUE(at_b.is_open("a", "s01"));
}

TEST_F(ReportPartsTest, NewsInALostReportIsToldAgainAndNothingVouchesForItMeanwhile) {
  awake.at("s02").gist = 7;
  times_told(1, true);
  awake.clear();
  at_b.tick(400ms);
  times_told(1);
  EXPECT_EQ(at_b.age_of("a"), 400ms);
  EXPECT_THAT(times_told(5), testing::Pair(1, 1));
  EXPECT_EQ(at_b.replica_on("a", "s02")->gist, 7);
  EXPECT_EQ(at_b.age_of("a"), 0s);
}

TEST_F(ReportPartsTest, ANodeThatHasRestartedTakesNoPartForTheWhole) {
  at_b = Roster(0s);
  ++boot_of_b;
  times_told(1);
  EXPECT_FALSE(at_b.is_up("a"));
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
