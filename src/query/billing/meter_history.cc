#include "query/billing/meter_history.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <ranges>
#include <utility>

#include "query/billing/fillers.h"
#include "query/billing/meter_hitches.h"
#include "query/scan/expired_samples.h"
#include "query/scan/sibling_fields.h"
#include "query/sensors/joined_rows.h"
#include "span/rows.h"

namespace weir {
namespace {

// 200 MB, and four years of a fast meter. Only a series that keeps falling thins out less.
constexpr size_t kReadingsMax = size_t{4} << 20;

// Once such a series has had this many readings in a day, it keeps only a few of each minute.
constexpr size_t kCrowdedDayReadings = 16384;
constexpr size_t kCrowdedMinuteReadings = 12;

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
    // The lesser of two minutes, since one may have had a leap itself, or this minute so far.
    const Amount usual =
        std::max({std::min(rises_[0], rises_[1]), last_ - minute_start_, Amount{0}});
    return reading.value - std::exchange(last_, reading.value) > usual;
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

  ReadingFold(const MeterScan& scan, Visit visit)
      : scan_(scan), metering_(scan.metering), edges_(metering_.edges_ns), visit_(visit) {}

  Status run(const Selection& range) {
    WEIR_TRY(qualities_.read(scan_, range));
    return fold_series(scan_.snapshot, range, {}, *this, scan_.out);
  }

  void begin(SeriesId series) override {
    history_.series = series;
    history_.rules = rules_for(scan_, series);
    history_.expired = qualities_.expired(series);
    history_.stops.clear();
    history_.hitches.clear();
    hitches_.emplace(history_.rules, history_.hitches);
    history_.readings.clear();
    history_.beside_edges.clear();
    history_.left_out.assign(edges_.size() + 1, 0);
    is_filtered_ = qualities_.filters(series);
    quality_ = qualities_.of(series);
    slot_ = last_slot_ = 0;
    week_ = INT64_MIN;
  }

  [[gnu::flatten]] Status add(const Rows& rows, size_t row, size_t end) override {
    for (; row < end; ++row) {
      const int64_t time_ns = rows.time_ns[row];
      while (slot_ < edges_.size() && time_ns > edges_[slot_]) ++slot_;
      const SiblingState quality = is_amended(time_ns) ? kGoodQuality : quality_.state_at(time_ns);
      const ValueType type = rows.type[row];
      if (is_filtered_ && quality != kGoodQuality) {
        history_.left_out[slot_] |= kBadQuality;
      } else if (is_filler(history_.rules.fillers, type, rows.bits[row]) && !is_amended(time_ns)) {
        history_.left_out[slot_] |= kFiller;
      } else if (const auto value =
                     amount_of(type, rows.bits[row], metering_.scale, scan_.fraction)) {
        append({.value = *value, .time_ns = time_ns, .is_unvouched = quality == kPoorQuality});
      } else {
        history_.left_out[slot_] |= kUnreadable;
      }
    }
    return check_size(history_);
  }

  Status end() override {
    hitches_->finish();
    return visit_(history_);
  }

 private:
  bool is_amended(int64_t time_ns) const {
    if (amendments_.empty()) return false;
    return std::ranges::any_of(
        std::ranges::equal_range(amendments_, time_ns, {}, &Amendment::from_ns),
        [](const Amendment& one) { return one.is_reading() && !one.withdrawn; });
  }

  void append(Reading reading) {
    hitches_->note(reading.value, reading.time_ns);
    std::vector<Reading>& readings = history_.readings;
    if (const int64_t week = week_of(reading.time_ns); std::exchange(week_, week) != week) {
      week_first_ = readings.size();
      pace_ = {};
    } else if (Reading& before = readings.back(); before.value == reading.value) {
      reading.other_ns = before.other_ns;
      reading.repeats = before.repeats = true;
    } else {
      reading.other_ns = before.time_ns;
    }
    const bool leaps = pace_.leaps_to(reading);
    const bool beside_leap = std::exchange(leapt_, leaps) || leaps;
    const bool passes_edge = std::exchange(last_slot_, slot_) != slot_;
    const bool beside_edge = std::exchange(passed_edge_, passes_edge) || passes_edge;
    if (readings.size() < week_first_ + 2 || !adds_nothing(reading, beside_leap)) {
      readings.emplace_back();
    } else {
      if (beside_edge) history_.beside_edges.push_back(readings.back());
      reading.count += readings.back().count;
    }
    readings.back() = reading;
  }

