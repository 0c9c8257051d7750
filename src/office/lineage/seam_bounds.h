// What a ruling can say of a new history's seam (store/lineage/seam.h) before its spans have come.
#pragma once

#include "link/format/manifest.h"
#include "store/common/parting.h"
#include "store/office_store.h"

namespace weir::office {

// Fills in `doubted_through` and `seam`, for a rival that began once the store's history had ended.
// `old_epochs` are the last few of that history, which may go beyond what the store has.
void place_seam(const OfficeStore& store, const Manifest& rival, const Parting& parting,
                const std::vector<Epoch>& old_epochs, LineageBreak& facts);

// If `gap` is given up inside the seam that `began` gave to the era `era`, that goes on behind it.
// One that ends soon after the parting does not, since the gap may hide its end.
void continue_seam(const LineageBreak& began, size_t era, LineageBreak& gap);

}  // namespace weir::office
