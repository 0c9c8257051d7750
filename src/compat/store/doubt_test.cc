// A doubted stretch: its stored result, and under retention.
#include "span/layout.h"
#include "store/common/parting.h"
#include "store/lineage/history.h"
#include "store/read/test_changes.h"
#include "store/test_node.h"

namespace weir::test_store {
namespace {

using Values = std::set<std::optional<uint64_t>>;

// All that the row of "brief" at time 1 shows while `chain` goes on. There is none at time 2.
Values values_over_two_minutes(World& world, Node& node, Chain& chain) {
  Values values;
  for (int seal = 0; seal < 60; ++seal) {
    chain.add_seals(1);
    node.offer(chain.sealed.back());
    world.scheduler.run_for(2s);
    const Table table = node.table();
    const auto row = table.find({"brief", 1});
    values.insert(row == table.end() ? std::nullopt : std::optional(row->second.bits));
    EXPECT_FALSE(table.contains({"brief", 2})) << seal;
  }
  return values;
}

// In its doubted stretch a copy corrects one sample and deletes another, both of which the old
// history wrote long after they parted. Gives all that is shown of them while 120 s pass.
Values values_shown_while_ageing(const StoreOptions& options) {
  World world;
  Node node(world, "a", options);
  Chain old(1);
  old.add({.writes = {{"brief", 0}}, .closes_seal = true});
  Chain copy = old;
  copy.random.seed(2);
  const Position shared = old.last().position;
  old.add_seals(20);
  old.add({.writes = {{"brief", 1, ValueType::integer, 1}, {"brief", 2, ValueType::integer, 1}},
           .closes_seal = true});
  copy.add({.writes = {{"brief", 1, ValueType::integer, 2}}, .erasure = Erasure{{"brief"}, 2, 2}});
  node.offer(old.live);
  EXPECT_EQ(node.start_lineage(restored_from(old, shared, copy)), ok());
  node.offer(copy.live);
  return values_over_two_minutes(world, node, copy);
}

TEST(Lineage, ADoubtedStretchDoesNotExpireBeforeWhatItCorrectedOrDeleted) {
  const Values corrected_then_gone{2, std::nullopt};
  StoreOptions whole = office_options();
  whole.retention = 60s;
  EXPECT_EQ(values_shown_while_ageing(whole), corrected_then_gone);
  StoreOptions by_rule = office_options();
  by_rule.retention_rules = {{"brief*", 60s}};
  EXPECT_EQ(values_shown_while_ageing(by_rule), corrected_then_gone);
}

TEST(Lineage, ALaterDeleteOfARowOfADoubtedStretchIsAChange) {
  World world;
  Node node(world, "a");
  Chain old(1);
  old.add({.writes = {{"meter", 0}}, .closes_seal = true});
  Chain copy = old;
  copy.random.seed(2);
  const Position shared = old.last().position;
  old.add_seals(2);
  copy.add({.writes = {{"meter", 1}}});
  node.offer(old.live);
  EXPECT_EQ(node.start_lineage(restored_from(old, shared, copy)), ok());
  copy.add_seals(10);
  node.offer(copy.live);
  Table table = node.table();
  const Position since = node.store->snapshot()->position();
  copy.add({.erasure = Erasure{{"meter"}, 1, 1}});
  node.offer(copy.live.back());
  EXPECT_EQ(must(apply_changes(*node.store->snapshot(), since, table)).deletes, 1);
}

TEST(Lineage, ARuleThatNoPeerSharesHidesNothingOfADoubtedStretch) {
  StoreOptions options = office_options();
  options.retention_rules = {{"brief*", 1s}};
  options.retention_awaited = true;
  EXPECT_EQ(values_shown_while_ageing(options), Values{2});
}

TEST(Lineage, APlantThatGoesForwardAgainSharesAllOfItsFirstHistory) {
  World world;
  Node node(world, "a");
  Chain first(1);
  first.add_seals(1);
  Chain rolled_back = first;
  rolled_back.random.seed(2);
  const Position parted = first.last().position;
  first.add_seals(3);
  rolled_back.add_seals(1);
  node.offer(first.sealed);
  LineageBreak facts{.old_last = first.last().position,
                     .lineage = first.lineage(),
                     .new_after = parted,
                     .shared_through = parted};
  ASSERT_EQ(node.start_lineage(facts), ok());
  node.offer(rolled_back.sealed);
  facts.old_last = rolled_back.last().position;
  facts.new_after = facts.shared_through = first.last().position;
  facts.log_time = first.last().log_time;
  ASSERT_EQ(node.start_lineage(facts), ok());
  EXPECT_EQ(node.store->history().shared_with_newest(0), first.last().position);
  EXPECT_EQ(node.store->history().shared_with_newest(1), parted);
}

// As after a restore, whose record does not say how far the rule had come.
TEST(Lineage, ARepeatOfWhatAFormerRuleErasedIsNotTakenForNew) {
  StoreOptions options = office_options();
  options.retention_rules = {{"brief*", 10s}};
  World world;
  Node node(world, "a", options);
  Chain old(1);
  old.add({.writes = {{"brief", 0}}, .closes_seal = true});
  Chain copy = old;
  copy.random.seed(2);
  const Position shared = old.last().position;
  old.add({.writes = {{"brief", 1, ValueType::integer, 111}}});
  old.add({.writes = {{"brief", 1, ValueType::integer, 222}}, .closes_seal = true});
  old.add_seals(20);
  copy.add({.writes = {{"brief", 1, ValueType::integer, 111}, {"volts", 1}}});
  node.offer(old.live);
  world.scheduler.run_for(10s);
  node.options.retention_rules = {};
  node.start();
  ASSERT_EQ(node.start_lineage(restored_from(old, shared, copy)), ok());
  node.offer(copy.live);
  EXPECT_FALSE(node.table().contains({"brief", 1}));
  EXPECT_TRUE(node.table().contains({"volts", 1}));
}

TEST(Lineage, ACopyOfARebuiltPlantOwesNothingToTheLineageBeforeThat) {
  StoreOptions options = office_options();
  options.retention = 60s;
  World world;
  Node node(world, "a", options);
  Chain first(1);
  first.add_seals(40);
  node.offer(first.sealed);
  world.scheduler.run_for(5s);
  Chain rebuilt(2);
  ASSERT_EQ(node.start_lineage({first.last().position, rebuilt.lineage()}), ok());
  rebuilt.add({.writes = {{"volts", 1}}});
  Chain copy = rebuilt;
  rebuilt.add_seals(1);
  node.offer(rebuilt.live);
  copy.add({.writes = {{"saved", 1}}});

  const Parting parting = must(node.store->snapshot()->parting_from(copy.lineage(), {}));
  ASSERT_EQ(node.start_lineage({.old_last = rebuilt.last().position,
                                .lineage = copy.lineage(),
                                .shared_through = parting.shared.position,
                                .shared_era = parting.era,
                                .doubted_through = copy.last().position}),
            ok());
  node.offer(copy.live);
  EXPECT_TRUE(node.table().contains({"saved", 1}));
}

// Gives all that is shown of a row in the stretch, which the old history corrected at once.
Values values_shown_if_ruled_after(size_t seals) {
  StoreOptions options = office_options();
  options.retention_rules = {{"brief*", 60s}};
  World world;
  Node node(world, "a", options);
  Chain old(1);
  old.add_seals(1);
  Chain restored = old;
  restored.random.seed(2);
  const Tick open_tick{.writes = {{"brief", 1, ValueType::integer, 1}}};
  old.add(open_tick);
  old.add({.writes = {{"brief", 1, ValueType::integer, 2}}, .closes_seal = true});
  old.add_seals(seals);
  restored.add(open_tick);
  node.offer(old.live);
  EXPECT_EQ(node.start_lineage(restored_from(old, end_of(old.live[1]), restored)), ok());
  node.offer(restored.live);
  return values_over_two_minutes(world, node, restored);
}

TEST(Lineage, ARetentionRuleDoesNotBringBackARowThatItsCorrectionOverruled) {
  EXPECT_EQ(values_shown_if_ruled_after(20), (Values{2, std::nullopt}));
  EXPECT_EQ(values_shown_if_ruled_after(40), Values{std::nullopt});
}

// A restored plant repeats a write that the old history then corrected, and adds one of its own.
class ResolvedStretch : public testing::Test {
 protected:
  ResolvedStretch() {
    Chain old(1);
    old.add_seals(1);
    Chain restored = old;
    restored.random.seed(2);
    old.add({.writes = {{"volts", 1, ValueType::integer, 1}}});
    old.add({.writes = {{"volts", 1, ValueType::integer, 2}}, .closes_seal = true});
    restored.add({.writes = {{"volts", 1, ValueType::integer, 1}, {"volts", 2}}});
    node.offer(old.live);
    EXPECT_EQ(node.start_lineage(restored_from(old, end_of(old.live[1]), restored)), ok());
    restored.add_seals(20);
    node.offer(restored.sealed);
    world.scheduler.run_for(5s);
  }

