#include "store/backup.h"

#include <algorithm>

#include "store/lineage/history.h"
#include "store/read/snapshot_parts.h"

namespace weir {

using namespace storage;

namespace {

constexpr uint64_t kCopyBytes = uint64_t{4} << 20;

struct EraCopy {
  std::string folder_name;
  absl::AnyInvocable<Ledger()> ledger;  // empty if nothing has expired
  std::vector<Stored> spans;
  uint64_t lineage = 0;
  Range read;  // from the era's origin; later spans are held, or past its end
  bool complete = false;
};

Status copy_bytes(const File& from, File& to) {
  WEIR_ASSIGN(const uint64_t size, from.size());
  for (uint64_t offset = 0; offset < size; offset += kCopyBytes) {
    WEIR_ASSIGN(const std::string bytes, from.read(offset, std::min(kCopyBytes, size - offset)));
    WEIR_TRY(to.write(offset, bytes));
  }
  return ok();
}

Status check_span_file(const std::shared_ptr<const File>& file) {
  WEIR_ASSIGN(const SpanPtr span, Span::open(file));
  return verify_bytes(*span);
}

// Finds the boundaries of spans that are in order, reading a span's inner ones once for a run.
class Boundaries {
 public:
  explicit Boundaries(std::span<const Stored> spans) : spans_(spans) {}

  bool reach(Position position) const { return holder(position) != nullptr; }

  // Of a position that the spans reach. Empty if no tick ends there.
  Result<std::optional<uint64_t>> hash_at(Position position) {
    const Stored* stored = holder(position);
    if (stored->range().last == position) return stored->header().last.hash;
    if (loaded_ != stored) {
      WEIR_ASSIGN(boundaries_, all_boundaries(*stored));
      loaded_ = stored;
    }
    const auto found = std::ranges::lower_bound(boundaries_, position, {}, &Boundary::position);
    return found->position == position ? std::optional(found->hash) : std::nullopt;
  }

 private:
  const Stored* holder(Position position) const {
    const auto found = std::ranges::lower_bound(
        spans_, position, {}, [](const Stored& stored) { return stored.range().last; });
    return found != spans_.end() && found->range().after < position ? &*found : nullptr;
  }

  std::span<const Stored> spans_;
  const Stored* loaded_ = nullptr;
  std::vector<Boundary> boundaries_;
};

// Refuses a backup that has applied another history. Of the files that it merely holds beyond a
// gap, returns those that the store has come to without them: a ruling may have set them aside.
Result<std::vector<std::string>> compare(const EraCopy& era, const Recovered& recovered,
                                         const std::string& folder) {
  Status another = refused("{} holds another history; back up to an empty folder", folder);
  const auto is_foreign = [&](uint64_t lineage) {
    return era.lineage != 0 && lineage != era.lineage;
  };
  if (recovered.ledger && is_foreign(recovered.ledger->lineage)) return another;
  std::vector<Stored> present;
  present.reserve(recovered.spans.size());
  for (const Arrival& arrival : recovered.spans) present.push_back(arrival.stored);
  std::ranges::sort(present, {}, &Stored::range);

  Boundaries own(era.spans);
  Position reach = recovered.ledger ? recovered.ledger->floor.position() : era.read.after;
  std::vector<std::string> strays;
  for (const Stored& stored : present) {
    const Range range = stored.range();
    // What follows an unreadable file may have been applied.
    const bool applied = range.after <= reach || !stored.file || !recovered.lost.empty();
    if (range.after <= reach) reach = std::max(reach, range.last);
    if (applied && is_foreign(stored.header().lineage)) return another;
    const bool ahead = range.after > era.read.last;
    const Position position = ahead && !applied ? range.last : std::min(range.last, era.read.last);
    // A store that is behind the backup, such as an empty one, knows nothing against it.
    bool vouched = applied || (ahead && !era.complete);
    if (position > range.after && own.reach(position)) {
      WEIR_ASSIGN(const auto ours, own.hash_at(position));
      WEIR_ASSIGN(const auto theirs, Boundaries({&stored, 1}).hash_at(position));
      vouched = ours == theirs;
    }
    if (vouched) continue;
    if (applied) return another;
    strays.push_back(stored.file->path());
  }
  return strays;
}

// What the backup of one era holds already.
class Present {
 public:
  explicit Present(const Recovered& recovered) {
    if (recovered.ledger) floor_ = recovered.ledger->floor.position();
    for (const Arrival& arrival : recovered.spans) {
      const SpanHeader& header = arrival.stored.header();
      (arrival.stored.file ? files_ : live_)[header.last.position] = header;
    }
  }

