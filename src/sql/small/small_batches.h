// Turns what was found for a small statement into its answer.
#pragma once

#include "sql/small/found_rows.h"

namespace weir {

// Groups, orders and limits the rows, and gives them as `decode_batch` reads them. Fails if they
// weigh more than a batch may, all together.
Result<std::vector<std::string>> encode_batches(const FoundRows& found,
                                                const SmallStatement& statement);

}  // namespace weir
