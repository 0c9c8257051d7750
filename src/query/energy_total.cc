// A period's total for each meter, or the reason why there is none.
#include <algorithm>

#include "query/energy.h"
#include "query/meter_weeks.h"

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

std::string explain(uint16_t flag, const Reading& from, const Reading& to) {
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
    case kStuck:
      return fmt::format(
          "the register may be stuck: it stood still {}, and its other readings do not show "
          "that this was a rest and no frozen value",
          step);
    case kTurn:
      return fmt::format("the register may have made a whole turn unseen as it went {}", step);
    default:
      return fmt::format(
          "the register went {}, which does not fit the meter's other readings: a "
          "bad reading, an exchange, or a load that needs energy_max",
          step);
  }
}

class Bill {
 public:
  Bill(MeterHistory& history, const Metering& metering, const EnergyLimit& limit)
      : metering_(metering), limit_(limit), readings_(history.readings) {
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
    if (reason_.empty() && limit_.is_stated()) check_limit();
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
  Amount modulus() const { return Amount{metering_.modulus} * kFraction; }

  void withhold(uint16_t flag, const std::string& reason) {
    (reason_ += reason_.empty() ? "" : "; ") += reason;
    flags_ |= flag;
  }

  // The nearest within the tolerance. A register that stood still across the edge is known too.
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
        after->flags == 0 && !after->may_lag) {
      return before;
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
      total_ += rise_between(*from, to, modulus());
    }
    for (const Reading* edge : {first_, last_}) {
      if (!edge->may_lag || (flags_ & kStuck) != 0) continue;
      const Reading* since = edge;
      while (since->may_lag && since != readings_.data()) --since;
      withhold(kStuck, explain(kStuck, *since, *edge));
    }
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
      rise += rise_between(to[-1], *to, modulus());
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
  const EnergyLimit& limit_;
  std::vector<Reading>& readings_;
  const Reading* first_ = nullptr;
  const Reading* last_ = nullptr;
  Amount total_ = 0;
  uint16_t flags_ = 0;
  std::string reason_;  // empty if the total is right
};

}  // namespace

Status scan(const Snapshot& snapshot, const Selection& selection, const EnergyTotalScan& kind,
            PageBuilder& out) {
  const EnergyLimit limit(kind.metering, kFraction);
  const auto bill = [&](MeterHistory& history) {
    return Bill(history, kind.metering, limit).emit(history.series, out);
  };
  return judge_meters(snapshot, selection, kind.metering, limit, kFraction, bill, out);
}

}  // namespace weir
