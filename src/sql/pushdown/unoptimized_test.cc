// Random statements give the same rows from Weir as from a plain DuckDB that holds copies of the
// tables and optimizes nothing. Unlike `expect_same_as_plain`, this also sees DuckDB's own faults.
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include <duckdb/main/extension/extension_loader.hpp>
#include <duckdb/planner/logical_operator_visitor.hpp>
#include <random>

#include "sql/duckdb_repairs/calendar.h"
#include "sql/duckdb_repairs/local_days.h"
#include "sql/test_database.h"

namespace weir::test_query {
namespace {

// A word in angle brackets stands for one of its choices.
// NOLINTBEGIN(bugprone-suspicious-missing-comma): long choices take two lines
const std::map<std::string, std::vector<std::string>> kGrammar{
    {"unit", {"'minute'", "'hour'", "'day'", "'week'", "'month'", "'year'"}},
    {"op", {"=", "<", "<=", ">", ">=", "<>", "IS DISTINCT FROM"}},
    {"n", {"0", "1", "2", "3", "5", "7", "-1", "2.5", "NULL"}},
    {"time",
     {"'2024-10-27'", "'2024-10-28'", "'2024-11-01'", "'2024-10-01'", "'2024-10-27 02:00:00'",
      "'2024-10-27 00:00:00Z'", "'2024-10-27 01:00:00Z'", "'2024-10-31 23:30:00'",
      "DATE '2024-10-31'", "TIMESTAMP '2024-10-27 02:30:00'"}},
    {"clock",
     {"time", "date_trunc(<unit>, time)", "time::DATE", "time::TIMESTAMP",
      "date_trunc(<unit>, time::DATE)", "date_trunc(<unit>, time AT TIME ZONE 'UTC')",
      "time_bucket(INTERVAL 5 HOUR, time)", "time_bucket(INTERVAL 1 DAY, time)",
      "time + INTERVAL 1 DAY", "time::TIMESTAMP::DATE"}},
    {"number",
     {"value", "int_value", "hour(time)", "day(time)", "int_value * 2 + 1", "3 - int_value",
      "int_value * -2", "int_value // 2", "time_ns % 7", "value::INT", "int_value * 0.5",
      "TRY_CAST(tags['bay'] AS INT)", "coalesce(int_value, <n>)", "length(text_value)",
      "extract(dow FROM time)", "int_value * 0", "CASE WHEN <test> THEN value END"}},
    {"name", {"key", "source", "measurement", "tags['bay']", "type", "text_value"}},
    {"text", {"'s01'", "'m,bay=1'", "'m,bay=2'", "'m'", "'1'", "'float'", "''", "NULL"}},
    {"test",
     {"<clock> <op> <time>", "<clock> BETWEEN <time> AND <time>", "<number> <op> <n>",
      "<number> <op> <number>", "<number> BETWEEN <n> AND <n>", "<number> IS NULL",
      "<number> <not> IN (<n>, <n>, <n>, <n>, <n>)", "<number> <not> IN (<n>, <n>)",
      "<name> <op> <text>", "<name> <not> IN (<text>, <text>)", "<name> = ANY([<text>, <text>])",
      "<name> <not> LIKE <pattern>", "regexp_matches(<name>, <regex>)",
      "regexp_full_match(<name>, <regex>)", "starts_with(<name>, <text>)"}},
    {"pattern", {"'m%'", "'%1'", "'%bay%'", "'%'", "''", "'m_bay=_'"}},
    {"regex", {"'^m'", "'1$'", "'m.*2'", "''", "'(?i)M.*'", "'s0[12]'", "'.'"}},
    {"not", {"", "NOT"}},
    {"where",
     {"<test>", "<test>", "<test> AND <test>", "<test> OR <test>", "NOT (<test>)",
      "(<test> OR <test>) AND <test>", "true"}},
    {"table", {"samples", "samples", "samples", "latest"}},
    {"rows",
     {"(FROM <table> WHERE <where>)", "(FROM <table> WHERE <where>)", "<table>",
      "(FROM <table> WHERE <where> ORDER BY time_ns DESC, source, key LIMIT 9 OFFSET 2)",
      "(FROM samples WHERE <test> UNION ALL FROM samples WHERE false)",
      "(SELECT DISTINCT ON (source, key) * FROM samples ORDER BY source, key, time_ns)"}},
    {"few", {"(FROM latest WHERE <where>)", "(FROM samples WHERE time_ns % 41 = 0 AND (<where>))"}},
    {"total",
     {"count(*)", "sum(value)", "count(value)", "max(time)", "min(<clock>)", "sum(int_value + 1)",
      "max(<number>)", "count(DISTINCT <name>)", "avg(value)", "count(*) FILTER (<test>)",
      "list(value ORDER BY value DESC)[2]"}},
    {"group", {"<name>", "<clock>", "<number>", "source, key"}},
    {"join", {"JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"}},
    {"on",
     {"a.key = b.key", "a.source = b.source AND a.time = b.time", "a.int_value = b.value",
      "a.key = b.key AND a.time_ns < b.time_ns", "a.time::DATE = b.time",
      "a.int_value IS NOT DISTINCT FROM b.int_value AND b.value <op> <n>"}},
    {"after",
     {"true", "a.value <op> <n>", "b.value <op> <n>", "b.key IS NULL", "a.source = 's01'",
      "b.time <op> <time>", "a.value = 1 OR b.value = 2"}},
    {"statement",
     {"SELECT source, key, time_ns, <number> FROM <rows> WHERE <where>",
      "SELECT <total>, <total> FROM <rows> WHERE <where>",
      "SELECT <group>, <total> FROM <rows> WHERE <where> GROUP BY ALL",
      "FROM (SELECT <clock> AS c, <total> AS total FROM <rows> GROUP BY 1) WHERE c <op> <time>",
      "FROM (SELECT key, source, <total> FROM <rows> GROUP BY CUBE (key, source)) WHERE key <op> "
      "<text>",
      "SELECT count(*), count(b.key), sum(a.value) FROM <rows> a <join> <few> b ON <on> WHERE "
      "<after>",
      "SELECT count(*), count(b.key), sum(b.value) FROM <rows> a ASOF <join> <few> b ON a.source = "
      "b.source AND a.key = b.key AND a.time >= b.time WHERE <after>",
      "SELECT count(*) FROM <rows> a WHERE <not> EXISTS (FROM <few> b WHERE <on>)",
      "SELECT count(*) FROM <rows> WHERE <number> <not> IN (SELECT <number> FROM <few>)",
      "SELECT key, (SELECT count(*) FROM <few> b WHERE <on>) FROM <few> a",
      "SELECT key, time_ns, n FROM (SELECT *, count(*) OVER (PARTITION BY <name> ORDER BY time) AS "
      "n "
      "FROM <rows>) WHERE <where>",
      "WITH c AS (FROM <rows>) SELECT key FROM c WHERE <where> <set> SELECT key FROM c WHERE "
      "<where>"}},
    {"series",
     {"source, key", "key, source", "source, measurement, tags['bay']", "source || key",
      "source, key, type"}},
    {"by", {"time", "time_ns", "time, time_ns", "time_ns DESC"}},
    {"step", {"0", "1", "2", "7", "130", "-1"}},
    {"edge", {"1", "2", "5", "130"}},
    {"frame",
     {"", "ROWS UNBOUNDED PRECEDING", "ROWS <edge> PRECEDING", "ROWS CURRENT ROW",
      "ROWS BETWEEN <edge> PRECEDING AND <edge> FOLLOWING",
      "ROWS BETWEEN <edge> PRECEDING AND <edge> PRECEDING",
      "ROWS BETWEEN CURRENT ROW AND <edge> FOLLOWING",
      "ROWS BETWEEN UNBOUNDED PRECEDING AND <edge> FOLLOWING",
      "ROWS BETWEEN UNBOUNDED PRECEDING AND <edge> PRECEDING",
      "ROWS <edge> PRECEDING EXCLUDE CURRENT ROW"}},
    {"shift", {"lag", "lead"}},
    {"shifted", {"<number>", "value", "time", "<name>", "tags['bay']", "[time_ns, 1]"}},
    {"call",
     {"<shift>(<shifted>)", "<shift>(<shifted>, <step>)", "<shift>(value, <step>, <n>)",
      "<shift>(text_value, 1, <text>)", "row_number()", "count(*)", "count(<name>)",
      "sum(<number>)", "avg(value)", "min(<number>)", "max(<clock>)", "max(<name>)",
      "bool_or(<test>)", "sum(value) FILTER (<test>)", "count(*) FILTER (<test>)"}},
    {"over", {"OVER (PARTITION BY <series> ORDER BY <by> <frame>)"}},
    {"windows",
     {"SELECT source, key, time_ns, <call> <over> FROM samples WHERE <where>",
      "SELECT source, key, time_ns, <call> OVER w, <call> OVER w, <call> OVER (w <frame>) FROM "
      "samples WHERE <where> "
      "WINDOW w AS (PARTITION BY <series> ORDER BY <by>)",
      "SELECT source, key, time_ns, <call> <over>, <call> <over> FROM samples",
      "SELECT key, time_ns, <call> OVER (ORDER BY <by> <frame>) FROM samples "
      "WHERE source = 's01' AND key = <text> AND (<where>)",
      "SELECT source, key, time_ns, sum(changed::INT) <over> FROM (SELECT *, "
      "value <> <shift>(value) <over> AS changed FROM samples WHERE <where>) WHERE <where>"}},
    {"set", {"UNION", "UNION ALL", "EXCEPT", "EXCEPT ALL", "INTERSECT"}},
};
// NOLINTEND(bugprone-suspicious-missing-comma)

std::string expand(std::string_view text, std::mt19937_64& random) {
  std::string out;
  while (!text.empty()) {
    const auto rule = text[0] == '<'
                          ? kGrammar.find(std::string(text.substr(1, text.find('>') - 1)))
                          : kGrammar.end();
    out += rule == kGrammar.end() ? std::string(1, text[0])
                                  : expand(rule->second[random() % rule->second.size()], random);
    text.remove_prefix(rule == kGrammar.end() ? 1 : rule->first.size() + 2);
  }
  return out;
}

bool refuses_a_clock(const Status& status) {
  return absl::StrContains(message_of(status), "would lose its clock");
}

// Whether DuckDB reads this quoted text as a date anywhere in the plan.
bool casts_to_date(duckdb::LogicalOperator& plan, const char* text) {
  bool found = false;
  duckdb::LogicalOperatorVisitor::EnumerateExpressions(plan, [&](const auto* expression) {
    found |= absl::StrContains((*expression)->ToString(), fmt::format("CAST({} AS DATE)", text));
  });
  return found || std::ranges::any_of(plan.children, [&](const auto& child) {
           return casts_to_date(*child, text);
         });
}

class UnoptimizedTest : public DatabaseTest {
 protected:
  // Half hours from 26 October 2024, across the ends of summer time and of the month.
  UnoptimizedTest() {
    std::mt19937_64 random(1);
    std::vector<Write> writes;
    for (int64_t step = 0; step < 8 * 48; ++step) {
      const int64_t time_ns = (1'729'900'800 + step * 1800) * 1'000'000'000;
      writes.push_back(whole("m,bay=1", time_ns, static_cast<int64_t>(random() % 9) - 1));
      if (step % 3 == 0)
        writes.push_back(real("m,bay=2", time_ns + step % 2, (random() % 12) / 2.0));
      if (step % 16 == 0) writes.push_back({"note", time_ns, ValueType::string, 0, "1"});
    }
    hold(std::move(writes));
    duckdb::ExtensionLoader loader(*plain_.instance, "test");
    mend_local_days(loader);
    mend_calendar_functions(loader);
    ask_plain("PRAGMA disable_optimizer");
    for (const char* table : {"samples", "latest"}) copy(table);
  }

  std::string ask_plain(const std::string& statement) {
    const auto result = connection_.Query(statement);
    if (result->HasError()) return "error: " + result->GetError();
    return result->RowCount() == 0 ? "" : result->GetValue(0, 0).ToString();
  }

  // --gtest_random_seed=N tries other statements.
  void compare(const char* shape, int count) {
    std::mt19937_64 random(GTEST_FLAG_GET(random_seed));
    int answered = 0;
    for (int round = 0; round < count; ++round) {
      time_zone = std::array{"UTC", "Europe/Stockholm", "Atlantic/Azores"}[round * 3 / count];
      ask_plain(fmt::format("SET TimeZone = '{}'", time_zone));
      std::string statement =
          fmt::format("SELECT count(*) || ' rows, ' || coalesce(sum(hash(t::TEXT)), 0) FROM ({}) t",
                      expand(shape, random));
      std::string expected = ask_plain(statement);
      if (expected.starts_with("error")) continue;
      Result<std::string> rows = try_run(views_ + statement);
      // Such a refusal must be due, and the statement must be answered once its advice is taken.
      for (const char* text :
           {"'2024-10-27 02:00:00'", "'2024-10-27 01:00:00Z'", "'2024-10-31 23:30:00'"}) {
        if (!refuses_a_clock(rows.status())) break;
        if (!casts_to_date(*connection_.ExtractPlan(statement), text)) continue;
        statement = absl::StrReplaceAll(statement, {{text, fmt::format("DATE {}", text)}});
        expected = ask_plain(statement);
        rows = try_run(views_ + statement);
      }
      ++answered;
      EXPECT_EQ(rows.value_or(message_of(rows.status())), fmt::format(R"(["{}"])", expected))
          << time_zone << ": " << statement;
    }
    EXPECT_GT(answered, count * 8 / 10);
  }

  // From now on `samples` has the hours of two meters, of which none is withheld.
  void show_bills_as_samples() {
    std::vector<Write> writes;
    for (int64_t step = 0; step < 8 * 24; ++step) {
      const int64_t time_ns = (1'729'900'800 + step * 3600) * 1'000'000'000;
      writes.push_back(whole("m,bay=1", time_ns, 100 + 3 * step + step % 3));
      writes.push_back(whole("m,bay=2", time_ns, 100 + 2 * step + step % 2));
    }
    hold(std::move(writes));
    views_ =
        "WITH samples AS (SELECT source, db, key, measurement, tags, field, time, time_ns, "
        "'integer' AS type, energy::DOUBLE AS value, energy::HUGEINT AS int_value, NULL::TEXT AS "
        "text_value FROM energy('2024-10-26 01:00Z', '2024-11-02 01:00Z', step := '1 hour')) ";
    ASSERT_EQ(run(views_ + "SELECT count(*), count(value) FROM samples"), "[672,672]");
    for (const char* table : {"samples", "latest"}) copy(table);
  }

 private:
  void copy(const char* table) {
    const std::string rows = run(
        views_ + fmt::format("SELECT source, key, measurement, tags['bay'], time_ns, type, value, "
                             "int_value, text_value FROM {}",
                             table));
    ask_plain(fmt::format(
        "CREATE OR REPLACE TABLE {} AS SELECT r->>0 AS source, r->>1 AS key, r->>2 AS measurement, "
        "MAP {{'bay': r->>3}} AS tags, (r->>4)::BIGINT AS time_ns, make_timestamptz(time_ns // "
        "1000) AS time, "
        "r->>5 AS type, (r->>6)::DOUBLE AS value, (r->>7)::HUGEINT AS int_value, r->>8 AS "
        "text_value "
        "FROM unnest('[{}]'::JSON::JSON[]) t(r)",
        table, rows));
  }

  std::string views_;  // goes before each of Weir's statements
  duckdb::DuckDB plain_{nullptr};
  duckdb::Connection connection_{plain_};
};

TEST_F(UnoptimizedTest, RandomStatementsGiveTheSameRows) { compare("<statement>", 300); }

// A fault in one rewriting of an expression is too rare among those statements.
TEST_F(UnoptimizedTest, RandomConditionsOnTimesPickTheSameRows) {
  compare("SELECT count(*) FROM samples WHERE <clock> <op> <time>", 1000);
}

// Aggregates of bills get further columns (withheld.h), which must change no answer.
TEST_F(UnoptimizedTest, RandomStatementsOverBillsGiveTheSameRows) {
  show_bills_as_samples();
  compare("<statement>", 200);
  compare("<windows>", 100);
}

TEST_F(UnoptimizedTest, RandomWindowsOverSeriesGiveTheSameRows) { compare("<windows>", 600); }

}  // namespace
}  // namespace weir::test_query
