#include "sql/small/plain_times.h"

#include <algorithm>
#include <array>
#include <charconv>

namespace weir {
namespace {

// Well within what nanoseconds can hold, so that adding a length cannot overflow unseen.
constexpr int kFirstYear = 1900;
constexpr int kLastYear = 2200;
constexpr Duration kLengthMax = 50 * 366 * 24h;
constexpr int64_t kCountMax = 1'000'000'000;

// Reads a text from its start. Once something is amiss, `ok` stays false.
class Scanner {
 public:
  explicit Scanner(std::string_view text) : rest_(text) {}

  bool take(char byte) {
    const bool found = rest_.starts_with(byte);
    rest_.remove_prefix(found ? 1 : 0);
    return found;
  }
  void expect(char byte) { ok_ = take(byte) && ok_; }

  std::string_view digits() {
    const std::string_view found = rest_.substr(0, rest_.find_first_not_of("0123456789"));
    rest_.remove_prefix(found.size());
    return found;
  }
  int number(size_t size, int max) {
    const std::string_view found = digits();
    const int64_t value = plain_number(found).value_or(INT64_MAX);
    ok_ = ok_ && found.size() == size && value <= max;
    return ok_ ? static_cast<int>(value) : 0;
  }
  Duration fraction(size_t decimals_max) {
    const std::string_view found = digits();
    ok_ = ok_ && !found.empty() && found.size() <= decimals_max;
    int64_t nanos = 0;
    for (size_t place = 0; place < 9; ++place)
      nanos = nanos * 10 + (place < found.size() ? found[place] - '0' : 0);
    return Duration(nanos);
  }

  std::string_view rest() const { return rest_; }
  bool is_finished() const { return ok_ && rest_.empty(); }

 private:
  std::string_view rest_;
  bool ok_ = true;
};

Duration read_clock(Scanner& in, size_t decimals_max) {
  Duration clock = in.number(2, 23) * 1h;
  in.expect(':');
  clock += in.number(2, 59) * 1min;
  if (!in.take(':')) return clock;
  clock += in.number(2, 59) * 1s;
  return in.take('.') ? clock + in.fraction(decimals_max) : clock;
}

std::optional<Duration> read_offset(Scanner& in) {
  if (in.take('Z')) return 0s;
  const bool is_west = in.take('-');
  if (!is_west && !in.take('+')) return {};
  Duration offset = in.number(2, 14) * 1h;
  if (in.take(':')) offset += in.number(2, 59) * 1min;
  return is_west ? -offset : offset;
}

}  // namespace

std::optional<int64_t> plain_number(std::string_view text) {
  int64_t number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  if (error != std::errc() || end != text.end() || text.starts_with('-')) return {};
  return number;
}

std::optional<int64_t> plain_time_ns(std::string_view text, bool in_utc, size_t decimals_max) {
  Scanner in(text);
  const int year = in.number(4, kLastYear);
  in.expect('-');
  const unsigned month = in.number(2, 12);
  in.expect('-');
  const std::chrono::year_month_day date{std::chrono::year(year), std::chrono::month(month),
                                         std::chrono::day(in.number(2, 31))};
  Duration clock{};
  std::optional<Duration> offset;
  if (in.take('T') || in.take(' ')) {
    const size_t size_before = in.rest().size();
    clock = read_clock(in, decimals_max);
    // DuckDB takes an offset only after the seconds.
    if (size_before - in.rest().size() > sizeof("12:00") - 1) offset = read_offset(in);
  }
  if (!in.is_finished() || year < kFirstYear || !date.ok() || (!offset && !in_utc)) return {};
  return (std::chrono::sys_days(date).time_since_epoch() + clock - offset.value_or(0s)).count();
}

std::optional<PlainLength> plain_length(int64_t count, std::string_view unit) {
  static constexpr std::array<std::pair<std::string_view, Duration>, 16> kUnits{{
      {"ms", 1ms},
      {"millisecond", 1ms},
      {"milliseconds", 1ms},
      {"s", 1s},
      {"second", 1s},
      {"seconds", 1s},
      {"m", 1min},
      {"min", 1min},
      {"minute", 1min},
      {"minutes", 1min},
      {"h", 1h},
      {"hour", 1h},
      {"hours", 1h},
      {"d", 24h},
      {"day", 24h},
      {"days", 24h},
  }};
  const auto* found = std::ranges::find(kUnits, unit, [](const auto& one) { return one.first; });
  if (found == kUnits.end() || count <= 0 ||
      count > std::min(kCountMax, kLengthMax / found->second))
    return {};
  return PlainLength{count * found->second, found->second == 24h};
}

std::optional<PlainLength> plain_length(std::string_view text) {
  Scanner in(text);
  const std::optional<int64_t> count = plain_number(in.digits());
  in.take(' ');
  return plain_length(count.value_or(0), in.rest());
}

}  // namespace weir
