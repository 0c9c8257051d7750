#include "collect/points/point_writer.h"

#include <fmt/compile.h>

#include <cmath>

namespace weir {
namespace {

// 2301 times 0.1 is 230.10000000000002, and 2301 over 10 is 230.1.
double scaled(double value, double scale) {
  const double divisor = std::round(1 / scale);
  return divisor != 0 && 1 / divisor == scale ? value / divisor : value * scale;
}

}  // namespace

void PointWriter::write(std::optional<PointValue> value, std::string_view quality, int64_t time_ns,
                        std::string& lines, std::string_view more) {
  const auto out = std::back_inserter(lines);
  const auto write_value = [&]<class T>(T number) {
    if (!std::isfinite(static_cast<double>(number))) {
      quality = "invalid: not a number";
    } else {
      const char* mark = std::is_same_v<T, int64_t> ? "i" : std::is_same_v<T, uint64_t> ? "u" : "";
      fmt::format_to(out, FMT_COMPILE("value={}{},"), number, mark);
    }
  };
  if (value && (scale_ != 1 || offset_ != 0)) {
    value = scaled(std::visit([](auto raw) { return static_cast<double>(raw); }, *value), scale_) +
            offset_;
  }
  (lines += key_) += ' ';
  if (value) std::visit(write_value, *value);
  fmt::format_to(out, FMT_COMPILE("quality=\"{}\"{} {}\n"), quality, more, time_ns);
  newest_ns_ = std::max(time_ns, newest_ns_.value_or(time_ns));
}

// A device's clock may be a little ahead. One that is far ahead must not leave the present
// unmarked.
void PointWriter::end(int64_t now_ns, std::string& lines) {
  if (!newest_ns_) return;
  const bool is_near = *newest_ns_ - now_ns < Duration(1min).count();
  write({}, "invalid: no connection", stamp(is_near ? std::max(now_ns, *newest_ns_ + 1) : now_ns),
        lines);
  newest_ns_.reset();
}

}  // namespace weir
