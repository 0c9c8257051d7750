// Energy for each interval from a cumulative register (docs/billing.md). Every rise between two
// readings is booked exactly once, in the interval of the later one, so intervals add up.
#include <algorithm>
#include <array>
#include <cmath>

#include "query/companion.h"
#include "query/fold.h"
#include "span/rows.h"

namespace weir {
namespace {

using Wide = __int128;

// Without a stated limit, an interval is suspect if it takes this many times the median.
constexpr uint64_t kSuspectRatio = 100;

enum Flag : uint16_t {
  kMissing = 1 << 0,
  kGap = 1 << 1,
  kRollover = 1 << 2,
  kStrayZero = 1 << 3,
  kReset = 1 << 4,
  kExchange = 1 << 5,
  kJump = 1 << 6,
  kSuspect = 1 << 7,
  kUnreadable = 1 << 8,
};
constexpr std::array kFlagNames{"missing",  "gap",  "rollover", "stray_zero", "reset",
                                "exchange", "jump", "suspect",  "unreadable"};
constexpr uint16_t kUnknownEnergy = kMissing | kReset | kExchange | kJump;
constexpr uint16_t kHandled = kRollover | kStrayZero;

std::string spell_flags(uint16_t flags) {
  if (flags == 0) return "ok";
  std::string text;
  for (size_t bit = 0; bit < kFlagNames.size(); ++bit) {
    if ((flags >> bit & 1) != 0) (text += text.empty() ? "" : ",") += kFlagNames[bit];
  }
  return text;
}

struct Reading {
  int64_t time_ns = 0;
  Wide value = 0;
  CompanionState serial = 0;
  uint32_t count = 1;  // with the zeros before it that it stands for
};

// Edge i of the period, and the interval that ends there. Slot 0 takes all that came before.
struct Slot {
  Wide energy = 0;
  std::optional<Wide> end_register;  // the last reading booked here
  uint32_t readings = 0;
  uint16_t flags = 0;
  bool read_at_edge = false;
};

// Empty unless the scaled reading is a whole number that fits 64 bits.
std::optional<Wide> whole_reading(ValueType type, uint64_t bits, uint64_t scale) {
  Wide value = 0;
  if (type == ValueType::float64) {
    const double scaled = std::bit_cast<double>(bits) * static_cast<double>(scale);
    if (!(std::abs(scaled) < 0x1p53)) return {};
    value = std::llround(scaled);
    const double slack = 1e-6 + std::abs(scaled) * 0x1p-51;  // the rounding of two operations
    if (std::abs(scaled - static_cast<double>(value)) > slack) return {};
    return value;
  }
  if (type != ValueType::integer && type != ValueType::unsigned_integer) return {};
  value = value_as_integer(type, bits);
  if (__builtin_mul_overflow(value, Wide{scale}, &value)) return {};
  if (value < INT64_MIN || value > UINT64_MAX) return {};
  return value;
}

class EnergyFold final : public SeriesFold {
 public:
  EnergyFold(const EnergyScan& kind, const Companions& serials, PageBuilder& out)
      : kind_(kind), edges_(kind.edges_ns), serials_(serials), out_(out) {}

  void begin(SeriesId series) override {
    series_ = series;
    serial_ = serials_.of(series);
    slots_.assign(edges_.size() + 1, {});
    slot_ = 0;
    opening_ns_ = edges_[0];
    last_.reset();
    zeros_.clear();
  }

  Status add(const Rows& rows, size_t row, size_t end) override {
    for (; row < end; ++row) {
      const int64_t time_ns = rows.time_ns[row];
      if (const auto value = whole_reading(rows.type[row], rows.bits[row], kind_.scale)) {
        take({time_ns, *value, serial_.state_at(time_ns)});
      } else {
        slots_[slot_at(time_ns)].flags |= kUnreadable;
      }
    }
    return ok();
  }

  Status end() override {
    book_zeros();
    flag_gaps();
    flag_jumps();
    return emit();
  }

 private:
  size_t slot_at(int64_t time_ns) const {
    return std::ranges::lower_bound(edges_, time_ns) - edges_.begin();
  }

