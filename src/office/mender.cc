#include "office/mender.h"

#include "base/log.h"

namespace weir::office {
namespace {

constexpr Duration kRetryAfter = 1s;

}  // namespace

void Mender::tick(const std::map<NodeName, Holdings>& peers, Duration patience) {
  const Duration now = runtime_.now();
  std::erase_if(needs_, [&](const auto& need) {
    return !peers.contains(need.first) || !store_.lacks(need.second.holdings);
  });
  for (const auto& [peer, holdings] : peers) {
    if (store_.lacks(holdings)) needs_.try_emplace(peer, Need{holdings, now});
  }
  if (exchange_.pulling(store_.source())) return;

  std::vector<NodeName> due;
  for (const auto& [peer, need] : needs_) {
    const auto failed = failed_at_.find(peer);
    if (failed != failed_at_.end() && now - failed->second < kRetryAfter) continue;
    if (now - need.since >= patience) due.push_back(peer);
  }
  if (due.empty()) return;
  const NodeName peer = due[runtime_.random() % due.size()];
  needs_.erase(peer);
  exchange_.pull(store_.source(), peer, std::nullopt,
                 lifetime_.guard([this, peer](const Status& pulled) {
                   if (pulled.ok()) return;
                   failed_at_[peer] = runtime_.now();
                   log::debug("copying {} from {}: {}", store_.source(), peer, message_of(pulled));
                 }));
}

}  // namespace weir::office
