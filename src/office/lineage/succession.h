// Where a new lineage would begin, if an operator asked for one.
#pragma once

#include "link/format/manifest.h"
#include "office/cluster/history_facts.h"
#include "store/office_store.h"

namespace weir::office {

// As `doubted_through`, it says that nothing bounds where two histories parted.
inline constexpr Position kNoEnd{UINT64_MAX};

Descent descent_of(const Manifest& manifest);
// Every boundary that it names.
std::vector<Landmark> landmarks_in(const Manifest& manifest);

// For a plant with another history, given what its landmarks show. `old_epochs` as for
// `place_seam`.
Successor successor_of_fork(const OfficeStore& store, const Manifest& rival, const Parting& parting,
                            const std::vector<Epoch>& old_epochs);

// A wall time before which that plant saved nothing of its own, if its manifest can tell one.
std::optional<int64_t> beginning_of(const Manifest& rival, const Parting& parting,
                                    int64_t wall_now_ns);

// For the same plant, past a gap.
Successor successor_of_gap(const OfficeStore& store, const Manifest& newest);
// The same for a plant that is no longer heard, given its `last` head if one is known. No sealed
// span is going to follow its last live ones, so `held_after` is where either kind begins, or
// kNoEnd.
std::optional<Successor> successor_of_silence(const OfficeStore& store, Position held_after,
                                              const Manifest* last);

}  // namespace weir::office
