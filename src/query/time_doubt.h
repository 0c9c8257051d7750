// Why a source's `complete_through` is withheld, in the words that users get
// (docs/reference/clocks.md).
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace weir {

// It is stored, so add at the end.
enum class TimeDoubt : uint8_t {
  ruling,
  clocks_disagree,
  clocks_went_back,
  plant_unheard,
  unsaved,
  second_plant
};

// A clause that goes after "since".
std::string_view describe(TimeDoubt doubt);
// For the audit trail: the clocks say `now_ns`, and a query may have been given `given_ns`.
std::string describe_acceptance(int64_t given_ns, int64_t now_ns, std::string_view reason);
// As format_wall, without the fraction.
std::string format_second(int64_t wall_ns);

}  // namespace weir
