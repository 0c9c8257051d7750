#include <fcntl.h>
#include <linux/magic.h>
#include <sys/inotify.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <map>
#include <set>

#include "link/outbox/outbox.h"

namespace weir {
namespace {

// Nothing is synced: a file that a power cut tears is one more lost file.
class FolderOutbox : public Outbox {
 public:
  FolderOutbox(FileSystem& fs, std::string folder, std::string staging)
      : fs_(fs),
        folder_(std::move(folder)),
        staging_(std::move(staging)),
        staged_(staging_ + "/next.part") {}

  Status prepare() override {
    // This runs between live files, and making a folder syncs its parent even if it is there.
    for (const std::string& folder : {folder_, staging_}) {
      if (!fs_.list(folder).ok()) WEIR_TRY(fs_.make_folder(folder));
    }
    Status written = stage({share("probe")});
    if (written.ok()) mark_unread(staged_);
    WEIR_TRY(fs_.remove(staged_));
    return written;
  }

  Status put(const std::string& name, const std::vector<SharedBytes>& pieces) override {
    Status status = stage(pieces);
    if (status.ok()) mark_unread(staged_);
    if (status.ok()) status = fs_.rename(staged_, folder_ + "/" + name);
    if (!status.ok()) fs_.remove(staged_).IgnoreError();
    return status;
  }

  Result<std::vector<std::string>> waiting() override {
    WEIR_ASSIGN(std::vector<std::string> names, fs_.list(folder_));
    std::erase_if(names, [](const std::string& name) { return !name.ends_with(kDiodeFileSuffix); });
    return names;
  }

  Status remove(const std::string& name) override { return fs_.remove(folder_ + "/" + name); }

 protected:
  const std::string& folder() const { return folder_; }
  const std::string& staging() const { return staging_; }

 private:
  virtual void mark_unread(const std::string& /*path*/) {}

  Status stage(const std::vector<SharedBytes>& pieces) {
    WEIR_ASSIGN(const auto file, fs_.open(staged_, OpenMode::replace));
    uint64_t offset = 0;
    for (const SharedBytes& piece : pieces) {
      WEIR_TRY(file->write(offset, *piece));
      offset += piece->size();
    }
    return ok();
  }

  FileSystem& fs_;
  std::string folder_;
  std::string staging_;
  std::string staged_;
};

// Whether all who read the folder must go through this machine's kernel and this very volume.
bool is_on_own_volume(const std::string& folder) {
  constexpr std::array<uint32_t, 4> kOwn{TMPFS_MAGIC, EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC,
                                         BTRFS_SUPER_MAGIC};
  struct statfs volume{};
  return ::statfs(folder.c_str(), &volume) == 0 &&
         std::ranges::count(kOwn, static_cast<uint32_t>(volume.f_type)) > 0;
}

bool has_access_time(const std::string& path) {
  struct stat facts{};
  return ::stat(path.c_str(), &facts) == 0 && facts.st_atim.tv_sec != 0;
}

// The kernel reports each read that is made through this machine, even under `noatime`. A read on
// another machine shows at best in the access time. That starts at zero, so the first read moves it
// even under `relatime`.
class MirroredFolderOutbox final : public FolderOutbox {
 public:
  using FolderOutbox::FolderOutbox;
  ~MirroredFolderOutbox() override { ::close(watcher_); }

  Status put(const std::string& name, const std::vector<SharedBytes>& pieces) override {
    staged_name_ = name;
    Status status = FolderOutbox::put(name, pieces);
    staged_name_.clear();
    return status;
  }

  Result<std::vector<std::string>> waiting() override {
    // Again each time, since a volume may have been mounted over the folder.
    const bool is_watched = ::inotify_add_watch(watcher_, folder().c_str(), kReads) >= 0;
    reads_have_shown_ = ::access(reminder().c_str(), F_OK) == 0;
    shows_every_read_ = is_watched && (reads_have_shown_ || is_on_own_volume(folder()));
    WEIR_ASSIGN(std::vector<std::string> names, FolderOutbox::waiting());
    take_reports();
    if (listings_since_read_ > kSlowestDiode) listings_after_reads_ = 0;
    listings_after_reads_ += listings_since_read_++ == 0 ? 1 : 0;
    const std::set<std::string_view> listed(names.begin(), names.end());
    listed_max_ = std::max(listed_max_, listed.size());
    std::erase_if(touched_, [&](const auto& file) {
      if (listed.contains(file.first)) return false;
      note_gone((file.second & IN_ACCESS) != 0);
      return true;
    });
    std::erase_if(watched_, [&](const auto& watch) {
      if (listed.contains(watch.second)) return false;
      ::inotify_rm_watch(watcher_, watch.first);
      return true;
    });
    return names;
  }

