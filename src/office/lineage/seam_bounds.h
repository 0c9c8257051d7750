// What a ruling can say of a new history's seam (store/lineage/seam.h) before its spans have come.
#pragma once

#include "link/format/manifest.h"
#include "store/common/parting.h"
#include "store/office_store.h"

namespace weir::office {

// What is known of the store's own history, beyond what the store has.
struct OldHistory {
  // The rival's log time at that history's last write, going back from the rival's manifest. It is
  // a range, since the clocks of the plants and the office may differ.
  struct End {
    Duration earliest = Duration::min();
    Duration latest = Duration::max();
  };

  bool ran_beside = false;    // it was heard to go on after the rival had begun
  std::vector<Epoch> epochs;  // its last few
  End end;
  std::optional<Position> passed_at;  // a boundary of the rival that is later than that
};

// Fills in `doubted_through` and `seam`.
void place_seam(const OfficeStore& store, const Manifest& rival, const Parting& parting,
                const OldHistory& old, LineageBreak& facts);

// If `gap` is given up inside the seam that `began` gave to the era `era`, that goes on behind it.
// One that ends soon after the parting does not, since the gap may hide its end.
void continue_seam(const LineageBreak& began, size_t era, LineageBreak& gap);

}  // namespace weir::office
