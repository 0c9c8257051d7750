// Turns the samples of a register into readings, and thins them out.
#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>

#include "query/billing/meter_rules.h"
#include "query/scan/sibling_fields.h"

namespace weir {

// What happened to a meter. The names are those of docs/use/billing.md.
enum MeterFlag : uint32_t {
  kMissing = 1 << 0,
  kGap = 1 << 1,
  kRollover = 1 << 2,
  kStrayZero = 1 << 3,
  kReset = 1 << 4,
  kExchange = 1 << 5,
  kJump = 1 << 6,
  kSuspect = 1 << 7,
  kUnreadable = 1 << 8,
  kGlitch = 1 << 9,
  kBadQuality = 1 << 10,
  kStuck = 1 << 11,
  kTurn = 1 << 12,
  kFiller = 1 << 13,
  kUnknownQuality = 1 << 14,
  kConflict = 1 << 15,
  kAmended = 1 << 16,
  kEstimated = 1 << 17,
  kRenamed = 1 << 18,
  kAmbiguous = 1 << 19,
  kDisputed = 1 << 20,
};
inline constexpr uint32_t kStray = kStrayZero | kGlitch;  // a reading with one of these is ignored
inline constexpr uint32_t kRiseUnknown = kReset | kExchange | kJump | kSuspect | kTurn;

// "ok", or the names with commas between.
std::string spell_flags(uint32_t flags);

// For the amendments that reach into these times.
uint32_t amendment_flags(std::span<const Amendment> amendments, int64_t from_ns, int64_t to_ns);

// Weeks are numbered from the one that starts at time zero.
inline constexpr int64_t kWeekNs = Duration(7 * 24h).count();
inline int64_t week_of(int64_t time_ns) { return time_ns / kWeekNs - (time_ns % kWeekNs < 0); }
inline int64_t start_of_week(int64_t week) {
  return static_cast<int64_t>(std::clamp<Amount>(Amount{week} * kWeekNs, INT64_MIN, INT64_MAX));
}

inline constexpr int64_t kThinningNs = Duration(1min).count();
// From this scale on, a float is rounded: what is left is finer than any meter measures.
inline constexpr uint64_t kRoundingScale = 1000;

// As a cast does, which for 128 bits is a slow call.
inline double to_double(Amount amount) {
  const auto narrow = static_cast<int64_t>(amount);
  return narrow == amount ? static_cast<double>(narrow) : static_cast<double>(amount);
}

// Empty if the sample is unreadable. See MeterScan.
std::optional<Amount> amount_of(ValueType type, uint64_t bits, uint64_t scale, uint64_t fraction);

struct Reading {
  Amount value = 0;
  int64_t time_ns = 0;
  uint64_t count = 1;            // with the readings just before it that were thinned out
  int64_t other_ns = INT64_MIN;  // of the last sample before it in its week with another value
  bool repeats = false;          // a sample beside it in its week has the same value
  bool is_unvouched = false;     // its key has a quality field, which does not say that it is good
  // The verdict:
  uint32_t flags = 0;     // of the reading, and of the step that leads to it
  bool is_break = false;  // that step is a fall or a leap
  bool may_lag = false;   // perhaps frozen, so no period may start or end with it
};

// From one reading to the next that is not stray, unless that has a flag of kRiseUnknown.
inline Amount rise_between(const Reading& from, const Reading& to, Amount modulus) {
  return to.value - from.value + ((to.flags & kRollover) != 0 ? modulus : 0);
}

// A standstill that nothing vouches for, as far as it was read (meter_standstills.h).
struct Stop {
  Amount value = 0;
  int64_t first_ns = 0;
  int64_t last_ns = 0;
  int64_t lags_through_ns = 0;
  bool is_abrupt = false;
};

// When a meter's samples are in conflict (meter_conflicts.h).
class ConflictTimes {
 public:
  void add(std::span<const TimeBounds> more);
  // The first such time in this range.
  std::optional<int64_t> first_in(int64_t from_ns, int64_t to_ns) const;

 private:
  std::vector<TimeBounds> stretches_;  // in order, and apart
};

// For each field of a meter, as `expired_until_ns` of store/read/expired_series.h.
struct ExpiredFields {
  // Whether readings of this time have outlived that sibling's samples.
  bool outlives(std::optional<int64_t> sibling_ns, int64_t time_ns) const {
    return sibling_ns > register_ns && time_ns <= sibling_ns;
  }

  std::optional<int64_t> register_ns;
  std::optional<int64_t> quality_ns;
  std::optional<int64_t> serial_ns;
  std::optional<int64_t> unmarked_ns;  // the last reading whose quality may have expired
};

// A fast meter is thinned to about two readings a minute, and an idle one to the ends of its
// standstill. Both sides of every fall and leap stay. What stays of a week depends on the samples
// of that week alone.
struct MeterHistory {
  SeriesId series = 0;
  MeterRules rules;
  std::vector<Reading> readings;  // in time order
  // Those next to an edge of the period that were thinned out. Each counts from the last of
  // `readings` before it.
  std::vector<Reading> beside_edges;
  std::vector<Stop> hitches;  // see meter_hitches.h
  std::vector<Stop> stops;    // those that make a reading lag, some more than once
  // kUnreadable, kBadQuality and kFiller, for samples that gave no reading. Entry i is for the
  // times up to and including edge i, and the last is for those after the period.
  std::vector<uint32_t> left_out;
  ConflictTimes conflicts;
  ExpiredFields expired;
};

// The first amended reading in these times that the verdicts have left out.
const Amendment* first_ignored(std::span<const Amendment> amendments,
                               std::span<const Reading> readings, int64_t from_ns, int64_t to_ns);

// Two readings between which the register rose by more than `energy_max` for each quarter hour of
// the `period` that the time between them touches. All steps of `readings` must be known.
std::optional<std::pair<Reading, Reading>> find_excess(std::span<const Reading> readings,
                                                       TimeBounds period, const MeterRules& rules);

// What the meters of a scan share. Amounts are `fraction` times the scaled register; if that is 1,
// a sample that is not whole after scaling is unreadable.
struct MeterScan {
  const Snapshot& snapshot;
  const Metering& metering;
  const SensorCatalog& sensors;
  uint64_t fraction;
  std::span<const int64_t> steps_ns;  // see `rules_of`
  PageBuilder& out;
};

// Those of the one meter of an overlaid snapshot, by time and number.
std::span<const Amendment> amendments_in(const Snapshot& snapshot);

// The fields of its key that a meter's bill reads.
std::vector<std::string> sibling_fields_of(const Metering& metering, const Sensor& meter);

MeterRules rules_for(const MeterScan& scan, SeriesId meter);

// Each meter's declared quality, or else the one that its key has anyway.
class MeterQualities {
 public:
  Status read(const MeterScan& scan, const Selection& range);
  // Where the quality in force may have expired, it counts as poor.
  SiblingCursor of(SeriesId meter) const;
  const ExpiredFields& expired(SeriesId meter) const { return expired_.at(meter); }
  // Whether only good samples count.
  bool filters(SeriesId meter) const { return declared_.of(meter).has_value(); }

 private:
  DeclaredQualities declared_;
  SiblingFields undeclared_;
  absl::flat_hash_map<SeriesId, ExpiredFields> expired_;
  absl::flat_hash_map<SeriesId, std::vector<SiblingChange>> with_expired_;
};

// Visits each selected series in turn.
Status read_meters(const MeterScan& scan, const Selection& selection,
                   absl::FunctionRef<Status(MeterHistory&)> visit);

// Refuses a history that would take too much memory.
Status check_size(const MeterHistory& history);

}  // namespace weir