  // Zeros wait for the next reading. If that continues the old count, they were stray.
  void take(Reading reading) {
    if (reading.value == 0 && last_ && last_->value > 0) {
      if (zeros_.size() > 1 && same_stretch(zeros_.end()[-2].time_ns, reading.time_ns)) {
        reading.count += zeros_.back().count;
        zeros_.pop_back();
      }
      zeros_.push_back(reading);
      return;
    }
    if (!zeros_.empty() && rise_to(reading) && !exchanged_by(reading)) {
      for (const Reading& zero : zeros_) slots_[slot_at(zero.time_ns)].flags |= kStrayZero;
      zeros_.clear();
    }
    book_zeros();
    book(reading);
  }

  // Only the first and last zeros of an interval matter, which bounds those that wait.
  bool same_stretch(int64_t first_ns, int64_t last_ns) const {
    return slot_at(first_ns) == slot_at(last_ns);
  }

  void book_zeros() {
    for (const Reading& zero : zeros_) book(zero);
    zeros_.clear();
  }

  bool exchanged_by(const Reading& reading) const {
    return last_->serial != 0 && last_->serial != reading.serial;
  }

  // A fall counts as a roll-over only from the register's top tenth to its bottom tenth.
  std::optional<Wide> rise_to(const Reading& reading) const {
    if (reading.value >= last_->value) return reading.value - last_->value;
    const Wide modulus = kind_.modulus;
    const bool wrapped = last_->value < modulus && last_->value * 10 >= modulus * 9 &&
                         reading.value >= 0 && reading.value * 10 <= modulus;
    return wrapped ? std::optional(reading.value + modulus - last_->value) : std::nullopt;
  }

  // The slot of a reading: that of its time, unless it is the nearest to the edge just before.
  size_t slot_for(int64_t time_ns) {
    while (slot_ < edges_.size() && time_ns > edges_[slot_]) ++slot_;
    if (slot_ > 0) {
      const Wide late_ns = Wide{time_ns} - edges_[slot_ - 1];
      const bool nearest = !last_ || Wide{edges_[slot_ - 1]} - last_->time_ns > late_ns;
      if (nearest && late_ns <= kind_.tolerance_ns) return slot_ - 1;
    }
    return slot_;
  }

  void book(const Reading& reading) {
    const size_t index = slot_for(reading.time_ns);
    Slot& slot = slots_[index];
    if (last_) {
      const std::optional<Wide> rise = rise_to(reading);
      if (exchanged_by(reading)) {
        slot.flags |= kExchange;
      } else if (!rise) {
        slot.flags |= kReset;
      } else {
        slot.energy += *rise;
        if (reading.value < last_->value) slot.flags |= kRollover;
      }
    }
    slot.readings += reading.count;
    if (index == 0) opening_ns_ = reading.time_ns;
    slot.end_register = reading.value;
    slot.read_at_edge =
        index < edges_.size() && Wide{edges_[index]} - reading.time_ns <= kind_.tolerance_ns;
    last_ = reading;
  }

  std::span<Slot> period() { return std::span(slots_).subspan(1, edges_.size() - 1); }

  void flag_gaps() {
    for (size_t index = 1; index < edges_.size(); ++index) {
      Slot& slot = slots_[index];
      if (slot.readings == 0) {
        slot.flags |= kMissing;
      } else if (!slot.read_at_edge || !slots_[index - 1].read_at_edge) {
        slot.flags |= kGap;
      }
    }
  }

  // What follows a gap holds the energy of every interval in it, so its limit is as many times
  // more.
  void flag_jumps() {
    const Wide limit = kind_.energy_max != 0 ? Wide{kind_.energy_max} : usual() * kSuspectRatio;
    Wide intervals = (Wide{edges_[0]} + kind_.tolerance_ns - opening_ns_) / (edges_[1] - edges_[0]);
    for (Slot& slot : period()) {
      ++intervals;
      if (slot.readings == 0) continue;
      if ((slot.flags & kGap) != 0) ++intervals;
      if (slot.energy > INT64_MAX) slot.flags |= kJump;
      if (limit > 0 && slot.energy > limit * intervals) {
        slot.flags |= kind_.energy_max != 0 ? kJump : kSuspect;
      }
      intervals = 0;
    }
  }

