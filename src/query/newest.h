#pragma once

#include <optional>

#include "query/page.h"
#include "query/quality_filter.h"
#include "store/read/snapshot.h"

namespace weir {

// The sample in force at the selection's end. Its value is null if its quality was bad when it was
// taken, or has been since.
struct NewestScan {
  enum Cells : uint8_t { value, age_ns };
  int64_t instant_ns = 0;  // what ages count from
  bool delivered = true;   // if not, values and ages are null
  bool present = false;    // if so, a sample stamped far ahead of its write never counts
  std::optional<QualityFilter> quality;
};

Status scan(const Snapshot&, const Selection&, const NewestScan&, PageBuilder&);

}  // namespace weir
