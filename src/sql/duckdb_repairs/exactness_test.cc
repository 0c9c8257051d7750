// Nothing that a statement gives is silently rounded, or guessed at.
#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include <random>

#include "sql/test_database.h"

namespace weir::test_query {
namespace {

using testing::HasSubstr;

constexpr int64_t kNoonNs = 1'714'564'800'000'000'000;  // 1 May 2024

class ExactnessTest : public DatabaseTest {
 protected:
  std::string refusal(const std::string& statement, std::vector<Parameter> parameters = {}) {
    return message_of(try_run(statement, std::move(parameters)).status());
  }
};

TEST_F(ExactnessTest, AnUnclearZoneOrLengthIsRefusedInEverySpelling) {
  for (const char* statement :
       {"FROM values_at(TIMESTAMPTZ '2024-05-01 13:00:00 BST')",
        "FROM values_at(('2024-05-01 13:00:00 ' || 'BST')::TIMESTAMPTZ - INTERVAL 1 HOUR)",
        "FROM values_at(TIMESTAMP '2024-05-01 13:00:00' AT TIME ZONE 'BST')",
        "FROM query('FROM values_at(TIMESTAMPTZ ''2024-05-01 13:00:00 BST'')')",
        "FROM range(TIMESTAMPTZ '2024-05-01 13:00:00 BST', now(), INTERVAL 1 YEAR)",
        "SELECT t::TIMESTAMPTZ FROM (VALUES ('2024-05-01 13:00:00 BST')) v(t)",
        "SELECT '[2024-05-01 13:00:00 BST]'::TIMESTAMPTZ[]",
        "SELECT now() AT TIME ZONE z FROM (VALUES ('UTC'), ('BST')) v(z)",
        "SELECT time_bucket('1 day', time, 'BST') FROM samples",
        "SELECT make_timestamptz(2024, 5, 1, 0, 0, 0, 'BST')",
        "SELECT strptime('1.5.2024 BST', '%d.%m.%Y %Z')"}) {
    EXPECT_THAT(refusal(statement), HasSubstr("'BST' is no clear time zone")) << statement;
  }
  for (const char* arguments :
       {"INTERVAL '1M'", "'1 day', hold := INTERVAL '1M'", "'1 day', hold = '1M'::INTERVAL"}) {
    EXPECT_THAT(refusal(fmt::format("FROM trend('2024-05-01', '2024-07-01', {})", arguments)),
                HasSubstr("minutes or months"));
  }
  EXPECT_THAT(refusal("SELECT now() AT TIME ZONE 'UTC+10'"), HasSubstr("not an offset"));
  EXPECT_EQ(run("SELECT TRY_CAST('2024-05-01 13:00:00 BST' AS TIMESTAMPTZ)"), "[null]");
}

TEST_F(ExactnessTest, TheZoneOfOneTextDoesNotPassToTheNext) {
  EXPECT_EQ(run("SELECT t::TIMESTAMPTZ FROM (VALUES ('2024-05-01 12:00:00 Europe/Stockholm'), "
                "(NULL), ('2024-05-01 15:00:00'), ('2024-05-02 +02')) v(t)"),
            R"(["2024-05-01T10:00:00Z"],[null],["2024-05-01T15:00:00Z"],["2024-05-01T22:00:00Z"])");
  EXPECT_EQ(run("SELECT strptime(t, ['%d.%m.%Y %Z', '%d.%m.%Y']) FROM (VALUES ('1.5.2024 "
                "Asia/Tokyo'), (NULL), ('2.5.2024')) v(t)"),
            R"(["2024-04-30T15:00:00Z"],[null],["2024-05-02T00:00:00Z"])");
}

TEST_F(ExactnessTest, AComputedTimeArgumentKeepsItsNanoseconds) {
  hold({whole("breaker", kNoonNs - 1, 1), whole("breaker", kNoonNs + 500, 0)});
  const auto at = [](const std::string& argument) {
    return fmt::format("SELECT int_value FROM values_at({}) WHERE source = 's01'", argument);
  };
  for (const char* shape :
       {"make_timestamp_ns(1714568400000000{}) - INTERVAL 1 HOUR",
        "make_timestamp_ns(1714564800000000{})::TIMESTAMPTZ",
        "make_timestamp_ns(1714564800000000{}) AT TIME ZONE 'UTC'",
        "('2024-05-01 12:00:00.000000{}' || 'Z')::TIMESTAMPTZ",
        "strptime('1.5.2024 13:00:00.000000{}', '%d.%m.%Y %H:%M:%S.%n') - INTERVAL 1 HOUR",
        "strptime('1.5.2024 14:00:00.000000{} +02', '%d.%m.%Y %H:%M:%S.%n %z')"}) {
    EXPECT_EQ(run(at(fmt::format(fmt::runtime(shape), 499))), "[1]") << shape;
    const std::string statement = at(fmt::format(fmt::runtime(shape), 500));
    EXPECT_EQ(run(statement), "[0]") << shape;
    EXPECT_EQ(run("FROM query($$" + statement + "$$)"), "[0]") << shape;
  }
  for (const char* argument :
       {"greatest(make_timestamp_ns(500)::TIMESTAMP, TIMESTAMP '1960-01-01')",
        "(['2024-05-01 12:00:00.000000500']::TIMESTAMPTZ[])[1]"}) {
    EXPECT_THAT(refusal(at(argument)), HasSubstr("would lose its nanoseconds")) << argument;
  }
}

TEST_F(ExactnessTest, AClockOfUtcIsNotTakenForALocalOne) {
  time_zone = "Europe/Stockholm";
  for (const char* time : {"epoch_ms(1714564800000)", "make_timestamp(1714564800000000)",
                           "'2024-05-01 14:00:00+02'::TIMESTAMP_NS - INTERVAL 1 HOUR"}) {
    for (const char* shape : {"FROM values_at({}) LIMIT 1", "FROM samples WHERE time = {}"}) {
      EXPECT_THAT(refusal(fmt::format(fmt::runtime(shape), time)), HasSubstr("AT TIME ZONE 'UTC'"))
          << time;
      run(fmt::format(fmt::runtime(shape), fmt::format("({}) AT TIME ZONE 'UTC'", time)));
    }
  }
}

TEST_F(ExactnessTest, AListOfLocalTimesIsInTheSessionsZone) {
  hold({whole("bus", kNoonNs, 1)});
  time_zone = "Europe/Stockholm";
  for (const char* rest :
       {"= ANY([TIMESTAMP '2024-05-01 14:00:00'])", "IN (SELECT TIMESTAMP '2024-05-01 14:00:00')",
        "IN (SELECT TIMESTAMP '2024-05-01 14:00:00' FROM series WHERE series.key = s.key)"}) {
    EXPECT_EQ(run(fmt::format("SELECT count(*) FROM samples s WHERE time {}", rest)), "[2]")
        << rest;
  }
}

TEST_F(ExactnessTest, AClockOfUtcIsNotTakenForLocalWhateverStandsBetween) {
  hold({whole("bus", kNoonNs, 1)});
  time_zone = "Europe/Stockholm";
  for (const char* shape :
       {"WITH p AS (SELECT {0} AS t) {1} (SELECT t FROM p)", "{1} date_trunc('hour', {0})",
        "{1} coalesce(NULL, {0})", "{1} (SELECT max(t) FROM (VALUES ({0}), (NULL)) p(t))",
        "{1} (SELECT t FROM (SELECT {0} AS t UNION ALL SELECT {0}) GROUP BY t)",
        "{1} (SELECT max({0}) OVER ())", "{1} (SELECT l[1] FROM (SELECT [{0}] AS l))",
        "{1} (SELECT s.t FROM (SELECT {{'t': {0}}} AS s))", "{1} (SELECT unnest([{0}]))",
        "{1} (FROM generate_series({0}, {0}, INTERVAL 1 HOUR))",
        "{1} (FROM generate_series({0}, now(), INTERVAL 1000 YEAR))",
        "{1} list_transform([1], lambda n: {0})[1]", "{1} ([{0}]::TIMESTAMPTZ[])[1]",
        "{1} list_filter([{0}], lambda t: t < now())[1]",
        "WITH RECURSIVE r(t) AS (SELECT {0} UNION FROM r) {1} (FROM r)",
        "{1} (SELECT {0} UNION SELECT to_timestamp(1714564800))"}) {
    const auto statement = [&](const char* time) {
      return fmt::format(fmt::runtime(shape), time, "SELECT count(*) FROM samples WHERE time =");
    };
    EXPECT_THAT(refusal(statement("epoch_ms(1714564800000)")), HasSubstr("AT TIME ZONE 'UTC'"))
        << shape;
    for (const char* time :
         {"epoch_ms(1714564800000) AT TIME ZONE 'UTC'", "TIMESTAMP '2024-05-01 14:00:00'"}) {
      EXPECT_EQ(run(statement(time)), "[2]") << shape;
    }
  }
}

TEST_F(ExactnessTest, ADayOfUtcIsNotTakenForALocalOne) {
  time_zone = "Europe/Stockholm";
  for (const char* statement :
       {"SELECT now() > d FROM (SELECT date_trunc('day', epoch_ms(n)) AS d FROM range(2) r(n))",
        "FROM values_at(date_trunc('day', epoch_ms(1714564800000)))",
        "SELECT t::TIMESTAMPTZ FROM (SELECT epoch_ms(0)::TEXT AS t)",
        "FROM values_at([epoch_ms(1714564800000)][1])",
        "SELECT now() > t::TIMESTAMP FROM (SELECT '2024-05-01 14:00:00+02'::TIMESTAMP_NS AS t)"}) {
    EXPECT_THAT(refusal(statement), HasSubstr("AT TIME ZONE 'UTC'")) << statement;
  }
}

TEST_F(ExactnessTest, AClockOfUtcThatMeetsNoInstantIsNotRefused) {
  hold({whole("bus", kNoonNs, 1)});
  time_zone = "Europe/Stockholm";
  for (const char* statement :
       {"SELECT TIMESTAMP '2024-07-01 01:00' + (b - a) = TIMESTAMPTZ '2024-07-01 00:00:00Z' FROM "
        "(SELECT epoch_ms(0) AS a, epoch_ms(3600000) AS b)",
        "SELECT hour(epoch_ms(time_ns // 1000000)) = 12 FROM latest WHERE time >= DATE "
        "'2024-05-01' AND time < current_date AND time::DATE < now() AND source = 's01'",
        "SELECT t AT TIME ZONE 'UTC' = to_timestamp(0) FROM (SELECT epoch_ms(0) AS t)",
        "SELECT d > (epoch_ms(0) + INTERVAL 1 DAY) AT TIME ZONE 'UTC' AND epoch_ms(now()) > 0 FROM "
        "(VALUES (DATE '2024-05-01')) v(d)"}) {
    EXPECT_EQ(run(statement), "[true]") << statement;
  }
}

TEST_F(ExactnessTest, AParameterIsNotRoundedToFitWhatItMeets) {
  hold({whole("bus", kNoonNs, 2301)});
  const auto holds = [&](const char* condition, Parameter parameter) {
    return run(fmt::format("SELECT count(*) FROM samples WHERE source = 's01' AND {}", condition),
               {std::move(parameter)}) == "[1]";
  };
  EXPECT_TRUE(holds("time_ns < $1", {"1714564800000000000.4"}));
  EXPECT_TRUE(holds("int_value * 0.1 > $1", {"230.06"}));
  EXPECT_FALSE(holds("int_value * 0.1 = $1", {"230.06"}));
  EXPECT_TRUE(holds("$1::DECIMAL(5, 1) = 230.1", {"230.06"}));
  EXPECT_TRUE(holds("hour(time) > $1", {"11.5", SqlType::int64}));
  EXPECT_TRUE(holds("time::DATE = $1", {"2024-05-01 00:00:00"}));
  EXPECT_TRUE(holds("time::DATE = $1::DATE", {"2024-05-01 06:00:00"}));
  // As in PostgreSQL, a parameter that is declared as a date is one.
  EXPECT_TRUE(holds("time::DATE = $1", {"2024-05-01 06:00:00", SqlType::date}));
  EXPECT_FALSE(holds("time::DATE < $1", {"2024-05-01 06:00:00", SqlType::date}));
  EXPECT_THAT(refusal("FROM samples WHERE time::DATE < $1", {{"2024-05-01 06:00:00"}}),
              HasSubstr("would lose its clock"));
  for (const char* statement :
       {"FROM samples WHERE int_value * 0.1 > '230.06'", "SELECT '[1, 2.5]'::INT[]",
        "FROM samples WHERE time_ns < '1714564800000000000.4'",
        "SELECT lag(int_value, 1, 1.5) OVER () FROM samples"}) {
    EXPECT_THAT(refusal(statement), HasSubstr("would be rounded")) << statement;
  }
  for (const char* statement : {"FROM samples WHERE time > now() - INTERVAL ($1) HOUR",
                                "FROM values_at(now() - INTERVAL ($1) DAY)"}) {
    run(statement, {{"2"}});
    EXPECT_THAT(refusal(statement, {{"1.5"}}), HasSubstr("drop the fraction")) << statement;
  }
  EXPECT_EQ(run("SELECT '1.26'::DECIMAL(5, 1), 2.5::INT"), "[1.3,3]");
}

TEST_F(ExactnessTest, AParameterInArithmeticIsDescribedAsANumber) {
  EXPECT_THAT(describe("SELECT value * $1, $2 FROM samples WHERE key LIKE $3 || '%'").parameters,
              testing::ElementsAre(SqlType::float64, SqlType::unknown, testing::_));
}

TEST_F(ExactnessTest, AParameterThatMeetsAnIntegerIsNotDescribedAsOne) {
  EXPECT_THAT(describe("SELECT count(*) * $1 FROM samples").parameters,
              testing::ElementsAre(SqlType::unknown));
}

TEST_F(ExactnessTest, ATrialThatFailsLeavesTheStatementToBeDescribed) {
  run("SELECT count(*) FROM samples");
  EXPECT_EQ(
      describe("FROM trend($1::timestamptz, $2::timestamptz, $3::interval)").parameters.size(), 3);
  EXPECT_EQ(describe("FROM energy_total($1::date, $2::date)").parameters.size(), 2);
}

TEST_F(ExactnessTest, AStatementInsideAnotherHasItsPercentilesMended) {
  EXPECT_EQ(run("FROM query('SELECT percentile_disc(0) WITHIN GROUP (ORDER BY range DESC) FROM "
                "range(5)')"),
            "[4]");
}

TEST_F(ExactnessTest, WhatIsClearIsNotRefused) {
  EXPECT_EQ(run("SELECT approx_quantile(range, 0.5) FROM range(5, 6)"), "[5]");
  EXPECT_EQ(run("SELECT count(try_strptime(t, '%Y-%m-%d %Z')) FROM "
                "(VALUES ('2024-01-01 UTC'), ('n/a'), ('2024-01-01 BST')) v(t)"),
            "[1]");
  time_zone = "Etc/UTC";
  EXPECT_EQ(run("SELECT now() >= epoch_ms(1714564800000)"), "[true]");
}

TEST_F(ExactnessTest, NoOperandIsRoundedToFitTheOther) {
  hold({whole("bus,kv=10.4", 1, 16'777'217), whole("bus,kv=10", 1, 16'777'216)});
  for (const char* rest :
       {"WHERE tags['kv'] = 10", "WHERE tags['kv'] IN (0, 10)",
        "JOIN (VALUES (10), (0)) v(kv) ON tags['kv'] = kv", "WHERE int_value = 16777216::REAL",
        "WHERE int_value * 1::REAL < 16777217"}) {
    EXPECT_EQ(run(fmt::format("SELECT DISTINCT key FROM samples {}", rest)), R"(["bus,kv=10"])")
        << rest;
  }
  EXPECT_EQ(run("SELECT median(n), quantile_cont(n, 0.75) FROM (VALUES (0.1), (0.2)) v(n)"),
            "[0.15000000000000002,0.17500000000000002]");
}

TEST_F(ExactnessTest, ADoubleAndItsDigitsAreCastToEachOther) {
  EXPECT_EQ(run("SELECT 1234567.89::DOUBLE::DECIMAL(38, 10), (-1.005)::DOUBLE::DECIMAL(4, 2), "
                "0.004::DOUBLE::DECIMAL(4, 2), TRY_CAST(99.995::DOUBLE AS DECIMAL(4, 2)), "
                "TRY_CAST('nan'::DOUBLE AS DECIMAL)"),
            "[1234567.8900000000,-1.01,0.00,null,null]");
  std::mt19937_64 random(1);
  std::vector<std::string> digits(500);
  for (std::string& each : digits) each = fmt::to_string(1 + static_cast<double>(random()) / 2e19);
  EXPECT_EQ(
      run(fmt::format("SELECT count(*) FROM unnest(string_split('{0}', ',')) t(v) WHERE "
                      "v::DOUBLE = ANY([{0}]) AND v::DOUBLE::DECIMAL(38, 20) = v::DECIMAL(38, 20)",
                      fmt::join(digits, ","))),
      "[500]");
}

TEST_F(ExactnessTest, AQuotientOfDecimalsIsTheNearestDouble) {
  EXPECT_EQ(run("SELECT 0.3 / 0.1, -7 / 0.07, 1.5 / 0, 1.5 / NULL, 0.3::DOUBLE / 0.1"),
            R"([3.0,-100.0,"Infinity",null,2.9999999999999996])");
  EXPECT_EQ(run("WITH c AS NOT MATERIALIZED (SELECT range * 0.1 / 0.1 AS q FROM range(9)) "
                "SELECT count(*) FROM c a JOIN c b ON a.q = floor(b.q)"),
            "[9]");
}

TEST_F(ExactnessTest, SortingChangesNoValue) {
  hold({real("feeder", 1, -0.0), real("feeder", 2, 0.0)});
  EXPECT_EQ(run("SELECT time_ns, value, [value], to_hours(48) FROM samples WHERE source = 's01' "
                "ORDER BY ALL"),
            R"([1,-0.0,[-0.0],"PT172800S"],[2,0.0,[0.0],"PT172800S"])");
}

TEST_F(ExactnessTest, ASumThatOverflowsIsRefused) {
  hold({real("huge", 1, 1.5e308), real("huge", 2, 1.5e308)});
  for (const char* call : {"sum(value)", "avg(value)", "sum(-value)", "mean(-value)"}) {
    EXPECT_THAT(refusal(fmt::format("SELECT {} FROM samples", call)), HasSubstr("beyond what"))
        << call;
  }
  EXPECT_EQ(run("SELECT sum(value / 0), avg(value / 1e308) FROM samples"), R"(["Infinity",1.5])");
}

}  // namespace
}  // namespace weir::test_query
