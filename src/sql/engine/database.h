// DuckDB with Weir's tables, locked down. It runs in a worker process, one request at a time.
#pragma once

#include "query/remote/frames.h"
#include "sql/protocol/worker_protocol.h"

namespace weir {

class Database {
 public:
  using Send = std::function<Status(FrameKind, std::string_view body)>;

  static Result<std::unique_ptr<Database>> open(const WorkerSetup& setup);
  ~Database();

  // Sends all frames but the last, and returns that one's body. An error is `kInternal` if it may
  // have left DuckDB unusable, so that the worker must get no further request.
  Result<std::string> answer(const WorkerRequest& request, const Send& send);

  // From any thread: has the statement under way end soon, with an error. One that is only
  // beginning may miss this, so repeat it. It must not overlap the start of the next `answer`.
  void abandon();

  // The work that need not delay an answer: releases its snapshots and its memory. False if an
  // internal error has left DuckDB unusable.
  bool tidy();

  size_t plans_made() const;

 private:
  struct State;
  explicit Database(std::unique_ptr<State> state);
  std::unique_ptr<State> state_;
};

}  // namespace weir
