#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>

#include "base/damage.h"
#include "base/disk_delays.h"
#include "base/file_system.h"

namespace weir {
namespace {

namespace stdfs = std::filesystem;

Status failure(std::string_view action, const std::string& path, int code = errno) {
  const std::string text =
      fmt::format("cannot {} {}: {}", action, path, std::generic_category().message(code));
  if (code == ENOENT) return not_found("{}", text);
  if (code == ENOSPC || code == EDQUOT) return no_space("{}", text);
  return io_error("{}", text);
}

// Whether a new file in `folder` can be written, synced and read back from the device.
bool disk_works(const std::string& folder) {
  std::string path = fmt::format("{}/XXXXXX{}", folder, kTemporarySuffix);
  const int descriptor = ::mkostemps(path.data(), kTemporarySuffix.size(), O_CLOEXEC);
  if (descriptor < 0) return false;
  ::unlink(path.c_str());
  char byte = 1;
  const bool works = ::pwrite(descriptor, &byte, 1, 0) == 1 && ::fdatasync(descriptor) == 0 &&
                     ::posix_fadvise(descriptor, 0, 0, POSIX_FADV_DONTNEED) == 0 &&
                     ::pread(descriptor, &byte, 1, 0) == 1;
  ::close(descriptor);
  return works;
}

DelayMeter* meter_for(const std::string& path, DelayMeter DataDisk::* kind) {
  return data_disk().holds(path) ? &(data_disk().*kind) : nullptr;
}

class PosixFile : public File {
 public:
  PosixFile(int descriptor, std::string path) : descriptor_(descriptor), path_(std::move(path)) {}
  PosixFile(const PosixFile&) = delete;
  ~PosixFile() override { ::close(descriptor_); }

  Status read_into(uint64_t offset, char* out, size_t size) const override {
    const DelayMeter::Timed timed(meter_for(path_, &DataDisk::reads));
    for (size_t done = 0; done < size;) {
      const ssize_t got =
          TEMP_FAILURE_RETRY(::pread(descriptor_, out + done, size - done, offset + done));
      if (got < 0 && errno == EIO) {
        // An outage of the whole disk gives the same error, and may end at any moment.
        const Status error = failure("read", path_);
        const bool is_local = disk_works(folder_of(path_)) &&
                              ::pread(descriptor_, out + done, size - done, offset + done) < 0;
        return is_local ? as_bad_sector(error) : error;
      }
      if (got < 0) return failure("read", path_);
      if (got == 0) return corrupt("{} ends before byte {}", path_, offset + size);
      done += got;
    }
    return ok();
  }

  Status write(uint64_t offset, std::string_view bytes) override {
    const DelayMeter::Timed timed(meter_for(path_, &DataDisk::syncs), false);
    for (size_t done = 0; done < bytes.size();) {
      const ssize_t put = TEMP_FAILURE_RETRY(
          ::pwrite(descriptor_, bytes.data() + done, bytes.size() - done, offset + done));
      if (put < 0) return failure("write", path_);
      done += put;
    }
    return ok();
  }

  Status truncate(uint64_t size) override {
    return ::ftruncate(descriptor_, size) == 0 ? ok() : failure("truncate", path_);
  }

  Status sync() override {
    const DelayMeter::Timed timed(meter_for(path_, &DataDisk::syncs));
    return ::fdatasync(descriptor_) == 0 ? ok() : failure("sync", path_);
  }

  Result<uint64_t> size() const override {
    struct stat facts{};
    if (::fstat(descriptor_, &facts) != 0) return failure("measure", path_);
    return facts.st_size;
  }

 protected:
  int descriptor_;
  std::string path_;
};

// Left to the final sync, a gigabyte would hold up every other sync on its disk for most of a
// second. So the bytes go to the disk as they come, with few in flight.
class StreamedFile final : public PosixFile {
 public:
  using PosixFile::PosixFile;

  Status write(uint64_t offset, std::string_view bytes) override {
    for (size_t done = 0; done < bytes.size(); done += kStepBytes) {
      const std::string_view step = bytes.substr(done, kStepBytes);
      const uint64_t at = offset + done;
      WEIR_TRY(PosixFile::write(at, step));
      WEIR_TRY(flush(at, step.size(), SYNC_FILE_RANGE_WRITE));
      if (at > kInFlightBytes) WEIR_TRY(flush(0, at - kInFlightBytes, SYNC_FILE_RANGE_WAIT_BEFORE));
    }
    return ok();
  }

