#include "query/notices.h"

#include "query/delivery.h"

namespace weir {
namespace {

bool is_latest(const ScanKind& kind) {
  const auto* newest = std::get_if<NewestScan>(&kind);
  return newest != nullptr && newest->present;
}

// Short of a quality, only a back-fill leaves a sample its age and takes its value.
bool may_withhold_back_fills(const ScanKind& kind) {
  const auto* newest = std::get_if<NewestScan>(&kind);
  return newest != nullptr && !newest->quality;
}

}  // namespace

const char* const kPassedOverNotice =
    "latest has passed over samples that are stamped ahead of the clocks: see its column "
    "passed_over";
const char* const kBackFillNotice =
    "latest or values_at gives NULL for a sample that was written late, since later ones may "
    "have expired: ask a site that keeps them longer, or read what is left from samples";

void add_notices(std::string_view source, const SourceStatus& status, bool has_breaks,
                 std::vector<std::string>& notices) {
  if (status.state != "live" || status.withholds_time()) {
    notices.push_back(fmt::format("{} is {}: it has delivered {}", source, status.state,
                                  describe_delivery(delivered_now(status, 0))));
  }
  if (has_breaks) {
    notices.push_back(fmt::format(
        "the history of {} has a break, where samples may be missing: see lineage_breaks", source));
  }
}

uint32_t with_cells_for_notices(const ScanKind& kind, uint32_t shown_cells) {
  uint32_t wanted = shown_cells | (is_latest(kind) ? 1U << NewestScan::passed_over_ns : 0);
  if (may_withhold_back_fills(kind) && (wanted & 1U << NewestScan::value) != 0)
    wanted |= 1U << NewestScan::age_ns;
  return wanted;
}

bool passes_over_a_sample(const ScanKind& kind, const Page& page) {
  return is_latest(kind) && page.size() > 0 &&
         std::ranges::any_of(page.cells[NewestScan::passed_over_ns].type,
                             [](ValueType type) { return type != kNullType; });
}

bool withholds_a_back_fill(const ScanKind& kind, const Page& page) {
  if (!may_withhold_back_fills(kind) || page.cells.size() <= NewestScan::age_ns) return false;
  const std::vector<ValueType>& values = page.cells[NewestScan::value].type;
  const std::vector<ValueType>& ages = page.cells[NewestScan::age_ns].type;
  for (size_t row = 0; row < std::min(values.size(), ages.size()); ++row) {
    if (values[row] == kNullType && ages[row] != kNullType) return true;
  }
  return false;
}

}  // namespace weir
