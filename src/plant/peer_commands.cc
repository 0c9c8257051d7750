#include "plant/peer_commands.h"

#include "base/log.h"
#include "plant/possible_loss.h"

namespace weir {

PeerCommands::PeerCommands(Environment environment, Replica& replica, const std::string& folder,
                           std::map<NodeName, std::string> peer_urls)
    : self_(environment.transport.self()),
      replica_(replica),
      addresses_(environment, folder + "/addresses", std::move(peer_urls)),
      unaudited_(environment, folder + "/unaudited") {}

void PeerCommands::tick() {
  retry_overrides();
  audit_late();
  follow_witnesses();
}

void PeerCommands::address_changed(const std::string& name, const std::string& url) {
  addresses_.replaced(name.substr(kPeerPrefix.size()), replica_.registers().set_at(name), url);
}

// A revocation is on two nodes, so on this one or on any peer.
Result<bool> PeerCommands::is_vouched_for(const std::string& actor) const {
  const PeerReports& reports = replica_.reports();
  const std::string token = std::string(kTokenPrefix) + actor;
  bool vouched_for = reports.peers().empty();
  for (const NodeName& peer : reports.peers()) {
    const NodeReport* report = reports.fresh(peer);
    if (report == nullptr) continue;
    if (report->registers.set_at(token) > replica_.registers().set_at(token)) {
      return forbidden("{} knows that the token '{}' has been revoked or replaced", peer, actor);
    }
    vouched_for = vouched_for || reports.current(peer) != nullptr;
  }
  return vouched_for;
}

// An override can do nothing until a peer is heard, and so loses no time by waiting for its word.
Result<bool> PeerCommands::override_gate(const std::string& actor) {
  WEIR_TRY(replica_.log().check_override());
  WEIR_ASSIGN(const bool vouched_for, is_vouched_for(actor));
  if (!vouched_for) {
    overriders_.insert(actor);
    return false;
  }
  const std::vector<NodeName> silent = replica_.log().status().waiting_for;
  WEIR_TRY(replica_.log().override_gate());
  unaudited_.add({actor, "override", silent.empty() ? "a peer" : silent.front()}, [] {});
  overriders_.clear();
  return true;
}

void PeerCommands::retry_overrides() {
  for (const std::string& actor : std::exchange(overriders_, {})) {
    const Result<bool> done = override_gate(actor);
    if (done.value_or(false)) return;
    if (!done.ok()) log::warning("an override has lapsed: {}", message_of(done.status()));
  }
}

void PeerCommands::replace(const std::string& actor, const NodeName& node, const std::string& url,
                           Callback<Status> done) {
  if (node != self_ && std::ranges::count(replica_.reports().peers(), node) == 0) {
    return done(not_found("this plant has no node of that name"));
  }
  if (node == self_) {
    return done(refused("{} is running here; give the command to another node", node));
  }
  if (const Status gone = replica_.reports().check_only_at(node, url); !gone.ok())
    return done(gone);
  const Result<bool> vouched_for = is_vouched_for(actor);
  if (!vouched_for.ok()) return done(vouched_for.status());
  if (!*vouched_for) {
    return done(unavailable("this node cannot tell whether your token has been revoked"));
  }
  const Note address{std::string(kPeerPrefix) + node, url};
  const Act replacement{actor, "replace", fmt::format("{} is now at {}", node, url), std::nullopt,
                        address};
  if (!replica_.log().status().is_in_step()) {
    replica_.presume(address);
    return unaudited_.add({actor, "replace", node, url}, [this, done = std::move(done)]() mutable {
      replica_.save_registers(std::move(done));
    });
  }
  act(replacement, [this, done = std::move(done)](const Status& saved) mutable {
    saved.ok() ? replica_.save_registers(std::move(done)) : done(saved);
  });
}

// Only the audit waits for the log. An address that waited there could undo its correction.
void PeerCommands::audit_late() {
  const Unaudited::Command* command = unaudited_.oldest();
  if (command == nullptr || is_auditing_ || !replica_.log().status().is_in_step()) return;
  const auto& [actor, action, node, url] = *command;
  const std::string now_at = addresses_.url_of(node);
  const std::string detail = action == "override"
                                 ? fmt::format("{} went on without {}", self_, node)
                                 : fmt::format("{} is now at {}{}", node, now_at,
                                               now_at == url ? "" : ", in place of " + url);
  is_auditing_ = true;
  Act audit{actor, action, detail};
  if (action == "override") {
    audit.note = possible_loss_note(
        "after an override, " + detail,
        std::max(replica_.log().log_time(), replica_.store().applied().log_time));
  }
  act(audit, lifetime_.guard([this](const Status& saved) {
    is_auditing_ = false;
    if (saved.ok()) unaudited_.drop_oldest();
  }));
}

// An emptied node cannot tell whether its config is later than a replacement. The third node can.
void PeerCommands::follow_witnesses() {
  const PeerReports& reports = replica_.reports();
  for (const NodeName& peer : reports.peers()) {
    const std::string address = std::string(kPeerPrefix) + peer;
    for (const NodeName& witness : reports.peers()) {
      const NodeReport* report = witness == peer ? nullptr : reports.current(witness);
      if (report == nullptr ||
          report->registers.set_at(address) != replica_.registers().set_at(address))
        continue;
      if (report->addresses.contains(peer)) addresses_.confirmed(peer, report->addresses.at(peer));
    }
  }
}

}  // namespace weir
