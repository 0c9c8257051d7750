#include "store/backup/backup.h"

#include <algorithm>

#include "store/backup/era_copy.h"
#include "store/backup/files.h"
#include "store/backup/present.h"
#include "store/lineage/history.h"
#include "store/write/merge_plan.h"

namespace weir {

using namespace storage;

namespace {

// Sums up the rows that rules have taken out of those `spans` that end in `range`.
uint64_t expired_checksum_in(const std::vector<Stored>& spans, Range range) {
  const auto last_of = [](const Stored& stored) { return stored.range().last; };
  uint64_t sum = 0;
  for (auto next = std::ranges::upper_bound(spans, range.after, {}, last_of);
       next != spans.end() && last_of(*next) <= range.last; ++next) {
    sum += next->header().expired_checksum;
  }
  return sum;
}

// The first file that a rule is about to thin for the first time.
std::optional<EraPosition> first_to_thin(const History& history) {
  const StoreOptions& options = history.context().options;
  if (options.retention_rules.empty() || options.retention_awaited) return std::nullopt;
  const Retention retention(options);
  for (size_t era = 0; era <= history.working_era(); ++era) {
    for (const auto& [last, entry] : history.ingesters()[era]->era().entries()) {
      const Stored& stored = entry.stored;
      if (retention.stage(history.age_of(era, stored.header())) == 0) return std::nullopt;
      const bool thinned = stored.file && stored.file->name().thinned != 0;
      if (!thinned && stored.header().expired_checksum == 0) return EraPosition{era, last};
    }
  }
  return std::nullopt;
}

bool is_before(const EraPosition& one, const EraPosition& other) {
  return std::pair(one.era, one.position) < std::pair(other.era, other.position);
}

}  // namespace

struct Backup::State {
  Result<std::unique_ptr<Present>> read_era(size_t index) const {
    auto present = std::make_unique<Present>(*fs, folder + "/" + eras[index].folder_name);
    WEIR_ASSIGN(present->recovered, present->folder.recover(&present->journal, false));
    WEIR_ASSIGN(present->strays, compare(eras[index], present->recovered, folder));
    for (const Arrival& arrival : present->recovered.spans) {
      const Stored& stored = arrival.stored;
      if (stored.file && std::ranges::count(present->strays, stored.file->path()) > 0) continue;
      (stored.file ? present->files : present->live)[stored.range().last] = stored;
    }
    return present;
  }

  Status read_all() {
    backed_up.clear();
    WEIR_TRY(fs->make_folder(folder));
    WEIR_ASSIGN(known_breaks, read_breaks(*fs, folder));
    if (std::ranges::mismatch(breaks, known_breaks).in2 != known_breaks.end()) {
      return refused("{} holds other or later lineage breaks", folder);
    }
    for (size_t index = 0; index < eras.size(); ++index) {
      WEIR_ASSIGN(backed_up.emplace_back(), read_era(index));
    }
    return ok();
  }

  bool has_expired_past_the_backup(size_t index) const {
    return eras[index].floor.position() > backed_up[index]->reach(eras[index].read.after);
  }

  // A store has no holes, so a backup that has one with the store must begin again.
  Status set_all_aside_if_cut_off() {
    bool has_rows = false;
    bool cut_off = false;
    for (size_t index = 0; index < eras.size(); ++index) {
      has_rows |=
          !backed_up[index]->recovered.spans.empty() || !backed_up[index]->recovered.lost.empty();
      cut_off |= has_rows && has_expired_past_the_backup(index);
    }
    if (!cut_off) return ok();
    WEIR_ASSIGN(const std::string path, aside());
    WEIR_TRY(fs->rename(folder, path));
    WEIR_TRY(fs->sync_folder(folder_of(path)));
    WEIR_TRY(fs->sync_folder(folder_of(folder)));
    report.set_aside.push_back(path);
    return read_all();
  }

  // The end of the last file from which a rule has taken rows that the backup never had.
  std::optional<EraPosition> last_missed() const {
    std::optional<EraPosition> missed;
    for (size_t index = 0; index < eras.size(); ++index) {
      const Present& present = *backed_up[index];
      for (const Stored& stored : eras[index].spans) {
        const Range range = stored.range();
        if (stored.header().expired_checksum != 0 && range.last > present.floor() &&
            !present.has_files_for(range)) {
          missed = {index, range.last};
        }
      }
    }
    return missed;
  }

  bool forgets_at(size_t index, Position position) const {
    return forget_through && !is_before(*forget_through, {index, position});
  }

