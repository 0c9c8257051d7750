#include "query/billing/meter_exchanges.h"

#include <algorithm>

namespace weir {

Result<SiblingFields> read_serials(const Snapshot& snapshot, const Selection& selection,
                                   const Metering& metering, PageBuilder& out) {
  if (metering.serial_field.empty()) return SiblingFields{};
  const int64_t until_ns =
      std::min(metering.horizon_ns, add_saturating(selection.to_ns, kSerialPollMaxNs));
  return read_identity(snapshot, selection, {}, metering.serial_field, until_ns, out);
}

std::vector<Exchange> exchanges_of(const SiblingFields& serials, SeriesId meter,
                                   const Metering& metering) {
  std::vector<Exchange> exchanges;
  SiblingCursor cursor = serials.of(meter);
  while (const SiblingChange* change = cursor.step(INT64_MAX)) {
    const int64_t by_ns = change->time_ns;
    if (change->previous_ns == SiblingChange::kNone) {
      exchanges.push_back({add_saturating(by_ns, -metering.tolerance_ns - 1), by_ns, false});
    } else {
      exchanges.push_back(
          {std::max(change->previous_ns, add_saturating(by_ns, -kSerialPollMaxNs)), by_ns});
    }
  }
  return exchanges;
}

}  // namespace weir
