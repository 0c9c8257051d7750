// Finds the standstills of a fast meter that are too brief to outlast thinning (meter_history.h).
//
// A register that is polled more often than it changes repeats every value. Such a brief repeat is
// no standstill if it lasts as long as the meter's values usually do, or ends with its least rise:
//
//     refreshed seldom   rises  0 0 31 0 0 45 0 0 29
//     a coarse digit     rises  1 0 1 0 0 0 1 1 0 1
//     a hitch            rises  10 11 9 10 0 0 0 41 10
#pragma once

#include <array>

#include "query/billing/meter_history.h"

namespace weir {

class HitchFinder {
 public:
  static constexpr size_t kChanges = 8;  // that tell what is usual

  // It adds to `hitches`, in time order. Both must outlive it.
  HitchFinder(const MeterRules& rules, std::vector<Stop>& hitches)
      : rules_(rules), hitches_(hitches) {}

  // Readings must come in time order.
  void note(Amount value, int64_t time_ns);
  // Call it once, after the last reading.
  void finish();

 private:
  struct Change {
    double rise = 0;  // zero for a fall
    double gap_ns = 0;
  };

  void judge(const Change& ending);
  bool is_usual(const Change& ending) const;

  const MeterRules& rules_;
  std::vector<Stop>& hitches_;
  std::optional<Stop> run_;                 // of the newest value
  int64_t moved_ns_ = INT64_MIN;            // of the last reading before that
  std::array<Change, kChanges> changes_{};  // a ring
  size_t count_ = 0;
  // While the last hitch may be catching up:
  size_t lagging_ = 0;  // readings that it may still take
  double load_max_ = 0;
};

}  // namespace weir
