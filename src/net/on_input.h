#pragma once

#include <functional>

namespace weir {

// Waits for something without a thread: it calls `resume` then, once and from any thread.
using Await = std::function<void(std::function<void()> resume)>;

// What becomes of a connection that has been served.
struct Served {
  bool stays_open = false;
  Await await;  // if set, it is next served after that, whatever its input
};

// Serves a connection that has input, or has ended. It may block, and must leave no request in a
// buffer of its own. If it is empty, the connection is closed.
using OnInput = std::function<Served()>;

}  // namespace weir