  Position floor() const { return floor_; }

  bool has(const Stored& stored) const {
    const Range range = stored.range();
    if (range.last <= floor_ || (!stored.file && live_.contains(range.last))) return true;
    const auto file = files_.lower_bound(range.last);
    if (file == files_.end() || !range_of(file->second).covers(range)) return false;
    // One of the same range may since have been thinned or repaired.
    return range_of(file->second) != range || !stored.file || file->second == stored.header();
  }

 private:
  Position floor_;
  std::map<Position, SpanHeader> files_;
  std::map<Position, SpanHeader> live_;
};

Status copy_file(const Stored& stored, SegmentFolder& shelf) {
  WEIR_ASSIGN(const Draft draft, shelf.begin_draft());
  Status status = copy_bytes(*stored.file, *draft.file);
  if (status.ok()) status = check_span_file(draft.file);
  if (status.ok())
    return shelf.publish(draft, stored.range(), stored.file->name().thinned).status();
  shelf.discard(draft);
  return absl::IsDataLoss(status) ? stored.blame(status) : status;
}

Status write_era(EraCopy& era, FileSystem& fs, const std::string& folder, BackupReport& report) {
  SegmentFolder shelf(fs, folder + "/" + era.folder_name);
  Journal journal(fs, shelf.journal_folder());
  WEIR_ASSIGN(Recovered recovered, shelf.recover(&journal, false));
  WEIR_ASSIGN(const std::vector<std::string> strays, compare(era, recovered, folder));
  // First, or recovery would prefer them to the files that they overlap.
  WEIR_TRY(shelf.remove(strays));
  std::erase_if(recovered.spans, [&](const Arrival& arrival) {
    return arrival.stored.file && std::ranges::count(strays, arrival.stored.file->path()) > 0;
  });
  const Present present(recovered);

  std::vector<SpanPtr> live;
  for (const Stored& stored : era.spans) {
    if (present.has(stored)) {
      report.files_kept += stored.file ? 1 : 0;
      continue;
    }
    report.bytes_copied += stored.span->size_bytes();
    if (stored.file) {
      WEIR_TRY(copy_file(stored, shelf));
      ++report.files_copied;
    } else {
      live.push_back(stored.span);
    }
  }
  WEIR_TRY(journal.write(live));
  if (era.ledger) {
    const Ledger ledger = era.ledger();
    if (ledger.floor.position() > present.floor())
      WEIR_TRY(shelf.write_ledger(encode_ledger(ledger)));
  }

  // Only now may anything else go. Recovery removes the files that are replaced or expired.
  WEIR_TRY(shelf.recover(nullptr, false).status());
  for (const LostFile& lost : recovered.lost) WEIR_TRY(fs.remove(lost.path));
  const auto first_live = std::ranges::find(era.spans, nullptr, &Stored::file);
  if (first_live != era.spans.end()) return journal.trim(first_live->range().after);
  return ok();
}

Status write_breaks(const std::vector<LineageBreak>& breaks, FileSystem& fs,
                    const std::string& folder) {
  WEIR_ASSIGN(const std::vector<LineageBreak> present, read_breaks(fs, folder));
  const auto [own, other] = std::ranges::mismatch(breaks, present);
  if (other != present.end()) return refused("{} holds other or later lineage breaks", folder);
  if (own == breaks.end()) return ok();
  return publish_file(fs, folder + "/" + kBreaksFileName, encode_breaks(breaks));
}

// Relative to a store's folder, which has eras, and in each a journal.
Result<std::vector<std::string>> list_store(FileSystem& fs, const std::string& folder,
                                            const std::string& within = "") {
  WEIR_ASSIGN(const std::vector<std::string> names, fs.list(folder));
  std::vector<std::string> paths;
  for (const std::string& name : names) {
    if (name.starts_with("era-") || name == "journal") {
      WEIR_ASSIGN(const auto inside, list_store(fs, fmt::format("{}/{}", folder, name),
                                                fmt::format("{}{}/", within, name)));
      paths.insert(paths.end(), inside.begin(), inside.end());
    } else if (!name.ends_with(kTemporarySuffix)) {
      paths.push_back(within + name);
    }
  }
  return paths;
}

Status restore_file(FileSystem& fs, const std::string& from, const std::string& to,
                    BackupReport& report) {
  WEIR_TRY(fs.make_folder(folder_of(to)));
  const std::string temporary = to + std::string(kTemporarySuffix);
  WEIR_ASSIGN(const auto source, fs.open(from, OpenMode::read));
  WEIR_ASSIGN(const auto target, fs.open(temporary, OpenMode::stream));
  WEIR_TRY(copy_bytes(*source, *target));
  const Status checked = to.ends_with(".span") ? check_span_file(target) : ok();
  if (absl::IsDataLoss(checked)) {
    report.damaged.push_back(from);
    return fs.remove(temporary);
  }
  WEIR_TRY(checked);
  WEIR_ASSIGN(const uint64_t size, target->size());
  ++report.files_copied;
  report.bytes_copied += size;
  return publish_written(fs, *target, temporary, to);
}

}  // namespace

struct Backup::State {
  Position position;
  std::vector<LineageBreak> breaks;
  std::vector<EraCopy> eras;
};

Backup::Backup(Store& store) : state_(new State{store.position(), store.breaks()}) {
  for (const auto& ingester : store.history().ingesters()) {
    const Era& era = ingester->era();
    const size_t index = state_->eras.size();
    EraCopy& copy = state_->eras.emplace_back();
    copy.folder_name = era_folder_name(index, index == 0 ? nullptr : &store.breaks()[index - 1]);
    copy.lineage = era.lineage();
    copy.complete = era.complete();
    copy.read = {era.origin(), era.read_through()};
    if (era.floor().position() > era.origin()) copy.ledger = ingester->ledger_maker(era.floor());
    for (const auto& [last, entry] : era.entries()) {
      if (entry.stored.file || last <= era.applied().position()) copy.spans.push_back(entry.stored);
    }
  }
}

Backup::Backup(Backup&&) noexcept = default;
Backup::~Backup() = default;

Result<BackupReport> Backup::write(FileSystem& fs, const std::string& folder) {
  WEIR_TRY(fs.make_folder(folder));
  BackupReport report{.position = state_->position};
  // The first era says whether this is the chain's folder at all.
  WEIR_TRY(write_era(state_->eras.front(), fs, folder, report));
  WEIR_TRY(write_breaks(state_->breaks, fs, folder));
  for (EraCopy& era : std::span(state_->eras).subspan(1))
    WEIR_TRY(write_era(era, fs, folder, report));
  return report;
}

Result<BackupReport> restore_backup(FileSystem& fs, const std::string& backup,
                                    const std::string& folder) {
  WEIR_ASSIGN(const std::vector<std::string> paths, list_store(fs, backup));
  if (std::ranges::none_of(paths, [](const auto& path) { return path.starts_with("era-0/"); })) {
    return invalid("{} is not the backup of a chain", backup);
  }
  WEIR_TRY(fs.make_folder(folder));
  WEIR_ASSIGN(const std::vector<std::string> present, list_store(fs, folder));
  for (const std::string& path : present) {
    if (std::ranges::find(paths, path) == paths.end()) {
      return refused("{} is not empty: it holds {}", folder, path);
    }
  }
  BackupReport report;
  for (const std::string& path : paths) {
    WEIR_TRY(restore_file(fs, fmt::format("{}/{}", backup, path),
                          fmt::format("{}/{}", folder, path), report));
  }
  return report;
}

}  // namespace weir
