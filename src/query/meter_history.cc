#include "query/meter_history.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <utility>

#include "span/rows.h"

namespace weir {
namespace {

// From this scale on, a float is rounded: what is left is finer than any meter measures.
constexpr uint64_t kRoundingScale = 1000;
constexpr int64_t kThinningNs = Duration(1min).count();
// 200 MB, and four years of a fast meter. Only a series that keeps falling thins out less.
constexpr size_t kReadingsMax = size_t{4} << 20;

// On each side of the period, the search starts with an hour and widens eightfold. It ends once it
// has seen the meter at work, or after three weeks in which the meter showed anything but zero.
constexpr int64_t kFirstReachNs = Duration(1h).count();
constexpr size_t kWorkingReadings = 200;
constexpr uint64_t kIdleReadings = 8;
constexpr size_t kSideReadingsMax = 2048;
// Their sides are held together: at most 25 MB.
constexpr size_t kMetersAtOnce = 128;

std::optional<Amount> amount_of_float(uint64_t bits, uint64_t scale, uint64_t fraction) {
  const double scaled = std::bit_cast<double>(bits) * static_cast<double>(scale);
  if (!(std::abs(scaled) < 0x1p53)) return {};
  const double whole = std::round(scaled);
  const Amount amount = Amount{static_cast<int64_t>(whole)} * fraction;
  if (scale >= kRoundingScale) return amount;
  if (fraction > 1) return amount + std::llround((scaled - whole) * static_cast<double>(fraction));
  // The rounding of a float32 register, or of two operations on a double.
  const double slack = 1e-6 + std::abs(scaled) * (is_narrow(bits) ? 0x1p-24 : 0x1p-51);
  return std::abs(scaled - whole) <= slack ? std::optional(amount) : std::nullopt;
}

std::optional<Amount> amount_of(ValueType type, uint64_t bits, uint64_t scale, uint64_t fraction) {
  if (type == ValueType::float64) return amount_of_float(bits, scale, fraction);
  if (type != ValueType::integer && type != ValueType::unsigned_integer) return {};
  Amount value = value_as_integer(type, bits);
  if (__builtin_mul_overflow(value, Amount{scale}, &value)) return {};
  if (value < INT64_MIN || value > UINT64_MAX) return {};
  return value * fraction;
}

enum class Side : uint8_t { before, within, after };

// Tells a leap from a meter's ordinary steps before its load is known. A glitch departs by several
// minutes' load, so a step that is no more than one minute's rise is not into or out of one.
class Pace {
 public:
  // Whether the step to this reading is a leap. Readings must come in time order.
  bool leaps_to(const Reading& reading) {
    const int64_t minute = reading.time_ns / kThinningNs;
    if (std::exchange(minute_, minute) != minute) {
      rises_ = {rises_[1], last_ - minute_start_};
      minute_start_ = last_;
    }
    // The lesser of two minutes, since one may have had a leap itself.
    const Amount rise = reading.value - std::exchange(last_, reading.value);
    return rise > std::max<Amount>(std::min(rises_[0], rises_[1]), 0);
  }

 private:
  int64_t minute_ = INT64_MIN;
  Amount last_ = 0;
  Amount minute_start_ = 0;
  std::array<Amount, 2> rises_{};
};

// Turns the samples of one range of time into readings, a series at a time.
class ReadingFold final : public SeriesFold {
 public:
  using Visit = absl::FunctionRef<Status(MeterHistory&)>;

  ReadingFold(const Metering& metering, uint64_t fraction, Side side, Visit visit)
      : metering_(metering),
        edges_(metering.edges_ns),
        fraction_(fraction),
        side_(side),
        visit_(visit) {}

  Status run(const Snapshot& snapshot, const Selection& range, PageBuilder& out) {
    range_ns_ = Amount{range.to_ns} - range.from_ns;
    if (metering_.quality) {
      WEIR_ASSIGN(qualities_, read_quality(snapshot, range, {}, *metering_.quality, out));
    }
    return fold_series(snapshot, range, {}, *this, out);
  }

  void begin(SeriesId series) override {
    history_.series = series;
    history_.readings.clear();
    if (side_ == Side::within) history_.left_out.assign(edges_.size() + 1, 0);
    pace_ = {};
    leapt_ = false;
    quality_ = qualities_.of(series);
    slot_ = side_ == Side::after ? edges_.size() : 0;
  }

