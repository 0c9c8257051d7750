// Series names on their way from a replica to a worker. They travel in pieces, so that the replica
// holds little for each worker, and no catalog is too large for a frame.
#pragma once

#include <absl/functional/function_ref.h>

#include "query/remote/answer_writer.h"
#include "query/remote/replica_links.h"

namespace weir {

// Puts the first piece of the series that `names` stands for into it, sends the `head` that
// `encode_head` makes around it, and then sends the other pieces.
Status send_names(const Snapshot& snapshot, Names& names,
                  absl::FunctionRef<std::string()> encode_head, AnswerWriter& writer);

// Puts all of them into `names`, and takes their size off `bytes_left`. False, with nothing done,
// if they are many or no bytes are left.
bool add_few_names(const Snapshot& snapshot, Names& names, size_t& bytes_left);

// Completes the `names` that came in a head.
Status receive_names(ReplicaLinks::Call& call, Names& names);

}  // namespace weir
