#include "query/time_doubt.h"

#include <fmt/format.h>

#include "base/time.h"
#include "base/wall.h"

namespace weir {

std::string_view describe(TimeDoubt doubt) {
  switch (doubt) {
    case TimeDoubt::clocks_disagree:
      return "no two of the plant's clocks agree";
    case TimeDoubt::clocks_went_back:
      return "the clocks have gone back";
    case TimeDoubt::plant_unheard:
      return "the office has not heard the plant, and so cannot check its clocks";
    case TimeDoubt::unsaved:
      return "the office may have given a later time than it had saved, as before an upgrade";
    case TimeDoubt::second_plant:
      return "a copy of the plant, which lacks some of its writes, has vouched for that time";
    default:
      return "its new lineage may have saved writes in that time";
  }
}

std::string describe_acceptance(int64_t given_ns, int64_t now_ns, std::string_view reason) {
  const Duration behind(given_ns > now_ns ? add_saturating(given_ns, -now_ns) : 0);
  const std::string by = behind < 1s
                             ? ""
                             : fmt::format(", which is {} before the {} that was withheld",
                                           format_duration(behind), format_second(given_ns));
  return fmt::format("the clocks are taken to be right at {}{}: {}", format_second(now_ns), by,
                     reason);
}

std::string format_second(int64_t wall_ns) {
  return format_wall(wall_ns - wall_ns % 1'000'000'000);
}

}  // namespace weir
