#include "plant/write_parts.h"

#include "net/gzip.h"
#include "plant/line_protocol.h"

namespace weir {
namespace {

constexpr size_t kPartBytes = size_t{4} << 20;
// Every good line that begins within a part also ends within the window.
constexpr size_t kWindowBytes = kPartBytes + 2 * kLineBytesMax;

// Where the first line at or after `offset` begins, or else the last line. A string may hold
// newlines, so only the parser can tell.
size_t line_start_near(std::string_view text, size_t offset) {
  LineReader reader(text, 1, 0);
  size_t start = 0;
  for (Line line; start < offset && reader.next(line);) start = line.source.data() - text.data();
  return start;
}

Status check_gzip(std::string_view compressed) {
  size_t bytes = 0;
  std::string piece;
  for (Inflater inflater(compressed); !inflater.finished(); piece.clear()) {
    WEIR_TRY(inflater.step(piece));
    bytes += piece.size();
    if (bytes > kInflatedBytesMax) {
      return too_large("the body inflates past the limit of {} bytes", kInflatedBytesMax);
    }
  }
  return ok();
}

}  // namespace

Status save_in_parts(std::string_view body, const SaveLines& save) {
  Status whole = save(body);
  if (!absl::IsOutOfRange(whole)) return whole;
  const size_t cut = line_start_near(body, body.size() / 2);
  if (cut == 0) return invalid("partial write: one line is too large: {}", message_of(whole));
  Status first = save_in_parts(body.substr(0, cut), save);
  if (absl::IsUnavailable(first)) return first;
  Status second = save_in_parts(body.substr(cut), save);
  return first.ok() || absl::IsUnavailable(second) ? second : first;
}

Status save_gzip_in_parts(std::string_view compressed, const SaveLines& save) {
  WEIR_TRY(check_gzip(compressed));
  Inflater inflater(compressed);
  Status outcome;
  for (std::string window; !inflater.finished();) {
    while (window.size() < kWindowBytes && !inflater.finished()) WEIR_TRY(inflater.step(window));
    const size_t cut = inflater.finished() ? window.size() : line_start_near(window, kPartBytes);
    if (cut == 0) return invalid("partial write: stopped at a line of over {} bytes", kWindowBytes);
    Status saved = save_in_parts(std::string_view(window).substr(0, cut), save);
    if (absl::IsUnavailable(saved)) return saved;
    outcome.Update(saved);
    window.erase(0, cut);
  }
  return outcome;
}

}  // namespace weir
