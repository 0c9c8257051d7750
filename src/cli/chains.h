// For the commands that a replica of a chain must carry out, whichever node they are given to.
#pragma once

#include "cli/target.h"

namespace weir {

// An error gives up the call to that replica, and counts as its answer.
using ProgressCheck = std::function<Status(const Target& replica)>;

// Calls the replicas of `chain`, an entry of an office's status, until one is available.
// Prints what that one says that it has done. A call may take any time, but is given up
// if its node stops answering or fails `check_progress`. `make_call` runs before each.
Status ask_a_replica(const Credentials& credentials, const boost::json::value& chain,
                     const std::function<Result<Target::Call>()>& make_call,
                     const ProgressCheck& check_progress = {});

}  // namespace weir
