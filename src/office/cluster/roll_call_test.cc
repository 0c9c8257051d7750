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
  WEIR_TRY(world.outcome_of<Status>([&](const auto& done) {
    world.machine(node).post([&world, node, done] { world.office(node).confirm_sources(done); });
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
  EXPECT_THAT(message_of(sources_on(world, "o4").status()), HasSubstr("it reaches 2"));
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

TEST(RollCall, ThreeNodesOfSixAreEnoughAndTheDeadCostLittleTime) {
  World world({});
  world.run_for(3s);
  for (const char* node : {"o1", "o2", "o3"}) world.crash(node);
  const Duration began = world.scheduler.now();
  EXPECT_EQ(sources_on(world, "o6").value(), 1);
  EXPECT_LT(world.scheduler.now() - began, 20ms);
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
  EXPECT_THAT(
      message_of(world.run("enrol", kNewSource).status()),
      HasSubstr("o3 is down: start it or, if it is gone for good, run `weir node drain o3`"));
  world.crash("o2");
  ASSERT_TRUE(world.read().ok());
  EXPECT_EQ(sources_on(world, "o1").status(), ok());
}

TEST(RollCall, ANodeIsExcusedFromAnEnrolmentOnlyIfItKnowsThatTheOfficeHasGrown) {
  World world({.nodes = 4});
  world.run_for(3s);
  world.crash("o4");
  const Peer added = World::peer("o5");
  world.start(added.name);
  ASSERT_EQ(
      world.run("add-node", {{"node", added.name}, {"peer_url", added.url}, {"http", added.http}})
          .status(),
      ok());
  world.run_for(10s);
  EXPECT_THAT(message_of(world.run("enrol", kNewSource).status()), HasSubstr("weir node drain o4"));

  world.start("o4");
  world.run_for(10s);
  world.crash("o4");
  world.run_for(5s);
  EXPECT_EQ(world.run("enrol", kNewSource).status(), ok());
}

TEST(RollCall, TheCommandThatARefusedEnrolmentNamesLetsItThrough) {
  for (const size_t nodes : {3, 4}) {
    World world({.nodes = nodes});
    world.run_for(3s);
    world.crash("o3");
    world.run_for(5s);
    EXPECT_THAT(message_of(world.run("enrol", kNewSource).status()),
                HasSubstr(nodes == 3 ? "weir node replace o3" : "weir node drain o3"));
    if (nodes == 3) world.start("o7");
    const Result<std::string> done =
        nodes == 3 ? world.run("replace-node", {{"old", "o3"}, kAdded, kAddedUrl, kAddedHttp})
                   : world.run("drain-node", {{"node", "o3"}});
    ASSERT_EQ(done.status(), ok());
    EXPECT_TRUE(world.eventually([&] { return world.run("enrol", kNewSource).ok(); }));
  }
}

TEST(RollCall, ANodeWhoseDiskDidNotTakeTheGrowthIsNotExcused) {
  World world({.nodes = 4});
  world.run_for(3s);
  world.machine("o4").disk.faults.capacity_bytes = 0;
  world.start("o7");
  ASSERT_EQ(world.run("add-node", {kAdded, kAddedUrl, kAddedHttp}).status(), ok());
  world.run_for(10s);
  world.crash("o4");
  world.run_for(5s);
  EXPECT_THAT(message_of(world.run("enrol", kNewSource).status()), HasSubstr("o4 is down"));
}

TEST(RollCall, NodesWithFullDisksDoNotCountAsKnowingOfASource) {
  World world({});
  world.run_for(3s);
  const auto set_capacity = [&](uint64_t bytes) {
    for (const char* node : {"o4", "o5", "o6"})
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

TEST(RollCall, AnOfficeOfSixThatIsDownToTwoAnswersOnceTheDeadAreDrained) {
  World world({.office = {.replace_after = 5s}});
  for (const char* node : {"o4", "o5", "o6", "o3"}) {
    world.run_for(10s);
    world.crash(node);
  }
  EXPECT_THAT(message_of(sources_on(world, "o1").status()), HasSubstr("it reaches 2"));
  for (const char* node : {"o5", "o6"}) {
    ASSERT_EQ(world.run("drain-node", {{"node", node}}).status(), ok());
  }
  EXPECT_EQ(sources_on(world, "o1").status(), ok());
}

TEST(RollCall, ALoneNodeAnswersWhileOneThatWasAddedIsNotYetUp) {
  World world({.nodes = 1});
  world.run_for(3s);
  ASSERT_EQ(world.run("add-node", {kAdded, kAddedUrl, kAddedHttp}).status(), ok());
  world.run_for(1s);
  EXPECT_EQ(sources_on(world, "o1").status(), ok());

  world.start("o7");
  ASSERT_TRUE(world.eventually([&] { return world.open_replicas() == 2; }));
  world.crash("o7");
  EXPECT_THAT(message_of(sources_on(world, "o1").status()), HasSubstr("it reaches 1"));
}

TEST(RollCall, EveryNodeAnswersAgainAfterAllHaveRestarted) {
  for (const size_t nodes : {1, 2, 3, 4, 6}) {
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

TEST(RollCall, NoSourceIsEnrolledWhileTwoNodesAreDown) {
  World world({});
  world.run_for(3s);
  for (const char* node : {"o5", "o6"}) world.crash(node);
  world.run_for(4s);
  EXPECT_THAT(message_of(world.run("enrol", kNewSource).status()),
              HasSubstr("all office nodes but one"));
}

TEST(RollCall, ASourceTakesNoFileUntilAllNodesButOneKnowOfIt) {
  World world({.sources = {"s01", "s02"}});
  world.run_for(3s);
  for (const char* node : {"o5", "o6"}) world.crash(node);
  ASSERT_EQ(world.run("enrol", kNewSource).status(), ok());
  world.start_plant("s09");
  world.run_for(7s);
  EXPECT_EQ(world.read("s09").value().snapshot->position(), Position{});
  EXPECT_THAT(world.alarm_codes("s09"), Contains("enrolment_waiting"));
  world.start("o5");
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

}  // namespace
}  // namespace weir::office
