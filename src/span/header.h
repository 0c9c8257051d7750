// What a span says about itself, and what it carries besides rows.
#pragma once

#include <cstdint>
#include <limits>
#include <string>
#include <vector>

#include "span/model.h"

namespace weir {

// A compacted span is a sealed one that covers several seals.
enum class SpanKind : uint8_t { live, sealed };

// Everything written in positions (after, last] of one chain.
struct SpanHeader {
  std::string source;
  uint64_t lineage = 0;
  SpanKind kind = SpanKind::live;
  Boundary after;
  Boundary last;
  // How many seals had been closed, and series registered, at `after` and at `last`.
  uint64_t seals_before = 0;
  uint64_t seals_after = 0;
  SeriesId series_before = 0;
  SeriesId series_after = 0;

  // The encoder fills in the rest.
  uint64_t row_count = 0;
  // Of all rows written in the range, whatever their encoding. The checksums of adjacent spans
  // add up (modulo 2^64) to that of their merger.
  uint64_t row_checksum = 0;
  uint64_t expired_checksum = 0;  // the part of row_checksum whose rows retention has removed
  int64_t min_time_ns = std::numeric_limits<int64_t>::max();
  int64_t max_time_ns = std::numeric_limits<int64_t>::min();
  // So that a reader need not load the notes to learn that there are none.
  uint64_t deletion_count = 0;
  uint64_t audit_count = 0;

  bool closes_seal() const { return seals_after > seals_before; }
  bool operator==(const SpanHeader&) const = default;
};

// Each list is in log order, and lies in (after, last].
struct SpanNotes {
  std::vector<Epoch> epochs;  // those begun in the span
  std::vector<Deletion> deletions;
  std::vector<AuditEvent> audit;

  bool operator==(const SpanNotes&) const = default;
};

// The first and last time of some rows of one series (ahead.h).
struct StampedAhead {
  SeriesId series = 0;
  int64_t from_ns = 0;
  int64_t to_ns = 0;

  bool operator==(const StampedAhead&) const = default;
};

struct NamedSeries {
  SeriesId id = 0;
  SeriesName name;

  bool operator==(const NamedSeries&) const = default;
};

// Of a block that holds one series. Overwritten and deleted rows are counted like any other.
struct BlockSummary {
  bool times_rise = false;              // strictly, so no row in the block overwrites another
  ValueType type = ValueType::float64;  // of every row; for strings, what follows is zero
  uint64_t min_bits = 0;                // compared as `type`; no row is NaN
  uint64_t max_bits = 0;
  uint64_t first_bits = 0;
  uint64_t last_bits = 0;
  double sum = 0;  // of the values as doubles, in row order

  bool operator==(const BlockSummary&) const = default;
};

// A block is a slice of the span's rows, which are sorted by series, then time, then write order.
// A series, and even the rewrites of one timestamp, may continue in the next block.
struct BlockInfo {
  SeriesId first_series = 0;
  SeriesId last_series = 0;
  int64_t min_time_ns = 0;
  int64_t max_time_ns = 0;
  uint32_t row_count = 0;
  bool continues_time = false;  // the next block begins by rewriting this block's last row
  // A long series gets blocks of its own. They have a summary unless they hold NaNs or several
  // types.
  bool has_summary = false;
  BlockSummary summary;
  uint64_t offset = 0;
  uint32_t size = 0;
  uint64_t checksum = 0;

  bool operator==(const BlockInfo&) const = default;
};

}  // namespace weir
