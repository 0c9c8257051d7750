#include <algorithm>

#include "base/damage.h"
#include "store/backup/backup.h"
#include "store/backup/files.h"
#include "store/backup/pool_copy.h"
#include "store/disk/ledger.h"
#include "store/lineage/history.h"
#include "store/pool/pool_folder.h"
#include "store/rollup/rollup_folder.h"
#include "store/upkeep/retention_file.h"

namespace weir {

using namespace storage;

namespace {

// Relative to a store's folder, which has a pool, rollups and eras, and in each era a journal.
Result<std::vector<std::string>> list_store(FileSystem& fs, const std::string& folder,
                                            const std::string& within = "") {
  WEIR_ASSIGN(const std::vector<std::string> names, fs.list(folder));
  std::vector<std::string> paths;
  for (const std::string& name : names) {
    if (name.starts_with("era-") || name == "journal" || name == PoolFolder::kName ||
        name == RollupFolder::kName) {
      WEIR_ASSIGN(const auto inside, list_store(fs, fmt::format("{}/{}", folder, name),
                                                fmt::format("{}{}/", within, name)));
      paths.insert(paths.end(), inside.begin(), inside.end());
    } else if (!name.ends_with(kTemporarySuffix) && name != kExtentFileName &&
               name != kSetAsideFileName) {
      paths.push_back(within + name);
    }
  }
  return paths;
}

// A store would take a damaged one for none, and say so only in its log.
Status check_copy(const std::string& path, const std::shared_ptr<File>& copy) {
  if (path.ends_with(".span")) return check_span_file(copy);
  if (!path.ends_with("/ledger")) return ok();
  WEIR_ASSIGN(const uint64_t size, copy->size());
  WEIR_ASSIGN(const std::string bytes, copy->read(0, size));
  return decode_ledger(bytes).status();
}

Status restore_file(FileSystem& fs, const std::string& from, const std::string& to,
                    BackupReport& report) {
  WEIR_TRY(fs.make_folder(folder_of(to)));
  const std::string temporary = to + std::string(kTemporarySuffix);
  WEIR_ASSIGN(const auto source, fs.open(from, OpenMode::read));
  WEIR_ASSIGN(const auto target, fs.open(temporary, OpenMode::stream));
  WEIR_TRY(copy_bytes(*source, *target));
  const Status checked = check_copy(to, target);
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

// Whether a failed copy is the fault of that one file of the backup. No read on a read-only volume
// is marked as a bad sector, so there a second such file in a row is taken for an outage.
bool is_unreadable(FileSystem& fs, const std::string& path, bool follows_another) {
  const Status opened = fs.open(path, OpenMode::read).status();
  if (!opened.ok()) return is_bad_sector(opened);
  const Status read = read_file(fs, path).status();
  return is_bad_sector(read) || (!read.ok() && !follows_another);
}

// Takes out of `paths` the eras that are not to be restored, and the file that lists them.
void leave_out_half_an_admission(const BackupOutline& outline, std::vector<std::string>& paths) {
  for (size_t index = outline.restorable_breaks; index < outline.breaks->size(); ++index) {
    const std::string era = era_folder_name(index + 1, &(*outline.breaks)[index]) + "/";
    std::erase_if(paths, [&](const std::string& path) { return path.starts_with(era); });
  }
  std::erase(paths, kBreaksFileName);
}

}  // namespace

Result<BackupOutline> outline_backup(FileSystem& fs, const std::string& backup) {
  BackupOutline outline{.folder = backup};
  if (absl::IsNotFound(fs.list(backup).status()) &&
      read_extent(fs, draft_of_backup(backup)).value_or(std::nullopt)) {
    outline.folder = draft_of_backup(backup);
  }
  WEIR_ASSIGN(const std::vector<std::string> paths, list_store(fs, outline.folder));
  outline.has_spans =
      std::ranges::any_of(paths, [](const auto& path) { return path.starts_with("era-"); });
  const std::optional<storage::Extent> extent =
      read_extent(fs, outline.folder).value_or(std::nullopt);
  outline.was_completed = extent.has_value();
  outline.lists_its_pool = extent && extent->pool;
  WEIR_ASSIGN(outline.breaks, read_breaks(fs, outline.folder));
  if (extent && extent->whole.era > outline.breaks->size()) outline.breaks.reset();
  if (!outline.breaks) return outline;
  size_t& count = outline.restorable_breaks = outline.breaks->size();
  while (count > (extent ? extent->whole.era : 0) && (*outline.breaks)[count - 1].admitted) --count;
  return outline;
}

Result<BackupReport> restore_backup(FileSystem& fs, const std::string& backup,
                                    const std::string& folder) {
  WEIR_ASSIGN(std::vector<std::string> paths, list_store(fs, backup));
  if (std::ranges::none_of(paths, [](const auto& path) { return path.starts_with("era-"); })) {
    return invalid("{} is not the backup of a chain", backup);
  }
  WEIR_TRY(fs.make_folder(folder));
  WEIR_ASSIGN(const std::vector<std::string> present, list_store(fs, folder));
  for (const std::string& path : present) {
    if (path != retention_file::kName && std::ranges::find(paths, path) == paths.end()) {
      return refused("{} is not empty: it holds {}", folder, path);
    }
  }
  WEIR_TRY(retention_file::note_restored(fs, folder));
  // No copy shows that a file is missing, or that a journal will be cut short.
  const std::string scratch = fmt::format("{}/check{}", folder, kTemporarySuffix);
  WEIR_ASSIGN(BackupCheck check, verify_backup(fs, backup, scratch, CheckDepth::headers));
  BackupReport report{.faults = std::move(check.faults)};
  if (const Result<BackupOutline> outline = outline_backup(fs, backup);
      outline.ok() && outline->breaks && outline->restorable_breaks < outline->breaks->size()) {
    leave_out_half_an_admission(*outline, paths);
    WEIR_TRY(
        write_breaks(fs, folder, std::span(*outline->breaks).first(outline->restorable_breaks)));
  }
  bool last_was_unreadable = false;
  for (const std::string& path : paths) {
    const std::string from = fmt::format("{}/{}", backup, path);
    const std::string to = fmt::format("{}/{}", folder, path);
    if (path == retention_file::kName && absl::IsDataLoss(retention_file::check(fs, backup))) {
      report.damaged.push_back(from);
      continue;
    }
    Status restored = restore_file(fs, from, to, report);
    if (!restored.ok()) {
      if (!is_unreadable(fs, from, last_was_unreadable)) return restored;
      if (!path.starts_with(RollupFolder::kName)) report.damaged.push_back(from);
      WEIR_TRY(fs.remove(to + std::string(kTemporarySuffix)));
    }
    last_was_unreadable = !restored.ok();
  }
  return report;
}

}  // namespace weir
