// What a file says above its rows about whose they are and in which units. Files of one load that
// fill the same series must agree in that, as the parts of one file must (second_tables.h).
#pragma once

#include "load/source.h"
#include "load/table_layout.h"

namespace weir::load {

// `preview` gives the times of the rows.
Preview::Headings headings_of(const TableLayout& layout, const Preview& preview);

}  // namespace weir::load
