// Backups, retention and the cold store together never erase the last copy of anything.
#include <gmock/gmock.h>

#include "store/backup/cold_copy.h"
#include "store/backup/test_backup.h"
#include "store/cold/cold_file.h"
#include "store/common/retention_setting.h"
#include "store/read/kept_rollups.h"
#include "store/read/series_fold.h"
#include "store/upkeep/cold_keeper.h"
#include "store/upkeep/erasure_preview.h"

namespace weir::test_store {
namespace {

using namespace storage;

RetentionSetting setting(const std::vector<std::string>& rules) {
  return must(parse_retention(rules));
}

// Of a series' samples, whether they are rows or rollups.
struct Counter final : SeriesFold {
  void begin(SeriesId /*series*/) override {}
  Status add(const Rows& /*rows*/, size_t begin, size_t end) override {
    count += end - begin;
    return ok();
  }
  bool can_take(const Summary& /*summary*/, bool /*is_in_rhythm*/) const override { return true; }
  Status take(const Summary& summary) override {
    count += summary.count;
    return ok();
  }
  Status end() override { return ok(); }

  uint64_t count = 0;
};

class LastCopy : public BackupTest {
 protected:
  LastCopy() {
    EXPECT_EQ(volume.make_folder("cold"), ok());
    EXPECT_EQ(bucket->put_text(office_note("first", kConfirmedWord), ""), ok());
  }

  void start_with_cold_store(const RetentionSetting& retention) {
    node.options.cold = std::make_shared<ColdStore>(bucket);
    node.options.hot = 40s;
    node.options.scrub_period = 20s;
    keep_only(retention);
    node.store->cold_keeper().set_leave({"first", Position{UINT64_MAX}, true, true});
  }
  void write(size_t seals) {
    chain.add_seals(seals);
    node.offer(std::span(chain.sealed).last(seals));
    world.scheduler.run_for(15s);
  }
  // As `trend` reads them.
  uint64_t samples_of_a() const {
    const SnapshotPtr snapshot = node.store->snapshot();
    const bool has_rollups = rolled_up_through_ns(*snapshot, 0).has_value();
    Counter counter;
    EXPECT_EQ(fold_rows(has_rollups ? with_kept_rollups(*snapshot, 0) : *snapshot, {{0}}, counter),
              ok());
    return counter.count;
  }

  std::vector<std::string> chains() {
    std::vector<std::string> all{"backup"};
    for (const std::string& name :
         node.machine.disk.list("aside").value_or(std::vector<std::string>())) {
      all.push_back("aside/" + name);
    }
    return all;
  }
  void back_up_with_cold_files(bool prune) {
    fake::Disk& disk = node.machine.disk;
    Backup backup(node.office());
    ColdCopy cold(disk, "office", "s01", node.options.cold, [this] { return chains(); }, inventory);
    const ColdCopy::Counts counts = must(cold.add(backup.cold_files(), "first", true));
    backup.distrust(counts.distrusted, counts.outage);
    if (prune && counts.is_faultless()) {
      must(backup.write_and_prune(disk, "backup", asides_on(disk)));
      ASSERT_EQ(cold.prune(), ok());
    } else {
      must(backup.write(disk, "backup", asides_on(disk)));
    }
    inventory = cold.inventory();
  }
  void put_back_what_is_lost() {
    fake::Disk& disk = node.machine.disk;
    const auto copies = find_copies(disk, "office", chains(), "s01");
    for (const auto& [stub, is_lost] : node.store->cold_keeper().stubs()) {
      for (const FilePart& part :
           is_lost ? find_parts(disk, copies, stub) : std::vector<FilePart>()) {
        const auto mend = [&](const auto& done) {
          node.store->cold_keeper().mend(stub, part.file, part.range, done);
        };
        ASSERT_EQ(world.wait<Status>(mend), ok());
      }
    }
    world.scheduler.run_for(15s);
  }
  void lose(const Stored& stub) {
    ASSERT_EQ(bucket->remove(stub.cold->object().key), ok());
    world.scheduler.run_for(45s);
  }
  static Table rows_of_b(Table table) {
    std::erase_if(table, [](const auto& row) { return row.first.first != "b"; });
    return table;
  }