  // Whether the newest reading may give way to `last`.
  bool adds_nothing(const Reading& last, bool beside_leap) const {
    const Reading& first = history_.readings.end()[-2];
    const Reading& middle = history_.readings.back();
    if (first.value == middle.value && middle.value == last.value) return true;
    if (!is_within(2, last, kThinningNs)) return false;
    const bool ends_standstill = middle.repeats && middle.value != last.value &&
                                 Amount{middle.time_ns} - middle.other_ns > history_.rules.brief_ns;
    if (first.value <= middle.value && middle.value <= last.value && !beside_leap &&
        !ends_standstill) {
      return true;
    }
    return is_within(kCrowdedMinuteReadings, last, kThinningNs) &&
           is_within(kCrowdedDayReadings, last, kWeekNs / 7);
  }

  // Whether the newest `count` readings are all of the same minute or day as `last`.
  bool is_within(size_t count, const Reading& last, int64_t length_ns) const {
    const std::vector<Reading>& readings = history_.readings;
    return readings.size() >= week_first_ + count &&
           readings[readings.size() - count].time_ns / length_ns == last.time_ns / length_ns;
  }

  const MeterScan& scan_;
  const Metering& metering_;
  const std::vector<int64_t>& edges_;
  const Visit visit_;
  const std::span<const Amendment> amendments_ = amendments_in(scan_.snapshot);
  MeterQualities qualities_;

  MeterHistory history_;
  SiblingCursor quality_;
  bool is_filtered_ = false;  // by that quality
  size_t slot_ = 0;           // the first edge that is not before the last sample
  Pace pace_;
  std::optional<HitchFinder> hitches_;
  int64_t week_ = 0;
  size_t week_first_ = 0;  // its first reading
  // Of the newest reading, and the step to it:
  size_t last_slot_ = 0;
  bool leapt_ = false;
  bool passed_edge_ = false;
};

Result<ExpiredFields> read_expired(const MeterScan& scan, SeriesId meter, const Selection& range) {
  const int64_t since_ns = range.from_ns;
  const Snapshot& snapshot = scan.snapshot;
  ExpiredFields expired;
  if (snapshot.erasure() == 0 && !snapshot.is_overlaid()) return expired;
  WEIR_ASSIGN(expired.register_ns,
              samples_expired_until_ns(snapshot, meter, Needed::row, since_ns));
  const Sensor sensor = scan.sensors.find(snapshot.source(), snapshot.catalog().name(meter));
  std::vector<std::string> fields = sibling_fields_of(scan.metering, sensor);
  if (!scan.metering.quality && !sensor.quality) fields.emplace_back(kValidField);
  for (const std::string& field : fields) {
    WEIR_ASSIGN(const std::optional<SeriesId> id, sibling_of(snapshot, meter, field));
    if (!id) continue;
    WEIR_ASSIGN(const auto own_ns, samples_expired_until_ns(snapshot, *id, Needed::row, since_ns));
    auto& until_ns = field == scan.metering.serial_field ? expired.serial_ns : expired.quality_ns;
    until_ns = std::max(until_ns, own_ns);
    if (!own_ns || field == scan.metering.serial_field) continue;
    WEIR_ASSIGN(
        const std::optional<int64_t> unmarked_ns,
        last_unmarked_ns(snapshot, {{meter}, since_ns, range.to_ns}, *id, *own_ns, scan.out));
    expired.unmarked_ns = std::max(expired.unmarked_ns, unmarked_ns);
  }
  return expired;
}

std::vector<SiblingChange> poor_until_known(SiblingCursor quality, int64_t known_from_ns) {
  std::vector<SiblingChange> changes{{INT64_MIN, kPoorQuality}};
  if (const SiblingState state = quality.state_at(known_from_ns); state != kPoorQuality)
    changes.push_back({known_from_ns, state});
  while (const SiblingChange* change = quality.step(INT64_MAX)) changes.push_back(*change);
  return changes;
}

}  // namespace

