#include <absl/strings/match.h>

#include <random>

#include "sql/test_database.h"

namespace weir::test_query {
namespace {

constexpr int64_t kLongRows = 9000;

class SeriesWindowTest : public DatabaseTest {
 protected:
  // Series of many chunks and of a few rows. Most samples of `burst` share their microsecond.
  SeriesWindowTest() {
    std::mt19937_64 random(1);
    std::vector<Write> writes;
    for (int64_t row = 0, burst_ns = 0; row < kLongRows; ++row) {
      writes.push_back(real("long,bay=1", row * 1'000'000, static_cast<double>(random() % 99)));
      writes.push_back(
          whole("burst", burst_ns += row % 2500 < 1500 ? 1 : random() % 900 + 1, row % 7));
      writes.push_back(whole(fmt::format("short,bay={}", random() % 700), row * 1000, row % 11));
      if (row % 3 > 0) continue;
      writes.push_back({"long,bay=2", row * 1000, ValueType::string, 0,
                        fmt::format("a text that is too long to inline, {}", row)});
    }
    hold(std::move(writes));
  }

  // A stream gives the first rows before it has met the last, and DuckDB's window does not.
  bool streams(const std::string& call, const std::string& where) {
    const Result<std::string> rows = try_run(
        fmt::format("SELECT {} FROM samples WHERE {} AND CASE WHEN time_ns < {} THEN true ELSE "
                    "error('the end ' || time_ns) END LIMIT 1",
                    call, where, (kLongRows - 1) * 1'000'000));
    EXPECT_TRUE(rows.ok() || absl::StrContains(message_of(rows.status()), "the end"))
        << rows.status();
    return rows.ok();
  }

  // The last key of the partitions changes nothing, but keeps them from being series.
  void expect_same_as_sorted(const std::string& calls, const std::string& order,
                             const std::string& where = "true") {
    const auto digest = [&](const char* more) {
      return run(fmt::format(
          "SELECT count(*), sum(hash(t)) FROM (SELECT source, key, time_ns, text_value, {} FROM "
          "samples WHERE {} WINDOW w AS (PARTITION BY source, key{} ORDER BY {})) t",
          calls, where, more, order));
    };
    EXPECT_EQ(digest(""), digest(", time_ns < -1")) << calls << " by " << order << ", " << where;
  }
};

TEST_F(SeriesWindowTest, ItStreamsOnlyWhileEachPartitionIsOneSeries) {
  const std::string one = "source = 's01' AND key = 'long,bay=1'";
  const std::string twins = "key = 'long,bay=1'";
  for (const char* call : {"lag(value)", "lead(value * 2, 3, 0)", "row_number()", "sum(value)"}) {
    const auto over = [&](const char* window) { return fmt::format("{} OVER ({})", call, window); };
    EXPECT_TRUE(streams(over("ORDER BY time"), one)) << call;
    EXPECT_TRUE(streams(over("PARTITION BY tags['bay'] ORDER BY time_ns"), one)) << call;
    EXPECT_FALSE(streams(over("PARTITION BY key ORDER BY time"), twins)) << call;
    EXPECT_FALSE(streams(over("PARTITION BY value ORDER BY time"), one)) << call;
    EXPECT_FALSE(streams(over("ORDER BY value"), one)) << call;
  }
  EXPECT_TRUE(streams("stddev(value) OVER (ORDER BY time ROWS 50 PRECEDING)", one));
}

TEST_F(SeriesWindowTest, OnePlanStreamsOrSortsAsEachRunNeeds) {
  const auto firsts = [&](const char* source) {
    return run(fmt::format(
        "SELECT count(*) FILTER (n = 1), max(n) FROM (SELECT row_number() OVER (PARTITION BY key "
        "ORDER BY time) AS n FROM samples WHERE key = 'burst' AND source IN ('s01', '{}'))",
        source));
  };
  for (int round = 0; round < 2; ++round) {
    EXPECT_EQ(firsts("s03"), "[1,9000]");
    EXPECT_EQ(firsts("s02"), "[1,18000]");
  }
}

TEST_F(SeriesWindowTest, RowsReachAcrossChunksButNotAcrossSeries) {
  for (const char* where :
       {"true", "time_ns % 97 = 0 OR time_ns % 5000000 > 3000000", "value > 97"}) {
    for (const int rows : {1, 3, 700, 2048}) {
      expect_same_as_sorted(
          fmt::format(
              "lag(value, {0}) OVER w, lag(text_value, {0}, 'none') OVER w, row_number() "
              "OVER w, avg(value) OVER (w ROWS {0} PRECEDING), min(time) OVER (w ROWS BETWEEN "
              "UNBOUNDED PRECEDING AND {0} PRECEDING)",
              rows),
          "time_ns", where);
      expect_same_as_sorted(
          fmt::format(
              "lead(text_value, {0}) OVER w, lead(tags) OVER w, sum(int_value) OVER (w ROWS "
              "BETWEEN 2 PRECEDING AND {0} FOLLOWING), count(*) FILTER (value > 4) OVER (w "
              "ROWS BETWEEN {0} PRECEDING AND {0} FOLLOWING)",
              rows),
          "time_ns", where);
    }
  }
}

TEST_F(SeriesWindowTest, ARunningFrameTakesInAllSamplesOfItsMicrosecond) {
  for (const char* where : {"true", "time_ns % 3 = 0", "value = 6"}) {
    expect_same_as_sorted("sum(value) OVER w, count(*) OVER w, max(time_ns) OVER w", "time", where);
    expect_same_as_sorted("sum(value) OVER w, coalesce(lead(key, 1500) OVER w, key)", "time",
                          where);
  }
}

TEST_F(SeriesWindowTest, AKeyThatFailsOnlyForRowsThatAreFilteredOutIsNoError) {
  EXPECT_EQ(run("SELECT count(step) FROM (SELECT lag(1) OVER (PARTITION BY source, "
                "(CASE WHEN key = 'burst' THEN key ELSE '1' END)::INT ORDER BY time) AS step FROM "
                "samples WHERE key IN ('burst', 'long,bay=1') AND type = 'float')"),
            "[17998]");
}

TEST_F(SeriesWindowTest, OneSeriesComesInOrderOfTimeThroughAFilterAndALimit) {
  const std::string steps =
      "SELECT time_ns FROM (SELECT *, lead(value) OVER (ORDER BY time) AS next FROM samples WHERE "
      "source = 's01' AND key = 'long,bay=1') WHERE next > 97 OR time_ns // 2048000000 % 2 = 1 OR "
      "next IS NULL";
  EXPECT_EQ(run(steps), run(steps + " ORDER BY time_ns"));
  EXPECT_EQ(run(steps + " LIMIT 9000 OFFSET 5"), run(steps + " ORDER BY time_ns OFFSET 5"));
}

}  // namespace
}  // namespace weir::test_query