 private:
  static constexpr size_t kStepBytes = 1 << 20;
  static constexpr uint64_t kInFlightBytes = 4 << 20;

  // A failure that this reports is not reported again by the sync.
  Status flush(uint64_t offset, uint64_t size, unsigned flags) {
    const bool flushed = ::sync_file_range(descriptor_, offset, size, flags) == 0;
    return flushed ? ok() : failure("write", path_);
  }
};

class PosixFileSystem final : public FileSystem {
 public:
  Result<std::shared_ptr<File>> open(const std::string& path, OpenMode mode) override {
    const DelayMeter::Timed timed(meter_for(path, &DataDisk::reads), false);
    // O_NONBLOCK does nothing to a regular file, but a pipe in a landing folder must not hang us.
    int flags = O_CLOEXEC | O_NONBLOCK | (mode == OpenMode::read ? O_RDONLY : O_RDWR | O_CREAT);
    if (mode == OpenMode::replace || mode == OpenMode::stream) flags |= O_TRUNC;
    const int descriptor = ::open(path.c_str(), flags, 0666);
    if (descriptor < 0) return failure("open", path);
    if (mode == OpenMode::stream) return std::make_shared<StreamedFile>(descriptor, path);
    return std::make_shared<PosixFile>(descriptor, path);
  }

  Result<std::vector<std::string>> list(const std::string& folder) override {
    std::vector<std::string> names;
    std::error_code error;
    for (stdfs::directory_iterator entry(folder, error);
         !error && entry != stdfs::directory_iterator(); entry.increment(error)) {
      names.push_back(entry->path().filename());
    }
    if (error) return failure("list", folder, error.value());
    std::ranges::sort(names);
    return names;
  }

  Status rename(const std::string& from, const std::string& to) override {
    return ::rename(from.c_str(), to.c_str()) == 0 ? ok() : failure("rename", from);
  }

  Status link(const std::string& from, const std::string& to) override {
    ::unlink(to.c_str());
    return ::link(from.c_str(), to.c_str()) == 0 ? ok() : failure("link", from);
  }

  Status remove(const std::string& path) override {
    std::error_code error;
    stdfs::remove_all(path, error);
    return error ? failure("remove", path, error.value()) : ok();
  }

  Status make_folder(const std::string& folder) override {
    const std::string parent = folder_of(folder);
    if (std::error_code ignored; stdfs::is_directory(folder, ignored)) {
      // A process may have made it and been killed before the sync. A failure is no news about the
      // folder, since the parent may be one that is not ours to read.
      sync_folder(parent).IgnoreError();
      return ok();
    }
    if (parent != folder) WEIR_TRY(make_folder(parent));
    if (::mkdir(folder.c_str(), 0777) != 0 && errno != EEXIST) return failure("create", folder);
    return sync_folder(parent);
  }

  Status sync_folder(const std::string& folder) override {
    const int descriptor = ::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
    if (descriptor < 0) return failure("open", folder);
    const PosixFile closer(descriptor, folder);
    const DelayMeter::Timed timed(meter_for(folder, &DataDisk::syncs));
    return ::fsync(descriptor) == 0 ? ok() : failure("sync", folder);
  }

  Result<DiskSpace> space(const std::string& folder) override {
    struct statvfs disk{};
    if (::statvfs(folder.c_str(), &disk) != 0) return failure("measure", folder, errno);
    DiskSpace space{.free_bytes = disk.f_bavail * disk.f_frsize,
                    .total_bytes = disk.f_blocks * disk.f_frsize};
    // Bytes are of no use without inodes. Nodes keep a tenth of a disk free, or 1 GiB, so each of
    // the last inodes counts for a 64th of that. Some file systems have no limit, and say 0.
    constexpr uint64_t kFewInodes = 1000;
    const uint64_t inode_bytes = std::clamp<uint64_t>(space.total_bytes / 640, 1, 16 << 20);
    if (disk.f_files > 0 && disk.f_favail < kFewInodes &&
        disk.f_favail <= space.free_bytes / inode_bytes) {
      space.free_bytes = disk.f_favail * inode_bytes;
    }
    return space;
  }
};

}  // namespace

FileSystem& posix_file_system() {
  static PosixFileSystem instance;
  return instance;
}

}  // namespace weir
