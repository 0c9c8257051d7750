// Whether a replica has all that its peers have received and do not show: the spans behind a gap,
// and their pools. Reads need none of that, but the plant may be gone, and it is then the last
// copy.
//
// The stores first copy what they can, by positions. An audit (lineage/pool_copier.h) then compares
// all that a peer has by its hashes. A peer that is silent has not been compared, and neither has
// one whose spans find no room here. Moves, the state `gated` and the removal of old copies all go
// by this.
#pragma once

#include "office/lineage/pool_copier.h"
#include "office/replica/peer_progress.h"
#include "office/replica/peer_repair.h"

namespace weir::office {

class CopyWatch {
 public:
  // The references are the replica's own members.
  struct Parts {
    const SourceRecord& record;
    const PeerProgress& peers;
    const OfficeStore& store;
    PeerRepair& repair;
    const PoolCopier& copier;
  };
  struct Facts {
    Duration now{};
    ChainState state{};
    bool has_caught_up = false;
    // Whether the store pulls from that peer at all.
    std::function<bool(const NodeName&)> pulls_from;
  };

  explicit CopyWatch(Parts parts)
      : record_(parts.record),
        peers_(parts.peers),
        store_(parts.store),
        repair_(parts.repair),
        copier_(parts.copier) {}

  // The nodes that offer an old copy of the chain (old_copies.h).
  void hear_of_old_copies(std::vector<NodeName> nodes) { old_copies_ = std::move(nodes); }
  void tick(const Facts& facts);
  // The disk may be old after all.
  void start_over();

  PoolCopier::Sources sources() const;
  bool lacks_copies() const;
  // The same, but only of the peers that it can hear.
  bool is_copying() const;
  void add_to(ReplicaReport& report, std::vector<Alarm>& alarms) const;

 private:
  struct Peer {
    bool is_heard = false;
    bool has_all = false;       // this replica has all that the peer had at some time
    bool is_excused = false;    // it is silent, and cannot have more of the chain's own history
    bool is_ahead = false;      // it is silent, and its last report had more
    bool awaits_level = false;  // before the next audit
    uint64_t audit = 0;         // under way, or 0
    Holdings audited;           // when the last audit began
    Duration audited_at{};
    bool is_holder = false;  // or else it has an old copy
    std::optional<Duration> lacked_since;

    bool is_lacked() const { return (!has_all || is_ahead) && !is_excused; }
  };

  const ReplicaReport* report_of(const NodeName& name) const;
  bool is_old_copy(const NodeName& name) const;
  void doubt(const NodeName& name, Peer& peer);
  void note_silence(const NodeName& name, Peer& peer, const Facts& facts);
  void note_report(const NodeName& name, Peer& peer, const ReplicaReport& report,
                   const Facts& facts);
  std::optional<Alarm> alarm_about(const NodeName& name, const Peer& peer) const;

  const SourceRecord& record_;
  const PeerProgress& peers_;
  const OfficeStore& store_;
  PeerRepair& repair_;
  const PoolCopier& copier_;
  std::map<NodeName, Peer> known_;
  std::vector<NodeName> old_copies_;
  uint64_t audits_ = 0;
  std::optional<Duration> now_;  // of the last tick
  Duration gated_at_{};
};

}  // namespace weir::office
