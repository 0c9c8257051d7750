#include "office/cluster/roll_call.h"

#include <algorithm>

#include "office/cluster/quorum.h"

namespace weir::office {
namespace {

// At first only as many voters are asked as are needed. If they are slow, the third is, and after
// as long again all nodes are.
constexpr Duration kAskMoreAfter = 10ms;
constexpr Duration kAnswerTimeout = 500ms;
constexpr Duration kRequestTimeout = 2s;
constexpr Duration kAlarmAfter = 10s;

}  // namespace

RollCall::RollCall(Environment environment, Calls& calls, const DirectoryCopy& copy,
                   const Roster& roster)
    : environment_(environment),
      calls_(calls),
      copy_(copy),
      directory_(copy.get()),
      roster_(roster),
      electorate_(directory_.electorate()),
      tokens_(directory_.tokens),
      started_(environment.runtime.now()) {
  calls_.serve<DirectoryVersion>([this](const NodeName&, DirectoryVersion, auto respond) {
    if (directory_.version == 0) return respond(unavailable("it has only its settings"));
    respond(state());
  });
  calls_.serve<VouchForDisk>([this](const NodeName&, VouchForDisk, auto respond) {
    vouch_for_self();
    respond(Done{});
  });
}

DirectoryState RollCall::state() const {
  return {directory_.version, copy_.access_digest(), vouched_for_};
}

void RollCall::doubt_self() {
  vouched_for_ = false;
  started_ = environment_.runtime.now();
  for (auto& [node, peer] : peers_) peer.answered_for = 0;
}

void RollCall::confirm(Voices voices, Callback<Status> done) {
  requests_.push_back({++serial_, voices, std::move(done), environment_.runtime.now()});
  finish_decided();
  ask_around();
}

uint64_t RollCall::confirm_for_statement(Callback<Status> done) {
  requests_.push_back({.serial = ++serial_,
                       .done = std::move(done),
                       .began = environment_.runtime.now(),
                       .needs_timer = false,
                       .awaits_replicas = true});
  ask_around();
  return serial_;
}

void RollCall::hurry(uint64_t serial, const DirectoryStates& heard) {
  if (!heard.empty()) last_heard_ = heard;
  const auto request = std::ranges::find(requests_, serial, &Request::serial);
  if (request == requests_.end()) return;
  request->heard = heard;
  request->awaits_replicas = false;
  finish_decided();
  ask_around();
}

bool RollCall::agrees(const NodeName& node, const Request& request) const {
  const auto counts = [&](bool vouched_for) {
    return vouched_for || request.voices == Voices::all || request.voices == Voices::others;
  };
  if (node == environment_.transport.self()) {
    return electorate_.members.size() == 1 ||
           (request.voices != Voices::others && counts(vouched_for_));
  }
  // Version 0 is a node that has only its settings.
  const auto is_no_newer = [&](const DirectoryState& state) {
    // What is shown must be on most voters, or the next statement might not find it.
    if (request.voices == Voices::voters && state.version < directory_.version) return false;
    return state.version > 0 && state.version <= directory_.version &&
           state.access_digest == copy_.access_digest() && counts(state.vouched_for);
  };
  // A statement can read from a rival's replicas, whose versions are of another branch.
  if (!copy_.peers().is_partner(node)) return false;
  const auto heard = request.heard.find(node);
  if (heard != request.heard.end() && is_no_newer(heard->second)) return true;
  const auto peer = peers_.find(node);
  return peer != peers_.end() && peer->second.answered_for >= request.serial &&
         is_no_newer(peer->second.answer);
}

// Until then, a later statement could find a quorum that still has the catalog before it.
Status RollCall::check_sensors_settled(const Request& request) const {
  if (!directory_.sensors_awaited || request.voices != Voices::vouched_for) return ok();
  const Status settled = check_settled(directory_.version, directory_, roster_);
  return settled.ok() ? ok() : at("a new sensor catalog", settled);
}

bool RollCall::is_confirmed(const Request& request) const {
  const auto counts = [&](const NodeName& node) {
    return (request.voices != Voices::voters || directory_.seat_of(node)) && agrees(node, request);
  };
  if (!check_sensors_settled(request).ok()) return false;
  // An override must get through while the office grows, since it is what ends that wait.
  return directory_.version > 0 && copy_.check_takes_part().ok() &&
         (request.voices == Voices::all || copy_.check_not_growing().ok()) &&
         (request.voices == Voices::others ? can_vouch(electorate_, counts)
                                           : is_quorum(electorate_, counts));
}

Status RollCall::why_unconfirmed(const Request& request) const {
  const NodeName& self = environment_.transport.self();
  if (directory_.version == 0) {
    return unavailable(
        "{} does not know the office's sources yet: add it with `weir node add`, or start the "
        "other nodes",
        self);
  }
  WEIR_TRY(copy_.check_takes_part());
  WEIR_TRY(copy_.check_not_growing());
  WEIR_TRY(check_sensors_settled(request));
  if (request.voices == Voices::voters) {
    return unavailable("{} cannot tell whether it knows every command. That takes two of {}", self,
                       fmt::join(electorate_.voters, ", "));
  }
  const auto agreeing = [&](const NodeName& node) { return agrees(node, request); };
  return unavailable(
      "{} cannot tell whether it knows every source and every revoked token. That takes two of "
      "{}, or {} office nodes, and it reaches {} that can tell. Ask another node",
      self, fmt::join(electorate_.voters, ", "), electorate_.members.size() / 2 + 1,
      std::ranges::count_if(electorate_.members, agreeing));
}

void RollCall::finish_decided() {
  const Duration now = environment_.runtime.now();
  std::vector<std::pair<Callback<Status>, Status>> decided;
  for (Request& request : requests_) {
    Status outcome;
    if (!is_confirmed(request)) {
      if (now - request.began < kRequestTimeout) continue;
      outcome = why_unconfirmed(request);
    } else if (request.token_revoked && request.voices == Voices::vouched_for) {
      outcome = unavailable("{} has just learned that a token was revoked; try again",
                            environment_.transport.self());
    }
    decided.emplace_back(std::move(request.done), std::move(outcome));
    request.serial = 0;
  }
  std::erase_if(requests_, [](const Request& request) { return request.serial == 0; });
  for (auto& [done, outcome] : decided) done(outcome);
}

// The fewest voters that would complete a quorum. Those that have the question already come first,
// then those that were heard from last.
std::vector<NodeName> RollCall::voters_to_ask(const Request& request) const {
  std::vector<NodeName> voters = electorate_.voters;
  std::ranges::sort(voters, {}, [&](const NodeName& node) {
    const auto peer = peers_.find(node);
    const bool is_asked = peer != peers_.end() && peer->second.asked_for >= request.serial;
    return std::tuple(!is_asked, roster_.silent_for(node), node);
  });
  std::vector<NodeName> chosen;
  const auto counts = [&](const NodeName& node) {
    return agrees(node, request) || std::ranges::count(chosen, node) > 0 ||
           (request.awaits_replicas && last_heard_.contains(node));
  };
  for (const NodeName& voter : voters) {
    if (is_quorum(electorate_, counts)) break;
    if (!counts(voter) && voter != environment_.transport.self()) chosen.push_back(voter);
  }
  return chosen;
}

std::vector<NodeName> RollCall::nodes_to_ask(const Request& request) const {
  const Duration waited = environment_.runtime.now() - request.began;
  if (waited >= 2 * kAskMoreAfter) return electorate_.members;
  return waited >= kAskMoreAfter || !vouched_for_ ? electorate_.voters : voters_to_ask(request);
}

void RollCall::ask_around() {
  if (requests_.empty()) return;
  for (const Request& request : requests_) {
    for (const NodeName& node : nodes_to_ask(request)) {
      if (!agrees(node, request)) ask(node);
    }
  }
  // Once all have been asked, the ticks take over.
  const bool all_asked = environment_.runtime.now() - requests_.front().began >= 2 * kAskMoreAfter;
  if (all_asked || std::ranges::none_of(requests_, &Request::needs_timer)) return;
  if (std::exchange(timer_set_, true)) return;
  environment_.runtime.after(kAskMoreAfter, [this] {
    timer_set_ = false;
    ask_around();
  });
}

// A node has one question at a time. The next stands for all requests that have come meanwhile.
void RollCall::ask(const NodeName& node) {
  if (node == environment_.transport.self()) return;
  PeerState& peer = peers_[node];
  if (peer.asking || peer.asked_for == serial_) return;
  peer.asking = true;
  peer.asked_for = serial_;
  calls_.call(node, DirectoryVersion{}, kAnswerTimeout,
              [this, &peer, serial = serial_](const Result<DirectoryVersion::Reply>& answer) {
                peer.asking = false;
                if (answer.ok() && serial >= peer.answered_for) {
                  peer.answered_for = serial;
                  peer.answer = *answer;
                }
                finish_decided();
                ask_around();
              });
}

// A waiting statement may have come in with such a token.
void RollCall::note_revocations() {
  if (tokens_ == directory_.tokens) return;
  const bool revoked = std::ranges::any_of(directory_.tokens, [&](const auto& change) {
    const auto known = tokens_.find(change.first);
    return known == tokens_.end() ? !change.second
                                  : known->second && known->second != change.second;
  });
  tokens_ = directory_.tokens;
  for (Request& request : requests_) request.token_revoked |= revoked;
}

void RollCall::advance() {
  electorate_ = directory_.electorate();
  note_revocations();
  if (!vouched_for_ && !std::exchange(seeking_voucher_, true)) {
    confirm(Voices::others, [this](const Status& confirmed) {
      seeking_voucher_ = false;
      vouched_for_ |= confirmed.ok();
    });
  }
  finish_decided();
  // A question may have been lost, and a node that disagreed may have caught up.
  for (auto& [node, peer] : peers_) {
    peer.asking = false;
    peer.asked_for = 0;
  }
  ask_around();
}

std::vector<Alarm> RollCall::alarms() const {
  if (vouched_for_ || directory_.version == 0 || !copy_.check_takes_part().ok() ||
      !copy_.peers().rivals().empty() || !copy_.check_not_growing().ok() ||
      environment_.runtime.now() - started_ < kAlarmAfter) {
    return {};
  }
  return {{"directory_waiting",
           "it has heard too few other nodes to tell whether its copy of the directory is old",
           "Until then it does not count among the nodes that a query needs. Start the missing "
           "nodes. If this node has kept its disk, `weir override` against it also helps."}};
}

}  // namespace weir::office
