#include "lines/line_protocol.h"

#include <absl/strings/ascii.h>
#include <fast_float/fast_float.h>

#include <algorithm>
#include <bit>
#include <boost/locale/utf.hpp>
#include <charconv>
#include <cmath>
#include <cstring>

#include "lines/plain_fields.h"
#include "span/series_key.h"

namespace weir {
namespace {

constexpr const char* kUnbalanced = "unbalanced quotes";

const char* find_byte(const char* from, const char* end, char wanted) {
  const void* found = std::memchr(from, wanted, end - from);
  return found != nullptr ? static_cast<const char*>(found) : end;
}

bool ends_value(char c) { return c == ',' || c == ' ' || c == '\n' || c == '\r'; }

// The first quote in `text` that no backslash escapes, or its end.
const char* find_quote(const char* text, const char* end) {
  for (; text != end && *text != '"'; ++text) {
    if (*text == '\\' && text + 1 != end) ++text;
  }
  return text;
}

// Whether what follows `quote` on its physical line has the shape of a line's end: any further
// fields, and perhaps a timestamp. Their values may be bad.
bool has_line_end_after(const char* quote, const char* end) {
  end = find_byte(quote, end, '\n');
  const char* at = quote + 1;
  if (at != end && !ends_value(*at)) return false;
  while (at != end && *at == ',') {
    for (++at; at != end && *at != '=' && !ends_value(*at); ++at) {
      if (*at == '\\' && at + 1 != end) ++at;
    }
    if (at == end || *at != '=') return false;
    ++at;
    if (at != end && *at == '"') at = find_quote(at + 1, end);
    at = std::find_if(at, end, ends_value);
  }
  const absl::string_view time = absl::StripAsciiWhitespace(absl::string_view(at, end - at));
  return time.empty() || ((absl::ascii_isdigit(time.front()) || time.front() == '-') &&
                          time.find_first_of("=\"") == time.npos);
}

// Whether `quote` closes a string that began on an earlier physical line. If that string was left
// open by mistake, the quote belongs to another line, as in `state=" OPEN"` or `size=12" v=1`.
bool closes_from_afar(const char* quote, const char* end) {
  if (!has_line_end_after(quote, end)) return false;
  if (quote[-1] != '=') return true;
  // It may still open a string that begins with a newline, which the next quote then closes.
  const char* next = find_quote(quote + 1, end);
  if (next == end || next[-1] == '=' || !has_line_end_after(next, end)) return true;
  // But not if that one stands in a later line that is sound by itself, or in a comment.
  const size_t newline = std::string_view(quote, next).rfind('\n');
  if (newline == std::string_view::npos) return false;
  Line line;
  return !LineReader({quote + newline, find_byte(next, end, '\n')}, 1, 0).next(line) ||
         line.fault == nullptr;
}

// Whether the physical line of `quote`, which is not the first of `text`, has a use for that quote.
bool belongs_to_its_line(const char* text, const char* quote, const char* end) {
  const bool follows_name = quote[-1] == '=';
  if (follows_name && quote + 1 != end && !ends_value(quote[1])) return true;
  const char* start = text + std::string_view(text, quote).rfind('\n');
  Line line;
  if (!LineReader({start, find_byte(quote, end, '\n')}, 1, 0).next(line)) return true;  // a comment
  const bool reads = line.fault == nullptr || (follows_name && line.fault == kUnbalanced);
  return reads && canonical_key(line.key).ok();
}

// `quote` is the first of its row. A text goes on past a row whose bare quotes come in pairs,
// unless the next quote is a later line's own.
const char* pass_rows_with_paired_quotes(const char* quote, const char* end) {
  while (true) {
    const char* row_end = find_byte(quote, end, '\n');
    bool is_paired = true;
    const char* next = quote;
    for (; next < row_end; next = find_quote(next + 1, end)) is_paired = !is_paired;
    if (!is_paired || next == end || belongs_to_its_line(quote, next, end)) return quote;
    quote = next;
  }
}

// Some clients leave a text's own quotes bare, as in `"relay "K1" tripped"`, and InfluxDB takes
// pairs of them around one word. Gives the first quote on the physical line that opens no such
// pair.
const char* pass_bare_quotes(const char* quote, const char* line_end) {
  // After `=`, a quote begins the next field's string, and this one was left open.
  while (quote < line_end && quote[-1] != '=') {
    const char* second = find_quote(quote + 1, line_end);
    if (second == line_end || std::any_of(quote + 1, second, ends_value)) break;
    const char* next = find_quote(second + 1, line_end);
    if (next == line_end || second[-1] == '=' || next[-1] == '=') break;
    quote = next;
  }
  return quote;
}

// The last quote of `rows` if their quotes do not come in pairs, or else null.
const char* find_odd_quote(std::string_view rows) {
  const char* odd = nullptr;
  for (const char* quote = find_quote(rows.begin(), rows.end()); quote != rows.end();
       quote = find_quote(quote + 1, rows.end())) {
    odd = odd == nullptr ? quote : nullptr;
  }
  return odd;
}

// Whether a faulty line ends with a timestamp of this century, or with a closing quote and what may
// follow that.
bool ends_as_a_line(std::string_view line) {
  constexpr size_t kTimeDigitsMin = 10;
  if (line.ends_with('\r')) line.remove_suffix(1);
  const size_t blank = line.find_last_not_of("0123456789");
  if (line[blank] == ' ' && line.size() - blank > kTimeDigitsMin) return true;
  const size_t quote = line.rfind('"');
  return quote == 0 || (line[quote - 1] != '=' && has_line_end_after(&line[quote], line.end()));
}

template <class Integer>
const char* read_integer(std::string_view digits, uint64_t& bits) {
  Integer value = 0;
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), value);
  if (error == std::errc::result_out_of_range) return "integer out of range";
  if (error != std::errc() || end != digits.end()) return "invalid number";
  bits = static_cast<uint64_t>(value);
  return nullptr;
}

