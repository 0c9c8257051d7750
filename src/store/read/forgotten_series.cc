#include "store/read/forgotten_series.h"

#include <algorithm>
#include <map>

#include "span/delete_pattern.h"

namespace weir::storage {
namespace {

struct Sought {
  KeyParts key;
  SeriesId registered = 0;  // at the first of the deletions
  ForgottenSeries found;
};

// A break without a seam leaves out the deletes from before its ruling, which may be older than the
// rows of a history that they never knew.
Duration followed_from(const SnapshotParts& parts, size_t era) {
  if (era == 0) return Duration::min();
  const auto facts = [&]() -> const LineageBreak& { return parts.breaks[era - 1].facts; };
  while (era > 1 && facts().log_time == 0ns && !facts().seam) --era;
  return facts().seam ? Duration::min() : facts().log_time;
}

std::map<SeriesPattern, Sought> patterns_of(const EraView& era, Duration after,
                                            const Selection& selection) {
  const std::span<const AppliedDeletion> deletions = deletions_in(era);
  std::map<SeriesPattern, Sought> patterns;
  for (const AuditEvent& event : era.notes->audit) {
    if (!is_pattern_event(event)) continue;
    const auto deletion =
        std::ranges::lower_bound(deletions, event.position, {}, &AppliedDeletion::position);
    if (deletion == deletions.end() || deletion->position != event.position ||
        deletion->to_ns < selection.from_ns || deletion->from_ns > selection.to_ns) {
      continue;
    }
    const std::optional<DeletePattern> asked = pattern_in(event);
    if (!asked || asked->log_time <= after) continue;
    const auto [sought, is_new] = patterns.try_emplace(asked->pattern);
    if (is_new) sought->second = {split_key(asked->pattern.key), asked->registered};
    sought->second.found.deletions.push_back(&*deletion);
  }
  return patterns;
}

}  // namespace

std::vector<ForgottenSeries> forgotten_series(const SnapshotParts& parts, size_t era,
                                              const Selection& selection, const IdMap* seam) {
  std::vector<const IdMap*> others;
  for (const EraView& earlier : std::span(parts.eras).first(era))
    others.push_back(earlier.ids.get());
  if (seam != nullptr) others.push_back(seam);
  if (others.empty()) return {};
  std::map<SeriesPattern, Sought> patterns =
      patterns_of(parts.eras[era], followed_from(parts, era), selection);
  if (patterns.empty()) return {};
  SeriesId always_known = std::numeric_limits<SeriesId>::max();
  for (const auto& [pattern, sought] : patterns) {
    always_known = std::min(always_known, sought.registered);
  }
  for (const SeriesId id : selection.series) {
    const auto has_it = [id](const IdMap* ids) { return ids->to_lineage(id).has_value(); };
    if (parts.eras[era].ids->to_lineage(id).value_or(always_known) < always_known ||
        std::ranges::none_of(others, has_it)) {
      continue;
    }
    const SeriesView name = parts.catalog->name(id);
    const KeyParts key = split_key(name.key);
    for (auto& [pattern, sought] : patterns) {
      if (pattern.admits(name.db, name.field) && includes(key, sought.key)) {
        sought.found.store_ids.push_back(id);
      }
    }
  }
  std::vector<ForgottenSeries> all;
  for (auto& [pattern, sought] : patterns) {
    if (!sought.found.store_ids.empty()) all.push_back(std::move(sought.found));
  }
  return all;
}

}  // namespace weir::storage
