#include <gmock/gmock.h>

#include "query/scan/test_rollups.h"
#include "store/common/retention_setting.h"

namespace weir::test_query {
namespace {

int64_t time_of(int64_t quarter) { return kStartNs - (200 - quarter) * kHourNs / 4; }

class QualityOfKeptRollups : public testing::Test {
 protected:
  static StoreOptions thinning() {
    StoreOptions options = test_store::office_options();
    options.retention_rules = must(parse_retention({"a *=20s+rollups"})).rules;
    return options;
  }

  void deliver() {
    for (const SpanPtr& span : chain.live) {
      for (test_store::Node* node : {&whole, &thinned}) node->offer(span);
      world.scheduler.run_for(1s);
    }
    ASSERT_LT(thinned.store->stats().row_count, whole.store->stats().row_count / 2);
  }

  static auto trend_of(const test_store::Node& node, int64_t first, int64_t last,
                       std::optional<QualityFilter> filter = {}) {
    const SnapshotPtr snapshot = node.store->snapshot();
    TrendScan trend{
        .edges_ns = {time_of(first), time_of(last)}, .horizon_ns = kStartNs, .hold_ns = kHourNs};
    trend.quality = std::move(filter);
    return lines_of(*snapshot, {{snapshot->catalog().find({"", "a", "v"}).value()}}, trend,
                    SensorCatalog());
  }

  Chain chain{1};
  test_store::World world;
  test_store::Node whole{world, "c", test_store::office_options()};
  test_store::Node thinned{world, "a", thinning()};
};

TEST_F(QualityOfKeptRollups, ATrendNeedsTheSampleAfterItsPeriod) {
  const auto write = [&](int64_t quarter, double value) {
    chain.add({.writes = {real("a", time_of(quarter), value), real("a q", time_of(quarter), 1)},
               .closes_seal = true});
  };
  for (int64_t quarter = 4; quarter < 160; ++quarter) write(quarter, 100);
  for (int64_t quarter = 0; quarter < 4; ++quarter) write(quarter, 10);
  deliver();
  const QualityFilter good{"q", "1"};
  EXPECT_EQ(must(trend_of(thinned, 1, 3, good)), must(trend_of(whole, 1, 3, good)));
  EXPECT_THAT(message_of(trend_of(thinned, 1, 4, good).status()),
              testing::HasSubstr("only its rollups left"));
}

TEST_F(QualityOfKeptRollups, NoTrendCountsSamplesThatWereMarkedBad) {
  for (int64_t quarter = 0; quarter < 160; ++quarter) {
    test_store::Tick tick{.closes_seal = true};
    for (int64_t second = 0; second < 900; ++second) {
      const bool is_bad = quarter == 5 || (quarter == 12 && second == 7);
      const int64_t time_ns = time_of(quarter) + second * kSecondNs;
      tick.writes.push_back(real("a", time_ns, is_bad ? 0 : 50));
      tick.writes.push_back({"a valid", time_ns, ValueType::boolean, is_bad ? 0U : 1U});
    }
    chain.add(tick);
  }
  deliver();
  for (const auto& [first, last] : {std::pair(1, 11), {13, 59}}) {
    EXPECT_EQ(must(trend_of(thinned, first, last)),
              must(trend_of(whole, first, last, {{"valid", "true"}})));
  }
  EXPECT_THAT(message_of(trend_of(thinned, 1, 59).status()),
              testing::HasSubstr("which samples were bad"));
  EXPECT_EQ(must(trend_of(thinned, 1, 59, {{"valid", "*"}})),
            must(trend_of(whole, 1, 59, {{"valid", "?*"}})));
}

}  // namespace
}  // namespace weir::test_query
