// A window whose partitions are each one series, ordered by time. A scan gives its rows in just
// that order, so this computes the window as they pass. DuckDB would first hold and sort them all.
#pragma once

#include <duckdb/execution/expression_executor.hpp>
#include <duckdb/execution/operator/aggregate/physical_window.hpp>

#include "sql/pushdown/stand_in.h"
#include "sql/pushdown/window_calls.h"

namespace weir {

// Hashes the partition keys of rows. Rows of one partition always get the same hash.
class PartitionHasher {
 public:
  PartitionHasher(duckdb::ClientContext& context,
                  const duckdb::vector<duckdb::unique_ptr<duckdb::Expression>>& keys);

  // A constant or flat vector, valid until the next call.
  duckdb::Vector& hash(duckdb::DataChunk& rows);

 private:
  duckdb::ExpressionExecutor executor_;
  duckdb::DataChunk keys_;
  duckdb::DataChunk hashes_;
};

// Each thread must get whole series, in order of time, and no two series may have the same hash.
class SeriesWindow final : public StandIn {
 public:
  // `reaches` has one for each of the window's calls.
  SeriesWindow(duckdb::PhysicalPlan& plan, duckdb::PhysicalWindow& replaced,
               std::vector<WindowReach> reaches);

  duckdb::unique_ptr<duckdb::OperatorState> GetOperatorState(
      duckdb::ExecutionContext& context) const override;

 private:
  const duckdb::PhysicalWindow& replaced_;
  std::vector<WindowReach> reaches_;
};

}  // namespace weir
