#include <gmock/gmock.h>

#include "sql/test_database.h"

namespace weir::test_query {
namespace {

using IntervalsTest = DatabaseTest;

TEST_F(IntervalsTest, TheMeanOfLengthsIsTheirSumOverTheirCount) {
  const auto mean = [&](const std::string& lengths) {
    return run("SELECT avg(length)::VARCHAR FROM (SELECT " + lengths + ") v(length)");
  };
  EXPECT_EQ(mean("to_microseconds(if(range = 0, 29999, 20000)) FROM range(10000)"),
            R"(["00:00:00.020001"])");
  EXPECT_EQ(mean("unnest([INTERVAL '1 month', INTERVAL '-1 day', NULL])"),
            R"(["14 days 12:00:00"])");
  EXPECT_EQ(mean("INTERVAL '1 day 1 second' FROM range(5000)"), R"(["1 day 00:00:01"])");
  EXPECT_EQ(mean("NULL::INTERVAL"), "[null]");
}

// Each length is a day less some hours, or plain hours, and `hours` says how long it is.
TEST_F(IntervalsTest, DaysLessHoursAreOrderedByTheirLength) {
  const std::string lengths =
      "WITH v AS (SELECT range AS hours, if(range % 2 = 0, INTERVAL 1 DAY - to_hours(24 - range), "
      "to_hours(range)) AS length FROM range(17, 23)) ";
  for (const char* shape :
       {"SELECT count(*) FROM v a, v b WHERE a.{0} < b.{0} AND a.hours < b.hours",
        "SELECT count(*) FROM v a JOIN v b ON [a.{0}] > [b.{0}] WHERE a.hours > b.hours",
        "SELECT hours FROM v WHERE {0} BETWEEN {1} AND {2}",
        "SELECT hours FROM v WHERE {0} IN ({1}, {2}, {1}, {2}, {1}) ORDER BY 1",
        "SELECT hours FROM v ORDER BY {0} DESC LIMIT 4",
        "SELECT rank() OVER (ORDER BY {0}) FROM v ORDER BY hours",
        "SELECT arg_max(hours, {0}), arg_min(hours, {0}) FROM v WHERE hours BETWEEN 18 AND 21",
        "SELECT min({0}) = {1}, max({0}) > {2} FROM v WHERE hours BETWEEN 18 AND 21",
        "SELECT min({0}) OVER () = {1} FROM v WHERE hours > 17",
        "SELECT median({0}) = {2} FROM v WHERE hours BETWEEN 19 AND 21",
        "SELECT greatest({0}, {2}) = {2} FROM v",
        "SELECT list_position(list({0} ORDER BY hours), {1}) FROM v",
        "SELECT count(DISTINCT x) FROM (SELECT {0} FROM v UNION ALL SELECT {1}) u(x)"}) {
    const auto ask = [&](auto... words) {
      return run(lengths + fmt::format(fmt::runtime(shape), words...));
    };
    EXPECT_EQ(ask("length", "INTERVAL 18 HOUR", "INTERVAL 20 HOUR"), ask("hours", 18, 20)) << shape;
  }
  EXPECT_EQ(run("SELECT (DATE '2024-02-01' + length)::DATE FROM (SELECT INTERVAL '1 month -1 day' "
                "AS length) ORDER BY length"),
            R"(["2024-02-29"])");
}

TEST_F(IntervalsTest, ALengthThatIsPickedKeepsItsMeaningInACalendar) {
  const auto day_after = [](const char* pick) {
    return fmt::format(
        "SELECT (DATE '2024-01-01' + {})::DATE FROM (VALUES (INTERVAL '1 month -1 day')) v(i)",
        pick);
  };
  for (const char* pick : {"max(i)", "min(i) OVER ()", "least(i, NULL, INTERVAL 1 YEAR)",
                           "arg_max(i, i)", "list_first(list(DISTINCT i))"}) {
    EXPECT_EQ(run(day_after(pick)), R"(["2024-01-31"])") << pick;
  }
  for (const char* pick : {"quantile_disc(i, 0.5)", "list_sort([i])[1]", "list_min([i])",
                           "(SELECT i EXCEPT SELECT INTERVAL 29 DAY)"}) {
    EXPECT_THAT(message_of(try_run(day_after(pick)).status()),
                testing::HasSubstr("differ in sign"));
  }
}

TEST_F(IntervalsTest, LengthsThatAreEqualAreNotTakenForEachOther) {
  for (const char* shape : {"SELECT (t + {0})::DATE = (t + {1})::DATE FROM v",
                            "SELECT max(t + {0}) = max(t + {1}) FROM v",
                            "SELECT max(t + {0}) OVER () = max(t + {1}) OVER () FROM v",
                            "SELECT count(*) = 0 FROM v WHERE t + {0} > '2024-01-31 12:00' AND t + "
                            "{1} < '2024-01-31 12:00'",
                            "SELECT list_transform([t], lambda u: u + {0}) = list_transform([t], "
                            "lambda u: u + {1}) FROM v",
                            "SELECT t + a = t + b FROM (SELECT t, {0} AS a, {1} AS b FROM v)"}) {
    EXPECT_EQ(run("WITH v AS (SELECT TIMESTAMP '2024-01-01' + to_days(range) AS t FROM range(1)) " +
                  fmt::format(fmt::runtime(shape), "INTERVAL 1 MONTH", "INTERVAL '30 days'")),
              "[false]")
        << shape;
  }
}

// With a LIMIT, DuckDB would copy the CTE's plan for each use.
TEST_F(IntervalsTest, ACteThatIsUsedTwiceKeepsItsMends) {
  for (const char* column :
       {"max(i) OVER ()", "greatest(i, INTERVAL '23:10')", "median(i) OVER (ORDER BY n)",
        "INTERVAL (n) HOUR", "count(*) OVER (ORDER BY i RANGE INTERVAL 1 HOUR PRECEDING)",
        "(n, 'a') = (1.4, 'a')"}) {
    const auto ask = [&](const char* how) {
      return run(fmt::format(
          "WITH c AS {} (SELECT {} FROM (VALUES (1, INTERVAL '1 day -1 hour'), (2, INTERVAL "
          "'23:30')) v(n, i)) FROM (FROM c UNION ALL FROM c LIMIT 9) ORDER BY ALL",
          how, column));
    };
    EXPECT_EQ(ask(""), ask("MATERIALIZED")) << column;
  }
}

TEST_F(IntervalsTest, ARunningMedianOfManyLengthsIsThatOfTheirSeconds) {
  EXPECT_EQ(
      run("SELECT count(*) FILTER (epoch(a) = b) FROM (SELECT median(to_seconds(range % 977)) "
          "OVER w AS a, median(range % 977) OVER w AS b FROM range(40000) WINDOW w AS (ORDER "
          "BY range))"),
      "[40000]");
  EXPECT_EQ(run("SELECT count(*) FILTER (epoch(a) = b) FROM (SELECT median(to_seconds(n)) AS a, "
                "median(n) "
                "AS b FROM (SELECT range, nullif(range % 977, 3) AS n FROM range(9000)) GROUP BY "
                "range % 4000)"),
            "[4000]");
}

TEST_F(IntervalsTest, ARecursiveQueryMayStepInAWiderType) {
  EXPECT_EQ(
      run("WITH RECURSIVE r(d, n) AS (SELECT DATE '2024-01-01', 8 UNION ALL SELECT d + INTERVAL "
          "1 DAY, n / 2 FROM r WHERE n > 1) SELECT max(d), min(n) FROM r"),
      R"(["2024-01-04",1])");
}

TEST_F(IntervalsTest, ASetOperationTakesPlainLengths) {
  EXPECT_EQ(run("SELECT count(*) FROM (SELECT 1, INTERVAL 1 DAY UNION SELECT 1, INTERVAL 24 HOUR)"),
            "[1]");
}

TEST_F(IntervalsTest, AnIntervalDoesNotDropTheFractionOfAColumn) {
  const auto lengths = [](const char* length, const char* counts) {
    return fmt::format("SELECT epoch({}) FROM (VALUES {}) v(n)", length, counts);
  };
  for (const char* length : {"INTERVAL (n) HOUR", "INTERVAL (n) DAY", "INTERVAL (n) MONTH",
                             "list_transform([n], lambda m: INTERVAL (m) MINUTE)[1]"}) {
    EXPECT_THAT(message_of(try_run(lengths(length, "(1), (0.5)")).status()),
                testing::HasSubstr("drop the fraction of 0.5"));
  }
  EXPECT_EQ(run(lengths("INTERVAL (n) HOUR", "(2.0), (NULL)")), "[7200.0],[null]");
  for (const char* length : {"INTERVAL (trunc(n)) HOUR", "to_hours(trunc(n::DOUBLE)::INT)"}) {
    EXPECT_EQ(run(lengths(length, "(1.5)")), "[3600.0]");
  }
  EXPECT_EQ(run(lengths("n * INTERVAL 1 HOUR", "(0.5)")), "[1800.0]");
}

}  // namespace
}  // namespace weir::test_query
