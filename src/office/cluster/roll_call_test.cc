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
Result<size_t> sources_on(World& world, const NodeName& node, const DirectoryStates& heard = {}) {
  WEIR_TRY(world.outcome_of<Status>([&](const auto& done) {
    world.machine(node).post([&world, node, heard, done] {
      const uint64_t number = world.office(node).confirm_sources(done);
      for (int count = 0; count <= Sources::kHurriesMax; ++count) {
        world.machine(node).after(count * Sources::kHurryEvery, [=, &world] {
          world.office(node).hurry_confirmation(number, heard);
        });
      }
    });
  }));
  return world.office(node).locate().size();
}

TEST(RollCall, ANodeThatMissedAnEnrolmentAnswersOnlyOnceItKnows) {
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

TEST(RollCall, NorDoesItGetAWrongListFromAnotherThatIsBackOnAnOldDisk) {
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
  EXPECT_THAT(message_of(sources_on(world, "o4").status()), HasSubstr("it reaches 1"));
}

TEST(RollCall, ANewNodeAnswersOnlyOnceItIsAdded) {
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

TEST(RollCall, TwoVotersOrMostNodesAreEnoughAndTheDeadCostLittleTime) {
  for (const auto& dead : {std::vector{"o1", "o2"}, {"o1", "o4", "o5", "o6"}}) {
    World world({});
    world.run_for(3s);
    for (const char* node : dead) world.crash(node);
    const Duration began = world.scheduler.now();
    EXPECT_EQ(sources_on(world, "o3").value(), 1);
    EXPECT_LT(world.scheduler.now() - began, 22ms);
  }
}

TEST(RollCall, TheReplicasThatAStatementReadCountUnlessTheyKnowMore) {
  World world({});
  world.run_for(3s);
  world.network.isolate("o6");
  const DirectoryStates voters = world.read_on("o1").value().directories;
  ASSERT_EQ(voters.size(), 2);
  EXPECT_EQ(sources_on(world, "o6", voters).value(), 1);
  EXPECT_FALSE(sources_on(world, "o6", {*voters.begin()}).ok());
  EXPECT_FALSE(sources_on(world, "o6").ok());

  ASSERT_EQ(revoke_on(world, "o1"), ok());
  EXPECT_FALSE(sources_on(world, "o6", world.read_on("o1").value().directories).ok());
}

// Every way to part six nodes in two.
TEST(RollCall, InNoSplitDoesANodeAnswerWithoutARevocationThatHasSucceeded) {
  size_t even_splits_revoked = 0;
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
    even_splits_revoked += apart.size() == 3 ? 1 : 0;
    for (const NodeName& node : world.up()) {
      EXPECT_EQ(sources_on(world, node).ok(), world.office(node).directory().tokens.contains("bob"))
          << node << " in split " << mask;
    }
  }
  EXPECT_EQ(even_splits_revoked, 10);
}

TEST(RollCall, TwoVotersAloneRecordARevocationButSayThatOthersMayIgnoreIt) {
  World world({});
  world.run_for(3s);
  split(world, {"o1", "o2"});
  world.run_for(5s);
  EXPECT_THAT(message_of(revoke_on(world, "o1")), HasSubstr("may ignore it"));
  world.network.faults.cut.clear();
  world.run_for(2s);
  EXPECT_TRUE(world.office("o6").directory().tokens.contains("bob"));
}

TEST(RollCall, AVoterBackOnAnOldDiskMakesNoQuorumWithOneThatMissedTheRevocation) {
  World world({});
  world.run_for(3s);
  const fake::Disk::Image old_disk = world.machine("o2").disk.image();
  split(world, {"o3", "o5", "o6"});
  world.run_for(5s);
  ASSERT_EQ(revoke_on(world, "o1"), ok());
  world.crash("o2");
  world.network.faults.cut.clear();
  split(world, {"o1", "o4"});
  for (const char* node : {"o1", "o4"}) world.network.isolate(node);
  world.restart_from("o2", old_disk);
  world.run_for(12s);
  for (const char* node : {"o2", "o3", "o5"}) EXPECT_FALSE(sources_on(world, node).ok()) << node;
  ASSERT_EQ(world.office("o2").open_directory_gate("ada").status(), ok());
  EXPECT_EQ(sources_on(world, "o5").status(), ok());
}

TEST(RollCall, NodesThatMissedTheOfficesGrowthStillCountAgainstARevocation) {
  World world({.nodes = 5});
  world.run_for(3s);
  world.start("o7");
  split(world, {"o3", "o4", "o5"});
  world.run_for(5s);
  ASSERT_TRUE(world.eventually([&] {
    return world
        .outcome_of<Result<std::string>>([&](const auto& done) {
          world.office("o1").run({"add-node", {kAdded, kAddedUrl, kAddedHttp}}, done);
        })
        .ok();
  }));
  world.run_for(3s);
  EXPECT_EQ(sources_on(world, "o4").status(), ok());  // three of the five that it knows
  EXPECT_THAT(message_of(revoke_on(world, "o1")), HasSubstr("may ignore it"));
}

TEST(RollCall, NodesStopCountingAgainstARevocationOnlyOnceTheirDisksHaveTheGrowth) {
  for (const bool full : {false, true}) {
    World world({.nodes = 5});
    world.run_for(3s);
    for (const char* node : {"o3", "o4", "o5"}) {
      if (full) world.machine(node).disk.faults.capacity_bytes = 0;
    }
    world.start("o7");
    ASSERT_TRUE(world.eventually(
        [&] { return world.run("add-node", {kAdded, kAddedUrl, kAddedHttp}).ok(); }));
    world.run_for(10s);
    for (const char* node : {"o3", "o4", "o5"}) world.crash(node);
    world.run_for(5s);
    if (full) {
      EXPECT_THAT(message_of(revoke_on(world, "o1")), HasSubstr("may ignore it"));
    } else {
      EXPECT_EQ(revoke_on(world, "o1"), ok());
    }
  }
}

TEST(RollCall, StatementsThatOverlapShareQuestionsButNoneThatWasAskedBeforeThem) {
  World world({});
  world.run_for(3s);
  std::vector<Duration> took;
  const Duration began = world.scheduler.now();
  world.machine("o6").post([&] {
    for (int statement = 0; statement < 50; ++statement) {
      const uint64_t number = world.office("o6").confirm_sources([&](const Status& confirmed) {
        if (confirmed.ok()) took.push_back(world.scheduler.now() - began);
      });
      world.office("o6").hurry_confirmation(number, {});
    }
  });
  world.run_for(1s);
  ASSERT_EQ(took.size(), 50);
  EXPECT_LT(took[0], took[1]);
  EXPECT_EQ(took[1], took[49]);
}

TEST(RollCall, AnOfficeOfThreeAnswersWhileADeadNodesHeirIsNotYetUp) {
  World world({.nodes = 3});
  world.run_for(3s);
  world.crash("o3");
  ASSERT_EQ(world.run("replace-node", {{"old", "o3"}, kAdded, kAddedUrl, kAddedHttp}).status(),
            ok());
  world.run_for(1s);
  ASSERT_TRUE(world.read().ok());
  EXPECT_EQ(sources_on(world, "o1").status(), ok());
}

TEST(RollCall, AnOfficeOfFourThatHasHealedOutlivesAnotherNode) {
  World world({.nodes = 4, .office = {.replace_after = 5s}});
  world.run_for(3s);
  world.crash("o3");
  world.run_for(30s);
  world.crash("o2");
  ASSERT_TRUE(world.read().ok());
  EXPECT_EQ(sources_on(world, "o1").status(), ok());
}

TEST(RollCall, NodesWithFullDisksDoNotCountAsKnowingOfASource) {
  World world({});
  world.run_for(3s);
  const auto set_capacity = [&](uint64_t bytes) {
    for (const char* node : {"o3", "o4", "o5", "o6"})
      world.machine(node).disk.faults.capacity_bytes = bytes;
  };
  set_capacity(0);
  ASSERT_EQ(world.run("enrol", kNewSource).status(), ok());
  world.run_for(5s);
  EXPECT_TRUE(world.any().directory().sources.at("s09").awaited);
  EXPECT_THAT(world.alarm_codes("s09"), Contains("enrolment_waiting"));
  set_capacity(fake::Disk::Faults().capacity_bytes);
  world.start_plant("s09");
  world.run_for(3s);
  EXPECT_FALSE(world.any().directory().sources.at("s09").awaited);
}

TEST(RollCall, ARevocationThatMetAFullDiskIsSavedOnceThereIsRoom) {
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

TEST(RollCall, AnOfficeOfSixThatIsDownToTwoAnswersAndRevokesOnceTheDeadAreDrained) {
  World world({.office = {.replace_after = 5s}});
  for (const char* node : {"o4", "o5", "o6", "o3"}) {
    world.run_for(10s);
    world.crash(node);
  }
  world.run_for(5s);
  EXPECT_EQ(sources_on(world, "o1").status(), ok());
  EXPECT_THAT(
      message_of(world.run("enrol", kNewSource).status()),
      HasSubstr("o5 is down: start it or, if it is gone for good, run `weir node drain o5`"));
  for (const char* node : {"o5", "o6"}) {
    ASSERT_EQ(world.run("drain-node", {{"node", node}}).status(), ok());
  }
  EXPECT_EQ(sources_on(world, "o1").status(), ok());
  EXPECT_EQ(revoke_on(world, "o1"), ok());
}

TEST(RollCall, TheCommandThatARefusedEnrolmentNamesLetsItThrough) {
  World world({.nodes = 7, .office = {.replace_after = 5s}});
  for (const char* node : {"o7", "o6", "o5", "o4"}) {
    world.run_for(10s);
    world.crash(node);
  }
  world.run_for(5s);
  EXPECT_THAT(message_of(world.run("enrol", kNewSource).status()), HasSubstr("weir node drain o7"));
  ASSERT_EQ(world.run("drain-node", {{"node", "o7"}}).status(), ok());
  EXPECT_TRUE(world.eventually([&] { return world.run("enrol", kNewSource).ok(); }));
}

TEST(RollCall, EveryNodeAnswersAgainAfterAllHaveRestarted) {
  for (const size_t nodes : {1, 3, 4, 6}) {
    World world({.nodes = nodes});
    world.run_for(3s);
    for (const NodeName& node : world.up()) world.restart(node);
    for (const NodeName& node : world.up()) EXPECT_EQ(sources_on(world, node).value(), 1);
  }
}

TEST(RollCall, AtTheFirstStartAMissingVoterStopsQueriesUntilAnOverride) {
  World world({});
  world.crash("o3");
  world.run_for(15s);
  EXPECT_FALSE(sources_on(world, "o4").ok());
  EXPECT_THAT(world.office("o1").own_alarms(),
              Contains(testing::Pair("", testing::Field(&Alarm::action, HasSubstr("No query")))));
  for (const char* node : {"o1", "o2"}) {
    ASSERT_EQ(world.office(node).open_directory_gate("ada").status(), ok());
  }
  world.run_for(5s);
  EXPECT_EQ(sources_on(world, "o4").status(), ok());
}

TEST(RollCall, ASourceTakesNoFileWhileAQuorumLacksIt) {
  World world({.sources = {"s01", "s02"}});
  world.run_for(3s);
  for (const char* node : {"o4", "o5", "o6"}) world.crash(node);
  world.run_for(4s);
  world.machine("o3").disk.faults.capacity_bytes = 0;
  ASSERT_EQ(world.run("enrol", kNewSource).status(), ok());
  world.start_plant("s09");
  world.run_for(7s);
  EXPECT_EQ(world.office("o1").peek("s09")->position(), Position{});
  EXPECT_THAT(world.alarm_codes("s09"), Contains("enrolment_waiting"));
  world.machine("o3").disk.faults = {};
  EXPECT_TRUE(world.catches_up("s09"));
}

TEST(RollCall, AStatementThatWaitedWhileATokenWasRevokedIsRefused) {
  World world({});
  world.run_for(3s);
  world.network.isolate("o4");
  ASSERT_EQ(world.run("token", {{"name", "bob"}}).status(), ok());
  world.run_for(1s);
  world.network.faults.cut.clear();
  EXPECT_THAT(message_of(sources_on(world, "o4").status()), HasSubstr("token was revoked"));
  EXPECT_EQ(sources_on(world, "o4").value(), 1);
}

TEST(RollCall, AnOverrideCountsThoughTheDirectorysLogOpensOnlyAfterIt) {
  World world({.nodes = 3});
  world.run_for(3s);
  for (const char* node : {"o1", "o2", "o3"}) world.crash(node);
  world.start("o1");
  world.run_for(1s);
  ASSERT_EQ(world.office("o1").open_directory_gate("ada").status(), ok());
  world.start("o3");
  world.run_for(3s);
  ASSERT_EQ(world.office("o3").open_directory_gate("ada").status(), ok());
  EXPECT_TRUE(world.eventually([&] { return world.run("token", {{"name", "bob"}}).ok(); }));
}

}  // namespace
}  // namespace weir::office
