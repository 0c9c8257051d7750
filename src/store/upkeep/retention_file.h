// What a store or a backup says of its retention, for as long as no log has a record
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

// Adds `settings` to those that a backup remembers as having thinned files. They come back with a
// restore, but none comes into force. `expired_through` is as RetentionControl gives it.
Status remember_in_backup(FileSystem& fs, const std::string& folder,
                          const std::vector<RetentionSetting>& settings,
                          Position expired_through = {});
// For a folder into which a backup is about to be copied, which may lack the file.
Status note_restored(FileSystem& fs, const std::string& folder);

}  // namespace weir::retention_file
