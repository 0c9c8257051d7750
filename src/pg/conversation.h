#pragma once

#include <functional>

#include "pg/executor.h"

namespace weir::pg {

// Answers a logged-in client's messages, in the simple and the extended protocol, until it leaves
// or `still_allowed` fails.
Status converse(Channel& channel, Executor& executor, Variables& variables,
                const std::function<Status()>& still_allowed);

}  // namespace weir::pg
