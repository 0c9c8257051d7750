// PostgreSQL's formats for `to_char`, `to_date` and `to_timestamp`, in English. What is not
// answered exactly as there is `invalid`: any other pattern, a year out of range, and a text
// that does not plainly fit its format.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/status.h"
#include "base/time.h"

namespace weir {

// A reading of a clock, in microseconds since its 1970.
struct LocalClock {
  int64_t micros = 0;
  std::optional<int> east_s;  // of UTC
};

class TimeFormat {
 public:
  static Result<TimeFormat> parse(std::string_view format);

  Result<std::string> write(const LocalClock& clock) const;
  // Of an interval, or of a time of day.
  Result<std::string> write(int32_t months, int32_t days, int64_t micros) const;
  Result<LocalClock> read(std::string_view text) const;

  // Its text can change only as the local clock passes a multiple of this, or its offset changes.
  Duration grain() const;

  enum class Field : uint8_t;
  struct Part {
    Field field{};
    std::string text;  // the pattern as it is written, or the literal
    int digits = 0;    // of a number; for a name, its letters, or 0 for all
    bool pads = true;  // unless FM comes before it
  };

 private:
  std::vector<Part> parts_;
};

}  // namespace weir
