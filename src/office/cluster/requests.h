// What office nodes ask of each other (calls.h). Field order and ids are the protocol.
#pragma once

#include "link/format/manifest.h"
#include "office/cluster/calls.h"
#include "office/lag/lag.h"
#include "query/sources.h"
#include "store/office_store.h"

namespace weir::office {

};

// Of a Manifest or a Descent.
uint64_t newest_epoch(const auto& history) {
  return history.epochs.empty() ? 0 : history.epochs.back().id;
}

}  // namespace weir::office
