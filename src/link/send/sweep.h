// A list of stripes, and the order in which the shards of a stretch of it are sent.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "span/header.h"

namespace weir {

// One shard of the sealed span that ends at `span`.
struct ShardName {
  Position span;
  uint32_t stripe = 0;
  uint32_t shard = 0;

  auto operator<=>(const ShardName&) const = default;
};

// A span that a sender was in the middle of. The next one goes on there, if it cuts the span alike.
struct PartlySent {
  Position span;
  uint32_t shard_bytes = 0;
  uint32_t rounds = 0;  // in which each stripe has had its turn to send a shard
};

// Stripes in the order of sealing. Each has a place, a number that stays its own when older
// stripes leave. A place that has left, or is still to come, has no shards.
class StripeList {
 public:
  struct Stripe {
    Position span;
    uint32_t index = 0;   // in its span
    uint32_t shards = 0;  // parity included
    uint32_t first_shard = 0;
    uint64_t shards_before = 0;
  };

  explicit StripeList(uint64_t first_place = 0) : first_place_(first_place) {}

  void add(Position span, uint32_t stripes, uint32_t data_shards, uint32_t parity_shards);
  // Forgets the spans that end at or before `position`.
  void expire(Position position);

  uint64_t begin() const { return first_place_; }
  uint64_t end() const { return first_place_ + stripes_.size(); }
  const Stripe* at(uint64_t place) const;
  uint64_t shards_from(uint64_t place) const;
  // Where the youngest stripes begin that together have at most `shards`.
  uint64_t youngest(uint64_t shards) const;

 private:
  uint64_t first_place_;
  std::deque<Stripe> stripes_;
  uint64_t shards_added_ = 0;
};

// Sends every shard of a stretch of places once, oldest stripes first, with many stripes in flight
// so that a burst of loss takes little from any one.
//
// Think of a table with a column for each stripe, and its shards spread evenly over the rows. Each
// column is read downwards while the sweep goes from `reach / 2` places before it to as many after
// it, or to the stretch's edge. So a stretch of at most `reach / 2` is read row by row. As stripes
// age, their shards come only ever earlier in the sweep, and no shard waits longer than a turn.
class Sweep {
 public:
  // All that a sweep needs to go on.
  struct Cursor {
    uint64_t from = 0;
    uint64_t to = 0;
    uint32_t rows = 0;  // at least the shards of any stripe
    uint32_t reach = 1;
    uint64_t cells_read = 0;
  };

  explicit Sweep(const Cursor& cursor);

  // Empty once all has been sent.
  std::optional<ShardName> next(const StripeList& stripes);
  const Cursor& cursor() const { return cursor_; }

 private:
  struct Cell {
    double due = 0;
    uint32_t row = 0;
    uint64_t column = 0;

    auto operator<=>(const Cell&) const = default;
  };

  void queue(uint32_t row, uint64_t column);
  Cell read_cell();

  Cursor cursor_;
  std::vector<Cell> heap_;  // the next cell of each row
};

}  // namespace weir
