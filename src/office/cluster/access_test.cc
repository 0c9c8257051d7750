#include <ranges>

#include "base/test_golden.h"
#include "office/cluster/kept_access.h"
#include "office/cluster/key_witnesses.h"
#include "office/cluster/state_file.h"
#include "office/test_world.h"

namespace weir::office {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

Status add_token(World& world, const std::string& name) {
  return world
      .outcome_of<Result<std::string>>([&](const auto& done) {
        world.any().run({"token", {{"name", name}}, make_token(name, Role::admin)->record}, done);
      })
      .status();
}

// As `weir restore` leaves a node. Its machine keeps the access file, or is new.
void restore(World& world, const NodeName& node, const Directory& directory, bool same_machine,
             const std::optional<KeptAccess>& kept = {}) {
  world.crash(node);
  fake::Disk& disk = world.machine(node).disk;
  ASSERT_EQ(disk.remove("/data"), ok());
  if (!same_machine) {
    ASSERT_EQ(disk.remove("/access"), ok());
  }
  ASSERT_EQ(disk.make_folder("/data"), ok());
  ASSERT_EQ(DirectoryCopy::save(disk, "/data", directory), ok());
  ASSERT_EQ(DirectoryCopy::save(disk, "/data", kept), ok());
}

TEST(Access, OneMachineThatRemembersKeepsRevocationsThroughARestoreOfTheWholeOffice) {
  World world({});
  world.run_for(3s);
  ASSERT_EQ(add_token(world, "bob"), ok());
  const Directory backup = world.any().directory();
  ASSERT_EQ(world.run("token", {{"name", "bob"}}).status(), ok());
  ASSERT_EQ(add_token(world, "eve"), ok());
  const std::map<std::string, std::string> key{{"source", "s01"}, {"key", World::key_of("s01")}};
  ASSERT_EQ(world.run("revoke-key", key).status(), ok());

  const std::vector<NodeName> nodes = world.up();
  for (const NodeName& node : nodes) restore(world, node, backup, node == "o5");
  for (const NodeName& node : nodes) world.start(node);
  EXPECT_FALSE(world.office("o5").directory().tokens.at("bob"));
  world.run_for(5s);
  for (const NodeName& node : nodes) {
    const Directory& directory = world.office(node).directory();
    EXPECT_FALSE(directory.tokens.at("bob"));
    EXPECT_TRUE(directory.tokens.at("eve"));
    EXPECT_THAT(directory.sources.at("s01").keys, IsEmpty());
  }
  ASSERT_EQ(world.run("add-key", key).status(), ok());
  world.run_for(1s);
  EXPECT_TRUE(world.catches_up());
}

TEST(Access, ANodeThatMissedAKeysRevocationTakesNoFileUnderIt) {
  for (const bool was_down : {false, true}) {
    World world({.office = {.landing = {.folder = "/landing"}}});
    world.run_for(3s);
    const NodeName apart = world.replicas().back();
    world.link().loss = 1;
    world.run_for(1s);
    const Position before = world.read().value().snapshot->position();
    was_down ? world.crash(apart) : world.network.isolate(apart);
    world.run_for(2s);
    const std::map<std::string, std::string> key{{"source", "s01"}, {"key", World::key_of("s01")}};
    ASSERT_EQ(world.run("revoke-key", key).status(), ok());

    FileSystem& disk = world.machine(apart).disk;
    size_t files = 0;
    for (const SharedBytes& file : world.link().sent) {
      ASSERT_EQ(publish_file(disk, fmt::format("/landing/{}.weir", ++files), *file), ok());
    }
    world.run_for(5s);
    was_down ? world.start(apart) : world.network.faults.cut.clear();
    world.run_for(10s);
    EXPECT_EQ(world.read().value().snapshot->position(), before) << was_down;
    EXPECT_THAT(disk.list("/landing").value(), IsEmpty());
  }
}

TEST(Access, AnUploadToANodeThatHasJustStartedWaitsUntilItHearsItsPeers) {
  World world({.nodes = 3});
  world.run_for(3s);
  world.network.isolate("o1");
  world.restart("o1");
  world.run_for(200ms);
  std::optional<Result<Receipt>> receipt;
  world.office("o1").take_file(world.link().sent.back(),
                               [&](const Result<Receipt>& outcome) { receipt = outcome; });
  world.run_for(500ms);
  world.network.faults.cut.clear();
  world.run_for(1s);
  EXPECT_EQ(receipt.value().status(), ok());
}

// The two still hear each other. The rest of the office replaces them after 10 s.
TEST(Access, TwoReplicasThatAreCutOffTakeNoFileUnderAKeyThatTheRestHaveRevoked) {
  for (const Duration cut_for : {4s, 20s}) {
    World world({.office = {.landing = {.folder = "/landing"}}});
    world.run_for(3s);
    world.link().loss = 1;
    world.run_for(1s);
    const Position before = world.read().value().snapshot->position();
    const std::vector<NodeName> apart{world.replicas()[0], world.replicas()[1]};
    for (const NodeName& far : world.up()) {
      if (std::ranges::count(apart, far) > 0) continue;
      for (const NodeName& near : apart)
        world.network.faults.cut.insert({{near, far}, {far, near}});
    }
    world.run_for(cut_for);
    const std::map<std::string, std::string> key{{"source", "s01"}, {"key", World::key_of("s01")}};
    ASSERT_EQ(world.run("revoke-key", key).status(), ok());

    FileSystem& disk = world.machine(apart[0]).disk;
    size_t files = 0;
    for (const SharedBytes& file : world.link().sent) {
      ASSERT_EQ(publish_file(disk, fmt::format("/landing/{}.weir", ++files), *file), ok());
    }
    world.run_for(5s);
    EXPECT_EQ(disk.list("/landing").value().size(), files);
    world.network.faults.cut.clear();
    world.run_for(20s);
    EXPECT_EQ(world.read().value().snapshot->position(), before);
    EXPECT_THAT(disk.list("/landing").value(), IsEmpty());
  }
}

TEST(Access, AKeysRevocationNeedsNoneOfItsDeadReplicas) {
  World world({});
  world.run_for(3s);
  for (const NodeName& node : world.replicas() | std::views::take(2)) world.crash(node);
  world.run_for(4s);
  EXPECT_EQ(world.run("revoke-key", {{"source", "s01"}, {"key", World::key_of("s01")}}).status(),
            ok());
}

TEST(Access, AKeysRevocationFailsWhileHalfOfTheMembersHaveNotHeard) {
  const Directory directory{.nodes = {{"o1", {}}, {"o2", {}}, {"o3", {}}, {"o4", {}}}};
  Roster roster(0s);
  for (const char* node : {"o1", "o2"})
    roster.record(node, {.sequence = 1, .directory_version = 2});
  roster.record("o3", {.sequence = 1, .directory_version = 1});
  EXPECT_THAT(message_of(check_most_members_know(2, directory, roster)),
              testing::HasSubstr("o3 and o4 have not heard"));
  roster.record("o3", {.sequence = 2, .directory_version = 2});
  EXPECT_EQ(check_most_members_know(2, directory, roster), ok());
}

TEST(Access, WithoutABarrierANodeNeedsHalfOfTheMembersAndHalfOfTheKeepers) {
  const SourceRecord source{.placement = {.replicas = {"o1", "o2", "o3"}}};
  const auto knows = [&](int members, const board::Nodes& keepers) {
    Directory directory{.version = 1};
    for (int node = 1; node <= members; ++node) directory.nodes[fmt::format("o{}", node)] = {};
    board::Roster seats;
    seats.keepers.present = keepers;
    board::Board board = *board::blank_board();
    board.roster = std::make_shared<board::Roster>(seats);
    Roster roster(0s);
    roster.follow(std::make_shared<board::Board>(board));
    roster.note_own_report(5);
    roster.record("o2", {.sequence = 1, .directory_version = 1}, {5});
    return knows_keys_of(source, "o1", directory, roster);
  };
  EXPECT_TRUE(knows(4, {"o1", "o2", "o3", "o4"}));
  EXPECT_FALSE(knows(5, {"o1", "o2", "o3", "o4"}));
  EXPECT_FALSE(knows(4, {"o2", "o3", "o4"}));
}

TEST(Access, OnNewMachinesOnlyWhatIsKeptWorksUnlessANodeHasSurvived) {
  for (const bool whole_office : {true, false}) {
    World world({.nodes = 3, .sources = {"s01", "s02"}});
    world.run_for(3s);
    for (const char* name : {"bob", "eve"}) ASSERT_EQ(add_token(world, name), ok());
    const std::vector<Principal> tokens{{"bob", Role::admin}, {"eve", Role::admin}};
    Directory backup = world.any().directory();
    const Access listed = list_access(backup, tokens, {});
    EXPECT_FALSE(keep_only(backup, listed, {"s02"}).ok());
    EXPECT_FALSE(keep_only(backup, listed, {"eve", "typo"}).ok());
    const KeptAccess kept = keep_only(backup, listed, {"eve", "s02"}).value();

    const std::vector<NodeName> nodes = whole_office ? world.up() : std::vector<NodeName>{"o1"};
    for (const NodeName& node : nodes) restore(world, node, backup, false, kept);
    for (const NodeName& node : nodes) world.start(node);
    world.run_for(5s);
    for (const NodeName& node : world.up()) {
      const Directory& directory = world.office(node).directory();
      EXPECT_EQ(directory.tokens.at("bob").has_value(), !whole_office);
      EXPECT_EQ(directory.sources.at("s01").keys.empty(), whole_office);
      EXPECT_TRUE(directory.tokens.at("eve"));
      EXPECT_THAT(directory.sources.at("s02").keys, ElementsAre(World::key_of("s02")));
    }
  }
}

TEST(Access, OneNoteThatMissedARevocationDoesNotOverruleTheListOfTheOthers) {
  World world({.nodes = 3});
  world.run_for(3s);
  for (const char* name : {"bob", "eve"}) ASSERT_EQ(add_token(world, name), ok());
  const Directory backup = world.any().directory();
  ASSERT_EQ(add_token(world, "late"), ok());
  world.crash("o3");
  world.run_for(4s);
  for (const char* name : {"bob", "late"})
    ASSERT_EQ(world.run("token", {{"name", name}}).status(), ok());

  Directory reduced = backup;
  const KeptAccess kept = keep_only(reduced, list_access(backup, {}, {}), {"eve", "s01"}).value();
  for (const char* node : {"o1", "o2"}) restore(world, node, reduced, false, kept);
  restore(world, "o3", backup, true);
  for (const char* node : {"o1", "o2", "o3"}) world.start(node);
  world.run_for(5s);
  for (const NodeName& node : world.up()) {
    const TokenChanges& tokens = world.office(node).directory().tokens;
    EXPECT_FALSE(tokens.at("bob") || tokens.at("late")) << node;
    EXPECT_TRUE(tokens.at("eve"));
  }
  EXPECT_TRUE(world.catches_up());
}

TEST(Access, ASourceThatOnlyTheSettingsNameWorksAfterARestoreOnlyIfItIsKept) {
  for (const bool keeps : {false, true}) {
    World world({.nodes = 3, .sources = {"s01", "s02"}});
    world.run_for(3s);
    ASSERT_EQ(add_token(world, "eve"), ok());
    const Directory seed = world.any().directory();
    Directory backup = seed;
    backup.sources.erase("s02");
    const KeptAccess kept =
        keep_only(backup, list_access(backup, {}, seed), {"eve", keeps ? "s02" : "s01"}).value();
    const std::vector<NodeName> nodes = world.up();
    for (const NodeName& node : nodes) restore(world, node, backup, false, kept);
    for (const NodeName& node : nodes) world.start(node);
    world.run_for(8s);
    EXPECT_EQ(world.any().directory().sources.contains("s02"), keeps);
  }
}

TEST(Access, ANodeThatComesLateAfterARestoreWithAListJoinsAndRevivesNothing) {
  World world({.nodes = 3});
  world.run_for(3s);
  for (const char* name : {"bob", "eve"}) ASSERT_EQ(add_token(world, name), ok());
  const Directory backup = world.any().directory();
  ASSERT_EQ(add_token(world, "late"), ok());
  ASSERT_EQ(world.run("token", {{"name", "bob"}}).status(), ok());
  ASSERT_EQ(add_token(world, "bob"), ok());

  Directory reduced = backup;
  const KeptAccess kept =
      keep_only(reduced, list_access(backup, {}, {}), {"bob", "eve", "s01"}).value();
  for (const char* node : {"o1", "o2"}) restore(world, node, reduced, false, kept);
  restore(world, "o3", backup, true);
  for (const char* node : {"o1", "o2"}) world.start(node);
  world.run_for(12s);
  ASSERT_EQ(world.office("o1").open_directory_gate("ada").status(), ok());
  ASSERT_TRUE(world.eventually([&] { return world.run("token", {{"name", "bob"}}).ok(); }));
  ASSERT_EQ(add_token(world, "new"), ok());
  world.start("o3");
  world.run_for(5s);
  for (const NodeName& node : world.up()) {
    const Directory& directory = world.office(node).directory();
    EXPECT_FALSE(directory.tokens.at("bob") || directory.tokens.at("late")) << node;
    EXPECT_TRUE(directory.tokens.at("eve") && directory.tokens.at("new")) << node;
    EXPECT_GE(directory.version, backup.version + directory.audit.size() - backup.audit.size());
  }
}

TEST(Access, NodesWithAListThatOthersHavePutInForceWaitForNoOtherNode) {
  World world({});
  world.run_for(3s);
  for (const char* name : {"bob", "eve"}) ASSERT_EQ(add_token(world, name), ok());
  Directory backup = world.any().directory();
  const KeptAccess kept = keep_only(backup, list_access(backup, {}, {}), {"eve", "s01"}).value();
  for (const NodeName& node : world.up()) restore(world, node, backup, false, kept);
  for (const char* node : {"o1", "o2", "o3", "o4", "o5"}) {
    world.run_for(1s);
    world.start(node);
  }
  world.run_for(3s);
  for (const NodeName& node : world.up())
    EXPECT_EQ(world.office(node).copy().check_takes_part(), ok());
  ASSERT_EQ(world.office("o1").open_directory_gate("ada").status(), ok());
  world.run_for(3s);
  ASSERT_EQ(add_token(world, "new"), ok());
  for (const NodeName& node : world.up())
    EXPECT_FALSE(world.office(node).directory().tokens.at("bob")) << node;
}

TEST(Access, OneOverrideStartsAnOfficeOfWhichOnlyHalfWasRestored) {
  World world({});
  world.run_for(3s);
  ASSERT_EQ(add_token(world, "bob"), ok());
  const Directory backup = world.any().directory();
  ASSERT_EQ(world.run("token", {{"name", "bob"}}).status(), ok());
  for (const NodeName& node : world.up()) restore(world, node, backup, node == "o5");
  world.run_for(1s);
  for (const char* node : {"o1", "o4", "o5"}) world.start(node);
  world.run_for(5s);
  ASSERT_TRUE(absl::IsUnavailable(add_token(world, "new")));
  ASSERT_EQ(world.office("o1").open_directory_gate("ada").status(), ok());
  world.run_for(3s);
  EXPECT_EQ(add_token(world, "new"), ok());
  EXPECT_FALSE(world.office("o4").directory().tokens.at("bob"));
}

// The boards come back with the data. So only the notes know of the revocation, and o6's does not.
TEST(Access, NoStatementPassesOnRestoredDataUntilItsBoardHasWhatTheNotesHave) {
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    World world({.seed = seed});
    world.run_for(3s);
    ASSERT_EQ(add_token(world, "bob"), ok());
    std::map<NodeName, fake::Disk::Image> images;
    for (const NodeName& node : world.up()) images[node] = world.machine(node).disk.image();
    world.crash("o6");
    ASSERT_EQ(world.run("token", {{"name", "bob"}}).status(), ok());
    for (const NodeName& node : world.up()) world.crash(node);
    for (auto& [node, image] : images) {
      image["/access"] = world.machine(node).disk.image().at("/access");
      world.machine(node).disk.restore(image);
    }
    world.network.tap = [](std::string_view channel, std::string& message) {
      if (channel == "office-directory") message.clear();
    };
    for (const auto& [node, image] : images) world.start(node);
    bool is_confirmed = false;
    const auto confirm = [&] {
      world.office("o6").confirm_tokens([&](const Status& confirmed) {
        is_confirmed |= confirmed.ok();
        EXPECT_FALSE(confirmed.ok() && world.office("o6").directory().tokens.at("bob")) << seed;
      });
    };
    for (int step = 0; step < 1000; ++step, world.run_for(2ms)) world.machine("o6").post(confirm);
    world.network.tap = nullptr;
    world.machine("o6").post(confirm);
    world.run_for(5s);
    EXPECT_TRUE(is_confirmed) << seed;
  }
}

