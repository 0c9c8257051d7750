// Sends the sealed spans of a window at a steady rate, oldest first, over and over or just once.
//
// Many stripes are in flight, and take turns to send one shard, which puts the shards of each many
// files apart. A span joins whenever the bytes still to go fall below half a spread's worth. So
// the stripes are at all stages at once, and each shard comes round exactly one turn later.
#pragma once

#include <deque>

#include "link/format/cut_span.h"
#include "link/plan/credit.h"
#include "link/plan/plan.h"
#include "link/send/cursors.h"
#include "store/store.h"

namespace weir {

class Carousel {
 public:
  // Endless, with the turn of `round`. Goes on from `cursor`, in mid-flight.
  Carousel(const Store& store, const Plan& plan, const Round& round, const CarouselCursor& cursor);
  // One pass over the spans that end in `range`.
  Carousel(const Store& store, const Plan& plan, Range range);

  // The spans that end in `window`. Those that it has left behind are abandoned in mid-flight.
  void set_window(Range window);
  // Sends the sealed span that ends at `last` now, out of turn, whether or not it is in the window.
  void hurry(Position last);
  Range window() const { return window_; }
  void set_rate(double bytes_per_s) { bytes_per_s_ = bytes_per_s; }
  void earn(Duration elapsed);

  // How far it is behind its rate, in seconds; not positive if it may not send.
  double owed_s() const { return bytes_per_s_ > 0 ? credit_.bytes() / bytes_per_s_ : 0; }
  // Empty if there is nothing to send, which forfeits the credit.
  std::optional<ShardOrder> next();

  CarouselCursor cursor() const;
  // Of one pass: all up to here has left.
  Position resume_after() const;
  // Of one pass: whether all has left.
  bool finished() const { return flights_.empty() && !span_after(cursor_); }

 private:
  struct Flight {
    std::shared_ptr<CutSpan> span;
    uint32_t stripe = 0;
    uint32_t next_shard = 0;
    uint32_t shards_left = 0;
  };
  struct Flying {
    const CutSpan* span = nullptr;
    uint64_t stripes = 0;
  };

  SpanPtr span_after(Position position) const;
  bool admit_in_turn();
  void admit(SpanPtr span, uint32_t shards_sent = 0);
  void land(const Flight& flight);

  const Store& store_;
  const Plan& plan_;
  bool endless_ = false;
  Duration spread_;
  Position cursor_;
  std::optional<Position> hurried_;  // the newest span that needs no flight out of turn
  Range window_;
  double bytes_per_s_ = 0;
  Credit credit_;
  std::deque<Flight> flights_;
  std::deque<Flying> flying_;  // in order of admission
  uint64_t bytes_to_go_ = 0;
};

}  // namespace weir
