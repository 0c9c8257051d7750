#pragma once

#include <string>

namespace weir {

// Something that needs a person. docs/operate/runbook.md has an entry for each code.
struct Alarm {
  std::string code;     // stable, such as "gap_overdue"
  std::string message;  // what is wrong, with names and numbers
  std::string action;   // what to do next

  bool operator==(const Alarm&) const = default;
};

}  // namespace weir