  std::vector<std::string> copies() const {
    std::vector<std::string> paths = node.span_files();
    std::erase_if(paths, [](const auto& path) { return path.find("/resolved/") == path.npos; });
    return paths;
  }

  void expect_right_answer() const {
    const Table table = node.table();
    EXPECT_EQ(table.at({"volts", 1}).bits, 2);
    EXPECT_TRUE(table.contains({"volts", 2}));
  }

  World world;
  Node node{world, "a"};
};

TEST_F(ResolvedStretch, IsMadeOnceWithoutAReaderAndOutlastsARestart) {
  const std::vector<std::string> made = copies();
  ASSERT_EQ(made.size(), 1);
  node.power_cycle();
  world.scheduler.run_for(5s);
  expect_right_answer();
  EXPECT_EQ(copies(), made);
}

// As in a store of the first release.
TEST_F(ResolvedStretch, IsMadeByTheFirstReaderIfItIsMissingEvenOnAFullDisk) {
  ASSERT_EQ(node.machine.disk.remove(folder_of(copies().at(0))), ok());
  node.machine.disk.faults.capacity_bytes = node.machine.disk.used_bytes();
  node.start();
  expect_right_answer();
}

TEST_F(ResolvedStretch, IsMadeAgainOnceAReaderHasFoundItDamaged) {
  const std::string damaged = copies().at(0);
  node.machine.disk.flip_bit(damaged, 8 * (kSpanPrefixBytes + 1));
  const SnapshotPtr snapshot = node.store->snapshot();
  EXPECT_TRUE(absl::IsDataLoss(read_table(*snapshot, everything(*snapshot)).status()));
  expect_right_answer();
  world.scheduler.run_for(3s);
  ASSERT_EQ(copies().size(), 1);
  EXPECT_NE(copies()[0], damaged);
}

}  // namespace
}  // namespace weir::test_store