const char* read_boolean(std::string_view word, uint64_t& bits) {
  bits = word == "t" || word == "T" || word == "true" || word == "True" || word == "TRUE";
  const bool is_false =
      word == "f" || word == "F" || word == "false" || word == "False" || word == "FALSE";
  return bits != 0 || is_false ? nullptr : "invalid boolean (a string needs double quotes)";
}

// Any value but a float or a string.
const char* read_word(std::string_view word, Line::Field& field) {
  if (word.empty()) return "missing field value";
  if (word.front() >= 'A') {
    field.type = ValueType::boolean;
    return read_boolean(word, field.bits);
  }
  const std::string_view digits = word.substr(0, word.size() - 1);
  if (word.back() == 'i') {
    field.type = ValueType::integer;
    return read_integer<int64_t>(digits, field.bits);
  }
  field.type = ValueType::unsigned_integer;
  return word.back() == 'u' ? read_integer<uint64_t>(digits, field.bits) : "invalid number";
}

}  // namespace

Result<int64_t> parse_precision(std::string_view text) {
  if (text.empty() || text == "n" || text == "ns") return 1;
  if (text == "u" || text == "us" || text == "µ") return 1'000;
  if (text == "ms") return 1'000'000;
  if (text == "s") return 1'000'000'000;
  if (text == "m") return 60'000'000'000;
  if (text == "h") return 3'600'000'000'000;
  return invalid("unknown precision: use ns, us, ms, s, m or h");
}

LineReader::LineReader(std::string_view body, int64_t unit_ns, int64_t default_time_ns)
    : body_(body),
      at_(body.data()),
      end_(body.data() + body.size()),
      unit_ns_(unit_ns),
      default_time_ns_(default_time_ns),
      searched_to_(at_) {}

bool LineReader::next(Line& line) {
  if (!skip_to_content()) return false;
  const char* start = at_;
  line.number = number_;
  line.fault = read_line(line);
  if (line.fault != nullptr) {
    skip_remaining_strings();
    if (skip_rest_of_text(start)) line.fault = kEndsBadly;
  }
  line.source = {start, line_end_};
  if (line.source.size() > kLineBytesMax) line.fault = "line longer than 1 MiB";
  at_ = line_end_;
  return true;
}

bool LineReader::skip_to_content() {
  for (; at_ != end_; ++at_) {
    if (*at_ == '#') {
      // Or a comment would swallow a body whose lines end in CR alone.
      at_ = std::find_if(at_, end_, [](char byte) { return byte == '\n' || byte == '\r'; }) - 1;
    } else if (*at_ == '\n') {
      ++number_;
    } else if (std::string_view(at_, end_).starts_with(kByteOrderMark)) {
      at_ += kByteOrderMark.size() - 1;
    } else if (*at_ != ' ' && *at_ != '\t' && *at_ != '\r' && *at_ != '\0') {
      break;
    }
  }
  if (at_ == end_) return false;
  find_line_end();
  return true;
}

