#include "sql/server/slow_sources.h"

#include "query/remote/remote_snapshot.h"

namespace weir {

std::set<std::string> SlowSources::names() {
  std::set<std::string> names;
  const std::scoped_lock lock(mutex_);
  for (const auto& [source, under_way] : tries_) names.insert(source);
  return names;
}

Status SlowSources::await(const SourceLocation& location) {
  std::unique_lock lock(mutex_);
  if (const std::shared_future<Status> under_way = tries_[location.source]; under_way.valid()) {
    lock.unlock();
    return under_way.get();
  }
  std::promise<Status> outcome;
  tries_[location.source] = outcome.get_future();
  lock.unlock();
  Status pinned =
      RemoteSnapshot::pin(links_, location, {.source = location.source, .lease = 1min}).status();
  lock.lock();
  tries_[location.source] = {};
  if (pinned.ok()) tries_.erase(location.source);
  outcome.set_value(pinned);
  return pinned;
}

}  // namespace weir
