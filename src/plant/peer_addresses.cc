#include "plant/peer_addresses.h"

namespace weir {

// Without a readable file, each replacement counts as news.
PeerAddresses::PeerAddresses(Environment environment, std::string path,
                             std::map<NodeName, std::string> configured)
    : environment_(environment),
      file_(environment, std::move(path), {"WEIRADDR", 2}),
      configured_(std::move(configured)),
      in_use_(configured_),
      learned_(file_.load()) {}

void PeerAddresses::replaced(const NodeName& node, Position position, const std::string& url) {
  Learned& learned = learned_[node];
  if (position > learned.position) {
    learned = {position, configured_[node]};
    file_.save(learned_);
  }
  if (learned.configured_url != configured_[node]) return;
  in_use_[node] = url;
  environment_.transport.locate(node, url);
}

void PeerAddresses::confirmed(const NodeName& node, const std::string& url) {
  if (url != configured_[node] || url == in_use_[node]) return;
  learned_[node].configured_url.clear();
  file_.save(learned_);
  in_use_[node] = url;
  environment_.transport.locate(node, url);
}

std::string PeerAddresses::url_of(const NodeName& node) const {
  const auto found = in_use_.find(node);
  return found == in_use_.end() ? "" : found->second;
}

}  // namespace weir
