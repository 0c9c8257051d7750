// What a ruling can say of a new history's seam (store/lineage/seam.h) before its spans have come.
#pragma once

#include "link/format/manifest.h"
#include "store/office_store.h"

namespace weir::office {

// Fills in `doubted_through` and `seam`. `side_by_side` says that the store's history was heard to
// go on after the rival had begun.
void place_seam(const OfficeStore& store, const Manifest& rival, const Parting& parting,
                bool side_by_side, LineageBreak& facts);

}  // namespace weir::office
