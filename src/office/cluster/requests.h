// What the handlers of requests between office nodes have in common (calls.h).
#pragma once

#include "link/format/manifest.h"
#include "office/cluster/calls.h"
#include "office/lag/lag.h"
#include "query/sources.h"
#include "store/office_store.h"

namespace weir::office {

// Of a Manifest or a Descent.
uint64_t newest_epoch(const auto& history) {
  return history.epochs.empty() ? 0 : history.epochs.back().id;
}

}  // namespace weir::office