  // A reader that maps its files may be seen only to open and close them, as under `noatime` or
  // through a read-only mount. So is a scan, and that counts only until the diode has truly read.
  bool has_been_read(const std::string& name) override {
    const auto touched = touched_.find(name);
    if (touched != touched_.end() && (touched->second & IN_ACCESS) != 0) return true;
    if (marks_ && has_access_time(folder() + "/" + name)) {
      note(name, IN_ACCESS);
      return true;
    }
    return touched != touched_.end() && opening_counts();
  }

  void remember_that_reads_show() override {
    if (!reads_have_shown_ && reads_most_files()) ::mkdir(reminder().c_str(), 0777);
  }

  bool shows_every_read() const override { return shows_every_read_; }

 private:
  static constexpr uint32_t kReads = IN_ACCESS | IN_CLOSE_NOWRITE;
  static constexpr uint64_t kReadsByHand = 8;
  static constexpr uint64_t kFilesByHand = 100;
  static constexpr uint64_t kSlowestDiode = 50;  // reads one of this many files

  // It stays with the volume that it speaks of. A folder is nothing that a diode would send.
  std::string reminder() const { return staging() + "/reads-show"; }

  bool reads_most_files() const { return 2 * files_read_ >= files_touched_; }

  // A person who copies the outbox reads what it holds. Far more than that in a row, and it is the
  // diode: the files that it only opened before, as while its line was down, no longer count.
  void note_gone(bool was_read) {
    gone_read_in_a_row_ = was_read ? gone_read_in_a_row_ + 1 : 0;
    if (gone_read_in_a_row_ <= 2 * listed_max_ + kFilesByHand) return;
    files_read_ = files_touched_;
  }

  // A person may read some files too. But a diode reads most of them, or, if it is too slow for
  // that, keeps on reading. So does a person for a while, so that holds only while it goes on.
  bool opening_counts() const {
    const bool keeps_reading =
        listings_since_read_ <= kSlowestDiode && listings_after_reads_ > kReadsByHand;
    return !reads_have_shown_ && !reads_most_files() && !keeps_reading;
  }

  void note(const std::string& name, uint32_t events) {
    uint32_t& reported = touched_[name];
    files_touched_ += reported == 0 ? 1 : 0;
    if ((events & ~reported & IN_ACCESS) != 0) {
      ++files_read_;
      listings_since_read_ = 0;
    }
    reported |= events;
  }

  void mark_unread(const std::string& path) override {
    const std::array<timespec, 2> times{{{}, {.tv_nsec = UTIME_OMIT}}};
    marks_ = ::utimensat(AT_FDCWD, path.c_str(), times.data(), 0) == 0;
    if (staged_name_.empty()) return;
    // The folder's watch misses a read through a hard link in another folder.
    const int watch = ::inotify_add_watch(watcher_, path.c_str(), kReads);
    if (watch >= 0) watched_[watch] = staged_name_;
  }

  void take_reports() {
    alignas(inotify_event) std::array<char, 16 << 10> reports{};
    for (ssize_t size = 0; (size = ::read(watcher_, reports.data(), reports.size())) > 0;) {
      for (const char* next = reports.data(); next < reports.data() + size;) {
        const auto* report = reinterpret_cast<const inotify_event*>(next);
        next += sizeof(inotify_event) + report->len;
        const auto watch = watched_.find(report->wd);
        const std::string name = watch != watched_.end() ? watch->second
                                 : report->len > 0       ? report->name
                                                         : "";
        if ((report->mask & kReads) == 0 || !name.ends_with(kDiodeFileSuffix)) continue;
        note(name, report->mask);
      }
    }
  }

  const int watcher_ = ::inotify_init1(IN_NONBLOCK | IN_CLOEXEC);
  std::string staged_name_;                  // of the file that is being put
  std::map<int, std::string> watched_;       // this process's files, by their watches
  std::map<std::string, uint32_t> touched_;  // what has been reported of each
  uint64_t files_touched_ = 0;
  uint64_t files_read_ = 0;
  uint64_t gone_read_in_a_row_ = 0;
  size_t listed_max_ = 0;
  uint64_t listings_after_reads_ = 0;  // since the last pause in them
  uint64_t listings_since_read_ = kSlowestDiode;
  bool shows_every_read_ = false;
  bool reads_have_shown_ = false;
  bool marks_ = false;  // whether the volume lets the time be set
};

}  // namespace

std::unique_ptr<Outbox> mirrored_folder_outbox(std::string folder, std::string staging) {
  return std::make_unique<MirroredFolderOutbox>(posix_file_system(), std::move(folder),
                                                std::move(staging));
}

std::unique_ptr<Outbox> folder_outbox(FileSystem& fs, std::string folder, std::string staging) {
  return std::make_unique<FolderOutbox>(fs, std::move(folder), std::move(staging));
}

}  // namespace weir
