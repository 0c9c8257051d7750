// A starting replica cannot tell that its disk is old or empty. So it asks both peers how far they
// have come, and answers no read until it has come as far as either, by the same way. If the peers
// hold different histories, it cannot know which of them it once served. It then waits, unless the
// one that differs from it has been open, and has shown only what both have, or the one that agrees
// with it has served a read beyond the parting.
//
// A replica that has stood still for a while, as on a full disk, need only reach what an open peer
// may have shown (gate_model_test.cc).
//
// If one peer is silent, the witnesses speak in its place (witness.h).
#pragma once

#include <map>

#include "office/cluster/requests.h"
#include "office/replica/testimony.h"
#include "store/office_store.h"

namespace weir::office {

class Gate {
 public:
  Gate(Runtime& runtime, Calls& calls, const OfficeStore& store)
      : runtime_(runtime), calls_(calls), store_(store), testimony_(runtime, calls, store) {}

  static Probe::Reply answer_for(const OfficeStore& store);

  // Call it now and then until the gate is open. Other peers than before start it over.
  void probe(const ChainRef& chain, const std::vector<NodeName>& peers);
  // Call it after `probe`, on a node that is one of three replicas. `members` is Attester::members.
  void ask_witnesses(const ChainRef& chain, const std::vector<NodeName>& members,
                     const NodeName& self);
  // Call it when the store has advanced.
  void advance();

  // Stops waiting for the silent peers, or if there are none, for their positions.
  void force();
  void close();

  bool is_open() const { return opened_at_.has_value(); }
  // Earlier reads may have shown that much.
  const std::optional<Landmark>& opened_at() const { return opened_at_; }
  // Once it has opened: the latest time that a peer was complete through, which only that peer may
  // have saved. A ruling changes the placement's version, and may have lowered it. In a fork, a
  // peer that is behind may be on the other history, which nothing in its answer need show.
  std::optional<int64_t> take_through_ns(uint64_t placement_version, bool is_forked);
  Duration still_for() const { return runtime_.now() - moved_at_; }
  std::vector<NodeName> peers_ahead() const;
  std::vector<NodeName> silent_peers() const;
  std::vector<NodeName> silent_witnesses() const { return testimony_.silent_witnesses(); }
  // Those that hold another history. No override passes them.
  std::vector<NodeName> dissenting_peers() const;

 private:
  struct PeerState {
    std::optional<Probe::Reply> answer;
    uint64_t placement_version = 0;  // of that answer
    bool asking = false;
    bool has_failed = false;         // to answer a probe
    std::optional<Landmark> shared;  // the last `shown` of the peer that this store has too
  };

  void open();
  bool dissents(const PeerState& peer) const;
  bool is_outranked(const PeerState& peer) const;
  bool is_overtaken(const PeerState& peer) const;
  bool has_all_shown_by(const PeerState& peer) const;
  void take_answer(PeerState& peer, Probe::Reply reply, uint64_t placement_version);
  void look_up_shown(PeerState& peer);
  template <class Test>
  std::vector<NodeName> peers_that(Test test) const;

  Runtime& runtime_;
  Calls& calls_;
  const OfficeStore& store_;
  std::optional<std::map<NodeName, PeerState>> peers_;  // empty before the first probe
  Testimony testimony_;
  bool forced_ = false;
  Position position_;  // of the store, since `moved_at_`
  Duration moved_at_{};
  std::optional<Landmark> opened_at_;
  Lifetime lifetime_;
};

}  // namespace weir::office
