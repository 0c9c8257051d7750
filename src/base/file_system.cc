#include "base/file_system.h"

#include <filesystem>

namespace weir {

Result<std::string> File::read(uint64_t offset, size_t size) const {
  std::string bytes(size, '\0');
  WEIR_TRY(read_into(offset, bytes.data(), size));
  return bytes;
}

Result<std::string> read_file(FileSystem& fs, const std::string& path) {
  WEIR_ASSIGN(const auto file, fs.open(path, OpenMode::read));
  WEIR_ASSIGN(const uint64_t size, file->size());
  return file->read(0, size);
}

Status publish_file(FileSystem& fs, const std::string& path, std::string_view bytes) {
  const std::string temporary_path = path + std::string(kTemporarySuffix);
  WEIR_ASSIGN(const auto file, fs.open(temporary_path, OpenMode::replace));
  Status status = file->write(0, bytes);
  if (status.ok()) status = publish_written(fs, *file, temporary_path, path);
  if (!status.ok()) fs.remove(temporary_path).IgnoreError();
  return status;
}

Status publish_written(FileSystem& fs, File& file, const std::string& temporary_path,
                       const std::string& path) {
  WEIR_TRY(file.sync());
  WEIR_TRY(fs.rename(temporary_path, path));
  return fs.sync_folder(folder_of(path));
}

std::string folder_of(const std::string& path) {
  const std::string folder = std::filesystem::path(path).parent_path();
  return folder.empty() ? "." : folder;
}

std::string nearest_existing(const std::string& path) {
  std::error_code error;
  std::filesystem::path existing = std::filesystem::absolute(path, error);
  while (existing.has_relative_path() && !std::filesystem::exists(existing, error)) {
    existing = existing.parent_path();
  }
  return existing;
}

}  // namespace weir
