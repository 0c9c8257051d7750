#include "office/test_world.h"

namespace weir::office {
namespace {

using testing::Contains;
using testing::HasSubstr;

const std::map<std::string, std::string> kNewSource{{"source", "s09"},
                                                    {"key", World::key_of("s09")}};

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
  const Peer added = World::peer("o7");
  ASSERT_EQ(world.run("add-node", {{"node", "o7"}, {"peer_url", added.url}, {"http", added.http}})
                .status(),
            ok());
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
