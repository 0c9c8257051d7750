// An operator's commands about a dead peer, and the peers' addresses that follow from them. They
// must work while the plant has no leader, and are then audited once it has one. On the loop.
#pragma once

#include <set>

#include "plant/peer_addresses.h"
#include "plant/replica/replica.h"
#include "plant/unaudited.h"

namespace weir {

class PeerCommands {
 public:
  // Blocks on the disk. `peer_urls` has each node's, by this one's config.
  PeerCommands(Environment environment, Replica& replica, const std::string& folder,
               std::map<NodeName, std::string> peer_urls);

  // As ReplicatedLog::override_gate. `forbidden` if a peer knows that the actor's token is revoked.
  // False if no peer is heard: the override then takes effect, or lapses, when one is.
  Result<bool> override_gate(const std::string& actor);
  // Tells every node that the dead `node` will come back, empty, with its peer port at `url`.
  // Without a leader the news goes by the nodes' reports.
  void replace(const std::string& actor, const NodeName& node, const std::string& url,
               Callback<Status> done);
  // Whether a peer has just said that it knows of no later change to that token.
  Result<bool> is_vouched_for(const std::string& actor) const;
  // `then` runs once the commands so far would be audited even after a restart.
  void when_noted(Task then) { unaudited_.save(std::move(then)); }

  // Call it twice a second.
  void tick();
  // An override that still waits lapses with its token.
  void token_changed(const std::string& actor) { overriders_.erase(actor); }
  // Takes each value of a register that begins with kPeerPrefix.
  void address_changed(const std::string& name, const std::string& url);
  const PeerAddresses& addresses() const { return addresses_; }

 private:
  void retry_overrides();
  void audit_late();
  void follow_witnesses();
  void act(const Act& act, Callback<Status> done) {
    replica_.submit(encode_entry(act), std::move(done));
  }

  NodeName self_;
  Replica& replica_;
  PeerAddresses addresses_;
  Unaudited unaudited_;
  bool is_auditing_ = false;
  std::set<std::string> overriders_;  // whose overrides await a peer's word
  Lifetime lifetime_;
};

}  // namespace weir
