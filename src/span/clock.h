// A clock lists the moments at which one device reported. The device's fields share it: each stores
// only how many of its moments to skip before each row.
//
//   clock     10  21  30  42
//   field a   10  21      42     skips 0 0 1
//   field b       21  30  42     skips 1 0 0
#pragma once

#include <span>
#include <vector>

#include "span/model.h"

namespace weir::codec {

// Times in rising order, and the tick in which each was written.
struct Moments {
  std::span<const int64_t> times_ns;
  std::span<const Position> ticks;  // empty in a span of one tick, and if a reader needs none

  size_t size() const { return times_ns.size(); }
  Moments part(size_t begin, size_t count) const {
    return {times_ns.subspan(begin, count), ticks.empty() ? ticks : ticks.subspan(begin, count)};
  }
};

bool same_moments(Moments a, Moments b);

struct Clock {
  std::vector<int64_t> times_ns;
  std::vector<Position> ticks;

  size_t size() const { return times_ns.size(); }
  Moments moments() const { return {times_ns, ticks}; }
  void resize(size_t size, bool with_ticks);
  void append(Moments more);
};

// Judging by a few of the rows, whether the clock has most of their times.
bool may_share(Moments clock, Moments rows);

// Replaces `extras` with the moments of `rows` that the clock lacks.
void find_extras(Moments clock, Moments rows, Clock& extras);

// Appends both to `out`, by time. Among equal times the clock's come first.
void merge_extras(Moments clock, Moments extras, Clock& out);

// The clock has all of the rows' moments.
void find_skips(Moments clock, Moments rows, std::span<uint64_t> skips);

// The reverse. False if the skips lead past the clock's end.
bool pick_moments(Moments clock, std::span<const uint64_t> skips, std::span<int64_t> times_ns,
                  std::span<Position> ticks);

}  // namespace weir::codec
