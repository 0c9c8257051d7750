// Sessions whose statements run in a pool of workers, unless they are small.
#pragma once

#include "sql/server/worker_pool.h"
#include "sql/small/small_statements.h"

namespace weir {

class AccessLog;

// The time zones that a worker has accepted. Thread-safe.
class KnownZones {
 public:
  bool contains(const std::string& name);
  void add(const std::string& name);

 private:
  std::mutex mutex_;
  std::set<std::string> names_;
};

// What the sessions of a node share.
struct SessionCommons {
  SessionCommons(Sources& own_sources, Surveys& own_surveys, AccessLog& access_log,
                 const WorkerSetup& setup, size_t workers);

  Sources& sources;
  Surveys& surveys;
  AccessLog& log;
  WorkerPool pool;
  SmallStatements small;
  KnownZones zones;
  CommonAllowance memory;
};

// `commons` must outlive the session.
std::unique_ptr<Session> open_pooled_session(SessionCommons& commons, Caller caller);

}  // namespace weir
