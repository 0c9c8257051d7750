#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include <random>

#include "sql/test_database.h"

namespace weir::test_query {
namespace {

class WithheldTest : public DatabaseTest {
 protected:
  // Over four hours, the meters a and b rise by 16 and 32. The register of c falls.
  WithheldTest() {
    std::vector<Write> writes;
    for (int64_t step = 0; step <= 24; ++step) {
      const int64_t time_ns = step * 900'000'000'000;
      writes.push_back(whole("a", time_ns, 100 + step));
      writes.push_back(whole("b", time_ns, 100 + 2 * step));
      writes.push_back(whole("c", time_ns, step < 10 ? 500 + step : 200 + step));
    }
    hold(std::move(writes));
  }

  // BILLS and QUARTERS stand for the two functions.
  static std::string spell(const std::string& statement) {
    const std::string period = "('1970-01-01 01:00Z', '1970-01-01 05:00Z') WHERE source = 's01')";
    return absl::StrReplaceAll(
        statement, {{"BILLS", "(SELECT key, total FROM energy_total" + period},
                    {"QUARTERS", "(FROM energy" + period},
                    {"DIRECT", "energy_total('1970-01-01 01:00Z', '1970-01-01 05:00Z')"}});
  }
  std::string ask(const std::string& statement) { return run(spell(statement)); }

