// The rows of a retired source go on ageing.
#include "office/lineage/test_held_data.h"
#include "office/test_backup.h"
#include "store/test_chain.h"

namespace weir::office {
namespace {

constexpr Duration kKeep = 60s;

class RetiredRows : public OfficeBackupTest {
 protected:
  explicit RetiredRows(const std::vector<RetentionRule>& rules = {})
      : OfficeBackupTest({.nodes = 3, .adjust = [rules](const NodeName&, OfficeOptions& options) {
                            options.chain.store.retention = rules.empty() ? kKeep : 0s;
                            options.chain.store.retention_rules = rules;
                          }}) {}

  size_t rows() {
    const Result<PinnedSource> pinned = world.read();
    EXPECT_EQ(pinned.status(), ok());
    return pinned.ok() ? test_store::table_of(pinned->snapshot).size() : 0;
  }
  void retire() {
    ASSERT_TRUE(world.eventually(
        [&] { return world.run("retire", {{"source", "s01"}, {"reason", "Closed"}}).ok(); }));
  }
  // Gives how many rows the office has.
  size_t close() {
    world.plant().stop();
    world.run_for(1s);
    stopped_at = world.scheduler.now();
    retire();
    return rows();
  }
  void run_until_stopped_for(Duration length) {
    world.run_for(stopped_at + length - world.scheduler.now());
  }
  size_t span_files_on(const NodeName& node) {
    return std::ranges::count_if(world.machine(node).disk.image(), [](const auto& file) {
      return file.first.starts_with("/data/chains/s01/store/") && file.first.ends_with(".span");
    });
  }

  Duration stopped_at{};
};

TEST_F(RetiredRows, ExpireInTheirTimeWhateverTheWallClocksSay) {
  const size_t saved = close();
  ASSERT_GT(saved, 0);
  for (const NodeName& node : world.up())
    world.machine(node).wall_origin_ns += Duration(24h).count();
  run_until_stopped_for(kKeep - 8s);
  EXPECT_EQ(rows(), saved);
  run_until_stopped_for(kKeep + 5s);
  EXPECT_EQ(rows(), 0);
  for (const NodeName& node : world.up()) EXPECT_EQ(span_files_on(node), 0);
  EXPECT_THAT(world.alarm_codes(), testing::IsEmpty());
}

TEST_F(RetiredRows, KeepTheirAgeOverRestartsAndOnAnEmptiedNode) {
  const size_t saved = close();
  run_until_stopped_for(40s);
  for (const NodeName& node : world.up()) world.restart(node);
  run_until_stopped_for(kKeep - 8s);
  EXPECT_EQ(rows(), saved);
  run_until_stopped_for(kKeep + 10s);
  EXPECT_EQ(rows(), 0);
  world.restart_from("o1", {});
  ASSERT_TRUE(world.eventually([&] { return world.read_on("o1").ok(); }));
  EXPECT_THAT(test_store::table_of(world.read_on("o1")->snapshot), testing::IsEmpty());
  prune = true;
  ASSERT_EQ(back_up(world), ok());
  EXPECT_THAT(faults(), testing::IsEmpty());
  restore();
  EXPECT_TRUE(world.eventually([&] { return world.read().ok(); }));
}

TEST_F(RetiredRows, StayIfTheSourceIsOnlySilent) {
  world.plant().stop();
  world.run_for(1s);
  const size_t saved = rows();
  world.run_for(2 * kKeep);
  EXPECT_EQ(rows(), saved);
}

TEST_F(RetiredRows, StayExpiredIfThePlantReturnsAndMakeNoNewRowOlder) {
  world.run_for(200ms);
  ASSERT_FALSE(world.plant().history().back()->header().closes_seal());
  const size_t saved = close();
  const std::vector<SpanPtr> past = world.plant().history();
  run_until_stopped_for(kKeep + 5s);
  ASSERT_EQ(rows(), 0);
  world.start_plant("s01", past);
  world.run_for(20s);
  world.plant().idle = true;
  ASSERT_TRUE(world.catches_up());
  // Its first tick has the times of the last one before it stopped.
  const size_t written = test_store::table_of(world.plant().store().snapshot()).size() - saved +
                         world.plant().rows_per_tick;
  EXPECT_EQ(rows(), written);
  for (const NodeName& node : world.up()) world.restart(node);
  world.run_for(10s);
  EXPECT_EQ(rows(), written);

  // A restore forgets the floors, and the last seal has since been closed with younger rows.
  ASSERT_EQ(back_up(world), ok());
  restore();
  ASSERT_EQ(world.office("o1").replica("s01")->store().retention_control().confirm({kKeep}), ok());
  world.run_for(5s);
  EXPECT_EQ(rows(), written);
}

TEST_F(RetiredRows, AgeOnlyOnceForATimeInWhichThePlantRanUnheard) {
  std::vector<SharedBytes> held;
  world.link().divert = [&](const SharedBytes& file) { held.push_back(file); };
  retire();
  world.run_for(25s);
  world.link().divert = nullptr;
  for (const SharedBytes& file : held) {
    world.deliver(file);
    world.run_for(5ms);
  }
  world.plant().idle = true;
  ASSERT_TRUE(world.catches_up());
  world.run_for(3s);
  ASSERT_LT(world.scheduler.now(), kKeep);
  EXPECT_EQ(rows(), test_store::table_of(world.plant().store().snapshot()).size());
}

TEST_F(RetiredRows, ExpireAfterAnAdmissionToo) {
  const std::vector<SpanPtr> past = world.plant().history();
  world.run_for(2s);
  std::vector<SharedBytes> late;
  world.link().divert = [&](const SharedBytes& file) { late.push_back(file); };
  world.run_for(1s);
  world.plant().stop();
  world.link().divert = nullptr;
  world.start_plant("s01", past);
  ASSERT_TRUE(world.reaches(ChainState::forked));
  world.run_for(4s);
  ASSERT_EQ(rule(world, "new-lineage"), ok());
  ASSERT_TRUE(world.catches_up());
  world.plant().stop();
  for (const SharedBytes& file : late) {
    world.deliver(file, "o1");
    world.run_for(5ms);
  }
  ASSERT_TRUE(world.eventually([&] { return rule(world, "admit", "mixed-histories").ok(); }));
  ASSERT_GT(close(), 0);
  run_until_stopped_for(kKeep + 10s);
  EXPECT_EQ(rows(), 0);
}

class RetiredRowsUnderARule : public RetiredRows {
 protected:
  RetiredRowsUnderARule() : RetiredRows({{"amps *", kKeep}}) {}
};

TEST_F(RetiredRowsUnderARule, ExpireOnlyInTheSeriesThatItNames) {
  const size_t earlier = test_store::table_of(world.plant().store().snapshot()).size();
  world.plant().has_second_series = true;
  world.run_for(5s);
  const size_t saved = close();
  run_until_stopped_for(kKeep + 5s);
  EXPECT_EQ(rows(), earlier + (saved - earlier) / world.plant().rows_per_tick);
}

}  // namespace
}  // namespace weir::office
