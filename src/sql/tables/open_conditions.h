// Conditions over a row that stands for many, such as the delete of a range (docs/use/changes.md).
//
//     weir_may_hold(CONDITION, IS_OPEN, COLUMN...)
//
// Where IS_OPEN is false, this is the condition. Where it is true, those columns may have any
// values, and each test that uses one goes in the condition's favour.
#pragma once

#include <duckdb.hpp>

namespace weir {

void register_open_conditions(duckdb::ExtensionLoader& loader);

// The test itself, if `condition` is one that open rows pass. Otherwise null.
const duckdb::Expression* without_opening(const duckdb::Expression& condition);

}  // namespace weir
