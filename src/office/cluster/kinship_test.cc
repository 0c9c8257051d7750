// Nodes whose copy of the directory is another office's, another branch's, or only their settings.
#include "office/cluster/kinship.h"

#include "office/cluster/state_file.h"
#include "office/test_world.h"

namespace weir::office {
namespace {

using testing::Contains;
using testing::Field;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Pair;

Status change_token(World& world, const NodeName& node, const std::string& name, bool adds = true) {
  OfficeCommand command{"token", {{"name", name}}};
  if (adds) command.token = make_token(name, Role::admin)->record;
  return world
      .outcome_of<Result<std::string>>(
          [&](const auto& done) { world.office(node).run(command, done); })
      .status();
}

void add_tokens(World& world, int count) {
  for (int number = 0; number < count; ++number) {
    ASSERT_EQ(change_token(world, "o1", fmt::format("t{}", number)), ok());
  }
}

Status enrol_s02(World& world) {
  return world.run("enrol", {{"source", "s02"}, {"key", World::key_of("s02")}}).status();
}

Status confirm(World& world, const NodeName& node) {
  return world.outcome_of<Status>([&](const auto& done) {
    world.machine(node).post([&world, node, done] { world.office(node).confirm_sources(done); });
  });
}

// The machine keeps its note.
void put_data(World& world, const NodeName& node, const fake::Disk::Image& from) {
  world.crash(node);
  fake::Disk::Image image = from;
  image["/access"] = world.machine(node).disk.image().at("/access");
  world.machine(node).disk.restore(image);
}

void replace(World& world, const NodeName& old, const NodeName& heir) {
  const Peer peer = World::peer(heir);
  world.start(heir);
  ASSERT_TRUE(world.eventually([&] {
    return world
        .run("replace-node",
             {{"old", old}, {"node", heir}, {"peer_url", peer.url}, {"http", peer.http}})
        .ok();
  }));
  ASSERT_TRUE(world.eventually([&] { return world.any().directory().is_retired(old); }, 60s));
  world.run_for(5s);
  world.crash(old);
}

const auto kDiverged = Contains(Pair("", Field(&Alarm::code, "directory_diverged")));

TEST(Kinship, ANodeOnAnotherOfficesDataImposesNothingEvenOnceItIsEmptied) {
  World other({.seed = 2, .nodes = 3});
  other.run_for(3s);
  add_tokens(other, 9);
  World world({.nodes = 3});
  world.run_for(3s);
  ASSERT_EQ(enrol_s02(world), ok());

  put_data(world, "o3", other.machine("o3").disk.image());
  world.start("o3");
  world.run_for(8s);
  EXPECT_THAT(world.office("o1").own_alarms(), kDiverged);
  EXPECT_THAT(world.office("o3").own_alarms(),
              Contains(Pair("", Field(&Alarm::action, HasSubstr("Stop this node")))));
  EXPECT_FALSE(confirm(world, "o3").ok());
  EXPECT_EQ(confirm(world, "o1"), ok());

  put_data(world, "o3", {});
  world.start("o3");
  world.run_for(8s);
  for (const NodeName& node : world.up()) {
    EXPECT_TRUE(world.office(node).directory().sources.contains("s02")) << node;
    EXPECT_THAT(world.office(node).directory().tokens, IsEmpty()) << node;
    EXPECT_THAT(world.office(node).own_alarms(), testing::Not(kDiverged));
    EXPECT_EQ(confirm(world, node), ok());
  }
}

TEST(Kinship, ANodeThatOutlastedARestoreUndoesNoCommandButKeepsItsRevocations) {
  for (const bool restarts : {true, false}) {
    World world({.nodes = 4});
    world.run_for(3s);
    ASSERT_EQ(change_token(world, "o1", "bob"), ok());
    std::map<NodeName, fake::Disk::Image> backups;
    for (const char* node : {"o1", "o2", "o3"}) backups[node] = world.machine(node).disk.image();
    add_tokens(world, 8);
    ASSERT_EQ(change_token(world, "o1", "bob", false), ok());
    restarts ? world.crash("o4") : world.network.isolate("o4");
    for (const auto& [node, image] : backups) world.crash(node);
    for (const auto& [node, image] : backups) {
      world.machine(node).disk.restore(image);
      world.start(node);
    }
    world.run_for(5s);
    const OfficeCommand enrol{"enrol", {{"source", "s02"}, {"key", World::key_of("s02")}}};
    ASSERT_EQ(world
                  .outcome_of<Result<std::string>>(
                      [&](const auto& done) { world.office("o1").run(enrol, done); })
                  .status(),
              ok());

    restarts ? world.start("o4") : world.network.faults.cut.clear();
    world.run_for(8s);
    for (const auto& [node, image] : backups) {
      EXPECT_TRUE(world.office(node).directory().sources.contains("s02"));
      EXPECT_FALSE(world.office(node).directory().tokens.at("bob"));
      EXPECT_EQ(confirm(world, node), ok());
    }
    EXPECT_FALSE(confirm(world, "o4").ok());
    EXPECT_THAT(world.office("o4").own_alarms(), kDiverged);
  }
}

// The backup of the others has no board, and the survivor is none of their first keepers.
TEST(Kinship, ARestoredOfficeWaitsForASurvivorAndTakesAllThatItKnows) {
  World world({});
  world.run_for(3s);
  const Directory backup = world.any().directory();
  ASSERT_EQ(enrol_s02(world), ok());
  for (const NodeName& node : world.up()) world.crash(node);
  world.run_for(1s);
  for (const char* node : {"o1", "o2", "o3", "o4", "o5"}) {
    put_data(world, node, {});
    ASSERT_EQ(world.machine(node).disk.make_folder("/data"), ok());
    ASSERT_EQ(DirectoryCopy::save(world.machine(node).disk, "/data", backup), ok());
    world.start(node);
  }
  world.run_for(10s);
  EXPECT_THAT(message_of(confirm(world, "o1")), HasSubstr("waits for o6"));

  world.start("o6");
  world.run_for(8s);
  for (const NodeName& node : world.up()) {
    EXPECT_EQ(confirm(world, node), ok());
    EXPECT_TRUE(world.office(node).directory().sources.contains("s02")) << node;
    EXPECT_THAT(world.office(node).own_alarms(), testing::Not(kDiverged));
  }
}

TEST(Kinship, AnOfficeFromTheFirstReleaseIsItselfAfterItsOnlyKeyHasChanged) {
  World world({.nodes = 1});
  world.run_for(3s);
  const auto as_upgraded = [&] {
    Directory directory = world.any().directory();
    directory.access.origin = Access::kSharedOrigin;
    return directory;
  };
  const Directory before = as_upgraded();
  Directory other = before;
  other.sources.at("s01").keys = {World::key_of("test")};
  ASSERT_EQ(world.run("add-key", {{"source", "s01"}, {"key", World::key_of("new")}}).status(),
            ok());
  ASSERT_EQ(
      world.run("revoke-key", {{"source", "s01"}, {"key", key_id(World::key_of("s01"))}}).status(),
      ok());
  EXPECT_TRUE(are_of_one_office(as_upgraded(), before));
  EXPECT_FALSE(are_of_one_office(as_upgraded(), other));
}

TEST(Kinship, AnEmptyDiskRejoinsAnOfficeOfWhichItsSettingsNameNoOtherNode) {
  World world({.nodes = 3});
  world.run_for(3s);
  replace(world, "o2", "o4");
  replace(world, "o3", "o5");
  world.restart_from("o1", {});
  EXPECT_TRUE(world.eventually([&] { return world.read_on("o1").ok(); }));
}

TEST(Kinship, ReplacedNodesThatAreErasedAndStartedFoundNoOfficeOfTheirOwn) {
  World world({.nodes = 3});
  world.run_for(3s);
  replace(world, "o3", "o4");
  replace(world, "o2", "o5");
  replace(world, "o1", "o6");
  for (const char* node : {"o1", "o2", "o3"}) {
    world.machine(node).disk.restore({});
    world.start(node);
  }
  world.run_for(10s);
  for (const char* node : {"o1", "o2", "o3"}) {
    EXPECT_TRUE(world.office(node).directory().is_retired(node)) << node;
  }
}

TEST(Kinship, MachinesThatRememberAnOfficeFoundAnotherOnlyOnCommand) {
  for (const size_t nodes : {1, 3}) {
    World world({.nodes = nodes});
    ASSERT_TRUE(world.catches_up());
    const std::vector<NodeName> all = world.up();
    for (const NodeName& node : all) world.kill(node);
    for (const NodeName& node : all) {
      ASSERT_EQ(world.machine(node).disk.remove("/data"), ok());
      world.start(node);
    }
    world.run_for(10s);
    for (const NodeName& node : all) {
      EXPECT_FALSE(confirm(world, node).ok());
      EXPECT_FALSE(world.read_on(node).ok());
      EXPECT_THAT(world.office(node).overview().alarms,
                  testing::Contains(testing::Field(&Alarm::code, "directory_waiting")));
    }
    world.forget_reads();
    for (const NodeName& node : all)
      ASSERT_EQ(world.office(node).open_directory_gate("ada").status(), ok());
    EXPECT_TRUE(world.eventually([&] { return confirm(world, "o1").ok() && world.read().ok(); }));
  }
}

// These have lost their files of revocations too, so it looks just like a first installation.
TEST(Kinship, ErasedNodesThatHaveFoundedAnOfficeApartChangeNothingInTheirFormerOne) {
  World world({.nodes = 3});
  world.run_for(3s);
  replace(world, "o3", "o4");
  replace(world, "o2", "o5");
  replace(world, "o1", "o6");
  for (const char* node : {"o4", "o5", "o6"}) world.network.isolate(node);
  world.run_for(100ms);  // for the reports that are on their way
  for (const char* node : {"o1", "o2", "o3"}) {
    world.machine(node).disk.restore({});
    world.start(node);
  }
  world.run_for(10s);
  const Directory before = world.office("o4").directory();
  ASSERT_EQ(confirm(world, "o1"), ok());
  ASSERT_NE(world.office("o1").directory().access.origin, before.access.origin);
  world.network.faults.cut.clear();
  world.run_for(10s);
  EXPECT_EQ(tagged::encode(world.office("o4").directory()), tagged::encode(before));
  EXPECT_EQ(confirm(world, "o4"), ok());
  EXPECT_THAT(world.office("o1").overview().alarms,
              testing::Contains(testing::Field(&Alarm::code, "directory_diverged")));
}

TEST(Kinship, NodesThatHaveOnlyTheirSettingsTakeNoFileUnderARevokedKey) {
  World world({.nodes = 1});
  world.run_for(3s);
  ASSERT_EQ(world.run("revoke-key", {{"source", "s01"}, {"key", World::key_of("s01")}}).status(),
            ok());
  world.run_for(1s);
  const Position before = world.read().value().snapshot->position();
  world.crash("o1");
  for (const char* node : {"o2", "o3"}) world.list_in_settings(node);
  for (const char* node : {"o2", "o3"}) world.start(node);
  world.run_for(25s);
  world.start("o1");
  ASSERT_TRUE(world.eventually([&] { return world.open_replicas() == 3; }));
  world.run_for(5s);
  EXPECT_EQ(world.read().value().snapshot->position(), before);
}

TEST(Kinship, InASplitOnlyTheSideWithMostKeepersTakesCommandsOrShowsThem) {
  World world({});
  world.run_for(3s);
  for (const char* one : {"o1", "o2"}) {
    for (const char* other : {"o3", "o4", "o5", "o6"}) {
      world.network.faults.cut.emplace(one, other);
      world.network.faults.cut.emplace(other, one);
    }
  }
  world.run_for(5s);
  EXPECT_TRUE(absl::IsUnavailable(change_token(world, "o1", "ada")));
  EXPECT_THAT(world.office("o1").directory().tokens, IsEmpty());
  ASSERT_EQ(change_token(world, "o5", "bob"), ok());
  const auto audit_on = [&](const NodeName& node) {
    return world.outcome_of<Result<std::vector<AuditEvent>>>(
        [&](const auto& done) { world.office(node).read_office_audit(done); });
  };
  EXPECT_THAT(audit_on("o6").value(), Contains(Field(&AuditEvent::action, "token")));
  EXPECT_TRUE(absl::IsUnavailable(confirm(world, "o1")));
  EXPECT_TRUE(absl::IsUnavailable(audit_on("o1").status()));
}

TEST(Kinship, NoOverrideFoundsAnOfficeInPlaceOfAnUnreadOne) {
  World world({.nodes = 1, .office = {.access_file = "/access"}});
  world.run_for(10s);
  world.plant().stop();
  world.start_plant("s01");
  ASSERT_TRUE(world.reaches(ChainState::forked));
  world.run_for(15s);
  ASSERT_EQ(world.run("new-lineage", kRuling).status(), ok());
  ASSERT_EQ(world.run("enrol", {{"source", "s02"}, {"key", World::key_of("s02")}}).status(), ok());
  ASSERT_TRUE(world.catches_up());

  world.crash("o1");
  fake::Disk& disk = world.machine("o1").disk;
  const std::string before = disk.image().at("/data/directory");
  disk.faults.reads_fail_as_bad_sectors = true;
  disk.faults.read_fails = [](const std::string& path, auto) { return path == "/data/directory"; };
  for (const char* node : {"o2", "o3"}) world.list_in_settings(node);
  for (const char* node : {"o1", "o2", "o3"}) world.start(node);
  world.run_for(10s);
  ASSERT_EQ(disk.image().at("/data/directory"), before);

  for (const char* node : {"o2", "o3"}) {
    EXPECT_THAT(message_of(world.office(node).open_directory_gate("ada").status()),
                testing::HasSubstr("o1 cannot read"));
  }
  world.run_for(10s);
  disk.faults = {};
  world.restart("o1");
  EXPECT_TRUE(world.catches_up());
  const Directory saved = DirectoryCopy::load(disk, "/data", {}).value();
  EXPECT_TRUE(saved.sources.contains("s02"));
}

}  // namespace
}  // namespace weir::office
