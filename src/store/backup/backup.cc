#include "store/backup/backup.h"

#include <algorithm>

#include "store/backup/aside.h"
#include "store/backup/erasures.h"
#include "store/backup/files.h"
#include "store/backup/pool_copy.h"
#include "store/backup/present.h"
#include "store/backup/rollup_copy.h"
#include "store/backup/store_copy.h"
#include "store/cold/cold_file.h"
#include "store/lineage/history.h"
#include "store/lineage/inserted_breaks.h"
#include "store/upkeep/retention_control.h"
#include "store/upkeep/rollup_keeper.h"

namespace weir {

using namespace storage;

struct Backup::State {
  Result<std::unique_ptr<Present>> read_era(size_t index) const {
    auto present = std::make_unique<Present>(*fs, folder + "/" + eras[index].folder_name, cold);
    WEIR_ASSIGN(present->recovered, present->folder.recover(&present->journal, false));
    WEIR_ASSIGN(const std::vector<std::string> strays,
                compare(eras[index], present->recovered, folder,
                        [this](const Stored& stored) { return is_distrusted(stored); }));
    present->sort_spans(strays);
    return present;
  }

  Status begin(FileSystem& file_system, const std::string& path) {
    fs = &file_system;
    folder = path;
    const Result<BackupOutline> outline = outline_backup(*fs, folder);
    if (outline.ok() && outline->folder != folder) {
      WEIR_TRY(rename_backup(*fs, outline->folder, folder));
    }
    return read_all();
  }

  // As once the store has given up a gap in an earlier era, which splits that era.
  bool has_other_eras() const {
    return !std::ranges::equal(std::span(breaks).first(known_breaks.size()), known_breaks,
                               is_same_break);
  }

  Status read_all() {
    backed_up.clear();
    WEIR_TRY(fs->make_folder(folder));
    WEIR_ASSIGN(known_breaks, read_breaks(*fs, folder));
    if (!includes_breaks(breaks, known_breaks)) {
      return refused("{} holds other or later lineage breaks", folder);
    }
    for (size_t index = 0; index < eras.size() && !has_other_eras(); ++index) {
      WEIR_ASSIGN(backed_up.emplace_back(), read_era(index));
      if (!has_forgotten_shown_rows(*backed_up[index], eras[index])) continue;
      return refused(
          "this office has rows that had expired when {} was written, as after a restore from an "
          "older backup. Keep that folder, and back up to an empty one",
          folder);
    }
    return ok();
  }

  // A store has no holes, so a backup that has one with the store must begin again.
  bool is_cut_off() const {
    bool has_rows = false;
    bool cut_off = false;
    for (size_t index = 0; index < eras.size(); ++index) {
      has_rows |=
          !backed_up[index]->recovered.spans.empty() || !backed_up[index]->recovered.lost.empty();
      cut_off |= has_rows && has_expired_past(*backed_up[index], eras[index]);
    }
    return cut_off;
  }

  // An office that was behind its backup has ended an era. That break would hide what the backup
  // has beyond it. Release 0.2.0 added it all the same.
  bool has_rows_past_a_break() const {
    for (size_t index = 0; index < breaks.size(); ++index) {
      const Present& present = *backed_up[index];
      const Position end = breaks[index].old_last;
      const Position reach = present.reach_with_journal(eras[index].read.after);
      if (reach <= std::max(end, eras[index].applied.position())) continue;
      const std::vector<Stored> beyond = present.inside({end, reach});
      if (beyond.empty()) continue;
      if (index >= known_breaks.size() || beyond.back().range().after >= end) return true;
    }
    return false;
  }

  bool has_only_expired_rows() const {
    const std::optional<storage::Extent> noted = noted_extent();
    if (has_other_eras() || !noted || noted->pool != storage::Extent::PoolList{}) return false;
    for (size_t index = 0; index < eras.size(); ++index) {
      if (!has_all_expired(*backed_up[index], eras[index])) return false;
    }
    return true;
  }