std::optional<Amount> amount_of(ValueType type, uint64_t bits, uint64_t scale, uint64_t fraction) {
  if (type == ValueType::float64) return amount_of_float(bits, scale, fraction);
  if (type != ValueType::integer && type != ValueType::unsigned_integer) return {};
  Amount value = value_as_integer(type, bits);
  if (__builtin_mul_overflow(value, Amount{scale}, &value)) return {};
  if (value < INT64_MIN || value > UINT64_MAX) return {};
  return value * fraction;
}

MeterRules rules_for(const MeterScan& scan, SeriesId meter) {
  const Sensor sensor =
      scan.sensors.find(scan.snapshot.source(), scan.snapshot.catalog().name(meter));
  return rules_of(scan.metering, sensor, scan.fraction, scan.steps_ns);
}

Status MeterQualities::read(const MeterScan& scan, const Selection& range) {
  WEIR_TRY(declared_.read(scan.snapshot, range, {}, scan.metering.quality, scan.sensors, scan.out));
  Selection others = range;
  std::erase_if(others.series, [&](SeriesId series) { return filters(series); });
  WEIR_ASSIGN(undeclared_, read_undeclared_quality(scan.snapshot, others, scan.out));
  for (const SeriesId meter : range.series) {
    WEIR_ASSIGN(const ExpiredFields expired, read_expired(scan, meter, range));
    expired_[meter] = expired;
    if (!expired.unmarked_ns) continue;
    std::vector<SiblingChange> changes = poor_until_known(of(meter), *expired.unmarked_ns + 1);
    WEIR_TRY(undeclared_.memory.keep(changes.capacity() * sizeof(SiblingChange)));
    with_expired_[meter] = std::move(changes);
  }
  return ok();
}

SiblingCursor MeterQualities::of(SeriesId meter) const {
  if (const auto own = with_expired_.find(meter); own != with_expired_.end())
    return SiblingCursor(own->second);
  return declared_.of(meter).value_or(undeclared_.of(meter));
}

std::string spell_flags(uint32_t flags) {
  static constexpr std::array kNames{
      "missing", "gap",       "rollover",        "stray_zero", "reset",       "exchange",
      "jump",    "suspect",   "unreadable",      "glitch",     "bad_quality", "stuck",
      "turn",    "filler",    "unknown_quality", "conflict",   "amended",     "estimated",
      "renamed", "ambiguous", "disputed"};
  if (flags == 0) return "ok";
  std::string text;
  for (size_t bit = 0; bit < kNames.size(); ++bit) {
    if ((flags >> bit & 1) != 0) (text += text.empty() ? "" : ",") += kNames[bit];
  }
  return text;
}

uint32_t amendment_flags(std::span<const Amendment> amendments, int64_t from_ns, int64_t to_ns) {
  uint32_t flags = 0;
  std::optional<int64_t> read_ns;  // of several readings at one time, the last counts
  for (const Amendment& one : amendments | std::views::reverse) {
    if (!one.reaches(from_ns, to_ns)) continue;
    const bool counts = one.is_reading() && std::exchange(read_ns, one.from_ns) != one.from_ns;
    flags |= counts && one.kind == Amendment::Kind::estimated ? kAmended | kEstimated : kAmended;
  }
  return flags;
}

std::span<const Amendment> amendments_in(const Snapshot& snapshot) {
  const JoinedRows* joined = JoinedRows::of(snapshot);
  return joined != nullptr ? joined->amendments() : std::span<const Amendment>();
}

