// Asks every source for the few series of a small statement. The statements that wait on one node
// share one exchange with each other node (journal/many-sources.md).
//
// A survey serves only those that were waiting before it began, so each gets what pins of its own
// could have given.
#pragma once

#include <condition_variable>

#include "query/remote/replica_links.h"

namespace weir {

// Thread-safe.
class Surveys {
 public:
  explicit Surveys(ReplicaLinks& links) : links_(links) {}

  // Blocks, and may conduct the survey for the others too.
  SurveyAnswer join(const PinRequest& statement, const Locations& sources);

 private:
  struct Round;

  void conduct(Round& round);

  ReplicaLinks& links_;
  std::mutex mutex_;
  std::shared_ptr<Round> gathering_;
  int under_way_ = 0;
  std::condition_variable way_is_free_;
};

}  // namespace weir
