// What a backup does with rows that only it has.
#include <gmock/gmock.h>

#include "base/test_golden.h"
#include "store/backup/files.h"
#include "store/backup/test_backup.h"

namespace weir::test_store {
namespace {

class AsideTest : public BackupTest {
 protected:
  AsideTest() {
    node.options.compact = false;
    node.start();
  }

  // The rows of seals `first` to `last`, as a store has them that has nothing else.
  size_t rows_of_seals(size_t first, size_t last) const {
    Table table;
    chain.play({chain.sealed[first]->header().after.position, end_of(chain.sealed[last])}, table,
               0);
    return table.size();
  }

  std::vector<std::string> span_files_in(const std::string& folder) {
    std::vector<std::string> paths;
    for (const auto& [path, bytes] : node.machine.disk.image()) {
      if (path.starts_with(folder + "/") && path.ends_with(".span")) paths.push_back(path);
    }
    return paths;
  }

  // Seal 2 never comes, and seals 3 to 5 are backed up as they wait behind it.
  void back_up_behind_a_gap() {
    chain.add_seals(6);
    node.offer(part(chain.sealed, 0, 2));
    node.offer(part(chain.sealed, 3, 6));
    must(back_up());
  }

  void give_up_the_gap() {
    ASSERT_EQ(
        node.start_lineage({end_of(chain.sealed[1]), chain.lineage(), end_of(chain.sealed[2])}),
        ok());
  }

