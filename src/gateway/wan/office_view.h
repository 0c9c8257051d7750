// What a gateway knows of one office: its keys, its stock of each chain that the gateway has, and
// the node that each chain goes to. It asks only the nodes that are in use, and tries the others
// when a chain needs another. Lives on the loop.
#pragma once

#include <set>

#include "base/environment.h"
#include "gateway/wan/messages.h"

namespace weir::gateway {

class OfficeView {
 public:
  // The keys are kept at `keys_path`, so that files are taken after a restart while the office is
  // down. This reads them, so call it before the loop runs.
  OfficeView(Environment environment, Line& line, std::string keys_path);

  void start() { tick(); }

  // An office loses a source only by a restore. Its keys then stay here, and for that chain the
  // office counts as away, so that the cache keeps what comes until it is enrolled again.
  // A key that it has lost, and never revoked or retired, stays too, until that source gets
  // another.
  const Keyring& keys() const { return keys_; }
  const Keyring& forgotten_keys() const { return forgotten_keys_; }
  const std::set<std::string>& forgotten_sources() const { return forgotten_; }
  bool knows_keys() const { return has_been_reached_ || !keys_.empty(); }
  uint64_t keys_digest() const { return keys_digest_; }
  // Null if the office has not enrolled it. From now on it is kept current. While no node answers,
  // it is the last one, with a refusal.
  const Stock* stock(const std::string& source);
  // Empty while no node answers.
  std::optional<size_t> node_of(const std::string& source) const;
  // The nodes that may be offered its sealed spans, the best first. None while no node answers.
  std::vector<size_t> takers_of(const std::string& source) const;
  // The shortest of late.
  Duration round_trip() const { return round_trip_.value_or(0s); }
  // It goes with the next look.
  void note(const std::string& source, Progress progress);
  // A node that answers may still fail to take or give sealed spans, as when its disk is full.
  void note_transfer(const std::string& source, size_t node, bool has_failed);

  // Why the last look at that node failed.
  const Status& fault_of(size_t node) const { return nodes_[node].fault; }
  bool is_reached() const;
  // Zero while it is reached.
  Duration unreached_for() const;

 private:
  struct Node {
    bool is_up = false;
    bool is_looking = false;
    Duration look_at = Duration::min();
    Status fault;
  };
  struct Route {
    Stock stock;
    std::optional<size_t> node;
    std::optional<size_t> trying;  // the node that it would rather go to
    std::map<size_t, Duration> shunned_until;
    std::optional<Progress> progress;
    std::optional<Duration> failing_since;      // its transfers with `node`
    std::map<size_t, Duration> hampered_until;  // for such failures
  };

  void tick();
  std::optional<size_t> better_node(const std::string& source, const Route& route) const;
  void look(size_t node, Look look);
  void looked(size_t node, Result<Look::Reply> reply);
  void consider(Route& route, size_t node, Stock stock);
  void adopt(Keyring keys, const std::vector<KeyId>& ended);
  Keyring keys_missing_from(const Keyring& listed, const std::vector<KeyId>& ended) const;

  Environment environment_;
  Line& line_;
  std::string keys_path_;
  Keyring keys_;
  std::set<std::string> forgotten_;
  Keyring forgotten_keys_;         // of sources that the office still has
  std::vector<KeyId> ended_keys_;  // all that the office has ever called revoked or retired, sorted
  uint64_t keys_digest_;
  std::vector<Node> nodes_;
  std::map<std::string, Route> routes_;
  Duration reached_at_;
  std::optional<Duration> round_trip_;
  Duration round_trip_at_{};
  bool has_been_reached_ = false;
};

}  // namespace weir::gateway
