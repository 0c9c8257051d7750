// Has cold files fetched side by side, just before a reader comes to them one by one.
#pragma once

#include "store/read/piece_reader.h"

namespace weir::storage {

class ReadAhead {
 public:
  enum class Part : uint8_t { index, blocks };

  // The reader has come to its piece number `step`. `piece_at` gives any later one, or null if that
  // is not read. Only the slice's series from `choice` on are fetched, and only their first blocks.
  template <class PieceAt>
  void advance(size_t step, const Slice& slice, size_t choice, Part part, PieceAt piece_at) {
    if (step < step_) *this = {};
    step_ = step;
    // A reader that stops after a file or two has had little fetched in vain.
    window_ = std::min(2 * window_, kWindowMax);
    for (next_ = std::max(next_, step + 1); next_ < step + window_; ++next_) {
      const Piece* piece = piece_at(next_);
      if (piece && piece->stored.cold) fetch(piece->stored, slice, choice, part);
    }
  }

 private:
  static constexpr size_t kWindowMax = 64;

  static void fetch(const Stored& stored, const Slice& slice, size_t choice, Part part);

  size_t step_ = 0;
  size_t next_ = 0;
  size_t window_ = 1;
};

}  // namespace weir::storage
