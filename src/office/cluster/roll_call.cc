#include "office/cluster/roll_call.h"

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

// Why the node would not learn of a source, and what helps.
std::string remedy_for(const NodeName& node, const Directory& directory, const Roster& roster) {
  if (roster.is_up(node)) return fmt::format("{} cannot write to its disk: make room there", node);
  if (directory.nodes.at(node).draining) {
    return fmt::format("{} is down: start it, or wait until it is drained", node);
  }
  const size_t active =
      std::ranges::count_if(directory.nodes, [](const auto& one) { return !one.second.draining; });
  return fmt::format("{} is down: start it or, if it is gone for good, run `weir node {}`", node,
                     active > kReplicasPerChain ? "drain " + node : "replace " + node + " NEW ...");
}

}  // namespace

Status check_enough_are_up_to_enrol(const Directory& directory, const Roster& roster) {
  std::vector<NodeName> absent = directory.members();
  const bool large = absent.size() > kSmallOfficeMax;
  std::erase_if(absent, std::bind_front(&Roster::keeps_directory, &roster));
  const auto thinks_small = [&](const NodeName& node) {
    return directory.nodes.at(node).may_think_small;
  };
  const size_t excused = large && std::ranges::none_of(absent, thinks_small) ? 1 : 0;
  if (absent.size() <= excused) return ok();
  for (std::string& node : absent) node = remedy_for(node, directory, roster);
  return unavailable("a new source must reach all office nodes{}. {}",
                     excused > 0 ? " but one" : "", fmt::join(absent, ". "));
}

RollCall::RollCall(Environment environment, Calls& calls, const DirectoryCopy& copy,
                   const Roster& roster)
    : environment_(environment),
      calls_(calls),
      copy_(copy),
      directory_(copy.get()),
      roster_(roster),
      tokens_(directory_.tokens) {
  calls_.serve<DirectoryVersion>([this](const NodeName&, DirectoryVersion, auto respond) {
    if (directory_.version == 0) return respond(unavailable("it has only its settings"));
    respond(directory_.version);
  });
}

void RollCall::confirm(Quorum quorum, Callback<Status> done) {
  const uint64_t id = ++rounds_begun_;
  rounds_[id] = {.quorum = quorum, .done = std::move(done), .began = environment_.runtime.now()};
  const size_t others = voices_needed(directory_, environment_.transport.self()) - 1;
  ask(id, quorum == Quorum::members ? others : SIZE_MAX);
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
  const auto agrees = [&](const NodeName& node) {
    const auto answer = round.versions.find(node);
    return node == self || (answer != round.versions.end() && answer->second <= directory_.version);
  };
  const auto most_voters_agree = [&] {
    const size_t votes = std::ranges::count_if(
        directory_.seats, [&](const auto& seat) { return agrees(seat.second); });
    return 2 * votes > directory_.seats.size();
  };
  const size_t voices = std::ranges::count_if(directory_.members(), agrees);
  const size_t needed = voices_needed(directory_, self);
  // An override must get through, since it is what ends that wait.
  const Status started = round.quorum == Quorum::either ? ok() : copy_.check_not_outgrown();
  const bool confirmed = directory_.version > 0 && started.ok() &&
                         ((round.quorum != Quorum::voters && voices >= needed) ||
                          (round.quorum != Quorum::members && most_voters_agree()));
  if (!confirmed && environment_.runtime.now() - round.began < kRoundTimeout) return;

  Status outcome;
  if (directory_.version == 0) {
    outcome = unavailable(
        "{} does not know the office's sources yet: add it with `weir node add`, or start the "
        "other nodes",
        self);
  } else if (!started.ok()) {
    outcome = started;
  } else if (!confirmed && round.quorum != Quorum::members) {
    outcome = unavailable(
        "{} cannot tell whether your token has been revoked: it reaches too few of the directory's "
        "voters, or they are down. Ask another node, or start them",
        self);
  } else if (!confirmed) {
    outcome = unavailable(
        "{} cannot tell whether it knows every source: that takes {} office nodes with its "
        "directory, and it reaches {}, itself included",
        self, needed, voices);
  } else if (round.token_revoked && round.quorum == Quorum::members) {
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
