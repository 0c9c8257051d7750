// The spellings of times and lengths that mean one thing to everybody. Each of these gives nothing
// for any other text, and leaves that to a worker, which may take it or say what is wrong with it.
#pragma once

#include <optional>
#include <string_view>

#include "base/time.h"

namespace weir {

// As in 2024-05-01, or 2024-05-01T12:00:00.5+02:00, with up to `decimals_max` decimals. Without an
// offset, the session must be `in_utc`.
std::optional<int64_t> plain_time_ns(std::string_view text, bool in_utc, size_t decimals_max);

struct PlainLength {
  Duration length{};
  bool is_in_days = false;  // which are not all alike in a zone

  bool operator==(const PlainLength&) const = default;
};

// A whole number and a unit in lower case, from milliseconds to days, as in '5 minutes' or '1h'.
std::optional<PlainLength> plain_length(std::string_view text);
std::optional<PlainLength> plain_length(int64_t count, std::string_view unit);

// Only digits.
std::optional<int64_t> plain_number(std::string_view text);

}  // namespace weir
