#include "link/receive/wants.h"

#include <algorithm>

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

bool Wants::wants(Range range) const {
  return !stored.covers(range) || (solving && !kept.covers(range));
}

bool Wants::wants(const PacketLabel& label) const {
  return std::ranges::any_of(label.terms, [&](const Term& term) { return wants(term.span.range); });
}

}  // namespace weir