  // The backup's spans that `stored` would take the place of, if a rule has erased rows of theirs.
  std::vector<Stored> with_more_rows_than(size_t index, const Stored& stored) const {
    if (stored.header().expired_checksum == 0) return {};
    const Present& present = *backed_up[index];
    const Stored* cover = present.file_covering(stored.range());
    const Range range = cover ? cover->range() : stored.range();
    if (range.last > eras[index].applied.position()) return {};
    std::vector<Stored> own = present.inside(range);
    if (expired_checksum_in(own, range) == expired_checksum_in(eras[index].spans, range)) return {};
    return own;
  }

  // Copies what the backup is about to forget. Each unbroken run becomes a backup of its own.
  Status set_erased_rows_aside(size_t index) {
    const Present& present = *backed_up[index];
    const EraCopy& era = eras[index];
    std::vector<Stored> doomed = present.inside({present.floor(), era.floor.position()});
    for (const Stored& stored : era.spans) {
      if (!forgets_at(index, stored.range().last)) break;
      std::ranges::move(with_more_rows_than(index, stored), std::back_inserter(doomed));
    }
    if (doomed.empty()) return ok();
    std::vector<Stored> run;
    for (Stored& stored :
         present.inside({doomed.front().range().after, doomed.back().range().last})) {
      if (!run.empty() && run.back().range().last != stored.range().after) {
        WEIR_TRY(copy_aside(index, std::exchange(run, {})));
      }
      run.push_back(std::move(stored));
    }
    return copy_aside(index, run);
  }

  // Missed rows may have corrected any older row of their series, so no backup may hold both the
  // older rows and what came after the missed ones.
  Status choose_what_to_forget() {
    const std::optional<EraPosition> missed = last_missed();
    if (missed && unthinned && is_before(*unthinned, *missed)) {
      return unavailable("retention is still erasing older rows on this node; try again shortly");
    }
    forget_through = aside ? missed : EraPosition{eras.size()};
    for (size_t index = 0; aside && forgets_at(index, {}); ++index) {
      WEIR_TRY(set_erased_rows_aside(index));
    }
    return ok();
  }

  // As a store in which all before them has expired.
  Status copy_aside(size_t index, const std::vector<Stored>& spans) {
    WEIR_ASSIGN(const std::string path, aside());
    for (size_t earlier = 0; earlier <= index; ++earlier) {
      EraCopy& era = eras[earlier];
      const Mark floor = earlier < index ? era.applied : start_of(spans.front().header());
      WEIR_TRY(fs->make_folder(path + "/" + era.folder_name));
      WEIR_TRY(SegmentFolder(*fs, path + "/" + era.folder_name)
                   .write_ledger(encode_ledger(era.ledger_at(floor))));
    }
    const auto first_breaks = std::span(breaks).first(index);
    WEIR_TRY(publish_file(*fs, path + "/" + kBreaksFileName,
                          encode_breaks({first_breaks.begin(), first_breaks.end()})));
    Present copy(*fs, path + "/" + eras[index].folder_name);
    std::vector<SpanPtr> live;
    for (const Stored& stored : spans) {
      if (stored.file) WEIR_TRY(copy_span_file(stored, copy.folder));
      if (!stored.file) live.push_back(stored.span);
    }
    report.set_aside.push_back(path);
    return copy.journal.write(live);
  }

  bool can_do_without(size_t index, const Stored& stored) const {
    const Present& present = *backed_up[index];
    const Range range = stored.range();
    if (range.last <= present.floor()) return true;
    if (!present.has_files_for(range)) return false;
    if (!with_more_rows_than(index, stored).empty()) return !forgets_at(index, range.last);
    // A file of the same range may since have been repaired.
    if (const Stored* cover = present.file_covering(range)) {
      if (cover->range() != range || cover->header() == stored.header()) return true;
    }
    // A replica that is late with thinning must not bring back rows whose corrections are gone.
    return expired_checksum_in(present.inside(range), range) != stored.header().expired_checksum;
  }

  Status write_file(size_t index, const Stored& stored) {
    Present& present = *backed_up[index];
    if (can_do_without(index, stored)) {
      ++report.files_kept;
      return ok();
    }
    // Recovery would prefer a larger file.
    const Stored* cover = present.file_covering(stored.range());
    if (cover && cover->range() != stored.range()) {
      WEIR_TRY(present.folder.remove({cover->file->path()}));
      present.files.erase(cover->range().last);
    }
    ++report.files_copied;
    report.bytes_copied += stored.span->size_bytes();
    return copy_span_file(stored, present.folder);
  }

