#include "store/common/runs.h"

#include <algorithm>
#include <map>

namespace weir {

void Runs::append(Range range) {
  if (range.after >= range.last) return;
  if (!runs.empty() && runs.back().last == range.after) {
    runs.back().last = range.last;
  } else if (runs.size() < kRunsMax) {
    runs.push_back(range);
  }
}

bool Runs::covers(Range range) const {
  const auto run = std::ranges::lower_bound(runs, range.last, {}, &Range::last);
  return run != runs.end() && run->covers(range);
}

Runs Runs::in_at_least(size_t count, const std::vector<Runs>& all) {
  std::map<Position, int64_t> steps;  // in how many have what follows that position
  for (const Runs& one : all) {
    for (const Range& run : one.runs) {
      ++steps[run.after];
      --steps[run.last];
    }
  }
  Runs common;
  Position from;
  int64_t having = 0;
  for (const auto& [position, step] : steps) {
    if (std::cmp_greater_equal(having, count)) common.append({from, position});
    from = position;
    having += step;
  }
  return common;
}

}  // namespace weir
