// Which series of a file have rows far from the time of their writing, and when those lie.
//
// A file's header has one least and one greatest time. So one device with a wrong clock, or one
// forecast, would make every query read the file. A stub therefore has this map.
#pragma once

#include <optional>
#include <span>

#include "span/span.h"

namespace weir::storage {

// Some series, and the times between which they may have rows.
struct TimePatch {
  int64_t from_ns = 0;
  int64_t to_ns = 0;
  // A bit for each id from the first on, the lowest first, compressed unless that is longer. With
  // no bits, it is every series.
  SeriesId first_series = 0;
  std::string packed_bits;
  uint64_t unpacked_bytes = 0;

  // `ids` are sorted.
  bool has_any(std::span<const SeriesId> ids) const;
};

// What a stub of level 5 has instead: the only series with rows that are stamped after that time.
struct SeriesAhead {
  int64_t after_ns = 0;
  std::vector<SeriesId> series;
  // In place of a long list, as in TimePatch.
  std::string packed_bits;
  uint64_t unpacked_bytes = 0;
};

struct TimeMap {
  // Whether the header's times say too little.
  static bool is_needed(const SpanHeader& header);
  // Blocks, and reads only the blocks with stray rows. Empty if no map is needed, or the span
  // cannot be read.
  static std::optional<TimeMap> of(const SpanPtr& span);
  static TimeMap of(const SeriesAhead& ahead);

  // `series` are sorted.
  bool may_hold(std::span<const SeriesId> series, int64_t from_ns, int64_t to_ns) const;

  std::vector<TimePatch> patches;  // every row lies in one
};

}  // namespace weir::storage
