// Taking a peer's sealed or compacted file in place of merging.
#include "store/exchange/test_exchange.h"
#include "store/lineage/history.h"

namespace weir::test_store {
namespace {

// Two plant nodes, of which "b" does not seal.
class SealCopyTest : public ExchangeTest {
 protected:
  void fill(const Chain& of_a, const Chain& of_b) {
    a.options = b.options = plant_options();
    a.start();
    b.start();
    b.store->hold_sealing(true);
    for (const SpanPtr& span : of_a.live) a.plant().append(span);
    for (const SpanPtr& span : of_b.live) b.plant().append(span);
    world.scheduler.run_for(3s);
    ASSERT_EQ(b.store->sealed().position, Position{});
  }

  Status copy_through(const SpanPtr& seal) {
    return world.wait<Status>(
        [&](const auto& done) { b.exchange->copy_seals("s01", "a", end_of(seal), done); });
  }

  void expect_own_seals(const Chain& of_b) {
    EXPECT_TRUE(b.span_files().empty());
    b.store->hold_sealing(false);
    world.scheduler.run_for(1s);
    b.power_cycle();
    EXPECT_EQ(b.table(), of_b.table_at(end_of(of_b.sealed.back())));
  }
};

TEST_F(SealCopyTest, APeersFilesTakeThePlaceOfLiveSpans) {
  chain.add_random(100);
  fill(chain, chain);
  EXPECT_EQ(copy_through(chain.sealed[5]), ok());
  EXPECT_EQ(b.table(), chain.table_at(chain.last().position));
  b.power_cycle();
  EXPECT_EQ(b.table(), chain.table_at(end_of(chain.sealed[5])));
}

TEST_F(SealCopyTest, ASoundFileWithAnotherValueOrNameIsRefused) {
  const Chain empty = chain;
  chain.add({.writes = {{"a", 1, ValueType::integer, 6}}, .closes_seal = true});
  for (const Write& write :
       {Write{"a", 1, ValueType::integer, 7}, {"b", 1, ValueType::integer, 6}}) {
    Chain wrong = empty;
    wrong.add({.writes = {write}, .closes_seal = true});
    a.stop();
    b.stop();
    a.machine.disk.restore({});
    b.machine.disk.restore({});
    fill(wrong, chain);
    EXPECT_TRUE(absl::IsFailedPrecondition(copy_through(chain.sealed[0])));
    expect_own_seals(chain);
  }
}

TEST_F(SealCopyTest, ADamagedFileIsNotTakenAndItsOwnerIsTold) {
  chain.add_seals(1);
  fill(chain, chain);
  damage_a_block(a, 0);
  EXPECT_TRUE(absl::IsDataLoss(copy_through(chain.sealed[0])));
  world.scheduler.run_for(2s);
  EXPECT_TRUE(a.alarmed("span_damaged"));
  expect_own_seals(chain);
}

// Two office replicas, of which one is picked to compact.
class SharedCompactionTest : public ExchangeTest {
 protected:
  SharedCompactionTest() {
    for (Node* node : {&a, &b}) {
      node->options.share_compaction = true;
      node->start();
    }
  }

  static bool copies(const Node& node) { return !node.store->history().context().is_first_in_line; }
  Node& compactor() { return copies(a) ? b : a; }
  Node& copier() { return copies(a) ? a : b; }

  void expect_compacted_after(Duration wait) {
    world.scheduler.run_for(wait);
    EXPECT_EQ(copier().span_files().size(), 1 + 3);
    copier().power_cycle();
    EXPECT_EQ(copier().table(), chain.table_at(chain.last().position));
  }
};

TEST_F(SharedCompactionTest, OneReplicaWaitsForTheOthersFile) {
  ASSERT_NE(copies(a), copies(b));
  chain.add_seals(11);
  copier().offer(chain.sealed);
  world.scheduler.run_for(1min);
  EXPECT_EQ(copier().span_files().size(), 11);
  compactor().offer(chain.sealed);
  expect_compacted_after(5s);
}

TEST_F(SharedCompactionTest, ItCompactsByItselfIfTheOtherIsDown) {
  chain.add_seals(11);
  Node& alone = copier();
  world.network.isolate(compactor().machine.environment().transport.self());
  alone.offer(chain.sealed);
  expect_compacted_after(10s);
}

TEST_F(SharedCompactionTest, ItCompactsByItselfIfTheOtherNeverDoes) {
  chain.add_seals(11);
  copier().offer(chain.sealed);
  expect_compacted_after(11min);
}

TEST_F(SharedCompactionTest, ASoundFileWithAnotherValueReplacesNothing) {
  Chain wrong = chain;
  chain.add({.writes = {{"a", 1, ValueType::integer, 6}}});
  wrong.add({.writes = {{"a", 1, ValueType::integer, 7}}});
  for (Chain* history : {&chain, &wrong}) history->add_seals(11);
  compactor().offer(wrong.sealed);
  copier().offer(chain.sealed);
  expect_compacted_after(10s);
}

}  // namespace
}  // namespace weir::test_store