  // The old backup stays in its place until the new one is whole.
  Status begin_again() {
    std::optional<storage::Extent> expired =
        has_only_expired_rows() ? noted_extent() : std::nullopt;
    const std::string own = std::exchange(folder, draft_of_backup(folder));
    WEIR_TRY(fs->remove(folder));
    WEIR_TRY(read_all());
    WEIR_TRY(write_all());
    if (finish_draft) WEIR_TRY(finish_draft(folder));
    WEIR_ASSIGN(const std::string path, aside());
    WEIR_TRY(rename_backup(*fs, own, path));
    WEIR_TRY(rename_backup(*fs, folder, own));
    report.set_aside.push_back(path);
    if (expired) {
      expired->has_expired = true;
      WEIR_TRY(write_extent(*fs, path, *expired));
    }
    WEIR_ASSIGN(Split split, split_at_holes(*fs, path, {}, aside));
    std::ranges::move(split.set_aside, std::back_inserter(report.set_aside));
    report.had_lost_spans = split.had_lost_spans;
    return ok();
  }

  bool is_distrusted(const Stored& stored) const {
    return stored.cold && (distrusts_all || distrusted.contains(stored.cold->object().key));
  }
  bool is_lost(const Stored& stored) const { return cold_outage.ok() && is_distrusted(stored); }

  // Whether the store has been mended since the backup took the stub of a lost object.
  bool mends(const Present& present, const Stored& stored) const {
    const Range range = stored.range();
    for (auto next = present.files.upper_bound(range.after);
         next != present.files.end() && next->second.range().overlaps(range); ++next) {
      if (is_lost(next->second)) return !is_lost(stored);
    }
    return false;
  }

  // The end of the last file from which a rule has taken rows that the backup never had.
  std::optional<EraPosition> last_missed() const {
    std::optional<EraPosition> missed;
    for (size_t index = 0; index < eras.size(); ++index) {
      const Present& present = *backed_up[index];
      for (const Stored& stored : eras[index].spans) {
        const Range range = stored.range();
        if (stored.header().expired_checksum != 0 && range.last > present.floor() &&
            (!present.has_files_for(range) || mends(present, stored))) {
          missed = {index, range.last};
        }
      }
    }
    return missed;
  }

  bool forgets_at(size_t index, Position position) const {
    return forget_through && !is_before(*forget_through, {index, position});
  }

  // Copies what the backup is about to forget. Each unbroken run becomes a backup of its own.
  Status set_erased_rows_aside(size_t index) {
    const Present& present = *backed_up[index];
    const EraCopy& era = eras[index];
    std::vector<Stored> doomed = present.inside({present.floor(), era.floor.position()});
    for (const Stored& stored : era.spans) {
      if (!forgets_at(index, stored.range().last)) break;
      std::ranges::move(with_more_rows_than(present, eras[index], stored),
                        std::back_inserter(doomed));
    }
    if (doomed.empty()) return ok();
    return set_aside(index, {doomed.front().range().after, doomed.back().range().last});
  }

  Status set_aside(size_t index, Range range) {
    for (const std::vector<Stored>& run : unbroken_runs(backed_up[index]->inside(range))) {
      WEIR_ASSIGN(report.set_aside.emplace_back(),
                  copy_applied_run(*fs, aside, std::span(eras).first(index + 1),
                                   std::span(breaks).first(index), run));
    }
    return ok();
  }

  // Past a gap that was given up, the next era goes on with the files that were held.
  Result<bool> has_moved_to_a_later_era(size_t index, const Stored& stray) const {
    for (const EraCopy& later : std::span(eras).subspan(index + 1)) {
      WEIR_ASSIGN(const bool has_it, later.has_every_row_of(stray.header()));
      if (has_it) return true;
    }
    return false;
  }

