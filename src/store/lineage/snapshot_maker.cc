#include "store/lineage/snapshot_maker.h"

#include <set>

#include "base/hash.h"
#include "base/wire.h"
#include "store/lineage/history.h"
#include "store/lineage/stretch_resolver.h"
#include "store/write/merge_plan.h"

namespace weir::storage {
namespace {

// Longest first, without "for ever".
std::set<Duration, std::greater<>> lengths_in(const RetentionSetting& setting) {
  std::set<Duration, std::greater<>> lengths{setting.keep};
  for (const RetentionRule& rule : setting.rules) lengths.insert(rule.keep);
  lengths.erase(0ns);
  return lengths;
}

auto expired_at(const RetentionSetting& setting, Duration age) {
  return [retention = Retention(setting), age](const SeriesView& name) {
    return retention.expired(name, age);
  };
}

}  // namespace

SnapshotPtr SnapshotMaker::snapshot() {
  if (snapshot_) return snapshot_;
  const size_t working = history_.working_era();
  const Era& newest = history_.ingesters()[working]->era();
  const StoreContext& context = history_.context();
  if (!files_.pieces || files_.state != state_of_files()) list_files();
  std::vector<Piece> newer;
  add_pieces(working, {newest.sealed().position(), newest.applied().position()}, newer);

  auto parts = std::make_shared<SnapshotParts>();
  parts->source = context.options.source;
  parts->lineage = newest.lineage();
  parts->catalog = context.catalog;
  parts->has_plant_ids = history_.breaks().empty();
  // At a plant the catalog runs ahead of the applied spans.
  parts->series_count = parts->has_plant_ids ? newest.applied().series : context.catalog->size();
  parts->registered = newest.applied().series;
  parts->pieces = {files_.pieces, std::move(newer)};
  parts->was_read = was_read_;
  uint64_t rewrites = working;
  uint64_t stages = 0;
  for (size_t era = 0; era <= working; ++era) {
    const Era& spans = history_.ingesters()[era]->era();
    rewrites += spans.rewrites();
    parts->eras.push_back(view_of(era));
    if (era == 0) continue;
    parts->breaks.push_back({history_.shown(era, spans.origin()), history_.breaks()[era - 1]});
    add_stretch(*parts, stages);
  }
  parts->last =
      newest.applied() == newest.floor() ? parts->eras.back().floor : newest.applied().boundary;
  parts->last.position = history_.position();
  add_lapses(*parts);
  add_erasures(*parts);
  const std::pair state(rewrites, parts->erasure);
  if (std::exchange(memo_state_, state) != state || !memo_) memo_ = std::make_shared<NewestMemo>();
  parts->memo = memo_;
  return snapshot_ = std::make_shared<const Snapshot>(std::move(parts));
}

void SnapshotMaker::forget() {
  snapshot_ = nullptr;
  stretch_work_.clear();
  // The list would keep files that have been replaced from being removed.
  if (files_.pieces && files_.state != state_of_files()) files_ = {};
}

std::function<void()> SnapshotMaker::stretch_work() {
  bool has_stretch = false;
  for (size_t era = 0; era <= history_.working_era(); ++era) {
    has_stretch = has_stretch || history_.resolved(era);
  }
  if (!has_stretch) return nullptr;
  snapshot();
  return [jobs = stretch_work_] {
    for (const std::function<void()>& job : jobs) job();
  };
}

std::vector<uint64_t> SnapshotMaker::state_of_files() const {
  std::vector<uint64_t> state;
  const size_t working = history_.working_era();
  for (const auto& ingester : std::span(history_.ingesters()).first(working)) {
    state.push_back(ingester->era().version());
  }
  const Era& era = history_.ingesters()[working]->era();
  state.insert(state.end(), {era.sealed().position().value, era.rewrites(), era.readable().files,
                             era.readable().file_bytes});
  return state;
}

void SnapshotMaker::list_files() {
  auto pieces = std::make_shared<std::vector<Piece>>();
  const size_t working = history_.working_era();
  for (size_t era = 0; era <= working; ++era) {
    const Era& spans = history_.ingesters()[era]->era();
    add_pieces(era, {{}, (era < working ? spans.applied() : spans.sealed()).position()}, *pieces);
  }
  const auto last_thinned = std::find_if(pieces->rbegin(), pieces->rend(), [](const Piece& piece) {
    return piece.stored.header().expired_checksum != 0;
  });
  files_ = {state_of_files(), pieces, static_cast<size_t>(pieces->rend() - last_thinned)};
}

// Those that end in `range`.
void SnapshotMaker::add_pieces(size_t era, Range range, std::vector<Piece>& pieces) const {
  const EraView view = view_of(era);
  if (view.floor.position == view.limit) return;
  for (Era::Readable& next : history_.ingesters()[era]->era().readable_after(range.after)) {
    if (next.stored.range().after >= view.limit || next.stored.range().last > range.last) return;
    pieces.push_back({std::move(next.stored), era});
  }
}

EraView SnapshotMaker::view_of(size_t era) const {
  const Era& spans = history_.ingesters()[era]->era();
  EraView view{.lineage = spans.lineage(),
               .offset = history_.shown(era, Position{}).value,
               .floor = spans.floor().boundary,
               .repeated = era > 0 ? history_.breaks()[era - 1].shared_through : Position{},
               .limit = spans.read_through(),
               .ids = spans.ids(),
               .notes = spans.notes(),
               .erased_ahead = spans.erased_ahead()};
  if (era > 0 && view.floor.position == spans.origin()) {
    view.floor.wall_ns = history_.breaks()[era - 1].wall_ns;
  }
  if (era < history_.first_kept_era()) view.floor = {.position = view.limit};
  return view;
}

// Spans that stand in for a damaged file are as old as that file.
Duration SnapshotMaker::age_of(const Piece& piece) const {
  const Era::Entries& entries = history_.ingesters()[piece.era]->era().entries();
  const auto whole = entries.lower_bound(piece.stored.range().last);
  return history_.age_of(piece.era,
                         (whole != entries.end() ? whole->second.stored : piece.stored).header());
}

size_t SnapshotMaker::count_as_old_as(const PieceList& pieces, Duration age) const {
  const auto is_as_old = [&](const Piece& piece) { return age_of(piece) >= age; };
  size_t count = std::ranges::partition_point(pieces, is_as_old) - pieces.begin();
  // Whole seals only, or rows would come back when their live spans became one younger file.
  while (count > 0 && !pieces[count - 1].stored.file &&
         !pieces[count - 1].stored.header().closes_seal() &&
         (count == pieces.size() || pieces[count].era == pieces[count - 1].era)) {
    --count;
  }
  return count;
}

// For the last era of `parts`.
void SnapshotMaker::add_stretch(SnapshotParts& parts, uint64_t& stages) {
  const std::shared_ptr<ResolvedSpans>& copies = history_.resolved(parts.eras.size() - 1);
  std::optional<Doubt> doubt = find_doubt(parts, parts.breaks.back().facts);
  if (!doubt) {
    if (copies) stretch_work_.emplace_back([copies] { copies->keep_only({}); });
    return;
  }
  // A series leaves the stretch when a rule expires it at the parting. Otherwise a row would come
  // back once the one that it repeats, or that corrected it, had been thinned out.
  const StoreOptions& options = history_.context().options;
  const Piece* oldest = first_piece_since(parts, *doubt);
  if (oldest && !options.retention_rules.empty()) {
    // Rules that await their peers' may be wrong, unless they have been in force before.
    const bool thinned = oldest->stored.file && oldest->stored.file->name().thinned != 0;
    if (!options.retention_awaited || thinned) {
      const Retention retention(options);
      const Duration age = age_of(*oldest);
      doubt->expired = [retention, age, catalog = parts.catalog](SeriesId series) {
        return retention.expired(catalog->name(series), age);
      };
      stages += retention.stage(age);
    }
  }
  const auto resolver = std::make_shared<const StretchResolver>(parts, *doubt, stages, copies);
  parts.eras.back().stretch.emplace(doubt->stretch).resolve =
      std::bind_front(&StretchResolver::resolve, resolver);
  stretch_work_.emplace_back([resolver] { resolver->resolve_files(); });
}

bool SnapshotMaker::hides_expired_rows() const {
  return retention_known_ || !history_.context().options.retention_awaited;
}

// Each replica erases in its own time, and a peer may supply a file that is thinned already. So
// readers hide whatever has expired by the snapshot's position, and all replicas answer alike.
void SnapshotMaker::add_lapses(SnapshotParts& parts) {
  const StoreOptions& options = history_.context().options;
  if (!hides_expired_rows()) return;
  const RetentionSetting setting{options.retention, options.retention_rules};
  std::vector<std::pair<size_t, uint64_t>> ends;
  for (const Duration age : lengths_in(setting)) {
    const size_t count = count_as_old_as(parts.pieces, age);
    if (count == (ends.empty() ? 0 : ends.back().first)) continue;
    ends.emplace_back(count, Retention(setting).stage(age));
    const Piece& last = parts.pieces[count - 1];
    parts.lapses.push_back(
        {history_.shown(last.era, last.stored.range().last), expired_at(setting, age)});
  }
  if (ends != files_.lapse_ends) {
    files_.overdue = false;
    files_.hidden_ahead.clear();
    size_t next = 0;
    for (const auto& [end, stage] : ends) {
      for (; next < end; ++next) {
        const Stored& stored = parts.pieces[next].stored;
        if (stored.file && stored.file->name().thinned == stage) continue;
        files_.overdue = true;
        add_hidden(parts.pieces[next], files_.hidden_ahead);
      }
    }
    files_.lapse_ends = std::move(ends);
  }
  if (!files_.overdue) parts.lapses.clear();
  parts.hidden_ahead = files_.hidden_ahead;
}

void SnapshotMaker::add_hidden(const Piece& piece, std::vector<HiddenAhead>& hidden) const {
  const SpanHeader& header = piece.stored.header();
  const int64_t after_ns = history_.ingesters()[piece.era]->era().ahead_after_ns(header.last);
  if (header.max_time_ns > after_ns || header.expired_checksum != 0) {
    hidden.push_back({piece, after_ns});
  }
}

void SnapshotMaker::add_erased(SnapshotParts& parts, size_t era, const Mark& through,
                               std::function<bool(const SeriesView&)> expired) const {
  const SeriesId series_end = parts.has_plant_ids ? through.series : parts.series_count;
  parts.erased.push_back({history_.ingesters()[era]->era().plausible_through_ns(through.boundary),
                          series_end, std::move(expired)});
  // Positive as a BIGINT.
  parts.erasure = checksum(wire::encode(std::pair(era, through.position())), parts.erasure) / 4 + 1;
}

void SnapshotMaker::add_erasures(SnapshotParts& parts) const {
  const size_t era = history_.first_kept_era();
  const Era& spans = history_.ingesters()[era]->era();
  if (spans.floor().position() > spans.origin()) add_erased(parts, era, spans.floor(), nullptr);
  for (size_t earlier = 0; earlier < era; ++earlier) {
    for (const auto& [last, entry] : history_.ingesters()[earlier]->era().entries()) {
      add_hidden({entry.stored, earlier}, parts.hidden_ahead);
    }
  }

  const StoreOptions& options = history_.context().options;
  const RetentionSetting own{options.retention, options.retention_rules};
  if (hides_expired_rows()) {
    add_erasures_by(own, SIZE_MAX, parts);
  } else if (!own.rules.empty()) {
    add_erasures_by(own, files_.thinned_count, parts);
  }
  for (const RetentionSetting& setting : earlier_retention_) {
    if (setting != own && !setting.rules.empty())
      add_erasures_by(setting, files_.thinned_count, parts);
  }
}

// In no more than the first `count_max` pieces.
void SnapshotMaker::add_erasures_by(const RetentionSetting& setting, size_t count_max,
                                    SnapshotParts& parts) const {
  for (const Duration age : lengths_in(setting)) {
    const size_t count = std::min(count_as_old_as(parts.pieces, age), count_max);
    if (count == 0) continue;
    const Piece& last = parts.pieces[count - 1];
    add_erased(parts, last.era, end_of(last.stored.header()), expired_at(setting, age));
  }
}

}  // namespace weir::storage
