// Finds the freezes of a fast meter that are too short to outlast thinning (meter_history.h).
//
// Such a hitch is a standstill of a few minutes at most, whose next rise makes up for it:
//
//     10 11 9 10 0 0 0 41 10 9
//
// It is judged by the eight changes on each side. A poll that often comes just before the register
// is refreshed looks the same, and so may a machine that starts with a burst. So a hitch that the
// meter has had all this week and the last is let pass, unless it breaks even work for over a
// minute and is made up for exactly.
#pragma once

#include <deque>
#include <vector>

#include "query/meter_catch_up.h"
#include "query/meter_history.h"

namespace weir {

class HitchFinder {
 public:
  explicit HitchFinder(Amount modulus) : modulus_(modulus) {}

  // Readings must come in time order.
  void note(const Reading& reading);
  // In time order. Call it once, after the last reading.
  std::vector<Hitch> finish();

 private:
  // The register kept one value for a time, and then took another.
  struct Change {
    Hitch still;
    uint64_t repeats = 0;
    double step_ns = 0;  // from the last of those readings to the next
    double rise = -1;    // negative if it fell, or has not moved yet

    double gap_ns() const;
  };
  struct Suspect {
    Hitch hitch;
    bool may_be_habit = false;
  };

  void judge_next();
  CatchUp catch_up_after(size_t at, double hidden_ns) const;
  void note_rest(const Hitch& still);
  bool is_used_to(const Hitch& still) const;
  void end_week();

  const Amount modulus_;
  std::optional<Reading> last_;
  Change open_;
  std::deque<Change> changes_;  // a few that were judged, and then the others
  size_t judged_ = 0;

  int64_t week_ = INT64_MIN;
  double seen_ns_ = 0;  // in that week
  std::vector<Suspect> suspects_;
  double seen_before_ns_ = 0;              // in the week before
  std::vector<double> lengths_before_ns_;  // of its suspects that may be a habit
  std::vector<Hitch> rests_;               // the longest of that week and the one before
  std::vector<Hitch> hitches_;
};

}  // namespace weir
