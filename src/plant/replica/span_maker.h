// Turns closed ticks into live spans off the loop, and appends those to the store in order.
//
// The leader encodes and proofreads them (span/copy_check.h). Any other node takes the leader's
// span if that comes soon and holds exactly this node's own rows, and otherwise encodes too: so it
// depends on no peer.
#pragma once

#include <map>

#include "base/timer.h"
#include "plant/log/state_machine.h"
#include "span/copy_check.h"
#include "store/plant_store.h"

namespace weir {

class SpanMaker {
 public:
  // The largest usual tick takes the leader about 30 ms, and it may hold the span back for 250.
  static constexpr Duration kOfferPatience = 500ms;

  struct Options {
    size_t lanes = 1;
    bool has_peers = false;  // without them, the office does the proofreading
  };

  // A span as its maker sends it to the other nodes.
  struct Offer {
    Rewrites rewrites;
    SharedBytes span;
  };

  struct Listener {
    std::function<void(const Span&, Offer)> appended;
    std::function<void()> progressed;
    // A span was wrong: an offered one by this node's rows, or its own by the proofreading.
    std::function<void(const Status&)> disagreed;
  };

  SpanMaker(Runtime& runtime, PlantStore& store, Options options, Listener listener);

  void add(ClosedTick tick);
  // A peer's span, which is not trusted. It may come before its tick, or too late.
  void offer(Offer offer);
  // Encodes every tick at once, until the next offer.
  void expect_no_offers();
  // Drops the ticks that are not in the store yet, which a peer's spans are about to replace.
  void abandon();

  // Runs `task` once the store has applied `position`; at once if it has. Waits for no offer.
  void when_stored(Position position, Task task);
  // For when the store has advanced by other means.
  void release_waiters();

  uint64_t waiting_bytes() const { return waiting_bytes_; }
  uint64_t open_seal_bytes() const { return open_seal_bytes_; }
  uint64_t last_seal_bytes() const { return last_seal_bytes_; }
  Position last_seal() const { return last_seal_; }
  uint64_t copied_spans() const { return copied_spans_; }
  // Once this is set, nothing more is appended.
  const Status& failure() const { return failure_; }

 private:
  struct Awaiting {
    ClosedTick tick;
    Duration since{};
  };
  struct Encoded {
    SpanPtr span;
    Rewrites rewrites;
  };
  struct Made;

  static Result<Encoded> encode(const ClosedTick& tick, bool proofreads);
  static Made make(const ClosedTick& tick, Encoded offered, bool proofreads);
  void begin_all_that_can();
  Encoded take_offer(Position last);
  void begin(ClosedTick tick, Encoded offered);
  void finish(Position last, uint64_t held_bytes, Made made);

  Runtime& runtime_;
  PlantStore& store_;
  Options options_;
  Listener listener_;
  std::map<Position, Awaiting> awaiting_;    // an offer; all of these maps are by last position
  std::map<Position, Encoded> offers_;       // that await their ticks
  std::map<Position, Encoded> in_progress_;  // with no span until made
  std::multimap<Position, Task> waiters_;
  std::optional<Position> last_offer_;  // unless none is expected
  Timer patience_{runtime_};
  Position last_begun_;
  uint64_t offer_bytes_ = 0;
  uint64_t ticks_begun_ = 0;
  uint64_t waiting_bytes_ = 0;
  uint64_t open_seal_bytes_ = 0;
  uint64_t last_seal_bytes_ = 0;
  uint64_t copied_spans_ = 0;
  Position last_seal_;
  Status failure_;
  Lifetime lifetime_;
};

}  // namespace weir
