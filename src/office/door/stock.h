// What the replicas' reports say that the office has of a chain. No I/O.
#pragma once

#include "office/door/messages.h"
#include "office/replica/chain_peers.h"
#include "office/replica/peer_progress.h"

namespace weir::office {

// The holders that are up and can be given spans, the one on this node first.
std::vector<NodeName> takers_of(const ChainPeers& chain, const SourceRecord& record);

// Those of them that are replicas. The open ones come first, and of those the ones that lack the
// least of the files that any has.
std::vector<NodeName> ranked_replicas(const ChainPeers& chain, const SourceRecord& record);
// Whether enough open peers lack less than this replica to make a majority without it.
bool lags_behind_a_majority(const PeerProgress& chain);

// Less its keys and its best nodes.
gateway::Stock stock_of(const ChainPeers& chain, const Directory& directory);

// What follows for one span from the replicas' answers so far. One that has not answered counts by
// its last report, since what it had synced is still on its disk.
gateway::Need need_of(const SpanId& span, const std::vector<Holding>& answers,
                      const std::vector<gateway::Stock>& unheard, size_t majority);

// The same for one replica, by its last report, however old.
gateway::Stock stock_on(const NodeName& node, const ChainPeers& chain, const SourceRecord& record);

}  // namespace weir::office