  // Those that a later era takes over stay until that is written.
  Status remove_strays(size_t index) {
    Present& present = *backed_up[index];
    if (present.strays.empty()) return ok();
    std::vector<Stored> last_copies;
    std::vector<std::string> paths;
    for (const Stored& stray : present.strays) {
      WEIR_ASSIGN(const bool moved, has_moved_to_a_later_era(index, stray));
      (moved ? taken_over : paths).push_back(stray.file->path());
      if (!moved) last_copies.push_back(stray);
    }
    for (const std::vector<Stored>& run : unbroken_runs(std::move(last_copies))) {
      WEIR_ASSIGN(report.set_aside.emplace_back(), copy_held_run(*fs, aside, run, eras));
    }
    if (const std::optional<storage::Extent> noted = noted_extent();
        noted && !noted->held.empty()) {
      WEIR_TRY(write_extent(*fs, folder, {.whole = noted->whole, .pool = noted->pool}));
    }
    return present.folder.remove(paths);
  }

  // Missed rows may have corrected any older row of their series, so no backup may hold both the
  // older rows and what came after the missed ones.
  Status choose_what_to_forget() {
    const std::optional<EraPosition> missed = last_missed();
    const auto comes_first = [&](const auto& file) {
      return missed && !is_lost(file.second) &&
             is_before({file.first, file.second.range().last}, *missed);
    };
    if (std::ranges::any_of(unthinned, comes_first)) {
      return unavailable("retention is still erasing older rows on this node; try again shortly");
    }
    if (missed) WEIR_TRY(cold_outage);
    forget_through = prunes ? EraPosition{eras.size()} : missed;
    for (size_t index = 0; !prunes && forgets_at(index, {}); ++index) {
      WEIR_TRY(set_erased_rows_aside(index));
    }
    return ok();
  }

  bool can_do_without(size_t index, const Stored& stored) const {
    const Present& present = *backed_up[index];
    const Range range = stored.range();
    if (range.last <= present.floor()) return true;
    if (!present.has_files_for(range) || mends(present, stored)) return false;
    if (!with_more_rows_than(present, eras[index], stored).empty())
      return !forgets_at(index, range.last);
    if (is_distrusted(stored)) return true;
    // A file of the same range may since have been repaired, or have gone cold.
    if (const Stored* cover = present.file_covering(range)) {
      if (cover->range() != range || cover->header() == stored.header()) {
        return cover->range() != range || !stored.cold ||
               (cover->cold && cover->cold->object().key == stored.cold->object().key);
      }
    }
    // A replica that is late with thinning must not bring back rows whose corrections are gone.
    return sum_in(present.inside(range), range, erasure_of) != erasure_of(stored);
  }

  Status write_file(size_t index, const Stored& stored) {
    Present& present = *backed_up[index];
    if (can_do_without(index, stored)) {
      ++report.files_kept;
      return ok();
    }
    if (is_distrusted(stored) && !present.inside(stored.range()).empty()) {
      WEIR_TRY(set_aside(index, stored.range()));
    }
    const Stored* cover = present.file_covering(stored.range());
    if (cover && cover->range() != stored.range()) {
      outdated = *cover;
      present.files.erase(outdated->range().last);
    }
    ++report.files_copied;
    report.bytes_copied += stored.span->size_bytes();
    Status copied = copy_span_file(stored, present.folder);
    // What follows can wait behind the hole, as in a store.
    const bool is_new = !outdated && !present.has_files_for(stored.range());
    if (!absl::IsDataLoss(copied) || !is_new) return copied;
    damage.Update(copied);
    return ok();
  }

  // Recovery prefers a larger file, so it goes once the smaller ones that replace it are there.
  Status remove_outdated(Present& present) {
    if (!outdated) return ok();
    return present.folder.remove({std::exchange(outdated, std::nullopt)->file->path()});
  }

  Status write_era(size_t index) {
    EraCopy& era = eras[index];
    Present& present = *backed_up[index];
    // First, or recovery would prefer them to the files that they overlap.
    WEIR_TRY(remove_strays(index));
    const bool cut_off = has_expired_past(*backed_up[index], eras[index]);
    const bool forgets =
        cut_off ||
        (forgets_at(index, {}) && era.floor.position() > std::max(present.floor(), era.read.after));
    const auto forget = [&] {
      return present.folder.write_ledger(encode_ledger(era.ledger_at(era.floor)));
    };
    // The oldest rows go first, as in a store. But a backup that has nothing in common with the
    // store keeps its rows until it has the new ones.
    const bool forgets_last = cut_off && prunes;
    if (forgets && !forgets_last) WEIR_TRY(forget());
    std::vector<SpanPtr> live;
    for (const Stored& stored : era.spans) {
      const Range range = stored.range();
      if (outdated && range.after >= outdated->range().last) WEIR_TRY(remove_outdated(present));
      if (stored.file) {
        WEIR_TRY(write_file(index, stored));
      } else if (range.last > present.floor() && !present.live.contains(range.last) &&
                 !present.file_covering(range)) {
        report.bytes_copied += stored.span->size_bytes();
        live.push_back(stored.span);
      }
    }
    WEIR_TRY(damage);
    WEIR_TRY(present.journal.write(live));
    WEIR_TRY(remove_outdated(present));
    if (forgets_last) WEIR_TRY(forget());
    return tidy(index);
  }