void LineReader::find_line_end() { line_end_ = find_byte(at_, end_, '\n'); }

void LineReader::skip_blanks() {
  while (at_ != line_end_ && (*at_ == ' ' || *at_ == '\t' || *at_ == '\r')) ++at_;
}

bool LineReader::at_line_end() const { return at_ == line_end_; }

const char* LineReader::read_line(Line& line) {
  if (const char* fault = read_key(line)) return fault;
  line.fields.clear();
  const char* start = at_;
  while (true) {
    if (!read_plain_fields(body_, at_, line.fields)) {
      if (const char* fault = read_field(line.fields.emplace_back())) return fault;
    }
    if (static_cast<size_t>(at_ - start) > kLineBytesMax) return "line longer than 1 MiB";
    if (at_line_end() || *at_ != ',') return read_time(line.time_ns);
    ++at_;
  }
}

const char* LineReader::read_key(Line& line) {
  const char* space = find_byte(at_, line_end_, ' ');
  while (space != line_end_ && space[-1] == '\\') space = find_byte(space + 1, line_end_, ' ');
  line.key = {at_, space};
  at_ = space;
  skip_blanks();
  return at_line_end() ? "missing fields" : nullptr;
}

[[gnu::flatten]] const char* LineReader::read_field(Line::Field& field) {
  const char* name = at_;
  const char* cursor = at_;
  for (; cursor != line_end_ && *cursor != '='; ++cursor) {
    if (*cursor == ',' || *cursor == ' ') break;
    if (*cursor == '\\' && cursor + 1 != line_end_) {
      field.name_has_escapes = true;
      ++cursor;
    }
  }
  if (cursor == line_end_ || *cursor != '=') return "invalid field format: expected name=value";
  if (cursor == name) return "missing field key";
  field.name = {name, cursor};
  at_ = cursor + 1;
  if (!at_line_end() && *at_ == '"') return read_string(field);

  double number = 0;
  const auto [number_end, error] = fast_float::from_chars(at_, line_end_, number);
  if (error == std::errc() && (number_end == line_end_ || ends_value(*number_end))) {
    field.bits = std::bit_cast<uint64_t>(number);
    at_ = number_end;
    return std::isfinite(number) ? nullptr : "invalid number: not finite";
  }
  const char* word = at_;
  at_ = std::find_if(number_end, line_end_, ends_value);
  return read_word({word, at_}, field);
}

// A string may hold newlines. One that does not close properly is taken to end with its first
// physical line, so that a stray quote costs no other line.
const char* LineReader::read_string(Line::Field& field) {
  const char* text = at_ + 1;
  const char* quote = pass_bare_quotes(find_quote(text, end_), line_end_);
  if (quote == end_ || (quote + 1 != end_ && !ends_value(quote[1])) ||
      (quote > line_end_ && !trusts_quotes_ && !closes_from_afar(quote, end_) && !is_sound())) {
    if (quote == end_ || quote < line_end_ || belongs_to_its_line(text, quote, end_)) {
      at_ = line_end_;
      return kUnbalanced;
    }
    // The rows between may be a text's, and must not be saved as samples.
    quote = pass_rows_with_paired_quotes(quote, end_);
    number_ += std::count(text, quote, '\n');
    at_ = quote + 1;
    find_line_end();
    return kEndsBadly;
  }
  field.type = ValueType::string;
  field.text = {text, quote};
  at_ = quote + 1;
  if (at_ > line_end_) {
    number_ += std::count(text, quote, '\n');
    find_line_end();
  }
  if (field.text.size() > kStringBytesMax && unescape_string(field.text).size() > kStringBytesMax) {
    return "string longer than 64 KiB";
  }
  return is_utf8(field.text) ? nullptr : "string is not UTF-8";
}

// Whether the whole body reads with no fault if each string ends at its next quote.
bool LineReader::is_sound() {
  if (!is_sound_) {
    LineReader trusting(body_, unit_ns_, default_time_ns_);
    trusting.trusts_quotes_ = true;
    is_sound_ = true;
    for (Line line; *is_sound_ && trusting.next(line);) is_sound_ = line.fault == nullptr;
  }
  return *is_sound_;
}

