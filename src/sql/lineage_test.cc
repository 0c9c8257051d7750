// Statements after a lineage break, on replicas that number the series differently.
#include <gmock/gmock.h>

#include "query/test_break.h"
#include "sql/test_database.h"

namespace weir::test_query {
namespace {

class LineageTest : public DatabaseTest, protected BrokenSource {};

TEST_F(LineageTest, AStatementThatHasSentRowsOutlivesItsReplica) {
  const SnapshotPtr in_order = store_with(1);
  const SnapshotPtr new_first = store_with(1, true);
  const std::string scan =
      fmt::format("SELECT key, int_value & {} FROM samples WHERE source = 's01'", kTagMask);
  // The second scan of the last asks for its names only after the move.
  for (const std::string& statement :
       {scan,
        fmt::format("{0} AND key IN ('a', 'c', 'd') UNION ALL {0} AND key LIKE 'b%'", scan)}) {
    Replica first(in_order);
    Replica second(new_first);
    addresses = {first.address(), second.address()};
    after_batch = [] {};
    const std::string undisturbed = run(statement);
    after_batch = [&] { first.crash(); };
    EXPECT_TRUE(run(statement) == undisturbed) << statement;
    EXPECT_EQ(second.pin_count, 1) << statement;
  }
}

TEST_F(LineageTest, AMarkMeansTheSameSeriesOnEveryReplica) {
  const auto mark_on = [&](SnapshotPtr snapshot) {
    Replica marked(std::move(snapshot));
    addresses = {marked.address()};
    const std::string row = run("SELECT mark()");
    return row.substr(2, row.rfind('"') - 2);
  };
  const std::string after_break = mark_on(store_with(1));
  const std::string before_break = mark_on(Holding(old).snapshot());

  for (const bool new_first : {false, true}) {
    Replica later(store_with(2, new_first));
    addresses = {later.address()};
    const auto keys_as_of = [&](const std::string& mark) {
      return run(
          "SELECT string_agg(DISTINCT key, '' ORDER BY key) FROM trend('1970-01-01', "
          "'1970-01-02', '1 day', as_of := $1)",
          {{mark}});
    };
    EXPECT_THAT(keys_as_of(before_break), testing::HasSubstr(R"("abc")"));
    EXPECT_THAT(keys_as_of(after_break), testing::HasSubstr(R"("abcd")"));
  }
}

}  // namespace
}  // namespace weir::test_query
