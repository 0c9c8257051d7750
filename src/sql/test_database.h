// For tests: a Database over a replica on a loopback port.
#pragma once

#include <gtest/gtest.h>

#include "query/test_replica.h"
#include "sql/engine/database.h"
#include "sql/output/formats.h"

namespace weir::test_query {

// Small whole values, so that sums are exact in any order. One series is long enough for summaries.
inline Chain make_chain() {
  Chain chain(3);
  chain.add_random(60);
  for (int64_t tick = 0; tick < 3; ++tick) {
    test_store::Tick writes{.closes_seal = tick < 2};
    for (int64_t row = tick * 9000; row < tick * 9000 + 9100; ++row) {
      // From 26 October 2024, across the end of summer time.
      const int64_t time_ns = 1'729'900'000'000'000'000 + row * 7'000'000'500;
      writes.writes.push_back(
          real("long,bay=1", time_ns, static_cast<double>(chain.random() % 99)));
    }
    for (int row = 0; row < 300; ++row) {
      const int64_t time_ns = (static_cast<int64_t>(chain.random() % 400) - 200) * 450'000'000'000;
      writes.writes.push_back(whole(fmt::format("old,bay={}", row % 30), time_ns, row));
    }
    chain.add(std::move(writes));
  }
  return chain;
}

// Two sources, which hold the same samples.
class DatabaseTest : public testing::Test {
 protected:
  Result<std::string> try_run(const std::string& statement,
                              std::vector<Parameter> parameters = {}) {
    const auto format = json_format();
    std::string json;
    std::vector<ColumnInfo> columns;
    const auto send = [&](FrameKind kind, std::string_view body) {
      if (kind == FrameKind::head) {
        format->begin(columns = must(tagged::decode<AnswerHead>(body)).columns, json);
        return ok();
      }
      if (kind == FrameKind::pulse) return ok();
      Batch batch;
      WEIR_TRY(decode_batch(body, columns, batch));
      format->add(batch, json);
      after_batch();
      return ok();
    };
    std::vector<SourceLocation> sources{{"s01", addresses},
                                        {"s02", addresses_of_s02.value_or(addresses)}};
    for (size_t more = 0; more < more_sources; ++more) {
      sources.push_back({fmt::format("t{:04}", more), addresses});
    }
    WEIR_ASSIGN(const std::string outcome, database->answer({.statement = statement,
                                                             .parameters = std::move(parameters),
                                                             .time_zone = time_zone,
                                                             .sources = std::move(sources),
                                                             .scope = scope},
                                                            send));
    seen = must(tagged::decode<QueryOutcome>(outcome));
    format->end({}, json);
    json.resize(json.rfind(R"(],"sources":)"));
    return json.substr(json.find(R"("rows":[)") + 8);
  }

  std::string run(const std::string& statement, std::vector<Parameter> parameters = {}) {
    const Result<std::string> rows = try_run(statement, std::move(parameters));
    EXPECT_EQ(rows.status(), ok()) << statement;
    return rows.value_or("");
  }

  // Compares with the same statement over a copy of every sample, where nothing can be pushed down.
  void expect_same_as_plain(const std::string& statement) {
    const std::string copy =
        "(SELECT unnest(s) FROM (SELECT unnest(list(s)) AS s FROM read_samples() s))";
    const std::string rows = run("FROM (" + statement + ") ORDER BY ALL");
    const std::string plain =
        run("WITH samples AS " + copy + " FROM (" + statement + ") ORDER BY ALL");
    EXPECT_TRUE(rows == plain) << statement << "\n"
                               << rows.substr(0, 300) << "\n"
                               << plain.substr(0, 300);
  }

  Description describe(const std::string& statement, std::vector<Parameter> declared = {}) {
    return must(
        tagged::decode<Description>(must(database->answer({.verb = WorkerRequest::Verb::describe,
                                                           .statement = statement,
                                                           .parameters = std::move(declared)},
                                                          {}))));
  }

  // Replaces the samples of both sources.
  void hold(std::vector<Write> writes) {
    Chain chain(1);
    chain.add({.writes = std::move(writes)});
    addresses = {other_replica.emplace(other_holding.emplace(chain).snapshot()).address()};
  }

  std::optional<Holding> other_holding;
  std::optional<Replica> other_replica;
  Holding holding{make_chain()};
  Replica replica{holding.snapshot()};
  std::vector<ReplicaAddress> addresses{replica.address()};
  std::optional<std::vector<ReplicaAddress>> addresses_of_s02;
  std::function<void()> after_batch = [] {};
  std::unique_ptr<Database> database =
      must(Database::open({.credentials = {.token = Replica::kSecret},
                           .memory_bytes = 1U << 30,
                           .threads = 4,
                           .time_limit = 10min}));
  std::string time_zone = "UTC";
  size_t more_sources = 0;  // with the samples of the first
  TokenScope scope;
  QueryOutcome seen;
};

}  // namespace weir::test_query
