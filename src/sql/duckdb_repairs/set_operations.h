// Refuses what the type of a column of a UNION or the like would change. That type is settled
// before Weir sees the plan.
//
// - One quoted value in a branch makes text of the whole column. It is refused if it reads as the
//   other branch's type.
// - The steps of a recursive query are cast to the types of its first rows. A value that this would
//   round is refused.
#pragma once

#include <duckdb.hpp>

namespace weir {

void check_branches(duckdb::ClientContext& context, duckdb::LogicalOperator& plan);

// Has the later branch of a recursive query fail on a value that the first one's type would round.
void refuse_rounding_in(duckdb::LogicalOperator& steps);

}  // namespace weir
