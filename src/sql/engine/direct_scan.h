// Reads a scan on the caller's thread, for a plan that only picks some of its columns. Setting up
// DuckDB's pipelines and tasks would cost a small statement more than its rows do.
#pragma once

#include <duckdb.hpp>
#include <duckdb/execution/execution_context.hpp>
#include <duckdb/execution/operator/scan/physical_table_scan.hpp>
#include <duckdb/parallel/thread_context.hpp>

namespace weir {

// Throws, as DuckDB does. The plan must outlive it.
class DirectScan {
 public:
  // `picks` are indexes into the scan's output.
  DirectScan(duckdb::ClientContext& context, const duckdb::PhysicalTableScan& scan,
             duckdb::vector<duckdb::column_t> picks);

  // Empty at the end. Valid until the next call.
  duckdb::unique_ptr<duckdb::DataChunk> fetch();

 private:
  const duckdb::PhysicalTableScan& scan_;
  duckdb::vector<duckdb::column_t> picks_;
  duckdb::ThreadContext thread_;
  duckdb::ExecutionContext execution_;
  duckdb::unique_ptr<duckdb::GlobalTableFunctionState> global_;
  duckdb::unique_ptr<duckdb::LocalTableFunctionState> local_;
  duckdb::DataChunk scanned_;
};

}  // namespace weir
