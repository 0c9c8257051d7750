// A starting replica cannot tell that its disk is old or empty. So it asks both peers how far they
// have come, and answers no read until it has come as far as either.
#pragma once

#include <map>

#include "office/requests.h"

namespace weir::office {

class Gate {
 public:
  explicit Gate(Calls& calls) : calls_(calls) {}

  // Call it now and then until the gate is open. Other peers than before start it over.
  void probe(const ChainRef& chain, const std::vector<NodeName>& peers);
  // With the position on this replica's disk.
  void advance(Position own);

  // Stops waiting for the silent peers, or if there are none, for their position.
  void force();
  void close();

  bool is_open() const { return open_; }
  std::vector<NodeName> silent_peers() const;
  Position floor() const;

 private:
  struct PeerState {
    std::optional<Position> position;
    bool asking = false;
  };

  Calls& calls_;
  std::optional<std::map<NodeName, PeerState>> peers_;  // empty before the first probe
  bool forced_ = false;
  bool open_ = false;
  Lifetime lifetime_;
};

}  // namespace weir::office
