#include "sim/ledger.h"

#include <gtest/gtest.h>

namespace weir::sim {
namespace {

// Request 1 is saved before 2 and 3 are made. Those overlap, and 3 never gets an answer.
class LedgerTest : public ::testing::Test {
 protected:
  LedgerTest() {
    ledger.submitted(1, {{hot, "1"}, {cold, "1"}}, 1s);
    ledger.saved(1, 2s);
    ledger.submitted(2, {{hot, "2"}}, 3s);
    ledger.submitted(3, {{hot, std::nullopt}}, 4s);
    ledger.saved(2, 5s);
  }

  bool admits(const View& view, const Views& others = {}) const {
    return ledger.judge(view, others).ok();
  }

  const Cell hot{"hot", 0};
  const Cell cold{"cold", 0};
  Ledger ledger;
};

TEST_F(LedgerTest, AdmitsEveryPrefixAndEitherOrderOfOverlappingRequests) {
  EXPECT_TRUE(admits({}));
  EXPECT_TRUE(admits({Position{1}, {1}, {{hot, "1"}, {cold, "1"}}}));
  EXPECT_TRUE(admits({Position{3}, {1, 2, 3}, {{hot, "2"}, {cold, "1"}}}));
  EXPECT_TRUE(admits({Position{3}, {1, 2, 3}, {{cold, "1"}}}));
}

TEST_F(LedgerTest, RefusesASkipAPartAnOldValueAndAnInvention) {
  EXPECT_FALSE(admits({Position{2}, {2}, {{hot, "2"}}}));
  EXPECT_FALSE(admits({Position{1}, {1}, {{hot, "1"}}}));
  EXPECT_FALSE(admits({Position{2}, {1, 2}, {{hot, "1"}, {cold, "1"}}}));
  EXPECT_FALSE(admits({Position{1}, {}, {{hot, "1"}}}));
  EXPECT_FALSE(admits({Position{1}, {9}, {}}));
}

TEST_F(LedgerTest, RefusesReadsThatDisagreeOnTheOrder) {
  const Views others{{Position{2}, {Position{2}, {1, 2}, {{hot, "2"}, {cold, "1"}}}}};
  EXPECT_TRUE(admits({Position{3}, {1, 2, 3}, {{cold, "1"}}}, others));
  EXPECT_FALSE(admits({Position{3}, {1, 2, 3}, {{hot, "2"}, {cold, "1"}}}, others));
  EXPECT_FALSE(admits({Position{2}, {1, 3}, {{cold, "1"}}}, others));
  EXPECT_FALSE(admits({Position{1}, {1, 3}, {{cold, "1"}}}, others));
}

TEST_F(LedgerTest, AfterABreakOnlyWhatIsNewMayChangeACell) {
  // The old history went on from request 1 with 7, which corrected both cells.
  const Origin origin{.base = {Position{2}, {1, 7}, {{hot, "7"}, {cold, "7"}}}};
  const View right{Position{5}, {1, 2, 7}, {{hot, "2"}, {cold, "7"}}};
  EXPECT_TRUE(ledger.judge(right, {}, origin).ok());
  EXPECT_FALSE(ledger.judge({Position{5}, {1, 2, 7}, {{hot, "2"}, {cold, "1"}}}, {}, origin).ok());
  EXPECT_FALSE(ledger.judge({Position{5}, {1, 2}, {{hot, "2"}, {cold, "7"}}}, {}, origin).ok());
  EXPECT_TRUE(ledger.equals(right, {{}, {1, 2}, {{hot, "2"}, {cold, "1"}}}, origin).ok());
  EXPECT_FALSE(ledger.equals(right, {{}, {1, 2, 3}, {{cold, "1"}}}, origin).ok());
}

TEST_F(LedgerTest, OnlyARequestThatWasOpenAtTheBackupMayYieldToTheOldHistory) {
  const Origin origin{.base = {Position{2}, {1, 2, 7}, {{hot, "7"}}}, .overruled = {hot}};
  const View yielded{Position{5}, {1, 2, 3, 7}, {{hot, "7"}}};
  EXPECT_FALSE(ledger.judge(yielded, {}, origin).ok());
  ledger.doubt_since(6s);
  EXPECT_TRUE(ledger.judge(yielded, {}, origin).ok());
  EXPECT_FALSE(ledger.judge(yielded, {}, {.base = origin.base}).ok());
  const View other_base{Position{2}, {1, 3, 7}, {{hot, "7"}}};
  EXPECT_FALSE(ledger.judge(yielded, {}, {.base = other_base, .overruled = {hot}}).ok());
  EXPECT_TRUE(ledger.judge(yielded, {}, {origin.base, false, {hot}, {{1, 2, 3}}}).ok());
  EXPECT_FALSE(ledger.judge(yielded, {}, {origin.base, false, {hot}, {{1, 2}}}).ok());
}

TEST_F(LedgerTest, OfTwoPlantsThatRanSideBySideTheLaterWriteWins) {
  Origin origin{.base = {Position{2}, {1, 7}, {{hot, "7"}}}, .overruled = {hot}};
  const auto admits_value = [&](const char* value) {
    return ledger.judge({Position{5}, {1, 2, 7}, {{hot, value}}}, {}, origin).ok();
  };
  origin.overlap = {.end = 2s, .written_at = {{hot, 1s}}};
  EXPECT_TRUE(admits_value("2"));
  EXPECT_FALSE(admits_value("7"));
  origin.overlap = {.end = 20s, .written_at = {{hot, 10s}}};
  EXPECT_FALSE(admits_value("2"));
  EXPECT_TRUE(admits_value("7"));
}

TEST_F(LedgerTest, ALostRangeIsOneStretch) {
  ledger.submitted(4, {}, 6s);
  ledger.saved(4, 7s);
  const Origin origin{.skips = true};
  EXPECT_TRUE(ledger.judge({Position{4}, {2, 4}, {{hot, "2"}}}, {}, origin).ok());
  EXPECT_FALSE(ledger.judge({Position{4}, {1, 4}, {{hot, "1"}, {cold, "1"}}}, {}, origin).ok());
}

TEST_F(LedgerTest, KnowsWhatWasSavedByWhen) {
  const View view{Position{1}, {1}, {{hot, "1"}, {cold, "1"}}};
  EXPECT_TRUE(ledger.covers(view, 5s).ok());
  EXPECT_FALSE(ledger.covers(view, 6s).ok());
}

}  // namespace
}  // namespace weir::sim