TEST(Access, AnExpiryComesOntoTheBoard) {
  World world({.nodes = 3});
  world.run_for(3s);
  TokenRecord locum = make_token("locum", Role::read)->record;
  locum.expires_ns.value = world.machine("o1").wall_ns() + Duration(3s).count();
  ASSERT_EQ(world
                .outcome_of<Result<std::string>>([&](const auto& done) {
                  world.any().run({"token", {{"name", "locum"}}, locum}, done);
                })
                .status(),
            ok());
  world.run_for(5s);
  for (const NodeName& node : world.up())
    EXPECT_TRUE(world.office(node).board().settled_directory().tokens.at("locum")->has_expired());
}

TEST(Access, TheMachinesOfADrillDoNotPassForTheOfficesOwn) {
  World world({.nodes = 1});
  world.run_for(3s);
  ASSERT_EQ(add_token(world, "eve"), ok());
  const Directory backup = world.any().directory();
  fake::Disk& disk = world.machine("o1").disk;
  EXPECT_TRUE(remembers_revocations(disk, "/access", backup, false).value());
  EXPECT_FALSE(remembers_revocations(disk, "/access", backup, true).value());

  Directory reduced = backup;
  const KeptAccess kept = keep_only(reduced, list_access(backup, {}, {}), {"eve"}).value();
  restore(world, "o1", reduced, false, kept);
  world.start("o1");
  world.run_for(3s);
  EXPECT_FALSE(remembers_revocations(disk, "/access", backup, false).value());
  EXPECT_TRUE(remembers_revocations(disk, "/access", world.any().directory(), false).value());
}