  Status write_era(size_t index) {
    EraCopy& era = eras[index];
    Present& present = *backed_up[index];
    // First, or recovery would prefer them to the files that they overlap.
    WEIR_TRY(present.folder.remove(present.strays));
    const bool cut_off = has_expired_past_the_backup(index);
    const bool forgets =
        cut_off ||
        (forgets_at(index, {}) && era.floor.position() > std::max(present.floor(), era.read.after));
    const auto forget = [&] {
      return present.folder.write_ledger(encode_ledger(era.ledger_at(era.floor)));
    };
    // The oldest rows go first, as in a store. But a backup that has nothing in common with the
    // store keeps its rows until it has the new ones.
    const bool forgets_last = cut_off && !aside;
    if (forgets && !forgets_last) WEIR_TRY(forget());
    std::vector<SpanPtr> live;
    for (const Stored& stored : era.spans) {
      const Range range = stored.range();
      if (stored.file) {
        WEIR_TRY(write_file(index, stored));
      } else if (range.last > present.floor() && !present.live.contains(range.last) &&
                 !present.file_covering(range)) {
        report.bytes_copied += stored.span->size_bytes();
        live.push_back(stored.span);
      }
    }
    WEIR_TRY(present.journal.write(live));
    if (forgets_last) WEIR_TRY(forget());
    return tidy(index);
  }

  // Removes what the new files have replaced. Recovery does most of that.
  Status tidy(size_t index) {
    WEIR_ASSIGN(const std::unique_ptr<Present> present, read_era(index));
    const Position reach = present->reach(eras[index].read.after);
    for (const LostFile& lost : present->recovered.lost) {
      if (!aside || lost.range.last <= reach) WEIR_TRY(fs->remove(lost.path));
    }
    return present->journal.trim(reach);
  }

  Status note_extent() const {
    const Result<EraPosition> noted = read_extent(*fs, folder);
    return !noted.ok() || is_before(*noted, extent) ? write_extent(*fs, folder, extent) : ok();
  }

  Position position;
  EraPosition extent;
  std::vector<LineageBreak> breaks;
  std::vector<EraCopy> eras;
  std::optional<EraPosition> unthinned;

  // Of the write in progress.
  FileSystem* fs = nullptr;
  std::string folder;
  NewFolder aside;  // null to prune
  std::vector<LineageBreak> known_breaks;
  std::vector<std::unique_ptr<Present>> backed_up;  // by era
  // Up to here, the backup is to have no row that the store has erased.
  std::optional<EraPosition> forget_through;
  BackupReport report;
};

Backup::Backup(OfficeStore& store)
    : state_(new State{.position = store.position(), .breaks = store.breaks()}) {
  for (const auto& ingester : store.history().ingesters()) {
    const Era& era = ingester->era();
    const size_t index = state_->eras.size();
    EraCopy& copy = state_->eras.emplace_back(EraCopy{
        .folder_name = era_folder_name(index, index == 0 ? nullptr : &store.breaks()[index - 1]),
        .lineage = era.lineage(),
        .floor = era.floor(),
        .applied = era.applied(),
        .read = {era.origin(), era.read_through()},
        .complete = era.complete(),
        .make_ledger = ingester->ledger_maker(era.applied())});
    for (const auto& [last, entry] : era.entries()) {
      if (entry.stored.file || last <= era.applied().position()) copy.spans.push_back(entry.stored);
    }
  }
  const size_t working = store.history().working_era();
  state_->unthinned = first_to_thin(store.history());
  state_->extent = {working, state_->eras[working].applied.position()};
}

Backup::Backup(Backup&&) noexcept = default;
Backup::~Backup() = default;

Result<BackupReport> Backup::write(FileSystem& fs, const std::string& folder,
                                   const NewFolder& aside) {
  State& state = *state_;
  state.fs = &fs;
  state.folder = folder;
  state.aside = aside;
  state.report = {.position = state.position};
  WEIR_TRY(state.read_all());
  if (aside) WEIR_TRY(state.set_all_aside_if_cut_off());
  WEIR_TRY(state.choose_what_to_forget());
  WEIR_TRY(state.write_era(0));
  if (state.known_breaks != state.breaks) {
    WEIR_TRY(publish_file(fs, folder + "/" + kBreaksFileName, encode_breaks(state.breaks)));
  }
  for (size_t index = 1; index < state.eras.size(); ++index) WEIR_TRY(state.write_era(index));
  WEIR_TRY(state.note_extent());
  return state.report;
}

}  // namespace weir
