#include "pg/text_values.h"

#include <fmt/compile.h>

#include <array>
#include <limits>

#include "sql/output/digits.h"

namespace weir::pg {
namespace {

constexpr int64_t kMicrosPerSecond = 1'000'000;

// "05" or "05.25", for micros within a minute.
void append_seconds(std::string& out, uint64_t micros) {
  std::array<char, 9> digits;
  char* end = put_eight_digits(micros, &digits[1]);
  digits[0] = digits[1];
  digits[1] = std::exchange(digits[2], '.');
  while (end[-1] == '0') --end;
  out.append(digits.data(), end[-1] == '.' ? end - 1 : end);
}

void append_clock(std::string& out, int64_t micros) {
  constexpr uint64_t kMinute = 60 * kMicrosPerSecond;
  const uint64_t length = micros < 0 ? 0 - static_cast<uint64_t>(micros) : micros;
  out += fmt::format("{}{:02}:{:02}:", micros < 0 ? "-" : "", length / kMinute / 60,
                     length / kMinute % 60);
  append_seconds(out, length % kMinute);
}

void append_interval(std::string& out, const SqlInterval& value) {
  const size_t start = out.size();
  bool after_negative = false;
  const auto separate = [&](int64_t next) {
    if (out.size() > start) out += after_negative && next > 0 ? " +" : " ";
    after_negative = next < 0;
  };
  for (const auto& [count, unit] :
       {std::pair(value.months / 12, "year"), {value.months % 12, "mon"}, {value.days, "day"}}) {
    if (count == 0) continue;
    separate(count);
    out += fmt::format("{} {}{}", count, unit, count == 1 ? "" : "s");
  }
  if (value.micros == 0 && out.size() > start) return;
  separate(value.micros);
  append_clock(out, value.micros);
}

// There is no year 0: the one before 1 is 1 BC.
std::string day_text(absl::CivilDay day) {
  return fmt::format("{:04}-{:02}-{:02}", day.year() > 0 ? day.year() : 1 - day.year(), day.month(),
                     day.day());
}
const char* era_of(absl::CivilDay day) { return day.year() > 0 ? "" : " BC"; }

std::string offset_text(int seconds) {
  const int size = std::abs(seconds);
  std::string text = fmt::format("{}{:02}", seconds < 0 ? '-' : '+', size / 3600);
  if (size % 3600 != 0) text += fmt::format(":{:02}", size / 60 % 60);
  if (size % 60 != 0) text += fmt::format(":{:02}", size % 60);
  return text;
}

template <class Integer>
bool append_if_infinite(std::string& out, Integer value) {
  constexpr Integer kInfinity = std::numeric_limits<Integer>::max();
  if (value > -kInfinity && value < kInfinity) return false;
  out += value > 0 ? "infinity" : "-infinity";
  return true;
}

void append_date(std::string& out, int32_t days) {
  if (append_if_infinite(out, days)) return;
  const absl::CivilDay day = absl::CivilDay(1970) + days;
  out += day_text(day) + era_of(day);
}

}  // namespace

void TextValues::prepare(const Batch& batch, size_t index) {
  if (speller_.is_number() && !trims_) prepared_ = speller_.prepare(batch, index, false);
}

void TextValues::append(std::string& out, const Column& column, size_t row) {
  if (const Speller::Prepared* cell = prepared(row)) {
    out.append(cell->text.data(), cell->size);
    return;
  }
  switch (speller_.type()) {
    case SqlType::boolean:
      return out.push_back(column.at<uint8_t>(row) != 0 ? 't' : 'f');
    case SqlType::date:
      return append_date(out, column.at<int32_t>(row));
    case SqlType::time:
      return append_clock(out, column.at<int64_t>(row));
    case SqlType::timestamp:
    case SqlType::timestamptz:
      return append_timestamp(out, column.at<int64_t>(row),
                              speller_.type() == SqlType::timestamptz);
    case SqlType::interval:
      return append_interval(out, column.at<SqlInterval>(row));
    case SqlType::text:
    case SqlType::json:
      out += column.text(row);
      return;
    case SqlType::blob:
      out += "\\x";
      break;
    default:
      break;
  }
  const size_t start = out.size();
  {
    TextOut text(out);
    speller_.append_text(column, row, text);
  }
  if (trims_)
    out.resize(start + without_trailing_zeros(std::string_view(out).substr(start)).size());
}

void TextValues::append_timestamp(std::string& out, int64_t micros, bool zoned) {
  if (append_if_infinite(out, micros)) return;
  const int64_t fraction = (micros % kMicrosPerSecond + kMicrosPerSecond) % kMicrosPerSecond;
  const int64_t second = micros / kMicrosPerSecond - (micros < 0 && fraction != 0 ? 1 : 0);
  if (!minute_ || second < minute_->first_second || second >= minute_->first_second + 60)
    enter_minute(second, zoned);
  out += minute_->before_seconds;
  append_seconds(out, (second - minute_->first_second) * kMicrosPerSecond + fraction);
  out += minute_->after_seconds;
}

void TextValues::enter_minute(int64_t second, bool zoned) {
  constexpr std::string_view kClock = " 00:00:";
  const auto local = (zoned ? zone_ : absl::UTCTimeZone()).At(absl::FromUnixSeconds(second));
  const absl::CivilDay day(local.cs);
  if (!minute_ || minute_->day != day || minute_->offset_s != local.offset) {
    minute_ = {0, day, local.offset, day_text(day).append(kClock),
               (zoned ? offset_text(local.offset) : "") + era_of(day)};
  }
  minute_->first_second = second - local.cs.second();
  std::string& text = minute_->before_seconds;
  fmt::format_to(text.data() + text.size() - kClock.size(), FMT_COMPILE(" {:02}:{:02}:"),
                 local.cs.hour(), local.cs.minute());
}

}  // namespace weir::pg