TEST(Access, DataFromBeforeAListRevivesNothing) {
  World world({.nodes = 1});
  world.run_for(3s);
  for (const char* name : {"ada", "bob", "eve", "unlisted"})
    ASSERT_EQ(add_token(world, name), ok());
  const Directory before = world.any().directory();
  ASSERT_EQ(world.run("token", {{"name", "bob"}}).status(), ok());
  Directory reduced = world.any().directory();
  const KeptAccess kept =
      keep_only(reduced, list_access(reduced, {}, {}), {"ada", "eve", "s01"}).value();
  restore(world, "o1", reduced, true, kept);
  world.start("o1");
  world.run_for(3s);
  ASSERT_EQ(add_token(world, "guest"), ok());
  const Directory after = world.any().directory();
  ASSERT_EQ(world.run("token", {{"name", "guest"}}).status(), ok());
  ASSERT_EQ(world.run("token", {{"name", "eve"}}).status(), ok());
  ASSERT_EQ(add_token(world, "trainee"), ok());
  ASSERT_EQ(world.run("revoke-key", {{"source", "s01"}, {"key", World::key_of("s01")}}).status(),
            ok());

  restore(world, "o1", before, true);
  world.start("o1");
  world.run_for(3s);
  std::vector<std::string> working;
  for (const auto& [name, record] : world.any().directory().tokens) {
    if (record) working.push_back(name);
  }
  EXPECT_THAT(working, ElementsAre("ada"));
  EXPECT_THAT(world.any().directory().sources.at("s01").keys, IsEmpty());

  restore(world, "o1", after, true);
  world.start("o1");
  world.run_for(3s);
  EXPECT_FALSE(world.any().directory().tokens.at("guest"));
}

