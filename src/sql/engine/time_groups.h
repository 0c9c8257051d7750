// GROUP BY time, as in a pivot, over a scan that is cut by time. Each group then lies in one part,
// so a thread gives out a part's groups as it begins the next. DuckDB's hash table would hold all.
#pragma once

#include <duckdb.hpp>
#include <duckdb/execution/operator/aggregate/physical_hash_aggregate.hpp>
#include <optional>

#include "sql/pushdown/stand_in.h"

namespace weir {

class TimeGroups final : public StandIn {
 public:
  // The input's column by which `step` groups, if it is an aggregate that this could stand for.
  static std::optional<size_t> group_column(const duckdb::PhysicalOperator& step);

  // That column must be the scan's time or time_ns, and only projections may lie between the two.
  TimeGroups(duckdb::PhysicalPlan& plan, duckdb::PhysicalHashAggregate& replaced);

  // Of the next run's scan, as in ScanExtent.
  void set_cuts(std::vector<int64_t> cuts_ns);

  duckdb::unique_ptr<duckdb::OperatorState> GetOperatorState(
      duckdb::ExecutionContext& context) const override;

 private:
  const duckdb::PhysicalHashAggregate& replaced_;
  std::vector<int64_t> cuts_;  // in the column's unit
};

}  // namespace weir
