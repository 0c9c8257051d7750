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

// Blocks, with `find` and `audit` as above. For a day, or until it restarts, the store then takes
// resent files that may bring back erased rows (lineage/late_file.h).
Result<std::string> accept_revived_rows(Runtime& runtime,
                                        const std::function<Result<Store*>()>& find,
                                        const std::function<Status(const std::string&)>& audit);

}  // namespace weir
