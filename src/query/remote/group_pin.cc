#include "query/remote/group_pin.h"

#include <set>

namespace weir {
namespace {

constexpr int kRounds = 2;

struct Asked {
  std::shared_ptr<const ReplicaLinks::Tether> tether;
  Result<ReplicaLinks::Call> call;
};

Status ask(ReplicaLinks& links, const std::string& url, std::span<const size_t> members,
           const PinsRequest& wanted, Asked& asked) {
  WEIR_ASSIGN(asked.tether, links.tether_to(url, ReplicaLinks::kFirstPatience));
  PinsRequest request{.common = wanted.common};
  request.common.tether = asked.tether->id;
  for (const size_t member : members) request.sources.push_back(wanted.sources[member]);
  asked.call = links.call(url, std::move(request), ReplicaLinks::kFirstPatience);
  return ok();
}

Status take_answer(Asked& asked, std::span<const size_t> members, std::vector<GroupPin>& pins) {
  WEIR_ASSIGN(PinsReply reply, ReplicaLinks::reply_to<PinsReply>(std::move(asked.call)));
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
  if (rounds_++ == kRounds) return false;
  const std::set<std::string> suspects = links_.suspects();
  for (size_t index = 0; index < locations_.size(); ++index) {
    if (is_done(index)) continue;
    const std::vector<ReplicaAddress>& replicas = locations_[index]->replicas;
    for (size_t replica = 0; replica < replicas.size(); ++replica) {
      if (replica == tried_[index] || suspects.contains(replicas[replica].url)) continue;
      tried_[index] = replica;
      by_url_[replicas[replica].url].push_back(index);
      break;
    }
  }
  return !by_url_.empty();
}

std::vector<GroupPin> pin_in_groups(ReplicaLinks& links,
                                    std::span<const SourceLocation* const> locations,
                                    const PinsRequest& wanted) {
  std::vector<GroupPin> pins(locations.size());
  NodeGroups groups(links, locations);
  while (groups.regroup([&](size_t index) { return pins[index].pinned.has_value(); })) {
    std::map<std::string_view, Asked> asked;
    for (const auto& [url, members] : groups.by_url()) {
      ask(links, url, members, wanted, asked[url]).IgnoreError();  // it then has no call
    }
    for (const auto& [url, members] : groups.by_url()) {
      if (!take_answer(asked[url], members, pins).ok()) links.drop_tether(url);
    }
  }
  for (size_t index = 0; index < pins.size(); ++index) pins[index].replica = groups.tried(index);
  return pins;
}

}  // namespace weir
