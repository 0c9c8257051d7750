// Sends the tail: the sealed spans that have left the window, and that several outages in a row may
// have taken all the same (docs/internals/link.md). It does no I/O.
//
// Each pass goes on through the window. So it also brings all to an office that has no room to
// solve mixes in, and can store spans only in their order.
#pragma once

#include "link/plan/shares.h"
#include "link/send/pass.h"

namespace weir {

class TailFeed {
 public:
  // Part of the sender's note. Any values are safe to go on from.
  struct Cursor {
    Position after;  // all up to here has left the tail
    Position sent;   // by the pass that is under way
  };

  TailFeed(const Store& store, const Plan& plan, Cursor cursor)
      : store_(store),
        after_(cursor.after),
        pass_(store, plan, {cursor.sent, store.sealed().position}, Pass::Slices::small) {}

  // The tail now ends where the window begins, and has no span that ended before `oldest`.
  void move(Duration oldest, Position window_after);
  const TailDemand& demand() const { return demand_; }

  // As in Pass.
  void set_rate(double bytes_per_s) { pass_.set_rate(bytes_per_s); }
  void earn(Duration elapsed) { pass_.earn(elapsed); }
  double owed_s() const { return pass_.owed_s(); }
  std::optional<SliceOrder> next(bool may_mix);

  Cursor cursor() const { return {after_, pass_.sent()}; }

 private:
  const Store& store_;
  Position after_;
  TailDemand demand_;
  Pass pass_;
};

}  // namespace weir
