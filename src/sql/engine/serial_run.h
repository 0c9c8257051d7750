// Pulls rows through a chain of DuckDB's operators, on the caller's thread. DuckDB's executor would
// first build pipelines, events and tasks, which costs a small statement more than its rows do.
#pragma once

#include <duckdb.hpp>
#include <duckdb/execution/executor.hpp>
#include <duckdb/parallel/thread_context.hpp>
#include <span>

namespace weir {

// From the root to the source. Each operator but the last has one child.
using OperatorChain = std::span<duckdb::PhysicalOperator* const>;

// Throws, as DuckDB does. The operators and the context must outlive it. It may run many times, and
// then keeps its buffers and its prepared expressions.
class SerialRun {
 public:
  // Whether no operator needs the executor, as those that start tasks of their own do.
  static bool can_run(OperatorChain chain);

  explicit SerialRun(duckdb::ClientContext& context);
  ~SerialRun();

  // A later chain must be as long as the first, and have the same types.
  void start(OperatorChain chain);
  // Empty at the end. Valid until the next call.
  duckdb::DataChunk& fetch() { return pull(0); }
  // Frees the rows and the scan.
  void rest();

 private:
  struct Stage;

  // The next rows of the operator at this index of the chain.
  duckdb::DataChunk& pull(size_t index);
  void transform(size_t index);
  void produce(size_t index);
  void fill_sink(size_t index);

  duckdb::ThreadContext thread_;
  duckdb::ExecutionContext execution_;
  duckdb::InterruptState interrupt_;
  duckdb::Executor unused_executor_;  // only to call Finalize with
  std::vector<Stage> stages_;
};

}  // namespace weir
