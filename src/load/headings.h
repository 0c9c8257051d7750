// What a file says above its rows about whose they are and in which units. Files of one load that
// fill the same series must agree in that, as the parts of one file must (row_checks.h).
#pragma once

#include "load/source.h"
#include "load/table.h"

namespace weir::load {

Preview::Headings headings_of(const Table& table, const Options& options);

}  // namespace weir::load