  // Removes what the new files have replaced. Recovery does most of that.
  Status tidy(size_t index) {
    WEIR_ASSIGN(const std::unique_ptr<Present> present, read_era(index));
    const Position reach = present->reach(eras[index].read.after);
    for (const LostFile& lost : present->recovered.lost) {
      if (lost.range.last <= reach) WEIR_TRY(fs->remove(lost.path));
    }
    // All of an era is beyond a gap if an earlier one has any.
    const Position whole = index > extent.era ? Position{} : present->reach_with_journal(reach);
    for (const auto& run : unbroken_runs(present->inside({whole, Position{UINT64_MAX}}))) {
      held.push_back({index, {run.front().range().after, run.back().range().last}});
    }
    return present->journal.trim(reach);
  }

  std::optional<storage::Extent> noted_extent() const {
    return read_extent(*fs, folder).value_or(std::nullopt);
  }

  // A break is added only once the era before it is written, since a restored store would wait for
  // the rest of that era.
  Status write_all() {
    WEIR_TRY(choose_what_to_forget());
    WEIR_TRY(retention_file::remember_in_backup(*fs, folder, thinned_by, expired_through));
    for (size_t index = 0; index < eras.size(); ++index) {
      WEIR_TRY(write_era(index));
      if (index < breaks.size() && index >= known_breaks.size()) {
        WEIR_TRY(write_breaks(*fs, folder, std::span(breaks).first(index + 1)));
      }
    }
    for (const std::string& path : taken_over) {
      WEIR_TRY(fs->remove(path));
      WEIR_TRY(fs->sync_folder(folder_of(path)));
    }
    WEIR_TRY(write_pool_and_extent());
    return copy_rollups(rollups, *fs, folder, forget_through.has_value(), report);
  }

  // A file leaves the extent before it leaves the pool.
  Status write_pool_and_extent() {
    const storage::Extent noted = noted_extent().value_or(storage::Extent{});
    PoolFolder pooled(*fs, folder);
    // A prune of release 0.4.0 removed what was set aside, and left the note of it.
    if (!noted.pool) WEIR_TRY(forget_what_was_set_aside(*fs, folder));
    WEIR_ASSIGN(const PoolPlan plan, copy_pool(*pool, pooled, *fs, eras, noted, report));
    WEIR_TRY(set_runs_aside(pooled, *fs, left_out, eras, aside, report));
    const EraPosition whole = is_before(noted.whole, extent) ? extent : noted.whole;
    WEIR_TRY(write_extent(*fs, folder, {.whole = whole, .held = held, .pool = plan.kept}));
    return pooled.remove(plan.needless);
  }

  Position position;
  EraPosition extent;
  std::vector<LineageBreak> breaks;
  std::vector<EraCopy> eras;
  std::vector<RollupPtr> rollups;
  std::shared_ptr<const PoolFolder> pool;
  std::vector<PoolName> left_out;
  std::shared_ptr<ColdStore> cold;
  std::set<std::string> distrusted;
  bool distrusts_all = false;
  Status cold_outage;
  std::vector<std::pair<size_t, Stored>> unthinned;
  std::vector<RetentionSetting> thinned_by;
  Position expired_through;