  Status add(const Rows& rows, size_t row, size_t end) override {
    for (; row < end; ++row) {
      const int64_t time_ns = rows.time_ns[row];
      while (slot_ < edges_.size() && time_ns > edges_[slot_]) ++slot_;
      const bool good = !metering_.quality || quality_.state_at(time_ns) == kGoodQuality;
      const auto value = amount_of(rows.type[row], rows.bits[row], metering_.scale, fraction_);
      if (good && value) {
        append({.value = *value, .time_ns = time_ns});
      } else if (side_ == Side::within) {
        history_.left_out[slot_] |= good ? kUnreadable : kBadQuality;
      }
    }
    if (history_.readings.size() <= kReadingsMax) return ok();
    return too_large("a series has over {} readings to check: shorten the period, or leave it out",
                     kReadingsMax);
  }

  Status end() override {
    keep_nearest();
    return visit_(history_);
  }

 private:
  void append(Reading reading) {
    std::vector<Reading>& readings = history_.readings;
    const bool leaps = pace_.leaps_to(reading);
    const bool beside_leap = std::exchange(leapt_, leaps) || leaps;
    if (is_crowded()) {
      readings.back() = reading;
      return;
    }
    if (readings.size() >= 2 && adds_nothing(readings.end()[-2], readings.back(), reading) &&
        !(beside_leap && is_near_edge(readings.back()))) {
      reading.count += readings.back().count;
      readings.back() = reading;
      return;
    }
    readings.push_back(reading);
    if (readings.size() >= 2 * kSideReadingsMax) keep_nearest();
  }

  // After the period, half the room goes to the nearest readings. The rest is spread evenly over
  // the range, so that it shows how a standstill ended however many glitches came before.
  bool is_crowded() const {
    const std::vector<Reading>& readings = history_.readings;
    return side_ == Side::after && readings.size() >= kSideReadingsMax / 2 &&
           Amount{readings.back().time_ns} - readings.end()[-2].time_ns <
               range_ns_ / (kSideReadingsMax / 2);
  }

  bool adds_nothing(const Reading& first, const Reading& middle, const Reading& last) const {
    if (first.value > middle.value || middle.value > last.value) return false;
    if (slot_ > 0 && first.time_ns <= edges_[slot_ - 1]) return false;
    return first.value == last.value || first.time_ns / kThinningNs == last.time_ns / kThinningNs;
  }

  // If its neighbour is a glitch, such a reading may be the one that closes the period.
  bool is_near_edge(const Reading& reading) const {
    const auto is_near = [&](int64_t edge_ns) {
      const Amount apart_ns = Amount{reading.time_ns} - edge_ns;
      return std::max(apart_ns, -apart_ns) <= metering_.tolerance_ns;
    };
    return (slot_ > 0 && is_near(edges_[slot_ - 1])) ||
           (slot_ < edges_.size() && is_near(edges_[slot_]));
  }

  // The furthest stays too, so that a break in between still shows.
  void keep_nearest() {
    std::vector<Reading>& readings = history_.readings;
    if (side_ != Side::before || readings.size() <= kSideReadingsMax) return;
    readings.erase(readings.begin() + 1, readings.end() - kSideReadingsMax);
  }

  const Metering& metering_;
  const std::vector<int64_t>& edges_;
  const uint64_t fraction_;
  const Side side_;
  const Visit visit_;
  SiblingFields qualities_;
  Amount range_ns_ = 0;

