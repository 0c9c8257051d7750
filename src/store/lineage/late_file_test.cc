#include "span/merge.h"
#include "store/disk/span_file.h"
#include "store/lineage/history.h"
#include "store/seal_files.h"
#include "store/test_node.h"
#include "store/upkeep/retention_control.h"

namespace weir::test_store {
namespace {

// The first file has "brief" and "lasting", and the second a correction of "brief".
class LateFile : public testing::Test {
 protected:
  LateFile() {
    node.options.compact = false;
    chain.add(
        {.writes = {{"brief", 1, ValueType::integer, 111}, {"lasting", 1}}, .closes_seal = true});
    chain.add({.writes = {{"brief", 1, ValueType::integer, 222}}, .closes_seal = true});
    chain.add_seals(4);
  }

  void follow(const std::vector<RetentionRule>& rules) {
    node.options.retention_rules = rules;
    node.start();
    node.decide_alone();
    ASSERT_EQ(node.control().confirm({.rules = rules}), ok());
    node.decide_alone();
    world.scheduler.run_for(1s);
  }

  // As after a restore, the store then knows its former rules, but not how far they had come.
  void lift_the_rules() {
    const std::vector<RetentionSetting> so_far = node.store->retention_control().settings_so_far();
    node.stop();
    ASSERT_EQ(retention_file::note_restored(node.machine.disk, "data"), ok());
    ASSERT_EQ(retention_file::remember_in_backup(node.machine.disk, "data", so_far), ok());
    follow({});
  }

  void take_all() {
    node.offer(chain.sealed);
    world.scheduler.run_for(5s);
  }

  void erase_brief_and_lift_the_rule() {
    follow({{"brief *", 5s}, {"lasting *", 60s}});
    take_all();
    lift_the_rules();
    chain.add_seals(40);
    take_all();
  }

  // As compaction and copying did up to release 0.2.0.
  void drop_stages() {
    node.stop();
    for (const std::string& path : node.span_files()) {
      ASSERT_EQ(node.machine.disk.rename(path, path.substr(0, path.rfind('-')) + "-0.span"), ok());
    }
    node.start();
  }

  Result<Verdict> resend(const SpanPtr& seal) {
    SealFiles files(node.office(), [](const SpanPtr&, const std::string&) {});
    WEIR_TRY(publish_file(node.machine.disk, "data/resent", **seal->bytes()));
    return world.wait<Result<Verdict>>([&](const auto& done) {
      files.offer("data/resent", range_of(seal), SealFiles::By::link, done);
    });
  }

  void accept_the_risk() {
    node.store->history().context().revivals_accepted_until = Duration::max();
  }

  void expect_resending_the_first_seals_changes_nothing(size_t count = 1, bool accepted = false) {
    const Table before = node.table();
    ASSERT_FALSE(before.contains({"brief", 1}));
    ASSERT_TRUE(before.contains({"lasting", 1}));
    ASSERT_EQ(node.machine.disk.remove(node.span_files().front()), ok());
    node.start();
    if (accepted) accept_the_risk();
    for (const SpanPtr& seal : part(chain.sealed, 0, count)) {
      ASSERT_EQ(must(resend(seal)), Verdict::apply);
    }
    EXPECT_EQ(node.table(), before);
  }

  // The rule gets as far as the ninth file, and is lifted. The next run of eight has both kinds.
  void erase_brief_in_part_of_a_run() {
    chain.add_seals(2);
    chain.add({.writes = {{"brief", 1, ValueType::integer, 333}}, .closes_seal = true});
    chain.add_seals(3);
    chain.add({.writes = {{"brief", 2}}, .closes_seal = true});
    follow({{"brief *", 7s}});
    take_all();
    lift_the_rules();
    chain.add_seals(10);
    take_all();
  }

