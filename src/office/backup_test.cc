#include "office/backup.h"

#include "base/test_golden.h"
#include "office/backup_reading.h"
#include "office/cluster/state_file.h"
#include "office/test_backup.h"

namespace weir::office {
namespace {

using testing::HasSubstr;

TEST_F(OfficeBackupTest, AReplicaThatIsStuckOnAFullDiskWritesNone) {
  const NodeName stuck = world.replicas().front();
  world.machine(stuck).disk.faults.full_under = "/data/c";  // chains and cache
  world.run_for(10s);
  ASSERT_TRUE(world.catches_up());
  ASSERT_EQ(world.office(stuck).replica("s01")->report().state, ReplicaState::open);
  EXPECT_TRUE(absl::IsUnavailable(prepare(world, stuck, "s01").status()));
  EXPECT_EQ(prepare(world, world.replicas().back(), "s01").status(), ok());
}

TEST_F(OfficeBackupTest, ANodeThatWasGivenUpOnWritesNothing) {
  ChainBackup late = prepare(world, world.replicas().back(), "s01").value();
  const std::string word = BackupFolder(volume, "/backup").mark().value();
  ASSERT_EQ(back_up(world), ok());
  const fake::Disk::Image before = volume.image();
  EXPECT_FALSE(late.write(volume, "/backup", word, true).ok());
  EXPECT_TRUE(volume.image() == before);
}

TEST_F(OfficeBackupTest, AnotherOfficeIsRefusedAndChangesNothing) {
  ASSERT_EQ(back_up(world), ok());
  const fake::Disk::Image before = without_mark();
  World other({.seed = 2, .nodes = 3, .sources = {"s01", "s03"}});
  other.run_for(5s);
  add_tokens(other, 6);
  for (const char* source : {"s01", "s03"}) {
    EXPECT_THAT(message_of(back_up(other, source)), HasSubstr("another office"));
  }
  EXPECT_TRUE(without_mark() == before);
}

TEST_F(OfficeBackupTest, AnOfficeThatTheLastReleaseGaveANewOriginKeepsItsFolder) {
  ASSERT_EQ(back_up(world), ok());
  const BackupFolder folder(volume, "/backup");
  Directory saved = folder.directory().value();
  ASSERT_TRUE(saved.audit.empty());
  ++saved.access.origin;
  // A second office that the same plant feeds has other addresses.
  Directory second = saved;
  second.nodes.at("o1").url = "http://elsewhere";
  ASSERT_EQ(folder.save(second), ok());
  EXPECT_THAT(message_of(back_up(world)), HasSubstr("another office"));
  ASSERT_EQ(folder.save(saved), ok());
  EXPECT_EQ(back_up(world), ok());
  EXPECT_EQ(folder.directory()->access.origin, world.any().directory().access.origin);
}

TEST_F(OfficeBackupTest, ABadSectorInAnyFileThatARestoreCopiesIsAFault) {
  ASSERT_EQ(back_up(world), ok());
  volume.faults.read_fails = [](const std::string& path, auto) {
    return path.ends_with(CompleteThrough::Saved::kFileName);
  };
  EXPECT_THAT(faults(), testing::ElementsAre(HasSubstr(CompleteThrough::Saved::kFileName)));
}

// It may be the only copy of rows that the office has erased, and may read again tomorrow.
TEST_F(OfficeBackupTest, ARunThatCannotReadAFileFailsAndLeavesItThere) {
  world.run_for(20s);
  ASSERT_EQ(back_up(world), ok());
  const fake::Disk::Image before = volume.image();
  world.run_for(20s);
  volume.faults.reads_fail_as_bad_sectors = true;
  int files = 0;
  for (const auto& [bad, bytes] : before) {
    if (!bad.ends_with(".span") && !bad.ends_with("/extent")) continue;
    SCOPED_TRACE(bad);
    ++files;
    volume.restore(before);
    volume.faults.read_fails = [&](const std::string& path, auto) { return path == bad; };
    EXPECT_THAT(message_of(back_up(world)), HasSubstr(bad));
    volume.faults.read_fails = nullptr;
    EXPECT_EQ(read_file(volume, bad).value_or(""), bytes);
  }
  EXPECT_GT(files, 2);
  EXPECT_EQ(back_up(world), ok());
}

TEST_F(OfficeBackupTest, AnOfficeThatLacksCommandsOfTheBackupIsRefusedAndChangesNothing) {
  ASSERT_EQ(back_up(world, "s01", "/weekly"), ok());
  add_tokens(world, 12);
  ASSERT_EQ(back_up(world), ok());
  restore("/weekly");
  const fake::Disk::Image before = without_mark();
  EXPECT_THAT(message_of(back_up(world)), HasSubstr("commands that this office lacks"));
  enrol_s02();
  EXPECT_THAT(message_of(back_up(world, "s02")), HasSubstr("commands that this office lacks"));
  EXPECT_TRUE(without_mark() == before);
}

TEST_F(OfficeBackupTest, AnOfficeBesideTheWriterIsRefusedEvenIfTheDirectoryIsDamaged) {
  ASSERT_EQ(back_up(world), ok());
  restore();
  const BackupFolder folder(volume, "/backup");
  Directory first = folder.directory().value();
  first.cold.peer_urls = {"http://a", "http://b", World::peer("o1").url};
  ASSERT_EQ(folder.save(first), ok());
  ASSERT_EQ(folder.note_contents("s01", first.cold, {}), ok());
  EXPECT_THAT(message_of(back_up(world)), HasSubstr("another office"));
  volume.flip_bit("/backup/directory", 200);
  volume.flip_bit("/backup/directory.copy", 200);
  EXPECT_THAT(message_of(back_up(world)), HasSubstr("another office"));
}

TEST_F(OfficeBackupTest, AnOfficeThatIsRestoredInTheWritersPlaceGoesOnWithItsFolder) {
  ASSERT_EQ(back_up(world), ok());
  const std::string former = world.any().cold().name();
  ASSERT_NE(former, "");
  restore();
  enrol_s02();
  ASSERT_EQ(back_up(world), ok());
  EXPECT_THAT(world.any().cold().name(), testing::Not(testing::AnyOf("", former)));
  ASSERT_EQ(back_up(world, "s02"), ok());
  world.plant("s02").stop();
  const Position position = world.read("s02").value().snapshot->position();
  ASSERT_EQ(back_up(world, "s02"), ok());
  restore();
  EXPECT_THAT(world.any().directory().sources.at("s02").keys, testing::SizeIs(1));
  EXPECT_GE(world.read("s02").value().snapshot->position(), position);
}

TEST_F(OfficeBackupTest, AnOfficeThatLacksAChainOfTheBackupIsRefused) {
  ASSERT_EQ(back_up(world, "s01", "/weekly"), ok());
  enrol_s02();
  ASSERT_EQ(back_up(world, "s02"), ok());
  restore("/weekly");
  add_tokens(world, 12);
  const fake::Disk::Image before = without_mark();
  EXPECT_THAT(message_of(back_up(world)), HasSubstr("the chain of s02"));
  EXPECT_TRUE(without_mark() == before);
}

TEST_F(OfficeBackupTest, AChainThatTheDirectoryLacksIsAFaultAndIsRestored) {
  const Directory stale = world.any().directory();
  enrol_s02();
  for (const char* source : {"s01", "s02"}) ASSERT_EQ(back_up(world, source), ok());
  EXPECT_THAT(faults(), testing::IsEmpty());
  ASSERT_EQ(BackupFolder(volume, "/backup").save(stale), ok());
  EXPECT_THAT(faults(), testing::ElementsAre(HasSubstr("does not know s02")));
  restore();
  EXPECT_GT(world.read("s02").value().snapshot->position(), Position{});
}

TEST_F(OfficeBackupTest, ARunThatFailsAfterARulingLeavesAChainThatGoesOn) {
  ASSERT_EQ(back_up(world), ok());
  world.run_for(10s);
  world.plant().stop();
  world.start_plant("s01");
  ASSERT_TRUE(world.reaches(ChainState::forked));
  ASSERT_TRUE(world.eventually([&] { return world.run("new-lineage", kRuling).ok(); }));
  ASSERT_TRUE(world.catches_up());
  volume.faults.full_under = "/chains/";
  ASSERT_FALSE(back_up(world).ok());
  volume.faults = {};
  EXPECT_THAT(faults(), testing::IsEmpty());

  restore();
  ASSERT_TRUE(world.reaches(ChainState::forked));
  ASSERT_TRUE(world.eventually([&] { return world.run("new-lineage", kRuling).ok(); }));
  const Position head = world.plant().store().position();
  const auto has_head = [&] {
    const EraPosition through = world.office("o1").replica("s01")->store().complete_through();
    return through.era == 1 && through.position >= head;
  };
  EXPECT_TRUE(world.eventually(has_head));
}

TEST_F(OfficeBackupTest, ADamagedOrMissingCompleteThroughIsAFaultThatTheNextRunMends) {
  const std::string path = "/backup/chains/s01/complete-through";
  ASSERT_EQ(back_up(world), ok());
  volume.flip_bit(path, 8 * 22);
  EXPECT_THAT(faults(), testing::ElementsAre(path + " is damaged"));
  EXPECT_EQ(faults_named_by_a_restore(), faults());
  ASSERT_EQ(volume.remove(path), ok());
  EXPECT_THAT(faults(), testing::ElementsAre(path + " is missing"));
  ASSERT_EQ(back_up(world), ok());
  EXPECT_THAT(faults(), testing::IsEmpty());
}

TEST_F(OfficeBackupTest, ARunThatBeginsAChainAgainAndIsCutShortLeavesNoFault) {
  OfficeOptions brief;
  brief.chain.store.retention = 5s;
  World forgetful({.nodes = 1, .office = brief});
  forgetful.run_for(3s);
  ASSERT_EQ(back_up(forgetful), ok());
  forgetful.run_for(60s);
  volume.faults.full_under = "/backup/chains/s01/complete-through";
  ASSERT_FALSE(back_up(forgetful).ok());
  volume.faults = {};
  ASSERT_THAT(BackupFolder(volume, "/backup").asides("s01"), testing::SizeIs(1));
  EXPECT_THAT(faults(), testing::IsEmpty());
  // As if it had stopped between its two renames.
  ASSERT_EQ(volume.rename("/backup/chains/s01", "/backup/chains/s01.tmp"), ok());
  EXPECT_THAT(faults(), testing::IsEmpty());
}

TEST_F(OfficeBackupTest, ADamagedDirectoryIsAFaultAndStopsNoRestore) {
  add_tokens(world, 1);
  ASSERT_EQ(back_up(world), ok());
  for (const std::string path : {"/backup/directory", "/backup/directory.copy"}) {
    volume.flip_bit(path, 200);
    const Result<Directory> directory = directory_in_backup(volume, "/backup", "o1");
    ASSERT_EQ(directory.status(), ok());
    EXPECT_EQ(directory->audit, world.any().directory().audit);
    EXPECT_THAT(faults(), testing::ElementsAre(path + " is missing or damaged"));
    EXPECT_EQ(faults_named_by_a_restore(), faults());
    ASSERT_EQ(back_up(world), ok());
  }
}

TEST_F(OfficeBackupTest, ACopyOfTheDirectoryThatRelease040HasLeftBehindIsNotUsed) {
  ASSERT_EQ(back_up(world), ok());
  const BackupFolder folder(volume, "/backup");
  ASSERT_EQ(folder.note_contents("s01", ColdRecord{}, {}), ok());
  volume.flip_bit("/backup/directory", 200);
  EXPECT_THAT(message_of(directory_in_backup(volume, "/backup", "o1").status()),
              testing::HasSubstr("may be older"));
  ASSERT_EQ(back_up(world), ok());
  EXPECT_THAT(faults(), testing::IsEmpty());
}

TEST_F(OfficeBackupTest, AKeeperThatMissedTheLastCommandCatchesUpWithTheRestoredOnes) {
  const NodeName survivor = world.replicas().back();
  world.crash(survivor);
  world.run_for(5s);
  const OfficeCommand command{"token", {{"name", "late"}}, make_token("late", Role::read)->record};
  ASSERT_EQ(world
                .outcome_of<Result<std::string>>(
                    [&](const auto& done) { world.any().run(command, done); })
                .status(),
            ok());
  ASSERT_EQ(back_up(world), ok());
  const std::vector<AuditEvent> audit = world.any().directory().audit;
  restore();
  world.start(survivor);
  world.run_for(10s);
  ASSERT_NO_FATAL_FAILURE(add_tokens(world, 1));
  for (const NodeName& node : world.up()) {
    const Directory& directory = world.office(node).directory();
    ASSERT_THAT(directory.audit, testing::SizeIs(audit.size() + 2)) << node;
    EXPECT_TRUE(std::equal(audit.begin(), audit.end(), directory.audit.begin())) << node;
    EXPECT_EQ(directory.audit[audit.size()].action, "quorum lost");
  }
  EXPECT_TRUE(world.catches_up("s01"));
}

TEST_F(OfficeBackupTest, TheLossOfAChainsExtentIsAFault) {
  ASSERT_EQ(back_up(world), ok());
  ASSERT_EQ(volume.remove("/backup/chains/s01/extent"), ok());
  EXPECT_THAT(faults(), testing::ElementsAre(HasSubstr("no extent")));
  EXPECT_EQ(faults_named_by_a_restore(), faults());
}

// Without it, the loss of an extent or of a folder of earlier/ would not show.
TEST_F(OfficeBackupTest, DamagedOrMissingContentsAreAFaultThatTheNextRunMends) {
  const std::string path = "/backup/contents";
  ASSERT_EQ(back_up(world), ok());
  volume.flip_bit(path, size_t{8} * 22);
  EXPECT_THAT(faults_named_by_a_restore(), testing::ElementsAre(path + " is damaged"));
  EXPECT_THAT(faults(), testing::ElementsAre(path + " is damaged"));
  ASSERT_EQ(volume.remove(path), ok());
  EXPECT_THAT(faults_named_by_a_restore(), testing::ElementsAre(path + " is missing"));
  EXPECT_THAT(faults(), testing::ElementsAre(path + " is missing"));
  ASSERT_EQ(back_up(world), ok());
  EXPECT_THAT(faults(), testing::IsEmpty());
}

TEST_F(OfficeBackupTest, ABackupOfAnEarlierReleaseNeedsNoContentsEvenIfTheNextRunIsCutShort) {
  ASSERT_EQ(back_up(world), ok());
  const std::string through = "/backup/chains/s01/complete-through";
  const std::string through_bytes = read_file(volume, through).value();
  ASSERT_EQ(volume.remove(through), ok());
  ASSERT_EQ(volume.remove("/backup/contents"), ok());
  EXPECT_THAT(faults(), testing::IsEmpty());
  EXPECT_THAT(faults_named_by_a_restore(), testing::IsEmpty());

  volume.faults.full_under = "/chains/";
  ASSERT_FALSE(back_up(world).ok());
  volume.faults = {};
  // As if it had come to the last step before it notes the chain.
  ASSERT_EQ(publish_file(volume, through, through_bytes), ok());
  EXPECT_THAT(faults(), testing::IsEmpty());
}

TEST_F(OfficeBackupTest, AFolderOfEarlierThatIsArchivedIsSoundThereAndIsMissedOnce) {
  enrol_s02();
  for (const char* source : {"s01", "s02"}) ASSERT_EQ(back_up(world, source), ok());
  const BackupFolder aside =
      BackupFolder(volume, "/backup").begin_aside("s01", world.any().directory()).value();
  ASSERT_EQ(volume.rename("/backup/chains/s01", aside.chain("s01")), ok());
  ASSERT_EQ(back_up(world), ok());
  ASSERT_EQ(volume.rename(aside.path(), "/archive"), ok());
  EXPECT_THAT(
      verify_office_backup(volume, "/archive", "/scratch", 1).value(),
      testing::ElementsAre(testing::Pair(
          "/archive/chains/s01", testing::Field(&BackupCheck::faults, testing::IsEmpty()))));
  EXPECT_THAT(faults(), testing::SizeIs(1));
  EXPECT_THAT(message_of(back_up(world)), HasSubstr("has lost earlier/s01/1"));
  EXPECT_THAT(faults(), testing::IsEmpty());
}

TEST_F(OfficeBackupTest, AFolderOfEarlierThatHasLostASmallFileIsMended) {
  world.plant().stop();
  world.start_plant("s01");
  world.run_for(3s);
  ASSERT_TRUE(world.eventually([&] { return world.run("new-lineage", kRuling).ok(); }));
  world.run_for(5s);
  ASSERT_EQ(back_up(world), ok());
  const BackupFolder aside =
      BackupFolder(volume, "/backup").begin_aside("s01", world.any().directory()).value();
  ASSERT_EQ(volume.rename("/backup/chains/s01", aside.chain("s01")), ok());
  ASSERT_EQ(back_up(world), ok());
  for (const char* file : {"/directory", "/weir-backup", "/chains/s01/breaks"}) {
    SCOPED_TRACE(file);
    const std::string bytes = read_file(volume, aside.path() + file).value();
    ASSERT_EQ(volume.remove(aside.path() + file), ok());
    EXPECT_THAT(faults(), testing::Not(testing::IsEmpty()));
    EXPECT_EQ(back_up(world), ok());
    EXPECT_THAT(faults(), testing::IsEmpty());
    EXPECT_EQ(read_file(volume, aside.path() + file).value_or(""), bytes);
  }
}

class LeftOutBackupTest : public OfficeBackupTest {
 protected:
  void SetUp() override {
    world.run_for(5s);
    TestPlant& clone = world.start_plant("s01");
    ASSERT_TRUE(world.reaches(ChainState::forked));
    world.run_for(5s);
    clone.stop();
    world.run_for(5s);
    ASSERT_TRUE(world.eventually([&] { return world.run("dismiss-fork", kRuling).ok(); }));
    world.run_for(5s);
    ASSERT_EQ(back_up(world), ok());
    ASSERT_GT(aside_count(), 0);
  }

