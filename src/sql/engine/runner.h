// Runs statements on one DuckDB connection, and keeps their plans for others with the same outline.
#pragma once

#include <list>
#include <random>

#include "sql/engine/select_plan.h"

namespace weir {

// `start` and `fetch` throw, as DuckDB does.
class Runner {
 public:
  Runner(duckdb::DuckDB& database, size_t threads) : connection_(database), threads_(threads) {}

  duckdb::ClientContext& context() const { return *connection_.context; }

  std::vector<ColumnInfo> start(const WorkerRequest& request);
  // Null at the end. Valid until the next call.
  duckdb::DataChunk* fetch();
  // Ends the statement, however far it came.
  void finish();

  size_t plans_made() const { return plans_made_; }

 private:
  // Puts a plan for the request at the front. False leaves it to DuckDB, and so its errors too.
  bool choose_plan(const WorkerRequest& request);
  void use_threads(bool all);
  void end_transaction();
  duckdb::DataChunk* fetch_result();

  duckdb::Connection connection_;
  const size_t threads_;
  bool alone_ = false;           // no thread but the caller's works
  std::list<SelectPlan> plans_;  // the last used first
  size_t plans_made_ = 0;
  bool has_plan_ = false;
  bool keep_plan_ = false;
  duckdb::unique_ptr<duckdb::QueryResult> result_;
  duckdb::unique_ptr<duckdb::DataChunk> fetched_;  // from that
  SerialRun* serial_run_ = nullptr;                // instead of `result_`
  Duration started_at_{};
  bool complete_ = false;
  std::mt19937_64 seeds_{std::random_device()()};
};

}  // namespace weir