  // The median of the intervals that took any energy, or zero.
  Wide usual() {
    rises_.clear();
    for (const Slot& slot : period()) {
      if (slot.energy > 0 && slot.energy <= INT64_MAX) rises_.push_back(slot.energy);
    }
    if (rises_.empty()) return 0;
    const auto middle = rises_.begin() + (rises_.size() - 1) / 2;
    std::ranges::nth_element(rises_, middle);
    return *middle;
  }

  Status emit() {
    std::optional<Wide> start = slots_[0].end_register;
    for (size_t index = 1; index < edges_.size(); ++index) {
      const Slot& slot = slots_[index];
      const std::optional<Wide> end = slot.end_register ? slot.end_register : start;
      WEIR_TRY(out_.begin_row(series_, edges_[index - 1]));
      out_.end_row({Cell::when((slot.flags & kUnknownEnergy) == 0, int64_t(slot.energy)),
                    Cell::of((slot.flags & ~kHandled) == 0), out_.text(spell_flags(slot.flags)),
                    Cell::of(uint64_t{slot.readings}), Cell::of(start), Cell::of(end)});
      start = end;
    }
    return ok();
  }

  const EnergyScan& kind_;
  const std::vector<int64_t>& edges_;
  const Companions& serials_;
  PageBuilder& out_;

  SeriesId series_ = 0;
  CompanionCursor serial_;
  std::vector<Slot> slots_;  // and one more, for all that comes after the period
  size_t slot_ = 0;
  int64_t opening_ns_ = 0;  // of the last reading before the period
  std::optional<Reading> last_;
  std::vector<Reading> zeros_;
  std::vector<int64_t> rises_;
};

// A zero shows as stray only by the readings around it, however far those are. Without them, a
// zero before the period would book a whole register as one rise.
Result<Neighbours> neighbours_past_zeros(const Snapshot& snapshot, const Selection& selection,
                                         const EnergyScan& kind, PageBuilder& out) {
  const auto readable = [&](const Rows& rows, size_t row) {
    return whole_reading(rows.type[row], rows.bits[row], kind.scale).has_value();
  };
  const auto counts = [&](const Rows& rows, size_t row) {
    return whole_reading(rows.type[row], rows.bits[row], kind.scale).value_or(0) != 0;
  };
  const auto search_past = [&](const Rows& last_rows, const auto& wanted, int64_t until_ns) {
    Selection unsure{.from_ns = selection.from_ns, .to_ns = selection.to_ns};
    for (size_t row = 0; row < last_rows.size(); ++row) {
      if (!wanted(last_rows, row)) unsure.series.push_back(last_rows.series[row]);
    }
    return nearest_outside(snapshot, std::move(unsure), until_ns, wanted, out);
  };
  WEIR_ASSIGN(Neighbours neighbours, neighbours_of(snapshot, selection, {}, out));
  WEIR_ASSIGN(const Rows read, search_past(neighbours.before, readable, INT64_MIN));
  WEIR_ASSIGN(const Rows counted, search_past(neighbours.before, counts, INT64_MIN));
  append_rows(neighbours.before, read, 0, read.size());
  append_rows(neighbours.before, counted, 0, counted.size());
  sort_rows(neighbours.before);
  WEIR_ASSIGN(const Rows last,
              snapshot.newest({.series = selection.series, .to_ns = selection.to_ns}));
  WEIR_ASSIGN(neighbours.after,
              search_past(last, counts, std::max(kind.horizon_ns, selection.to_ns)));
  return neighbours;
}

}  // namespace

Status scan(const Snapshot& snapshot, Selection selection, const EnergyScan& kind,
            PageBuilder& out) {
  WEIR_TRY(check_edges(kind.edges_ns));
  selection.from_ns = kind.edges_ns.front();
  selection.to_ns = add_saturating(kind.edges_ns.back(), std::max<int64_t>(kind.tolerance_ns, 0));
  WEIR_ASSIGN(Neighbours neighbours, neighbours_past_zeros(snapshot, selection, kind, out));
  Companions serials;
  if (!kind.serial_field.empty()) {
    WEIR_ASSIGN(serials, read_identity(snapshot, selection, neighbours, kind.serial_field, out));
  }
  EnergyFold fold(kind, serials, out);
  return fold_series(snapshot, selection, std::move(neighbours), fold, out);
}

}  // namespace weir
