// Runs a statement on a node over HTTP, and gives its answer as typed batches.
#pragma once

#include "sql/protocol/worker_protocol.h"

namespace weir {

struct RemoteStatement {
  std::string url;  // of a node
  Credentials credentials;
  std::string text;
  std::vector<std::string> parameters;
  std::string time_zone;  // empty for UTC

  std::function<Status(const std::vector<ColumnInfo>&)> on_columns;
  std::function<Status(const Batch&)> on_batch;
};

// After an error, the batches so far are not the whole answer.
Result<QueryOutcome> run_remote(const RemoteStatement& statement);

}  // namespace weir
