#include "store/upkeep/retention_control.h"

#include "base/framing.h"
#include "base/test_golden.h"
#include "base/wire.h"
#include "store/common/retention_setting.h"
#include "store/test_node.h"
#include "store/upkeep/erasure_preview.h"

namespace weir::test_store {
namespace {

class RetentionControlTest : public testing::Test {
 protected:
  RetentionControlTest() { chain.add_seals(50); }

  RetentionControl& control() const { return node.store->retention_control(); }

  Status confirm(const RetentionSetting& setting) {
    WEIR_TRY(control().confirm(setting));
    node.decide_alone();
    return ok();
  }

  void restart_with(const RetentionSetting& setting) {
    node.options.retention = setting.keep;
    node.options.retention_rules = setting.rules;
    node.options.retention_awaited = true;
    node.power_cycle();
    node.decide_alone();
    world.scheduler.run_for(5s);
  }

  // As the first release did, which kept no record.
  void fill_under(const RetentionSetting& setting) {
    node.options.retention = setting.keep;
    node.options.retention_rules = setting.rules;
    node.start();
    node.offer(chain.sealed);
    world.scheduler.run_for(5s);
  }

  World world;
  Chain chain{1};
  Node node{world, "a"};
  std::deque<Node> peers;
};

TEST_F(RetentionControlTest, NoNumberOfRestartsPutsAShorterRetentionInForce) {
  restart_with({200s});
  node.offer(chain.sealed);
  for (int restart = 0; restart < 3; ++restart) {
    restart_with({10s});
    EXPECT_EQ(node.table().size(), 200);
    EXPECT_TRUE(node.alarmed("retention_unconfirmed"));
  }
  EXPECT_NE(confirm({20s}), ok());
  ASSERT_EQ(confirm({10s}), ok());
  world.scheduler.run_for(5s);
  restart_with({10s});
  EXPECT_LT(node.table().size(), 200);
  EXPECT_FALSE(node.alarmed("retention_unconfirmed"));
}

TEST_F(RetentionControlTest, ATypoCloseToTheOldSettingErasesNothingUntilItIsConfirmed) {
  fill_under({60s});
  const size_t rows = node.table().size();
  restart_with({59s});
  chain.add_seals(5);
  node.offer(chain.sealed);
  world.scheduler.run_for(5s);
  EXPECT_EQ(node.table().size(), rows + 20);
  EXPECT_TRUE(node.alarmed("retention_unconfirmed"));

  ASSERT_EQ(confirm({59s}), ok());
  world.scheduler.run_for(5s);
  EXPECT_LE(node.table().size(), rows);
  EXPECT_FALSE(node.alarmed("retention_unconfirmed"));
}

TEST_F(RetentionControlTest, RowsThatWaitBehindAGapAreRowsToo) {
  node.start();
  node.offer({chain.sealed.begin() + 1, chain.sealed.end()});
  world.scheduler.run_for(5s);
  restart_with({10s});
  node.offer(chain.sealed);
  world.scheduler.run_for(5s);
  EXPECT_EQ(node.table().size(), 200);
  EXPECT_TRUE(node.alarmed("retention_unconfirmed"));
}

TEST_F(RetentionControlTest, ARuleThatWasConfirmedWhilePatternsMatchedBytesWaitsAgain) {
  const RetentionSetting setting{60s, {{"? *", 20s}}};
  fill_under({});
  std::string record = wire::encode(RetentionRecord{.setting = setting});
  record.resize(record.size() - 4);  // version 1 lacks the last four fields
  ASSERT_EQ(publish_file(node.machine.disk, "data/retention",
                         Framing<uint16_t>{"WEIRKEEP", 1}.wrap(record)),
            ok());
  restart_with(setting);
  EXPECT_EQ(node.table().size(), 200);
  ASSERT_EQ(confirm(with_meaning_in_force(setting)), ok());
  world.scheduler.run_for(5s);
  restart_with(setting);
  EXPECT_LT(node.table().size(), 200);
  EXPECT_FALSE(node.alarmed("retention_unconfirmed"));
}

TEST_F(RetentionControlTest, AnUpgradeErasesNothingThatAWaitingChangeHadKept) {
  fill_under({});
  const RetentionSetting waiting{.rules = {{"debug *", 5s}}};
  for (const RetentionSetting& old : {RetentionSetting{10s}, {.rules = {{"a *", 10s}}}}) {
    node.stop();
    node.logged.reset();
    std::string record = wire::encode(RetentionRecord{.setting = old});
    record.resize(record.size() - 4);
    ASSERT_EQ(publish_file(node.machine.disk, "data/retention",
                           Framing<uint16_t>{"WEIRKEEP", 1}.wrap(record)),
              ok());
    restart_with(waiting);
    ASSERT_EQ(confirm(waiting), ok());
    world.scheduler.run_for(5s);
    EXPECT_EQ(node.table().size(), 200);
  }
}

TEST_F(RetentionControlTest, WhatOneReplicaHadErasedBeforeAnUpgradeIsGoneFromAllUnderALongerOne) {
  for (const RetentionSetting& old : {RetentionSetting{20s}, {.rules = {{"a *", 20s}}}}) {
    node.stop();
    node.machine.disk.restore({});
    node.logged.reset();
    node.options.retention_awaited = false;
    fill_under(old);
    const Table table = node.table();
    node.stop();
    node.logged.reset();
    std::string record = wire::encode(RetentionRecord{.setting = old});
    record.resize(record.size() - 4);
    ASSERT_EQ(publish_file(node.machine.disk, "data/retention",
                           Framing<uint16_t>{"WEIRKEEP", 1}.wrap(record)),
              ok());
    restart_with({});
    Node& peer = peers.emplace_back(world, old.rules.empty() ? "b" : "c", node.options);
    peer.offer(chain.sealed);
    RetentionControl& theirs = peer.store->retention_control();
    theirs.heed({theirs.report(), control().report()}, 3);
    EXPECT_EQ(peer.table(), table);
  }
}

TEST_F(RetentionControlTest, RowsThatWereKeptWhileTheSettingsDifferedOutlastALongerOne) {
  restart_with({10s});
  node.start();
  const auto hear = [&](Duration second, Duration third) {
    control().heed({control().report(), {.setting = {second}}, {.setting = {third}}}, 3);
  };
  hear(1000s, 2000s);
  node.offer(chain.sealed);
  world.scheduler.run_for(5s);
  EXPECT_EQ(node.table().size(), 200);
  restart_with({1000s});
  EXPECT_EQ(node.table().size(), 200);
}

TEST_F(RetentionControlTest, WhatANodeCatchesUpOnAloneUnderALongerSettingIsKept) {
  restart_with({10s});
  node.options.retention = 1000s;
  node.start();
  node.offer(chain.sealed);
  node.decide_alone();
  world.scheduler.run_for(5s);
  EXPECT_EQ(node.table().size(), 200);
}

TEST_F(RetentionControlTest, ThatIsKeptAlsoIfItRestartsBeforeItHearsAPeer) {
  restart_with({10s});
  node.options.retention = 1000s;
  node.start();
  node.offer(chain.sealed);
  restart_with({1000s});
  EXPECT_EQ(node.table().size(), 200);
}

TEST_F(RetentionControlTest, ThatIsKeptAlsoIfItsDiskWasFullAtTheFirstStart) {
  restart_with({10s});
  node.offer(part(chain.sealed, 0, 10));
  const size_t rows = node.table().size();
  node.options.retention = 1000s;
  const auto room = std::exchange(node.machine.disk.faults.capacity_bytes, 1);
  node.start();
  node.machine.disk.faults.capacity_bytes = room;
  node.offer(chain.sealed);
  restart_with({1000s});
  EXPECT_GE(node.table().size(), rows + 160);
}

TEST_F(RetentionControlTest, AConfirmationOnAFullDiskOutlastsARestart) {
  restart_with({1000s});
  node.offer(chain.sealed);
  const RetentionSetting shorter{1000s, {{"a *", 10s}}};
  restart_with(shorter);
  node.machine.disk.faults.capacity_bytes = node.machine.disk.used_bytes();
  ASSERT_EQ(confirm(shorter), ok());
  const Table table = node.table();
  ASSERT_LT(table.size(), 200);
  restart_with(shorter);
  EXPECT_EQ(node.table(), table);
  EXPECT_FALSE(node.alarmed("retention_unconfirmed"));
}

TEST_F(RetentionControlTest, RowsAreHiddenOnlyByARecordOfTheLogButThenOnAnyDisk) {
  restart_with({1000s, {{"a *", 10s}}});
  node.start();
  node.offer(chain.sealed);
  node.machine.disk.freeze();
  control().heed({control().report()}, 1);
  const RetentionRecord record = control().report().proposal.value();
  world.scheduler.run_for(5s);
  EXPECT_EQ(node.table().size(), 200);

  control().apply(node.logged.emplace(record));
  const size_t rows = node.table().size();
  ASSERT_LT(rows, 200);
  restart_with({1000s});
  EXPECT_EQ(node.table().size(), rows);
}

// Its peers may have lengthened the retention meanwhile.
TEST_F(RetentionControlTest, AReplicaThatIsCutOffErasesNothing) {
  restart_with({10s});
  node.start();
  control().heed({control().report()}, 3);
  node.offer(chain.sealed);
  world.scheduler.run_for(5s);
  restart_with({1000s});
  EXPECT_EQ(node.table().size(), 200);
}

TEST_F(RetentionControlTest, WhatHasExpiredOfAnotherHistoryHidesNoneOfThisOne) {
  Chain restored = chain;
  restored.random.seed(2);
  restored.clock_error_ns = 1000 * kSecondNs;  // it was restored that much later
  for (Chain* one : {&chain, &restored}) {
    one->add({.closes_seal = true, .opens_epoch = true});
    one->add_seals(one == &chain ? 100 : 10);
  }
  Chain rebuilt(3);
  rebuilt.add_seals(100);
  restart_with({10s});
  node.offer(chain.sealed);
  restart_with({1000s});
  for (const Chain* other : {&restored, &rebuilt}) {
    Node& peer = peers.emplace_back(world, other == &rebuilt ? "b" : "c", node.options);
    peer.offer(other->sealed);
    RetentionControl& theirs = peer.store->retention_control();
    theirs.heed({theirs.report(), control().report()}, 3);
    world.scheduler.run_for(5s);
    EXPECT_GE(peer.table().size(), other == &rebuilt ? 400 : 40);
  }
}

TEST_F(RetentionControlTest, ATypoMadeWithTheUpgradeErasesNothing) {
  fill_under({60s});
  const Table table = node.table();
  for (const RetentionSetting& typo : {RetentionSetting{40s}, {60s, {{"a *", 20s}}}}) {
    ASSERT_EQ(node.machine.disk.remove("data/retention"), ok());
    ASSERT_EQ(node.machine.disk.sync_folder("data"), ok());
    restart_with(typo);
    EXPECT_EQ(node.table(), table);
    EXPECT_TRUE(node.alarmed("retention_unconfirmed"));
  }
}

TEST_F(RetentionControlTest, ATypoMadeWithTheUpgradeErasesNothingLaterEither) {
  fill_under({2000s});
  const RetentionSetting typo{200s};
  restart_with(typo);
  EXPECT_FALSE(node.alarmed("retention_unconfirmed"));

  chain.add_seals(100);
  node.offer(chain.sealed);
  restart_with(typo);
  EXPECT_TRUE(node.alarmed("retention_unconfirmed"));
  const auto rows_of = [&](const char* key) {
    return std::ranges::count(node.table(), key, [](const auto& row) { return row.first.first; });
  };
  EXPECT_EQ(rows_of("b"), 300);
  EXPECT_EQ(rows_of("a"), 300);

  ASSERT_EQ(confirm(typo), ok());
  world.scheduler.run_for(5s);
  EXPECT_LT(rows_of("b"), 300);
  EXPECT_FALSE(node.alarmed("retention_unconfirmed"));
}

TEST_F(RetentionControlTest, AStoreThatHasLostItsRecordTakesItsPeers) {
  fill_under({2000s});
  restart_with({2000s});
  EXPECT_TRUE(control().vote().pending());
  const RetentionReport peer{{2000s}, RetentionRecord{.setting = {2000s}}, true};
  control().heed({control().report(), peer}, 3);
  EXPECT_EQ(control().vote().in_force(), peer.inherited);
}

TEST_F(RetentionControlTest, ThePreviewCountsWhatIsThenErased) {
  node.options.compact = false;
  fill_under({});
  restart_with({});
  const RetentionSetting shorter{61s, {{"a *", 20s}}};
  restart_with(shorter);
  const storage::Erasure erasure =
      must(storage::ErasurePreview(node.store->history(), {}, shorter).count());
  EXPECT_EQ(erasure.stored_row_count, 200);
  EXPECT_EQ(erasure.examples, (std::vector<std::string>{"a v", "b v"}));
  EXPECT_EQ(erasure.written_through_ns, kStartNs + 80 * kSecondNs);

  ASSERT_EQ(confirm(shorter), ok());
  world.scheduler.run_for(5s);
  EXPECT_EQ(erasure.row_count, 80 + 38);
  EXPECT_EQ(node.table().size(), 200 - erasure.row_count);
}

TEST_F(RetentionControlTest, ThePreviewCountsThePlantsTimeIfAnyReplicaIsFull) {
  node.options.compact = false;
  fill_under({});
  restart_with({});
  const RetentionSetting shorter{200s};
  restart_with(shorter);
  const auto erased = [&](bool peer_is_full) {
    RetentionReport peer = control().report();
    peer.is_full = peer_is_full;
    control().heed({control().report(), peer}, 3);
    control().hear_plant_at(chain.last().log_time + 150s);
    const storage::ErasurePreview preview(node.store->history(), {}, shorter,
                                          control().extra_age());
    return must(preview.count()).row_count;
  };
  EXPECT_EQ(erased(false), 0);
  EXPECT_EQ(erased(true), 100);
}

// Its peers were lengthened meanwhile. No clock shows the pause, and their old reports seem fresh.
TEST_F(RetentionControlTest, ANodeThatWasSuspendedErasesNothingOfWhatItCatchesUpOn) {
  for (const bool is_then_killed : {false, true}) {
    node.stop();
    node.machine.disk.restore({});
    node.logged.reset();
    restart_with({10s});
    node.start();
    const RetentionReport stale = control().report();
    control().heed({stale, stale, stale}, 3);
    node.offer(chain.sealed);
    control().heed({control().report(), stale, stale}, 3);
    world.scheduler.run_for(5s);
    EXPECT_FALSE(control().report().proposal);
    if (is_then_killed) node.power_cycle();
    const RetentionRecord longer{.version = 9, .setting = {1000s}};
    control().apply(longer);
    world.scheduler.run_for(5s);
    EXPECT_EQ(node.store->retention(), longer.setting);
    EXPECT_EQ(node.table().size(), 200);
  }
}

TEST_F(RetentionControlTest, ReadsTheFirstVersionOfItsFile) {
  ASSERT_EQ(publish_file(node.machine.disk, "data/retention", golden("store-retention-1.bin")),
            ok());
  const RetentionRecord record{
      1, {3ns, {{"a *", 2ns}}}, {{0ns, {{"b *", 1ns}}}}, RetentionSetting{1ns}};
  EXPECT_EQ(must(retention_file::load(node.machine.disk, "data")).record, record);
}

TEST_F(RetentionControlTest, ReadsTheSecondVersionOfItsFileAndWritesTheThird) {
  const RetentionRecord record{.version = 1,
                               .setting = {3ns, {{"a *", 2ns}}},
                               .earlier = {{0ns, {{"b *", 1ns}}}},
                               .unproven = RetentionSetting{1ns},
                               .restored = true,
                               .hidden = {{{1ns}, 1ns, {0, Position{9}}, 7, 8, 5}},
                               .proposed = {{{3ns}, 3ns, {0, Position{12}}, 7, 8, 6}},
                               .revived_through = Position{4}};
  ASSERT_EQ(retention_file::save(node.machine.disk, "data", record), ok());
  EXPECT_EQ(to_hex(must(read_file(node.machine.disk, "data/retention"))),
            to_hex(golden("store-retention-3.bin")));
  EXPECT_EQ(must(retention_file::load(node.machine.disk, "data")).record, record);
  ASSERT_EQ(publish_file(node.machine.disk, "data/retention", golden("store-retention-2.bin")),
            ok());
  EXPECT_EQ(must(retention_file::load(node.machine.disk, "data")).record, record);
}

}  // namespace
}  // namespace weir::test_store
