// When a meter may have been exchanged, going by its serial number.
//
// The number has samples of its own. If it is polled each night, a new one only shows that the
// meter was exchanged at some time during that day.
#pragma once

#include "query/billing/energy.h"
#include "query/scan/sibling_fields.h"

namespace weir {

// A serial number that is polled at all is taken to be polled weekly or more often.
inline constexpr int64_t kSerialPollMaxNs = Duration(8 * 24h).count();

// The meter was exchanged in (after_ns, by_ns].
struct Exchange {
  int64_t after_ns = 0;
  int64_t by_ns = 0;
  // Not so for the first number on record: an earlier one may have expired, or there was none.
  bool certain = true;
};

// Reads the serial numbers over the selection's range, with the sample on each side.
Result<SiblingFields> read_serials(const Snapshot& snapshot, const Selection& selection,
                                   const Metering& metering, PageBuilder& out);

// In time order.
std::vector<Exchange> exchanges_of(const SiblingFields& serials, SeriesId meter,
                                   const Metering& metering);

}  // namespace weir
