// Whether a replica is its chain's third copy: behind in a catch-up, while its peers make a
// majority without it. Its copying then takes only what the ports have to spare, for as long as its
// node is needed for other chains, or its peers are still catching up.
#pragma once

#include "office/cluster/chain_report.h"
#include "office/replica/peer_progress.h"

namespace weir::office {

class ThirdCopy {
 public:
  explicit ThirdCopy(const PeerProgress& peers) : peers_(peers) {}

  // `own` is what this replica knows of its chain. A busy node has another chain catching up.
  // `is_passed_over` is as Supply::feeds_others.
  void tick(Duration now, const ChainReport& own, bool is_passed_over, bool node_is_busy);

  bool is_this() const { return since_.has_value(); }
  // Whether any of the chain's replicas is.
  bool exists() const { return exists_; }
  bool gives_way() const { return gives_way_; }

 private:
  const PeerProgress& peers_;
  std::optional<Duration> since_;
  bool exists_ = false;
  bool gives_way_ = false;
};

}  // namespace weir::office
