#include "sql/engine/spill_files.h"

#include <fcntl.h>
#include <unistd.h>

#include <duckdb/common/local_file_system.hpp>
#include <duckdb/common/virtual_file_system.hpp>
#include <filesystem>

namespace weir {
namespace {

using duckdb::FileHandle;
using duckdb::idx_t;
using Opener = duckdb::optional_ptr<duckdb::FileOpener>;

constexpr const char* kFolder = "/weir-spill";  // as DuckDB knows it
// Far more than is left when a plant drops old files, or a store takes no more.
constexpr uint64_t kFreeBytesKept = uint64_t{4} << 30;

class SpillFiles final : public duckdb::LocalFileSystem {
 public:
  explicit SpillFiles(std::string folder) : folder_(std::move(folder)) {}

  std::string GetName() const override { return "SpillFiles"; }
  bool CanHandleFile(const std::string& path) override { return path.starts_with(kFolder); }
  bool DirectoryExists(const std::string& /*path*/, Opener /*opener*/) override { return true; }
  duckdb::vector<duckdb::OpenFileInfo> Glob(const std::string& /*path*/,
                                            duckdb::FileOpener* /*opener*/) override {
    throw duckdb::PermissionException("files cannot be read");
  }

  bool FileExists(const std::string& path, Opener /*opener*/) override {
    const std::scoped_lock lock(mutex_);
    return descriptors_.contains(path);
  }

  duckdb::unique_ptr<FileHandle> OpenFile(const std::string& path, duckdb::FileOpenFlags flags,
                                          Opener /*opener*/) override {
    const std::scoped_lock lock(mutex_);
    if (!descriptors_.contains(path)) {
      if (!flags.OpenForWriting()) throw duckdb::PermissionException("files cannot be read");
      descriptors_.emplace(path, make_nameless_file());
    }
    auto handle =
        LocalFileSystem::OpenFile(fmt::format("/proc/self/fd/{}", descriptors_[path]), flags);
    handle->path = path;
    return handle;
  }

  void RemoveFile(const std::string& path, Opener /*opener*/) override {
    const std::scoped_lock lock(mutex_);
    if (const auto file = descriptors_.extract(path)) ::close(file.mapped());
  }

  using LocalFileSystem::Write;
  void Write(FileHandle& handle, void* bytes, int64_t size, idx_t offset) override {
    const std::filesystem::space_info disk = std::filesystem::space(folder_);
    if (disk.available < std::min<uint64_t>(kFreeBytesKept, disk.capacity / 4) + size) {
      throw duckdb::OutOfMemoryException("this node's disk is too full to take the rest");
    }
    LocalFileSystem::Write(handle, bytes, size, offset);
  }

 private:
  bool ListFilesExtended(const std::string& /*path*/,
                         const std::function<void(duckdb::OpenFileInfo&)>& /*visit*/,
                         Opener /*opener*/) override {
    return true;
  }

  int make_nameless_file() const {
    std::string name = folder_ + "/sql-spill-XXXXXX";
    const int descriptor = mkostemp(name.data(), O_CLOEXEC);
    if (descriptor < 0) {
      throw duckdb::OutOfMemoryException("the rest cannot go to %s: %s", folder_,
                                         std::generic_category().message(errno));
    }
    ::unlink(name.c_str());
    return descriptor;
  }

  const std::string folder_;
  std::mutex mutex_;
  std::map<std::string, int> descriptors_;  // by DuckDB's path
};

}  // namespace

void configure_spilling(duckdb::DBConfig& config, const WorkerSetup& setup) {
  config.options.use_temporary_directory = setup.spill_bytes > 0;
  if (setup.spill_bytes == 0) return;
  config.options.temporary_directory = kFolder;
  config.options.maximum_swap_space = setup.spill_bytes;
  config.file_system = duckdb::make_uniq<duckdb::VirtualFileSystem>();
  config.file_system->RegisterSubSystem(duckdb::make_uniq<SpillFiles>(setup.spill_folder));
}

}  // namespace weir
