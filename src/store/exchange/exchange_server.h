#pragma once

#include "store/exchange/exchange_protocol.h"
#include "store/lineage/history.h"

namespace weir::storage::exchange {

// Decides on the loop what to answer. The function returned does the reading, on a lane.
absl::AnyInvocable<Answer()> prepare_answer(const History& history, const Request& request);

}  // namespace weir::storage::exchange
