// An operator that takes the place of one of DuckDB's for a run, and works as the rows pass where
// that one would hold them all.
#pragma once

#include <duckdb.hpp>
#include <duckdb/execution/physical_operator.hpp>

namespace weir {

class StandIn : public duckdb::PhysicalOperator {
 public:
  // One thread's work, which `GetOperatorState` gives.
  struct Work : duckdb::OperatorState {
    // True if it must be called with the same input once more.
    virtual bool pass(duckdb::DataChunk& input, duckdb::DataChunk& output) = 0;
    // After the last input. True if it must be called once more.
    virtual bool finish(duckdb::DataChunk& output) = 0;
  };

  StandIn(duckdb::PhysicalPlan& plan, duckdb::PhysicalOperator& replaced)
      : PhysicalOperator(plan, duckdb::PhysicalOperatorType::EXTENSION, replaced.types,
                         replaced.estimated_cardinality) {
    children.push_back(replaced.children[0]);
  }

  duckdb::OperatorResultType Execute(duckdb::ExecutionContext& /*context*/,
                                     duckdb::DataChunk& input, duckdb::DataChunk& output,
                                     duckdb::GlobalOperatorState& /*shared*/,
                                     duckdb::OperatorState& state) const final {
    using enum duckdb::OperatorResultType;
    return input.size() > 0 && state.Cast<Work>().pass(input, output) ? HAVE_MORE_OUTPUT
                                                                      : NEED_MORE_INPUT;
  }
  duckdb::OperatorFinalizeResultType FinalExecute(duckdb::ExecutionContext& /*context*/,
                                                  duckdb::DataChunk& output,
                                                  duckdb::GlobalOperatorState& /*shared*/,
                                                  duckdb::OperatorState& state) const final {
    using enum duckdb::OperatorFinalizeResultType;
    return state.Cast<Work>().finish(output) ? HAVE_MORE_OUTPUT : FINISHED;
  }
  bool ParallelOperator() const final { return true; }
  bool RequiresFinalExecute() const final { return true; }
  // It gives rows later than it takes them, so the answer must not be ordered by the scan's parts:
  // that would wait for ever. DuckDB asks only sources, and this changes nothing else.
  bool IsSource() const final { return true; }
  duckdb::OrderPreservationType SourceOrder() const final {
    return duckdb::OrderPreservationType::NO_ORDER;
  }
};

}  // namespace weir
