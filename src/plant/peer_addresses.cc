#include "plant/peer_addresses.h"

#include "base/framing.h"
#include "base/log.h"
#include "base/wire.h"

namespace weir {
namespace {

constexpr Framing<uint16_t> kFraming{"WEIRADDR", 1};

}  // namespace

// Without a readable file, each replacement counts as news.
PeerAddresses::PeerAddresses(Environment environment, std::string path,
                             std::map<NodeName, std::string> configured)
    : environment_(environment),
      path_(std::move(path)),
      configured_(std::move(configured)),
      in_use_(configured_) {
  const std::string bytes = read_file(environment_.fs, path_).value_or("");
  const Result<std::string_view> body = kFraming.unwrap(bytes, path_);
  if (body.ok()) learned_ = wire::decode<decltype(learned_)>(*body).value_or(learned_);
}

void PeerAddresses::replaced(const NodeName& node, Position position, const std::string& url) {
  Learned& learned = learned_[node];
  if (position > learned.position) {
    learned = {position, configured_[node]};
    save();
  }
  if (learned.configured_url != configured_[node]) return;
  in_use_[node] = url;
  environment_.transport.locate(node, url);
}

void PeerAddresses::confirmed(const NodeName& node, const std::string& url) {
  if (url != configured_[node] || url == in_use_[node]) return;
  learned_[node].configured_url.clear();
  save();
  in_use_[node] = url;
  environment_.transport.locate(node, url);
}

void PeerAddresses::save() {
  environment_.runtime.on_lane("checkpoint", [&fs = environment_.fs, path = path_,
                                              bytes = kFraming.wrap(wire::encode(learned_))] {
    const Status saved = publish_file(fs, path, bytes);
    if (!saved.ok()) log::warning("{}", message_of(saved));
  });
}

std::string PeerAddresses::url_of(const NodeName& node) const {
  const auto found = in_use_.find(node);
  return found == in_use_.end() ? "" : found->second;
}

}  // namespace weir
