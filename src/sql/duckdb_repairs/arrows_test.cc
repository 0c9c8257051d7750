#include <gmock/gmock.h>

#include "sql/test_database.h"

namespace weir::test_query {
namespace {

using ArrowsTest = DatabaseTest;

TEST_F(ArrowsTest, AnArrowNeedsNoBracketsInACondition) {
  hold({whole("bus,bay=7", 1, 1), whole("bus,bay=8", 1, 1), whole("bus", 1, 1)});
  for (const char* condition :
       {"tags->>'bay' = '7'", "'7' = tags->>'bay'", "NOT tags->>'bay' <> '7'",
        "tags->'bay' = '\"7\"'", "tags->'bay'->>'$' = '7'", "tags/* */->>'bay' IN ('7')",
        "key IN (SELECT key FROM series WHERE true AND tags->>'bay' = '7')",
        "list_filter([1], n -> n > 0) = [1] AND tags->>'bay' = '7'"}) {
    EXPECT_EQ(run(fmt::format("SELECT key FROM series WHERE source = 's01' AND {}", condition)),
              R"(["bus,bay=7"])")
        << condition;
  }
}

TEST_F(ArrowsTest, NorAfterOneInTheSelectList) {
  hold({whole("bus,bay=7", 1, 1), whole("bus,bay=8", 1, 1)});
  EXPECT_EQ(run("SELECT key, tags->'bay' FROM series WHERE source = 's01' AND tags->>'bay' = '7'"),
            R"(["bus,bay=7","\"7\""])");
}

TEST_F(ArrowsTest, AColumnThatIsNamedFromEndsNoItem) {
  EXPECT_EQ(
      run(R"(SELECT j->t.from->>'b' FROM (SELECT '{"a":{"b":"x"}}'::JSON j, 'a' AS "from") t)"),
      R"(["x"])");
}

TEST_F(ArrowsTest, ANumbersDotQualifiesNoFrom) {
  EXPECT_EQ(run(R"(SELECT j->k->>'c' = 1. FROM (SELECT '{"k":{"c":1}}'::JSON j, 'k' k) t
                   WHERE j->'k'->>'c' = '1' AND j->>'z' IS NULL)"),
            "[true]");
}

TEST_F(ArrowsTest, WhatAlreadyWorkedKeepsItsMeaningAndItsName) {
  EXPECT_EQ(run(R"(SELECT j->'a' || 'b', j->k->>'c', j->'l'->0->>0, '->>' FROM (SELECT 'k' AS k,
                   '{"ab": 1, "k": {"c": 2}, "l": [[3]]}'::JSON AS j))"),
            R"(["1","2","3","->>"])");
  EXPECT_EQ(run("SELECT list_transform([1], n -> 2 * n), list_reduce([1, 2], (a, b) -> 5 + a)"),
            "[[2],6]");
  EXPECT_EQ(
      run("SELECT [1, 7].list_filter(n -> 5 < n), COLUMNS(c -> 'a' = c) FROM (SELECT 3 AS a)"),
      "[[7],3]");
  EXPECT_EQ(run(R"(PIVOT (SELECT '{"a": 7}'::JSON AS j) ON (j->>'a') IN ('7') USING count(*))"),
            "[1]");
  EXPECT_EQ(
      run(R"(SELECT v FROM (UNPIVOT (SELECT '{"a": 7}'::JSON AS j) ON (j->>'a') INTO NAME n VALUE v))"),
      R"(["7"])");
  const Description described = describe("SELECT tags->>'bay', tags->'bay' FROM series");
  EXPECT_EQ(described.columns[0].name, "(tags ->> 'bay')");
  EXPECT_EQ(described.columns[1].name, "(tags -> 'bay')");
}

}  // namespace
}  // namespace weir::test_query
