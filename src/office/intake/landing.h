// Polls the folder that a diode writes to, passes Weir's files to the intake, and removes those.
//
// When many files are found at once they are a backlog, which is worked off at the replicas' pace
// while files that come later go first. Each chain has a backlog of its own, so that one whose
// replicas take nothing holds up no other.
#pragma once

#include <deque>

#include "office/intake/intake.h"
#include "office/intake/landing_scanner.h"

namespace weir::office {

class Landing {
 public:
  // `take` is as Intake::take.
  Landing(Environment environment, LandingOptions options, std::function<void(Intake::Offer)> take);
  void start() { poll(); }

  uint64_t waiting_files() const;
  std::vector<Alarm> alarms() const;

 private:
  struct Queue {
    Intake::Pace pace = Intake::Pace::patient;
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
  std::function<void(Intake::Offer)> take_;
  std::shared_ptr<LandingScanner> scanner_;  // used on its lane alone
  Queue fresh_{Intake::Pace::live};
  std::map<std::string, Queue> backlogs_;  // by the source that the files claim
  size_t taking_ = 0;                      // of all queues
  Status error_;                           // of the last scan
};

}  // namespace weir::office
