// What a store or a backup keeps on disk of its retention (docs/internals/formats/store.md): the
// record, and an empty file that is there while the store follows the record's setting.
//
// Every function blocks on the disk.
#pragma once

#include "base/file_system.h"
#include "store/common/options.h"

namespace weir::retention_file {

inline constexpr const char* kName = "retention";

struct Contents {
  std::optional<RetentionRecord> record;  // empty if the file is missing or damaged
  std::optional<bool> following = false;  // empty if a failed write has left that open

  bool operator==(const Contents&) const = default;
};

struct Loaded {
  Contents contents;
  bool is_first_version = false;
  bool is_damaged = false;
};

Result<Loaded> load(FileSystem& fs, const std::string& folder);
// `corrupt` if the record is damaged.
Status check(FileSystem& fs, const std::string& folder);

// Brings the folder from `found` as near to `wanted` as it can, and returns what it then holds. It
// never claims that a setting is followed which is not, even if the record cannot be written.
Contents save(FileSystem& fs, const std::string& folder, Contents found, const Contents& wanted);

// Adds `settings` to those that a backup remembers as having thinned files. They come back with a
// restore, but none comes into force.
Status remember_in_backup(FileSystem& fs, const std::string& folder,
                          const std::vector<RetentionSetting>& settings);
// For a folder into which a backup is about to be copied, which may lack the file.
Status note_restored(FileSystem& fs, const std::string& folder);

}  // namespace weir::retention_file
