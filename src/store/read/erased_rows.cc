#include "store/read/erased_rows.h"

#include "base/time.h"
#include "span/ahead.h"
#include "span/thinned.h"

namespace weir::storage {
namespace {

// `series` is an id of the piece's lineage.
bool hides(const SnapshotParts& parts, const Piece& piece, SeriesId series) {
  const EraView& era = parts.eras[piece.era];
  const std::optional<SeriesId> id = era.ids->to_store(series);
  if (!id || parts.pieces.size() == 0 || piece.era < parts.pieces[0].era) return true;
  return std::ranges::any_of(parts.lapses, [&](const Lapse& lapse) {
    return lapse.through > era.shown(piece.stored.range().after) &&
           lapse.expired(parts.catalog->name(*id));
  });
}

// In the ids of the era's lineage.
Result<std::vector<StampedAhead>> read_ahead(const SnapshotParts& parts, size_t era,
                                             bool untimed_too) {
  std::vector<StampedAhead> list = *parts.eras[era].erased_ahead;
  const auto add_erased = [&](const Stored& stored) {
    Status read = add_erased_ahead(list, *stored.span);
    if (untimed_too) read.Update(add_untimed(list, stored.span));
    return read.ok() ? read : stored.blame(read);
  };
  for (const Piece& piece : parts.pieces) {
    if (piece.era == era) WEIR_TRY(add_erased(piece.stored));
  }
  for (const HiddenAhead& hidden : parts.hidden_ahead) {
    if (hidden.piece.era != era) continue;
    const Stored& stored = hidden.piece.stored;
    std::vector<StampedAhead> stamped;
    const Status read = add_ahead(stamped, stored.span, hidden.after_ns);
    if (!read.ok()) return stored.blame(read);
    for (const StampedAhead& entry : stamped) {
      if (hides(parts, hidden.piece, entry.series)) add_ahead(list, entry);
    }
    WEIR_TRY(add_erased(stored));
  }
  if (!untimed_too) std::erase_if(list, is_untimed);
  return list;
}

Range shown_range(const SnapshotParts& parts, const Piece& piece) {
  const EraView& era = parts.eras[piece.era];
  return {era.shown(piece.stored.range().after), era.shown(piece.stored.range().last)};
}

bool knows_rules_of(const MarkedErasure& marked, const SnapshotParts& parts) {
  return std::ranges::includes(parts.rule_sets_known, marked.rule_sets);
}

// A mark of 0.2.0 has only a hash of what was missing. The end of a single length is found again by
// trying each file. Otherwise anything may have been missing. Only at the mark's own site is that
// limited to what a rule on record reaches, and what a restore has brought back.
ErasureStamp stamp_of_earlier_release(const SnapshotParts& parts, const MarkedErasure& marked) {
  if (marked.erasure == 0) return {};
  const auto found = std::ranges::find_if(parts.pieces, [&](const Piece& piece) {
    return hash_erased_end(piece.era, piece.stored.range().last, 0) == marked.erasure;
  });
  const bool is_found = found != parts.pieces.end();
  const Position end = is_found ? shown_range(parts, *found).last : parts.last.position;
  if (!marked.is_of_this_site || !knows_rules_of(marked, parts)) return {.of_all = end};
  const Position revived = std::min(end, parts.revived_through);
  if (parts.has_had_rules) return {.of_all = revived, .by_rules = end};
  // Otherwise this copy has since erased more.
  const bool is_foreign = is_found || (parts.erased.empty() && parts.thinned_through == Position{});
  return {.of_all = is_foreign ? end : revived};
}

// The hash of 0.2.0 does not tell two settings apart, and has nothing of a rule that is unknown.
bool is_unchanged(const SnapshotParts& parts, const MarkedErasure& marked) {
  if (!marked.of_earlier_release) return marked.erasure == parts.stamp.pack();
  return marked.erasure == parts.erasure && parts.lifted.empty() && knows_rules_of(marked, parts) &&
         (marked.erasure != 0 || parts.thinned_through == Position{});
}

const char* remedy_for(const MarkedErasure& marked, const SnapshotParts& parts) {
  if (knows_rules_of(marked, parts)) return "restore a backup";
  if (marked.rule_sets.front() == kUnnamedRules) {
    return "use what convert_mark() of release 0.4.1 makes of the mark, at the office that gave "
           "it. "
           "Release 0.3.0 did not name its retention rules";
  }
  return "ask the office that gave the mark, since this site has never had its retention rules";
}

}  // namespace

ErasedRows::ErasedRows(const SnapshotParts& parts, Status lack, std::string remedy)
    : earlier_(parts.guard),
      lack_(std::move(lack)),
      remedy_(std::move(remedy)),
      source_(parts.source),
      catalog_(parts.catalog) {}

Result<ErasedRows::Ptr> ErasedRows::of(const SnapshotParts& parts, Status lack, std::string remedy,
                                       int64_t through_ns) {
  auto rows = std::make_shared<ErasedRows>(parts, std::move(lack), std::move(remedy));
  WEIR_TRY(rows->add_erased(parts, false));
  for (Erased& erased : rows->erased_) erased.through_ns = std::min(erased.through_ns, through_ns);
  return rows;
}

Result<ErasedRows::Ptr> ErasedRows::for_query(const SnapshotParts& parts,
                                              const std::optional<MarkedErasure>& marked) {
  // Release 0.1.0 said nothing of erasures in its marks.
  const bool may_be_first_release = marked && marked->of_earlier_release && marked->erasure == 0;
  const bool has_changed = marked && !is_unchanged(parts, *marked);
  if (!has_changed && parts.unconfirmed.empty()) return nullptr;

  auto rows = std::make_shared<ErasedRows>(
      parts, refused("retention has erased rows since the mark was taken, or was hiding some then"),
      remedy_for(has_changed ? *marked : MarkedErasure{}, parts));
  rows->add_unconfirmed(parts);
  if (has_changed) {
    WEIR_TRY(rows->add_erased(parts, may_be_first_release));
    WEIR_TRY(rows->add_missing_at_mark(parts, *marked));
  }
  return rows;
}

ErasedRows::Ptr ErasedRows::of_whole_series(const SnapshotParts& parts,
                                            std::span<const SeriesId> series) {
  auto rows = std::make_shared<ErasedRows>(parts, ok(), "");
  rows->unsure_.insert(series.begin(), series.end());
  return rows;
}

void ErasedRows::add_unconfirmed(const SnapshotParts& parts) {
  auto piece = parts.pieces.begin();
  for (const auto& [lapse, stage] : parts.unconfirmed) {
    Unconfirmed rows{.expired = lapse.expired};
    for (; piece != parts.pieces.end(); ++piece) {
      const Range range = shown_range(parts, *piece);
      if (range.after >= lapse.through) break;
      const Stored& stored = piece->stored;
      if (!stored.file || stored.file->name().thinned != stage) {
        rows.from_ns = std::min(rows.from_ns, stored.header().min_time_ns);
        rows.to_ns = std::max(rows.to_ns, stored.header().max_time_ns);
      }
      if (range.last > lapse.through) break;  // a shorter length may reach further into it
    }
    if (rows.from_ns <= rows.to_ns) unconfirmed_.push_back(std::move(rows));
  }
}

Status ErasedRows::add_erased(const SnapshotParts& parts, bool untimed_too) {
  erased_ = parts.erased;
  for (size_t era = 0; era < parts.eras.size(); ++era) {
    WEIR_ASSIGN(const std::vector<StampedAhead> list, read_ahead(parts, era, untimed_too));
    add_ahead_of(parts.eras[era], list, nullptr);
  }
  for (const auto& [lapse, stage] : parts.formerly_hidden) {
    WEIR_TRY(add_stored(parts, {{}, lapse.through}, lapse.expired, stage));
  }
  return add_erased_by_unknown_rules(parts);
}

// The record of a rule may be lost, or be from before there was one. The files still tell.
Status ErasedRows::add_erased_by_unknown_rules(const SnapshotParts& parts) {
  LostSeries search;
  std::set<SeriesName> lost;
  std::optional<int64_t> through_ns;
  for (const Piece& piece : parts.pieces) {
    const Stored& stored = piece.stored;
    if (stored.header().expired_checksum == 0 ||
        (stored.file && std::ranges::count(parts.known_stages, stored.file->name().thinned) > 0)) {
      continue;
    }
    const Status read = search.look_at(stored.span, [](const SeriesName&) { return true; });
    if (!read.ok()) return stored.blame(read);
    for (const NamedSeries& series : search.doubted()) lost.insert(series.name);
    through_ns = std::max(through_ns, std::optional(stored.header().last.wall_ns));
  }
  if (!through_ns) return ok();
  lost.insert(search.lost().begin(), search.lost().end());
  erased_.push_back(
      {plausible_until(*through_ns), parts.series_count,
       [lost = std::move(lost)](const SeriesView& name) { return lost.contains(name.copy()); }});
  return ok();
}

// This copy may have rows that the mark's lacked: the retention has been lengthened before they
// were erased, or they have been restored, or the mark is from the other site.
Status ErasedRows::add_missing_at_mark(const SnapshotParts& parts, const MarkedErasure& marked) {
  const ErasureStamp then = marked.of_earlier_release ? stamp_of_earlier_release(parts, marked)
                                                      : ErasureStamp::unpack(marked.erasure);
  // Rounded as the mark's positions are.
  const ErasureStamp gone =
      ErasureStamp::unpack(ErasureStamp{parts.stamp.of_all, parts.thinned_through}.pack());
  if (then.of_all > gone.of_all) {
    WEIR_TRY(add_stored(parts, {parts.stamp.of_all, then.of_all}, nullptr));
  }
  // Rules that this site has never had may have matched any series.
  if (!knows_rules_of(marked, parts)) {
    return add_stored(parts, {parts.stamp.of_all, then.by_rules}, nullptr);
  }
  // Under the same rules, another office may have expired what this one has not yet.
  for (const auto& [lapse, stage] : parts.due) {
    if (marked.rule_sets.empty()) break;
    // One with no stage is of a meaning that the same rules may have had there, and never here.
    if (stage == 0 && std::ranges::includes(parts.rule_sets_used, marked.rule_sets)) continue;
    WEIR_TRY(add_stored(parts, {{}, std::min(lapse.through, then.by_rules)}, lapse.expired,
                        stage == 0 ? std::nullopt : std::optional(stage)));
  }
  if (then.by_rules <= gone.by_rules) return ok();
  if (!parts.has_had_rules) {
    return add_stored(parts, {parts.thinned_through, then.by_rules}, nullptr);
  }
  for (const Lapse& lapse : parts.lifted) {
    const Range range{parts.thinned_through, std::min(lapse.through, then.by_rules)};
    WEIR_TRY(add_stored(parts, range, lapse.expired));
  }
  return ok();
}

// Counts the rows that were written in `shown` as erased, if `expired` picks their series. Files
// with `stage` in their names have none.
Status ErasedRows::add_stored(const SnapshotParts& parts, Range shown, const Picks& expired,
                              std::optional<uint64_t> stage) {
  if (shown.after >= shown.last) return ok();
  std::vector<const Piece*> pieces;
  for (const Piece& piece : parts.pieces) {
    const bool has_none = piece.stored.file && piece.stored.file->name().thinned == stage;
    if (!has_none && shown_range(parts, piece).overlaps(shown)) pieces.push_back(&piece);
  }
  if (pieces.empty()) return ok();
  const int64_t through_ns = plausible_until(pieces.back()->stored.header().last.wall_ns);
  erased_.push_back({through_ns, parts.series_count, expired});
  std::vector<std::vector<StampedAhead>> by_era(parts.eras.size());
  for (const Piece* piece : pieces) {
    const Status read = add_ahead(by_era[piece->era], piece->stored.span, through_ns);
    if (!read.ok()) return piece->stored.blame(read);
  }
  for (size_t era = 0; era < by_era.size(); ++era) {
    add_ahead_of(parts.eras[era], by_era[era], expired);
  }
  return ok();
}

void ErasedRows::add_ahead_of(const EraView& era, const std::vector<StampedAhead>& list,
                              const Picks& expired) {
  for (const StampedAhead& entry : list) {
    const std::optional<SeriesId> series = era.ids->to_store(entry.series);
    if (series && (!expired || expired(catalog_->name(*series)))) ahead_[*series].push_back(entry);
  }
}

Status ErasedRows::check(const Selection& selection) const {
  for (const SeriesId series : selection.series) {
    WEIR_TRY(check(series, selection.from_ns, selection.to_ns));
  }
  return ok();
}

Status ErasedRows::check_newest(const Selection& selection, const Rows& newest) const {
  for (size_t row = 0; const SeriesId series : selection.series) {
    const bool found = row < newest.size() && newest.series[row] == series;
    WEIR_TRY(check(series, found ? newest.time_ns[row++] : selection.from_ns, selection.to_ns));
  }
  return ok();
}

Status ErasedRows::check_confirmed(const Selection& selection) const {
  if (earlier_) WEIR_TRY(earlier_->check_confirmed(selection));
  for (const SeriesId series : selection.series) {
    WEIR_TRY(check_confirmed(series, selection.from_ns, selection.to_ns));
  }
  return ok();
}

Status ErasedRows::check_confirmed(SeriesId series, int64_t from_ns, int64_t to_ns) const {
  const SeriesView name = catalog_->name(series);
  for (const Unconfirmed& rows : unconfirmed_) {
    if (from_ns > rows.to_ns || to_ns < rows.from_ns || !rows.expired(name)) continue;
    return refused(
        "the retention of {} is not confirmed since an upgrade or a restore, and by it the rows "
        "of '{} {}' up to {} may have expired. Run `weir retention {}`, and confirm it or correct "
        "the setting. Until then, leave that series or those times out",
        source_, name.key, name.field, format_wall(rows.to_ns), source_);
  }
  return ok();
}

Status ErasedRows::check(SeriesId series, int64_t from_ns, int64_t to_ns) const {
  if (from_ns > to_ns) return ok();
  if (earlier_) WEIR_TRY(earlier_->check(series, from_ns, to_ns));
  const SeriesView name = catalog_->name(series);
  if (unsure_.contains(series)) {
    return refused(
        "retention has erased the first row of '{} {}', so it is not known whether that series had "
        "begun at the mark. Leave it out",
        name.key, name.field);
  }
  WEIR_TRY(check_confirmed(series, from_ns, to_ns));
  const auto refuse = [&](const std::string& times) {
    return Status(lack_.code(),
                  fmt::format("{}, and this query may need some: those of '{} {}' {}. Leave that "
                              "series or those times out, or {}",
                              message_of(lack_), name.key, name.field, times, remedy_));
  };
  for (const Erased& erased : erased_) {
    if (from_ns <= erased.through_ns && series < erased.series_end &&
        (!erased.expired || erased.expired(name))) {
      return refuse("up to " + format_wall(erased.through_ns));
    }
  }
  const auto found = ahead_.find(series);
  if (found == ahead_.end()) return ok();
  for (const StampedAhead& ahead : found->second) {
    if (is_untimed(ahead)) return refuse("at any time, since release 0.1.0 did not note which");
    if (from_ns <= ahead.to_ns && to_ns >= ahead.from_ns) {
      return refuse(
          fmt::format("from {} to {}", format_wall(ahead.from_ns), format_wall(ahead.to_ns)));
    }
  }
  return ok();
}

}  // namespace weir::storage