TEST(Access, AWordThatNamesATokenAndASourceMustSayWhich) {
  Directory backup{.sources = {{"s01", {.keys = {World::key_of("s01")}}}}};
  const Access listed = list_access(backup, {{"ada", Role::admin}, {"s01", Role::read}}, {});
  EXPECT_THAT(message_of(keep_only(backup, listed, {"ada", "s01"}).status()),
              testing::HasSubstr("source:s01 or token:s01"));
  const Access gone = keep_only(backup, listed, {"ada", "source:s01"})->revocations({});
  EXPECT_THAT(gone.tokens, ElementsAre(testing::Key("s01")));
  EXPECT_THAT(gone.keys, IsEmpty());
}

TEST(Access, AnUpgradedOfficeTakesNoOtherUpgradedOfficesNoteForItsOwn) {
  World world({.nodes = 1});
  world.run_for(3s);
  ASSERT_EQ(add_token(world, "eve"), ok());
  Directory backup = world.any().directory();
  backup.access.origin = Access::kSharedOrigin;
  fake::Disk& disk = world.machine("o1").disk;
  ASSERT_EQ(save_state(disk, "/access", backup.access), ok());
  EXPECT_TRUE(remembers_revocations(disk, "/access", backup, false).value());
  EXPECT_FALSE(remembers_revocations(disk, "/access", backup, true).value());

  world.crash("o1");
  const Access other{Access::kSharedOrigin, {}, {{"s01", {9, {World::key_of("test")}}}}};
  ASSERT_EQ(save_state(disk, "/access", other), ok());
  EXPECT_FALSE(remembers_revocations(disk, "/access", backup, false).value());
  const KeptAccess kept = keep_only(backup, list_access(backup, {}, {}), {"eve", "s01"}).value();
  restore(world, "o1", backup, true, kept);
  world.start("o1");
  world.run_for(3s);
  EXPECT_THAT(world.any().directory().sources.at("s01").keys, ElementsAre(World::key_of("s01")));
}

