#pragma once

#include <functional>

#include "pg/executor.h"

namespace weir::pg {

// Answers the message that has begun to arrive, in the simple or the extended protocol. It waits
// for more only while a time limit must be watched. False once the client has left.
using AnswerMessages = std::function<Result<bool>()>;

// Tells a client that has logged in to go ahead. The conversation fails once `still_allowed` does.
Result<AnswerMessages> begin_conversation(Channel& channel, Executor& executor,
                                          Variables& variables,
                                          std::function<Status()> still_allowed);

}  // namespace weir::pg
