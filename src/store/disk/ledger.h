// The store's two small files (docs/internals/formats/store.md).
#pragma once

#include "store/common/lineage_break.h"
#include "store/disk/stored.h"

namespace weir::storage {

// Of a series that was registered before its era began: the era's first row or deletion of it lies
// within these positions.
struct FirstUse {
  SeriesId id = 0;
  Range within;
};

// What must be remembered of a lineage's expired spans.
struct Ledger {
  uint64_t lineage = 0;
  Mark floor;  // the end of the last expired span
  SpanNotes notes;
  std::vector<NamedSeries> names;
  std::vector<StampedAhead> erased_ahead;  // as in span/ahead.h; not in version 1
  // No row that was dropped ahead of its retention is stamped later, but for those in
  // `erased_ahead`. Releases up to 0.3.0 did not note it.
  std::optional<int64_t> dropped_through_ns;
  std::vector<FirstUse> first_uses;  // of `names`, as far as they may lie after the floor
  // The last boundary of each leadership that has ended, in order. Up to 0.4.0 none was noted.
  std::vector<Boundary> epoch_ends;

  static constexpr size_t kPackedFields = 5;
};

std::string encode_ledger(const Ledger& ledger);
Result<Ledger> decode_ledger(std::string_view bytes);

std::string encode_breaks(const std::vector<LineageBreak>& breaks);
Result<std::vector<LineageBreak>> decode_breaks(std::string_view bytes);

}  // namespace weir::storage
