#include "plant/room/headroom.h"

#include "base/log.h"

namespace weir {
namespace {

Status write_zeros(FileSystem& fs, const std::string& path, uint64_t size) {
  WEIR_ASSIGN(const auto file, fs.open(path, OpenMode::stream));
  return file->write(0, std::string(size, '\0'));
}

}  // namespace

uint64_t size_of(FileSystem& fs, const std::string& path) {
  const auto file = fs.open(path, OpenMode::read);
  return file.ok() ? (*file)->size().value_or(0) : 0;
}

Headroom::Headroom(Environment environment, std::string path, uint64_t bytes_max)
    : environment_(environment),
      path_(std::move(path)),
      bytes_max_(bytes_max),
      held_bytes_(size_of(environment.fs, path_)) {
  const DiskSpace disk = environment.fs.space(folder_of(path_)).value_or(DiskSpace{});
  if (missing_bytes(disk) == 0 || disk.free_bytes < 2 * size_on(disk)) return;
  write_zeros(environment.fs, path_, size_on(disk)).IgnoreError();  // `take` tries again
  held_bytes_ = size_of(environment.fs, path_);
}

uint64_t Headroom::size_on(const DiskSpace& disk) const {
  return std::min(bytes_max_, disk.total_bytes / 16);
}

uint64_t Headroom::missing_bytes(const DiskSpace& disk) const {
  return size_on(disk) - std::min(size_on(disk), held_bytes_);
}

void Headroom::take(const DiskSpace& disk) {
  if (missing_bytes(disk) == 0 || std::exchange(busy_, true)) return;
  environment_.runtime.offload(
      Lane("headroom", Priority::bulk),
      [&fs = environment_.fs, path = path_, size = size_on(disk)] {
        write_zeros(fs, path, size).IgnoreError();  // tried again, since some is still missing
        return size_of(fs, path);
      },
      lifetime_.guard([this](uint64_t size) {
        held_bytes_ = size;
        busy_ = false;
      }));
}

void Headroom::give_back() {
  if (held_bytes_ == 0 || std::exchange(busy_, true)) return;
  log::warning("the disk is full; removing {} to keep the log going", path_);
  environment_.runtime.offload(
      Lane("headroom", Priority::bulk),
      [&fs = environment_.fs, path = path_] { return fs.remove(path); },
      lifetime_.guard([this](const Status& removed) {
        if (removed.ok()) held_bytes_ = 0;
        busy_ = false;
      }));
}

}  // namespace weir
