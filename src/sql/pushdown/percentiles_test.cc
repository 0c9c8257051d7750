#include <gmock/gmock.h>

#include "sql/test_database.h"

namespace weir::test_query {
namespace {

using PercentilesTest = DatabaseTest;

// list_aggregate runs DuckDB's own function.
TEST_F(PercentilesTest, AreDuckDbsOwnToTheLastBit) {
  for (const int count : {1, 2, 10, 100, 8192, 8193, 300'000}) {
    for (const char* value : {"hash(range) / 1e15", "range * 0.1", "range % 3", "-range % 8192",
                              "nullif(range % 4, 0) / 7", "if(range % 9 < 4, 'nan'::DOUBLE, range)",
                              "if(range % 2 = 0, 'inf'::DOUBLE, '-inf')"}) {
      for (const auto& [name, fraction] : std::vector<std::pair<const char*, const char*>>{
               {"median", ""},
               {"quantile_cont", ", 0.99"},
               {"quantile_cont", ", [0.9, 0, 0.333, 1]"},
               {"quantile_cont", ", -0.1"},
               {"quantile_disc", ", [0, 0.07, 0.3, 0.57, 1]"},
               {"quantile", ", 0.07::DOUBLE"},
               {"quantile_disc", ", 1"}}) {
        const std::string values =
            fmt::format(" FROM (SELECT ({})::DOUBLE AS v FROM range({}))", value, count);
        const std::string ours = fmt::format("SELECT {}(v{})", name, fraction) + values;
        ASSERT_EQ(
            run(ours),
            run(fmt::format("SELECT list_aggregate(list(v), '{}'{})", name, fraction) + values))
            << ours;
      }
    }
  }
}

class ScanCutsTest : public DatabaseTest {
 protected:
  static constexpr int64_t kRows = 600'000;

  ScanCutsTest() {
    std::vector<Write> writes;
    writes.reserve(kRows);
    for (int64_t row = 0; row < kRows; ++row)
      writes.push_back(whole("pmu", (row - 1000) * 20'000'000, row));
    for (int64_t row = 0; row < kRows; row += 3) {
      writes.push_back(whole("other", (row - 1000) * 20'000'000 + row % 2 * 7000 + row % 5, -row));
    }
    hold(std::move(writes));
  }

  bool is_cut(const std::string& statement) {
    return run("EXPLAIN " + statement).find("Cuts") != std::string::npos;
  }

  const std::string from = " FROM samples WHERE source = 's01' AND key = 'pmu'";
};

TEST_F(ScanCutsTest, EachRowCountsOnce) {
  const ScanExtent extent = measure_scan(*other_holding->snapshot(), {{0}});
  EXPECT_NEAR(extent.rows, kRows, 10);
  EXPECT_GE(extent.cuts_ns.size(), 4);
  for (const std::string more : {"", ", median(value)"}) {
    const std::string statement = "SELECT count(*), sum(int_value)" + more + from;
    EXPECT_TRUE(is_cut(statement));
    EXPECT_EQ(run(statement),
              more.empty() ? "[600000,179999700000]" : "[600000,179999700000,299999.5]");
  }
  EXPECT_EQ(
      run("SELECT DISTINCT count(*)" + from + " GROUP BY time_bucket(INTERVAL 20 SECOND, time)"),
      "[1000]");
}

TEST_F(ScanCutsTest, AWindowGetsEachLongSeriesWhole) {
  EXPECT_EQ(run("SELECT key, count(*) FILTER (step IS NULL), min(step), max(step), max(n) FROM ("
                "SELECT key, lead(int_value) OVER w - int_value AS step, count(*) OVER w AS n "
                "FROM samples WHERE source = 's01' WINDOW w AS (PARTITION BY key ORDER BY time)) "
                "GROUP BY key ORDER BY key"),
            R"(["other",1,-3,-3,200000],["pmu",1,1,1,600000])");
}

TEST_F(ScanCutsTest, APivotHasEachTimeOnceWhetherOrNotItsSeriesShareIt) {
  for (const char* sources : {"= 's01'", "LIKE 's%'"}) {
    for (const char* time : {"time", "time_ns"}) {
      const auto pivot = [&](const char* condition) {
        return fmt::format(
            "SELECT {} AS t, max(value) FILTER (key = 'pmu') AS a, count(*) FILTER (value < -9) AS "
            "b, "
            "max(key || ' and a long text') AS c, list(value ORDER BY key) AS d, median(value) AS "
            "e "
            "FROM samples WHERE source {} {} GROUP BY 1",
            time, sources, condition);
      };
      const auto digest = [&](const std::string& rows) {
        return run("SELECT count(*), sum(hash(t, a, b, c, d, e)) FROM (" + rows + ")");
      };
      // A filter leaves the groups to DuckDB.
      ASSERT_EQ(digest(pivot("")), digest(pivot("AND hash(value) >= 0"))) << time << sources;
    }
  }
  const std::string rows = run("SELECT count(value)" + from + " GROUP BY time");
  EXPECT_EQ(std::ranges::count(rows, '1'), kRows);
}

TEST_F(ScanCutsTest, APivotFeedsLimitsSortsAndWindows) {
  const std::string pivot = " FROM (SELECT time, max(int_value) AS v" + from + " GROUP BY time)";
  for (int turn = 0; turn < 2; ++turn) {
    EXPECT_EQ(run("SELECT v >= 0" + pivot + " LIMIT 2"), "[true],[true]");
    EXPECT_EQ(run("SELECT v" + pivot + " ORDER BY time DESC LIMIT 2"), "[599999],[599998]");
    EXPECT_EQ(run("SELECT v" + pivot + " ORDER BY time OFFSET 599999"), "[599999]");
    EXPECT_EQ(run("SELECT v" + pivot + " WHERE v = 300000"), "[300000]");
    EXPECT_EQ(run("SELECT max(n), sum(v) FROM (SELECT v, row_number() OVER () AS n" + pivot + ")"),
              "[600000,179999700000]");
    EXPECT_EQ(run("SELECT sum(d) FROM (SELECT v - lag(v) OVER (ORDER BY time) AS d" + pivot + ")"),
              "[599999]");
  }
}

TEST_F(ScanCutsTest, AnAggregateThatGoesByOrderIsCutOnlyBetweenItsGroups) {
  EXPECT_FALSE(is_cut("SELECT first(value), last(value), count(*)" + from));
  EXPECT_FALSE(is_cut("SELECT list(value)" + from + " GROUP BY key"));
  EXPECT_FALSE(is_cut("SELECT first(value)" + from + " GROUP BY ROLLUP (time)"));
  EXPECT_TRUE(is_cut("SELECT first(value)" + from + " AND value % 2 = 0 GROUP BY time"));
}

}  // namespace
}  // namespace weir::test_query
