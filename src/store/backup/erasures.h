// Compares what retention has erased from one era in a backup, and from the same era in the store.
#pragma once

#include <algorithm>

#include "store/backup/era_copy.h"
#include "store/backup/present.h"

namespace weir::storage {

// Of those `spans` that end in `range`.
template <class Measure>
uint64_t sum_in(const std::vector<Stored>& spans, Range range, Measure measure) {
  const auto last_of = [](const Stored& stored) { return stored.range().last; };
  uint64_t sum = 0;
  for (auto next = std::ranges::upper_bound(spans, range.after, {}, last_of);
       next != spans.end() && last_of(*next) <= range.last; ++next) {
    sum += measure(*next);
  }
  return sum;
}

// Whether the backup has forgotten rows that the store shows.
bool has_forgotten_shown_rows(const Present& present, const EraCopy& era);

// Whether the store has erased what follows the backup's files.
bool has_expired_past(const Present& present, const EraCopy& era);

// Whether the store has erased all that the backup has.
bool has_all_expired(const Present& present, const EraCopy& era);

// The backup's spans that `stored` would take the place of, if a rule has erased rows of theirs.
std::vector<Stored> with_more_rows_than(const Present& present, const EraCopy& era,
                                        const Stored& stored);

}  // namespace weir::storage