const char* LineReader::read_time(int64_t& time_ns) {
  skip_blanks();
  const std::string_view text(at_, line_end_);
  if (text.empty() || text == last_time_text_) {
    time_ns = text.empty() ? default_time_ns_ : last_time_ns_;
    at_ = line_end_;
    return nullptr;
  }
  int64_t units = 0;
  const auto [end, error] = read_plain_integer(body_, text, units)
                                ? std::from_chars_result{line_end_, std::errc()}
                                : std::from_chars(at_, line_end_, units);
  if (error == std::errc::invalid_argument) return "bad timestamp";
  at_ = end;
  skip_blanks();
  if (!at_line_end()) return "bad timestamp";
  // As in InfluxDB, the ends of the range are kept free to mean "no limit".
  const bool fits = error == std::errc() && !__builtin_mul_overflow(units, unit_ns_, &time_ns) &&
                    time_ns > INT64_MIN + 1 && time_ns < INT64_MAX;
  if (!fits) return "time outside the years 1677 to 2262 (check the precision)";
  last_time_text_ = text;
  last_time_ns_ = time_ns;
  return nullptr;
}

// What a bad line's strings hold must not be read as further lines.
void LineReader::skip_remaining_strings() {
  while (true) {
    const size_t opening = std::string_view(at_, line_end_).find("=\"");
    if (opening == std::string_view::npos) return;
    at_ += opening + 1;
    Line::Field ignored;
    read_string(ignored);
  }
}

// A faulty line that leaves a string open may be the start of a text with bare quotes, whose rows
// can read as lines. It is, if a later row makes no sense by itself and has the missing quote.
// But many sound lines on end are a batch, if that row may have been meant as a line too.
bool LineReader::skip_rest_of_text(const char* start) {
  constexpr size_t kSoundRowsMax = 16;
  const std::string_view faulty(start, line_end_);
  if (line_end_ < searched_to_ || faulty.find("=\"") == faulty.npos ||
      find_odd_quote(faulty) == nullptr || ends_as_a_line(faulty)) {
    return false;
  }
  Line line;
  size_t sound_rows = 0;
  bool has_batch = false;
  for (searched_to_ = line_end_; searched_to_ != end_;) {
    const std::string_view row(searched_to_, find_byte(searched_to_ + 1, end_, '\n'));
    searched_to_ = row.end();
    if (!LineReader(row, 1, 0).next(line)) continue;
    sound_rows = line.fault == nullptr ? sound_rows + 1 : 0;
    has_batch = has_batch || sound_rows > kSoundRowsMax;
    const char* quote = find_odd_quote(row);
    if (quote == nullptr || line.fault == nullptr) continue;
    if (quote[-1] == '=') return false;  // it opens a string of its own
    if (has_batch && row.find('=') != row.npos) return false;
    number_ += std::count(line_end_, searched_to_, '\n');
    line_end_ = searched_to_;
    return true;
  }
  return false;
}

Result<std::string> canonical_key(std::string_view key) {
  if (key.size() > kNameBytesMax) return invalid("key longer than {} bytes", kNameBytesMax);
  if (!is_utf8(key)) return invalid("key is not UTF-8");
  KeyParts parts = split_key(key);
  if (parts.measurement.empty()) return invalid("missing measurement");
  std::sort(parts.tags.begin(), parts.tags.end());
  for (size_t i = 0; i < parts.tags.size(); ++i) {
    const Tag& tag = parts.tags[i];
    if (tag.name.empty()) return invalid("missing tag key");
    if (tag.value.empty()) return invalid("missing tag value");
    if (i > 0 && tag.name == parts.tags[i - 1].name) return invalid("duplicate tags");
  }
  std::string sorted = build_key(std::move(parts));
  // Sorting changes no length, but a stray comma or an unescaped '=' in a value does.
  if (sorted.size() != key.size()) return invalid("invalid tag format");
  return sorted;
}

std::string unescape_string(std::string_view text) {
  std::string plain;
  plain.reserve(text.size());
  for (size_t i = 0; i < text.size(); ++i) {
    if (text[i] == '\\' && i + 1 < text.size() && (text[i + 1] == '"' || text[i + 1] == '\\')) ++i;
    plain.push_back(text[i]);
  }
  return plain;
}

bool is_utf8(std::string_view text) {
  uint8_t any_bits = 0;
  for (const char c : text) any_bits |= static_cast<uint8_t>(c);
  if (any_bits < 0x80) return true;
  namespace utf = boost::locale::utf;
  for (const char* at = text.begin(); at != text.end();) {
    const utf::code_point point = utf::utf_traits<char>::decode(at, text.end());
    if (point == utf::illegal || point == utf::incomplete) return false;
  }
  return true;
}

}  // namespace weir
