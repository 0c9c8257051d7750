#include "office/lineage/given_up.h"

#include <algorithm>

#include "store/lineage/history.h"

namespace weir::office {

std::vector<Range> given_up_in(const OfficeStore& store, Range range, bool is_own) {
  std::vector<Range> parts;
  const storage::History& history = store.history();
  const std::vector<LineageBreak>& breaks = store.breaks();
  const auto era_after = [&](size_t index) -> const storage::Era& {
    return history.ingesters()[index + 1]->era();
  };
  for (size_t gap = history.first_kept_era(); gap < breaks.size(); ++gap) {
    const LineageBreak& facts = breaks[gap];
    // A run that was admitted far from its parting lacks what lies between.
    const bool precedes_a_run = facts.admitted && !is_own;
    if (!(precedes_a_run || storage::goes_on_past_a_gap(facts)) ||
        era_after(gap).floor().position() > facts.new_after)
      continue;
    const Position after = precedes_a_run ? facts.shared_through : facts.old_last;
    Range part{std::max(range.after, after), std::min(range.last, facts.new_after)};
    if (is_own) part.last = std::min(part.last, history.shared_with_newest(gap + 1));
    bool is_shown = part.after >= part.last;
    for (size_t later = precedes_a_run ? 0 : gap + 1; later < breaks.size() && !is_shown; ++later) {
      const Range read{breaks[later].new_after, era_after(later).read_through()};
      is_shown = (is_own || breaks[later].admitted) && read.covers(part);
    }
    if (!is_shown) parts.push_back(part);
  }
  return parts;
}

}  // namespace weir::office
