#include <gmock/gmock.h>

#include <random>

#include "sql/test_database.h"

namespace weir::test_query {
namespace {

using testing::HasSubstr;
using testing::Not;

// The series' ids rise with their keys, so a scan's order is that of ORDER BY ALL.
class ScanOrderTest : public DatabaseTest {
 protected:
  ScanOrderTest() {
    std::vector<Write> writes;
    writes.reserve(60'000);
    for (int64_t row = 0; row < 60'000; ++row) {
      const int64_t value = static_cast<uint64_t>(noise_of(row)) % (row % 9000 < 5000 ? 8 : 400);
      writes.push_back(whole(fmt::format("rtu,id={:02}", row / 2500), row % 2500 * 1000, value));
    }
    hold(std::move(writes));
  }

  static std::string scan(const std::string& condition) {
    return "SELECT source, key, time_ns FROM samples s WHERE " + condition;
  }

  void expect_rows(const std::string& statement, const std::string& expected) {
    EXPECT_NE(expected, "") << statement;
    EXPECT_TRUE(run(statement) == expected) << statement;
  }

  void expect_in_order(const std::string& statement) {
    expect_rows(statement, run("FROM (" + statement + ") ORDER BY ALL"));
  }
};

const std::vector<std::string> kStreaming{
    "int_value IN (1, 2, 3, 4, 5, 6, 7)",
    "int_value NOT IN (0, 6, 7, 8, 9)",
    "value = ANY([1, 2, 3])",
    "int_value <> ALL([0, 6, 7])",
    "int_value IN (FROM range(1, 6))",
    "value IN (1, 3, 5) AND key IN (SELECT key FROM latest)",
    "value IN (1, 3, 5, 7, 9, 11, 13) AND time > (SELECT min(time) FROM samples)",
    "value < (SELECT avg(value) FROM samples) OR key IN (SELECT 'rtu,id=03')",
    "value = (SELECT min(value) FROM samples)",
    "value = 1 AND EXISTS (FROM latest)"};

const std::vector<std::string> kOthers{
    "key = 'rtu,id=01' AND value IN (SELECT value FROM samples WHERE value < 5)",
    "value > ALL(SELECT value FROM samples WHERE value < 5)",
    "value < ANY(SELECT value FROM latest)",
    "value > (SELECT avg(value) FROM samples o WHERE o.key = s.key)",
    "EXISTS (FROM latest l WHERE l.key = s.key AND l.value > s.value)",
    "NOT EXISTS (FROM latest l WHERE l.tags = s.tags AND l.value = s.value)",
    "value IN (SELECT value FROM latest l WHERE l.key <= s.key)"};

TEST_F(ScanOrderTest, AListOrAPlainSubqueryKeepsTheOrderAndNeedsNoSort) {
  for (const std::string& condition : kStreaming) {
    expect_in_order(scan(condition));
    EXPECT_THAT(run("EXPLAIN " + scan(condition)), Not(HasSubstr("ORDER_BY"))) << condition;
  }
}

TEST_F(ScanOrderTest, AnyOtherSubqueryKeepsTheOrder) {
  for (const std::string& condition : kOthers) expect_in_order(scan(condition));
  expect_in_order(
      "SELECT source, key, time_ns, (SELECT max(value) FROM latest l WHERE l.key = s.key AND "
      "l.value > s.value) FROM samples s");
}

// --gtest_random_seed=N tries other pairs.
TEST_F(ScanOrderTest, AnyTwoConditionsKeepTheOrder) {
  std::mt19937_64 random(GTEST_FLAG_GET(random_seed));
  const auto any = [&] {
    const auto& conditions = random() % 2 == 0 ? kStreaming : kOthers;
    return conditions[random() % conditions.size()];
  };
  for (int round = 0; round < 10; ++round) {
    std::string condition = "(" + any() + (round % 3 == 0 ? ") OR (" : ") AND (");
    const std::string statement = scan(condition.append(any()) + ")");
    EXPECT_TRUE(run(statement) == run(statement + " ORDER BY ALL")) << statement;
  }
}

TEST_F(ScanOrderTest, APageHasTheRowsOfItsPlace) {
  for (const std::string& condition : {kStreaming[0], kStreaming[6], kOthers[0], kOthers[3]}) {
    const std::string page = " LIMIT 900 OFFSET 700";
    const std::string expected = run(scan(condition) + " ORDER BY ALL" + page);
    expect_rows(scan(condition) + page, expected);
    expect_rows("FROM (" + scan(condition) + page + ") ORDER BY ALL", expected);
  }
}

TEST_F(ScanOrderTest, EachBranchOfAUnionKeepsItsOrder) {
  for (const std::string& condition : {kStreaming[0], kStreaming[2], kOthers[3]}) {
    const std::string both =
        scan("source = 's01' AND " + condition) + " UNION ALL " + scan("source = 's02'");
    expect_in_order(both);
    expect_in_order("FROM (" + both + ") u WHERE time_ns > (SELECT min(time_ns) FROM samples o " +
                    "WHERE o.key = u.key AND value = 1)");
  }
  expect_in_order("SELECT DISTINCT 's00', key, 0 FROM series WHERE key = 'rtu,id=00' UNION ALL " +
                  scan("value < 3"));
}

TEST_F(ScanOrderTest, ACommonTableExpressionKeepsTheOrder) {
  for (const char* how : {"", "MATERIALIZED", "NOT MATERIALIZED"}) {
    for (const char* rest : {"", "WHERE time_ns > (SELECT avg(time_ns) FROM c)",
                             "WHERE key IN (SELECT key FROM c) LIMIT 1000000"}) {
      expect_in_order(fmt::format("WITH c AS {} ({}) FROM c {}", how, scan(kStreaming[0]), rest));
    }
  }
}

TEST_F(ScanOrderTest, ATrendWithAListKeepsItsOrder) {
  expect_in_order(
      "SELECT source, key, time_ns FROM trend('1970-01-01 00:00:00Z', '1970-01-01 "
      "00:00:00.0025Z', '1 microsecond') WHERE max IN (1, 3, 5, 7, 9, 11, 13)");
}

TEST_F(ScanOrderTest, AJoinThatWasAskedForIsNotSorted) {
  for (const char* statement : {"FROM samples JOIN latest USING (key) WHERE samples.value > 1",
                                "FROM (FROM series LIMIT 5) JOIN samples USING (key)"}) {
    EXPECT_THAT(run(std::string("EXPLAIN ") + statement), Not(HasSubstr("ORDER_BY")));
  }
}

}  // namespace
}  // namespace weir::test_query