  // Calls `check_restored` on a restore of what each cut of the next backup leaves.
  void cut_short_at_each_step(const std::function<void()>& check_restored) {
    const StoreOptions options = node.options;
    const fake::Disk::Image image = node.machine.disk.image();
    for (uint64_t step = 0, done = 0; done == 0; ++step) {
      SCOPED_TRACE(step);
      node.stop();
      node.machine.disk.restore(image);
      node.options = options;
      node.start();
      node.machine.disk.faults.changes_until_frozen = step;
      done = back_up().ok();
      node.machine.disk.faults = {};
      node.machine.lose_power();
      restore(must(outline_backup(node.machine.disk, "backup")).folder);
      check_restored();
    }
  }
};

TEST_F(AsideTest, HeldFilesThatARuleErasesOnceTheirGapIsGivenUpAreKept) {
  back_up_behind_a_gap();
  give_up_the_gap();
  chain.add_seals(20);
  node.offer(part(chain.sealed, 6, 26));
  keep_only({.rules = {{"a *", 5s}}});
  const std::vector<std::string> aside = must(back_up()).set_aside;
  ASSERT_FALSE(aside.empty());
  restore(aside.back());
  EXPECT_EQ(node.table().size(), rows_of_seals(3, 5));
}

TEST_F(AsideTest, HeldFilesThatTheNextEraHasAreNotKeptTwice) {
  back_up_behind_a_gap();
  give_up_the_gap();
  const Table table = node.table();
  EXPECT_TRUE(must(back_up()).set_aside.empty());
  EXPECT_EQ(span_files_in("backup").size(), 5);
  restore();
  EXPECT_EQ(node.table(), table);
}

TEST_F(AsideTest, HeldFilesThatARulingOnAForkDropsAreKept) {
  back_up_behind_a_gap();
  Chain rebuilt(2);
  rebuilt.add_seals(1);
  node.office().pool_held();
  ASSERT_EQ(node.start_lineage({end_of(chain.sealed[1]), rebuilt.lineage()}), ok());
  node.offer(rebuilt.sealed);
  const std::vector<std::string> aside = must(back_up()).set_aside;
  ASSERT_EQ(aside.size(), 1);
  restore(aside[0]);
  EXPECT_EQ(node.table().size(), rows_of_seals(3, 5));
}

TEST_F(AsideTest, UnsealedTicksThatARulingLeftOutShowUnderTheBestNamesThatAreKnown) {
  chain.add_seals(2);
  node.offer(chain.sealed);
  std::vector<storage::Stored> late{{.span = chain.add({.writes = {{"a", 1}}})}};
  chain.add({.writes = {{"new", 2}}});
  late.push_back({.span = chain.add({.writes = {{"b", 3}, {"new", 4}}})});
  storage::PoolFolder pool(node.machine.disk, "data");
  ASSERT_EQ(pool.keep(late), ok());
  ASSERT_EQ(node.machine.disk.make_folder("aside"), ok());
  const auto new_folder = [count = 0]() mutable -> Result<std::string> {
    return fmt::format("aside/{}", count++);
  };
  must(Backup(node.office(), must(pool.list())).write(node.machine.disk, "backup", new_folder));
  const auto shown_in = [&](const std::string& folder) {
    restore(folder);
    std::vector<Table::key_type> samples;
    for (const auto& [sample, write] : node.table()) samples.push_back(sample);
    return samples;
  };
  using testing::Pair;
  EXPECT_THAT(shown_in("aside/0"), testing::ElementsAre(Pair("a", 1)));
  EXPECT_THAT(shown_in("aside/1"),
              testing::ElementsAre(Pair("unnamed:2", 4), Pair("unproved:b", 3)));
}

TEST_F(AsideTest, AFolderThatBeginsAtABreakKnowsTheSeriesFromBeforeIt) {
  chain.add_seals(3);
  Chain old = chain;
  old.add_seals(2);
  node.offer(old.sealed);
  ASSERT_EQ(node.start_lineage({old.last().position, chain.lineage(), chain.last().position}),
            ok());
  chain.add({.writes = {{"a", 1}}, .opens_epoch = true});
  chain.add_seals(3);
  node.offer(part(chain.sealed, 3, 6));
  must(back_up());
  chain.add_seals(20);
  node.offer(part(chain.sealed, 6, 26));
  keep_only({.rules = {{"a *", 5s}}});
  const std::vector<std::string> aside = must(back_up()).set_aside;
  ASSERT_EQ(aside.size(), 2);
  restore(aside.back());
  EXPECT_EQ(node.table().size(), rows_of_seals(3, 5));
}

TEST_F(AsideTest, AnEmptiedStoreThatHasGivenUpItsGapHidesNoRowOfTheBackup) {
  chain.add_seals(3);
  chain.add({.writes = {{"c", 1}}});
  node.offer(chain.live);
  const Table whole = node.table();
  must(back_up());
  chain.add_seals(3);
  Node emptied(world, "b");
  emptied.offer(chain.sealed.back());
  ASSERT_EQ(emptied.start_lineage({Position{}, chain.lineage(), end_of(chain.sealed[4])}), ok());
  const fake::Disk::Image before = node.machine.disk.image();
  // As release 0.2.0 left it, too.
  for (const bool has_the_break : {false, true}) {
    node.stop();
    node.machine.disk.restore(before);
    if (has_the_break) {
      ASSERT_EQ(storage::write_breaks(node.machine.disk, "backup", emptied.office().breaks()),
                ok());
    }
    const BackupReport report = must(write_backup(emptied.office(), node.machine.disk));
    ASSERT_FALSE(report.set_aside.empty());
    EXPECT_TRUE(must(write_backup(emptied.office(), node.machine.disk)).set_aside.empty());
    restore(report.set_aside.back());
    EXPECT_EQ(node.table(), whole);
  }
}

TEST_F(AsideTest, AFullScratchFolderIsNoFaultOfTheBackup) {
  back_up_behind_a_gap();
  node.machine.disk.faults.full_under = "scratch";
  EXPECT_TRUE(
      absl::IsFailedPrecondition(verify_backup(node.machine.disk, "backup", "scratch").status()));
}

TEST_F(AsideTest, VerifyingFindsAMissingHeldFile) {
  back_up_behind_a_gap();
  EXPECT_TRUE(check().faults.empty());
  ASSERT_EQ(node.machine.disk.remove(span_files_in("backup").back()), ok());
  EXPECT_FALSE(check().faults.empty());
}

TEST_F(AsideTest, VerifyingFindsThatTheLastFileOfAnAsideIsMissing) {
  chain.add_seals(4);
  node.offer(chain.sealed);
  must(back_up());
  chain.add_seals(20);
  node.offer(chain.sealed);
  keep_only({.rules = {{"a *", 5s}}});
  const std::string aside = must(back_up()).set_aside.at(0);
  EXPECT_TRUE(check(aside).faults.empty());
  ASSERT_EQ(node.machine.disk.remove(span_files_in(aside).back()), ok());
  EXPECT_FALSE(check(aside).faults.empty());
}

TEST_F(AsideTest, AFileThatIsMovedOutAfterTheStoreErasedItCostsOnlyItsOwnRows) {
  chain.add_seals(12);
  node.offer(chain.sealed);
  must(back_up());
  keep_only({5s});
  ASSERT_EQ(node.machine.disk.remove(span_files_in("backup").at(1)), ok());
  const BackupReport report = must(back_up());
  EXPECT_TRUE(report.had_lost_spans);
  ASSERT_EQ(report.set_aside.size(), 2);
  restore(report.set_aside[0]);
  EXPECT_EQ(node.table(), chain.table_at(end_of(chain.sealed[0])));
  restore(report.set_aside[1]);
  EXPECT_EQ(node.table().size(), rows_of_seals(2, 11));
}

TEST_F(AsideTest, AFileThatSeemsDamagedIsReplacedOnlyIfTheStoreHasAllItsRows) {
  chain.add_seals(12);
  node.offer(chain.sealed);
  must(back_up());
  fake::Disk& disk = node.machine.disk;
  const auto flip = [&](const std::string& path) {
    disk.flip_bit(path, 8 * disk.image().at(path).size() - 1);
  };
  flip(span_files_in("backup").at(1));
  must(back_up());
  EXPECT_THAT(check().faults, testing::IsEmpty());

  keep_only({.rules = {{"a *", 5s}}});
  const std::string path = span_files_in("backup").at(1);
  flip(path);
  EXPECT_THAT(message_of(back_up().status()), testing::HasSubstr(path));
  const auto no_folder = []() -> Result<std::string> { return "aside"; };
  EXPECT_THAT(message_of(split_at_holes(disk, "backup", {}, no_folder).status()),
              testing::HasSubstr(path));
  flip(path);
  must(back_up());
  restore();
  EXPECT_EQ(node.table(), chain.table_at(chain.last().position));
}

TEST_F(AsideTest, ABackupThatIsCutShortAsItBeginsAgainIsTheOldOneOrTheNew) {
  chain.add_seals(3);
  node.offer(chain.sealed);
  const Table old = node.table();
  must(back_up());
  chain.add_seals(10);
  node.offer(chain.sealed);
  keep_only({5s});
  const Table fresh = node.table();
  cut_short_at_each_step([&] { EXPECT_TRUE(node.table() == old || node.table() == fresh); });
}

TEST_F(AsideTest, ABackupThatIsCutShortHasNoBreakBeyondAnUnfinishedEra) {
  chain.add_seals(2);
  node.offer(chain.sealed);
  must(back_up());
  Chain second(2);
  Chain third(3);
  second.add_seals(3);
  third.add_seals(1);
  ASSERT_EQ(node.start_lineage({chain.last().position, second.lineage()}), ok());
  node.offer(second.sealed);
  ASSERT_EQ(node.start_lineage({second.last().position, third.lineage()}), ok());
  node.offer(third.sealed);
  cut_short_at_each_step(
      [&] { EXPECT_EQ(node.office().complete_through().era, node.office().breaks().size()); });
}

TEST_F(AsideTest, ABackupThatIsCutShortRestoresAllOfAnAdmissionOrNone) {
  chain.add_seals(2);
  node.offer(chain.sealed);
  must(back_up());
  const Table before = node.table();
  Chain run(2);
  run.add({.writes = {{"late", 1}}, .closes_seal = true});
  run.add({.writes = {{"later", 1}}, .closes_seal = true});
  const Position resumed = chain.last().position;
  ASSERT_EQ(node.start_lineage(
                {.old_last = resumed, .lineage = run.lineage(), .admitted = AdmittedRun{}}),
            ok());
  node.offer(run.sealed);
  ASSERT_EQ(node.start_lineage({.old_last = run.last().position,
                                .lineage = chain.lineage(),
                                .new_after = resumed,
                                .shared_through = resumed,
                                .resumes = true}),
            ok());
  const Table after = node.table();
  ASSERT_NE(after, before);
  cut_short_at_each_step([&] {
    EXPECT_THAT(node.office().breaks().size(), testing::AnyOf(0, 2));
    EXPECT_EQ(node.table(), node.office().breaks().empty() ? before : after);
  });
}

TEST_F(AsideTest, ADamagedFileOfTheStoreKeepsNoLaterFileFromTheBackup) {
  chain.add_seals(4);
  node.offer(chain.sealed);
  node.machine.disk.flip_bit(span_files_in("data").at(1), 800);
  EXPECT_TRUE(absl::IsDataLoss(back_up().status()));
  EXPECT_EQ(span_files_in("backup").size(), 3);
}

// The store has erased the journal's rows. Every run reads each backup that was set aside.
TEST_F(AsideTest, ADamagedJournalIsLeftAsItIsUntilAPersonMovesIt) {
  for (int64_t time_ns = 1; time_ns <= 5; ++time_ns) chain.add({.writes = {{"a", time_ns}}});
  node.offer(chain.live);
  must(back_up());
  chain.add_seals(20);
  node.offer(chain.sealed);
  keep_only({10s});
  fake::Disk& disk = node.machine.disk;
  const std::string journal = "backup/era-0/journal";
  const std::string path = journal + "/" + must(disk.list(journal)).front();
  disk.flip_bit(path, 800);
  const std::string damaged_bytes = disk.image().at(path);

  const auto aside = []() -> Result<std::string> { return "aside"; };
  for (const Status& run :
       {back_up().status(), split_at_holes(disk, "backup", {}, aside).status()}) {
    EXPECT_THAT(message_of(run), testing::HasSubstr(journal + " is damaged"));
  }
  ASSERT_TRUE(disk.image()[path] == damaged_bytes);
  ASSERT_EQ(disk.remove(journal), ok());
  must(back_up());
  const Table table = node.table();
  restore();
  EXPECT_EQ(node.table(), table);
}

TEST_F(AsideTest, ReadsTheSecondVersionOfAnExtent) {
  ASSERT_EQ(publish_file(node.machine.disk, "data/extent", golden("backup-extent-2.bin")), ok());
  EXPECT_EQ(must(storage::read_extent(node.machine.disk, "data")),
            (storage::Extent{{1, Position{9}}, {{1, {Position{12}, Position{20}}}}, true}));
}

}  // namespace
}  // namespace weir::test_store
