#pragma once

#include <optional>

#include "query/page.h"
#include "query/scan/quality_filter.h"
#include "query/time_doubt.h"
#include "store/read/snapshot.h"

namespace weir {

// The sample in force at the selection's end. Its value is null if its quality was bad when it was
// taken, or has been since. At the present, `passed_over_ns` is the time of the series' furthest
// sample if that does not count. A series that has only such samples gives a row with no value.
struct NewestScan {
  enum Cells : uint8_t { value, age_ns, passed_over_ns };
  int64_t instant_ns = 0;  // what ages count from
  bool delivered = true;   // if not, values and ages are null
  bool present = false;    // if so, a sample stamped far ahead of its write never counts
  std::optional<QualityFilter> quality;
  // If the present is in doubt, a newest sample that is later than this fails the scan.
  std::optional<int64_t> sure_until_ns;
  TimeDoubt doubt{};
};

Status scan(const Snapshot&, const Selection&, const NewestScan&, PageBuilder&);

}  // namespace weir
