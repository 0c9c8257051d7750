// Energy for each interval. Every rise between two readings is booked exactly once, in the interval
// of the later one, so intervals add up.
#include "query/billing/energy.h"

#include "base/wall.h"
#include "query/billing/meter_weeks.h"

namespace weir {
namespace {

// With only these, an interval's energy is still exactly its own.
constexpr uint32_t kHandled = kRollover | kStray | kBadQuality | kFiller | kAmended;
// With one of these, an interval has no energy.
constexpr uint32_t kUnknown =
    kMissing | kRiseUnknown | kStuck | kUnknownQuality | kConflict | kRenamed;

// Edge i of the period, and the interval that ends there. Slot 0 takes all that came before.
struct Slot {
  Amount energy = 0;
  const Reading* last = nullptr;  // of those booked here
  uint64_t readings = 0;
  uint32_t flags = 0;
};

class Ledger {
 public:
  Ledger(const Metering& metering, const MeterRules& rules)
      : metering_(metering), rules_(rules), edges_(metering.edges_ns) {}

  void book(const MeterHistory& history, const MeterNotes& notes) {
    slots_.assign(edges_.size() + 1, {});
    for (size_t index = 0; index < slots_.size(); ++index) {
      slots_[index].flags = history.left_out[index];
    }
    const Reading* last = nullptr;
    size_t by_time = 0;
    for (const Reading& reading : history.readings) {
      while (by_time < edges_.size() && reading.time_ns > edges_[by_time]) ++by_time;
      if ((reading.flags & kStray) != 0) {
        slots_[by_time].flags |= reading.flags;
        continue;
      }
      const bool closes = by_time > 0 && is_nearest_after(edges_[by_time - 1], last, reading);
      Slot& slot = slots_[closes ? by_time - 1 : by_time];
      if (last != nullptr) {
        slot.energy += rise_between(*last, reading, rules_.modulus);
        slot.flags |= reading.flags;
      }
      slot.readings += reading.count;
      slot.last = last = &reading;
    }
    flag_by_time(history, notes);
  }

  Status emit(SeriesId series, PageBuilder& out) const {
    const Reading* start = slots_[0].last;
    const auto register_of = [](const Reading* reading) {
      return reading != nullptr ? Cell::of(reading->value) : Cell{};
    };
    for (size_t index = 1; index < edges_.size(); ++index) {
      const Slot& slot = slots_[index];
      const Reading* end = slot.last != nullptr ? slot.last : start;
      const uint32_t flags = flags_of(index, start);
      WEIR_TRY(out.begin_row(series, edges_[index - 1]));
      out.end_row({Cell::when((flags & kUnknown) == 0, int64_t(slot.energy)),
                   Cell::of((flags & ~kHandled) == 0), out.text(spell_flags(flags)),
                   Cell::of(slot.readings), register_of(start), register_of(end)});
      start = end;
    }
    return ok();
  }

 private:
  // An interval depends on all from the reading that it starts with to its end.
  void flag_by_time(const MeterHistory& history, const MeterNotes& notes) {
    const Reading* start = slots_[0].last;
    for (size_t index = 1; index < edges_.size(); ++index) {
      int64_t from_ns = add_saturating(edges_[index - 1], -metering_.tolerance_ns);
      if (start != nullptr) from_ns = std::min(from_ns, start->time_ns);
      const int64_t to_ns = add_saturating(edges_[index], metering_.tolerance_ns);
      if (history.conflicts.first_in(from_ns, to_ns)) slots_[index].flags |= kConflict;
      if (notes.hands_on(edges_[index - 1])) slots_[index].flags |= kRenamed;
      slots_[index].flags |= amendment_flags(notes.amendments, from_ns, to_ns);
      if (slots_[index].last != nullptr) start = slots_[index].last;
    }
  }

  bool is_nearest_after(int64_t edge_ns, const Reading* last, const Reading& reading) const {
    const Amount late_ns = Amount{reading.time_ns} - edge_ns;
    return late_ns <= metering_.tolerance_ns &&
           (last == nullptr || Amount{edge_ns} - last->time_ns > late_ns);
  }

  bool is_read_at(size_t edge) const {
    const Reading* last = slots_[edge].last;
    return last != nullptr && Amount{edges_[edge]} - last->time_ns <= metering_.tolerance_ns;
  }

  uint32_t flags_of(size_t index, const Reading* start) const {
    const Slot& slot = slots_[index];
    if (slot.last == nullptr) return slot.flags | kMissing;
    uint32_t flags = slot.flags;
    if (!is_read_at(index - 1) || !is_read_at(index)) flags |= kGap;
    const bool may_lag = slot.last->may_lag || (start != nullptr && start->may_lag);
    if (may_lag && (flags & kRiseUnknown) == 0) flags |= kStuck;
    if (slot.last->is_unvouched || (start != nullptr && start->is_unvouched)) {
      flags |= kUnknownQuality;
    }
    // Each step was checked, but an interval may have many.
    const int64_t from_ns = start != nullptr ? start->time_ns : edges_[index - 1];
    const bool too_much =
        slot.energy > INT64_MAX ||
        (rules_.limit.is_stated() &&
         static_cast<double>(slot.energy) > rules_.limit.between(from_ns, slot.last->time_ns));
    return too_much && (flags & (kRiseUnknown | kStuck)) == 0 ? flags | kJump : flags;
  }

  const Metering& metering_;
  const MeterRules& rules_;
  const std::vector<int64_t>& edges_;
  std::vector<Slot> slots_;  // and one more, for all that comes after the period
};

}  // namespace

Status scan(const Snapshot& snapshot, const Selection& selection, const EnergyScan& kind,
            const SensorCatalog& sensors, PageBuilder& out, const MeterNotes& notes) {
  const auto bill = [&](MeterHistory& history) {
    Ledger ledger(kind.metering, history.rules);
    history.conflicts.add(notes.conflicts);
    ledger.book(history, notes);
    return ledger.emit(history.series, out);
  };
  return judge_meters(
      {snapshot, kind.metering, sensors, 1, kind.metering.edges_ns, out, notes.amendments},
      selection, Verdicts::of_all_readings, bill);
}

}  // namespace weir
