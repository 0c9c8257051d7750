#pragma once

#include <functional>

namespace weir {

// What becomes of a connection that has been served.
struct Served {
  bool stays_open = false;
  // If set, it is next served when this calls `resume`, once and from any thread, whatever its
  // input.
  std::function<void(std::function<void()> resume)> await;
};

// Serves a connection that has input, or has ended. It may block, and must leave no request in a
// buffer of its own. If it is empty, the connection is closed.
using OnInput = std::function<Served()>;

}  // namespace weir
