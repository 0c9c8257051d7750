// Which rows have expired does not depend on how far a store's erasing has come.
#include "store/test_node.h"
#include "store/upkeep/retention_control.h"

namespace weir::test_store {
namespace {

class ExpiredRows : public testing::TestWithParam<bool> {
 protected:
  ExpiredRows() { chain.add_seals(50); }

  void start(Node& node) {
    if (GetParam()) {
      node.options.retention_rules = {{"a *", 20s}};
    } else {
      node.options.retention = 60s;
    }
    node.options.retention_awaited = true;
    node.options.compact = false;
    node.start();
    node.decide_alone();
    world.scheduler.run_for(5s);
  }

  World world;
  Chain chain{1};
  Node prompt{world, "a"};
  Node slow{world, "b"};
};

TEST_P(ExpiredRows, AreGoneFromAReplicaThatHasYetToEraseThemAlsoJustAfterItsStart) {
  start(prompt);
  start(slow);
  prompt.offer(chain.sealed);
  world.scheduler.run_for(10s);
  ASSERT_LT(prompt.table().size(), 200);

  // Until it has heard its peers, it erases nothing.
  slow.power_cycle();
  slow.offer(chain.sealed);
  slow.control().hide(prompt.control().hidden());  // as from its report
  ASSERT_EQ(slow.span_files().size(), 50);
  EXPECT_EQ(slow.table(), prompt.table());
  EXPECT_NE(slow.store->snapshot()->erasure(), 0);
}

TEST_P(ExpiredRows, AreInNoCorrectionOnAReplicaThatHasYetToEraseThem) {
  chain = Chain(1);
  const auto write = [&](int64_t time_ns, uint64_t value) {
    chain.add({.writes = {{"a", time_ns, ValueType::integer, value}}, .closes_seal = true});
  };
  write(1, 10);
  write(1, 11);
  write(2, 20);
  chain.add_seals(50);
  write(2, 21);
  write(3, 30);
  write(3, 31);
  chain.add({.erasure = Erasure{{"a"}, 3, 3}, .closes_seal = true});
  const auto replaced_values = [](const Node& node) {
    std::vector<uint64_t> values;
    const auto scan = node.store->snapshot()->corrections({{0}});
    for (Corrections found; must(scan->next(found));) {
      values.insert(values.end(), found.before.bits.begin(), found.before.bits.end());
    }
    return values;
  };
  start(prompt);
  start(slow);
  prompt.offer(chain.sealed);
  world.scheduler.run_for(10s);
  slow.power_cycle();
  slow.offer(chain.sealed);
  slow.decide_alone();
  ASSERT_EQ(slow.span_files().size(), chain.sealed.size());
  EXPECT_EQ(replaced_values(prompt), std::vector<uint64_t>{30});
  EXPECT_EQ(replaced_values(slow), std::vector<uint64_t>{30});
}

TEST_P(ExpiredRows, StayGoneFromAReplicaThatWasOffWhileTheRetentionWasLengthened) {
  start(prompt);
  start(slow);
  slow.power_cycle();
  slow.offer(part(chain.sealed, 0, 10));
  prompt.offer(chain.sealed);
  world.scheduler.run_for(10s);
  const Table table = prompt.table();

  for (Node* node : {&prompt, &slow}) {
    node->options.retention = {};
    node->options.retention_rules = {};
    node->start();
  }
  // The one that is behind is the first to hear the other.
  RetentionControl& late = slow.store->retention_control();
  RetentionControl& early = prompt.store->retention_control();
  late.heed({late.report(), early.report()}, 3);
  early.heed({late.report(), early.report()}, 3);
  slow.offer(chain.sealed);
  EXPECT_EQ(slow.table(), table);
  EXPECT_EQ(prompt.table(), table);
  late.heed({late.report(), early.report()}, 3);
  world.scheduler.run_for(10s);
  EXPECT_EQ(slow.store->floor(), prompt.store->floor());

  chain.add_seals(50);
  slow.offer(chain.sealed);
  world.scheduler.run_for(10s);
  EXPECT_EQ(slow.table().size(), table.size() + 200);
}

TEST_P(ExpiredRows, StayGoneWhileAChangeWaitsButNoMoreExpire) {
  start(slow);
  slow.offer(chain.sealed);
  const size_t rows = slow.table().size();
  ASSERT_LT(rows, 200);
  slow.options.retention = {};
  slow.options.retention_rules = {{"b *", 1s}};
  for (size_t restart = 0; restart < 3; ++restart) {
    slow.start();
    RetentionControl& control = slow.store->retention_control();
    slow.decide_alone();
    ASSERT_TRUE(control.vote().pending());
    chain.add_seals(10);
    slow.offer(chain.sealed);
    world.scheduler.run_for(5s);
    EXPECT_EQ(slow.table().size(), rows + 40 * (restart + 1));
  }
}

// Its peers had ended the retention long before it came so far.
TEST_P(ExpiredRows, AreNotThoseThatALoneReplicaHidByAnOutdatedRecord) {
  start(prompt);
  start(slow);
  prompt.options.retention = {};
  prompt.options.retention_rules = {};
  prompt.start();
  RetentionControl& current = prompt.store->retention_control();
  current.heed({current.report(), current.report()}, 3);
  slow.power_cycle();
  for (Node* node : {&prompt, &slow}) node->offer(chain.sealed);
  RetentionControl& outdated = slow.store->retention_control();
  outdated.heed({outdated.report()}, 3);
  for (RetentionControl* control : {&current, &outdated, &current}) {
    control->heed({current.report(), current.report(), outdated.report()}, 3);
  }
  EXPECT_EQ(prompt.table().size(), 200);
  EXPECT_EQ(slow.table().size(), 200);
}

TEST_P(ExpiredRows, DoNotComeBackWhenACompactionIsLate) {
  chain.add_seals(150);
  (GetParam() ? slow.options.retention_rules.emplace_back("a *").keep : slow.options.retention) =
      392s;
  slow.options.retention_awaited = true;
  slow.options.compact = false;
  slow.start();
  slow.decide_alone();
  world.scheduler.run_for(5s);
  prompt.options = slow.options;
  prompt.start();
  prompt.decide_alone();
  prompt.offer(chain.sealed);
  prompt.decide_alone();
  const Table table = prompt.table();
  // It hears no peer, and so erases nothing.
  slow.start();
  slow.offer(chain.sealed);
  ASSERT_LT(table.size(), 800);
  slow.options.compact = true;
  slow.start();
  world.scheduler.run_for(60s);
  ASSERT_LT(slow.span_files().size(), 50);
  slow.decide_alone();
  EXPECT_EQ(slow.table(), table);
}

TEST_P(ExpiredRows, AreTheSameOnAReplicaThatHasMissedACompaction) {
  prompt.options.retention_awaited = slow.options.retention_awaited = true;
  const auto both_heed = [&] { Node::decide({&slow, &prompt}, 3); };
  slow.options.compact = false;
  slow.start();
  for (Node* node : {&prompt, &slow}) {
    node->decide_alone();
    node->offer(chain.sealed);
  }
  world.scheduler.run_for(10s);
  ASSERT_LT(prompt.span_files().size(), slow.span_files().size());
  for (Node* node : {&prompt, &slow}) {
    start(*node);
    node->start();
  }
  both_heed();
  RetentionControl& control = slow.store->retention_control();
  ASSERT_EQ(control.confirm(control.vote().own()), ok());
  for (int seal = 0; seal < 8; ++seal) {
    both_heed();
    EXPECT_TRUE(control.may_answer());
    EXPECT_LT(slow.table().size(), 4 * chain.sealed.size());
    EXPECT_EQ(slow.table(), prompt.table());
    chain.add_seals(1);
    for (Node* node : {&prompt, &slow}) node->offer(chain.sealed);
    EXPECT_EQ(slow.table(), prompt.table());
  }
}

INSTANTIATE_TEST_SUITE_P(ByARule, ExpiredRows, testing::Bool());

// Otherwise a peer could copy the thinned file, and read it with a third that still shows the rows.
TEST(ThinnedFile, IsMadeOnlyOnceAMajorityHidesItsRows) {
  World world;
  Chain chain(1);
  chain.add_seals(50);
  StoreOptions options = office_options();
  options.retention_rules = {{"a *", 20s}};
  options.retention_awaited = true;
  Node ahead(world, "a", options);
  Node lagging(world, "b", options);
  Node::decide({&ahead, &lagging}, 2);
  for (Node* node : {&ahead, &lagging}) node->offer(chain.sealed);
  const auto hear = [&] {
    ahead.control().heed({ahead.control().report(), lagging.control().report()}, 3);
  };
  hear();
  ahead.control().apply(ahead.control().report().proposal.value());
  hear();
  world.scheduler.run_for(10s);
  EXPECT_LT(ahead.table().size(), 200);
  EXPECT_EQ(ahead.store->stats().row_count, 200);

  lagging.control().hide(ahead.control().hidden());
  hear();
  world.scheduler.run_for(10s);
  EXPECT_EQ(ahead.store->stats().row_count, lagging.table().size());
  EXPECT_EQ(lagging.table(), ahead.table());
}

}  // namespace
}  // namespace weir::test_store
