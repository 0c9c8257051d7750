// What a ruling on a fork would record, going by one replica's heads and spans.
#pragma once

#include "office/cluster/history_facts.h"
#include "office/lineage/heads.h"
#include "store/office_store.h"

namespace weir::office {

// For keeping to `chosen`, or without one to what the store has applied.
Choice choice_of(const OfficeStore& store, const Heads& heads, const Head* chosen);

// For following `rival`, which has been checked, after all that is known of the `old` history.
Successor successor_of_head(const OfficeStore& store, const Heads& heads, const SpanTree& tree,
                            const Head* old, const Head& rival);

}  // namespace weir::office
