// Where statements wait for a source that is slow to be pinned, so that they hold no worker.
#pragma once

#include <future>

#include "query/remote/replica_links.h"
#include "query/sources.h"

namespace weir {

// Thread-safe.
class SlowSources {
 public:
  explicit SlowSources(Credentials credentials) : links_(std::move(credentials)) {}

  // Those that have been awaited, and not pinned by that.
  std::set<std::string> names();
  // Tries to pin it, for as long as a worker would. Callers share a try.
  Status await(const SourceLocation& location);

 private:
  ReplicaLinks links_;
  std::mutex mutex_;
  std::map<std::string, std::shared_future<Status>> tries_;  // not valid between two tries
};

}  // namespace weir
