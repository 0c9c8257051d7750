#include "store/lineage/snapshot_maker.h"

#include <algorithm>

#include "store/lineage/history.h"
#include "store/lineage/stretch_resolver.h"
#include "store/read/cover.h"
#include "store/read/listed_series.h"
#include "store/write/merge_plan.h"

namespace weir::storage {
namespace {

SeriesTest expired_by_any(std::vector<std::pair<Retention, Duration>> rules,
                          const SnapshotParts& parts) {
  return [rules = std::move(rules), catalog = parts.catalog](SeriesId series) {
    return std::ranges::any_of(rules, [&](const auto& rule) {
      return rule.first.expired(catalog->name(series), rule.second);
    });
  };
}

}  // namespace
namespace {

// The era after these breaks shows only what follows this boundary. Past a gap, a restored plant
// may still be repeating what an earlier era has.
Position repeated_through(std::span<const LineageBreak> breaks) {
  if (breaks.empty()) return {};
  const Position own = breaks.back().read_after();
  if (!goes_on_past_a_gap(breaks.back())) return own;
  const auto fork = std::find_if_not(breaks.rbegin(), breaks.rend(), goes_on_past_a_gap);
  return fork == breaks.rend() ? own : std::max(own, fork->shared_through);
}

}  // namespace

SnapshotPtr SnapshotMaker::snapshot() {
  if (snapshot_) return snapshot_;
  const size_t working = history_.working_era();
  const Era& newest = history_.ingesters()[working]->era();
  const StoreContext& context = history_.context();
  if (!files_.pieces || files_.state != state_of_files()) list_files();
  if (!files_.covers) files_.covers = find_covers(*files_.pieces, rollups_);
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
  parts->covers = files_.covers;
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
  if (!parts->has_plant_ids) add_listing(*parts);
  parts->last =
      newest.applied() == newest.floor() ? parts->eras.back().floor : newest.applied().boundary;
  parts->last.position = history_.position();
  expired_.add_to(*parts);
  const std::pair state(rewrites, parts->stamp.hash);
  if (std::exchange(memo_state_, state) != state || !memo_) memo_ = std::make_shared<NewestMemo>();
  parts->memo = memo_;
  return snapshot_ = std::make_shared<const Snapshot>(std::move(parts));
}

std::vector<HiddenRows> SnapshotMaker::expired_by(const RetentionSetting& setting,
                                                  ExpiredRows::Reach reach) {
  if (setting == RetentionSetting{}) return {};
  return expired_.expired_by(snapshot()->parts().pieces, setting, reach);
}

void SnapshotMaker::forget() {
  snapshot_ = nullptr;
  stretch_work_.clear();
  // The list would keep files that have been replaced from being removed.
  if (files_.pieces && files_.state != state_of_files()) {
    files_ = {};
    expired_.forget_files();
  }
}

void SnapshotMaker::set_rollups(std::vector<RollupPtr> rollups) {
  if (rollups == rollups_) return;
  rollups_ = std::move(rollups);
  files_.covers = nullptr;
  forget();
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
                             era.readable().file_bytes, era.stub_changes()});
  return state;
}

void SnapshotMaker::list_files() {
  auto pieces = std::make_shared<std::vector<Piece>>();
  const size_t working = history_.working_era();
  for (size_t era = 0; era <= working; ++era) {
    const Era& spans = history_.ingesters()[era]->era();
    add_pieces(era, {{}, (era < working ? spans.applied() : spans.sealed()).position()}, *pieces);
  }
  expired_.note_files(*pieces);
  files_ = {state_of_files(), pieces};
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
               .repeated = repeated_through(std::span(history_.breaks()).first(era)),
               .limit = spans.read_through(),
               .ids = spans.ids(),
               .used_ids = spans.used_ids(),
               .first_uses = spans.first_uses(),
               .notes = spans.notes(),
               .erased_ahead = spans.erased_ahead(),
               .epoch_ends = spans.epoch_ends()};
  if (era > 0 && view.floor.position == spans.origin()) {
    view.floor.wall_ns = history_.breaks()[era - 1].wall_ns;
  }
  if (era < history_.first_kept_era()) view.floor = {.position = view.limit};
  return view;
}