std::vector<std::string> sibling_fields_of(const Metering& metering, const Sensor& meter) {
  const std::optional<QualityFilter>& quality = metering.quality ? metering.quality : meter.quality;
  std::vector<std::string> fields(kQualityFields.begin(), kQualityFields.end());
  if (quality) fields = {quality->field};
  if (!metering.serial_field.empty()) fields.push_back(metering.serial_field);
  return fields;
}

// One that was thinned out shares the verdict of the next reading.
const Amendment* first_ignored(std::span<const Amendment> amendments,
                               std::span<const Reading> readings, int64_t from_ns, int64_t to_ns) {
  for (const Amendment& one : amendments) {
    if (!one.is_reading() || !one.reaches(from_ns, to_ns)) continue;
    const auto reading = std::ranges::lower_bound(readings, one.from_ns, {}, &Reading::time_ns);
    if (reading != readings.end() && (reading->flags & kStray) != 0) return &one;
  }
  return nullptr;
}

std::optional<std::pair<Reading, Reading>> find_excess(std::span<const Reading> readings,
                                                       TimeBounds period, const MeterRules& rules) {
  constexpr int64_t kQuarterNs = kQuarterHour.count();
  const EnergyLimit& limit = rules.limit;
  const auto quarters_to = [&](const Reading& reading, Amount extra_ns) {
    Amount time_ns = std::clamp(reading.time_ns, period.from_ns, period.to_ns);
    const Amount outside_ns = reading.time_ns - time_ns;
    if (std::max(outside_ns, -outside_ns) > limit.slack_ns()) time_ns = reading.time_ns;
    const Amount length_ns = time_ns - period.from_ns + extra_ns;
    return length_ns / kQuarterNs - (length_ns % kQuarterNs < 0 ? 1 : 0);
  };
  const Reading* from = readings.data();  // the earlier reading that leaves the least room
  const Reading* last = from;
  Amount rise = 0;  // since `from`
  for (const Reading& to : readings.subspan(1)) {
    if ((to.flags & kStray) != 0) continue;
    rise += rise_between(*std::exchange(last, &to), to, rules.modulus);
    const Amount begun = quarters_to(*from, 0);
    const Amount touched = std::max<Amount>(quarters_to(to, kQuarterNs - 1) - begun, 1);
    if (rise > touched * limit.per_step()) return std::pair(*from, to);
    if (rise < (quarters_to(to, 0) - begun) * limit.per_step()) {
      from = &to;
      rise = 0;
    }
  }
  return std::nullopt;
}

void ConflictTimes::add(std::span<const TimeBounds> more) {
  std::vector<TimeBounds> all = std::exchange(stretches_, {});
  all.insert(all.end(), more.begin(), more.end());
  std::ranges::sort(all, {}, &TimeBounds::from_ns);
  for (const TimeBounds& next : all) {
    if (stretches_.empty() || stretches_.back().to_ns < next.from_ns) stretches_.push_back(next);
    stretches_.back().to_ns = std::max(stretches_.back().to_ns, next.to_ns);
  }
}

std::optional<int64_t> ConflictTimes::first_in(int64_t from_ns, int64_t to_ns) const {
  const auto first = std::ranges::lower_bound(stretches_, from_ns, {}, &TimeBounds::to_ns);
  if (first == stretches_.end() || first->from_ns > to_ns) return std::nullopt;
  return std::max(first->from_ns, from_ns);
}

Status read_meters(const MeterScan& scan, const Selection& selection,
                   absl::FunctionRef<Status(MeterHistory&)> visit) {
  return ReadingFold(scan, visit).run(selection);
}

Status check_size(const MeterHistory& history) {
  if (history.readings.size() + history.hitches.size() <= kReadingsMax) return ok();
  return too_large("a series has over {} readings to check: shorten the period, or leave it out",
                   kReadingsMax);
}

}  // namespace weir
