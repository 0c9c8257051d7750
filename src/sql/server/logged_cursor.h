#pragma once

#include <absl/functional/function_ref.h>

#include "sql/protocol/session.h"

namespace weir {

class AccessLog;

// Calls `open`, and logs the statement once it has ended in any way. `caller` must outlive the
// cursor.
Result<std::unique_ptr<Cursor>> open_logged(
    AccessLog& log, const Caller& caller, SqlRequest request,
    absl::FunctionRef<Result<std::unique_ptr<Cursor>>(SqlRequest)> open);

}  // namespace weir
