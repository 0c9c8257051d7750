#include "gateway/wan/office_view.h"

#include <algorithm>

#include "base/log.h"
#include "gateway/cache/saved_record.h"

namespace weir::gateway {
namespace {

constexpr std::string_view kMagic = "WEIRGKEY";
constexpr std::string_view kEndedMagic = "WEIRGEND";
constexpr const char* kEndedSuffix = "-ended";
constexpr Duration kTickEvery = 100ms;
constexpr Duration kLookEvery = 250ms;
constexpr Duration kLookTimeout = 3s;
constexpr Duration kRetryAfter = 1s;
constexpr Duration kShunnedFor = 3s;
// A break of the WAN fails a look within this time.
constexpr Duration kTransfersFailFor = kLookTimeout + 1s;
constexpr Duration kHamperedFor = 2min;
// A route may change for a longer one.
constexpr Duration kRoundTripStandsFor = 30s;

int rank_of(const Stock& stock) { return !stock.refusal.empty() ? 0 : stock.is_hampered ? 1 : 2; }
constexpr int kSound = 2;

}  // namespace

OfficeView::OfficeView(Environment environment, Line& line, std::string keys_path)
    : environment_(environment),
      line_(line),
      keys_path_(std::move(keys_path)),
      keys_(load_record<Keyring>(environment.fs, keys_path_, kMagic)),
      ended_keys_(
          load_record<std::vector<KeyId>>(environment.fs, keys_path_ + kEndedSuffix, kEndedMagic)),
      keys_digest_(digest_of(keys_)),
      nodes_(line.nodes().size()),
      reached_at_(environment.runtime.now()) {}

const Stock* OfficeView::stock(const std::string& source) {
  if (const auto route = routes_.find(source); route != routes_.end()) return &route->second.stock;
  const auto keys = keys_.find(source);
  if (keys == keys_.end()) return nullptr;
  return &(routes_[source].stock = {keys->second, "no node of the office has answered yet"});
}

std::optional<size_t> OfficeView::node_of(const std::string& source) const {
  const auto route = routes_.find(source);
  return route == routes_.end() ? std::nullopt : route->second.node;
}

std::vector<size_t> OfficeView::takers_of(const std::string& source) const {
  const std::optional<size_t> in_use = node_of(source);
  if (!in_use) return {};
  const std::vector<std::string>& urls = line_.nodes();
  std::vector<size_t> nodes;
  for (const std::string& url : routes_.at(source).stock.best_nodes) {
    const size_t node = std::ranges::find(urls, url) - urls.begin();
    if (node < urls.size()) nodes.push_back(node);
  }
  if (std::ranges::count(nodes, *in_use) == 0) nodes.push_back(*in_use);
  return nodes;
}

void OfficeView::note(const std::string& source, Progress progress) {
  if (stock(source) != nullptr) routes_.at(source).progress = std::move(progress);
}

void OfficeView::note_transfer(const std::string& source, size_t node, bool has_failed) {
  const std::optional<size_t> in_use = node_of(source);
  if (!in_use) return;
  Route& route = routes_.at(source);
  const Duration now = environment_.runtime.now();
  if (node != *in_use) {
    // Another node takes what this one does not, so the WAN is not at fault.
    if (!has_failed && route.failing_since) route.hampered_until[*in_use] = now + kHamperedFor;
  } else if (!has_failed) {
    route.failing_since.reset();
    route.hampered_until.erase(node);
  } else if (!route.failing_since) {
    route.failing_since = now;
  } else if (now - *route.failing_since >= kTransfersFailFor) {
    route.hampered_until[node] = now + kHamperedFor;
  }
}

bool OfficeView::is_reached() const { return std::ranges::any_of(nodes_, &Node::is_up); }

Duration OfficeView::unreached_for() const {
  return is_reached() ? 0s : environment_.runtime.now() - reached_at_;
}

// Chains begin at different places in the list, so that gateways spread over the nodes.
std::optional<size_t> OfficeView::better_node(const std::string& source, const Route& route) const {
  const auto is_best = [&](size_t node) {
    return std::ranges::count(route.stock.best_nodes, line_.nodes()[node]) > 0;
  };
  const bool is_sound = route.node && rank_of(route.stock) == kSound;
  if (is_sound && is_best(*route.node)) return std::nullopt;
  const Duration now = environment_.runtime.now();
  const auto merit = [&](size_t node) {
    const Node& state = nodes_[node];
    // Of those that have failed, each gets its turn.
    return std::tuple(state.fault.ok(), state.fault.ok() ? 0s : now - state.look_at, is_best(node));
  };
  std::optional<size_t> found;
  for (size_t step = 0; step < nodes_.size(); ++step) {
    const size_t node = (checksum(source) % nodes_.size() + step) % nodes_.size();
    const auto shunned = route.shunned_until.find(node);
    if (node == route.node || (shunned != route.shunned_until.end() && now < shunned->second) ||
        (is_sound && !is_best(node))) {
      continue;
    }
    if (!found || merit(node) > merit(*found)) found = node;
  }
  return found;
}

void OfficeView::tick() {
  environment_.runtime.after(kTickEvery, [this] { tick(); });
  const Duration now = environment_.runtime.now();
  const auto is_due = [&](size_t node) {
    return !nodes_[node].is_looking && now >= nodes_[node].look_at;
  };
  std::map<size_t, Look> looks;
  for (auto& [source, route] : routes_) {
    route.trying = better_node(source, route);
    if (route.trying) looks[*route.trying].sources.push_back(source);
    if (!route.node) continue;
    looks[*route.node].sources.push_back(source);
    if (route.progress && is_due(*route.node)) {
      looks[*route.node].progress[source] = *std::exchange(route.progress, std::nullopt);
    }
  }
  for (size_t node = 0; node < nodes_.size(); ++node) {
    // Asking one at a time would take long if most are silent. And the keys must stay current.
    if (!is_reached() || (looks.empty() && nodes_[node].is_up)) looks.try_emplace(node);
  }
  const bool uses_one_that_is_up =
      std::ranges::any_of(looks, [&](const auto& look) { return nodes_[look.first].is_up; });
  for (size_t node = 0; node < nodes_.size(); ++node) {
    if (!looks.contains(node) && uses_one_that_is_up) nodes_[node].is_up = false;
    if ((looks.contains(node) || nodes_[node].is_up) && is_due(node)) {
      look(node, std::move(looks[node]));
    }
  }
}

void OfficeView::look(size_t node, Look look) {
  const Duration began = environment_.runtime.now();
  nodes_[node].is_looking = true;
  nodes_[node].look_at = began + kLookEvery;
  look.keys_digest = keys_digest_;
  line_.ask(node, look, kLookTimeout, [this, node, began](Result<Look::Reply> reply) {
    const Duration now = environment_.runtime.now();
    const bool is_stale = !round_trip_ || now - round_trip_at_ > kRoundTripStandsFor;
    if (reply.ok() && (is_stale || now - began <= round_trip())) {
      round_trip_ = now - began;
      round_trip_at_ = now;
    }
    looked(node, std::move(reply));
  });
}

void OfficeView::looked(size_t node, Result<Look::Reply> reply) {
  Node& state = nodes_[node];
  state.is_looking = false;
  state.is_up = reply.ok();
  if (std::exchange(state.fault, reply.status()).ok() && !reply.ok()) {
    log::info("cannot use {}: {}", line_.nodes()[node], message_of(state.fault));
  }
  if (!reply.ok()) {
    state.look_at = environment_.runtime.now() + kRetryAfter;
    for (auto& [source, route] : routes_) {
      if (route.node == node) route.node.reset();
      if (!route.node) route.stock.refusal = message_of(state.fault);
    }
    return line_.abandon(node, unavailable("{}", message_of(state.fault)));
  }
  reached_at_ = environment_.runtime.now();
  has_been_reached_ = true;
  if (reply->keys) adopt(*std::move(reply->keys), reply->ended_keys);
  for (auto& [source, stock] : reply->stocks) {
    const auto route = routes_.find(source);
    if (route == routes_.end()) continue;
    stock.keys = keys_.at(source);
    if (forgotten_keys_.contains(source))
      stock.keys.resize(stock.keys.size() - forgotten_keys_.at(source).size());
    consider(route->second, node, std::move(stock));
  }
}

void OfficeView::consider(Route& route, size_t node, Stock stock) {
  stock.is_hampered |= route.hampered_until.contains(node) &&
                       environment_.runtime.now() < route.hampered_until.at(node);
  const bool is_better =
      rank_of(stock) > rank_of(route.stock) || (rank_of(stock) == kSound && route.trying == node);
  if (route.node && route.node != node && !is_better) {
    route.shunned_until[node] = environment_.runtime.now() + kShunnedFor;
    return;
  }
  if (std::exchange(route.node, node) != node) route.failing_since.reset();
  if (stock.refusal.empty()) {
    route.stock = std::move(stock);
  } else {
    route.stock.refusal = std::move(stock.refusal);  // such a node cannot tell what the office has
  }
}

Keyring OfficeView::keys_missing_from(const Keyring& listed,
                                      const std::vector<KeyId>& ended) const {
  Keyring missing;
  for (const auto& [source, known] : keys_) {
    const auto now = listed.find(source);
    if (now == listed.end()) continue;
    // Whoever adds another key has passed over the forgotten ones, which may have been stolen.
    // But one that had ended has only come back with the backup.
    const auto is_new = [&](const PublicKey& key) {
      return std::ranges::count(known, key) == 0 &&
             !std::ranges::binary_search(ended_keys_, key.id());
    };
    if (std::ranges::any_of(now->second, is_new)) continue;
    for (const PublicKey& key : known) {
      if (std::ranges::count(now->second, key) == 0 && std::ranges::count(ended, key.id()) == 0)
        missing[source].push_back(key);
    }
  }
  return missing;
}

void OfficeView::adopt(Keyring keys, const std::vector<KeyId>& ended) {
  keys_digest_ = digest_of(keys);
  forgotten_keys_ = keys_missing_from(keys, ended);
  std::set<KeyId> all(ended_keys_.begin(), ended_keys_.end());
  all.insert(ended.begin(), ended.end());
  ended_keys_.assign(all.begin(), all.end());
  for (const auto& [source, missing] : forgotten_keys_)
    std::ranges::copy(missing, std::back_inserter(keys.at(source)));
  forgotten_.clear();
  for (const auto& [source, known] : keys_) {
    if (!keys.try_emplace(source, known).second) continue;
    forgotten_.insert(source);
    if (routes_.contains(source)) routes_[source] = {{known, "the source is no longer enrolled"}};
  }
  keys_ = std::move(keys);
  environment_.runtime.offload(
      "office-keys",
      [&fs = environment_.fs, path = keys_path_, keys = keys_, ended = ended_keys_]() -> Status {
        WEIR_TRY(fs.make_folder(folder_of(path)));
        if (!ended.empty()) WEIR_TRY(save_record(fs, path + kEndedSuffix, kEndedMagic, ended));
        return save_record(fs, path, kMagic, keys);
      },
      [this](const Status& saved) {
        if (!saved.ok()) keys_digest_ = 0;  // so they come again
      });
}

}  // namespace weir::gateway