  // Of the write in progress.
  FileSystem* fs = nullptr;
  std::string folder;
  NewFolder aside;
  bool prunes = false;
  std::function<Status(const std::string&)> finish_draft;
  std::vector<LineageBreak> known_breaks;
  std::vector<std::unique_ptr<Present>> backed_up;  // by era
  // Up to here, the backup is to have no row that the store has erased.
  std::optional<EraPosition> forget_through;
  std::optional<Stored> outdated;       // see `remove_outdated`
  std::vector<std::string> taken_over;  // see `remove_strays`
  Status damage;                        // of the first file of the store's that could not be read
  std::vector<storage::Extent::Run> held;
  BackupReport report;
};

Backup::Backup(OfficeStore& store, std::vector<PoolName> left_out)
    : state_(new State{.position = store.position(), .breaks = store.breaks()}) {
  state_->eras = copy_eras(store);
  const size_t working = store.history().working_era();
  state_->thinned_by = store.retention_control().settings_so_far();
  state_->expired_through = store.retention_control().expired_through();
  state_->rollups = store.history().context().rollups->whole_rollups();
  state_->pool = store.history().context().pool;
  state_->cold = store.history().context().options.cold;
  state_->left_out = std::move(left_out);
  state_->unthinned = next_to_thin(store);
  state_->extent = {working, state_->eras[working].applied.position()};
}

Backup::Backup(Backup&&) noexcept = default;
Backup::~Backup() = default;

void Backup::on_draft(std::function<Status(const std::string&)> finish) {
  state_->finish_draft = std::move(finish);
}

std::vector<Stored> Backup::cold_files() const {
  std::vector<Stored> stubs;
  for (const EraCopy& era : state_->eras) {
    std::ranges::copy_if(era.spans, std::back_inserter(stubs),
                         [](const Stored& stored) { return stored.cold != nullptr; });
  }
  return stubs;
}

const std::shared_ptr<ColdStore>& Backup::cold_store() const { return state_->cold; }
void Backup::distrust(std::set<std::string> cold_keys, Status outage) {
  state_->cold_outage = std::move(outage);
  state_->distrusted = std::move(cold_keys);
}

void Backup::close_folder() {
  state_->backed_up.clear();
  state_->outdated.reset();
}

bool is_same_break(const LineageBreak& one, const LineageBreak& other) {
  return id_of(one) == id_of(other);
}

bool includes_breaks(std::span<const LineageBreak> all, std::span<const LineageBreak> some) {
  for (const LineageBreak& facts : all) {
    if (!some.empty() && is_same_break(facts, some.front())) some = some.subspan(1);
  }
  return some.empty();
}

bool has_only_expired_rows(FileSystem& fs, const std::string& aside) {
  const std::optional<storage::Extent> extent = read_extent(fs, aside).value_or(std::nullopt);
  return extent && extent->has_expired;
}

Status Backup::check_history(FileSystem& fs, const std::string& folder) {
  if (absl::IsNotFound(outline_backup(fs, folder).status())) return ok();
  // The write compares the cold files, once it is known which of them are sound.
  state_->distrusts_all = true;
  Status checked = state_->begin(fs, folder);
  state_->distrusts_all = false;
  return checked;
}

Result<BackupReport> Backup::write_and_prune(FileSystem& fs, const std::string& folder,
                                             const NewFolder& aside) {
  state_->prunes = true;
  return write(fs, folder, aside);
}

Result<BackupReport> Backup::write(FileSystem& fs, const std::string& folder,
                                   const NewFolder& aside) {
  State& state = *state_;
  state.aside = aside;
  state.report = {.position = state.position};
  WEIR_TRY(state.begin(fs, folder));
  const bool begins_again = state.has_other_eras() || state.has_rows_past_a_break() ||
                            (!state.prunes && state.is_cut_off());
  WEIR_TRY(begins_again ? state.begin_again() : state.write_all());
  for (const std::string& path : state.report.set_aside) {
    WEIR_TRY(retention_file::remember_in_backup(fs, path, state.thinned_by, state.expired_through));
    WEIR_ASSIGN(const std::optional<storage::Extent> extent, read_extent(fs, path));
    if (extent) WEIR_TRY(write_extent(fs, path, *extent));
  }
  return state.report;
}

}  // namespace weir
