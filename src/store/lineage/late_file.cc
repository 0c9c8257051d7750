#include "store/lineage/late_file.h"

#include <ranges>
#include <set>

#include "span/merge.h"
#include "store/read/snapshot_parts.h"
#include "store/write/merge_plan.h"

namespace weir::storage {
namespace {

std::optional<Duration> start_of_last_thinned(const Era& era, Position after) {
  for (const auto& [last, entry] : era.entries() | std::views::reverse) {
    if (last <= after) break;
    if (entry.stored.header().expired_checksum != 0) return entry.stored.header().after.log_time;
  }
  return std::nullopt;
}

Status write_thinned(const PastThinning& past, const Draft& whole, File& out) {
  WEIR_ASSIGN(const SpanPtr span, Span::open(whole.file));
  const Boundary& last = span->header().last;
  WEIR_ASSIGN(const std::vector<NamedSeries> names, span->names());
  std::set<SeriesId> erased;
  for (const RetentionSetting& setting : past.settings) {
    const Retention retention(setting);
    const Duration age =
        std::max(past.reached - last.log_time, Duration{}) + retention.shortest().value_or(0ns);
    for (const auto& [id, name] : names) {
      if (retention.expired(SeriesView::of(name), age)) erased.insert(id);
    }
  }
  const MergeOptions options{.expired = [&](SeriesId id) { return erased.contains(id); },
                             .ahead_after_ns = plausible_until(last.wall_ns)};
  return merge_spans({&span, 1}, options, out).status();
}

}  // namespace

std::optional<PastThinning> PastThinning::after(const History& history,
                                                const SpanIngester& ingester, Range range) {
  PastThinning past{.settings = history.context().retention_so_far};
  std::erase_if(past.settings, [](const RetentionSetting& one) { return one.rules.empty(); });
  const Era& era = ingester.era();
  if (past.settings.empty() || !era.wants(range, SpanKind::sealed)) return std::nullopt;

  std::optional<Duration> reached = start_of_last_thinned(era, range.last);
  for (const auto& later : history.ingesters() | std::views::reverse) {
    if (later.get() == &ingester) break;
    if (!start_of_last_thinned(later->era(), {})) continue;
    // A later era has a log time of its own, and all of this one is older.
    reached =
        era.entries().empty() ? 0ns : era.entries().rbegin()->second.stored.header().last.log_time;
  }
  if (!reached) return std::nullopt;
  past.reached = *reached;
  return past;
}

Result<Draft> PastThinning::apply(SegmentFolder& folder, const Draft& whole) const {
  Result<Draft> thinned = folder.begin_draft();
  Status written = thinned.ok() ? write_thinned(*this, whole, *thinned->file) : thinned.status();
  folder.discard(whole);
  if (written.ok()) return thinned;
  if (thinned.ok()) folder.discard(*thinned);
  return written;
}

}  // namespace weir::storage
