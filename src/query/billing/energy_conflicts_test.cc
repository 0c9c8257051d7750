// Bills of a meter on which two histories of its plant differ.
#include <gmock/gmock.h>

#include "query/billing/test_meter.h"

namespace weir::test_query {
namespace {

using test_store::Tick;
using testing::ElementsAre;
using testing::HasSubstr;

// It takes 100 in each of 12 quarter hours, and its quality is good.
Tick sound_readings() {
  Tick tick;
  for (int quarter = 0; quarter <= 12; ++quarter) {
    tick.writes.push_back(whole("m", quarter * kQuarterNs, 1000 + 100 * quarter));
  }
  return tick;
}

Tick reading(int quarter, int64_t value) {
  return {.writes = {whole("m", quarter * kQuarterNs, value)}};
}

test_store::Write text(const char* series, int quarter, const char* value) {
  return {series, quarter * kQuarterNs, ValueType::string, 0, value};
}

std::vector<std::string> lines(const Meter& meter, int first, int last) {
  std::vector<std::string> all;
  for (const Interval& interval : meter.intervals(first, last)) all.push_back(interval.line());
  return all;
}

TEST(EnergyConflicts, AReadingInConflictWithholdsOnlyThePeriodsThatHaveIt) {
  const Meter meter(sound_readings(), reading(4, 1410), reading(4, 1420));
  for (const Total& total : {meter.total(0, 4), meter.total(4, 8), meter.total(0, 8)}) {
    EXPECT_EQ(total.amount, std::nullopt);
    EXPECT_EQ(total.flags, "conflict");
    EXPECT_THAT(total.reason, HasSubstr("1970-01-01T01:00:00Z: see the table conflicts"));
  }
  EXPECT_EQ(meter.total(5, 8).amount, 300);
  EXPECT_THAT(lines(meter, 2, 6), ElementsAre("100 ok", "? conflict", "? conflict", "100 ok"));
}

TEST(EnergyConflicts, ARequestThatBothHistoriesCarriedOutWithholdsNothing) {
  EXPECT_EQ(Meter(sound_readings(), reading(4, 1410), reading(4, 1410)).total(0, 4).amount, 410);
}

TEST(EnergyConflicts, AConflictWithADeleteWithholdsToo) {
  const Tick deleting{.erasure = test_store::Erasure{{"m"}, 4 * kQuarterNs, 4 * kQuarterNs}};
  EXPECT_EQ(Meter(sound_readings(), reading(4, 1410), deleting).total(0, 4).flags, "conflict");
  EXPECT_EQ(Meter(sound_readings(), deleting, reading(4, 1410)).total(0, 8).flags, "conflict");
}

TEST(EnergyConflicts, AQualityInConflictCountsUntilItsNextSample) {
  Tick shared = sound_readings();
  for (const int quarter : {0, 2, 8}) shared.writes.push_back(text("m quality", quarter, "good"));
  const Meter meter(shared, {.writes = {text("m quality", 3, "good")}},
                    {.writes = {text("m quality", 3, "bad")}});
  EXPECT_EQ(meter.total(0, 1).amount, 100);
  EXPECT_EQ(meter.total(5, 7).flags, "conflict");
  EXPECT_EQ(meter.total(9, 12).amount, 300);
}

}  // namespace
}  // namespace weir::test_query
