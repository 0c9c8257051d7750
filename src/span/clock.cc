#include "span/clock.h"

#include <algorithm>
#include <cstring>

namespace weir::codec {
namespace {

template <class T>
bool same_bytes(std::span<const T> a, std::span<const T> b) {
  return a.empty() || std::memcmp(a.data(), b.data(), a.size_bytes()) == 0;
}

bool is_same(Moments clock, size_t place, Moments rows, size_t row) {
  return clock.times_ns[place] == rows.times_ns[row] &&
         (rows.ticks.empty() || clock.ticks[place] == rows.ticks[row]);
}

}  // namespace

bool same_moments(Moments a, Moments b) {
  return a.size() == b.size() && same_bytes(a.times_ns, b.times_ns) && same_bytes(a.ticks, b.ticks);
}

void Clock::resize(size_t size, bool with_ticks) {
  times_ns.resize(size);
  ticks.resize(with_ticks ? size : 0);
}

void Clock::append(Moments more) {
  times_ns.insert(times_ns.end(), more.times_ns.begin(), more.times_ns.end());
  ticks.insert(ticks.end(), more.ticks.begin(), more.ticks.end());
}

bool may_share(Moments clock, Moments rows) {
  const size_t probes = std::min<size_t>(rows.size(), 4 + rows.size() / 256);
  size_t found = 0;
  for (size_t i = 0; i < probes; ++i) {
    const int64_t time_ns = rows.times_ns[(2 * i + 1) * rows.size() / (2 * probes)];
    found += static_cast<size_t>(std::ranges::binary_search(clock.times_ns, time_ns));
  }
  return 2 * found >= probes;
}

void find_extras(Moments clock, Moments rows, Clock& extras) {
  extras.resize(0, false);
  size_t place = 0;
  for (size_t row = 0; row < rows.size(); ++row) {
    bool found = false;
    while (!found && place < clock.size() && clock.times_ns[place] <= rows.times_ns[row]) {
      found = is_same(clock, place++, rows, row);
    }
    if (found) continue;
    extras.times_ns.push_back(rows.times_ns[row]);
    if (!rows.ticks.empty()) extras.ticks.push_back(rows.ticks[row]);
  }
}

void merge_extras(Moments clock, Moments extras, Clock& out) {
  size_t to = out.size();
  const bool with_ticks = !clock.ticks.empty();
  out.resize(to + clock.size() + extras.size(), with_ticks);
  const auto add = [&](Moments from, size_t i) {
    if (with_ticks) out.ticks[to] = from.ticks[i];
    out.times_ns[to++] = from.times_ns[i];
  };
  size_t place = 0;
  for (size_t extra = 0; extra < extras.size(); ++extra) {
    const int64_t time_ns = extras.times_ns[extra];
    while (place < clock.size() && clock.times_ns[place] <= time_ns) add(clock, place++);
    add(extras, extra);
  }
  while (place < clock.size()) add(clock, place++);
}

void find_skips(Moments clock, Moments rows, std::span<uint64_t> skips) {
  size_t place = 0;
  for (size_t row = 0; row < rows.size(); ++row) {
    const size_t next = place;
    while (!is_same(clock, place, rows, row)) ++place;
    skips[row] = place++ - next;
  }
}

bool pick_moments(Moments clock, std::span<const uint64_t> skips, std::span<int64_t> times_ns,
                  std::span<Position> ticks) {
  size_t place = 0;
  for (size_t row = 0; row < skips.size(); ++row) {
    if (skips[row] >= clock.size() - place) return false;
    place += skips[row];
    if (!ticks.empty()) ticks[row] = clock.ticks[place];
    times_ns[row] = clock.times_ns[place++];
  }
  return true;
}

}  // namespace weir::codec