  MeterHistory history_;
  Pace pace_;
  bool leapt_ = false;  // to the last reading
  SiblingCursor quality_;
  size_t slot_ = 0;  // the first edge that is not before the last sample
};

// How far the register got, in changes of value. A detour from which it came back does not count.
size_t progress_of(const std::vector<Reading>& side) {
  absl::flat_hash_map<uint64_t, size_t> progress_at;  // by the value's lower bits
  size_t progress = 0;
  for (const Reading& reading : side) {
    if (reading.value == 0) continue;
    progress = progress_at.try_emplace(reading.value, progress + 1).first->second;
  }
  return progress;
}

bool shows_enough(const std::vector<Reading>& side, int64_t reach_ns) {
  uint64_t not_zero = 0;
  for (const Reading& reading : side) not_zero += reading.value != 0 ? reading.count : 0;
  return (side.size() >= kWorkingReadings && progress_of(side) > kWorkingChanges) ||
         (reach_ns >= kIdleReachNs && not_zero >= kIdleReadings);
}

using Sides = absl::flat_hash_map<SeriesId, std::vector<Reading>>;

// What a meter gets depends only on its own samples, and not on the others in `range`.
Result<Sides> read_side(const Snapshot& snapshot, Selection range, const Metering& metering,
                        uint64_t fraction, Side side, PageBuilder& out) {
  Sides sides;
  const auto gather = [&](const MeterHistory& window) {
    std::vector<Reading>& known = sides[window.series];
    known.insert(side == Side::before ? known.begin() : known.end(), window.readings.begin(),
                 window.readings.end());
    return ok();
  };
  // An exchange that may lie on either side of the edge is looked for in all of its time.
  const int64_t edge_ns = side == Side::before ? range.from_ns : range.to_ns;
  WEIR_ASSIGN(const SiblingFields serials,
              read_serials(snapshot, {range.series, edge_ns, edge_ns}, {}, metering, out));
  const auto is_done = [&](SeriesId series, int64_t reach_ns) {
    const auto is_beyond = [&](const Exchange& exchange) {
      return exchange.certain && (side == Side::before ? exchange.after_ns < range.from_ns
                                                       : exchange.by_ns > range.to_ns);
    };
    return shows_enough(sides[series], reach_ns) &&
           std::ranges::none_of(exchanges_of(serials, series, metering), is_beyond);
  };
  const int64_t until_ns = side == Side::before ? INT64_MIN : metering.horizon_ns;
  for (int64_t reach_ns = kFirstReachNs; !range.series.empty();
       reach_ns = std::min(reach_ns, INT64_MAX / 8) * 8) {
    if (side == Side::before) {
      if (range.from_ns == until_ns) break;
      range.to_ns = range.from_ns - 1;
      range.from_ns = add_saturating(range.from_ns, -reach_ns);
    } else {
      if (range.to_ns >= until_ns) break;
      range.from_ns = range.to_ns + 1;
      range.to_ns = std::min(until_ns, add_saturating(range.to_ns, reach_ns));
    }
    WEIR_TRY(ReadingFold(metering, fraction, side, gather).run(snapshot, range, out));
    std::erase_if(range.series, [&](SeriesId series) { return is_done(series, reach_ns); });
  }
  return sides;
}

// The series and time of each side's furthest reading.
Neighbours reach_of(const Sides& before, const Sides& after) {
  Neighbours reach;
  const auto add = [](Rows& rows, SeriesId series, const Reading& reading) {
    rows.series.push_back(series);
    rows.time_ns.push_back(reading.time_ns);
  };
  for (const auto& [series, side] : before) {
    if (!side.empty()) add(reach.before, series, side.front());
  }
  for (const auto& [series, side] : after) {
    if (!side.empty()) add(reach.after, series, side.back());
  }
  return reach;
}

}  // namespace

std::string spell_flags(uint16_t flags) {
  static constexpr std::array kNames{"missing",     "gap",   "rollover", "stray_zero", "reset",
                                     "exchange",    "jump",  "suspect",  "unreadable", "glitch",
                                     "bad_quality", "stuck", "turn"};
  if (flags == 0) return "ok";
  std::string text;
  for (size_t bit = 0; bit < kNames.size(); ++bit) {
    if ((flags >> bit & 1) != 0) (text += text.empty() ? "" : ",") += kNames[bit];
  }
  return text;
}

Status read_meters(const Snapshot& snapshot, const Selection& selection, const Metering& metering,
                   uint64_t fraction, absl::FunctionRef<Status(MeterHistory&)> visit,
                   PageBuilder& out) {
  WEIR_TRY(check_edges(metering.edges_ns));
  if (metering.tolerance_ns < 0 || metering.step_ns <= 0 || metering.scale == 0) {
    return invalid("a tolerance is not negative, and a step and a scale are positive");
  }
  for (Selection meters : split(selection, selection.series.size() / kMetersAtOnce + 1)) {
    meters.from_ns = metering.edges_ns.front();
    meters.to_ns = add_saturating(metering.edges_ns.back(), metering.tolerance_ns);
    WEIR_ASSIGN(Sides before, read_side(snapshot, meters, metering, fraction, Side::before, out));
    WEIR_ASSIGN(Sides after, read_side(snapshot, meters, metering, fraction, Side::after, out));
    WEIR_ASSIGN(const SiblingFields serials,
                read_serials(snapshot, meters, reach_of(before, after), metering, out));
    const auto join = [&](MeterHistory& history) {
      history.exchanges = exchanges_of(serials, history.series, metering);
      const std::vector<Reading>& earlier = before[history.series];
      const std::vector<Reading>& later = after[history.series];
      history.readings.insert(history.readings.begin(), earlier.begin(), earlier.end());
      history.readings.insert(history.readings.end(), later.begin(), later.end());
      return visit(history);
    };
    WEIR_TRY(ReadingFold(metering, fraction, Side::within, join).run(snapshot, meters, out));
  }
  return ok();
}

}  // namespace weir
