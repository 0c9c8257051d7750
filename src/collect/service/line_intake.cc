#include "collect/service/line_intake.h"

#include <fmt/compile.h>

#include "base/wall_clock.h"
#include "lines/line_protocol.h"
#include "plant/api/bucket.h"

namespace weir {
namespace {

constexpr size_t kDbBytesMax = 255;

// With a canonical key and a time in nanoseconds, so that the spool can tell what it replaces.
Status append_line(const Line& line, std::string& text) {
  if (line.fault != nullptr) return invalid("{}", line.fault);
  WEIR_ASSIGN(const std::string key, canonical_key(line.key));
  const Line::Field& last = line.fields.back();
  const char* begin = line.fields.front().name.data();
  const char* end = last.type == ValueType::string
                        ? last.text.end() + 1
                        : std::find_if(last.name.end(), line.source.end(), [](char byte) {
                            return byte == ' ' || byte == '\t' || byte == '\r';
                          });
  fmt::format_to(std::back_inserter(text), FMT_COMPILE("{} {} {}\n"), key,
                 std::string_view(begin, end), line.time_ns);
  return ok();
}

Status save_lines(spool::Spool& spool, const HttpRequest& request) {
  std::string db = database_of(request);
  WEIR_TRY(check_db(db));
  WEIR_ASSIGN(const int64_t unit_ns, parse_precision(request.parameter("precision")));
  std::string text;
  Status first_fault;
  uint64_t dropped = 0;
  Line line;
  for (LineReader reader(request.body, unit_ns, wall_now_ns()); reader.next(line);) {
    const Status taken = append_line(line, text);
    if (taken.ok()) continue;
    ++dropped;
    first_fault.Update(at(fmt::format("line {}", line.number), taken));
  }
  if (text.size() > spool.bytes_max()) return too_large("it is larger than the spool");
  WEIR_TRY(request.check_still_wanted());
  if (!text.empty()) WEIR_TRY(spool.save(std::move(db), std::move(text)));
  if (dropped == 0) return ok();
  return invalid("partial write: {} dropped={}", message_of(first_fault), dropped);
}

}  // namespace

Status check_db(std::string_view db) {
  if (db.size() <= kDbBytesMax && is_utf8(db)) return ok();
  return invalid("the name of a db is UTF-8, and at most {} bytes", kDbBytesMax);
}

HttpResponse take_lines(spool::Spool& spool, const HttpRequest& request) {
  const Status saved = save_lines(spool, request);
  return saved.ok() ? HttpResponse{.status = 204} : error_response(saved);
}

}  // namespace weir
