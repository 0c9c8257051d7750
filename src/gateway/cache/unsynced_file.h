#pragma once

#include "base/file_system.h"

namespace weir::gateway {

// Makes its folder if that is missing, and leaves no file after a failure. Blocks.
inline Status write_unsynced(FileSystem& fs, const std::string& path, std::string_view bytes) {
  auto file = fs.open(path, OpenMode::replace);
  if (absl::IsNotFound(file.status())) {
    WEIR_TRY(fs.make_folder(folder_of(path)));
    file = fs.open(path, OpenMode::replace);
  }
  const Status written = file.ok() ? (*file)->write(0, bytes) : file.status();
  if (!written.ok()) fs.remove(path).IgnoreError();
  return written;
}

}  // namespace weir::gateway
