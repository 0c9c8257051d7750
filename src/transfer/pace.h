// How many bytes may be on their way from one holder. No I/O.
//
// TCP alone fills every queue on the way, and live data and queries would wait behind that. So a
// piece should take no longer than the path's round trip and a short queue. One that took half of
// that shows that twice as much could have been under way.
//
// A full queue delays every piece. A busy machine delays only some, however long it stalls. So one
// prompt piece keeps the window open, and only an unbroken run of slow ones closes it
// (journal/one-transfer.md).
#pragma once

#include <optional>

#include "transfer/piece.h"

namespace weir::transfer {

class Pace {
 public:
  // What was true when a piece was asked for.
  struct Ticket {
    uint64_t bytes = 0;
    uint64_t under_way_bytes = 0;  // with these
    Duration at{};
  };

  // Keeps up to `pieces_max` pieces under way, and a queue of about `queue` before the narrowest
  // link.
  Pace(size_t pieces_max, Duration queue) : pieces_max_(pieces_max), queue_(queue) {}

  static constexpr uint64_t kPieceBytesMin = 8 << 10;
  // Pieces of this size or more are multiples of it, so that their hashes need no second read.
  static constexpr uint64_t kGrainBytes = 32 << 10;

  // The size of the next piece, or zero if it must wait.
  uint64_t room(Duration now) const;
  // Pieces that began together would end together, and leave the path idle for a round trip. So
  // they are spaced, and there is no room before this time.
  Duration next_at() const { return pieces_ > 0 ? next_at_ : Duration::min(); }
  Ticket begin(uint64_t bytes, Duration now);
  // Once for each ticket, when its piece no longer takes room on the path.
  void release(const Ticket& ticket);
  void note_arrival(const Ticket& ticket, Duration on_the_way, Duration now);

  size_t pieces() const { return pieces_; }
  uint64_t window_bytes() const { return window_bytes_; }

 private:
  // Slow pieces in a row, since the window last closed.
  struct SlowRun {
    size_t count = 0;
    Duration first_asked_at{};
    uint64_t best_fit_bytes = 0;
    Duration quickest = Duration::max();
    Duration slowest{};
    Duration scatter{};  // the most by which one was quicker than an earlier one
  };

  void close(const SlowRun& run, Duration now);

  size_t pieces_max_;
  Duration queue_;
  uint64_t window_bytes_ = 2 * kPieceBytesMin;
  uint64_t under_way_bytes_ = 0;
  size_t pieces_ = 0;
  Duration round_trip_ = Duration::max();  // the quickest piece's time
  Duration piece_time_{};                  // the last one's, but no more than is aimed at
  Duration next_at_{};
  SlowRun slow_;
  std::optional<Duration> slow_since_;
  std::optional<Duration> drained_at_;
  bool is_draining_ = false;
};

}  // namespace weir::transfer
