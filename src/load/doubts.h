// What stands in the way of loading a file. A survey goes on past each, so that the user can settle
// them all at once.
#pragma once

#include <map>
#include <set>
#include <string>

#include "base/status.h"

namespace weir::load {

enum class Doubt : uint8_t {
  header,
  time_column,
  time_format,
  time_part,
  clock_headings,
  date_order,
  time_unit,
  row_order,
  zone,
  stated_zone,
  repeated_hour,
  open_quote,
  bad_row,
  sensor_name,
  blank_tag,
  sensor_column,
  remark,
  second_table,
  decimal_mark,
  stray_text,
  empty_text,
  bad_value,
  repeated_time,
};

class Doubts {
 public:
  // Keeps the first of each kind, and counts the rest.
  template <class... Args>
  void raise(Doubt doubt, fmt::format_string<Args...> text, Args&&... args) {
    Raised& raised = raised_[doubt];
    if (raised.count++ == 0) raised.message = fmt::format(text, std::forward<Args>(args)...);
  }

  // A doubt about what a column is for.
  template <class... Args>
  void raise_on(size_t column, Doubt doubt, fmt::format_string<Args...> text, Args&&... args) {
    unsettle(column);
    raise(doubt, text, std::forward<Args>(args)...);
  }
  void unsettle(size_t column) { columns_.insert(column); }

  bool has(Doubt doubt) const { return raised_.contains(doubt); }
  bool is_unsettled(size_t column) const { return columns_.contains(column); }

  std::set<Doubt> kinds() const {
    std::set<Doubt> kinds;
    for (const auto& [kind, raised] : raised_) kinds.insert(kind);
    return kinds;
  }

  Status status() const {
    std::string text;
    for (const auto& [kind, raised] : raised_) {
      text += "\n  " + raised.message;
      if (raised.count > 1) text += fmt::format(" ({} more like it.)", raised.count - 1);
    }
    return text.empty() ? ok() : invalid("it cannot be read without doubt:{}", text);
  }

 private:
  struct Raised {
    uint64_t count = 0;
    std::string message;
  };
  std::map<Doubt, Raised> raised_;
  std::set<size_t> columns_;
};

}  // namespace weir::load