  fake::Disk volume{world.scheduler};
  std::shared_ptr<ObjectStore> bucket = folder_objects(volume, "cold", "all");
  ColdInventory inventory;
};

TEST(KeptRollups, NoChangeThatKeepsThemForLessTimeCountsUnconfirmed) {
  const RetentionRecord in_force{1, setting({"m *=10y", "a *=30d+rollups", "1y"})};
  const auto waits = [&](const RetentionSetting& next) {
    return RetentionVote(next, in_force, {{.setting = next, .has_rows = true}}, 1).next() ==
           in_force;
  };
  EXPECT_TRUE(waits(setting({"m *=10y", "1y"})));
  EXPECT_FALSE(waits(setting({"m *=10y", "a *=1y+rollups", "1y"})));
  EXPECT_FALSE(waits(setting({"10y"})));
}

TEST_F(LastCopy, KeptRollupsGoOnlyIfThePreviewNamesThem) {
  const RetentionSetting before = setting({"a *=10s+rollups", "10y"});
  keep_only(before);
  write(40);
  const fake::Disk::Image image = node.machine.disk.image();
  const std::vector<std::vector<std::string>> changes{{"a *=10s", "10y"},
                                                      {"a *=10s+rollups", "30s"},
                                                      {"b *=10y", "30s"},
                                                      {"a *=1h", "10y"},
                                                      {"a*=5s+rollups", "10y"}};
  int losses = 0;
  for (const auto& rules : changes) {
    SCOPED_TRACE(rules.front());
    node.stop();
    node.machine.disk.restore(image);
    keep_only(before);
    const auto erasure =
        must(ErasurePreview(node.store->history(), before, setting(rules)).count());
    keep_only(setting(rules));
    const bool has_lost = samples_of_a() < 80;
    EXPECT_EQ(erasure.erased_rollup_count, has_lost ? 1 : 0);
    if (has_lost) EXPECT_THAT(erasure.rollup_examples, testing::ElementsAre("a v"));
    losses += has_lost ? 1 : 0;
  }
  EXPECT_EQ(losses, 3);
}

TEST_F(LastCopy, KeptRollupsAreReadAfterARestoreWithAnotherRetention) {
  keep_only(setting({"a *=10s+rollups"}));
  write(40);
  must(back_up());
  restore();
  EXPECT_EQ(samples_of_a(), 80);
  EXPECT_FALSE(rolled_up_through_ns(*node.store->snapshot(), 1));
}

TEST_F(LastCopy, ErasedRollupsLeaveTheColdStoreAndStayInABackup) {
  start_with_cold_store(setting({"a *=10s+rollups"}));
  write(40);
  back_up_with_cold_files(false);
  start_with_cold_store(setting({"a *=10s"}));
  world.scheduler.run_for(1min);
  back_up_with_cold_files(false);
  const fake::Disk::Image claimed = volume.image();
  ASSERT_EQ(volume.remove("cold/claims"), ok());
  world.scheduler.run_for(10min);
  for (const auto& [path, bytes] : volume.image()) {
    if (path.ends_with(".span")) EXPECT_EQ(bytes.find("WEIRROLL"), std::string::npos) << path;
  }
  volume.restore(claimed);
  restore();
  start_with_cold_store(setting({"a *=10s+rollups"}));
  EXPECT_EQ(samples_of_a(), 80);
}

TEST_F(LastCopy, ARuleSparesARepeatedSampleThatItsRollupsCannotReplace) {
  keep_only(setting({"a *=10s+rollups"}));
  for (const int64_t first : {0, 99}) {
    Tick tick{.closes_seal = true};
    for (int64_t second = first; second < first + 100; ++second)
      tick.writes.push_back({"a", second * kSecondNs});
    chain.add(std::move(tick));
    node.offer(chain.sealed.back());
  }
  write(20);
  Counter counter;
  EXPECT_EQ(fold_rows(with_spare_rows(*node.store->snapshot(), 0), {{0}}, counter), ok());
  EXPECT_EQ(counter.count, 199 + 40);
  EXPECT_LT(node.store->stats().row_count, 100);
}

TEST_F(LastCopy, ARuleGoesOnPastALostObject) {
  start_with_cold_store({});
  write(60);
  lose(node.store->cold_keeper().stubs().front().first);
  start_with_cold_store(setting({"a *=10s"}));
  world.scheduler.run_for(2min);
  EXPECT_LT(node.store->stats().row_count, 180);  // of 240
}

TEST_F(LastCopy, ALostObjectIsMendedByTheFilesFromBeforeItsCompaction) {
  start_with_cold_store({});
  write(9);
  back_up_with_cold_files(false);
  write(40);
  const Stored stub = node.store->cold_keeper().stubs().front().first;
  ASSERT_EQ(stub.header().seals_after, 8);
  lose(stub);
  back_up_with_cold_files(true);
  put_back_what_is_lost();
  EXPECT_EQ(node.table(), chain.table_at(chain.last().position));
  EXPECT_FALSE(node.alarmed("cold_damaged"));
}

TEST_F(LastCopy, ThePartOfALostObjectThatABackupHasIsSetAside) {
  start_with_cold_store({});
  write(5);
  back_up_with_cold_files(false);
  const Table part = node.table();
  write(40);
  lose(node.store->cold_keeper().stubs().front().first);
  back_up_with_cold_files(true);
  ASSERT_THAT(chains(), testing::SizeIs(2));
  restore("aside/0");
  EXPECT_EQ(node.table(), part);
}

TEST_F(LastCopy, ABackupInAnOutageOfTheStoreLeavesNoHole) {
  start_with_cold_store({});
  write(5);
  back_up_with_cold_files(false);
  write(40);
  ASSERT_EQ(volume.rename("cold", "away"), ok());
  back_up_with_cold_files(false);
  ASSERT_EQ(volume.rename("away", "cold"), ok());
  restore();
  start_with_cold_store({});
  EXPECT_EQ(node.table(), chain.table_at(chain.last().position));
}

class SeededLastCopy : public LastCopy, public testing::WithParamInterface<uint64_t> {};

// The store loses only objects whose rows a backup has had. So nothing may be lost for good.
TEST_P(SeededLastCopy, OutlastsPrunesRestoresAndLostObjects) {
  std::mt19937_64 random(GetParam());
  const RetentionSetting retention =
      setting({GetParam() % 2 == 0 ? "a *=130s+rollups" : "a *=30s+rollups"});
  start_with_cold_store(retention);
  Position backed_up;
  Node second(world, "c", node.options);
  second.options.retention = 50s;
  for (int step = 0; step < 30 && !HasFailure(); ++step) {
    SCOPED_TRACE(step);
    write(1 + random() % 8);
    const auto stubs = node.store->cold_keeper().stubs();
    const uint64_t choice = random() % 8;
    if (choice < 3) {
      back_up_with_cold_files(choice > 0);
      backed_up = chain.last().position;
    } else if (choice < 6 && !stubs.empty()) {
      const Stored& stub = stubs[random() % stubs.size()].first;
      if (stub.range().last <= backed_up) lose(stub);
    } else if (choice == 6 && backed_up > Position{}) {
      restore();
      start_with_cold_store(retention);
      node.offer(chain.sealed);
    }
    if (step == 15) {  // a second office begins from a copy, and keeps less
      second.stop();
      second.machine.disk.restore(node.machine.disk.image());
      second.start();
      second.store->cold_keeper().set_leave({"second", Position{UINT64_MAX}, true, true});
    }
    if (choice != 7 && step != 29) continue;
    world.scheduler.run_for(90s);
    put_back_what_is_lost();
    ASSERT_EQ(rows_of_b(node.table()), rows_of_b(chain.table_at(chain.last().position)));
    ASSERT_EQ(samples_of_a(), chain.live.size());
  }
}

// Two offices with other retentions take turns at one folder, as no check of their names allows.
TEST_P(SeededLastCopy, ABackupHasAllThatItsWriterShowsAndForgetsOnlyInAPrune) {
  std::mt19937_64 random(GetParam());
  fake::Disk& disk = node.machine.disk;
  Node other(world, "c");
  Node spare(world, "d");
  for (Node* one : {&node, &other}) {
    one->options.retention = std::array{0s, 30s, 60s}[random() % 3];
    if (random() % 2 == 0) one->options.retention_rules = {{"a *", 20s}};
    one->start();
  }
  const auto restored = [&](const std::vector<std::string>& folders) {
    Table all;
    for (const std::string& folder : folders) {
      spare.stop();
      spare.machine.disk.restore(disk.image());
      EXPECT_EQ(spare.machine.disk.remove("data"), ok());
      EXPECT_THAT(must(restore_backup(spare.machine.disk, folder, "data")).faults,
                  testing::IsEmpty());
      spare.start();
      all.merge(spare.table());
    }
    return all;
  };
  const auto has_all_of = [](const Table& all, const Table& some) {
    return std::ranges::all_of(some, [&](const auto& row) { return all.contains(row.first); });
  };
  Table had;
  for (int step = 0; step < 16; ++step) {
    SCOPED_TRACE(step);
    write(1 + random() % 12);
    other.offer(chain.sealed);
    world.scheduler.run_for(5s);
    const Node& writer = random() % 2 == 0 ? node : other;
    const bool prune = random() % 4 == 0;
    const Status run = write_backup(writer.office(), disk, prune).status();
    if (!run.ok()) ASSERT_THAT(message_of(run), testing::HasSubstr("had expired"));
    if (run.ok()) ASSERT_TRUE(has_all_of(restored({"backup"}), writer.table()));
    const Table before = std::exchange(had, restored(chains()));
    if (!prune || !run.ok()) ASSERT_TRUE(has_all_of(had, before));
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, SeededLastCopy,
                         testing::Values(1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 142, 326));

}  // namespace
}  // namespace weir::test_store
