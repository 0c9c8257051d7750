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

struct Outcome {
  std::optional<Amount> total;
  std::string reason;  // if there is none
  uint32_t flags = 0;
  std::optional<Reading> first;
  std::optional<Reading> last;
};

Status emit(SeriesId series, int64_t start_ns, const Outcome& outcome, PageBuilder& out) {
  const auto low = [](bool known, Amount amount) {
    return Cell::when(known, static_cast<uint64_t>(amount));
  };
  const auto high = [](Amount amount) { return Cell::of(static_cast<int64_t>(amount >> 64)); };
  const Amount total = outcome.total.value_or(0);
  const Reading first = outcome.first.value_or(Reading{});
  const Reading last = outcome.last.value_or(Reading{});
  const bool has_first = outcome.first.has_value();
  const bool has_last = outcome.last.has_value();
  WEIR_TRY(out.begin_row(series, start_ns));
  out.end_row({low(outcome.total.has_value(), total), high(total),
               outcome.total ? Cell{} : out.text(outcome.reason),
               out.text(spell_flags(outcome.flags)), low(has_first, first.value), high(first.value),
               Cell::when(has_first, first.time_ns), low(has_last, last.value), high(last.value),
               Cell::when(has_last, last.time_ns)});
  return ok();
}

class Bill {
 public:
  Bill(MeterHistory& history, const MeterScan& scan, const MeterNotes& notes)
      : metering_(scan.metering),
        rules_(history.rules),
        stops_(history.stops),
        amendments_(amendments_in(scan.snapshot)),
        expired_(history.expired),
        readings_(history.readings) {
    for (size_t slot = 1; slot < metering_.edges_ns.size(); ++slot)
      flags_ |= history.left_out[slot];
    for (const Reading& reading : readings_) {
      if (reading.time_ns >= start_ns() && reading.time_ns <= stop_ns()) {
        flags_ |= reading.flags & kStray;
      }
    }
    check_amendments();
    std::erase_if(readings_, [](const Reading& reading) { return (reading.flags & kStray) != 0; });
    first_ = reading_at(start_ns(), "start");
    last_ = reading_at(stop_ns(), "end");
    if (first_ != nullptr && last_ != nullptr) add_up();
    if (first_ != nullptr) check_edge(*first_);
    if (last_ != nullptr) check_edge(*last_);
    if (first_ != nullptr) from_ns_ = std::min(from_ns_, first_->time_ns);
    if (last_ != nullptr) to_ns_ = std::max(to_ns_, last_->time_ns);
    check_conflicts(history.conflicts);
    if (notes.ambiguous_through_ns >= from_ns_) withhold(kAmbiguous, notes.ambiguity);
    if (reason_.empty() && rules_.limit.is_stated()) check_limit();
    flags_ |= amendment_flags(amendments_, from_ns_, to_ns_);
  }

  Outcome outcome() const {
    const auto copy = [](const Reading* reading) {
      return reading != nullptr ? std::optional(*reading) : std::nullopt;
    };
    return {reason_.empty() ? std::optional(total_) : std::nullopt, reason_, flags_, copy(first_),
            copy(last_)};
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
        withhold(to.flags, explain(to.flags, *from, to) + or_expiry(to.flags, *from));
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
                      spell(edge)) +
              or_expiry(kUnknownQuality, edge));
    }
  }

  // A second reason for a flag that this reading, or the step from it, has.
  std::string or_expiry(uint32_t flag, const Reading& reading) const {
    std::optional<int64_t> until_ns;
    if (flag == kExchange) until_ns = expired_.serial_ns;
    if (flag == kUnknownQuality) until_ns = expired_.quality_ns;
    if (flag == kSuspect && reading.time_ns <= expired_.register_ns)
      until_ns = expired_.register_ns;
    if (!until_ns) return "";
    return fmt::format(". Or samples that would tell have expired, as have all written up to {}",
                       format_wall(*until_ns));
  }

  void check_conflicts(const ConflictTimes& conflicts) {
    const std::optional<int64_t> time_ns = conflicts.first_in(from_ns_, to_ns_);
    if (!time_ns) return;
    withhold(kConflict, fmt::format("two histories of the plant differ on this meter at {}: see "
                                    "the table conflicts, and write or delete those samples again",
                                    format_wall(*time_ns)));
  }

  void check_amendments() {
    const Amendment* ignored = first_ignored(amendments_, readings_, from_ns_, to_ns_);
    if (ignored == nullptr) return;
    withhold(kDisputed, fmt::format("the amended reading at {} does not fit the samples around it: "
                                    "withdraw it, or disregard those samples",
                                    format_wall(ignored->from_ns)));
  }

  // Each step was checked, but a quarter hour may have many.
  void check_limit() {
    const auto excess = find_excess({first_, last_ + 1}, {start_ns(), stop_ns()}, rules_);
    if (excess) withhold(kJump, explain(kJump, excess->first, excess->second));
  }

  const Metering& metering_;
  const MeterRules& rules_;
  const std::vector<Stop>& stops_;
  const std::span<const Amendment> amendments_;
  const ExpiredFields expired_;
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
  const Metering& metering = kind.metering;
  const auto bill = [&](const Snapshot& rows, absl::FunctionRef<Status(SeriesId, Outcome)> visit) {
    const MeterScan scan{rows, metering, sensors, kFraction, {}, out};
    return judge_meters(scan, selection, Verdicts::for_a_total, [&](MeterHistory& history) {
      return visit(history.series, Bill(history, scan, notes).outcome());
    });
  };
  const auto total_of = [&](const RowOverlay& rows) -> Result<std::optional<Amount>> {
    std::optional<Amount> total;
    WEIR_TRY(bill(snapshot.overlaid(rows), [&](SeriesId, const Outcome& other) {
      total = other.total;
      return ok();
    }));
    return total;
  };
  const auto weigh_amendments = [&](Outcome& outcome) {
    if (notes.without_estimates != nullptr) {
      WEIR_ASSIGN(const std::optional<Amount> read, total_of(*notes.without_estimates));
      if (read != outcome.total) outcome.flags |= kAmended | kEstimated;
      if (read && outcome.total && read != outcome.total) {
        outcome.total.reset();
        outcome.flags |= kDisputed;
        outcome.reason = fmt::format(
            "the readings give {} without the estimate: withdraw it, or disregard the samples that "
            "it is to replace",
            spell_amount(*read));
      }
    }
    if (notes.without_amendments != nullptr && (outcome.flags & kAmended) == 0) {
      WEIR_ASSIGN(const std::optional<Amount> read, total_of(*notes.without_amendments));
      if (read != outcome.total) outcome.flags |= kAmended;
    }
    return ok();
  };
  return bill(snapshot, [&](SeriesId series, Outcome outcome) {
    const int64_t start_ns = metering.edges_ns.front();
    if (notes.hands_on(start_ns)) {
      if (outcome.total) WEIR_TRY(notes.check_successor());
      outcome = {.reason = "these readings are billed under the meter's later name, " +
                           notes.successor->name,
                 .flags = kRenamed};
    } else {
      WEIR_TRY(weigh_amendments(outcome));
    }
    return emit(series, start_ns, outcome, out);
  });
}

}  // namespace weir
