// Finds the windows of a plan that can run as a SeriesWindow. That depends on the series which a
// run selects: `PARTITION BY key` is one series for each partition only if no two of them share a
// key. So the plan keeps DuckDB's windows, and each run chooses.
#pragma once

#include <span>

#include "sql/tables/scan_use.h"

namespace weir {

class WindowStreams {
 public:
  // `chain` leads from the root of `plan` to a scan. Null if none of its windows could stream.
  static std::unique_ptr<WindowStreams> find(duckdb::PhysicalPlan& plan,
                                             std::span<duckdb::PhysicalOperator* const> chain);

  // Links the plan's steps for a run that has selected these series.
  void choose(duckdb::ClientContext& context, std::span<const SelectedSeries> selected);

 private:
  struct Step {
    duckdb::PhysicalOperator* planned = nullptr;
    duckdb::PhysicalOperator* stream = nullptr;  // if it is a window that may stream
    duckdb::vector<ExpressionPtr> partitions;    // then over the table's NameColumns
  };

  explicit WindowStreams(duckdb::PhysicalPlan& plan) : plan_(plan) {}

  duckdb::PhysicalPlan& plan_;
  std::vector<Step> steps_;  // from the scan up
};

}  // namespace weir
