#pragma once

#include <functional>

namespace weir {

// Serves a connection that has input, or has ended, and returns whether it stays open. It may
// block, and must leave no request in a buffer of its own. If it is empty, the connection is
// closed.
using OnInput = std::function<bool()>;

}  // namespace weir
