#include "office/cluster/reserved_room.h"

namespace weir::office {
namespace {

// A replica takes what is left of each piece, so this lasts for at most 32 blocks of the log.
constexpr uint64_t kPieceBytes = 8 << 10;
constexpr uint64_t kReserveBytes = 32 * kPieceBytes;

class FileWithRoom final : public File {
 public:
  FileWithRoom(ReservedRoom& room, std::shared_ptr<File> file)
      : room_(room), file_(std::move(file)) {}

  Status write(uint64_t offset, std::string_view bytes) override {
    return room_.attempt([&] { return file_->write(offset, bytes); });
  }
  Status read_into(uint64_t offset, char* out, size_t size) const override {
    return file_->read_into(offset, out, size);
  }
  Status truncate(uint64_t size) override { return file_->truncate(size); }
  Status sync() override { return file_->sync(); }
  Result<uint64_t> size() const override { return file_->size(); }

 private:
  ReservedRoom& room_;
  std::shared_ptr<File> file_;
};

}  // namespace

void ReservedRoom::refill() {
  if (is_whole_) return;
  const Result<DiskSpace> space = disk_.space(folder_of(path_));
  if (space.ok() && space->free_bytes >= 4 * kReserveBytes) grow().IgnoreError();  // called again
}

Status ReservedRoom::grow() {
  const std::lock_guard lock(mutex_);
  WEIR_ASSIGN(const auto file, disk_.open(path_, OpenMode::update));
  WEIR_ASSIGN(const uint64_t size, file->size());
  if (size < kReserveBytes) WEIR_TRY(file->write(size, std::string(kReserveBytes - size, '\0')));
  is_whole_ = true;
  return ok();
}

Status ReservedRoom::shrink() {
  const std::lock_guard lock(mutex_);
  WEIR_ASSIGN(const auto file, disk_.open(path_, OpenMode::update));
  WEIR_ASSIGN(const uint64_t size, file->size());
  is_whole_ = false;
  if (size == 0) return not_found("{} is used up", path_);
  return file->truncate(size - std::min(size, kPieceBytes));
}

Status ReservedRoom::attempt(absl::FunctionRef<Status()> change) {
  Status status = change();
  while (absl::IsResourceExhausted(status) && shrink().ok()) status = change();
  return status;
}

Result<std::shared_ptr<File>> ReservedRoom::open(const std::string& path, OpenMode mode) {
  Result<std::shared_ptr<File>> file;
  WEIR_TRY(attempt([&] { return (file = disk_.open(path, mode)).status(); }));
  return std::make_shared<FileWithRoom>(*this, *std::move(file));
}

}  // namespace weir::office
