#include "office/roll_call.h"

#include <algorithm>

namespace weir::office {
namespace {

// Only as many are asked at first as are needed, and the rest if those are slow.
constexpr Duration kAskAllAfter = 10ms;
constexpr Duration kAnswerTimeout = 500ms;
constexpr Duration kRoundTimeout = 2s;

size_t voices_needed(size_t members) { return std::min<size_t>(members / 2 + 1, 3); }

}  // namespace

bool enough_are_up_to_enrol(const Directory& directory, const Roster& roster) {
  const std::vector<NodeName> members = directory.members();
  const size_t up = std::ranges::count_if(members, std::bind_front(&Roster::is_up, &roster));
  return members.size() - up <= (members.size() > 3 ? 1 : 0);
}

RollCall::RollCall(Environment environment, Calls& calls, const Directory& directory,
                   const Roster& roster)
    : environment_(environment),
      calls_(calls),
      directory_(directory),
      roster_(roster),
      tokens_(directory.tokens) {
  calls_.serve<DirectoryVersion>([this](const NodeName&, DirectoryVersion, auto respond) {
    if (directory_.version == 0) return respond(unavailable("it has only its settings"));
    respond(directory_.version);
  });
}

void RollCall::confirm(Callback<Status> done) {
  const uint64_t id = ++rounds_begun_;
  rounds_[id] = {.done = std::move(done), .began = environment_.runtime.now()};
  ask(id, voices_needed(directory_.members().size()) - 1);
  finish_if_decided(id);
  environment_.runtime.after(kAskAllAfter, [this, id] { ask(id, SIZE_MAX); });
}

// Those heard from last come first.
void RollCall::ask(uint64_t id, size_t count) {
  const auto round = rounds_.find(id);
  if (round == rounds_.end()) return;
  std::vector<NodeName> nodes = directory_.members();
  std::erase_if(nodes, [&](const NodeName& node) {
    return node == environment_.transport.self() || round->second.versions.contains(node) ||
           round->second.asking.contains(node);
  });
  std::ranges::stable_sort(nodes, {}, std::bind_front(&Roster::silent_for, &roster_));
  nodes.resize(std::min(count, nodes.size()));
  for (const NodeName& node : nodes) {
    round->second.asking.insert(node);
    calls_.call(node, DirectoryVersion{}, kAnswerTimeout,
                [this, id, node](const Result<uint64_t>& version) {
                  const auto asked = rounds_.find(id);
                  if (asked == rounds_.end()) return;
                  asked->second.asking.erase(node);
                  if (version.ok()) asked->second.versions[node] = *version;
                  finish_if_decided(id);
                });
  }
}

void RollCall::finish_if_decided(uint64_t id) {
  const auto found = rounds_.find(id);
  if (found == rounds_.end()) return;
  const Round& round = found->second;
  const NodeName& self = environment_.transport.self();
  const std::vector<NodeName> members = directory_.members();
  const size_t voices = std::ranges::count_if(members, [&](const NodeName& node) {
    const auto answer = round.versions.find(node);
    return node == self || (answer != round.versions.end() && answer->second <= directory_.version);
  });
  const size_t needed = voices_needed(members.size());
  const bool confirmed = directory_.version > 0 && voices >= needed;
  if (!confirmed && environment_.runtime.now() - round.began < kRoundTimeout) return;

  Status outcome;
  if (directory_.version == 0) {
    outcome = unavailable(
        "{} does not know the office's sources yet: add it with `weir node add`, or start the "
        "other nodes",
        self);
  } else if (!confirmed) {
    outcome = unavailable(
        "{} cannot tell whether it knows every source: that takes {} office nodes with its "
        "directory, and it reaches {}, itself included",
        self, needed, voices);
  } else if (round.token_revoked) {
    outcome = unavailable("{} has just learned that a token was revoked; try again", self);
  }
  rounds_.extract(found).mapped().done(outcome);
}

void RollCall::advance() {
  // A waiting statement may have come in with that token.
  const bool revoked = std::ranges::any_of(directory_.tokens, [&](const auto& change) {
    const auto known = tokens_.find(change.first);
    return known == tokens_.end() ? !change.second
                                  : known->second && known->second != change.second;
  });
  tokens_ = directory_.tokens;
  std::vector<uint64_t> ids;
  ids.reserve(rounds_.size());
  for (auto& [id, round] : rounds_) {
    round.token_revoked |= revoked;
    ids.push_back(id);
  }
  for (const uint64_t id : ids) {
    finish_if_decided(id);
    ask(id, SIZE_MAX);
  }
}

}  // namespace weir::office
