// The lanes that help any of a node's chains to solve, beside the one that each has to itself.
// Thread-safe.
#pragma once

#include <mutex>

#include "base/runtime.h"
#include "link/receive/unmix.h"

namespace weir::gateway {

class SolverCrew {
 public:
  struct Hand {
    Lane lane;
    SolverMemory memory;
  };

  explicit SolverCrew(size_t helpers);

  // Null if all are busy.
  std::unique_ptr<Hand> borrow();
  void give_back(std::unique_ptr<Hand> hand);
  // Frees the memory of those that have not been borrowed since the last call.
  void tidy();

 private:
  std::mutex mutex_;
  std::vector<std::unique_ptr<Hand>> idle_;  // the last used is at the back, and is used next
  size_t unused_ = 0;                        // of the first of those
};

}  // namespace weir::gateway
