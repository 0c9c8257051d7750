#include "query/meter_timetable.h"

namespace weir {
namespace {

// Over two days in seven, so that weekends do not make every hour one of rest.
constexpr double kDaysShareMin = 1.0 / 3;
constexpr double kWeeksShareMin = 0.5;
// There are few other weeks, so a shorter standstill may match them by chance.
constexpr double kWeeklyMinNs = Duration(20h).count();

}  // namespace

template <class Visit>
void Timetable::spread(int64_t from_ns, int64_t to_ns, size_t slots, Visit visit) {
  const auto cycle_ns = static_cast<int64_t>(slots) * kSlotNs;
  const int64_t start_ns = (from_ns % cycle_ns + cycle_ns) % cycle_ns;
  const uint64_t length_ns = static_cast<uint64_t>(to_ns) - from_ns;
  const uint64_t cycles = length_ns / cycle_ns;
  const int64_t end_ns = start_ns + static_cast<int64_t>(length_ns % cycle_ns);
  const auto overlap_ns = [&](int64_t slot) {
    return std::max<int64_t>(
        std::min(end_ns, (slot + 1) * kSlotNs) - std::max(start_ns, slot * kSlotNs), 0);
  };
  const int64_t first = start_ns / kSlotNs;
  const auto count = static_cast<int64_t>(slots);
  for (int64_t slot = first; slot < first + count && (cycles > 0 || slot * kSlotNs < end_ns);
       ++slot) {
    visit(slot < count ? slot : slot - count,
          static_cast<double>(cycles * kSlotNs + overlap_ns(slot) + overlap_ns(slot + count)));
  }
}

void Timetable::note(int64_t from_ns, int64_t to_ns, bool stands) {
  spread(from_ns, to_ns, kSlots, [&](size_t index, double length_ns) {
    for (Slot* slot : {&all_, &week_[index], &day_[index % kDaySlots]}) {
      slot->seen_ns += length_ns;
      slot->still_ns += stands ? length_ns : 0;
    }
  });
}

double Timetable::working_ns(int64_t from_ns, int64_t to_ns) const {
  std::array<double, kDaySlots> own_ns{};
  spread(from_ns, to_ns, kDaySlots,
         [&](size_t index, double length_ns) { own_ns[index] = length_ns; });
  const auto rests = [](const Slot& slot, double own_ns, double share) {
    return slot.still_ns - own_ns > share * (slot.seen_ns - own_ns) + 1;
  };
  const bool is_long = static_cast<double>(to_ns) - static_cast<double>(from_ns) >= kWeeklyMinNs;
  double working_ns = 0;
  spread(from_ns, to_ns, kSlots, [&](size_t index, double length_ns) {
    if (rests(day_[index % kDaySlots], own_ns[index % kDaySlots], kDaysShareMin)) return;
    if (is_long && rests(week_[index], length_ns, kWeeksShareMin)) return;
    working_ns += length_ns;
  });
  return working_ns;
}

}  // namespace weir
