#pragma once

#include <functional>
#include <map>
#include <set>

#include "base/file_system.h"
#include "fake/scheduler.h"

namespace weir::fake {

// A disk in memory that keeps only what POSIX promises. Single-threaded.
class Disk final : public FileSystem {
 public:
  struct Faults {
    // At 0 not even a file's own bytes can be written over, as on a full disk that copies on write.
    uint64_t capacity_bytes = uint64_t{1} << 40;
    // Files with this in their path cannot grow, as under a quota of their own.
    std::optional<std::string> full_under;
    double sync_failure = 0;  // share of syncs that fail
    // Asked at each read, and at each opening for reads, which has no offset. True fails it.
    std::function<bool(const std::string& path, std::optional<uint64_t> offset)> read_fails;
    bool reads_fail_as_bad_sectors = false;
    // When set, counts down with each change to the disk. At zero the disk freezes: that change
    // and all later ones fail until `lose_power`, and `on_frozen` is called once.
    std::optional<uint64_t> changes_until_frozen;
    std::function<void()> on_frozen;
  };

  // What a backup holds: each file's contents by path.
  using Image = std::map<std::string, std::string>;

  explicit Disk(Scheduler& scheduler) : scheduler_(scheduler) {}

  Result<std::shared_ptr<File>> open(const std::string& path, OpenMode mode) override;
  Result<std::vector<std::string>> list(const std::string& folder) override;
  Status rename(const std::string& from, const std::string& to) override;
  Status link(const std::string& from, const std::string& to) override;
  Status remove(const std::string& path) override;
  Status make_folder(const std::string& folder) override;
  Status sync_folder(const std::string& folder) override;
  Result<DiskSpace> space(const std::string& folder) override;

  // Each unsynced write is kept, torn or lost. Of the unsynced changes to each folder's names,
  // the earliest few are kept.
  void lose_power();
  // Every change fails until `thaw` or `lose_power`.
  void freeze() { frozen_ = true; }
  void thaw() { frozen_ = false; }
  Image image() const;
  // Replaces everything; an empty image is a wiped disk.
  void restore(const Image& image);
  void flip_bit(const std::string& path, uint64_t bit);
  uint64_t used_bytes() const;

  Faults faults;

 private:
  struct Contents;
  class OpenFile;
  using Names = std::map<std::string, std::shared_ptr<Contents>>;

  Status begin_read(const std::string& path, std::optional<uint64_t> offset) const;
  Status begin_change();
  Status rename_folder(const std::string& from, const std::string& to);
  void rebind(const Names& change);
  void make_durable(const Names& change);
  bool has_folder(const std::string& folder) const;

  Scheduler& scheduler_;
  bool frozen_ = false;
  mutable uint64_t counts_ = 0;
  std::set<std::string> folders_;
  Names names_;
  Names durable_names_;
  // By folder, in order. Each change is atomic, and binds a removed name to null.
  std::map<std::string, std::vector<Names>> unsynced_names_;
};

}  // namespace weir::fake
