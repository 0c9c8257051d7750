#include "store/disk/spare_files.h"

#include "base/damage.h"
#include "base/framing.h"
#include "base/wire.h"

namespace weir::storage {
namespace {

constexpr Framing<uint16_t> kFraming{"WEIRSPAR", 1};

struct Spare {
  uint64_t stands_in_for = 0;  // the checksum of the file's bytes
  uint64_t serial = 0;
  std::string contents;
};

std::string path_of_spare(const std::string& path, uint64_t serial) {
  return fmt::format("{}.spare{}", path, serial % 2);
}

// The newest that stands in for `bytes`, or else those, with a serial of 0.
Result<Spare> newest_of(FileSystem& fs, const std::string& path, std::string bytes) {
  Spare newest{checksum(bytes), 0, std::move(bytes)};
  for (const uint64_t serial : {0, 1}) {
    const Result<std::string> padded = read_replicated_file(fs, path_of_spare(path, serial));
    if (absl::IsNotFound(padded.status())) continue;
    WEIR_TRY(padded.status());
    const Result<std::string_view> body = kFraming.unwrap(ByteReader(*padded).sized(), path);
    if (absl::IsDataLoss(body.status())) continue;
    WEIR_TRY(body.status());
    WEIR_ASSIGN(Spare spare, wire::decode<Spare>(*body));
    if (spare.stands_in_for == newest.stands_in_for && spare.serial > newest.serial) {
      newest = std::move(spare);
    }
  }
  return newest;
}

}  // namespace

Status hold_room(FileSystem& fs, const std::string& path, uint64_t bytes) {
  WEIR_ASSIGN(const auto file, fs.open(path, OpenMode::update));
  WEIR_ASSIGN(const uint64_t size, file->size());
  return size >= bytes ? ok() : file->write(size, std::string(bytes - size, '\0'));
}

Status replace_in_held_room(FileSystem& fs, const std::string& path,
                            absl::FunctionRef<Status()> replace) {
  const auto size_of = [&](const std::string& of) -> uint64_t {
    const Result<std::shared_ptr<File>> file = fs.open(of, OpenMode::read);
    return file.ok() ? (*file)->size().value_or(0) : 0;
  };
  const std::string room = path + ".room";
  Status status = replace();
  if (absl::IsResourceExhausted(status)) {
    const uint64_t both_bytes = size_of(path) + size_of(room);
    WEIR_TRY(fs.remove(room));
    status = replace();
    // At once, or other writers would have it.
    hold_room(fs, room, both_bytes - std::min(both_bytes, size_of(path))).IgnoreError();
  } else {
    hold_room(fs, room, 2 * size_of(path) + (8 << 10)).IgnoreError();
  }
  return status;
}

Result<std::string> read_with_spares(FileSystem& fs, const std::string& path) {
  WEIR_ASSIGN(std::string bytes, read_replicated_file(fs, path));
  WEIR_ASSIGN(Spare newest, newest_of(fs, path, std::move(bytes)));
  if (newest.serial > 0) {
    // A process that was killed may have left it unsynced.
    WEIR_ASSIGN(const auto file, fs.open(path_of_spare(path, newest.serial), OpenMode::update));
    WEIR_TRY(file->sync());
  }
  return std::move(newest.contents);
}

}  // namespace weir::storage
