// Carousels of several sizes over one list of stripes, XORed over each other (journal/overlay.md).
//
// A pass sends everything from some place to the newest stripe, in rounds. Its older stripes go
// in all rounds but the last, each shard XORed with a packet of a whole inner pass over the
// youngest stripes. In the last round an inner pass goes alone, from just where the older stripes
// end. Inner passes are built the same way. With `c` the oldest two thirds, `b` the next sixth and
// `a` the youngest, and each column a stretch of packets:
//
//     a a  a a  a a
//     b .  b .  b .
//     c c  c c  . .
//
// Any six columns give everything. A listener who has `c` needs only two, and one who also has
// `b` only one.
#pragma once

#include "link/plan/plan.h"
#include "link/send/sweep.h"

namespace weir {

class Nest {
 public:
  // Read as each pass begins.
  struct Shape {
    uint32_t depth = 0;  // how many passes ride under the outermost; 0 makes a plain carousel
    uint32_t rows = 0;   // see Sweep
    uint32_t reach = 1;
    double growth = 0;  // the share by which new spans are expected to lengthen a pass
  };

  struct PassCursor {
    Sweep::Cursor older;
    uint32_t rounds_left = 0;  // after this one
    uint64_t quota = 0;        // older shards that this round still owes
    uint64_t older_shards_left = 0;
    bool carries = false;  // inner passes ride under the older stripes
  };
  struct Cursor {
    uint64_t first_place = 0;
    uint64_t rounds = 0;
    std::vector<PassCursor> passes;  // outermost first
  };

  // Add the stripes that the list had, to go on in mid-pass.
  explicit Nest(const Cursor& cursor);

  StripeList& stripes() { return stripes_; }
  // How many rounds of outermost passes have begun.
  uint64_t rounds() const { return rounds_; }

  // Begins the next round of the outermost pass, or the next such pass.
  void begin_round(const Shape& shape);
  // The terms of the next packet, innermost first. Empty once that round is over.
  std::vector<ShardName> next(const Shape& shape);

  Cursor cursor() const;

 private:
  struct Pass {
    Sweep older;
    PassCursor state;
  };

  void begin_pass(const Shape& shape, uint64_t from);
  void begin_round(const Shape& shape, size_t level);
  void add_terms(const Shape& shape, size_t level, std::vector<ShardName>& terms);

  StripeList stripes_;
  uint64_t rounds_;
  std::vector<Pass> passes_;  // outermost first
};

}  // namespace weir
