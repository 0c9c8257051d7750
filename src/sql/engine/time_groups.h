// GROUP BY time, as in a pivot, over a scan that is cut by time. Each group then lies in one part,
// so a thread gives out a part's groups as it begins the next. DuckDB's hash table would hold all.
#pragma once

#include <duckdb.hpp>
#include <duckdb/execution/operator/aggregate/physical_hash_aggregate.hpp>
#include <optional>

namespace weir {

class TimeGroups final : public duckdb::PhysicalOperator {
 public:
  // The input's column by which `step` groups, if it is an aggregate that this could stand for.
  static std::optional<size_t> group_column(const duckdb::PhysicalOperator& step);

  // That column must be the scan's time or time_ns, and only projections may lie between the two.
  TimeGroups(duckdb::PhysicalPlan& plan, duckdb::PhysicalHashAggregate& replaced);

  // Of the next run's scan, as in ScanExtent.
  void set_cuts(std::vector<int64_t> cuts_ns);

  duckdb::unique_ptr<duckdb::OperatorState> GetOperatorState(
      duckdb::ExecutionContext& context) const override;
  duckdb::OperatorResultType Execute(duckdb::ExecutionContext& context, duckdb::DataChunk& input,
                                     duckdb::DataChunk& output, duckdb::GlobalOperatorState& shared,
                                     duckdb::OperatorState& state) const override;
  duckdb::OperatorFinalizeResultType FinalExecute(duckdb::ExecutionContext& context,
                                                  duckdb::DataChunk& output,
                                                  duckdb::GlobalOperatorState& shared,
                                                  duckdb::OperatorState& state) const override;
  bool ParallelOperator() const override { return true; }
  bool RequiresFinalExecute() const override { return true; }
  // It gives rows later than it takes them, so the answer must not be ordered by the scan's parts:
  // that would wait for ever. DuckDB asks only sources, and this changes nothing else.
  bool IsSource() const override { return true; }
  duckdb::OrderPreservationType SourceOrder() const override {
    return duckdb::OrderPreservationType::NO_ORDER;
  }

 private:
  const duckdb::PhysicalHashAggregate& replaced_;
  std::vector<int64_t> cuts_;  // in the column's unit
};

}  // namespace weir
