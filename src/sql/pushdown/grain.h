// Finds how finely a GROUP BY cuts time.
#pragma once

#include "sql/tables/scan_use.h"

namespace weir {

// Narrows `scan` until `expression`, which is over the table `samples`, has one value in each of
// its rows. False if that cannot be shown, as when the expression reads a sample's value.
bool refine_grain(const duckdb::Expression& expression, const std::string& time_zone,
                  PartialScan& scan);

}  // namespace weir
