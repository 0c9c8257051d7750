// How a replica reads beside a peer that is stuck behind it.
#include "office/replica/quorum_read.h"

namespace weir::office {

// A peer on another history gives no floor, however short that history is: it may be the only one
// left that has served a read.
void QuorumRead::take_floor(uint64_t id, const NodeName& peer, const Confirm::Reply& stuck,
                            SnapshotPtr snapshot) {
  if (!stuck.open_at || !stuck.stuck_at) return;
  const auto [position, hash] = *stuck.stuck_at;
  if (position > snapshot->position()) return;
  auto compared =
      [this, id, open = PeersPoint{peer, *stuck.open_at, position},
       version = reader_.chain().placement_version](const Result<Confirm::Reply>& own) mutable {
        const auto read = reads_.find(id);
        if (read == reads_.end() || version != reader_.chain().placement_version) return;
        // No hash is left to compare. But if two replicas have agreed on more, its history is no
        // matter.
        const bool is_outlived = absl::IsFailedPrecondition(own.status());
        if (!is_outlived && (!own.ok() || !own->agrees)) return;
        if (is_outlived && open.point.position == open.on_disk) open.point = {};
        std::optional<PeersPoint>& furthest = read->second.stuck;
        if (!furthest || open.point.position > furthest->point.position) furthest = open;
        is_outlived ? advance_read(id) : lower_floor(id, open);
      };
  compare({peer, {reader_.chain(), {position, hash}}, std::move(compared)}, std::move(snapshot));
}

// Empty while this replica cannot name one that covers all reads, and is on two disks.
std::optional<ReadPoint> QuorumRead::point_to_go_back_to(const PeersPoint& stuck) {
  const bool is_witnessed =
      !attester_.is_needed() ||
      shown_.furthest().position <= std::max(witnessed_, stuck.point.position);
  if (shown_.is_complete() && is_witnessed) return later_of(shown_.furthest(), stuck.point);

  std::vector<NodeName> others = reader_.peers();
  std::erase(others, stuck.peer);
  if (others.size() != 1 || shown_.pledged()) return std::nullopt;
  spoken_for_ = others.front();
  testimony_.gather({reader_.chain(), attester_.members()}, reader_.self(), spoken_for_);
  if (!testimony_.is_met()) return std::nullopt;
  witnessed_ = testimony_.furthest().position;
  shown_.settle(later_of(testimony_.furthest(), stuck.point));
  reader_.vouch(testimony_.furthest().complete_through_ns);
  testimony_.clear();
  return shown_.furthest();
}

// By now a peer that could confirm the present would have done so.
void QuorumRead::go_back_if_stuck(uint64_t id) {
  Read& read = reads_.at(id);
  if (!read.stuck || read.asking_for_pledge || runtime_.now() - read.began < kConfirmTimeout)
    return;
  const ReadPoint point = point_to_go_back_to(*read.stuck).value_or(ReadPoint{});
  if (!point.complete_through_ns || point.position < read.stuck->on_disk) return;
  const Asking asking = point.position > read.stuck->on_disk ? Asking::pledge : Asking::earlier;
  read.asking_for_pledge = true;
  const Pin present = pin();
  auto rewound = [this, id, peer = read.stuck->peer, point, asking, expired = present.expired,
                  caveat = present.caveat,
                  version = read.placement_version](const Result<SnapshotPtr>& snapshot) {
    const auto found = reads_.find(id);
    if (found == reads_.end()) return;
    if (!snapshot.ok() || version != reader_.chain().placement_version ||
        (*snapshot)->last().landmark() != Landmark{point.position, point.hash}) {
      found->second.asking_for_pledge = false;
      return found->second.stuck.reset();
    }
    const SourceStatus status = reader_.status_at((*snapshot)->last(), *point.complete_through_ns);
    // What is sure of the present need not be of that point.
    const Pin earlier{
        {status, *snapshot}, {std::nullopt, caveat.doubted_ns, caveat.doubt}, expired};
    ask(id, peer, earlier, asking);
  };
  runtime_.offload(
      "office-witness",
      [snapshot = present.source.snapshot, point] {
        return snapshot->rewound(point.position, point.registered);
      },
      lifetime_.guard(std::move(rewound)));
}

}  // namespace weir::office