TEST(Access, AMachineOfAnotherOfficeThatJoinsOnAnEmptyDiskBringsNoToken) {
  for (const uint64_t origin : {Access::kSharedOrigin, uint64_t{77}, uint64_t{0}}) {
    World world({.nodes = 3});
    world.run_for(3s);
    world.crash("o3");
    world.machine("o3").disk.restore({});
    Access other{origin, {{"trainee", {9, make_token("trainee", Role::admin)->record}}}};
    if (origin == 0) {  // from a drill
      other.origin = world.any().directory().access.origin;
      other.keys[Access::kListName] = {9, {"token:admin"}};
    }
    ASSERT_EQ(save_state(world.machine("o3").disk, "/access", other), ok());
    world.start("o3");
    world.run_for(5s);
    for (const NodeName& node : world.up()) {
      EXPECT_THAT(world.office(node).directory().tokens, IsEmpty()) << node;
    }
  }
}

TEST(Access, AKeyAddedAfterARestoreDoesNotOutrankASurvivorsRevocation) {
  World world({.nodes = 3});
  world.run_for(3s);
  ASSERT_EQ(add_token(world, "eve"), ok());
  const Directory backup = world.any().directory();
  ASSERT_EQ(world.run("revoke-key", {{"source", "s01"}, {"key", World::key_of("s01")}}).status(),
            ok());
  const Access survivors = world.any().directory().access;

  Directory reduced = backup;
  const KeptAccess kept = keep_only(reduced, list_access(backup, {}, {}), {"eve", "s01"}).value();
  const std::vector<NodeName> nodes = world.up();
  for (const NodeName& node : nodes) restore(world, node, reduced, false, kept);
  for (const NodeName& node : nodes) world.start(node);
  world.run_for(5s);
  ASSERT_EQ(world.run("add-key", {{"source", "s01"}, {"key", World::key_of("next")}}).status(),
            ok());
  Directory joined = world.any().directory();
  joined.merge_access(survivors);
  EXPECT_THAT(joined.sources.at("s01").keys, ElementsAre(World::key_of("next")));
}

