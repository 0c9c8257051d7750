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
  std::function<bool()> cancelled;  // as in HttpCall
};

// After an error, the batches so far are not the whole answer.
Result<QueryOutcome> run_remote(const RemoteStatement& statement);
// The same with a client's own credentials, and on a connection that it has kept.
Result<QueryOutcome> run_remote(const RemoteStatement& statement, HttpClient& client);

}  // namespace weir
