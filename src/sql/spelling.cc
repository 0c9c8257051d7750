#include "sql/spelling.h"

#include <absl/time/civil_time.h>

#include <array>
#include <charconv>
#include <cmath>

#include "base/hash.h"

namespace weir {
namespace {

constexpr int64_t kMicrosPerSecond = 1'000'000;
constexpr int64_t kMicrosPerDay = 86'400 * kMicrosPerSecond;

void append_integer(int64_t value, std::string& out) {
  const fmt::format_int digits(value);
  out.append(digits.data(), digits.size());
}

// A whole number keeps its ".0", so that a reader still takes it for a double.
template <class Float>
void append_float(Float value, std::string& out) {
  if (!std::isfinite(value)) {
    out += std::isnan(value) ? "NaN" : value < 0 ? "-Infinity" : "Infinity";
    return;
  }
  std::array<char, 32> buffer{};
  const std::string_view text(buffer.data(),
                              std::to_chars(buffer.begin(), buffer.end(), value).ptr);
  out += text;
  if (value == std::trunc(value) && text.find('e') == std::string_view::npos) out += ".0";
}

void append_numeric(__int128 value, uint8_t scale, std::string& out) {
  if (scale == 0 && value == static_cast<int64_t>(value)) {
    return append_integer(static_cast<int64_t>(value), out);
  }
  const auto bits = static_cast<unsigned __int128>(value);
  if (value < 0) out += '-';
  out += fmt::format("{:0{}}", value < 0 ? -bits : bits, scale + 1);
  if (scale > 0) out.insert(out.size() - scale, 1, '.');
}

void append_time(int64_t micros, std::string& out) {
  std::array<char, 16> text{"00:00:00.000000"};
  const auto put = [&](size_t end, int64_t number) {
    for (; number > 0; number /= 10) text[--end] = static_cast<char>('0' + number % 10);
  };
  const int64_t seconds = micros / kMicrosPerSecond;
  put(2, seconds / 3600 % 100);
  put(5, seconds / 60 % 60);
  put(8, seconds % 60);
  put(15, micros % kMicrosPerSecond);
  out.append(text.data(), micros % kMicrosPerSecond == 0 ? 8 : 15);
}

void append_interval(const SqlInterval& interval, std::string& out) {
  out += 'P';
  if (interval.months != 0) out += fmt::format("{}M", interval.months);
  if (interval.days != 0) out += fmt::format("{}D", interval.days);
  if (interval.micros == 0 && out.back() != 'P') return;
  out += 'T';
  const bool whole = interval.micros % kMicrosPerSecond == 0;
  append_numeric(whole ? interval.micros / kMicrosPerSecond : interval.micros, whole ? 0 : 6, out);
  out += 'S';
}

}  // namespace

void append_json_string(std::string_view text, std::string& out) {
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

void Speller::append_date(int64_t days, std::string& out) {
  if (std::exchange(days_, days) != days) {
    const absl::CivilDay day = absl::CivilDay(1970) + days;
    date_ = fmt::format("{:0{}}-{:02}-{:02}", day.year(), day.year() < 0 ? 5 : 4, day.month(),
                        day.day());
  }
  out += date_;
}

void Speller::append_timestamp(int64_t micros, std::string& out) {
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

void Speller::append_text(const Column& column, size_t row, std::string& out) {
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
      out += column.text(row);
  }
}

void Speller::append_json(const Column& column, size_t row, std::string& out) {
  if (column.is_null(row)) {
    out += "null";
    return;
  }
  if (type_ == SqlType::text) {
    if (const std::string_view text = column.text(row); text != text_) {
      text_ = text;
      json_.clear();
      append_json_string(text, json_);
    }
    out += json_;
    return;
  }
  bool bare = type_ == SqlType::boolean || type_ == SqlType::json || is_number();
  if (type_ == SqlType::float32) bare = std::isfinite(column.at<float>(row));
  if (type_ == SqlType::float64) bare = std::isfinite(column.at<double>(row));
  if (!bare) out += '"';
  append_text(column, row, out);
  if (!bare) out += '"';
}

}  // namespace weir
