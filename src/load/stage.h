// One step of a pipeline: it works on a piece, on another thread, while the caller makes the next.
#pragma once

#include <functional>
#include <future>

#include "base/status.h"

namespace weir::load {

// Pieces are worked on one at a time, in order. `work` returns false or an error to stop; the calls
// below then return that, and no further piece is begun.
template <class Piece>
class Stage {
 public:
  explicit Stage(std::function<Result<bool>(const Piece&)> work) : work_(std::move(work)) {}
  Stage(const Stage&) = delete;

  // Waits for the piece before, and swaps it with this one so that its memory is used again.
  Result<bool> hand_over(Piece& piece) {
    if (const Result<bool> verdict = wait(); !verdict.ok() || !*verdict) return verdict;
    std::swap(piece, piece_);
    working_ = std::async(std::launch::async, [this] { return work_(piece_); });
    return true;
  }

  Result<bool> wait() {
    if (working_.valid()) verdict_ = working_.get();
    return verdict_;
  }

 private:
  std::function<Result<bool>(const Piece&)> work_;
  // On cache lines of its own: the piece being made is often its neighbour on the stack.
  alignas(128) Piece piece_;
  alignas(128) Result<bool> verdict_ = true;
  std::future<Result<bool>> working_;  // last, so that its destructor waits while the rest exists
};

}  // namespace weir::load
