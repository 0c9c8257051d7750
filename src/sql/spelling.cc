#include "sql/spelling.h"

#include <absl/time/civil_time.h>
#include <fmt/compile.h>

#include <array>
#include <charconv>
#include <cmath>

#include "base/hash.h"

namespace weir {
namespace {

constexpr int64_t kMicrosPerSecond = 1'000'000;
constexpr int64_t kMicrosPerDay = 86'400 * kMicrosPerSecond;

constexpr size_t kNumberBytesMax = 32;

// With leading zeros. The four pairs do not wait for each other, as they would in a loop.
char* put_eight_digits(uint32_t number, char* at) {
  static constexpr auto kPairs = [] {
    std::array<std::array<char, 2>, 100> pairs{};
    for (int pair = 0; pair < 100; ++pair)
      pairs[pair] = {char('0' + pair / 10), char('0' + pair % 10)};
    return pairs;
  }();
  const uint32_t high = number / 10'000;
  const uint32_t low = number % 10'000;
  const std::array digits{kPairs[high / 100], kPairs[high % 100], kPairs[low / 100],
                          kPairs[low % 100]};
  std::memcpy(at, digits.data(), sizeof digits);
  return at + sizeof digits;
}

char* put_digits(uint64_t number, char* at) {
  constexpr uint32_t kEightDigits = 100'000'000;
  if (number < kEightDigits) return fmt::format_to(at, FMT_COMPILE("{}"), uint32_t(number));
  return put_eight_digits(number % kEightDigits, put_digits(number / kEightDigits, at));
}

void append_integer(int64_t value, TextOut& out) {
  if (value < 0) out += '-';
  const auto bits = static_cast<uint64_t>(value);
  out.wrote(put_digits(value < 0 ? -bits : bits, out.room(kNumberBytesMax)));
}

// Most measurements have a few decimals. If dividing the digits gives the value back, so does
// parsing them, and under 16 digits no other spelling is as short.
bool append_short_decimal(double value, TextOut& out) {
  constexpr uint64_t kScale = 1'000'000;
  const double size = std::abs(value);
  if (!(size >= 1e-3 && size < 1e9)) return false;
  const auto digits = static_cast<uint64_t>(std::llrint(size * kScale));
  if (static_cast<double>(digits) / kScale != size) return false;
  if (value < 0) out += '-';
  char* point = put_digits(digits / kScale, out.room(kNumberBytesMax));
  char* end = put_eight_digits(digits % kScale * 100, point + 1);
  *point = '.';
  while (end[-1] == '0' && end > point + 2) --end;
  out.wrote(end);
  return true;
}

// A whole number keeps its ".0", so that a reader still takes it for a double.
template <class Float>
void append_float(Float value, TextOut& out) {
  constexpr auto kExactBelow = Float(uint64_t{1} << std::numeric_limits<Float>::digits);
  const Float size = std::abs(value);
  if (size < kExactBelow && size == static_cast<Float>(static_cast<int64_t>(size))) {
    if (std::signbit(value)) out += '-';
    append_integer(static_cast<int64_t>(size), out);
    out += ".0";
  } else if (size < kExactBelow) {
    if (std::is_same_v<Float, double> && append_short_decimal(value, out)) return;
    out.wrote(fmt::format_to(out.room(kNumberBytesMax), FMT_COMPILE("{}"), value));
  } else if (std::isfinite(value)) {
    char* at = out.room(kNumberBytesMax);
    out.wrote(std::to_chars(at, at + kNumberBytesMax, value, std::chars_format::scientific).ptr);
  } else {
    out += std::isnan(value) ? "NaN" : value < 0 ? "-Infinity" : "Infinity";
  }
}

void append_numeric(__int128 value, uint8_t scale, TextOut& out) {
  if (scale == 0 && value == static_cast<int64_t>(value)) {
    return append_integer(static_cast<int64_t>(value), out);
  }
  const auto bits = static_cast<unsigned __int128>(value);
  std::string digits = fmt::format("{:0{}}", value < 0 ? -bits : bits, scale + 1);
  if (scale > 0) digits.insert(digits.size() - scale, 1, '.');
  (out += value < 0 ? "-" : "") += digits;
}

void append_time(int64_t micros, TextOut& out) {
  const auto seconds = static_cast<uint32_t>(micros / kMicrosPerSecond % 360'000);
  const auto fraction = static_cast<uint32_t>(micros % kMicrosPerSecond);
  // HH0MM0SS and 00FFFFFF, with marks over the spare digits.
  char* at = out.room(kNumberBytesMax);
  put_eight_digits(fraction % kMicrosPerSecond, at + 7);
  put_eight_digits(seconds / 3600 * 1'000'000 + seconds / 60 % 60 * 1000 + seconds % 60, at);
  at[2] = at[5] = ':';
  at[8] = '.';
  out.wrote(at + (fraction == 0 ? 8 : 15));
}

void append_interval(const SqlInterval& interval, TextOut& out) {
  out += 'P';
  if (interval.months != 0) out += fmt::format("{}M", interval.months);
  if (interval.days != 0) out += fmt::format("{}D", interval.days);
  if (interval.micros == 0 && (interval.months != 0 || interval.days != 0)) return;
  out += 'T';
  const bool whole = interval.micros % kMicrosPerSecond == 0;
  append_numeric(whole ? interval.micros / kMicrosPerSecond : interval.micros, whole ? 0 : 6, out);
  out += 'S';
}

}  // namespace

void append_json_string(std::string_view text, TextOut& out) {
  out += '"';
  size_t plain = 0;
  for (size_t at = 0; at < text.size(); ++at) {
    const auto byte = static_cast<uint8_t>(text[at]);
    if (byte >= 0x20 && byte != '"' && byte != '\\') continue;
    out += text.substr(plain, at - plain);
    out += byte < 0x20 ? fmt::format("\\u{:04x}", byte) : std::string{'\\', text[at]};
    plain = at + 1;
  }
  (out += text.substr(plain)) += '"';
}

void Speller::append_quoted(std::string_view text, TextOut& out) {
  if (quote_ == nullptr) {
    out += text;
    return;
  }
  if (text_ != text) {
    text_ = text;
    quoted_.clear();
    TextOut quoted(quoted_);
    quote_(text, quoted);
  }
  out += quoted_;
}

void Speller::append_date(int64_t days, TextOut& out) {
  if (std::exchange(days_, days) != days) {
    const absl::CivilDay day = absl::CivilDay(1970) + days;
    date_ = fmt::format("{:0{}}-{:02}-{:02}", day.year(), day.year() < 0 ? 5 : 4, day.month(),
                        day.day());
  }
  out += date_;
}

void Speller::append_timestamp(int64_t micros, TextOut& out) {
  if (micros == INT64_MAX || micros <= -INT64_MAX) {
    out += micros < 0 ? "-infinity" : "infinity";
    return;
  }
  const int64_t into_day = (micros % kMicrosPerDay + kMicrosPerDay) % kMicrosPerDay;
  append_date(micros / kMicrosPerDay - (micros < 0 && into_day != 0 ? 1 : 0), out);
  out += 'T';
  append_time(into_day, out);
  if (type_ == SqlType::timestamptz) out += 'Z';
}

void Speller::append_text(const Column& column, size_t row, TextOut& out) {
  switch (type_) {
    case SqlType::boolean:
      out += column.at<uint8_t>(row) != 0 ? "true" : "false";
      return;
    case SqlType::int16:
      return append_integer(column.at<int16_t>(row), out);
    case SqlType::int32:
      return append_integer(column.at<int32_t>(row), out);
    case SqlType::int64:
      return append_integer(column.at<int64_t>(row), out);
    case SqlType::numeric:
      return append_numeric(column.at<__int128>(row), scale_, out);
    case SqlType::float32:
      return append_float(column.at<float>(row), out);
    case SqlType::float64:
      return append_float(column.at<double>(row), out);
    case SqlType::date:
      if (const int64_t days = column.at<int32_t>(row); std::abs(days) < INT32_MAX) {
        return append_date(days, out);
      }
      out += column.at<int32_t>(row) < 0 ? "-infinity" : "infinity";
      return;
    case SqlType::time:
      return append_time(column.at<int64_t>(row), out);
    case SqlType::timestamp:
    case SqlType::timestamptz:
      return append_timestamp(column.at<int64_t>(row), out);
    case SqlType::interval:
      return append_interval(column.at<SqlInterval>(row), out);
    case SqlType::blob:
      out += to_hex(column.text(row));
      return;
    default:
      return append_quoted(column.text(row), out);
  }
}

void Speller::append_json(const Column& column, size_t row, TextOut& out) {
  if (column.is_null(row)) {
    out += "null";
    return;
  }
  if (type_ == SqlType::json) {
    out += column.text(row);
    return;
  }
  bool bare = type_ == SqlType::boolean || type_ == SqlType::text || is_number();
  if (type_ == SqlType::float32) bare = std::isfinite(column.at<float>(row));
  if (type_ == SqlType::float64) bare = std::isfinite(column.at<double>(row));
  if (!bare) out += '"';
  append_text(column, row, out);
  if (!bare) out += '"';
}

}  // namespace weir
