// tests/test_small_statements.py compares the answers with those of workers.
#include "sql/small/small_statement.h"

#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include <random>

#include "query/test_replica.h"
#include "sql/output/formats.h"
#include "sql/protocol/tokens.h"
#include "sql/small/plain_times.h"
#include "sql/small/small_statements.h"

namespace weir::test_query {
namespace {

constexpr int64_t kMayFirstNs = 1'714'521'600'000'000'000;

std::optional<SmallStatement> read(const std::string& text, const std::string& zone = "UTC") {
  return read_small_statement({text}, zone, kMayFirstNs);
}

TEST(PlainTimes, ATimeIsReadOnlyIfItCanMeanOneThing) {
  EXPECT_EQ(plain_time_ns("2024-05-01", true, 6), kMayFirstNs);
  EXPECT_EQ(plain_time_ns("2024-05-01T02:30:00.5+02:30", false, 6), kMayFirstNs + 500'000'000);
  EXPECT_EQ(plain_time_ns("2024-04-30 23:00:00.000000001-01", false, 9), kMayFirstNs + 1);
  EXPECT_FALSE(plain_time_ns("2024-05-01 12:00", false, 6));
  for (const char* text : {"", "2023-02-29", "24-05-01", "2024-05-01 24:00", "2024-05-01 12:00:60",
                           "2024-05-01 12:00:00.1234567", "2024-05-01 12:00 BST", "2024-05-01Z",
                           "1600-01-01", "2024-05-01 12:00:00+", "2024-5-1"}) {
    EXPECT_FALSE(plain_time_ns(text, true, 6)) << text;
  }
  EXPECT_EQ(plain_length("5 minutes"), PlainLength{5min});
  for (const char* text : {"1M", "1 month", "0s", "5", "1.5h", "-1h", "99999999999 days"})
    EXPECT_FALSE(plain_length(text)) << text;
}

TEST(SmallStatement, OnlyLiteralsThatNameNoColumnMayDifferInAnOutline) {
  const auto outline = [](const char* tag, const char* key, const char* zone = "UTC") {
    const auto text = fmt::format("SELECT tags['{}'] FROM latest WHERE key = '{}'", tag, key);
    return read(text, zone).value().outline;
  };
  EXPECT_EQ(outline("bay", "a"), outline("bay", "it''s"));
  EXPECT_NE(outline("bay", "a"), outline("phase", "a"));
  EXPECT_NE(outline("bay", "a"), outline("bay", "a", "Asia/Tokyo"));
}

TEST(SmallStatement, WhatItMightGetWrongIsLeftToAWorker) {
  for (const char* text :
       {"FROM samples", "FROM samples WHERE source = 'a'", "FROM samples WHERE key = 'a' OR true",
        "FROM samples WHERE key = 'a''", "FROM samples WHERE key = 'a' AND key = 'b'",
        "FROM samples WHERE key = 'a' AND time_ns > 1714521600", "FROM samples WHERE key = $1",
        "FROM samples WHERE key = 'a' ORDER BY value", "FROM samples WHERE key = 'a'; FROM samples",
        "FROM latest WHERE key = 'a' AND time > now()", "FROM samples WHERE key = '\xff'",
        "SELECT count(*) FROM latest WHERE key = 'a'", "FROM samples WHERE (key = 'a'",
        "SELECT key, count(*) FROM samples WHERE key = 'a'",
        "SELECT key AS \"Time\" FROM samples WHERE key = 'a' ORDER BY time",
        "SELECT time_ns // 9 AS time FROM samples WHERE key = 'a' GROUP BY time",
        "FROM trend('2024-05-01', '2024-05-01', '1h') WHERE key = 'a'",
        "FROM trend('2024-05-01', '2025-05-01', '1s') WHERE key = 'a'"}) {
    EXPECT_FALSE(read(text)) << text;
  }
  EXPECT_FALSE(read("FROM samples WHERE key = 'a' AND time > now() - INTERVAL 1 DAY", "CET"));
  for (const char* word : {"all", "null", "true", "current_date", "user"}) {
    const auto rows = fmt::format("SELECT key AS \"{}\" FROM samples WHERE db = ''", word);
    EXPECT_TRUE(read(rows)) << word;
    EXPECT_FALSE(read(fmt::format("{} ORDER BY {}", rows, word))) << word;
  }
}

class SmallStatementsTest : public testing::Test {
 protected:
  static Chain chain() {
    Chain chain(1);
    test_store::Tick tick{.writes = {{"m,bay=2", kMayFirstNs, ValueType::string, 0, "open"}}};
    for (int64_t row = 0; row < 30'000; ++row)
      tick.writes.push_back(whole(row < 6 ? "m,bay=1" : "long", kMayFirstNs + row * 1000, row));
    chain.add(std::move(tick));
    return chain;
  }

  struct Office final : Sources {
    void confirm_points(Callback<Result<PointsPtr>> done) override { done(points); }
    Locations published() const override { return points->sources; }
    void pin(const std::string& /*source*/, Callback<Result<PinnedSource>> /*done*/) override {}

    PointsPtr points;
  };

  SmallStatementsTest() {
    const std::vector<SourceLocation> sources{{"s01", {replica.address()}},
                                              {"s02", {{"", Replica::kOwnUrl}}}};
    office.points = std::make_shared<const Points>(
        Points{std::make_shared<const std::vector<SourceLocation>>(sources),
               std::vector(sources.size(), point_of(*holding.snapshot()))});
  }

  static std::vector<ColumnInfo> columns_of(const SmallStatement& statement) {
    std::vector<ColumnInfo> columns;
    columns.reserve(statement.picks.size());
    for (const Pick& pick : statement.picks) columns.push_back({"c", pick.type()});
    return columns;
  }

  std::optional<SmallAnswer> ask(const SmallStatement& statement) {
    const TokenScope scope;
    const auto begun = small.begin(statement, kMayFirstNs, scope);
    return begun ? must(begun->finish([] { return ok(); })) : std::nullopt;
  }

  // As CSV without its heading.
  std::string run(const SmallStatement& statement) {
    small.admit(statement, columns_of(statement));
    const std::optional<SmallAnswer> answer = ask(statement);
    if (!answer) return "left";
    const auto format = csv_format();
    std::string text;
    format->begin(*answer->columns, text);
    for (const std::string& bytes : answer->batches) {
      Batch batch;
      EXPECT_EQ(decode_batch(bytes, *answer->columns, batch), ok());
      format->add(batch, text);
    }
    format->end({}, text);
    return text.substr(text.find('\n') + 1);
  }
  std::string run(const std::string& text) { return run(read(text).value()); }
  // On a busy machine any statement may be left now and then.
  std::string insist_on(const std::string& text) {
    std::string rows = run(text);
    for (int tries = 1; tries < 200 && rows == "left"; ++tries) rows = run(text);
    return rows;
  }

  Holding holding{chain()};
  Replica replica{holding.snapshot()};
  Office office;
  SmallStatements small{replica.surveys(), office};
};

TEST_F(SmallStatementsTest, ItOrdersGroupsAndLimits) {
  EXPECT_EQ(insist_on("SELECT source, int_value FROM samples WHERE key = 'm,bay=1' "
                      "ORDER BY time DESC, 1 DESC LIMIT 3"),
            "s02,5\ns01,5\ns02,4\n");
  EXPECT_EQ(insist_on("SELECT tags['bay'], count(*), sum(int_value), avg(value) FROM samples "
                      "WHERE measurement = 'm' GROUP BY ALL"),
            "2,2,,\n1,12,30,2.5\n");
  EXPECT_EQ(insist_on("SELECT count(*), max(value) FROM samples WHERE key = 'absent'"), "0,\n");
}

TEST_F(SmallStatementsTest, AnOutlineNeedsAWorkersWordOnItsColumns) {
  const SmallStatement statement = read("SELECT value FROM latest WHERE key = 'long'").value();
  EXPECT_FALSE(ask(statement));
  small.admit(statement, {{"value", SqlType::numeric}});
  EXPECT_FALSE(ask(statement));
  small.admit(statement, {{"value", SqlType::float64}});
  EXPECT_TRUE(ask(statement) || ask(statement));
}

TEST_F(SmallStatementsTest, AnOutlineWhoseAnswersAreLargeIsSeldomTried) {
  const auto text = [](const char* key) {
    return fmt::format("SELECT int_value FROM samples WHERE source = 's01' AND key = '{}'", key);
  };
  for (int turn = 0; turn < 100; ++turn) EXPECT_EQ(run(text("long")), "left");
  EXPECT_LT(replica.pin_count, 20);
  EXPECT_NE(insist_on(text("m,bay=1")), "left");
}

TEST_F(SmallStatementsTest, NoJumbleOfItsWordsHarmsIt) {
  const std::vector<std::string> texts{
      "SELECT time_bucket(INTERVAL 5 MINUTE, time) AS t, key, arg_max(value, time), min(time) FROM "
      "samples WHERE key IN ('m,bay=1', 'm,bay=2') AND time >= now() - INTERVAL '1 day' "
      "GROUP BY t, 2 ORDER BY 2, t DESC LIMIT 9223372036854775807",
      "SELECT time_ns // 7 * 3, max(int_value) FROM samples WHERE (tags['bay'] = '1') AND time_ns "
      "BETWEEN -9223372036854775807 AND 0 GROUP BY ALL",
      "SELECT * FROM trend(1, to_timestamp(60), '1s', hold := 'forever') WHERE measurement = 'm'",
      "SELECT tags, type, age FROM values_at('2024-05-01'::TIMESTAMPTZ) WHERE field = 'v'"};
  std::mt19937 random(1);
  int answered = 0;
  for (int turn = 0; turn < 20'000; ++turn) {
    std::vector<std::string_view> words = sql_tokens(texts[random() % texts.size()]);
    const std::vector<std::string_view> others = sql_tokens(texts[random() % texts.size()]);
    const auto place = words.begin() + random() % words.size();
    *place = others[random() % others.size()];
    if (random() % 4 == 0) words.erase(place);
    if (const auto statement = read(fmt::format("{}", fmt::join(words, " "))))
      answered += run(*statement) != "left" ? 1 : 0;
  }
  EXPECT_GT(answered, 100);
}

}  // namespace
}  // namespace weir::test_query
