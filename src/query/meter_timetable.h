// At which times of the day and of the week a meter usually stands still.
#pragma once

#include <array>

#include "query/meter_history.h"

namespace weir {

class Timetable {
 public:
  // The register was seen to move, or to stand still, all through this time.
  void note(int64_t from_ns, int64_t to_ns, bool stands);

  // For a standstill that has been noted: how much of it falls at times at which the meter was at
  // work on most other days. For one of about a day or more, also in most other weeks.
  double working_ns(int64_t from_ns, int64_t to_ns) const;
  bool mostly_works() const { return 2 * all_.still_ns < all_.seen_ns; }

 private:
  static constexpr int64_t kSlotNs = Duration(15min).count();
  static constexpr size_t kSlots = kWeekNs / kSlotNs;
  static constexpr size_t kDaySlots = kSlots / 7;

  struct Slot {
    double seen_ns = 0;
    double still_ns = 0;
  };

  // Visits each slot that the time touches, with the time that falls in it.
  template <class Visit>
  static void spread(int64_t from_ns, int64_t to_ns, size_t slots, Visit visit);

  Slot all_;
  std::array<Slot, kSlots> week_{};
  std::array<Slot, kDaySlots> day_{};
};

}  // namespace weir
