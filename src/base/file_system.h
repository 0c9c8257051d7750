// The disk, as the logic sees it. Implementations are thread-safe. A full disk is `no_space`, a
// missing file `not_found`. Nothing written survives a power cut until it is synced, and no new
// or renamed name does until its folder is.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"

namespace weir {

// Stays readable after its name is removed or replaced.
class File {
 public:
  virtual ~File() = default;

  // Exactly `size` bytes, or `corrupt` if the file ends first.
  virtual Status read_into(uint64_t offset, char* out, size_t size) const = 0;
  virtual Status write(uint64_t offset, std::string_view bytes) = 0;
  virtual Status truncate(uint64_t size) = 0;
  // After a failed sync, the unsynced bytes are in an unknown state, even if a later sync succeeds.
  virtual Status sync() = 0;
  virtual Result<uint64_t> size() const = 0;

  Result<std::string> read(uint64_t offset, size_t size) const;
};

enum class OpenMode {
  read,     // must exist
  update,   // read and write; created if missing
  replace,  // read and write; created if missing, emptied if not
  stream,   // as `replace`, for a large file that is written in order and then synced
};

struct DiskSpace {
  uint64_t free_bytes = 0;
  uint64_t total_bytes = 0;
};

class FileSystem {
 public:
  virtual ~FileSystem() = default;

  virtual Result<std::shared_ptr<File>> open(const std::string& path, OpenMode mode) = 0;
  // Names of the files and folders directly inside, sorted.
  virtual Result<std::vector<std::string>> list(const std::string& folder) = 0;
  // A file, or a folder.
  virtual Status rename(const std::string& from, const std::string& to) = 0;
  // Gives the file a second name, on the same volume, in place of any that is there.
  virtual Status link(const std::string& from, const std::string& to) = 0;
  // A file, or a folder with all that it holds. A missing path is fine.
  virtual Status remove(const std::string& path) = 0;
  // Durably, with its parents. An existing folder is fine, but costs a sync too.
  virtual Status make_folder(const std::string& folder) = 0;
  virtual Status sync_folder(const std::string& folder) = 0;
  virtual Result<DiskSpace> space(const std::string& folder) = 0;
};

// The real disk.
FileSystem& posix_file_system();

Result<std::string> read_file(FileSystem& fs, const std::string& path);

// What a crash in publish_file may leave behind ends in this.
inline constexpr std::string_view kTemporarySuffix = ".tmp";

// Durably and atomically gives `path` these contents.
Status publish_file(FileSystem& fs, const std::string& path, std::string_view bytes);

// The same for a file that the caller has written under a temporary name.
Status publish_written(FileSystem& fs, File& file, const std::string& temporary_path,
                       const std::string& path);

std::string folder_of(const std::string& path);
// On the real disk: `path` if it is there, or else the nearest folder above it that is.
std::string nearest_existing(const std::string& path);

}  // namespace weir
