// Carries the leader's live spans to the other nodes, which would otherwise encode their own.
//
// A follower is in no hurry for them, and a message costs more than the span that it carries. So
// they gather for a moment. Any may be lost.
#pragma once

#include "base/timer.h"
#include "plant/peer_reports.h"
#include "plant/replica/span_maker.h"

namespace weir {

class OfferChannel {
 public:
  using Offer = SpanMaker::Offer;

  OfferChannel(Environment environment, const PeerReports& reports)
      : environment_(environment), reports_(reports) {}

  void listen(std::function<void(Offer)> offered);
  void send(Offer offer);
  // Sends what has gathered, now.
  void flush();

 private:
  Environment environment_;
  const PeerReports& reports_;
  std::vector<Offer> gathered_;
  size_t gathered_bytes_ = 0;
  Timer gathering_{environment_.runtime};
  Lifetime lifetime_;
};

}  // namespace weir
