#include "link/paths/path_alarms.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>

namespace weir {

std::vector<Alarm> join_path_alarms(std::vector<std::vector<Alarm>> by_path) {
  if (by_path.size() == 1) return std::move(by_path[0]);
  std::vector<Alarm> joined;
  for (size_t number = 1; number <= by_path.size(); ++number) {
    for (Alarm& alarm : by_path[number - 1]) {
      alarm.message = fmt::format("diode {}: {}", number, alarm.message);
      // A value for `link.*` would hold for the sound diodes too.
      absl::StrReplaceAll({{"set link.", fmt::format("set diode.{}.", number)}}, &alarm.action);
      const auto same = std::ranges::find(joined, alarm.code, &Alarm::code);
      if (same == joined.end()) {
        joined.push_back(std::move(alarm));
        continue;
      }
      same->message += "; " + alarm.message;
      if (same->action != alarm.action) same->action += " " + alarm.action;
    }
  }
  return joined;
}

}  // namespace weir