void SnapshotMaker::add_listing(SnapshotParts& parts) {
  std::vector<std::shared_ptr<const IdMap>> ids;
  std::ranges::transform(parts.eras, std::back_inserter(ids), &EraView::used_ids);
  if (ids != listing_.ids || parts.registered != listing_.registered) {
    list_series(parts);
    listing_ = {std::move(ids), parts.registered, parts.series_count, parts.absent};
  }
  parts.series_count = listing_.series_count;
  parts.absent = listing_.absent;
}

std::optional<Position> SnapshotMaker::end_of_seam(size_t era) const {
  const auto seam = seams_.find(era);
  if (seam == seams_.end()) return std::nullopt;
  return seam->second ? seam->second->known_end() : Position{};
}

// Says of a series whether it has expired in that piece. Null if none can have.
std::function<bool(SeriesId)> SnapshotMaker::rules_that_expired(const Piece* piece,
                                                                const SnapshotParts& parts,
                                                                uint64_t& stages) {
  if (piece == nullptr) return nullptr;
  const StoreOptions& options = history_.context().options;
  // Without a seam, the retention of all series counts only once it has erased the parting.
  std::vector<std::pair<Retention, Duration>> rules =
      expired_.floors_that_reach(*piece, parts.breaks.back().facts.seam.has_value());
  // Rules that wait to be confirmed may be wrong, unless they have been in force before.
  if (options.retention_awaited && piece->stored.file && piece->stored.file->name().thinned != 0) {
    rules.emplace_back(Retention(options), expired_.age_of(*piece));
  }
  for (const auto& [retention, age] : rules) stages += retention.stage(age);
  if (rules.empty()) return nullptr;
  return expired_by_any(std::move(rules), parts);
}

// For the last era of `parts`.
void SnapshotMaker::add_stretch(SnapshotParts& parts, uint64_t& stages) {
  const size_t era = parts.eras.size() - 1;
  const LineageBreak& facts = parts.breaks.back().facts;
  const std::shared_ptr<ResolvedSpans>& copies = history_.resolved(era);
  std::optional<Doubt> doubt = facts.seam ? find_seam(parts, facts) : find_doubt(parts, facts);
  if (!doubt) {
    seams_[era] = nullptr;
    if (copies) stretch_work_.emplace_back([copies] { copies->keep_only({}); });
    return;
  }
  // A series leaves the stretch when a rule expires it in the earlier eras. Otherwise a row would
  // come back once the one that it repeats, or that corrected it, had been thinned out.
  doubt->expired = rules_that_expired(first_piece_since(parts, *doubt), parts, stages);
  std::shared_ptr<SeamFinder> seam;
  if (facts.seam) {
    if (!seams_[era]) seams_[era] = std::make_shared<SeamFinder>();
    seam = seams_[era];
    const auto own = piece_at(parts, era, Position{});
    const Piece* newest_old = own == parts.pieces.begin() ? nullptr : &*std::prev(own);
    doubt->expired_at_break = rules_that_expired(newest_old, parts, stages);
    for (const HiddenRows& rows : expired_.floors_within({doubt->parted, doubt->era_begins})) {
      stages += static_cast<uint64_t>(rows.wall_ns);
      doubt->expired_by_time.emplace_back(
          rows.wall_ns, expired_by_any({{Retention(rows.setting), rows.age}}, parts));
    }
  }
  const auto resolver =
      std::make_shared<const StretchResolver>(parts, *doubt, stages, copies, seam);
  Stretch& stretch = parts.eras.back().stretch.emplace(doubt->stretch);
  stretch.resolve = std::bind_front(&StretchResolver::resolve, resolver);
  if (seam) {
    stretch.locate = std::bind_front(&StretchResolver::locate, resolver);
    stretch.expired = std::bind_front(&StretchResolver::expired, resolver);
  }
  stretch_work_.emplace_back([resolver] { resolver->resolve_files(); });
}

}  // namespace weir::storage
