#include "query/remote/group_pin.h"

#include <ranges>
#include <set>

namespace weir {
namespace {

constexpr int kRounds = 2;
constexpr size_t kFewSources = 16;  // a worker pins so many side by side

struct Asked {
  std::shared_ptr<const ReplicaLinks::Tether> tether;
  Result<ReplicaLinks::Call> call;
};

Status ask(ReplicaLinks& links, const std::string& url, std::span<const size_t> members,
           const PinsRequest& wanted, Duration patience, Asked& asked) {
  WEIR_ASSIGN(asked.tether, links.tether_to(url, patience));
  PinsRequest request{.common = wanted.common};
  request.common.tether = asked.tether->id;
  for (const size_t member : members) request.sources.push_back(wanted.sources[member]);
  asked.call = links.call(url, std::move(request), patience);
  return ok();
}

Status take_answer(Asked& asked, std::span<const size_t> members, std::vector<GroupPin>& pins,
                   absl::FunctionRef<Status()> may_wait) {
  WEIR_ASSIGN(PinsReply reply, ReplicaLinks::reply_to<PinsReply>(std::move(asked.call), may_wait));
  for (PinsReply::Pin& pinned : reply.pins) {
    if (pinned.source >= members.size()) return corrupt("a pin of an unknown source");
    GroupPin& pin = pins[members[pinned.source]];
    pinned.reply.directories = std::exchange(reply.directories, {});
    pin.pinned = std::move(pinned);
    pin.tether = asked.tether;
  }
  return ok();
}

}  // namespace

bool NodeGroups::regroup(absl::FunctionRef<bool(size_t)> is_done) {
  by_url_.clear();
  std::vector<size_t> left;
  for (size_t index = 0; index < locations_.size(); ++index) {
    if (!is_done(index)) left.push_back(index);
  }
  are_many_ = left.size() > kFewSources;
  if (++rounds_ > kRounds + (are_many_ ? 1 : 0) || are_few_and_late()) return false;
  const std::set<std::string> suspects = links_.suspects();
  for (const size_t index : left) {
    const std::vector<ReplicaAddress>& replicas = locations_[index]->replicas;
    Tried& tried = tried_[index];
    const auto handicap = [&](size_t replica) {
      return std::tuple(suspects.contains(replicas[replica].url), replica == tried.last,
                        replica == tried.before);
    };
    if (replicas.empty()) continue;
    const size_t best =
        std::ranges::min(std::views::iota(size_t{0}, replicas.size()), {}, handicap);
    const auto [is_suspect, was_last, was_before] = handicap(best);
    if (is_suspect ? !are_many_ : was_last) continue;
    tried = {best, tried.last};
    by_url_[replicas[best].url].push_back(index);
  }
  return !by_url_.empty();
}

Duration NodeGroups::patience() const {
  return rounds_ > kRounds ? ReplicaLinks::kSecondPatience : ReplicaLinks::kFirstPatience;
}

bool NodeGroups::are_few_and_late() const {
  return !are_many_ && monotonic_now() - began_at_ > Impatience::kWaitMax;
}

std::vector<GroupPin> pin_in_groups(ReplicaLinks& links,
                                    std::span<const SourceLocation* const> locations,
                                    const PinsRequest& wanted) {
  std::vector<GroupPin> pins(locations.size());
  NodeGroups groups(links, locations);
  const auto may_wait = [&] {
    return links.impatience().is_patient() || !groups.are_few_and_late()
               ? ok()
               : unavailable("a source is slow");
  };
  while (groups.regroup([&](size_t index) { return pins[index].pinned.has_value(); })) {
    std::map<std::string_view, Asked> asked;
    for (const auto& [url, members] : groups.by_url()) {
      ask(links, url, members, wanted, groups.patience(), asked[url])
          .IgnoreError();  // it then has no call
    }
    for (const auto& [url, members] : groups.by_url()) {
      if (!take_answer(asked[url], members, pins, may_wait).ok()) links.drop_tether(url);
    }
  }
  for (size_t index = 0; index < pins.size(); ++index) pins[index].replica = groups.tried(index);
  return pins;
}

}  // namespace weir
