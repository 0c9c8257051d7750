#include "load/text_file.h"

#include <absl/cleanup/cleanup.h>
#include <iconv.h>

#include <algorithm>
#include <cerrno>

#include "base/hash.h"
#include "lines/line_protocol.h"
#include "load/stage.h"

namespace weir::load {
namespace {

constexpr size_t kPieceBytes = 512 << 10;

// All of `bytes` if they are UTF-8, and otherwise nothing. iconv takes ten times as long to tell.
std::string_view sound_utf8(std::string_view bytes) { return is_utf8(bytes) ? bytes : ""; }

}  // namespace

size_t count_newlines(std::string_view text) {
  size_t count = 0;
  for (size_t at = text.find('\n'); at != std::string_view::npos; at = text.find('\n', at + 1))
    ++count;
  return count;
}

Result<TextFile> TextFile::open(FileSystem& fs, const std::string& path, std::string encoding) {
  TextFile text;
  WEIR_ASSIGN(const auto file, fs.open(path, OpenMode::read));
  WEIR_ASSIGN(text.size_bytes_, file->size());
  if (text.size_bytes_ == 0) return invalid("it is empty, or a pipe, which cannot be read twice");
  text.fs_ = &fs;
  text.path_ = path;
  // One --encoding is for all files of a load, and this one may say that it is UTF-8.
  std::string start(std::min<uint64_t>(kByteOrderMark.size(), text.size_bytes_), '\0');
  WEIR_TRY(file->read_into(0, start.data(), start.size()));
  text.has_mark_ = start == kByteOrderMark;
  text.encoding_ = text.has_mark_ || encoding.empty() ? "UTF-8" : std::move(encoding);
  return text;
}

bool TextFile::has_grown() const {
  const auto file = fs_->open(path_, OpenMode::read);
  return file.ok() && (*file)->size().value_or(0) > size_bytes_;
}

Status TextFile::read(const Visit& visit) const {
  Stage<std::string> visitor([&](const std::string& piece) { return visit(piece); });
  Status converted = convert([&](std::string& piece) { return visitor.hand_over(piece); });
  WEIR_ASSIGN(const bool wants_more, visitor.wait());
  return wants_more ? converted : ok();
}

Status TextFile::convert(const std::function<Result<bool>(std::string&)>& hand_over) const {
  iconv_t converter = iconv_open("UTF-8", encoding_.c_str());
  if (reinterpret_cast<intptr_t>(converter) == -1) {
    return invalid("--encoding '{}' is not known; `iconv -l` lists those that are", encoding_);
  }
  const absl::Cleanup close = [&] { iconv_close(converter); };
  WEIR_ASSIGN(const auto file, fs_->open(path_, OpenMode::read));
  std::string raw(std::min<uint64_t>(kPieceBytes, size_bytes_), '\0');
  std::string converted(4 * raw.size(), '\0');
  std::string piece;
  uint64_t line = 1;
  for (uint64_t offset = 0; offset < size_bytes_;) {
    const size_t size = std::min<uint64_t>(kPieceBytes, size_bytes_ - offset);
    WEIR_TRY(file->read_into(offset, raw.data(), size));
    const uint64_t sum = checksum({raw.data(), size});
    if (checksums_.try_emplace(offset, sum).first->second != sum) {
      return invalid("it has been changed or replaced since it was first read");
    }
    char* in = raw.data();
    char* out = converted.data();
    size_t in_left = size;
    size_t out_left = converted.size();
    // A character that the piece's end has cut is read again with the next piece.
    std::string_view text = encoding_ == "UTF-8" ? sound_utf8({raw.data(), size}) : "";
    in_left -= text.size();
    bool failed = false;
    if (text.empty()) {
      failed = iconv(converter, &in, &in_left, &out, &out_left) == SIZE_MAX &&
               (errno == EILSEQ || in_left == size);
      text = {converted.data(), out};
    }
    line += count_newlines(text);
    if (failed && has_mark_) {
      return invalid(
          "line {} is not UTF-8 (byte 0x{:02x}), though the file begins with its byte order mark. "
          "Save all of it in one encoding",
          line, static_cast<uint8_t>(*in));
    }
    if (failed) {
      return invalid(
          "line {} is not {} (byte 0x{:02x}). Name the file's encoding with --encoding, such as "
          "--encoding windows-1252 or --encoding UTF-16. Unpack an archive first, and save a "
          "workbook as CSV",
          line, encoding_, static_cast<uint8_t>(*in));
    }
    if (offset == 0 && text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
    offset += size - in_left;
    WEIR_ASSIGN(const bool wants_more, hand_over(piece.assign(text)));
    if (!wants_more) break;
    if (tell_) tell_(offset);
  }
  return ok();
}

}  // namespace weir::load
