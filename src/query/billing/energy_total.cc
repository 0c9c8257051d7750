// A period's total for each meter, or the reason why there is none.
#include <algorithm>

#include "base/wall.h"
#include "query/billing/energy.h"
#include "query/billing/meter_weeks.h"

namespace weir {
namespace {

constexpr uint64_t kFraction = 1'000'000;  // 10 ^ EnergyTotalScan::kDecimals

std::string spell_amount(Amount amount) {
  const Amount size = amount < 0 ? -amount : amount;
  std::string text = fmt::format("{}{}.{:06}", amount < 0 ? "-" : "", size / kFraction,
                                 static_cast<uint64_t>(size % kFraction));
  text.erase(text.find_last_not_of('0') + 1);
  if (text.ends_with('.')) text.pop_back();
  return text;
}

std::string spell(const Reading& reading) {
  return fmt::format("{} at {}", spell_amount(reading.value), format_wall(reading.time_ns));
}

std::string explain(uint32_t flag, const Reading& from, const Reading& to) {
  const std::string step = fmt::format("from {} to {}", spell(from), spell(to));
  switch (flag) {
    case kExchange:
      return fmt::format("the serial number changed as the register went {}", step);
    case kReset:
      return fmt::format(
          "the register fell {}: a reset, an exchange, or a roll-over without "
          "modulus",
          step);
    case kJump:
      return fmt::format("the register rose by more than energy_max, {}", step);
    case kTurn:
      return fmt::format(
          "the register may have made a whole turn unseen as it went {}, in a silence or behind a "
          "frozen value: energy_max or rests may rule that out",
          step);
    default:
      return fmt::format(
          "the register went {}, which the meter's other readings do not bear out: a "
          "bad reading, an exchange, or a load that needs energy_max",
          step);
  }
}

std::string explain(const Stop& stop, const Reading& edge, const MeterRules& rules) {
  const std::string still =
      fmt::format("the register stood still at {} from {} to {}{}", spell_amount(stop.value),
                  format_wall(stop.first_ns), format_wall(stop.last_ns),
                  edge.time_ns > stop.last_ns ? ", and then ran faster than before" : "");
  if (stop.is_abrupt) {
    return fmt::format(
        "{}, next to a fall or a leap, so it may be stuck: declare fillers, or energy_max if "
        "the leap was real, or replace those samples with the meter's own reading",
        still);
  }
  return fmt::format("{}, so it was at rest or stuck: if it can rest for that long, {} rests",
                     still, rules.rests_ns ? "raise its declared" : "declare");
}

class Bill {
 public:
  Bill(MeterHistory& history, const Metering& metering, const MeterNotes& notes)
      : metering_(metering),
        rules_(history.rules),
        limit_(rules_.limit),
        stops_(history.stops),
        amendments_(notes.amendments),
        readings_(history.readings) {
    if (notes.hands_on(start_ns())) {
      const auto& [source, series] = notes.successor->name;
      withhold(kRenamed,
               fmt::format("these readings are billed under the meter's later name, '{} {}' of {}",
                           series.key, series.field, source));
      return;
    }
    for (size_t slot = 1; slot < metering.edges_ns.size(); ++slot) flags_ |= history.left_out[slot];
    for (const Reading& reading : readings_) {
      if (reading.time_ns >= start_ns() && reading.time_ns <= stop_ns()) {
        flags_ |= reading.flags & kStray;
      }
    }
    std::erase_if(readings_, [](const Reading& reading) { return (reading.flags & kStray) != 0; });
    first_ = reading_at(start_ns(), "start");
    last_ = reading_at(stop_ns(), "end");
    if (first_ != nullptr && last_ != nullptr) add_up();
    if (first_ != nullptr) check_edge(*first_);
    if (last_ != nullptr) check_edge(*last_);
    if (first_ != nullptr) from_ns_ = std::min(from_ns_, first_->time_ns);
    if (last_ != nullptr) to_ns_ = std::max(to_ns_, last_->time_ns);
    check_conflicts(history.conflicts);
    if (reason_.empty() && limit_.is_stated()) check_limit();
    flags_ |= amendment_flags(amendments_, from_ns_, to_ns_);
  }

  Status emit(SeriesId series, PageBuilder& out) const {
    const auto low = [](bool known, Amount amount) {
      return Cell::when(known, static_cast<uint64_t>(amount));
    };
    const auto high = [](Amount amount) { return Cell::of(static_cast<int64_t>(amount >> 64)); };
    const Reading first = first_ != nullptr ? *first_ : Reading{};
    const Reading last = last_ != nullptr ? *last_ : Reading{};
    WEIR_TRY(out.begin_row(series, start_ns()));
    out.end_row({low(reason_.empty(), total_), high(total_),
                 reason_.empty() ? Cell{} : out.text(reason_), out.text(spell_flags(flags_)),
                 low(first_ != nullptr, first.value), high(first.value),
                 Cell::when(first_ != nullptr, first.time_ns), low(last_ != nullptr, last.value),
                 high(last.value), Cell::when(last_ != nullptr, last.time_ns)});
    return ok();
  }

 private:
  int64_t start_ns() const { return metering_.edges_ns.front(); }
  int64_t stop_ns() const { return metering_.edges_ns.back(); }

  void withhold(uint32_t flag, const std::string& reason) {
    (reason_ += reason_.empty() ? "" : "; ") += reason;
    flags_ |= flag;
  }

