// What a statement learns at the barrier: every source, and every revocation that has ended.
#include "office/test_world.h"

namespace weir::office {
namespace {

using testing::Contains;
using testing::HasSubstr;

const std::map<std::string, std::string> kNewSource{{"source", "s09"},
                                                    {"key", World::key_of("s09")}};
const std::pair<std::string, std::string> kAdded{"node", "o7"};
const std::pair<std::string, std::string> kAddedUrl{"peer_url", World::peer("o7").url};
const std::pair<std::string, std::string> kAddedHttp{"http", World::peer("o7").http};

// How many sources a statement on that node would read.
Result<size_t> sources_on(World& world, const NodeName& node) {
  WEIR_TRY(world.confirm_on(node));
  return world.office(node).locate().size();
}

TEST(Confirm, ANodeThatMissedAnEnrolmentAnswersOnlyOnceItKnows) {
  World world({});
  world.run_for(3s);
  world.network.isolate("o4");
  world.run_for(4s);
  ASSERT_EQ(world.run("enrol", kNewSource).status(), ok());
  world.start_plant("s09");
  world.run_for(1s);
  ASSERT_TRUE(world.catches_up("s09"));
  EXPECT_THAT(message_of(sources_on(world, "o4").status()), HasSubstr("it reaches 1"));
  world.network.faults.cut.clear();
  EXPECT_EQ(sources_on(world, "o4").value(), 2);
}

TEST(Confirm, NorDoesItGetAWrongListFromAnotherThatIsBackOnAnOldDisk) {
  World world({});
  world.run_for(3s);
  const fake::Disk::Image old_disk = world.machine("o5").disk.image();
  world.network.isolate("o4");
  world.run_for(4s);
  ASSERT_EQ(world.run("enrol", kNewSource).status(), ok());
  world.run_for(1s);
  world.network.isolate("o5");
  world.network.faults.cut.erase({"o5", "o4"});
  world.network.faults.cut.erase({"o4", "o5"});
  world.restart_from("o5", old_disk);
  EXPECT_THAT(message_of(sources_on(world, "o4").status()), HasSubstr("it reaches 2"));
}

TEST(Confirm, ANewNodeAnswersOnlyOnceItIsAdded) {
  World world({});
  world.run_for(3s);
  ASSERT_EQ(world.run("enrol", kNewSource).status(), ok());
  world.start("o7");
  EXPECT_THAT(message_of(sources_on(world, "o7").status()), HasSubstr("weir node add"));
  EXPECT_THAT(world.office("o7").locate(), testing::IsEmpty());
  ASSERT_EQ(world.run("add-node", {kAdded, kAddedUrl, kAddedHttp}).status(), ok());
  EXPECT_EQ(sources_on(world, "o7").value(), 2);
}

void split(World& world, const std::vector<NodeName>& apart) {
  for (const NodeName& one : apart) {
    for (const NodeName& other : world.up()) {
      if (std::ranges::count(apart, other) > 0) continue;
      world.network.faults.cut.emplace(one, other);
      world.network.faults.cut.emplace(other, one);
    }
  }
}

Status revoke_on(World& world, const NodeName& node) {
  return world
      .outcome_of<Result<std::string>>([&](const auto& done) {
        world.office(node).run({.verb = "token", .arguments = {{"name", "bob"}}}, done);
      })
      .status();
}

TEST(Confirm, MostKeepersAreEnoughAndTheDeadCostLittleTime) {
  for (const auto& dead : {std::vector{"o1", "o2"}, {"o4", "o5"}, {"o1", "o6"}}) {
    World world({});
    world.run_for(3s);
    for (const char* node : dead) world.crash(node);
    const Duration began = world.scheduler.now();
    EXPECT_EQ(sources_on(world, "o3").value(), 1);
    EXPECT_LT(world.scheduler.now() - began, 22ms);
  }
}

// Every way to part six nodes in two.
TEST(Confirm, InNoSplitDoesANodeAnswerWithoutARevocationThatHasSucceeded) {
  size_t splits_revoked = 0;
  for (unsigned mask = 1; mask < 63; ++mask) {
    World world({.sources = {}});
    world.run_for(3s);
    std::vector<NodeName> apart;
    for (unsigned node = 0; node < 6; ++node) {
      if ((mask >> node & 1U) != 0) apart.push_back(fmt::format("o{}", node + 1));
    }
    split(world, apart);
    world.run_for(5s);
    if (!revoke_on(world, apart.front()).ok()) continue;
    ++splits_revoked;
    EXPECT_GE(apart.size(), 4);
    for (const NodeName& node : world.up()) {
      EXPECT_EQ(sources_on(world, node).ok(), world.office(node).directory().tokens.contains("bob"))
          << node << " in split " << mask;
    }
  }
  EXPECT_EQ(splits_revoked, 15 + 6);
}

TEST(Confirm, NeitherHalfOfAnEvenSplitAnswersOrRevokesUntilItHeals) {
  World world({});
  world.run_for(3s);
  split(world, {"o1", "o2", "o3"});
  world.run_for(15s);
  for (const char* node : {"o1", "o4"}) {
    EXPECT_FALSE(revoke_on(world, node).ok());
    EXPECT_FALSE(sources_on(world, node).ok());
  }
  world.network.faults.cut.clear();
  world.run_for(2s);
  EXPECT_EQ(revoke_on(world, "o1"), ok());
}

TEST(Confirm, AKeeperBackOnAnOldDiskMakesNoQuorumWithThoseThatMissedTheRevocation) {
  World world({});
  world.run_for(3s);
  const fake::Disk::Image old_disk = world.machine("o2").disk.image();
  split(world, {"o5", "o6"});
  world.run_for(5s);
  ASSERT_EQ(revoke_on(world, "o1"), ok());
  world.crash("o2");
  world.network.faults.cut.clear();
  for (const char* node : {"o1", "o3", "o4"}) world.network.isolate(node);
  world.restart_from("o2", old_disk);
  world.run_for(12s);
  for (const char* node : {"o2", "o5", "o6"}) EXPECT_FALSE(sources_on(world, node).ok()) << node;
  ASSERT_EQ(world.office("o2").open_directory_gate("ada").status(), ok());
  EXPECT_EQ(sources_on(world, "o5").status(), ok());
}

TEST(Confirm, NodesThatMissedTheOfficesGrowthDoNotAnswerWithoutALaterRevocation) {
  World world({.nodes = 5});
  world.run_for(3s);
  world.start("o7");
  split(world, {"o4", "o5"});
  world.run_for(5s);
  const auto add = [&](const auto& done) {
    world.office("o1").run({"add-node", {kAdded, kAddedUrl, kAddedHttp}}, done);
  };
  ASSERT_EQ(world.outcome_of<Result<std::string>>(add).status(), ok());
  world.run_for(15s);
  // With o3 they are three of the five that they know.
  world.network.faults.cut.clear();
  split(world, {"o3", "o4", "o5"});
  world.run_for(5s);
  ASSERT_EQ(revoke_on(world, "o1"), ok());
  for (const char* node : {"o3", "o4", "o5"}) EXPECT_FALSE(sources_on(world, node).ok()) << node;
}

TEST(Confirm, StatementsThatOverlapShareARound) {
  World world({});
  world.run_for(3s);
  std::vector<Duration> took;
  const Duration began = world.scheduler.now();
  world.machine("o6").post([&] {
    for (int statement = 0; statement < 50; ++statement) {
      world.office("o6").confirm([&](const Result<board::BoardPtr>& board) {
        if (board.ok()) took.push_back(world.scheduler.now() - began);
      });
    }
  });
  world.run_for(1s);
  ASSERT_EQ(took.size(), 50);
  EXPECT_EQ(took[1], took[49]);
}

TEST(Confirm, AnOfficeOfThreeAnswersWhileADeadNodesHeirIsNotYetUp) {
  World world({.nodes = 3});
  world.run_for(3s);
  world.crash("o3");
  ASSERT_EQ(world.run("replace-node", {{"old", "o3"}, kAdded, kAddedUrl, kAddedHttp}).status(),
            ok());
  world.run_for(1s);
  ASSERT_TRUE(world.read().ok());
  EXPECT_EQ(sources_on(world, "o1").status(), ok());
}

TEST(Confirm, AnOfficeOfFourThatHasHealedOutlivesAnotherNode) {
  World world({.nodes = 4, .office = {.replace_after = 5s}});
  world.run_for(3s);
  world.crash("o3");
  world.run_for(30s);
  world.crash("o2");
  ASSERT_TRUE(world.read().ok());
  EXPECT_EQ(sources_on(world, "o1").status(), ok());
}

TEST(Confirm, ASourceEnrolledOnFullDisksIsKnownToAllOrNone) {
  World world({});
  world.run_for(3s);
  const auto set_failing = [&](bool is_failing) {
    for (const char* node : {"o3", "o4", "o5", "o6"})
      world.machine(node).disk.faults.full_under = is_failing ? "/data/" : "";
  };
  set_failing(true);
  world.run("enrol", kNewSource).IgnoreError();
  world.start_plant("s09");
  world.run_for(5s);
  // It is unknown to all, or to none.
  const bool is_known = world.any().directory().sources.contains("s09");
  for (const NodeName& node : world.up())
    EXPECT_EQ(sources_on(world, node).value(), is_known ? 2 : 1) << node;
  set_failing(false);
  ASSERT_TRUE(world.eventually([&] {
    return world.any().directory().sources.contains("s09") || world.run("enrol", kNewSource).ok();
  }));
  EXPECT_TRUE(world.catches_up("s09"));
}

TEST(Confirm, ARevocationThatMetAFullDiskIsSavedOnceThereIsRoom) {
  World world({});
  world.run_for(3s);
  world.machine("o6").disk.faults.capacity_bytes = 0;
  ASSERT_EQ(world.run("token", {{"name", "bob"}}).status(), ok());
  world.machine("o6").disk.faults = {};
  world.run_for(3s);
  world.network.isolate("o6");
  world.restart("o6");
  EXPECT_TRUE(world.office("o6").directory().tokens.contains("bob"));
}

TEST(Confirm, AnOfficeOfSixThatLosesNodesOneByOneGoesOnWithThree) {
  World world({.office = {.replace_after = 5s}});
  for (const char* node : {"o4", "o5", "o6"}) {
    world.run_for(12s);
    world.crash(node);
  }
  world.run_for(5s);
  EXPECT_EQ(sources_on(world, "o1").status(), ok());
  EXPECT_EQ(world.run("enrol", kNewSource).status(), ok());
  EXPECT_EQ(revoke_on(world, "o1"), ok());
}

TEST(Confirm, EveryNodeAnswersAgainAfterAllHaveRestarted) {
  for (const size_t nodes : {1, 3, 4, 6}) {
    World world({.nodes = nodes});
    world.run_for(3s);
    for (const NodeName& node : world.up()) world.restart(node);
    for (const NodeName& node : world.up()) EXPECT_EQ(sources_on(world, node).value(), 1);
  }
}

TEST(Confirm, AtTheFirstStartAMissingFounderStopsQueriesUntilAnOverride) {
  World world({});
  world.crash("o3");
  world.run_for(15s);
  EXPECT_FALSE(sources_on(world, "o4").ok());
  EXPECT_THAT(world.office("o1").own_alarms(),
              Contains(testing::Pair("", testing::Field(&Alarm::action, HasSubstr("no query")))));
  ASSERT_EQ(world.office("o1").open_directory_gate("ada").status(), ok());
  world.run_for(5s);
  EXPECT_EQ(sources_on(world, "o4").status(), ok());
}

TEST(Confirm, AStatementThatWaitedWhileATokenWasRevokedIsRefused) {
  World world({});
  world.run_for(3s);
  world.network.isolate("o4");
  ASSERT_EQ(world.run("token", {{"name", "bob"}}).status(), ok());
  world.run_for(1s);
  world.network.faults.cut.clear();
  EXPECT_THAT(message_of(sources_on(world, "o4").status()), HasSubstr("token was revoked"));
  EXPECT_EQ(sources_on(world, "o4").value(), 1);
}

TEST(Confirm, TwoOfThreeThatHaveRestartedNameTheKeepersAndGoOnByOneOverride) {
  World world({.nodes = 3});
  world.run_for(3s);
  for (const char* node : {"o1", "o2", "o3"}) world.crash(node);
  for (const char* node : {"o1", "o3"}) world.start(node);
  world.run_for(12s);
  EXPECT_THAT(
      world.office("o3").own_alarms(),
      Contains(testing::Pair("", testing::Field(&Alarm::message, HasSubstr("o1, o2, o3")))));
  ASSERT_EQ(world.office("o1").open_directory_gate("ada").status(), ok());
  EXPECT_TRUE(world.eventually([&] { return world.run("token", {{"name", "bob"}}).ok(); }));
}

}  // namespace
}  // namespace weir::office
