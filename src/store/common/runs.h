#pragma once

#include <vector>

#include "store/common/range.h"

namespace weir {

// Disjoint ranges in order. Beyond kRunsMax the furthest are left out.
struct Runs {
  static constexpr size_t kRunsMax = 256;

  std::vector<Range> runs;

  // `range` must not begin before the last one ends.
  void append(Range range);
  bool covers(Range range) const;
  // The positions that at least `count` of `all` have.
  static Runs in_at_least(size_t count, const std::vector<Runs>& all);

  bool operator==(const Runs&) const = default;
};

}  // namespace weir
