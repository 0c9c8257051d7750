// Keeps a sum from skipping a withheld bill.
//
// `energy_total` and `energy` give NULL for what the readings do not prove, and SQL's aggregates
// skip NULLs. So a sum over meters would silently be too low. Here an aggregate becomes NULL if
// such a value reaches it. Other NULLs, as from an outer join or from a CASE without ELSE, are
// still skipped. To tell them apart, each column that derives from a bill gets a second one, which
// says whether a withheld value went into it. That column must never change which rows there are.
// So it enters only steps that are known to ignore it, and past any other each NULL counts as
// withheld.
#pragma once

#include <duckdb.hpp>

namespace weir {

// For a plan that the optimizer has not seen yet.
void spread_withheld_values(duckdb::Binder& binder,
                            duckdb::unique_ptr<duckdb::LogicalOperator>& plan);

}  // namespace weir
