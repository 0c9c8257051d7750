#include "sql/engine/database.h"

#include <gmock/gmock.h>

#include <boost/json.hpp>

#include "sql/test_database.h"

namespace weir::test_query {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;

TEST_F(DatabaseTest, PushedFiltersChangeNoAnswer) {
  for (const char* condition : {"key = 'm1'",
                                "key IN ('m1', 'nothing', 'old,bay=3') AND field = 'v'",
                                "key IN ('m1', NULL)",
                                "key NOT IN ('m1', 'long,bay=1')",
                                "key COLLATE NOCASE = 'M2'",
                                "tags['bay'] IN ('2', '3')",
                                "tags['bay'] = '2'",
                                "tags['other'] = '2'",
                                "tags['bay'] IS NULL AND source > 's01'",
                                "measurement = 'old' AND tags['bay']::INT % 7 = 0",
                                "source = 's02' AND key = 'm0' OR key LIKE '%=29'",
                                "key = 'm0' OR value = 98",
                                "len(list_filter(map_values(tags), v -> v LIKE '2_')) > 0",
                                "db <> ''",
                                "time_ns BETWEEN -450000000000 AND 450000000000",
                                "time_ns > 0 AND time_ns < 1",
                                "time = '2024-10-25 23:46:47Z'",
                                "time > '2024-10-25 23:46:47Z' AND '2024-10-25 23:47:30Z' >= time",
                                "time < '1970-01-01'",
                                "time <= '-infinity'",
                                "time > '9999-01-01'",
                                "time < '9999-01-01' AND value = 5",
                                "time <> '1970-01-01' AND measurement = 'old'",
                                "time::DATE = '1969-12-31'",
                                "time_ns IN (0, 450000000000)",
                                "time_ns < 4.5e11"}) {
    expect_same_as_plain(fmt::format("FROM samples WHERE {}", condition));
  }
}

TEST_F(DatabaseTest, AConditionOnNamesThatMightFailStillSelectsSeries) {
  for (const char* rest :
       {"samples WHERE hash(key, field) % 5 = 0",
        "samples WHERE regexp_matches(key, '^old.*[37]$')",
        "(SELECT tags, value FROM samples) WHERE tags['bay']::INT IN (1, 2, 3, 5, 8, 13, 21)"}) {
    const std::string statement = fmt::format("SELECT count(*), sum(value) FROM {}", rest);
    EXPECT_THAT(run("EXPLAIN " + statement), HasSubstr("at replicas")) << rest;
    expect_same_as_plain(statement);
  }
  EXPECT_EQ(run("SELECT count(*) FROM series WHERE key[9:]::INT > 20 AND ascii(key) % 256 = 111"),
            "[18]");
  EXPECT_FALSE(try_run("FROM samples WHERE key::INT = 1").ok());
}

TEST_F(DatabaseTest, ARepeatedSearchFindsNewSeriesAndFollowsTheTimeZone) {
  const std::string search =
      "SELECT key FROM series WHERE source = 's01' AND tags['bay'] LIKE '2_' "
      "AND epoch((tags['bay'][1] || '000-01-01')::TIMESTAMPTZ) % 86400 = 0 AND key > 'old,bay=28'";
  EXPECT_EQ(run(search), R"(["old,bay=29"])");
  Chain chain = make_chain();
  chain.add({.writes = {whole("other,bay=2x", 1, 1)}});
  const Holding grown(chain);
  const Replica other(grown.snapshot());
  addresses = {other.address()};
  EXPECT_EQ(run(search), R"(["old,bay=29"],["other,bay=2x"])");
  time_zone = "Europe/Stockholm";
  EXPECT_EQ(run(search), "");
}

TEST_F(DatabaseTest, JoinsAndSharedScansChangeNoAnswer) {
  for (const char* statement :
       {"SELECT s.* FROM samples s JOIN series USING (source, key) WHERE series.tags['bay'] = '4'",
        "FROM samples WHERE time_ns IN (SELECT range * 450000000000 FROM range(-2, 3))",
        "FROM samples WHERE key NOT IN (SELECT key FROM series WHERE key > 'l') ",
        "FROM (FROM samples ORDER BY time_ns, key, source LIMIT 50) SEMI JOIN (SELECT 'old,bay=3' "
        "AS key) USING (key)",
        "WITH c AS NOT MATERIALIZED (FROM samples WHERE key = 'm1') SELECT a.time_ns FROM c a JOIN "
        "c b USING (time_ns)",
        "WITH c AS (FROM samples WHERE key = 'm1') (FROM c ORDER BY ALL LIMIT 2) UNION ALL (FROM c "
        "ORDER BY ALL LIMIT 3)",
        "SELECT b, a FROM (SELECT value AS a, key AS b FROM samples) WHERE length(b) % 2 = 0",
        "FROM (FROM samples UNION ALL FROM samples) WHERE hash(key) % 7 = 0",
        "SELECT series.key, s.time_ns FROM series LEFT JOIN samples s ON s.key = series.key AND "
        "hash(s.key) % 7 = 0",
        "SELECT key, (SELECT count(*) FROM samples s WHERE s.key = series.key) FROM series"}) {
    expect_same_as_plain(statement);
  }
}

TEST_F(DatabaseTest, AggregatesAtTheReplicasChangeNoAnswer) {
  const std::string aggregates =
      "count(*), count(value), sum(value), avg(value), min(value), max(value), min(time), "
      "max(time_ns), max(time), count(DISTINCT key), count(*) FILTER (source = 's01')";
  for (const char* zone : {"UTC", "Europe/Stockholm", "Africa/Monrovia"}) {
    time_zone = zone;
    for (const char* group :
         {"1", "source, tags['bay']", "key, time_bucket(INTERVAL 7 MINUTE, time)",
          "time_bucket(INTERVAL 1 DAY, time)", "time_bucket(INTERVAL 5 HOUR, time)",
          "time_bucket(INTERVAL 1 DAY, time, 'Australia/Lord_Howe')", "date_trunc('hour', time)",
          "time::DATE", "hour(time)", "time_ns // 900000000000",
          "floor(extract(epoch FROM time) / 600) * 600"}) {
      const std::string statement =
          fmt::format("SELECT {}, {} FROM samples GROUP BY ALL", group, aggregates);
      EXPECT_THAT(run("EXPLAIN " + statement), HasSubstr("at replicas")) << group;
      expect_same_as_plain(statement);
    }
  }
  expect_same_as_plain("SELECT " + aggregates + " FROM samples WHERE key = 'nothing'");
  expect_same_as_plain("SELECT key, hour(time), count(*), max(time) FROM samples GROUP BY ALL");
  expect_same_as_plain(
      "SELECT key, arg_max(value, time_ns) FROM samples GROUP BY ROLLUP (key) HAVING key > ''");
}

TEST_F(DatabaseTest, IntegersAreAggregatedExactlyAtTheReplicas) {
  Chain chain = make_chain();
  chain.add({.writes = {whole("low", 1, INT64_MIN),
                        whole("low", 2, INT64_MIN),
                        whole("low", 3, -7),
                        {"high", 1, ValueType::unsigned_integer, UINT64_MAX},
                        {"high", 2, ValueType::unsigned_integer, UINT64_MAX}}});
  // Long enough for summaries, whose sums are exact for "small" but not for "large".
  test_store::Tick long_runs{.closes_seal = true};
  for (int64_t row = 0; row < 9000; ++row) {
    long_runs.writes.push_back(whole("small", row, row * row - 999));
    long_runs.writes.push_back(whole("large", row, -(int64_t{1} << 45) - row * 7));
  }
  chain.add(std::move(long_runs));
  const Holding extremes(chain);
  const Replica other(extremes.snapshot());
  addresses = {other.address()};
  const std::string statement =
      "SELECT key, count(int_value), sum(int_value), min(int_value), max(int_value) "
      "FROM samples GROUP BY ROLLUP (key)";
  EXPECT_THAT(run("EXPLAIN " + statement), HasSubstr("at replicas"));
  expect_same_as_plain(statement);
}

// The reference is DuckDB's own aggregate of `-value`, which the replicas do not take.
TEST_F(DatabaseTest, VariancesAtTheReplicasKeepTheirDigits) {
  Chain chain = make_chain();
  test_store::Tick runs{.closes_seal = true};
  for (int64_t row = 0; row < 9000; ++row) {
    runs.writes.push_back(real("register", row * 1'000'000'000, 1e9 + 0.25 * (row % 7)));
    runs.writes.push_back(real("steady", row * 1'000'000'000, 0.1));
  }
  runs.writes.push_back(real("lone", 1, 5));
  chain.add(std::move(runs));
  const Holding held(chain);
  const Replica other(held.snapshot());
  addresses = {other.address()};
  for (const char* name :
       {"stddev", "stddev_samp", "stddev_pop", "variance", "var_samp", "var_pop"}) {
    for (const char* group : {"source, key", "key, hour(time)", "source, tags['bay']"}) {
      const auto select = [&](const char* value) {
        return fmt::format(
            "SELECT ({0})::TEXT AS g, {1}({2}) AS v FROM samples WHERE key IN ('register', "
            "'steady', 'lone') OR tags['bay'] > '' GROUP BY {0}",
            group, name, value);
      };
      EXPECT_THAT(run("EXPLAIN " + select("value")), HasSubstr("at replicas"));
      EXPECT_EQ(
          run(fmt::format("SELECT bool_and(coalesce(abs(a.v - b.v) <= 1e-6 * b.v, a.v IS NULL AND "
                          "b.v IS NULL)) FROM ({}) a FULL JOIN ({}) b USING (g)",
                          select("value"), select("-value"))),
          "[true]")
          << name << " by " << group;
    }
  }
  EXPECT_EQ(run("SELECT stddev(value) FROM samples WHERE key = 'steady'"), "[0.0]");
  EXPECT_EQ(run("SELECT stddev(value), var_pop(value) FROM samples WHERE key = 'x'"),
            "[null,null]");
}

TEST_F(DatabaseTest, AZoneThatChangedItsClocksAtAnOddMinuteIsGroupedByIt) {
  Chain chain(3);
  for (const int64_t second : {1'664'640'030, 1'664'640'090}) {
    chain.add({.writes = {whole("station", second * 1'000'000'000, 1)}});
  }
  const Holding holding_two(chain);
  const Replica other(holding_two.snapshot());
  addresses = {other.address()};
  time_zone = "Antarctica/Casey";
  EXPECT_EQ(run("SELECT hour(time), count(*) FROM samples GROUP BY 1 ORDER BY 1"), "[0,2],[3,2]");
  time_zone = "Fixed/UTC+00:59:00";
  EXPECT_EQ(run("SELECT hour(time), count(*) FROM samples GROUP BY 1 ORDER BY 1"), "[16,2],[17,2]");
}

TEST_F(DatabaseTest, AnEpochTooLargeForItsMicrosecondsIsGroupedAsDuckDbRoundsIt) {
  Chain chain(3);
  for (const int64_t second : {-8'000'000'400, 1'800'000'000L, 8'000'000'400, 9'000'000'000}) {
    for (const int64_t offset_ns : {-5000, -1000, 0}) {
      chain.add({.writes = {whole("far", second * 1'000'000'000 + offset_ns, 1)}});
    }
  }
  const Holding far(chain);
  const Replica other(far.snapshot());
  addresses = {other.address()};
  for (const int seconds : {1, 3, 600}) {
    expect_same_as_plain(
        fmt::format("SELECT floor(epoch(time) / {}), count(*) FROM samples GROUP BY ALL", seconds));
  }
}

TEST_F(DatabaseTest, AnOffsetThatDuckDbWouldMisreadIsNoTimeZone) {
  for (const char* zone : {"UTC+10", "UTC-00:01"}) {
    time_zone = zone;
    EXPECT_FALSE(try_run("SELECT 1").ok()) << zone;
  }
  time_zone = "Etc/GMT-10";
  EXPECT_EQ(run("SELECT TIMESTAMPTZ '2024-01-01 12:00'"), R"(["2024-01-01T02:00:00Z"])");
}

TEST_F(DatabaseTest, ARecentRangeIsPushedDown) {
  EXPECT_THAT(run("EXPLAIN FROM samples WHERE time > now() - INTERVAL 1 HOUR"),
              HasSubstr("time_ns >="));
}

TEST_F(DatabaseTest, OtherAggregatesSeeEverySample) {
  for (const char* statement :
       {"SELECT count(*) FROM samples WHERE value > 50", "SELECT median(int_value) FROM samples",
        "SELECT type, count(*) FROM samples GROUP BY ALL",
        "SELECT count(DISTINCT value) FROM samples",
        "SELECT count(*) FILTER (value > 3) FROM samples", "SELECT sum(length(key)) FROM samples",
        "SELECT time_bucket('1h', time, INTERVAL '7m'), count(*) FROM samples GROUP BY ALL"}) {
    EXPECT_THAT(run(fmt::format("EXPLAIN {}", statement)), Not(HasSubstr("at replicas")))
        << statement;
    expect_same_as_plain(statement);
  }
}

TEST_F(DatabaseTest, AStatementPinsEachSourceThatItReadsOnce) {
  run("SELECT count(*) FROM samples a JOIN latest b USING (source, key) JOIN chains USING (source) "
      "WHERE source = 's02'");
  EXPECT_EQ(replica.pin_count, 1);
  EXPECT_EQ(seen.sources.size(), 1);
  EXPECT_EQ(seen.sources["s02"].position, holding.snapshot()->position());
}

TEST_F(DatabaseTest, ValuesAreSpelledExactly) {
  EXPECT_EQ(
      run("SELECT '-170141183460469231731687303715884105728'::HUGEINT, -0.05, 1e22, 3::DOUBLE, "
          "0.1::FLOAT, 'nan'::DOUBLE"),
      R"([-170141183460469231731687303715884105728,-0.05,1e+22,3.0,0.1,"NaN"])");
  EXPECT_EQ(
      run(R"(SELECT DATE '0001-02-03', TIME '01:02:03.04', 'infinity'::TIMESTAMP, INTERVAL '1 year 2 days -1.5 seconds', '\xff'::BLOB, e'"\n')"),
      R"(["0001-02-03","01:02:03.040000","infinity","P12M2DT-1.500000S","ff","\"\u000a"])");
  EXPECT_EQ(run("SELECT ['-inf'::DOUBLE, NULL], {'N': 18446744073709551617::HUGEINT}, MAP {'a': "
                "NULL::TEXT}, NULL"),
            R"([["-Infinity",null],{"N":18446744073709551617},{"a":null},null])");
}

TEST_F(DatabaseTest, ParametersAreReadAsLiterals) {
  EXPECT_EQ(run("SELECT count(*), $3, $4 FROM samples WHERE key = $1 AND time < $2",
                {{"long,bay=1"}, {"2024-10-25 23:46:50Z"}, {"-1.50", SqlType::numeric}, {}}),
            "[4,-1.50,null]");
}

TEST_F(DatabaseTest, AMalformedTimeIsAnErrorWhereverItIsGiven) {
  for (const std::string text :
       {"yesterday", "2024-10-27 00:65:00Z", "2024-10-27 00:45:00 Nowhere"}) {
    const auto expect_error = [&](const char* statement, SqlType type) {
      EXPECT_THAT(message_of(try_run(statement, {{text, type}}).status()),
                  HasSubstr(text.substr(text.rfind(' ') + 1)))
          << statement;
    };
    expect_error("FROM values_at($1)", SqlType::unknown);
    expect_error("FROM trend($1, '2024-10-28', '1 year')", SqlType::unknown);
    expect_error("FROM energy($1, '2024-10-28', step := '1 year')", SqlType::unknown);
    expect_error("FROM samples WHERE time > $1", SqlType::timestamptz);
  }
}

TEST_F(DatabaseTest, AMetersNumbersAreNeverRounded) {
  for (const char* name : {"scale", "modulus", "energy_max"}) {
    const auto bill = [&](const char* number) {
      return fmt::format("FROM energy('1970-01-01', '1970-01-02', {} := {})", name, number);
    };
    for (const char* number : {"2.5", "'0.4'", "1e-3"}) {
      EXPECT_THAT(message_of(try_run(bill(number)).status()), HasSubstr("a whole number"));
    }
    EXPECT_FALSE(try_run(bill("-2")).ok());
    EXPECT_EQ(run(bill("1e3")), run(bill("$1"), {{"1000"}}));
    EXPECT_NE(run(bill("18446744073709551615")), "");
    EXPECT_EQ(describe(bill("$1")).parameters.size(), 1);
  }
}

// Else two periods would both book a reading that lies a step after the edge between them.
TEST_F(DatabaseTest, AToleranceReachesOnlyTheNearestEdge) {
  const auto bill = [](const char* arguments) {
    return fmt::format("FROM energy('1970-01-01 00:00', '1970-01-01 03:00', {})", arguments);
  };
  EXPECT_THAT(message_of(try_run(bill("tolerance := '30 minutes'")).status()),
              HasSubstr("half the step"));
  EXPECT_NE(run(bill("tolerance := '30 minutes', step := '1 hour'")), "");
  EXPECT_TRUE(run(bill("step := '20 seconds'")) ==
              run(bill("step := '20 seconds', tolerance := '10 seconds'")));
}

TEST_F(DatabaseTest, DescribingFindsTypesAndPinsNothing) {
  const Description plain =
      describe("SELECT value FROM samples WHERE time > $1 AND key = $2 LIMIT $3",
               {{}, {}, {.type = SqlType::int32}});
  EXPECT_THAT(plain.parameters, ElementsAre(SqlType::timestamptz, SqlType::text, SqlType::int32));
  EXPECT_THAT(plain.columns, ElementsAre(ColumnInfo{"value", SqlType::float64}));
  const Description open = describe("SELECT energy FROM energy($1, $2, as_of := $3)");
  EXPECT_EQ(open.parameters.size(), 3);
  EXPECT_THAT(open.columns, ElementsAre(ColumnInfo{"energy", SqlType::int64}));
  EXPECT_EQ(replica.pin_count, 0);
}

TEST_F(DatabaseTest, TrendStepsInDaysFollowTheTimeZone) {
  time_zone = "Europe/Stockholm";
  EXPECT_EQ(run("SELECT time FROM trend('2024-10-26', '2024-10-29', '1 day') WHERE source = 's01' "
                "AND key = 'm0'"),
            R"(["2024-10-25T22:00:00Z"],["2024-10-26T22:00:00Z"],["2024-10-27T23:00:00Z"])");
  time_zone = "Nowhere/Land";
  EXPECT_FALSE(try_run("SELECT 1").ok());
}

}  // namespace
}  // namespace weir::test_query
