// A file, read as UTF-8 text in bounded pieces, as often as needed.
#pragma once

#include <functional>
#include <map>

#include "base/file_system.h"

namespace weir::load {

size_t count_newlines(std::string_view text);

class TextFile {
 public:
  // Takes a piece, which may end inside a line but not inside a character. False ends the reading.
  // Is called on another thread.
  using Visit = std::function<Result<bool>(std::string_view text)>;

  // `encoding` is a name that iconv knows, or none for UTF-8. What is appended to the file later is
  // never read.
  static Result<TextFile> open(FileSystem& fs, const std::string& path, std::string encoding);

  // From the start, without a byte-order mark. The file is open only meanwhile, since a load may
  // have thousands. Gives no piece that differs from an earlier reading's.
  Status read(const Visit& visit) const;

  // Whether something is still writing it.
  bool has_grown() const;

  FileSystem& file_system() const { return *fs_; }
  const std::string& path() const { return path_; }
  uint64_t size_bytes() const { return size_bytes_; }

  // Told how many of the file's bytes have been read.
  void on_progress(std::function<void(uint64_t)> tell) { tell_ = std::move(tell); }

 private:
  Status convert(const std::function<Result<bool>(std::string& piece)>& hand_over) const;

  FileSystem* fs_ = nullptr;
  std::string path_;
  std::string encoding_;
  bool has_mark_ = false;  // UTF-8's byte order mark
  uint64_t size_bytes_ = 0;
  mutable std::map<uint64_t, uint64_t> checksums_;  // of the pieces read so far, by offset
  std::function<void(uint64_t)> tell_;
};

}  // namespace weir::load
