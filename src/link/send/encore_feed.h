// Goes on sending a range that has been resent (docs/internals/link.md). It does no I/O.
//
// An office or a WAN that is slower than the link drops what it has no room for, and the plant
// cannot know. So *encores* follow the resend, each at half the rate of the last. One of them is
// slow enough, and those before it take no longer together than it does.
#pragma once

#include "link/send/pass.h"

namespace weir {

class EncoreFeed {
 public:
  // Part of the sender's note. Any values are safe to go on from.
  struct Encore {
    Range range;
    Position sent;             // by the pass that is under way
    uint64_t bytes_per_s = 0;  // of that pass
  };

  EncoreFeed(const Store& store, const Plan& plan, std::vector<Encore> encores)
      : store_(store), plan_(plan), encores_(std::move(encores)) {}

  // The range is being resent at about this rate.
  void add(Range range, double bytes_per_s);
  // With each plan. Gives the most bytes a second that the next pass wants.
  double tend(double live_bytes_per_s);
  // An encore that has had no room for `budget.outage` is given up.
  void set_rate(double bytes_per_s, Duration elapsed);

  // As in Pass.
  void earn(Duration elapsed);
  double owed_s() const { return pass_ ? pass_->owed_s() : 0; }
  std::optional<SliceOrder> next(bool may_mix) { return pass_->next(may_mix); }

  std::vector<Encore> encores() const;

 private:
  double least_bytes_per_s() const;

  const Store& store_;
  const Plan& plan_;
  std::vector<Encore> encores_;
  std::optional<Pass> pass_;  // of the first
  double live_bytes_per_s_ = 0;
  double wanted_bytes_per_s_ = 0;
  Duration starved_for_{};
};

}  // namespace weir
