// The parts that keep a diode's data list their folders once, as they start, and go on as if a
// folder that cannot be listed were empty. This notes that, so that the node is not taken to have
// nothing.
#pragma once

#include <mutex>
#include <optional>

#include "base/file_system.h"

namespace weir::office {

// Any thread may call.
class ListingWatch : public FileSystem {
 public:
  // Only folders under `top` count.
  ListingWatch(FileSystem& disk, const std::string& top) : disk_(disk), top_(top + '/') {}

  // The first that it could not list.
  std::optional<std::string> unlisted_folder() const;

  Result<std::vector<std::string>> list(const std::string& folder) override;
  Result<std::shared_ptr<File>> open(const std::string& path, OpenMode mode) override {
    return disk_.open(path, mode);
  }
  Status rename(const std::string& from, const std::string& to) override {
    return disk_.rename(from, to);
  }
  Status link(const std::string& from, const std::string& to) override {
    return disk_.link(from, to);
  }
  Status remove(const std::string& path) override { return disk_.remove(path); }
  Status make_folder(const std::string& folder) override { return disk_.make_folder(folder); }
  Status sync_folder(const std::string& folder) override { return disk_.sync_folder(folder); }
  Result<DiskSpace> space(const std::string& folder) override { return disk_.space(folder); }

 private:
  FileSystem& disk_;
  const std::string top_;
  mutable std::mutex mutex_;
  std::optional<std::string> unlisted_;
};

}  // namespace weir::office
