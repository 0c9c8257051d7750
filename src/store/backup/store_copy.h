// What a backup takes from a running store. On the loop, and quick.
#pragma once

#include "store/backup/era_copy.h"
#include "store/office_store.h"

namespace weir::storage {

std::vector<EraCopy> copy_eras(OfficeStore& store);

// The files that a rule is about to thin for the first time, up to the first that it can read.
// Each comes with its era.
std::vector<std::pair<size_t, Stored>> next_to_thin(const Store& store);

}  // namespace weir::storage
