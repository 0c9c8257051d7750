#include <absl/strings/str_replace.h>

#include <random>

#include "sql/test_database.h"

namespace weir::test_query {
namespace {

// No two samples of a source have the same time. A filter on values leaves few rows of some
// stretches, and most of others.
class AggregateOrderTest : public DatabaseTest {
 protected:
  AggregateOrderTest() {
    std::vector<Write> writes;
    writes.reserve(120'000);
    for (int64_t row = 0; row < 120'000; ++row) {
      const int64_t series = row / 3000;
      const bool is_idle = row % 3000 < 2040 && series % 2 == 0 && row % 100 != 0;
      writes.push_back(whole(fmt::format("pv,id={:02}", series), row % 3000 * 1'000'000 + series,
                             is_idle ? 0 : (int64_t{1} << 60) + row));
    }
    hold(std::move(writes));
  }

  // Each @ stands where an aggregate may be given its order.
  void expect_order(const std::string& statement, const std::string& order = "time_ns") {
    const auto rows = [&](const std::string& clause) {
      return run(
          "WITH s AS (FROM samples WHERE source = 's01') SELECT count(*), sum(hash(t)) "
          "FROM (" +
          absl::StrReplaceAll(statement, {{"@", clause}}) + ") t");
    };
    const std::string expected = rows(" ORDER BY " + order);
    EXPECT_FALSE(expected.starts_with("[0,")) << statement;
    EXPECT_EQ(rows(""), expected) << statement;
  }
};

// --gtest_random_seed=N tries other statements.
TEST_F(AggregateOrderTest, FirstLastAndListGoByTimeWhateverLiesBetweenThemAndTheScan) {
  std::mt19937_64 random(GTEST_FLAG_GET(random_seed));
  const auto any = [&](const std::vector<const char*>& all) { return all[random() % all.size()]; };
  for (const char* rows :
       {"s", "s JOIN series USING (source, key)", "series JOIN s USING (source, key)",
        "(FROM s WHERE time_ns > (SELECT min(time_ns) FROM s))",
        "(FROM s WHERE time_ns > 2e9 UNION ALL FROM s WHERE time_ns < 1e9)",
        "(FROM s a WHERE value >= (SELECT avg(value) FROM s b WHERE a.key = b.key))",
        "(FROM s QUALIFY row_number() OVER (PARTITION BY key ORDER BY time DESC) > 5)",
        "(SELECT DISTINCT key, time_ns, int_value FROM s)",
        "(SELECT key, max(time_ns) time_ns, sum(int_value) int_value FROM s GROUP BY key, time)",
        "s JOIN (VALUES (2e9, 3e9), (0, 1e9)) v(low, high) ON time_ns BETWEEN low AND high"}) {
    expect_order(
        fmt::format("SELECT first(int_value@), last(int_value@), {} FROM {} WHERE {} GROUP BY {}",
                    any({"list(time_ns@)", "string_agg(time_ns, ','@)", "count(DISTINCT int_value)",
                         "last(time_ns@) FILTER (int_value % 2 = 0)"}),
                    rows, any({"int_value <> 0", "int_value % 11 IN (1, 2, 3, 4, 5, 6, 7)"}),
                    any({"key", "key", "key, time_ns // 1000000 % 1500", "()"})));
  }
}

TEST_F(AggregateOrderTest, TheLastOfLargeIntegersKeepsEachDigit) {
  EXPECT_EQ(run("SELECT count(*), count_if(a::TEXT = b::TEXT) FROM (SELECT last(int_value) a, "
                "max(int_value) b FROM samples WHERE value > 0 "
                "GROUP BY source, key, time_ns // 1000000 % 2900)"),
            "[155200,155200]");
}

TEST_F(AggregateOrderTest, TheOrderOfASubqueryOutranksTime) {
  expect_order(
      "SELECT list(time_ns@), last(time_ns@) FROM (FROM s ORDER BY time_ns DESC) GROUP BY key",
      "time_ns DESC");
  EXPECT_EQ(
      run("SELECT string_agg(n, ' ') FROM (SELECT -1 AS n UNION ALL (SELECT time_ns FROM "
          "samples WHERE source = 's01' AND time_ns < 3 ORDER BY 1 DESC) UNION ALL SELECT 9)"),
      R"(["-1 2 1 0 9"])");
}

TEST_F(AggregateOrderTest, TheRowsOfASetGoByTheTimeAmongTheirColumns) {
  for (const char* time : {"time_ns", "time"}) {
    for (const char* set : {"UNION", "EXCEPT", "INTERSECT ALL"}) {
      expect_order(
          fmt::format("SELECT first(int_value@), last(int_value@) FROM (SELECT key, "
                      "hash(int_value) int_value, {0} FROM s {1} SELECT key, hash(int_value), {0} "
                      "FROM s WHERE int_value % 3 = 1) GROUP BY key",
                      time, set),
          time);
    }
  }
}

TEST_F(AggregateOrderTest, AGroupOfSortedRowsHasThePlaceOfItsFirst) {
  expect_order(
      "SELECT list(top@) FROM (SELECT key, max(time_ns) top FROM (FROM s ORDER BY time "
      "DESC) GROUP BY key, time_ns // 10000000) GROUP BY key",
      "top DESC");
}

TEST_F(AggregateOrderTest, AnOuterJoinGoesByTheTimeOfEitherSide) {
  expect_order(
      "SELECT list(b.value@) FROM (FROM s WHERE key = 'pv,id=01') a "
      "FULL JOIN (FROM s WHERE key = 'pv,id=03') b USING (time_ns)");
}

TEST_F(AggregateOrderTest, TwoListsMatchWhereTimesAreEqual) {
  EXPECT_EQ(
      run("SELECT bool_and(list_transform(a, x -> x[4:]) = b) FROM (SELECT list(source || key) "
          "a, list(key) b FROM trend('1970-01-01Z', '1970-01-01 00:00:03Z', '10 ms') "
          "GROUP BY time_ns // 1000000000)"),
      "[true]");
}

TEST_F(AggregateOrderTest, RowsOfOneTimeComeInTheOrderOfTheScan) {
  EXPECT_EQ(
      run("SELECT bool_and(a = list_sort(a) AND b = a[-1]) FROM (SELECT list(source || key) a, "
          "last(source || key) b FROM trend('1970-01-01Z', '1970-01-01 00:00:03Z', '1 s') "
          "GROUP BY time)"),
      "[true]");
}

TEST_F(AggregateOrderTest, ALateralSubqueryWithALimitKeepsItsOwnOrder) {
  EXPECT_EQ(run("SELECT string_agg(time_ns // 1000000, ' ') FROM (VALUES ('pv,id=01')) v(wanted), "
                "LATERAL "
                "(FROM samples WHERE source = 's01' AND key = wanted ORDER BY time DESC LIMIT 3)"),
            R"(["2999 2998 2997"])");
}

TEST_F(AggregateOrderTest, ANumberingOfRowsIsNoSortWhateverItsFrame) {
  expect_order(
      "SELECT first(time_ns@), list(time_ns@) FROM (SELECT time_ns, row_number() OVER (ORDER BY "
      "time_ns DESC ROWS UNBOUNDED PRECEDING) n FROM s) WHERE n <= 10");
}

TEST_F(AggregateOrderTest, OverAWindowTheyGoByTimeToo) {
  for (const char* window : {"PARTITION BY key", "PARTITION BY time_ns // 10000000", ""}) {
    expect_order(fmt::format(
        "SELECT time_ns, first(int_value@) OVER w, last(int_value@) OVER w FROM s WINDOW w AS ({})",
        window));
    expect_order(fmt::format(
        "SELECT time_ns, list(time_ns@) OVER w, string_agg(key, ','@) OVER w FROM s WHERE time_ns "
        "% 200000000 < 100 WINDOW w AS ({})",
        window));
  }
}

// The expected rows are worked out without a window.
TEST_F(AggregateOrderTest, AWindowKeepsItsFramesAndItsOwnKeysComeFirst) {
  for (const auto& [window, frame] : std::vector<std::pair<const char*, const char*>>{
           {"ORDER BY k", "b.k <= a.k"},
           {"ORDER BY k RANGE BETWEEN 2 FOLLOWING AND 3 FOLLOWING", "b.k - a.k IN (2, 3)"},
           {"ORDER BY k RANGE 1 PRECEDING EXCLUDE TIES", "b.k = a.k - 1 OR b.t = a.t"},
           {"PARTITION BY k", "b.k = a.k"},
           {"PARTITION BY t % 2 ORDER BY k", "b.t % 2 = a.t % 2 AND b.k <= a.k"},
           {"ORDER BY k RANGE BETWEEN 1 PRECEDING AND 1 FOLLOWING", "abs(b.k - a.k) <= 1"},
           {"ORDER BY k GROUPS CURRENT ROW EXCLUDE CURRENT ROW", "b.k = a.k AND b.t <> a.t"},
           {"ORDER BY k ROWS UNBOUNDED PRECEDING", "(b.k, b.t) <= (a.k, a.t)"},
           {"ORDER BY k ROWS UNBOUNDED PRECEDING EXCLUDE GROUP", "b.k < a.k"},
           {"PARTITION BY k ROWS UNBOUNDED PRECEDING", "b.k = a.k AND b.t <= a.t"}}) {
    const auto digest = [&](const std::string& rows) {
      return run(
          "WITH s AS (SELECT time_ns t, time_ns % 7 k, if(time_ns % 3 = 1, time_ns, NULL) v FROM "
          "samples WHERE source = 's01' AND time_ns < 5e6) SELECT count(*), sum(hash(r)) FROM (" +
          rows + ") r");
    };
    const std::string expected = digest(absl::StrReplaceAll(
        "SELECT a.t, first(b.t@), last(b.t@), string_agg(b.t, ','@), first(b.v@) FILTER (b.v > 0), "
        "last(b.v@) FILTER (b.v > 0) FROM s a LEFT JOIN s b ON ? GROUP BY a.t",
        {{"@", " ORDER BY b.k, b.t"}, {"?", frame}}));
    EXPECT_TRUE(expected.starts_with("[200,")) << expected;
    // Other calls sort by the same keys, and then by others.
    for (const char* other : {"1", "rank() OVER (ORDER BY k, -t)", "last(t) OVER (ORDER BY k, -t)",
                              "rank() OVER (PARTITION BY k ORDER BY -t)"}) {
      EXPECT_EQ(digest(fmt::format(
                    "SELECT * EXCLUDE (other) FROM (SELECT {} other, t, first(t) OVER w, last(t) "
                    "OVER w, string_agg(t, ',') OVER w, first(v IGNORE NULLS) OVER w, last(v "
                    "IGNORE NULLS) OVER w FROM s WINDOW w AS ({})) WHERE other >= 0",
                    other, window)),
                expected)
          << window << " beside " << other;
    }
  }
}

TEST_F(AggregateOrderTest, ThePeersOfALargeWindowGoByTime) {
  EXPECT_EQ(run("SELECT count(*), count_if(a = b AND c = list_sort(c)) FROM (SELECT last(time_ns) "
                "OVER w a, max(time_ns) OVER w b, list(time_ns) OVER w c FROM samples WHERE source "
                "= 's01' WINDOW w AS (PARTITION BY time_ns % 3 ORDER BY time RANGE INTERVAL 1 "
                "MILLISECOND PRECEDING))"),
            "[120000,120000]");
}

TEST_F(AggregateOrderTest, AWindowOfAllRowsLeavesThemInTheOrderOfTheScan) {
  EXPECT_EQ(run("SELECT time_ns, last(time_ns) OVER () FROM samples WHERE source = 's01' AND "
                "time_ns IN (0, 1, 1000000)"),
            run("VALUES (0, 1000000), (1000000, 1000000), (1, 1000000)"));
  EXPECT_EQ(run("SELECT DISTINCT first(v IGNORE NULLS) OVER (), last(v IGNORE NULLS) OVER () FROM "
                "(SELECT if(time_ns BETWEEN 5 AND 2000003, time_ns, NULL) v FROM samples WHERE "
                "source = 's01')"),
            "[5,2000003]");
}

class NewestOrderTest : public DatabaseTest {
 protected:
  NewestOrderTest() {
    hold({whole("m,k=a", 1000, 0), whole("m,k=a", 9000, 3), whole("m,k=b", 4000, 1),
          whole("m,k=c", 5000, 2)});
  }
};

TEST_F(NewestOrderTest, TheNewestSamplesGoByTimeAndNotByName) {
  for (const char* rows :
       {"latest", "values_at('1971-01-01Z')", "series JOIN latest USING (source, key)",
        "(SELECT source, int_value FROM latest WHERE key <> 'm,k=c' UNION ALL "
        "SELECT source, int_value FROM samples WHERE key = 'm,k=c')"}) {
    EXPECT_EQ(run(fmt::format("SELECT first(int_value)::INT, last(int_value)::INT, "
                              "string_agg(int_value, ' ') FROM {} WHERE source = 's01'",
                              rows)),
              R"([1,3,"1 2 3"])")
        << rows;
  }
}

TEST_F(NewestOrderTest, SamplesThatAreJoinedToTheNewestKeepTheirOwnOrder) {
  EXPECT_EQ(run("SELECT string_agg(s.int_value || ':' || l.int_value, ' ') FROM latest l JOIN "
                "samples s USING (source, key) WHERE source = 's01'"),
            R"(["0:3 1:1 2:2 3:3"])");
}

}  // namespace
}  // namespace weir::test_query
