// A starting replica cannot tell that its disk is old or empty. So it asks both peers how far they
// have come, and answers no read until it has come as far as either, by the same way. If the peers
// hold different histories, it cannot know which of them it once served, and waits.
#pragma once

#include <map>

#include "office/cluster/requests.h"
#include "store/office_store.h"

namespace weir::office {

class Gate {
 public:
  Gate(Calls& calls, const OfficeStore& store) : calls_(calls), store_(store) {}

  static Probe::Reply answer_for(const OfficeStore& store);

  // Call it now and then until the gate is open. Other peers than before start it over.
  void probe(const ChainRef& chain, const std::vector<NodeName>& peers);
  // Call it when the store has advanced.
  void advance();

  // Stops waiting for the silent peers, or if there are none, for their positions.
  void force();
  void close();

  bool is_open() const { return open_; }
  std::vector<NodeName> silent_peers() const;
  // Those that hold another history. No override passes them.
  std::vector<NodeName> dissenting_peers() const;

 private:
  struct PeerState {
    std::optional<Probe::Reply> answer;
    bool asking = false;
  };

  bool dissents(const PeerState& peer) const;
  template <class Test>
  std::vector<NodeName> peers_that(Test test) const;

  Calls& calls_;
  const OfficeStore& store_;
  std::optional<std::map<NodeName, PeerState>> peers_;  // empty before the first probe
  bool forced_ = false;
  bool open_ = false;
  Lifetime lifetime_;
};

}  // namespace weir::office
