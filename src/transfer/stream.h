// One piece over one connection: from the holder's file to the socket, and from the socket to the
// sink, through a buffer that stays in the processor's cache. Both functions block.
#pragma once

#include <absl/functional/function_ref.h>

#include "net/socket.h"
#include "transfer/framing.h"
#include "transfer/lender.h"

namespace weir::transfer {

// Unless the outcome is a success or a refusal, the connection is of no more use.
Outcome ask_over(Socket& socket, Piece& piece, bool wants_more_lines);

// Reads one request, and answers it with what `find` gives. After an error the connection is of no
// more use.
Status answer_over(Socket& socket, absl::FunctionRef<Result<Opener>(const Request&)> find);

// A lane of its own, for one connection's answers.
Lane lending_lane(Runtime& runtime);

// Asks the lender, which lives on the loop of `runtime`.
Result<Opener> find_on_loop(Runtime& runtime, const Lender& lender, const std::string& asker,
                            const Ask& ask);

}  // namespace weir::transfer
