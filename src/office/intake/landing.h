// Polls the folder that a diode writes to, passes Weir's files to the intake, and removes those.
//
// When many files are found at once they are a backlog, which is worked off at the replicas' pace
// while files that come later go first.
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

  uint64_t waiting_files() const { return fresh_.files.size() + backlog_.files.size(); }
  std::vector<Alarm> alarms() const;

 private:
  struct Queue {
    Intake::Pace pace;
    std::deque<LandedFile> files;
    size_t taking = 0;
  };

  void poll();
  void enqueue(LandingScanner::Scan scan);
  void pump(Queue& queue);
  void take(Queue& queue, const LandedFile& landed);
  void finish(const LandedFile& landed, const Result<Receipt>& receipt);
  void remove(const std::string& name);
  void tell_scanner(absl::AnyInvocable<void(LandingScanner&)> news);

  Environment environment_;
  LandingOptions options_;
  std::function<void(Intake::Offer)> take_;
  std::shared_ptr<LandingScanner> scanner_;  // used on its lane alone
  Queue fresh_{Intake::Pace::live};
  Queue backlog_{Intake::Pace::patient};
  Status error_;  // of the last scan
};

}  // namespace weir::office
