#include "office/roll_call.h"

#include <algorithm>

namespace weir::office {
namespace {

// Only as many are asked at first as are needed, and the rest if those are slow.
constexpr Duration kAskAllAfter = 10ms;
constexpr Duration kAnswerTimeout = 500ms;
constexpr Duration kRoundTimeout = 2s;

size_t voices_needed(const Directory& directory, const NodeName& self) {
  // An office that has yet to outgrow its one node: no other has a say, or a copy to read.
  const auto is_only_here = [&](const auto& source) {
    return source.second.placement.replicas == std::vector{self};
  };
  if (!directory.sources.empty() && std::ranges::all_of(directory.sources, is_only_here)) return 1;
  const size_t members = directory.members().size();
  return members > kSmallOfficeMax ? 3 : std::min<size_t>(members, 2);
}

}  // namespace

Status check_enough_are_up_to_enrol(const Directory& directory, const Roster& roster) {
  std::vector<NodeName> down = directory.members();
  const bool large = down.size() > kSmallOfficeMax;
  std::erase_if(down, std::bind_front(&Roster::is_up, &roster));
  const auto thinks_small = [&](const NodeName& node) {
    return directory.nodes.at(node).may_think_small;
  };
  const size_t excused = large && std::ranges::none_of(down, thinks_small) ? 1 : 0;
  if (down.size() <= excused) return ok();
  return unavailable("a new source must reach all office nodes{}: start or drain {}",
                     excused > 0 ? " but one" : "", fmt::join(down, " and "));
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
  ask(id, voices_needed(directory_, environment_.transport.self()) - 1);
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
  const size_t needed = voices_needed(directory_, self);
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
