#include "sql/output/spelling.h"

#include <absl/time/civil_time.h>
#include <fmt/compile.h>

#include <array>
#include <charconv>
#include <cmath>

#include "base/hash.h"
#include "sql/output/digits.h"

namespace weir {
namespace {

constexpr int64_t kMicrosPerSecond = 1'000'000;
constexpr int64_t kMicrosPerDay = 86'400 * kMicrosPerSecond;

constexpr size_t kNumberBytesMax = 32;

void append_integer(int64_t value, TextOut& out) {
  out.wrote(put_integer(value, out.room(kNumberBytesMax)));
}

// A whole number keeps its ".0", so that a reader still takes it for a double.
template <class Float>
char* put_finite(Float value, char* at) {
  constexpr auto kExactBelow = Float(uint64_t{1} << std::numeric_limits<Float>::digits);
  if constexpr (std::is_same_v<Float, double>) {
    if (char* end = put_short_decimal(value, at)) return end;
  }
  const Float size = std::abs(value);
  if (size >= kExactBelow) {
    return std::to_chars(at, at + kNumberBytesMax, value, std::chars_format::scientific).ptr;
  }
  const auto whole = static_cast<int64_t>(size);
  if (size != static_cast<Float>(whole)) return fmt::format_to(at, FMT_COMPILE("{}"), value);
  *at = '-';
  return std::copy_n(".0", 2, put_digits(whole, std::signbit(value) ? at + 1 : at));
}

template <class Float>
void append_float(Float value, TextOut& out) {
  if (std::isfinite(value)) return out.wrote(put_finite(value, out.room(kNumberBytesMax)));
  out += std::isnan(value) ? "NaN" : value < 0 ? "-Infinity" : "Infinity";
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

char* put_time(uint64_t micros, char* at) {
  const auto seconds = static_cast<uint32_t>(micros / kMicrosPerSecond % 360'000);
  const auto fraction = static_cast<uint32_t>(micros % kMicrosPerSecond);
  // HH0MM0SS and 00FFFFFF, with marks over the spare digits.
  put_eight_digits(fraction, at + 7);
  put_eight_digits(seconds / 3600 * 1'000'000 + seconds / 60 % 60 * 1000 + seconds % 60, at);
  at[2] = at[5] = ':';
  at[8] = '.';
  return at + (fraction == 0 ? 8 : 15);
}

void append_time(int64_t micros, TextOut& out) {
  out.wrote(put_time(micros, out.room(kNumberBytesMax)));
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
  constexpr size_t kKeptBytesMax = 4096;
  if (text.size() > kKeptBytesMax) return quote_(text, out);
  if (text_ != text) {
    text_ = text;
    quoted_.clear();
    TextOut quoted(quoted_);
    quote_(text, quoted);
  }
  out += quoted_;
}

const std::string& Speller::date_of(int64_t days) {
  if (std::exchange(days_, days) != days) {
    const absl::CivilDay day = absl::CivilDay(1970) + days;
    date_ = fmt::format("{:0{}}-{:02}-{:02}", day.year(), day.year() < 0 ? 5 : 4, day.month(),
                        day.day());
  }
  return date_;
}

void Speller::append_timestamp(int64_t micros, TextOut& out) {
  if (micros == INT64_MAX || micros <= -INT64_MAX) {
    out += micros < 0 ? "-infinity" : "infinity";
    return;
  }
  const int64_t into_day = (micros % kMicrosPerDay + kMicrosPerDay) % kMicrosPerDay;
  out += date_of(micros / kMicrosPerDay - (micros < 0 && into_day != 0 ? 1 : 0));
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
        out += date_of(days);
        return;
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

template <class T, class Put>
void Speller::prepare_each(const Batch& batch, const Column& column, Put put) {
  prepared_.resize(batch.rows);
  Prepared* cell = prepared_.data();
  const Column copy = column;  // which no write of a character can change
  for (size_t row = 0, rows = batch.rows; row < rows; ++row, ++cell) {
    const char* end = copy.is_null(row) ? nullptr : put(copy.at<T>(row), cell->text.data());
    cell->size = end == nullptr ? 0 : end - cell->text.data();
  }
}

const Speller::Prepared* Speller::prepare(const Batch& batch, size_t index, bool json) {
  // From 1970 to 9999, a date has ten characters.
  constexpr int64_t kYear10000 = 2'932'897 * kMicrosPerDay;
  const Column& column = batch.columns[index];
  if (type_ == SqlType::int64) {
    prepare_each<int64_t>(batch, column, [](int64_t n, char* at) { return put_integer(n, at); });
  } else if (type_ == SqlType::float64) {
    prepare_each<double>(batch, column, [](double value, char* at) {
      return std::isfinite(value) ? put_finite(value, at) : nullptr;
    });
  } else if (type_ == SqlType::timestamptz) {
    prepare_each<int64_t>(batch, column, [&](int64_t micros, char* at) -> char* {
      if (micros < 0 || micros >= kYear10000) return nullptr;
      if (json) *at++ = '"';
      std::memcpy(at, date_of(micros / kMicrosPerDay).data(), 10);
      at[10] = 'T';
      return std::copy_n("Z\"", 2, put_time(micros % kMicrosPerDay, at + 11)) - (json ? 0 : 1);
    });
  } else {
    return nullptr;
  }
  return prepared_.data();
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
