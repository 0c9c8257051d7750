#include "query/remote/group_pin.h"

#include <set>

namespace weir {
namespace {

constexpr int kRounds = 2;

// The sources that one node is asked for.
struct Group {
  std::vector<size_t> members;
  std::shared_ptr<const ReplicaLinks::Tether> tether;
  Result<ReplicaLinks::Call> call;
};

Result<ReplicaLinks::Call> ask(ReplicaLinks& links, const std::string& url, Group& group,
                               const PinsRequest& wanted) {
  WEIR_ASSIGN(group.tether, links.tether_to(url, ReplicaLinks::kFirstPatience));
  PinsRequest request{.common = wanted.common};
  request.common.tether = group.tether->id;
  for (const size_t member : group.members) request.sources.push_back(wanted.sources[member]);
  return links.call(url, std::move(request), ReplicaLinks::kFirstPatience);
}

Status take_answer(Group& group, std::vector<GroupPin>& pins) {
  WEIR_TRY(group.call.status());
  Frame frame;
  WEIR_TRY(group.call->next(frame));
  WEIR_ASSIGN(PinsReply reply, tagged::decode<PinsReply>(frame.body));
  for (PinsReply::Pin& pinned : reply.pins) {
    if (pinned.source >= group.members.size()) return corrupt("a pin of an unknown source");
    GroupPin& pin = pins[group.members[pinned.source]];
    pinned.reply.directories = std::exchange(reply.directories, {});
    pin.pinned = std::move(pinned);
    pin.tether = group.tether;
  }
  return ok();
}

}  // namespace

std::vector<GroupPin> pin_in_groups(ReplicaLinks& links,
                                    std::span<const SourceLocation* const> locations,
                                    const PinsRequest& wanted) {
  std::vector<GroupPin> pins(locations.size());
  for (int round = 0; round < kRounds; ++round) {
    const std::set<std::string> suspects = links.suspects();
    std::map<std::string, Group> groups;  // by URL
    for (size_t index = 0; index < pins.size(); ++index) {
      if (pins[index].pinned) continue;
      const std::vector<ReplicaAddress>& replicas = locations[index]->replicas;
      for (size_t replica = 0; replica < replicas.size(); ++replica) {
        if (replica == pins[index].replica || suspects.contains(replicas[replica].url)) continue;
        pins[index].replica = replica;
        groups[replicas[replica].url].members.push_back(index);
        break;
      }
    }
    for (auto& [url, group] : groups) group.call = ask(links, url, group, wanted);
    for (auto& [url, group] : groups) {
      if (!take_answer(group, pins).ok()) links.drop_tether(url);
    }
  }
  return pins;
}

}  // namespace weir
