// Checks a head's boundaries against the spans that a replica has. That is the only way to know a
// copy of running machines, which goes on in the old epoch, and to say where any rival parted.
#pragma once

#include "office/lineage/heads.h"
#include "store/office_store.h"

namespace weir::office {

struct HeadFinding {
  Parting parting;  // from what is applied
  // Of spans that are not applied: boundaries that the head's history has, and the ends of those
  // that it does not have.
  Landmarks has;
  Landmarks lacks;
};

// Gives the work for a lane. `in_doubt` says which of the tree's spans are worth reading.
absl::AnyInvocable<Result<HeadFinding>()> check_head(
    const Head& head, const OfficeStore& store, const SpanTree& tree,
    const std::function<bool(const TreeSpan&)>& in_doubt);

}  // namespace weir::office
