#include "office/lineage/given_up.h"

#include <algorithm>

#include "store/lineage/admitted_runs.h"
#include "store/lineage/history.h"

namespace weir::office {
namespace {

// Whether some era shows that part of a gap, which begins after `gap_after`. Another history has
// the same positions, so those alone do not tell.
bool is_shown(const OfficeStore& store, Range part, Position gap_after, bool is_own) {
  const storage::History& history = store.history();
  const std::vector<LineageBreak>& breaks = store.breaks();
  for (size_t era = 1; era <= breaks.size(); ++era) {
    const LineageBreak& facts = breaks[era - 1];
    if (!Range{facts.new_after, history.ingesters()[era]->era().read_through()}.covers(part))
      continue;
    const AdmittedRun* run = storage::run_shown_by(era, breaks);
    const bool is_of_that_history =
        run == nullptr ? is_own && history.shared_with_newest(era) >= part.last
                       : (is_own ? run->is_of_followed : facts.shared_through >= gap_after);
    if (is_of_that_history) return true;
  }
  return false;
}

}  // namespace

std::vector<Range> given_up_in(const OfficeStore& store, Range range, bool is_own) {
  std::vector<Range> parts;
  const storage::History& history = store.history();
  for (size_t era = history.first_kept_era() + 1; era <= store.breaks().size(); ++era) {
    const LineageBreak& facts = store.breaks()[era - 1];
    // A run that was admitted far from its parting lacks what lies between.
    const bool precedes_a_run = facts.admitted && !is_own;
    const Position after = precedes_a_run ? facts.shared_through : facts.old_last;
    Range part{std::max(range.after, after), std::min(range.last, facts.new_after)};
    if (part.after >= part.last || !(precedes_a_run || storage::goes_on_past_a_gap(facts)) ||
        history.ingesters()[era]->era().floor().position() > facts.new_after)
      continue;
    if (is_own) part.last = std::min(part.last, history.shared_with_newest(era));
    if (part.after < part.last && !is_shown(store, part, after, is_own)) parts.push_back(part);
  }
  return parts;
}

}  // namespace weir::office
