// The disk as the board's files see it: with a little room that the replicas cannot take.
//
// A full office must still record the command that shortens its retention, or revokes a token. So a
// file of zeros is kept, and a write that finds no room cuts a piece off it and tries again at
// once. Freeing it all, or any sooner, would only give it to the replicas.
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <mutex>

#include "base/file_system.h"

namespace weir::office {

// Every call blocks on the disk; any thread may call. Its files must not outlive it.
class ReservedRoom final : public FileSystem {
 public:
  ReservedRoom(FileSystem& disk, std::string path) : disk_(disk), path_(std::move(path)) {
    refill();
  }

  // Takes back what was used, if the disk has plenty.
  void refill();
  // Runs `change` until it no longer lacks room, or the reserve is used up.
  Status attempt(absl::FunctionRef<Status()> change);

  Result<std::shared_ptr<File>> open(const std::string& path, OpenMode mode) override;
  Status rename(const std::string& from, const std::string& to) override {
    return attempt([&] { return disk_.rename(from, to); });
  }
  Status link(const std::string& from, const std::string& to) override {
    return attempt([&] { return disk_.link(from, to); });
  }
  Status make_folder(const std::string& folder) override {
    return attempt([&] { return disk_.make_folder(folder); });
  }
  Result<std::vector<std::string>> list(const std::string& folder) override {
    return disk_.list(folder);
  }
  Status remove(const std::string& path) override { return disk_.remove(path); }
  Status sync_folder(const std::string& folder) override { return disk_.sync_folder(folder); }
  Result<DiskSpace> space(const std::string& folder) override { return disk_.space(folder); }

 private:
  Status grow();
  Status shrink();

  FileSystem& disk_;
  std::string path_;
  std::atomic<bool> is_whole_ = false;
  std::mutex mutex_;  // for the file
};

}  // namespace weir::office
