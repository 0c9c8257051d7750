// Sends the sealed spans of a range once, plain, oldest first and at a steady rate: a backlog, a
// rung of the ladder, or one pass of a resend.
//
// Many stripes are in flight, and take turns to send one shard, which puts the shards of each many
// files apart. A span joins whenever the bytes still to go fall below a set amount, so the stripes
// are at all stages at once.
#pragma once

#include <absl/functional/function_ref.h>

#include <deque>

#include "link/format/cut_span.h"
#include "link/plan/credit.h"
#include "link/plan/plan.h"
#include "link/send/sweep.h"
#include "store/store.h"

namespace weir {

class Carousel {
 public:
  // The spans that end in `range`. Passes with different `seed`s put other shards in the same
  // files, so a diode that loses files at regular intervals does not lose the same shards again.
  Carousel(const Store& store, const Plan& plan, Range range, uint64_t seed);

  void extend_to(Position last) { window_.last = last; }
  // Gives up the spans up to `position`, even in mid-flight.
  void skip_to(Position position);
  // Sends the sealed span that ends at `last` now, out of turn, whether or not it is in the window.
  // It keeps no span from beginning in its turn.
  void hurry(Position last);
  Range window() const { return window_; }
  void set_rate(double bytes_per_s) { bytes_per_s_ = bytes_per_s; }
  void earn(Duration elapsed);

  // How far it is behind its rate, in seconds; not positive if it may not send.
  double owed_s() const { return bytes_per_s_ > 0 ? credit_.bytes() / bytes_per_s_ : 0; }
  // Empty if there is nothing to send, which forfeits the credit. Spans that are not `wanted` when
  // their turn comes are passed over.
  std::optional<ShardOrder> next(absl::FunctionRef<bool(const Span&)> wanted = [](const Span&) {
    return true;
  });

  // All up to here has left.
  Position resume_after() const;
  // What has left beyond that. Only a carousel with the same seed can go on from it.
  std::vector<PartlySent> partly_sent() const;
  void go_on_from(std::vector<PartlySent> spans) { inherited_ = std::move(spans); }
  // Whether all has left.
  bool finished() const { return flights_.empty() && !span_after(cursor_); }

 private:
  struct Flight {
    std::shared_ptr<CutSpan> span;
    uint32_t stripe = 0;
    uint32_t next_shard = 0;
    uint32_t shards_left = 0;
    bool in_turn = true;
  };
  struct Flying {
    const CutSpan* span = nullptr;
    uint64_t stripes = 0;
  };

  SpanPtr span_after(Position position) const;
  void admit(SpanPtr span, bool in_turn);
  void land(const Flight& flight);

  const Store& store_;
  const Plan& plan_;
  uint64_t seed_;
  Position cursor_;
  Range window_;
  double bytes_per_s_ = 0;
  Credit credit_;
  std::vector<PartlySent> inherited_;
  std::deque<Flight> flights_;
  std::deque<Flying> flying_;  // in order of admission
  uint64_t bytes_to_go_ = 0;   // of the spans that began in their turn
};

}  // namespace weir
