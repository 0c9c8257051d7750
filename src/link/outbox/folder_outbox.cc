#include <fcntl.h>
#include <sys/inotify.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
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

// The kernel reports each read that is made through this machine, even under `noatime`. A read on
// another machine shows at best in the access time. That starts at zero, so the first read moves it
// even under `relatime`.
class MirroredFolderOutbox final : public FolderOutbox {
 public:
  using FolderOutbox::FolderOutbox;
  ~MirroredFolderOutbox() override { ::close(watcher_); }

  Result<std::vector<std::string>> waiting() override {
    // Again each time, since a volume may have been mounted over the folder.
    ::inotify_add_watch(watcher_, folder().c_str(), IN_ACCESS);
    WEIR_ASSIGN(std::vector<std::string> names, FolderOutbox::waiting());
    const std::set<std::string_view> listed(names.begin(), names.end());
    std::erase_if(read_, [&](const std::string& name) { return !listed.contains(name); });
    take_reports();
    return names;
  }

  bool has_been_read(const std::string& name) override {
    if (read_.contains(name)) return true;
    struct stat facts{};
    return marks_ && ::stat((folder() + "/" + name).c_str(), &facts) == 0 &&
           facts.st_atim.tv_sec != 0;
  }

 private:
  void mark_unread(const std::string& path) override {
    const std::array<timespec, 2> times{{{}, {.tv_nsec = UTIME_OMIT}}};
    marks_ = ::utimensat(AT_FDCWD, path.c_str(), times.data(), 0) == 0;
  }

  void take_reports() {
    alignas(inotify_event) std::array<char, 16 << 10> reports{};
    for (ssize_t size = 0; (size = ::read(watcher_, reports.data(), reports.size())) > 0;) {
      for (const char* next = reports.data(); next < reports.data() + size;) {
        const auto* report = reinterpret_cast<const inotify_event*>(next);
        if (report->len > 0) read_.emplace(report->name);
        next += sizeof(inotify_event) + report->len;
      }
    }
  }

  const int watcher_ = ::inotify_init1(IN_NONBLOCK | IN_CLOEXEC);
  std::set<std::string> read_;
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