  // With %s for a condition on `key`. Only the meter c makes the result NULL.
  void expect_withheld_only_with_c(const std::string& statement, int expected) {
    const auto with = [&](const char* condition) {
      return ask("SELECT x::INT FROM (" + absl::StrReplaceAll(statement, {{"%s", condition}}) +
                 ") t(x)");
    };
    EXPECT_EQ(with("true"), "[null]") << statement;
    EXPECT_EQ(with("key || '' <> 'c' OR random() < 0"), fmt::format("[{}]", expected)) << statement;
  }
};

TEST_F(WithheldTest, AnAggregateOfAWithheldTotalIsNull) {
  ASSERT_EQ(ask("SELECT key, total::INT FROM BILLS ORDER BY key"),
            R"(["a",16],["b",32],["c",null])");
  for (const auto& [call, expected] :
       std::map<std::string, int>{{"sum(total)", 48},
                                  {"sum(DISTINCT total)", 48},
                                  {"avg(total)", 24},
                                  {"min(total)", 16},
                                  {"max(total)", 32},
                                  {"median(total)", 24},
                                  {"stddev_pop(total)", 8},
                                  {"sum(total * 2 + 1)", 98},
                                  {"quantile_cont(total, [0.5, 1])[1]", 24},
                                  {"max(total, 2)[2]", 16},
                                  {"arg_max(total, total)", 32},
                                  {"ascii(arg_max(key, total))", 98},
                                  {"ascii(first(key ORDER BY total DESC))", 98},
                                  {"bool_and(total < 100)", 1},
                                  {"cardinality(histogram(total))", 2},
                                  {"sum((total IN (FROM range(17)))::INT)", 1},
                                  {"sum(CASE WHEN total > 20 THEN 2 WHEN total > 0 THEN 1 END)", 3},
                                  {"1 + sum(round(total::DOUBLE))", 49}}) {
    expect_withheld_only_with_c("SELECT " + call + " FROM BILLS WHERE %s", expected);
  }
  expect_withheld_only_with_c("SELECT sum(energy) FROM QUARTERS WHERE %s", 48);
  expect_withheld_only_with_c("SELECT sum(total) FROM DIRECT WHERE %s", 96);
  EXPECT_EQ(ask("SELECT key, sum(energy) FROM QUARTERS GROUP BY ROLLUP (key) ORDER BY key"),
            R"(["a",16],["b",32],["c",null],[null,null])");
}

TEST_F(WithheldTest, ItIsFollowedThroughEveryKindOfStep) {
  for (const char* rows : {
           "SELECT total + 0 FROM BILLS WHERE %s ORDER BY key LIMIT 9",
           "SELECT DISTINCT total FROM BILLS WHERE %s",
           "SELECT total FROM BILLS WHERE %s GROUP BY total",
           "SELECT sum(energy) FROM QUARTERS WHERE %s GROUP BY key",
           "SELECT first(total) FROM BILLS WHERE %s GROUP BY key",
           "SELECT unnest(list(total)) FROM BILLS WHERE %s",
           "SELECT total FROM BILLS WHERE %s UNION ALL SELECT NULL",
           "SELECT 0 UNION SELECT total FROM BILLS WHERE %s UNION ALL SELECT 0",
           "SELECT total FROM BILLS WHERE %s EXCEPT SELECT 7",
           "SELECT total FROM BILLS WHERE %s INTERSECT VALUES (16), (32), (NULL) EXCEPT SELECT 7",
           "SELECT NULL UNION SELECT total FROM BILLS WHERE %s UNION SELECT NULL",
           "SELECT DISTINCT * FROM (SELECT NULL UNION ALL SELECT total FROM BILLS WHERE %s)",
           "SELECT unnest(l) FROM (SELECT [total] AS l FROM BILLS WHERE %s EXCEPT SELECT [7])",
           "SELECT v FROM BILLS, LATERAL (VALUES (total * 2), (-total), (NULL)) t(v) WHERE %s",
           "SELECT v FROM BILLS, unnest([total * 2, -total]) t(v) WHERE %s",
           "SELECT (SELECT sum(v + total) FROM unnest([total - total]) t(v)) FROM BILLS WHERE %s",
           "VALUES ((SELECT sum(total) FROM BILLS WHERE %s)), (0), (NULL)",
           "SELECT v FROM BILLS UNPIVOT INCLUDE NULLS (v FOR item IN (total)) WHERE %s",
           "SELECT arg_max({'v': total}, key).v FROM BILLS WHERE %s GROUP BY key",
           "WITH RECURSIVE c(n, v) AS (SELECT 0, total FROM BILLS WHERE %s UNION ALL SELECT n + 1, "
           "sum(v) FROM c WHERE n < 1 GROUP BY n) SELECT v FROM c WHERE n = 1",
           "SELECT total * price FROM BILLS JOIN (VALUES ('a', 1), ('b', 1), ('c', 2)) p(key, "
           "price) "
           "USING (key) WHERE %s",
           "SELECT total FROM (VALUES ('a'), ('b'), ('c'), ('d')) m(key) LEFT JOIN BILLS USING "
           "(key) "
           "WHERE %s",
           "SELECT total / 2 FROM (VALUES ('a'), ('b'), ('c'), ('d')) m(key) LEFT JOIN DIRECT "
           "USING "
           "(key) WHERE %s",
           "SELECT (SELECT total FROM BILLS b WHERE b.key = m.key) FROM (VALUES ('a'), ('b'), "
           "('c'), "
           "('d')) m(key) WHERE %s",
           "SELECT (SELECT sum(energy) FROM QUARTERS q WHERE q.key = m.key) FROM (VALUES ('a'), "
           "('b'), "
           "('c'), ('d')) m(key) WHERE %s",
           "SELECT (SELECT total * n FROM range(1, 2) r(n)) FROM BILLS WHERE %s",
           "WITH c AS MATERIALIZED (FROM BILLS WHERE %s) SELECT one.total FROM c one JOIN c other "
           "USING (key) WHERE (SELECT count(*) FROM (FROM c UNION ALL FROM c)) > 0",
           "WITH c AS (FROM BILLS), d AS (FROM c WHERE %s) SELECT total FROM d",
           "WITH RECURSIVE c(n, v) AS (SELECT 0, total FROM BILLS WHERE %s UNION ALL SELECT n + 1, "
           "v "
           "FROM c WHERE n < 2) SELECT v FROM c WHERE n = 2",
           "SELECT lag(total) OVER (ORDER BY key) FROM (FROM BILLS UNION ALL SELECT 'd', 0) WHERE "
           "%s",
           "SELECT CASE WHEN key = 'z' THEN NULL ELSE total END FROM BILLS WHERE %s",
       }) {
    expect_withheld_only_with_c(fmt::format("SELECT sum(v) FROM ({}) rows(v)", rows), 48);
  }
}

TEST_F(WithheldTest, SoIsACellOfAPivot) {
  EXPECT_EQ(ask("FROM (SELECT key < 'b' AS low, total::INT AS total FROM BILLS) "
                "PIVOT (sum(total) FOR low IN (true, false))"),
            "[16,null]");
}

TEST_F(WithheldTest, AnUnpivotThatWouldDropItFromASumIsRefused) {
  for (const std::string rows : {"BILLS UNPIVOT (v FOR item IN (total))",
                                 "(UNPIVOT BILLS ON total INTO NAME item VALUE v)"}) {
    EXPECT_EQ(ask("SELECT count(v) FROM " + rows), "[2]");
    EXPECT_THAT(message_of(try_run(spell("SELECT sum(v) FROM " + rows)).status()),
                testing::HasSubstr("INCLUDE NULLS"));
  }
  EXPECT_EQ(ask("SELECT sum(v)::INT FROM (SELECT total, if(key = 'a', total, NULL) AS part FROM "
                "BILLS WHERE key < 'c') UNPIVOT (v FOR item IN (total, part))"),
            "[64]");
  EXPECT_EQ(ask("SELECT sum(v)::INT FROM BILLS UNPIVOT INCLUDE NULLS (v FOR item IN (total)) WHERE "
                "v IS NOT NULL"),
            "[48]");
}

TEST_F(WithheldTest, AWindowIsNullWhileItsFrameHasOne) {
  EXPECT_EQ(
      ask("SELECT (sum(total) OVER (ORDER BY key))::INT, (sum(total) OVER ())::INT, "
          "(avg(total) OVER (ORDER BY key DESC ROWS 1 PRECEDING))::INT FROM BILLS ORDER BY key"),
      "[16,null,24],[48,null,null],[null,null,null]");
}

TEST_F(WithheldTest, AStatementMayLeaveItOutOnPurpose) {
  for (const char* statement :
       {"SELECT sum(total)::INT FROM BILLS WHERE total IS NOT NULL",
        "SELECT (sum(total) FILTER (total IS NOT NULL))::INT FROM BILLS",
        "SELECT sum(coalesce(total, 0))::INT FROM BILLS",
        "SELECT sum(n)::INT * 16 FROM (SELECT ntile(total::INT) OVER () AS n FROM BILLS WHERE key "
        "< 'c')",
        "SELECT sum(v)::INT FROM (SELECT fill(total) OVER (ORDER BY ascii(key)) AS v FROM BILLS "
        "WHERE key < 'c')",
        "SELECT sum(CASE WHEN key < 'c' THEN total END)::INT FROM BILLS",
        "SELECT sum(v)::INT FROM (SELECT if(key < 'c', total, NULL) AS v FROM BILLS)",
        "SELECT sum(s)::INT FROM (SELECT sum(energy) AS s FROM QUARTERS GROUP BY key HAVING s > 0)",
        "SELECT if(count(total) = count(*), sum(total), NULL)::INT FROM BILLS WHERE key < 'c'"}) {
    EXPECT_EQ(ask(statement), "[48]") << statement;
  }
  for (const char* test : {"total IS NOT NULL", "key < 'c' AND total > 0"}) {
    EXPECT_EQ(ask(fmt::format("SELECT sum(CASE WHEN {} THEN total END)::INT FROM BILLS", test)),
              "[48]");
  }
  EXPECT_EQ(ask("SELECT count(total), count(*), first(total ORDER BY key)::INT FROM BILLS"),
            "[2,3,16]");
}

// Has the columns `key` and `v`.
std::string random_rows(std::mt19937& random, int depth) {
  static constexpr std::array kLeaves{
      "SELECT key, total::INT AS v FROM BILLS",
      "SELECT key, coalesce(total::INT, 0) AS v FROM BILLS",
      "FROM (VALUES ('a', 16), ('c', 0), ('c', NULL), ('d', NULL)) t(key, v)"};
  static constexpr std::array kSteps{
      "($1) UNION ($2)",
      "($1) UNION ALL ($2)",
      "($1) EXCEPT ($2)",
      "($1) EXCEPT ALL ($2)",
      "($1) INTERSECT ($2)",
      "($1) INTERSECT ALL ($2)",
      "($1) UNION BY NAME (SELECT v, key FROM ($2))",
      "SELECT DISTINCT key, v FROM ($1)",
      "SELECT DISTINCT ON (key) key, v FROM ($1) ORDER BY key, v",
      "SELECT key, v FROM ($1) GROUP BY ALL",
      "SELECT 'c' AS key, coalesce(v, 0) AS v FROM ($1)",
      "SELECT key, r.v FROM ($1) l LEFT JOIN ($2) r USING (key)",
      "SELECT key, w AS v FROM ($1), unnest([v, 0]) t(w)",
      "SELECT key, w AS v FROM ($1), LATERAL (VALUES (v), (0)) t(w)",
      "SELECT key, w AS v FROM ($1), LATERAL (SELECT v UNION SELECT 0) t(w)",
      "WITH c AS MATERIALIZED ($1) FROM c UNION FROM c",
  };
  if (depth == 0) return kLeaves[random() % kLeaves.size()];
  const char* step = kSteps[random() % kSteps.size()];
  const std::string one = random_rows(random, depth - 1);
  return absl::StrReplaceAll(step, {{"$1", one}, {"$2", random_rows(random, depth - 1)}});
}

// A copy of the bills is not followed, so it shows what the statement gives with no further column.
TEST_F(WithheldTest, RandomStatementsKeepTheirRowsAndEachResultThatIsNotNull) {
  const char* copy = "(VALUES ('a', 16), ('b', 32), ('c', NULL)) bills(key, total)";
  std::mt19937 random(1);
  int sums = 0;
  for (int round = 0; round < 150; ++round) {
    const std::string rows = random_rows(random, 1 + round % 3);
    const std::string statement =
        "SELECT count(*), count(v), sum(coalesce(v, 7))::INT, sum(v)::INT FROM (" + rows + ")";
    const std::string plain = run(absl::StrReplaceAll(statement, {{"BILLS", copy}}));
    const std::string followed = ask(statement);
    if (!followed.ends_with(",null]")) ++sums;
    const size_t compared = followed.ends_with(",null]") ? followed.rfind(',') + 1 : SIZE_MAX;
    EXPECT_EQ(followed.substr(0, compared), plain.substr(0, compared)) << statement;
  }
  EXPECT_GT(sums, 30);
}

}  // namespace
}  // namespace weir::test_query
