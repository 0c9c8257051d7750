// Heals outages on a link that is too small for the overlay to turn twice in any window
// (docs/internals/link.md). It takes the room of one copy of the data, or of half a copy.
//
// Each *rung* sends every sealed span once, when the span reaches the rung's age. One shard of each
// rung is XORed into the same packet. Say the rungs are 1, 3 and 8 hours, and an office has missed
// the two hours before noon:
//
//     at 13:00 to 15:00   the second rung brings 10:00 to 12:00
//                         the first brings what is newer, and the third what is older
//
// The office has those others and cancels them. So an outage heals by the first rung that is longer
// than it, and by a later one if a second outage covers that.
#pragma once

#include "link/send/carousel.h"

namespace weir {

class Ladder {
 public:
  using AgeOf = std::function<Duration(const Span&)>;

  // Goes on from an earlier sender's `cursors`, if it has any.
  Ladder(const Store& store, const Plan& plan, const std::vector<Position>& cursors,
         const std::vector<std::vector<PartlySent>>& partly_sent);

  // Takes the sealed spans of the window, oldest first, and how long each has been in it. While the
  // ladder is not `needed`, it passes over the spans that have been due for long.
  void take(const std::vector<SpanPtr>& window, const AgeOf& age_of, bool needed);
  // The rate at which the busiest rung keeps up with the spans that are due, or soon will be.
  double wanted_bytes_per_s() const { return wanted_bytes_per_s_; }
  // For how long a span has been due that has not left.
  Duration lateness() const { return lateness_; }

  // All up to here has left by the rungs that heal the longest outage, or need not.
  Position done_through() const;

  // `keeps_up` says whether the link has lately had room for it.
  void set_pace(LadderForm form, double bytes_per_s, bool keeps_up);
  void earn(Duration elapsed) { credit_.earn(bytes_per_s_, elapsed, plan_.arrears_max()); }
  // How far it is behind its rate, in seconds; not positive if it may not send.
  double owed_s() const { return bytes_per_s_ > 0 ? credit_.bytes() / bytes_per_s_ : 0; }
  // Empty if there is nothing to send, which forfeits the credit.
  PacketOrder next();

  // For each rung, the position up to which all has left.
  std::vector<Position> cursors() const;
  std::vector<std::vector<PartlySent>> partly_sent() const;

 private:
  bool carries(size_t rung, const Span& span) const;

  const Plan& plan_;
  std::vector<Carousel> rungs_;  // as in Plan::rungs
  bool has_begun_;
  bool keeps_up_ = true;
  LadderForm form_ = LadderForm::whole;
  double bytes_per_s_ = 0;
  Credit credit_;
  double wanted_bytes_per_s_ = 0;
  Duration lateness_{};
};

}  // namespace weir
