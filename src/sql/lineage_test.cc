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

TEST_F(DatabaseTest, ASeriesWhoseRegistrationWasGivenUpShowsFromItsNextSample) {
  test_store::World world;
  test_store::Node node(world, "a");
  Chain chain(1);
  const auto seal = [&](const std::string& key) {
    chain.add({.writes = {whole(key, 1, 1)}, .closes_seal = true});
    return chain.sealed.back();
  };
  node.offer(seal("a"));
  const Position before = chain.last().position;
  seal("q");
  ASSERT_EQ(node.start_lineage({before, chain.lineage(), chain.last().position}), ok());
  node.offer(seal("b"));
  const SpanPtr first_missing = seal("c");
  const SpanPtr second_missing = seal("a");
  node.offer(seal("q"));
  node.offer(first_missing);

  const auto serve = [&] { addresses = {other_replica.emplace(node.store->snapshot()).address()}; };
  const std::string keys = "SELECT string_agg(DISTINCT key, '' ORDER BY key) FROM ";
  serve();
  EXPECT_THAT(run(keys + "series"), testing::HasSubstr(R"("abc")"));
  EXPECT_THAT(run("SELECT max(series) FROM chains"), testing::HasSubstr("[3]"));
  const std::string row = run("SELECT mark()");

  node.offer(second_missing);
  serve();
  EXPECT_THAT(run(keys + "series"), testing::HasSubstr(R"("abcq")"));
  EXPECT_THAT(run(keys + "trend('1970-01-01', '1970-01-02', '1 day', as_of := $1)",
                  {{row.substr(2, row.rfind('"') - 2)}}),
              testing::HasSubstr(R"("abc")"));
}

}  // namespace
}  // namespace weir::test_query
