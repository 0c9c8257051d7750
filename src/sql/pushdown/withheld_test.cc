#include <absl/strings/str_replace.h>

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
  std::string ask(const std::string& statement) {
    const std::string period = "('1970-01-01 01:00Z', '1970-01-01 05:00Z') WHERE source = 's01')";
    return run(absl::StrReplaceAll(
        statement, {{"BILLS", "(SELECT key, total FROM energy_total" + period},
                    {"QUARTERS", "(FROM energy" + period},
                    {"DIRECT", "energy_total('1970-01-01 01:00Z', '1970-01-01 05:00Z')"}}));
  }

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
  EXPECT_EQ(ask("SELECT count(total), count(*), first(total ORDER BY key)::INT FROM BILLS"),
            "[2,3,16]");
}

}  // namespace
}  // namespace weir::test_query
