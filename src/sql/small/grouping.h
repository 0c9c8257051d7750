// Puts the partial results of a small statement together.
#pragma once

#include "sql/small/found_rows.h"

namespace weir {

// Gives a row for each group, with the series and the time of its first. The aggregate that is the
// statement's pick number n is in the cells 2n and, if it is wide, 2n + 1. Fails if a sum
// overflows.
Result<Page> group_rows(const FoundRows& found, const SmallStatement& statement);

}  // namespace weir
