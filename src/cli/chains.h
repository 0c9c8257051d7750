// For the commands that a replica of a chain must carry out, whichever node they are given to.
#pragma once

#include "cli/target.h"

namespace weir {

// Makes `call` to the replicas of `chain`, an entry of an office's status, until one is available.
// Prints what that one says that it has done.
Status ask_a_replica(const Credentials& credentials, const boost::json::value& chain,
                     const Target::Call& call);

}  // namespace weir
