#include <gmock/gmock.h>

#include "query/scan/sieve.h"
#include "sql/test_database.h"

namespace weir::test_query {
namespace {

using SieveTest = DatabaseTest;

TEST_F(SieveTest, ConditionsOnValuesChangeNoAnswer) {
  for (const char* condition : {"value > 97",
                                "value >= 98",
                                "97 < value",
                                "value < 1",
                                "value <= 0",
                                "value = 5",
                                "value > 1e300",
                                "value BETWEEN 3 AND 4",
                                "value NOT BETWEEN 1 AND 97",
                                "value <> 5",
                                "value < 1 OR value > 97",
                                "value < 1 OR text_value = 'text 1'",
                                "value IS NULL",
                                "value > 3 AND value < 2",
                                "value < 'nan'",
                                "value < 'inf'",
                                "value > 290 AND key > 'o'",
                                "(value < 1 OR value > 97) AND (value = 0 OR value = 298)",
                                "value > time_ns",
                                "NOT (value > 1 AND key > 'l')",
                                "NOT (value < 97 OR value > 290)",
                                "NOT (value IS DISTINCT FROM 3)"}) {
    expect_same_as_plain(fmt::format("FROM samples WHERE {}", condition));
  }
}

TEST_F(SieveTest, ALimitOnTheEarliestOrLatestChangesNoAnswer) {
  for (const char* where :
       {"true", "key = 'long,bay=1'", "measurement = 'old'", "key = 'none'",
        "time < '2024-10-26 12:00:00Z'", "time > '1970-01-01' AND value > 90"}) {
    for (const char* order : {"time DESC", "time_ns", "-time_ns"}) {
      for (const char* limit : {"1", "7 OFFSET 500", "60000"}) {
        expect_same_as_plain(fmt::format(
            "SELECT source, key, time_ns FROM samples WHERE {} ORDER BY {}, 1, 2, 3 LIMIT {}",
            where, order, limit));
      }
    }
  }
}

TEST_F(SieveTest, ALimitOnTheHighestOrLowestChangesNoAnswer) {
  for (const char* where : {"true", "key = 'long,bay=1'", "key = 'none'", "value < 90"}) {
    for (const char* order :
         {"value", "value DESC", "value DESC NULLS FIRST", "value NULLS FIRST"}) {
      for (const char* limit : {"1", "7 OFFSET 500", "60000"}) {
        expect_same_as_plain(
            fmt::format("SELECT source, key, time_ns, value FROM samples WHERE {} ORDER BY {}, 1, "
                        "2, 3 LIMIT {}",
                        where, order, limit));
      }
    }
  }
}

TEST_F(SieveTest, SamplesOfOneMicrosecondTieInTheColumnTime) {
  Chain chain(1);
  chain.add({.writes = {whole("a", 1100, 2), whole("a", 1900, 1)}});
  const Holding tied(chain);
  const Replica other(tied.snapshot());
  addresses = {other.address()};
  EXPECT_EQ(run("SELECT time_ns FROM samples ORDER BY time, value LIMIT 1"), "[1900]");
}

TEST_F(SieveTest, MostRowsStayAtTheReplica) {
  for (const char* rest :
       {"WHERE value NOT BETWEEN 1 AND 97", "WHERE key = 'm1' AND value > 3",
        "WHERE key = 'm1' ORDER BY time DESC LIMIT 10", "ORDER BY value DESC LIMIT 10"}) {
    EXPECT_THAT(run(fmt::format("EXPLAIN SELECT time, value FROM samples {}", rest)),
                testing::HasSubstr("Sifts"))
        << rest;
  }
  struct Counter final : PageSink {
    Status send(const Page& page) override {
      rows += page.size();
      return ok();
    }
    Status pulse() override { return ok(); }
    size_t rows = 0;
  };
  const SnapshotPtr snapshot = holding.snapshot();
  const SeriesId series = snapshot->catalog().find({"", "long,bay=1", "v"}).value();
  for (const Sieve& sieve :
       {Sieve{.values = {{.min = 98}}}, Sieve{.count = 10}, Sieve{.count = 10, .latest = true},
        Sieve{.extremes = 1, .highest = true}}) {
    Counter sent;
    ASSERT_EQ(send_samples(*snapshot, {{series}}, sieve, sent), ok());
    EXPECT_GE(sent.rows, 10);
    EXPECT_LT(sent.rows, 400);
  }
}

}  // namespace
}  // namespace weir::test_query
