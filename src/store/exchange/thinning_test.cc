#include "store/test_node.h"

namespace weir::test_store {
namespace {

// `b` has only the first of two writes to a sample. `a` has erased both, by a rule that is gone.
void expect_no_replaced_value_comes_back(size_t seals_between) {
  World world;
  Chain chain(1);
  StoreOptions with_rule = office_options();
  with_rule.retention_rules = {{"brief *", 5s}};
  Node a(world, "a", with_rule);
  Node b(world, "b");
  chain.add({.writes = {{"brief", 1, ValueType::integer, 111}, {"kept", 1}}, .closes_seal = true});
  chain.add_seals(seals_between);
  b.offer(chain.sealed);
  chain.add({.writes = {{"brief", 1, ValueType::integer, 222}}, .closes_seal = true});
  chain.add_seals(4);
  a.offer(chain.live);
  world.scheduler.run_for(5s);
  ASSERT_FALSE(a.table().contains({"brief", 1}));

  // Every moment is a prefix of the history, whether thinned or not.
  const Position before = b.store->position();
  std::optional<Status> pulled;
  b.exchange->pull("s01", "a", std::nullopt, [&](const Status& status) { pulled = status; });
  const auto is_done = [&] {
    EXPECT_TRUE(b.store->position() == before || !b.table().contains({"brief", 1}));
    EXPECT_FALSE(b.alarmed("span_damaged"));
    return pulled.has_value();
  };
  ASSERT_TRUE(world.scheduler.run_until(is_done, 1min));
  EXPECT_EQ(*pulled, ok());
  EXPECT_EQ(b.table(), a.table());
  b.power_cycle();
  EXPECT_EQ(b.table(), a.table());
  EXPECT_FALSE(b.alarmed("span_damaged"));
}

TEST(Thinning, AStoreTakesAPeersEarlierFilesAlongWithItsThinnedOne) {
  expect_no_replaced_value_comes_back(0);
}

TEST(Thinning, AStoreThatAlreadyHasSuchAMixtureIsMendedAfterItsStart) {
  World world;
  Chain chain(1);
  StoreOptions with_rule = office_options();
  with_rule.retention_rules = {{"brief *", 5s}};
  Node a(world, "a", with_rule);
  Node b(world, "b");
  for (const uint64_t value : {111, 222}) {
    chain.add({.writes = {{"brief", 1, ValueType::integer, value}}, .closes_seal = true});
  }
  chain.add_seals(4);
  a.offer(chain.sealed);
  world.scheduler.run_for(5s);
  b.offer(chain.sealed[0]);
  for (const SpanPtr& thinned : a.store->spans_after(end_of(chain.sealed[0]))) b.offer(thinned);
  ASSERT_EQ(b.table().at({"brief", 1}).bits, 111);

  b.start();
  world.scheduler.run_for(5s);
  EXPECT_EQ(b.table(), a.table());
}

TEST(Thinning, ItDoesSoThoughItHasCompactedMore) { expect_no_replaced_value_comes_back(14); }

}  // namespace
}  // namespace weir::test_store
