// Polls the folder that a diode writes to, passes Weir's files to the intake, and removes those.
//
// A file that is shorter than its head says may still be growing, and waits until it has stopped.
// When many files are found at once they are a backlog, which is worked off at the replicas' pace
// while files that come later go first. Names only order the work; they decide nothing.
#pragma once

#include <deque>
#include <map>

#include "office/cluster/options.h"
#include "office/intake/intake.h"

namespace weir::office {

class Landing {
 public:
  // As Intake::take.
  using Take = std::function<void(FileBytes, Intake::Pace, Callback<Result<Receipt>>, Task)>;

  Landing(Environment environment, LandingOptions options, Take take);
  void start() { poll(); }

  uint64_t waiting_files() const { return fresh_.files.size() + backlog_.files.size(); }
  std::vector<Alarm> alarms() const;

 private:
  class Scanner;
  struct Scan;
  struct Queue {
    Intake::Pace pace;
    std::deque<std::string> files;
    size_t taking = 0;
  };

  void poll();
  void enqueue(Scan scan);
  void pump(Queue& queue);
  void take(Queue& queue, const std::string& name);
  void finish(const std::string& name, bool remove);

  Environment environment_;
  LandingOptions options_;
  Take take_;
  std::shared_ptr<Scanner> scanner_;  // used on its lane alone
  Queue fresh_{Intake::Pace::live};
  Queue backlog_{Intake::Pace::patient};
  Status error_;  // of the last scan
};

}  // namespace weir::office
