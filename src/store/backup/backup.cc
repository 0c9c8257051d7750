#include "store/backup/backup.h"

#include <algorithm>
#include <ranges>

#include "store/backup/era_copy.h"
#include "store/backup/files.h"
#include "store/lineage/history.h"

namespace weir {

using namespace storage;

namespace {

// The backup of one era.
struct Present {
  Present(FileSystem& fs, const std::string& path)
      : folder(fs, path), journal(fs, folder.journal_folder()) {}

  Position floor() const {
    return recovered.ledger ? recovered.ledger->floor.position() : Position{};
  }

  // The end of the unbroken run of files from the floor, or else from `origin`.
  Position reach(Position origin) const {
    Position reach = std::max(floor(), origin);
    for (auto next = files.begin(); next != files.end() && next->second.range().after <= reach;) {
      reach = (next++)->first;
    }
    return reach;
  }

  const Stored* file_covering(Range range) const {
    const auto file = files.lower_bound(range.last);
    return file != files.end() && file->second.range().covers(range) ? &file->second : nullptr;
  }

  // The spans that a file of this range would replace, in order.
  std::vector<Stored> inside(Range range) const {
    std::map<Position, Stored> found(files.upper_bound(range.after), files.upper_bound(range.last));
    for (auto next = live.upper_bound(range.after); next != live.upper_bound(range.last); ++next) {
      if (!file_covering(next->second.range())) found.insert(*next);
    }
    const auto spans = std::views::values(found);
    return {spans.begin(), spans.end()};
  }

  SegmentFolder folder;
  Journal journal;
  Recovered recovered;
  std::vector<std::string> strays;  // see `compare`
  std::map<Position, Stored> files;
  std::map<Position, Stored> live;
};

bool files_fill(const std::vector<Stored>& spans, Range range) {
  Position reach = range.after;
  for (const Stored& stored : spans) {
    if (!stored.file || stored.range().after != reach) return false;
    reach = stored.range().last;
  }
  return reach == range.last;
}

// Whether `stored` lacks rows that `parts`, which lie inside it, may have.
bool is_thinner(const Stored& stored, const std::vector<Stored>& parts) {
  uint64_t expired_checksum = stored.header().expired_checksum;
  if (expired_checksum == 0 || parts.empty()) return false;
  for (const Stored& part : parts) expired_checksum -= part.header().expired_checksum;
  return expired_checksum != 0;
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

  Status write_file(size_t index, const Stored& stored) {
    Present& present = *backed_up[index];
    const Range range = stored.range();
    const Stored* cover = present.file_covering(range);
    const std::vector<Stored> parts = present.inside(range);
    const bool would_lose = aside && is_thinner(stored, parts);
    // A file of the same range may since have been thinned or repaired.
    if (range.last <= present.floor() || (would_lose && files_fill(parts, range)) ||
        (cover && (cover->range() != range || cover->header() == stored.header()))) {
      ++report.files_kept;
      return ok();
    }
    if (would_lose) WEIR_TRY(copy_aside(index, parts));
    ++report.files_copied;
    report.bytes_copied += stored.span->size_bytes();
    return copy_span_file(stored, present.folder);
  }

  Status write_era(size_t index) {
    EraCopy& era = eras[index];
    Present& present = *backed_up[index];
    // First, or recovery would prefer them to the files that they overlap.
    WEIR_TRY(present.folder.remove(present.strays));
    const bool forgets = aside ? has_expired_past_the_backup(index)
                               : era.floor.position() > std::max(present.floor(), era.read.after);
    const auto forget = [&] {
      return present.folder.write_ledger(encode_ledger(era.ledger_at(era.floor)));
    };
    // A new backup is valid only from its floor on. An old one keeps its rows for as long as it
    // can.
    if (forgets && aside) WEIR_TRY(forget());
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
    if (forgets && !aside) WEIR_TRY(forget());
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
    const bool further = !noted.ok() || std::pair(extent.era, extent.position) >
                                            std::pair(noted->era, noted->position);
    return further ? write_extent(*fs, folder, extent) : ok();
  }

  Position position;
  EraPosition extent;
  std::vector<LineageBreak> breaks;
  std::vector<EraCopy> eras;

  // Of the write in progress.
  FileSystem* fs = nullptr;
  std::string folder;
  NewFolder aside;  // null to prune
  std::vector<LineageBreak> known_breaks;
  std::vector<std::unique_ptr<Present>> backed_up;  // by era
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
  WEIR_TRY(state.write_era(0));
  if (state.known_breaks != state.breaks) {
    WEIR_TRY(publish_file(fs, folder + "/" + kBreaksFileName, encode_breaks(state.breaks)));
  }
  for (size_t index = 1; index < state.eras.size(); ++index) WEIR_TRY(state.write_era(index));
  WEIR_TRY(state.note_extent());
  return state.report;
}

}  // namespace weir