  size_t aside_count() { return BackupFolder(volume, "/backup").asides("s01").size(); }
};

TEST_F(LeftOutBackupTest, APruneLeavesWhatWasSetAsideAndALostFolderIsMadeAgain) {
  const size_t count = aside_count();
  prune = true;
  ASSERT_EQ(back_up(world), ok());
  EXPECT_EQ(aside_count(), count);
  ASSERT_EQ(volume.remove("/backup/earlier"), ok());
  EXPECT_THAT(message_of(back_up(world)), HasSubstr("has lost earlier/s01/1"));
  EXPECT_EQ(aside_count(), count);
}

TEST_F(LeftOutBackupTest, APruneThroughAReplicaThatLacksThePoolLeavesIt) {
  const std::vector<std::string> names = volume.list("/backup/chains/s01/pool").value();
  ASSERT_EQ(world.machine(world.replicas().front()).disk.remove("/data/chains/s01/store/pool"),
            ok());
  prune = true;
  ASSERT_EQ(back_up(world), ok());
  EXPECT_EQ(volume.list("/backup/chains/s01/pool").value(), names);
}

TEST_F(LeftOutBackupTest, TheLossOfAnyFileOfThePoolIsAFault) {
  const fake::Disk::Image sound = volume.image();
  int files = 0;
  for (const auto& [path, bytes] : sound) {
    if (!path.starts_with("/backup/chains/s01/pool/") || path.ends_with("set-aside")) continue;
    ++files;
    volume.restore(sound);
    ASSERT_EQ(volume.remove(path), ok());
    EXPECT_THAT(faults(), testing::ElementsAre(path + " is missing"));
  }
  EXPECT_GT(files, 1);
}

TEST(BackupContents, Version1Opens) {
  const auto contents =
      load_state<BackupContents>(posix_file_system(), golden_path("backup-contents-1.bin"));
  EXPECT_THAT(contents->chains, testing::ElementsAre("chains/s01"));
}

}  // namespace
}  // namespace weir::office
