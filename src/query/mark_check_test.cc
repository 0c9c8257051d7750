#include "query/mark_check.h"

#include "store/test_node.h"
#include "store/upkeep/retention_control.h"

namespace weir::test_store {
namespace {

constexpr int64_t kLaterNs = kStartNs + int64_t{2} * 86400 * kSecondNs;

// Of the series 0 to 2, "a" and "b" are written every second, and "breaker" only at the start.
class MarkCheckTest : public testing::Test {
 protected:
  MarkCheckTest() {
    chain.add({.writes = {{"a", 1}, {"b", 1}, {"breaker", 1}}});
    chain.add_seals(20);
    chain.add({.writes = {{"a", kLaterNs}, {"b", kLaterNs}}});
    node.options.retention_awaited = true;
    keep({});
    node.offer(chain.live);
  }

  void keep(const RetentionSetting& setting) {
    node.options.retention = setting.keep;
    node.options.retention_rules = setting.rules;
    node.start();
    RetentionControl& control = node.store->retention_control();
    control.heed({control.report()}, 1);
    ASSERT_EQ(control.confirm(setting), ok());
    world.scheduler.run_for(5s);
  }

  bool passes(const Selection& selection, const ScanKind& kind = SampleScan{}) const {
    return check_rows_are_kept(*node.store->snapshot(), marked, selection, kind).ok();
  }

  World world;
  Chain chain{1};
  Node node{world, "a"};
  uint64_t marked = 0;
};

TEST_F(MarkCheckTest, AfterExpiryOnlyLaterTimesOrANewerMarkPass) {
  EXPECT_TRUE(passes({{0, 1, 2}}));
  keep({10s});
  EXPECT_FALSE(passes({{0}}));
  EXPECT_TRUE(passes({{0, 1, 2}, kLaterNs}));
  marked = node.store->snapshot()->erasure();
  EXPECT_TRUE(passes({{0, 1, 2}}));
}

TEST_F(MarkCheckTest, AValueInForceMustStillBeThere) {
  keep({10s});
  EXPECT_TRUE(passes({.series = {0, 1}, .to_ns = kLaterNs}, NewestScan{}));
  EXPECT_FALSE(passes({.series = {0, 1, 2}, .to_ns = kLaterNs}, NewestScan{}));
  const TrendScan trend{.edges_ns = {kLaterNs, kLaterNs + 1}};
  EXPECT_TRUE(passes({{0}}, trend));
  EXPECT_FALSE(passes({{2}}, trend));
}

TEST_F(MarkCheckTest, ARuleTouchesOnlyItsSeriesEvenOnceItIsGone) {
  for (const RetentionSetting& setting : {RetentionSetting{.rules = {{"a *", 10s}}}, {}, {}}) {
    keep(setting);
    EXPECT_FALSE(passes({{0, 1}}));
    EXPECT_TRUE(passes({{1, 2}}));
  }
}

}  // namespace
}  // namespace weir::test_store
