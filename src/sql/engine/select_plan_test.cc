#include <absl/strings/str_replace.h>

#include <set>
#include <thread>

#include "sql/test_database.h"

namespace weir::test_query {
namespace {

struct PlanTest : DatabaseTest {
  // Puts each text in place of the @ in turn, twice over. Every outcome must be DuckDB's own, which
  // a statement gets if it has a comment that is not ASCII.
  void expect_right_for_each(const std::string& pattern, const std::vector<std::string>& texts) {
    for (size_t turn = 0; turn < 2 * texts.size(); ++turn) {
      const std::string statement =
          absl::StrReplaceAll(pattern, {{"@", texts[turn % texts.size()]}});
      const Result<std::string> reused = try_run(statement);
      const Result<std::string> plain = try_run(statement + "\n-- é");
      EXPECT_EQ(reused.status().code(), plain.status().code()) << statement;
      EXPECT_TRUE(reused.value_or("") == plain.value_or("")) << statement;
    }
  }

  size_t plans_made_for(const std::vector<std::string>& statements) {
    const size_t before = database->plans_made();
    for (const std::string& statement : statements) run(statement);
    return database->plans_made() - before;
  }
};

TEST_F(PlanTest, OtherNamesGiveTheirOwnAnswers) {
  for (const char* pattern :
       {"FROM samples WHERE key = @", "FROM samples WHERE @ = key AND source = 's02'",
        "FROM samples WHERE key IN (@, 'm0') AND value > 3", "FROM series WHERE key LIKE @",
        "FROM samples WHERE key = @ OR value = 98", "FROM series WHERE key BETWEEN @ AND 'p'",
        "FROM series WHERE @ BETWEEN key AND 'p'", "FROM series WHERE tags['bay'] = @",
        "SELECT key, value FROM latest WHERE key = @", "SELECT @ AS k FROM series WHERE key = k",
        "SELECT (SELECT count(*) FROM series WHERE key = @)",
        "SELECT count(*), max(value) FROM (FROM samples WHERE key = @) WHERE source = 's01'",
        "FROM (FROM series LIMIT 5) WHERE key = @", "SELECT source FROM chains WHERE source <> @",
        "FROM samples WHERE key = @ AND value IN (1, 2, 3, 4, 5, 6, 7) ORDER BY ALL",
        "FROM series WHERE key = @ UNION ALL FROM series WHERE key = 'm1'"}) {
    expect_right_for_each(pattern, {"'m1'", "'old,bay=3'", "'3'", "'m%'", "'s01'", "'it''s'", "''",
                                    "NULL", "E'm\\x31'", "'m'\n'2'", "7"});
  }
}

TEST_F(PlanTest, OtherNumbersAndTimesGiveTheirOwnAnswers) {
  for (const char* pattern :
       {"SELECT count(*) FROM samples WHERE time_ns > @",
        "SELECT count(*) FROM samples WHERE time_ns < @ * 1000",
        "SELECT count(*) FROM samples WHERE time < to_timestamp(@)",
        "SELECT count(*) FROM samples WHERE time < TIMESTAMPTZ '1970-01-01' + INTERVAL (@) HOUR",
        "SELECT count(*) FROM samples WHERE time_ns > 100::TINYINT + @",
        "SELECT count(*) FROM samples WHERE time_ns > 0 AND value < @",
        "SELECT key FROM series WHERE tags['bay']::INT = @ LIMIT 3",
        "SELECT key FROM series WHERE measurement = 'old' LIMIT @"}) {
    expect_right_for_each(pattern, {"0", "3", "100", "200", "40000", "1729950000", "2000000000",
                                    "450000000000", "-5", "1.5", "99999999999999999999"});
  }
  for (const char* zone : {"UTC", "Asia/Tokyo"}) {
    time_zone = zone;
    expect_right_for_each("SELECT count(*) FROM samples WHERE time BETWEEN @ AND '2024-10-27'",
                          {"'2024-10-26 12:00'", "'1970-01-01Z'", "'never'", "'infinity'"});
  }
}

TEST_F(PlanTest, ASortIsSkippedOnlyForOneSeries) {
  for (const char* order : {"time_ns", "time", "1 DESC", "-time_ns"}) {
    expect_right_for_each(
        fmt::format("SELECT time_ns FROM samples WHERE source = 's01' AND measurement = @ "
                    "AND value > 1 ORDER BY {}",
                    order),
        {"'long'", "'old'", "'none'"});
  }
}

TEST_F(PlanTest, AScanThatIsReadDirectlyGivesTheColumnsThatWerePicked) {
  for (const char* columns :
       {"*", "value, tags, key, value, tags", "text_value AS t, time, type"}) {
    for (const char* order : {"", "ORDER BY time"}) {
      expect_right_for_each(
          fmt::format("SELECT {} FROM samples WHERE source = 's01' AND key = @ {}", columns, order),
          {"'long,bay=1'", "'m4'", "'none'"});
    }
  }
}

TEST_F(PlanTest, OperatorsGiveTheSameRowsWithoutTheExecutor) {
  for (const char* pattern :
       {"SELECT value * 2, key || type FROM # AND value % 7 < 2",
        "SELECT count(*), max(value), median(value), list(value ORDER BY time_ns DESC) FROM #",
        "SELECT count(DISTINCT value), sum(value) FILTER (value > 50) FROM #",
        "SELECT time_bucket(INTERVAL 1 MINUTE, time), max(value) FROM # GROUP BY 1 ORDER BY 1",
        "SELECT value, count(DISTINCT time) FROM # GROUP BY 1 HAVING value > 5 ORDER BY 1",
        "SELECT value > 50, type, count(*) FROM # GROUP BY CUBE (1, 2) ORDER BY ALL",
        "SELECT DISTINCT value FROM # ORDER BY 1", "FROM # ORDER BY value, time_ns, field",
        "FROM # ORDER BY time DESC, field LIMIT 5 OFFSET 2", "SELECT time_ns FROM # LIMIT 3",
        "SELECT time_ns FROM # LIMIT 5000 OFFSET 3000", "SELECT time_ns FROM # OFFSET 27000",
        "SELECT sum(value) FROM (FROM # LIMIT 2500) WHERE value > 9",
        "SELECT (value * 2)::TINYINT FROM #", "SELECT current_query() > '', time_ns FROM #",
        "SELECT list_transform([value], v -> current_query() IS NULL) FROM #"}) {
    expect_right_for_each(
        absl::StrReplaceAll(pattern, {{"#", "samples WHERE source = 's01' AND key = @"}}),
        {"'long,bay=1'", "'m4'", "'none'"});
  }
}

TEST_F(PlanTest, AParameterOutsideTheConditionsGetsAPlanForEachValue) {
  const std::string statement = "SELECT $1, count(*) FROM series WHERE key = $1";
  EXPECT_EQ(run(statement, {{"m1"}}), R"(["m1",2])");
  EXPECT_EQ(run(statement, {{"x"}}), R"(["x",0])");
  const std::string numbered = "SELECT ?1, count(*) FROM series WHERE key = $1";
  EXPECT_EQ(run(numbered, {{"m1"}}), R"(["m1",2])");
  EXPECT_EQ(run(numbered, {{"x"}}), R"(["x",0])");
}

TEST_F(PlanTest, NeitherClockNorChanceIsKept) {
  for (const char* statement :
       {"SELECT now()", "SELECT localtimestamp", "FROM query('SELECT localtimestamp')",
        "SELECT random()", "FROM range(9) ORDER BY uuid()",
        "SELECT time FROM trend(now(), now() + INTERVAL 1 HOUR, '1 hour') LIMIT 1",
        "SELECT time_ns FROM samples USING SAMPLE 9"}) {
    std::set<std::string> answers;
    for (int turn = 0; turn < 2; ++turn) {
      run("SELECT setseed(0.5)");
      std::this_thread::sleep_for(2ms);  // localtimestamp counts milliseconds
      answers.insert(run(statement));
    }
    EXPECT_EQ(answers.size(), 2) << statement;
  }
}

TEST_F(PlanTest, TheClockMovesOnFromOneSerialRunToTheNext) {
  std::set<std::string> answers;
  for (int turn = 0; turn < 3; ++turn) {
    std::this_thread::sleep_for(2ms);
    answers.insert(run("SELECT now() FROM samples WHERE source = 's01' AND key = 'm1' LIMIT 1"));
  }
  EXPECT_EQ(answers.size(), 3);
}

// A search by name is kept only if the clock has no part in it.
TEST_F(PlanTest, ASearchThatReadsTheClockIsMadeAgain) {
  for (const char* clock : {"now()", "localtimestamp", "list_transform([key], k -> now())"}) {
    std::set<std::string> answers;
    for (int turn = 0; turn < 2; ++turn) {
      std::this_thread::sleep_for(2ms);
      answers.insert(run(fmt::format("FROM series WHERE hash(key, {}) % 97 < 48", clock)));
    }
    EXPECT_EQ(answers.size(), 2) << clock;
  }
}

TEST_F(PlanTest, AnAgeCountedFromTodayGetsAPlanEachTime) {
  for (const char* statement :
       {"SELECT age(TIMESTAMP '2024-01-01')", "SELECT time.age() FROM latest",
        "FROM query('SELECT age(TIMESTAMPTZ ''2024-01-01'')')"}) {
    EXPECT_EQ(plans_made_for({statement, statement, statement}), 3) << statement;
  }
}

TEST_F(PlanTest, AStatementKnowsItsOwnTextEachTime) {
  for (int turn = 0; turn < 3; ++turn) {
    EXPECT_EQ(run("SELECT current_query()"), R"json(["SELECT current_query()"])json");
  }
}

// DuckDB calls the two intervals equal.
TEST_F(PlanTest, ASearchWithAMonthIsNotOneWithThirtyDays) {
  const auto count = [&](const char* length) {
    return run(
        fmt::format("SELECT count(*) FROM series WHERE make_date(2024, 1, tags['bay']::INT + "
                    "1) + INTERVAL '{}' < DATE '2024-02-01'",
                    length));
  };
  EXPECT_EQ(count("1 month"), "[0]");
  EXPECT_EQ(count("30 days"), "[2]");
}

// A plan that took long to make is not kept, so a busy machine may need a few.
TEST_F(PlanTest, DashboardsShareAPlan) {
  for (const char* pattern :
       {"SELECT time, value FROM samples WHERE key = 'm@' AND time > to_timestamp(1@) ORDER BY 1",
        "SELECT avg(value) FROM samples WHERE tags['bay'] = '@' AND time > now() - INTERVAL 1 DAY",
        "SELECT value FROM latest WHERE key IN ('m@', 'n@')"}) {
    std::vector<std::string> statements;
    for (int number = 30; number < 50; ++number) {
      statements.push_back(absl::StrReplaceAll(pattern, {{"@", std::to_string(number)}}));
    }
    EXPECT_LT(plans_made_for(statements), statements.size()) << pattern;
  }
}

}  // namespace
}  // namespace weir::test_query
