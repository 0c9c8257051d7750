#include "base/record_log.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "fake/disk.h"

namespace weir {
namespace {

using Records = std::map<uint64_t, std::string>;

class Bench {
 public:
  explicit Bench(uint64_t seed = 1) : scheduler(seed) {}

  Status open(bool cut_at_damage = false) {
    found.clear();
    const RecordLog::Options options{
        .folder = "/log", .segment_bytes = 200, .cut_at_damage = cut_at_damage};
    WEIR_ASSIGN(log, RecordLog::open(disk, options, [&](uint64_t number, std::string_view record) {
                  found[number] = record;
                  return ok();
                }));
    return ok();
  }

  void fill(int count) {
    ASSERT_TRUE(open().ok());
    for (int i = 1; i <= count; ++i) ASSERT_TRUE(log->append("record ", std::to_string(i)).ok());
    ASSERT_TRUE(log->sync().ok());
  }

  fake::Scheduler scheduler;
  fake::Disk disk{scheduler};
  std::unique_ptr<RecordLog> log;
  Records found;
};

TEST(RecordLog, KeepsRecordsOfEverySizeAcrossSegments) {
  Bench bench;
  ASSERT_TRUE(bench.open().ok());
  Records written;
  for (const size_t size : {0, 1, 300, 65'500, 70'000, 5}) {
    const std::string body(size, 'b');
    written[bench.log->next()] = "head" + body;
    ASSERT_TRUE(bench.log->append("head", body).ok());
  }
  ASSERT_TRUE(bench.log->sync().ok());
  for (const auto& [number, record] : written) EXPECT_EQ(*bench.log->read(number), record);
  bench.disk.lose_power();
  ASSERT_TRUE(bench.open().ok());
  EXPECT_EQ(bench.found, written);
}

TEST(RecordLog, NoFlippedBitLosesARecordSilently) {
  Bench bench;
  bench.fill(12);
  const fake::Disk::Image image = bench.disk.image();
  int refusals = 0;
  for (const auto& [path, bytes] : image) {
    for (uint64_t bit = 0; bit < bytes.size() * 8; bit += 3) {
      bench.disk.restore(image);
      bench.disk.flip_bit(path, bit);
      const Status status = bench.open();
      if (status.ok()) {
        ASSERT_EQ(bench.found.size(), 12) << path << " bit " << bit;
        continue;
      }
      ++refusals;
      ASSERT_TRUE(absl::IsDataLoss(status)) << status;
      ASSERT_TRUE(bench.open(true).ok());
      ASSERT_FALSE(bench.log->damage().ok());
      ASSERT_EQ(bench.log->next(), bench.found.size() + 1);
      ASSERT_TRUE(bench.open().ok());
    }
  }
  EXPECT_GT(refusals, 1000);
}

TEST(RecordLog, AMissingSegmentIsDamage) {
  Bench bench;
  bench.fill(20);
  ASSERT_TRUE(bench.disk.remove("/log/" + bench.disk.list("/log")->at(1)).ok());
  EXPECT_TRUE(absl::IsDataLoss(bench.open()));
}

TEST(RecordLog, TrimsTruncatesAndRestarts) {
  Bench bench;
  bench.fill(20);
  ASSERT_TRUE(bench.log->trim_before(9).ok());
  ASSERT_TRUE(bench.log->truncate_from(12).ok());
  bench.disk.lose_power();
  ASSERT_TRUE(bench.open().ok());
  EXPECT_EQ(bench.log->first(), 6);
  EXPECT_EQ(bench.found.rbegin()->second, "record 11");
  ASSERT_TRUE(bench.log->restart_at(100).ok());
  bench.disk.lose_power();
  ASSERT_TRUE(bench.open().ok());
  EXPECT_TRUE(bench.found.empty());
  EXPECT_EQ(bench.log->next(), 100);
}

TEST(RecordLog, ATrimmedSegmentIsWrittenOverAndShowsNoneOfItsOldRecords) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    Bench bench(seed);
    bench.fill(20);
    ASSERT_TRUE(bench.log->trim_before(16).ok());
    const uint64_t used_bytes = bench.disk.used_bytes();
    uint64_t synced = 20;
    bench.disk.faults = {.changes_until_frozen = bench.scheduler.below(60)};
    while (synced < 27 && bench.log->append("record ", std::to_string(synced + 1)).ok() &&
           bench.log->sync().ok()) {
      ++synced;
    }
    EXPECT_LT(bench.disk.used_bytes(), used_bytes + 100);
    bench.disk.faults = {};
    bench.disk.thaw();
    bench.disk.lose_power();
    ASSERT_EQ(bench.open(), ok()) << "seed " << seed;
    ASSERT_THAT(bench.log->next() - 1, testing::AnyOf(synced, synced + 1)) << "seed " << seed;
    for (const auto& [number, record] : bench.found)
      ASSERT_EQ(record, fmt::format("record {}", number));
  }
}

// Appends, syncs and truncates until the disk fails. `synced` is how many records must survive.
void work_until_failure(Bench& bench, Records& written, size_t& synced) {
  for (int step = 0; step < 30; ++step) {
    if (bench.scheduler.chance(0.3)) {
      if (!bench.log->sync().ok()) return;
      synced = written.size();
    } else if (bench.scheduler.chance(0.1)) {
      const size_t kept = written.size() - std::min(written.size(), bench.scheduler.below(8));
      synced = std::min(synced, kept);
      if (!bench.log->truncate_from(kept + 1).ok()) return;
      written.erase(written.upper_bound(kept), written.end());
    } else {
      std::string& record = written[bench.log->next()];
      record = std::to_string(bench.scheduler.random());
      if (!bench.log->append(record).ok()) return;
    }
  }
}

TEST(RecordLog, CrashesAndFailedSyncsKeepAPrefixWithAllThatWasSynced) {
  for (uint64_t seed = 0; seed < 1000; ++seed) {
    Bench bench(seed);
    ASSERT_TRUE(bench.open().ok());
    for (int round = 0; round < 8; ++round) {
      Records written = bench.found;
      size_t synced = written.size();
      bench.disk.faults = {.sync_failure = 0.1, .changes_until_frozen = bench.scheduler.below(60)};
      work_until_failure(bench, written, synced);
      bench.disk.faults = {};
      bench.disk.thaw();
      if (bench.scheduler.chance(0.5)) bench.disk.lose_power();
      ASSERT_EQ(bench.open(), ok()) << "seed " << seed;
      ASSERT_GE(bench.found.size(), synced) << "seed " << seed;
      for (const auto& [number, record] : bench.found) ASSERT_EQ(record, written[number]) << seed;
    }
  }
}

}  // namespace
}  // namespace weir
