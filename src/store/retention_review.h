// What `weir retention` does on a node of either side: shows what a pending change of retention
// would erase, and puts it in force if asked.
#pragma once

#include "store/store.h"

namespace weir {

// Blocks, so not on the loop. Returns the text for the operator. `find` runs on the loop. `audit`
// must durably record its one-line text, and comes before anything is erased.
Result<std::string> review_retention(Runtime& runtime, const std::function<Result<Store*>()>& find,
                                     bool confirm,
                                     const std::function<Status(const std::string&)>& audit);

}  // namespace weir
