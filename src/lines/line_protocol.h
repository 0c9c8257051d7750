// InfluxDB's line protocol, versions 1 and 2 (docs/use/writing.md).
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "span/model.h"

namespace weir {

inline constexpr size_t kLineBytesMax = size_t{1} << 20;
inline constexpr size_t kStringBytesMax = size_t{64} << 10;
inline constexpr size_t kNameBytesMax = 65535;  // key plus field, as in InfluxDB
// Windows editors begin a file with it, so it also begins a line where such files were joined.
inline constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";

// The fault of rows that are refused together, each of which may have been meant as a line.
inline constexpr const char* kEndsBadly =
    "a string of several lines ends badly; none of those lines was saved";

// Nanoseconds in one unit of a `precision` parameter. Empty means nanoseconds.
Result<int64_t> parse_precision(std::string_view text);

// Views into the body, still escaped.
struct Line {
  struct Field {
    std::string_view name;
    std::string_view text;  // a string's, without its quotes
    uint64_t bits = 0;      // any other value's
    ValueType type = ValueType::float64;
    bool name_has_escapes = false;
  };

  uint64_t number = 0;  // of the physical line on which it starts, from 1
  std::string_view source;
  // The reader leaves the key's own syntax to `canonical_key`, which a known key need not pass.
  std::string_view key;
  std::vector<Field> fields;
  int64_t time_ns = 0;
  const char* fault = nullptr;  // if set, only `number` and `source` mean anything
};

class LineReader {
 public:
  // Lines without a time get `default_time_ns`.
  LineReader(std::string_view body, int64_t unit_ns, int64_t default_time_ns);

  // Skips blank lines and comments. Returns false at the end of the body.
  bool next(Line& line);

 private:
  bool skip_to_content();
  void find_line_end();
  void skip_blanks();
  bool at_line_end() const;
  const char* read_line(Line& line);
  const char* read_key(Line& line);
  const char* read_field(Line::Field& field);
  const char* read_string(Line::Field& field);
  bool is_sound();
  const char* read_time(int64_t& time_ns);
  void skip_remaining_strings();
  bool skip_rest_of_text(const char* start);

  std::string_view body_;
  const char* at_;
  const char* end_;
  const char* line_end_ = nullptr;  // the first newline at or after `at_`, or `end_`
  uint64_t number_ = 1;
  int64_t unit_ns_;
  int64_t default_time_ns_;
  // The lines of one scan share their time.
  std::string_view last_time_text_;
  int64_t last_time_ns_ = 0;
  const char* searched_to_;  // no row before this ends a text that was left open
  bool trusts_quotes_ = false;
  std::optional<bool> is_sound_;
};

// Checks a measurement with its tags, and sorts the tags by name.
Result<std::string> canonical_key(std::string_view key);

std::string unescape_string(std::string_view text);

bool is_utf8(std::string_view text);

}  // namespace weir
