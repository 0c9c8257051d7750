#include "office/control/history_names.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "office/cluster/requests.h"

namespace weir::office {

std::string name_of_history(const Descent& history) {
  return fmt::format("{:016x}@{}", newest_epoch(history), history.head.position);
}

std::optional<size_t> find_history(const std::string& name, std::span<const Descent> histories) {
  const std::pair<std::string, std::string> parts = absl::StrSplit(name, '@');
  uint64_t epoch = 0;
  Position position;
  if (!absl::SimpleHexAtoi(parts.first, &epoch) ||
      !absl::SimpleAtoi(parts.second, &position.value)) {
    return std::nullopt;
  }
  std::optional<size_t> found;
  for (size_t index = 0; index < histories.size(); ++index) {
    const Descent& history = histories[index];
    if (newest_epoch(history) != epoch || history.head.position < position) continue;
    if (!found || history.head.position < histories[*found].head.position) found = index;
  }
  return found;
}

}  // namespace weir::office
