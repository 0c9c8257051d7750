#pragma once

#include <absl/functional/function_ref.h>

#include "node/access_log.h"
#include "sql/protocol/session.h"

namespace weir {

using LogEntry = std::unique_ptr<AccessLog::Statement>;

// `caller` must outlive it.
LogEntry begin_entry(AccessLog& log, const Caller& caller, const SqlRequest& request);

// The cursor that `open` gives, which ends the entry as it ends. A statement that the log cannot
// show is not opened.
Result<std::unique_ptr<Cursor>> open_logged(
    LogEntry entry, absl::FunctionRef<Result<std::unique_ptr<Cursor>>()> open);

}  // namespace weir