  // The nearest within the tolerance. A standstill across the edge gives one too.
  const Reading* reading_at(int64_t edge_ns, const char* edge) {
    const auto next = std::ranges::upper_bound(readings_, edge_ns, {}, &Reading::time_ns);
    const Reading* before = next != readings_.begin() ? &next[-1] : nullptr;
    const Reading* after = next != readings_.end() ? &*next : nullptr;
    const Amount far_ns = Amount{1} << 64;
    const Amount early_ns = before != nullptr ? Amount{edge_ns} - before->time_ns : far_ns;
    const Amount late_ns = after != nullptr ? Amount{after->time_ns} - edge_ns : far_ns;
    if (std::min(early_ns, late_ns) <= metering_.tolerance_ns) {
      return early_ns <= late_ns ? before : after;
    }
    if (before != nullptr && after != nullptr && before->value == after->value &&
        after->flags == 0) {
      flags_ |= amendment_flags(amendments_, before->time_ns, after->time_ns);
      return after->is_unvouched ? after : before;
    }
    withhold(kGap, fmt::format("no good reading at the period's {}: {}, and {}", edge,
                               before != nullptr ? "the last before it is " + spell(*before)
                                                 : "there is none before it",
                               after != nullptr ? "the next is " + spell(*after) : "none after"));
    return nullptr;
  }

  void add_up() {
    for (const Reading* from = first_; from < last_; ++from) {
      const Reading& to = from[1];
      if ((to.flags & kRiseUnknown) != 0 && (flags_ & to.flags) == 0) {
        withhold(to.flags, explain(to.flags, *from, to));
      }
      flags_ |= to.flags;
      total_ += rise_between(*from, to, rules_.modulus);
    }
  }

  void check_edge(const Reading& edge) {
    if (edge.may_lag && (flags_ & kStuck) == 0) {
      // A reading that was thinned out may lie just outside its standstill's.
      const auto distance_ns = [&](const Stop& stop) {
        return std::max({Amount{stop.first_ns} - edge.time_ns,
                         Amount{edge.time_ns} - stop.lags_through_ns, Amount{0}});
      };
      WEIR_CHECK(!stops_.empty());
      withhold(kStuck, explain(std::ranges::min(stops_, {}, distance_ns), edge, rules_));
    }
    if (edge.is_unvouched && (flags_ & kUnknownQuality) == 0) {
      withhold(
          kUnknownQuality,
          fmt::format("the quality field of the reading {} does not say that it is good: declare "
                      "quality and good",
                      spell(edge)));
    }
  }

  void check_conflicts(const ConflictTimes& conflicts) {
    const std::optional<int64_t> time_ns = conflicts.first_in(from_ns_, to_ns_);
    if (!time_ns) return;
    withhold(kConflict, fmt::format("two histories of the plant differ on this meter at {}: see "
                                    "the table conflicts, and write or delete those samples again",
                                    format_wall(*time_ns)));
  }

  // Each step was checked, but a quarter hour may have many. Between any two readings, the meter
  // may take the limit once for each of the period's quarter hours that the time between touches.
  void check_limit() {
    const auto quarters_to = [&](const Reading& reading, Amount extra_ns) {
      Amount time_ns = std::clamp(reading.time_ns, start_ns(), stop_ns());
      const Amount outside_ns = reading.time_ns - time_ns;
      if (std::max(outside_ns, -outside_ns) > limit_.slack_ns()) time_ns = reading.time_ns;
      // Counted from before the first reading, so that the division rounds down.
      const Amount lead = metering_.tolerance_ns / metering_.step_ns + 1;
      return (time_ns - start_ns() + lead * metering_.step_ns + extra_ns) / metering_.step_ns;
    };
    const Reading* from = first_;  // the earlier reading that leaves the least room
    Amount rise = 0;               // since then
    for (const Reading* to = first_ + 1; to <= last_; ++to) {
      rise += rise_between(to[-1], *to, rules_.modulus);
      const Amount begun = quarters_to(*from, 0);
      const Amount touched = std::max<Amount>(quarters_to(*to, metering_.step_ns - 1) - begun, 1);
      if (rise > touched * limit_.per_step()) return withhold(kJump, explain(kJump, *from, *to));
      if (rise < (quarters_to(*to, 0) - begun) * limit_.per_step()) {
        from = to;
        rise = 0;
      }
    }
  }

  const Metering& metering_;
  const MeterRules& rules_;
  const EnergyLimit& limit_;
  const std::vector<Stop>& stops_;
  const std::span<const Amendment> amendments_;
  std::vector<Reading>& readings_;
  // The times that the total depends on.
  int64_t from_ns_ = add_saturating(start_ns(), -metering_.tolerance_ns);
  int64_t to_ns_ = add_saturating(stop_ns(), metering_.tolerance_ns);
  const Reading* first_ = nullptr;
  const Reading* last_ = nullptr;
  Amount total_ = 0;
  uint32_t flags_ = 0;
  std::string reason_;  // empty if the total is right
};

}  // namespace

Status scan(const Snapshot& snapshot, const Selection& selection, const EnergyTotalScan& kind,
            const SensorCatalog& sensors, PageBuilder& out, const MeterNotes& notes) {
  const auto bill = [&](MeterHistory& history) {
    history.conflicts.add(notes.conflicts);
    return Bill(history, kind.metering, notes).emit(history.series, out);
  };
  return judge_meters({snapshot, kind.metering, sensors, kFraction, {}, out, notes.amendments},
                      selection, Verdicts::for_a_total, bill);
}

}  // namespace weir
