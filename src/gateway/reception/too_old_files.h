// Keeps the files of plants up to release 0.3, which this release refuses, and raises the alarm.
// Nothing takes them in again unless an operator moves them (docs/operate/runbook.md).
#pragma once

#include "gateway/reception/parked_files.h"

namespace weir::gateway {

// Gives a genuine head the rejection `too_old` if its file is of such a release.
void refuse_if_too_old(FileHead& head);

class TooOldFiles {
 public:
  TooOldFiles(Environment environment, std::string folder, uint64_t bytes_max);

  void keep(const Upload& upload);
  std::vector<Alarm> alarms() const;

 private:
  Environment environment_;
  ParkedFiles::Options options_;
  std::optional<ParkedFiles> files_;          // from the first file on
  std::map<std::string, Duration> heard_at_;  // by source
};

}  // namespace weir::gateway
