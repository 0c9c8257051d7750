// Replacing damaged and unreadable files with a peer's.
#include "store/exchange/test_exchange.h"
#include "store/test_selection.h"

namespace weir::test_store {
namespace {

TEST_F(ExchangeTest, TheScrubFindsRotAndAPeerRepairsIt) {
  a.options.scrub_period = 20s;
  a.start();
  chain.add_seals(5);
  a.offer(chain.sealed);
  b.offer(chain.sealed);
  damage_a_block(a, 2);
  world.network.isolate("b");
  world.scheduler.run_for(25s);
  EXPECT_TRUE(a.alarmed("span_damaged"));
  const SnapshotPtr snapshot = a.store->snapshot();
  EXPECT_TRUE(absl::IsDataLoss(read_table(*snapshot, everything(*snapshot)).status()));

  world.network.faults.cut.clear();
  world.scheduler.run_for(10s);
  EXPECT_FALSE(a.alarmed("span_damaged"));
  a.power_cycle();
  EXPECT_EQ(a.table(), b.table());
}

TEST_F(ExchangeTest, AFileThatStaysUnreadableIsRepairedByAPeer) {
  chain.add_seals(3);
  a.offer(chain.sealed);
  b.offer(chain.sealed);
  fail_reads(a, 1);
  a.store->suspect(range_of(chain.sealed[1]));
  world.scheduler.run_for(30s);
  EXPECT_FALSE(a.alarmed("span_damaged"));
  EXPECT_EQ(a.table(), b.table());
}

TEST_F(ExchangeTest, AnOnlyCopyIsServedAgainOnceItCanBeRead) {
  chain.add_seals(3);
  a.offer(chain.sealed);
  fail_reads(a, 1);
  EXPECT_FALSE(b.pull("a").ok());
  world.scheduler.run_for(30s);
  EXPECT_TRUE(a.alarmed("span_damaged"));

  a.machine.disk.faults = {};
  world.scheduler.run_for(10s);
  EXPECT_FALSE(a.alarmed("span_damaged"));
  EXPECT_EQ(b.pull("a"), ok());
  EXPECT_EQ(b.table(), chain.table_at(chain.last().position));
}

TEST_F(ExchangeTest, AHeldFileOutlastsATimeOfFailingReads) {
  chain.add_seals(2);
  ASSERT_EQ(a.offer(chain.sealed[1]), Verdict::hold);
  fail_reads(a, 0);
  a.store->suspect(range_of(chain.sealed[1]));
  world.scheduler.run_for(30s);
  a.machine.disk.faults = {};
  a.offer(chain.sealed[0]);
  EXPECT_EQ(a.table(), chain.table_at(chain.last().position));
}

TEST_F(ExchangeTest, NoSingleFailedReadPassesForDamage) {
  chain.add_seals(2);
  ASSERT_EQ(a.offer(chain.sealed[1]), Verdict::hold);
  for (int failing = 1;; ++failing) {
    int reads = 0;
    a.machine.disk.faults.read_fails = [&](auto&&...) { return ++reads == failing; };
    a.store->suspect(range_of(chain.sealed[1]));
    world.scheduler.run_for(2s);
    a.machine.disk.faults = {};
    ASSERT_EQ(a.span_files().size(), 1) << failing;
    if (reads < failing) break;
  }
}

TEST_F(ExchangeTest, ACompactedFileIsRepairedFromItsParts) {
  b.options.compact = false;
  b.start();
  chain.add_seals(12);
  a.offer(chain.sealed);
  b.offer(chain.sealed);
  world.scheduler.run_for(5s);
  ASSERT_EQ(a.span_files().size(), 1 + 4);
  damage_a_block(a, 0);
  EXPECT_FALSE(read_table(*a.store->snapshot(), {{0, 1}}).ok());
  world.scheduler.run_for(10s);
  EXPECT_EQ(a.table(), b.table());
  a.power_cycle();
  EXPECT_EQ(a.table(), b.table());
}

TEST_F(ExchangeTest, DamageIsNotCopiedAndItsOwnerLearnsOfIt) {
  chain.add_seals(3);
  a.offer(chain.sealed);
  damage_a_block(a, 1);
  EXPECT_TRUE(absl::IsDataLoss(b.pull("a")));
  EXPECT_EQ(b.store->position(), end_of(chain.sealed[0]));
  world.scheduler.run_for(2s);
  EXPECT_TRUE(a.alarmed("span_damaged"));
}

TEST_F(ExchangeTest, AnyFlippedBitIsRepairedAfterARestartAndNeverRead) {
  a.options.retention = b.options.retention = 12s;
  a.options.scrub_period = 1s;
  b.start();
  chain.add_seals(9);
  chain.add({.writes = {{"c", 1}}});
  b.offer(chain.live);
  world.scheduler.run_for(5s);
  b.stop();
  fake::Disk::Image image = b.machine.disk.image();
  image.erase("data/reserve");
  b.start();
  for (const auto& [path, bytes] : image) {
    for (size_t at = 0; at < bytes.size() && !HasFailure(); at += 1 + bytes.size() / 23) {
      SCOPED_TRACE(fmt::format("{} at {}", path, at));
      a.stop();
      a.machine.disk.restore(image);
      a.machine.disk.flip_bit(path, 8 * at);
      a.start();
      EXPECT_EQ(a.pull("b"), ok());
      const Result<Table> early = read_table(*a.store->snapshot(), {{0, 1, 2}});
      EXPECT_TRUE(!early.ok() || *early == b.table());
      world.scheduler.run_for(6s);
      EXPECT_EQ(a.table(), b.table());
      EXPECT_EQ(a.store->alarms(), std::vector<Alarm>());
    }
  }
}

}  // namespace
}  // namespace weir::test_store
