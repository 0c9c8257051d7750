#include "office/replica/peer_progress.h"

#include <algorithm>

#include "office/cluster/report_pace.h"

namespace weir::office {

auto PeerProgress::message_for(const std::string& source, const Placement& placement,
                               const Roster& roster, Duration now) -> Message {
  Message message;
  for (NodeName& node : placement.holders()) {
    Holder holder{.last = roster.share_last_replica_on(node, source),
                  .is_up = roster.is_up(node),
                  .is_stuck = roster.is_stuck(node),
                  .is_heard_since_waking = roster.is_heard_since_waking(node),
                  .silent_for = roster.silent_for(node)};
    holder.heard_at = now - holder.silent_for;
    if (holder.last != nullptr) {
      const NodeReport& report = *roster.last_report_of(node);
      holder.wall_ns = report.wall_ns;
      holder.last_made_at = holder.heard_at - (report.made_at - holder.last->made_at);
      holder.made_since = now - roster.age_of(node) - (report.made_at - holder.last->made_at);
    }
    holder.node = std::move(node);
    message.push_back(std::move(holder));
  }
  return message;
}

bool PeerProgress::is_news(const Message& message) const {
  const auto gist_of = [](const Holder& holder) {
    return std::tuple(holder.is_up, holder.is_stuck, holder.last ? holder.last->gist : 0);
  };
  return std::ranges::any_of(message, [&](const Holder& holder) {
    return holder.node != self && gist_of(holder) != gist_of(of(holder.node));
  });
}

auto PeerProgress::of(const NodeName& node) const -> const Holder& {
  static const Holder kUnheard;
  const auto holder = std::ranges::find(holders_, node, &Holder::node);
  return holder == holders_.end() ? kUnheard : *holder;
}

const ReplicaReport* PeerProgress::report_of(const NodeName& node) const {
  const Holder& holder = of(node);
  return holder.is_up ? holder.last.get() : nullptr;
}

bool PeerProgress::is_open(const NodeName& node) const {
  const ReplicaReport* report = report_of(node);
  return report != nullptr && report->state == ReplicaState::open;
}

Position PeerProgress::furthest_open() const {
  Position furthest;
  for (const NodeName& peer : placement.replicas) {
    if (is_open(peer)) furthest = std::max(furthest, report_of(peer)->position);
  }
  return furthest;
}

bool PeerProgress::are_at_ease() const {
  return std::ranges::all_of(holders_, [this](const Holder& holder) {
    return holder.node == self || !holder.is_up || (holder.last && is_at_ease(*holder.last));
  });
}

std::vector<NodeName> PeerProgress::without_self(std::vector<NodeName> nodes) const {
  std::erase(nodes, self);
  return nodes;
}

}  // namespace weir::office
