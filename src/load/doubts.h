// What stands in the way of loading a file. A survey goes on past each, so that the user can settle
// them all at once.
#pragma once

#include <array>
#include <string>

#include "base/status.h"

namespace weir::load {

enum class Doubt : uint8_t {
  date_order,
  time_unit,
  period,
  stray_day,
  unclear_clock,
  zone,
  skipped_hour,
  repeated_hour,
  open_quote,
  bad_row,
  sensor_name,
  sensor_column,
  second_table,
  decimal_mark,
  stray_text,
  bad_value,
  repeated_time,
};

class Doubts {
 public:
  // Keeps the first of each kind, and counts the rest.
  template <class... Args>
  void raise(Doubt doubt, fmt::format_string<Args...> text, Args&&... args) {
    Raised& raised = raised_[static_cast<size_t>(doubt)];
    if (raised.count++ == 0) raised.message = fmt::format(text, std::forward<Args>(args)...);
  }

  bool has(Doubt doubt) const { return raised_[static_cast<size_t>(doubt)].count > 0; }

  Status status() const {
    std::string text;
    for (const Raised& raised : raised_) {
      if (raised.count > 0) text += "\n  " + raised.message;
      if (raised.count > 1) text += fmt::format(" ({} more like it.)", raised.count - 1);
    }
    return text.empty() ? ok() : invalid("it cannot be read without doubt:{}", text);
  }

 private:
  struct Raised {
    uint64_t count = 0;
    std::string message;
  };
  std::array<Raised, static_cast<size_t>(Doubt::repeated_time) + 1> raised_;
};

}  // namespace weir::load
