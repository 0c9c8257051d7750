#include "store/lineage/late_file.h"

#include <ranges>
#include <set>

#include "span/merge.h"
#include "store/read/snapshot_parts.h"

namespace weir::storage {
namespace {

// The stages in the names of the files that follow `range` of the ingester's era.
std::set<uint64_t> stages_after(const History& history, const SpanIngester& ingester, Range range) {
  std::set<uint64_t> stages;
  for (const auto& one : history.ingesters() | std::views::reverse) {
    const bool is_own = one.get() == &ingester;
    const Era::Entries& entries = one->era().entries();
    for (auto next = entries.upper_bound(is_own ? range.last : Position{}); next != entries.end();
         ++next) {
      if (next->second.stored.file) stages.insert(next->second.stored.file->name().thinned);
    }
    if (is_own) break;
  }
  stages.erase(0);
  return stages;
}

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
  for (const auto& [id, name] : names) {
    if (past.has_erased(SeriesView::of(name), last.log_time)) erased.insert(id);
  }
  const MergeOptions options{.expired = [&](SeriesId id) { return erased.contains(id); },
                             .ahead_after_ns = plausible_until(last.wall_ns)};
  return merge_spans({&span, 1}, options, out).status();
}

}  // namespace

bool PastThinning::has_erased(const SeriesView& name, Duration written) const {
  const auto by_name = [&](const auto& one) { return one.first.expired(name, one.second); };
  const auto by_candidate = [&](const Retention& retention) {
    return retention.expired(name, std::max(reached - written, Duration{}) + *retention.shortest());
  };
  return std::ranges::any_of(named, by_name) ||
         (!candidates.empty() && std::ranges::all_of(candidates, by_candidate));
}

std::optional<PastThinning> PastThinning::after(const History& history,
                                                const SpanIngester& ingester, Range range) {
  std::vector<RetentionSetting> settings = history.context().retention_so_far;
  std::erase_if(settings, [](const RetentionSetting& one) { return one.rules.empty(); });
  const Era& era = ingester.era();
  if (settings.empty() || !era.wants(range, SpanKind::sealed)) return std::nullopt;

  const std::set<uint64_t> stages = stages_after(history, ingester, range);
  const std::optional<Duration> reached = start_of_last_thinned(era, range.last);
  PastThinning past{.reached = reached.value_or(0ns)};
  for (const RetentionSetting& setting : settings) {
    const Retention retention(setting);
    std::set<Duration> lengths{setting.keep};
    for (const RetentionRule& rule : setting.rules) lengths.insert(rule.keep);
    for (const Duration length : lengths) {
      if (stages.contains(retention.stage(length))) past.named.emplace_back(retention, length);
    }
    const std::optional<Duration> shortest = retention.shortest();
    if (!reached || !shortest) continue;
    // A rule that is longer than that file is old has not thinned it. Later eras add to its age.
    const Duration age = era.entries().rbegin()->second.stored.header().last.log_time - *reached;
    if (era.end() || age >= *shortest) past.candidates.push_back(retention);
  }
  if (past.named.empty() && past.candidates.empty()) return std::nullopt;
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