TEST(Access, AListNeedsAnAdminThatDoesNotExpire) {
  TokenRecord locum = make_token("locum", Role::admin)->record;
  locum.expires_ns.value = INT64_MAX;
  Directory backup{.access = {.tokens = {{"locum", {1, locum}}}}};
  EXPECT_THAT(message_of(keep_only(backup, list_access(backup, {}, {}), {"locum"}).status()),
              testing::HasSubstr("does not expire"));
}

TEST(Access, AListOfVersion1Opens) {
  const auto kept = load_state<KeptAccess>(posix_file_system(), golden_path("office-kept-1.bin"));
  EXPECT_THAT(kept->names, ElementsAre("token:ada"));
  EXPECT_EQ(kept->listed.origin, 7);
}

// Reports that waited in its sockets are as old as the freeze.
TEST(Access, ANodeThatWakesFromAFreezeTakesNoFileUntilAPeerAnswersIt) {
  const Directory directory{.version = 1, .nodes = {{"o1", {}}, {"o2", {}}, {"o3", {}}}};
  const SourceRecord source{.placement = {.replicas = {"o1", "o2", "o3"}}};
  Roster roster(0s);
  roster.note_own_report(5);
  roster.record("o2", {.sequence = 1, .directory_version = 1}, {5});
  EXPECT_TRUE(knows_keys_of(source, "o1", directory, roster));
  roster.tick(10s);
  EXPECT_FALSE(knows_keys_of(source, "o1", directory, roster));
  roster.record("o2", {.sequence = 2, .directory_version = 1}, {5});
  EXPECT_FALSE(knows_keys_of(source, "o1", directory, roster));
  roster.record("o2", {.sequence = 99, .directory_version = 1}, {6});
  EXPECT_TRUE(knows_keys_of(source, "o1", directory, roster));
}

}  // namespace
}  // namespace weir::office
