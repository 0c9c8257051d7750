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

Status write_to_spare(FileSystem& fs, const std::string& path, std::string_view contents) {
  const Result<std::string> present = read_file(fs, path);
  if (absl::IsNotFound(present.status())) return no_space("the disk has no room for {}", path);
  WEIR_TRY(present.status());
  WEIR_ASSIGN(Spare spare, newest_of(fs, path, *present));
  ++spare.serial;
  spare.contents = contents;
  std::string bytes;
  ByteWriter(bytes).sized(kFraming.wrap(wire::encode(spare)));

  WEIR_ASSIGN(const auto file, fs.open(path_of_spare(path, spare.serial), OpenMode::update));
  WEIR_TRY(fs.sync_folder(folder_of(path)));
  Status written = file->write(0, bytes);
  if (written.ok()) written = file->sync();
  // It may still read as sound, and the next try would then write over the one that is.
  if (!written.ok()) file->write(0, std::string(1, '\0')).IgnoreError();
  return written;
}

}  // namespace

Status hold_room(FileSystem& fs, const std::string& path, uint64_t bytes) {
  WEIR_ASSIGN(const auto file, fs.open(path, OpenMode::update));
  WEIR_ASSIGN(const uint64_t size, file->size());
  return size >= bytes ? ok() : file->write(size, std::string(bytes - size, '\0'));
}

Status publish_with_spares(FileSystem& fs, const std::string& path, std::string_view contents) {
  const Status published = publish_file(fs, path, contents);
  if (absl::IsResourceExhausted(published)) return write_to_spare(fs, path, contents);
  WEIR_TRY(published);
  for (const uint64_t serial : {0, 1}) {
    hold_room(fs, path_of_spare(path, serial), contents.size() * 5 / 4 + (8 << 10)).IgnoreError();
  }
  return ok();
}

Result<std::string> read_with_spares(FileSystem& fs, const std::string& path) {
  WEIR_ASSIGN(std::string bytes, read_replicated_file(fs, path));
  return or_later_spare(fs, path, std::move(bytes));
}

Result<std::string> or_later_spare(FileSystem& fs, const std::string& path, std::string bytes) {
  WEIR_ASSIGN(Spare newest, newest_of(fs, path, std::move(bytes)));
  if (newest.serial > 0) {
    // A process that was killed may have left it unsynced.
    WEIR_ASSIGN(const auto file, fs.open(path_of_spare(path, newest.serial), OpenMode::update));
    WEIR_TRY(file->sync());
  }
  return std::move(newest.contents);
}

}  // namespace weir::storage
