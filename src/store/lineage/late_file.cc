#include "store/lineage/late_file.h"

#include <absl/cleanup/cleanup.h>

#include <ranges>
#include <set>

#include "base/damage.h"
#include "span/merge.h"
#include "span/thinned.h"
#include "store/read/make_rollup.h"

namespace weir::storage {
namespace {

// The files that lack rows, and hold the end of `range` of the ingester's era or follow it.
std::vector<Stored> thinned_from(const History& history, const SpanIngester& ingester,
                                 Range range) {
  std::vector<Stored> files;
  const auto is_earlier = [&](const auto& one) { return one.get() != &ingester; };
  for (const auto& one : history.ingesters() | std::views::drop_while(is_earlier)) {
    const Era::Entries& entries = one->era().entries();
    for (auto next = entries.lower_bound(one.get() == &ingester ? range.last : Position{});
         next != entries.end(); ++next) {
      if (next->second.stored.header().expired_checksum != 0) files.push_back(next->second.stored);
    }
  }
  return files;
}

// The rules on record, and the age, that a stage in a file's name stands for.
std::optional<std::pair<Retention, Duration>> rule_of_stage(const History& history,
                                                            uint64_t stage) {
  for (const RetentionSetting& setting : history.context().retention_so_far) {
    const Retention retention(setting);
    for (const Duration length : retention.lengths()) {
      if (stage != 0 && retention.stage(length) == stage) return std::pair(retention, length);
    }
  }
  return std::nullopt;
}

Result<std::set<SeriesId>> erased_series(const PastThinning& past, const Span& span) {
  std::set<SeriesId> erased;
  std::map<SeriesName, SeriesId> open;
  WEIR_TRY(span.for_each_name([&](const NamedSeries& series) {
    const auto expires = [&](const auto& rules) {
      return rules.first.expired(SeriesView::of(series.name), rules.second);
    };
    if (std::ranges::any_of(past.named, expires)) {
      erased.insert(series.id);
    } else {
      open.emplace(series.name, series.id);
    }
  }));
  LostSeries search;
  for (const SpanPtr& later : past.later) {
    if (search.decided_count() == open.size()) break;
    const Status read =
        search.look_at(later, [&](const SeriesName& name) { return open.contains(name); });
    if (!is_damage(read)) WEIR_TRY(read);
  }
  for (const SeriesName& name : search.lost()) erased.insert(open.at(name));
  return erased;
}

Status write_thinned(const PastThinning& past, const Draft& whole, SegmentFolder& folder,
                     File& out) {
  WEIR_ASSIGN(const SpanPtr span, Span::open(whole.file));
  WEIR_ASSIGN(const std::set<SeriesId> erased, erased_series(past, *span));
  const auto fate_of = [&](const NamedSeries& series) {
    const auto keeps = [&](const auto& rules) {
      return rules.first.has_only_rollups(SeriesView::of(series.name), rules.second);
    };
    return std::ranges::any_of(past.named, keeps) ? RollupFate::kept : RollupFate::erased;
  };
  WEIR_ASSIGN(const Draft scratch, folder.begin_draft());
  const absl::Cleanup tidy = [&] { folder.discard(scratch); };
  WEIR_ASSIGN(const Annex annex, make_annex({span}, {}, fate_of, *scratch.file));
  const MergeOptions options{.expired = [&](SeriesId id) { return erased.contains(id); },
                             .ahead_after_ns = plausible_until(span->header().last.wall_ns),
                             .annex = &annex};
  return merge_spans({&span, 1}, options, out).status();
}

}  // namespace

// Those releases merged thinned files with whole ones, and left the rule out of the name. Release
// 0.1.0 also took a lost series' name out of the file.
Status check_thinning_is_known(const History& history, const SpanIngester& ingester, Range range) {
  const StoreContext& context = history.context();
  if (!ingester.era().wants(range, SpanKind::sealed) ||
      context.runtime.now() < context.revivals_accepted_until) {
    return ok();
  }
  for (const Stored& stored : thinned_from(history, ingester, range)) {
    const uint64_t stage = stored.file ? stored.file->name().thinned : 0;
    const bool is_merged = stored.header().seals_after > stored.header().seals_before + 1;
    if (!rule_of_stage(history, stage) &&
        (stored.span->version() == 1 || (is_merged && stage == 0))) {
      return forbidden(
          "positions {} to {} lie before a file from which release 0.2.0 or earlier has erased "
          "rows by a rule that it did not note. They may bring back values whose corrections are "
          "erased. To take them all the same: weir retention {} --accept revived-rows",
          range.after + 1, range.last, context.options.source);
    }
  }
  return ok();
}

std::optional<PastThinning> PastThinning::after(const History& history,
                                                const SpanIngester& ingester, Range range) {
  if (!ingester.era().wants(range, SpanKind::sealed)) return std::nullopt;
  PastThinning past;
  std::set<uint64_t> stages;
  for (const Stored& stored : thinned_from(history, ingester, range)) {
    if (stored.file) stages.insert(stored.file->name().thinned);
    // The file that it replaces is damaged, and might tell one of its parts more than another.
    const auto own = ingester.era().entries().find(stored.range().last);
    const bool is_replaced = own != ingester.era().entries().end() &&
                             own->second.stored.span == stored.span && stored.range().covers(range);
    if (!is_replaced) past.later.push_back(stored.span);
  }
  for (const LostFile& lost : ingester.lost()) {
    const auto name = SpanFileName::parse(lost.path.substr(lost.path.rfind('/') + 1));
    if (name && lost.range.last >= range.last) stages.insert(name->thinned);
  }
  for (const uint64_t stage : stages) {
    if (auto rule = rule_of_stage(history, stage)) past.named.push_back(*std::move(rule));
  }
  if (past.named.empty() && past.later.empty()) return std::nullopt;
  return past;
}

Result<Draft> PastThinning::apply(SegmentFolder& folder, const Draft& whole) const {
  Result<Draft> thinned = folder.begin_draft();
  Status written =
      thinned.ok() ? write_thinned(*this, whole, folder, *thinned->file) : thinned.status();
  folder.discard(whole);
  if (written.ok()) return thinned;
  if (thinned.ok()) folder.discard(*thinned);
  return written;
}

}  // namespace weir::storage
