#pragma once

#include "office/control/rulings.h"

namespace weir::office {

// Says what it did, for the audit trail.
Result<std::string> retire_source(const std::string& name, const std::string& reason,
                                  bool accepts_loss, const Witnesses& witnesses,
                                  SourceRecord& source);

}  // namespace weir::office
