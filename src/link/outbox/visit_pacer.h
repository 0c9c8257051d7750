// Paces a diode for which files wait a second or more, since it polls or wants them to be of some
// age. A queue shows too late there to steer by. But how fast it takes the files that it has found
// says what it can carry, and whether their number or their bytes limit it.
#pragma once

#include "link/outbox/pick_up_meter.h"

namespace weir {

class VisitPacer {
 public:
  // The rate holds until the diode shows its own.
  explicit VisitPacer(double bytes_per_s);

  void observe(const PickUpMeter::Sighting& sighting);

  double bytes_per_s() const;
  // The least time between files of up to `file_bytes_max`. Zero unless each file costs time.
  Duration spacing(Duration pick_up, double file_bytes_max) const;

 private:
  void measure(const FilePace& pace);

  std::optional<FilePace> best_;  // since the diode was last found to have become slower
  double bytes_per_s_;
  FilePace small_;  // of files that took longer than their bytes explain, if there were any
  double growth_;   // of the rate, in the last round
};

}  // namespace weir
