// A SELECT that is ready to run, perhaps many times and with other literals.
#pragma once

#include <duckdb/main/prepared_statement_data.hpp>

#include "sql/engine/serial_run.h"
#include "sql/pushdown/lifting.h"
#include "sql/pushdown/window_streams.h"
#include "sql/tables/tables.h"

namespace weir {

class TimeGroups;

using Bindings = duckdb::case_insensitive_map_t<duckdb::BoundParameterData>;

// It belongs to one connection. Its methods run in the statement's transaction, and may throw.
class SelectPlan {
 public:
  SelectPlan(duckdb::ClientContext& context, duckdb::unique_ptr<duckdb::SQLStatement> select,
             const Bindings& bindings, const Outline& outline);

  // Whether it is right for a later statement, if that fits.
  bool is_reusable() const;
  bool fits(const Outline& outline) const;

  // Gives the plan these literals. False if they need a plan of their own.
  bool bind(duckdb::ClientContext& context, const Outline& outline);
  // Pins what it reads, if that is one scan. True if more threads than one may help.
  bool open(duckdb::ClientContext& context);
  // After an `open` that gave false. Null if the plan needs DuckDB's executor.
  SerialRun* start_serially(duckdb::ClientContext& context);
  const duckdb::PreparedStatementData& prepared() const { return *prepared_; }
  duckdb::unique_ptr<duckdb::PendingQueryResult> start(duckdb::ClientContext& context,
                                                       const std::string& text);
  // After each `bind`. Frees the literals, and what the run has left in the operators.
  void rest();
  // Also frees what would make the next run quicker.
  void cool_down() { serial_run_.reset(); }

 private:
  void trace_chain();
  void prepare_to_skip_sort();
  void prepare_to_stream_groups();
  // In the place of that step of `chain_`, for DuckDB's executor.
  void put_at(size_t index, duckdb::PhysicalOperator& step);
  void skip_sort(bool skip);

  std::string key_;
  std::vector<std::pair<size_t, std::string>> fixed_;  // the slots that must have this text
  Lifting lifting_;
  duckdb::shared_ptr<duckdb::PreparedStatementData> prepared_;
  bool reusable_ = false;
  size_t runs_ = 0;

  // From the root to the source. Empty if the plan branches.
  std::vector<duckdb::PhysicalOperator*> chain_;
  duckdb::PhysicalTableScan* scan_ = nullptr;  // the source, if it is one of Weir's tables
  std::optional<Filters> planned_filters_;     // the scan's, without the lifted conditions
  // A sort by the scan's times, and what stands in for it while the scan has one series.
  size_t groups_index_ = 0;
  TimeGroups* time_groups_ = nullptr;
  size_t sort_index_ = 0;
  duckdb::PhysicalOperator* instead_of_sort_ = nullptr;
  bool skips_sort_ = false;
  std::unique_ptr<WindowStreams> window_streams_;
  bool can_run_serially_ = false;
  std::unique_ptr<SerialRun> serial_run_;
};

}  // namespace weir