  World world;
  Chain chain{1};
  Node node{world, "a"};
};

TEST_F(LateFile, AResentFileIsThinnedByARuleThatHasSinceBeenTakenOut) {
  erase_brief_and_lift_the_rule();
  expect_resending_the_first_seals_changes_nothing();
  drop_stages();
  expect_resending_the_first_seals_changes_nothing();
}

TEST_F(LateFile, FormerRulesThatErasedNothingNeitherEraseNorReviveRows) {
  follow({{"lasting *", 30s}});
  follow({{"lasting *", 24h}});
  follow({{"other *", 5s}});
  erase_brief_and_lift_the_rule();
  expect_resending_the_first_seals_changes_nothing();
  drop_stages();
  expect_resending_the_first_seals_changes_nothing();
}

// Release 0.1.0 kept no record of the rule that thinned the files.
TEST_F(LateFile, ARuleThatIsOnRecordErasesNothingOfAnEndedEraBeforeItsTime) {
  node.options.retention_rules = {{"brief *", 5s}};
  node.start();
  take_all();
  follow({{"lasting *", 24h}});
  const Position end = chain.last().position;
  ASSERT_EQ(node.start_lineage({.old_last = end, .lineage = chain.lineage(), .new_after = end + 6}),
            ok());
  expect_resending_the_first_seals_changes_nothing();
}

TEST_F(LateFile, AFileThatWasTheLastToBeThinnedRevivesNothing) {
  follow({{"brief *", 9s}});
  take_all();
  lift_the_rules();
  ASSERT_TRUE(node.span_files()[1].ends_with("-0.span"));
  const Table before = node.table();
  const uint64_t rows = node.store->stats().row_count;
  node.machine.disk.flip_bit(node.span_files().front(), 8 * (chain.sealed[0]->size_bytes() / 2));
  node.store->suspect(range_of(chain.sealed[0]));
  world.scheduler.run_for(5s);
  ASSERT_EQ(must(resend(chain.sealed[0])), Verdict::apply);
  EXPECT_EQ(node.store->stats().row_count, rows);
  EXPECT_EQ(node.table(), before);
}

TEST_F(LateFile, CompactionKeepsWhatShowsThatAFileHasLostASeries) {
  erase_brief_in_part_of_a_run();
  node.options.compact = true;
  node.start();
  world.scheduler.run_for(10s);
  ASSERT_EQ(range_of(node.store->spans_after({}, 1)[0]).last, end_of(chain.sealed[7]));
  node.options.compact = false;
  drop_stages();
  expect_resending_the_first_seals_changes_nothing(8, true);
}

// Such a file looks just as it would if the rule had taken out some other series.
TEST_F(LateFile, AFileBeforeOneThatAnEarlierReleaseMergedIsRefusedUntilTheRiskIsAccepted) {
  erase_brief_in_part_of_a_run();
  for (const size_t first : {0, 8}) {
    const std::vector<SpanPtr> files = node.store->spans_after({}, 16);
    const SpanPtr merged = must(merge_spans(part(files, first, first + 8), {}));
    const storage::SpanFileName name{range_of(merged), 1000};
    ASSERT_EQ(publish_file(node.machine.disk, "data/era-0/" + name.text(), **merged->bytes()),
              ok());
  }
  node.start();
  ASSERT_EQ(node.machine.disk.remove(node.span_files().front()), ok());
  node.start();
  const Status refusal = resend(chain.sealed[0]).status();
  EXPECT_TRUE(absl::IsPermissionDenied(refusal)) << refusal;
  EXPECT_NE(message_of(refusal).find("--accept revived-rows"), std::string::npos);
  EXPECT_EQ(node.table(), Table());

  accept_the_risk();
  for (const SpanPtr& seal : part(chain.sealed, 0, 8))
    ASSERT_EQ(must(resend(seal)), Verdict::apply);
  EXPECT_TRUE(node.table().contains({"lasting", 1}));
}

}  // namespace
}  // namespace weir::test_store
