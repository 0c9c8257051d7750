// Polls the folder that a diode writes to, passes Weir's files on, and removes those.
//
// When many files are found at once they are a backlog, which is worked off at the replicas' pace
// while files that come later go first. Each chain has a backlog of its own, so that one whose
// replicas take nothing holds up no other.
#pragma once

#include <deque>

#include "gateway/reception/landing_scanner.h"
#include "gateway/upload.h"

namespace weir::gateway {

class Landing {
 public:
  // `take` is as Reception::take.
  Landing(Environment environment, LandingOptions options, std::function<void(Offer)> take);
  void start() { poll(); }

  uint64_t waiting_files() const;
  std::vector<Alarm> alarms(std::string_view section) const;

 private:
  struct Queue {
    Pace pace = Pace::patient;
    std::deque<LandedFile> files;
    size_t taking = 0;
  };

  void poll();
  void enqueue(LandingScanner::Scan scan);
  void add_to_backlog(LandedFile landed);
  void pump();
  void pump(Queue& queue, size_t taking_max);
  void take(Queue& queue, const LandedFile& landed);
  void finish(const LandedFile& landed, const Result<Receipt>& receipt);
  void remove(const std::string& name);
  void tell_scanner(absl::AnyInvocable<void(LandingScanner&)> news);

  Environment environment_;
  LandingOptions options_;
  std::function<void(Offer)> take_;
  std::shared_ptr<LandingScanner> scanner_;  // used on its lane alone
  Queue fresh_{Pace::live};
  std::map<std::string, Queue> backlogs_;  // by the source that the files claim
  size_t taking_ = 0;                      // of all queues
  Status error_;                           // of the last scan
};

}  // namespace weir::gateway
