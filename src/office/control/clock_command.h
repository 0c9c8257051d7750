// `weir clock accept` at the office (lag/complete_through.h).
#pragma once

#include "office/cluster/directory.h"
#include "office/cluster/roster.h"

namespace weir::office {

// Changes `source`, and says for the audit trail what it did.
Result<std::string> accept_clocks(const std::string& name, const std::string& reason,
                                  const Roster& roster, SourceRecord& source);

}  // namespace weir::office
