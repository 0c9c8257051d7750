// Turns the samples of a register into readings, and thins them out.
#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>

#include "query/energy.h"

namespace weir {

// A scaled register, or a difference of two.
using Amount = __int128;

// What happened to a meter. The names are those of docs/billing.md.
enum MeterFlag : uint16_t {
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
};
inline constexpr uint16_t kStray = kStrayZero | kGlitch;  // a reading with one of these is ignored
inline constexpr uint16_t kRiseUnknown = kReset | kExchange | kJump | kSuspect | kStuck | kTurn;

// A meter has been seen at work after this many changes, and is idle after a standstill this long.
inline constexpr size_t kWorkingChanges = 16;
inline constexpr int64_t kIdleReachNs = Duration(21 * 24h).count();

// "ok", or the names with commas between.
std::string spell_flags(uint16_t flags);

// Weeks are numbered from the one that starts at time zero.
inline constexpr int64_t kWeekNs = Duration(7 * 24h).count();
inline int64_t week_of(int64_t time_ns) { return time_ns / kWeekNs - (time_ns % kWeekNs < 0); }
inline int64_t start_of_week(int64_t week) {
  return static_cast<int64_t>(std::clamp<Amount>(Amount{week} * kWeekNs, INT64_MIN, INT64_MAX));
}

struct Reading {
  Amount value = 0;
  int64_t time_ns = 0;
  uint64_t count = 1;         // with the readings just before it that were thinned out
  uint16_t flags = 0;         // of the reading, and of the step that leads to it
  bool may_lag = false;       // perhaps frozen, so no period may start or end with it
  bool may_catch_up = false;  // the step to it ends such a standstill
};

// From one reading to the next that is not stray, unless that has a flag of kRiseUnknown.
inline Amount rise_between(const Reading& from, const Reading& to, Amount modulus) {
  return to.value - from.value + ((to.flags & kRollover) != 0 ? modulus : 0);
}

// The readings after the first of these times, and up to the second, repeat a value that may have
// been frozen (meter_hitches.h).
struct Hitch {
  int64_t since_ns = 0;
  int64_t last_ns = 0;
  int64_t lags_until_ns = INT64_MIN;  // if it caught up over several steps
};

// A fast meter is thinned to about two readings a minute, and an idle one to the ends of its
// standstill. Both sides of every fall and leap stay. What stays of a week depends on the samples
// of that week alone.
struct MeterHistory {
  SeriesId series = 0;
  std::vector<Reading> readings;  // in time order
  // Those next to an edge of the period that were thinned out. Each counts from the last of
  // `readings` before it.
  std::vector<Reading> beside_edges;
  std::vector<Hitch> hitches;  // in time order
  // kUnreadable and kBadQuality, for samples that gave no reading. Entry i is for the times up to
  // and including edge i, and the last is for those after the period.
  std::vector<uint16_t> left_out;
};

// Visits each selected series in turn. Amounts are `fraction` times the scaled register; if that is
// 1, a sample that is not whole after scaling is unreadable.
Status read_meters(const Snapshot& snapshot, const Selection& selection, const Metering& metering,
                   uint64_t fraction, absl::FunctionRef<Status(MeterHistory&)> visit,
                   PageBuilder& out);

// Refuses a history that would take too much memory.
Status check_size(const MeterHistory& history);

}  // namespace weir
