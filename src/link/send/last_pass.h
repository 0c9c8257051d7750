// Sends each sealed span once more, plain, when it is older than any outage within the budget, and
// then lets it leave the window (docs/internals/link.md).
//
// It runs where the link is too small for the overlay to turn twice in any window. It needs room
// for only one copy of the data, and keeps the window from growing. An outage then heals as late
// as `budget.outage` after its end.
#pragma once

#include "link/send/carousel.h"

namespace weir {

class LastPass {
 public:
  LastPass(const Store& store, const Plan& plan) : store_(store), plan_(plan) {}

  // Takes the sealed spans of the window, oldest first, and how long each has been in it. A pass
  // begins only if it is `needed`, and then goes on until no span is due.
  void take(const std::vector<SpanPtr>& window, const std::function<Duration(const Span&)>& age_of,
            bool needed);

  // The rate that keeps up with the spans that are due, or soon will be.
  double wanted_bytes_per_s() const { return wanted_bytes_per_s_; }
  // The spans up to here have had their last pass.
  Position sent() const { return sent_; }
  // Null while no span is due.
  Carousel* carousel() { return carousel_ ? &*carousel_ : nullptr; }

 private:
  const Store& store_;
  const Plan& plan_;
  std::optional<Carousel> carousel_;
  double wanted_bytes_per_s_ = 0;
  Position ordered_;
  Position sent_;
};

}  // namespace weir
