// The record that a store or a backup keeps on disk of its retention
// (docs/internals/formats/store.md).
//
// Every function blocks on the disk.
#pragma once

#include "base/file_system.h"
#include "store/common/options.h"

namespace weir::retention_file {

inline constexpr const char* kName = "retention";

struct Loaded {
  std::optional<RetentionRecord> record;  // empty if the file is missing or damaged
  bool is_first_version = false;
  bool is_damaged = false;
};

Result<Loaded> load(FileSystem& fs, const std::string& folder);
// `corrupt` if the record is damaged.
Status check(FileSystem& fs, const std::string& folder);

Status save(FileSystem& fs, const std::string& folder, const RetentionRecord& record);
// The same for a store that runs, whose record must also move on while its disk is full.
Status save_with_spares(FileSystem& fs, const std::string& folder, const RetentionRecord& record);
// Takes the room for that, for `record` and the notes that it may yet get.
Status make_spares(FileSystem& fs, const std::string& folder, const RetentionRecord& record);

// Adds `settings` to those that a backup remembers as having thinned files. They come back with a
// restore, but none comes into force. `expired_through` is as RetentionControl gives it.
Status remember_in_backup(FileSystem& fs, const std::string& folder,
                          const std::vector<RetentionSetting>& settings,
                          Position expired_through = {});
// For a folder into which a backup is about to be copied, which may lack the file.
Status note_restored(FileSystem& fs, const std::string& folder);

}  // namespace weir::retention_file
