// Gaps that a ruling has given up, or that lie before an admitted run.
// A span of one may yet come, and is then the last copy.
#pragma once

#include "store/office_store.h"

namespace weir::office {

// The parts of `range` that lie in such a gap, that the store shows nowhere, and that have not
// expired. `is_own`: it is of the history that is followed.
std::vector<Range> given_up_in(const OfficeStore& store, Range range, bool is_own);

}  // namespace weir::office
