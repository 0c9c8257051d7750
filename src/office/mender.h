// Decides when a replica fills its holes from a peer.
#pragma once

#include <map>

#include "store/exchange.h"

namespace weir::office {

class Mender {
 public:
  Mender(Runtime& runtime, SpanExchange& exchange, const Store& store)
      : runtime_(runtime), exchange_(exchange), store_(store) {}

  // Replicas get the same files at nearly the same time, so one that is a little behind is not in
  // need. Pulls from a peer whose holdings of `patience` ago the store still lacks.
  void tick(const std::map<NodeName, Holdings>& peers, Duration patience);

 private:
  struct Need {
    Holdings holdings;
    Duration since{};
  };

  Runtime& runtime_;
  SpanExchange& exchange_;
  const Store& store_;
  std::map<NodeName, Need> needs_;
  std::map<NodeName, Duration> failed_at_;
  Lifetime lifetime_;
};

}  // namespace weir::office
