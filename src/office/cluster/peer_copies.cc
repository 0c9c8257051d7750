#include "office/cluster/peer_copies.h"

#include <algorithm>

namespace weir::office {

void PeerCopies::record(const NodeName& node, CopyReport copy) {
  entries_[node] = {std::move(copy), runtime_.now()};
}

const CopyReport* PeerCopies::of(const NodeName& node) const {
  const auto entry = entries_.find(node);
  const bool silent =
      entry == entries_.end() || runtime_.now() - entry->second.heard >= Roster::kDownAfter;
  return silent ? nullptr : &entry->second.copy;
}

std::optional<Kinship> PeerCopies::kinship_with(const NodeName& node) const {
  const auto entry = entries_.find(node);
  if (entry == entries_.end()) return std::nullopt;
  const CopyReport& copy = entry->second.copy;
  const Kinship kinship =
      own_.kinship_with(copy.pedigree)
          .value_or(copy.rivals.contains(self_) ? Kinship::parted : Kinship::kin);
  const bool is_stranger = office_ != 0 && copy.office != 0 && office_ != copy.office;
  return kinship == Kinship::kin && is_stranger ? Kinship::parted : kinship;
}

bool PeerCopies::is_partner(const NodeName& node) const {
  return kinship_with(node) == Kinship::kin && !entries_.at(node).copy.stands_aside;
}

std::set<NodeName> PeerCopies::rivals() const {
  std::set<NodeName> rivals;
  for (const auto& [node, entry] : entries_) {
    if (of(node) != nullptr && kinship_with(node) != Kinship::kin) rivals.insert(node);
  }
  return rivals;
}

bool PeerCopies::has_heard_of_a_board() const {
  return std::ranges::any_of(entries_, [this](const auto& entry) {
    return entry.second.copy.office != 0 && kinship_with(entry.first) == Kinship::kin;
  });
}

bool PeerCopies::has_false_rival() const {
  return std::ranges::any_of(rivals(), [this](const NodeName& node) {
    return own_.only_seems_parted_from(entries_.at(node).copy.pedigree);
  });
}

std::optional<NodeName> PeerCopies::one_with_unread_file() const {
  for (const auto& [node, entry] : entries_) {
    if (of(node) != nullptr && entry.copy.has_unread_file) return node;
  }
  return std::nullopt;
}

bool PeerCopies::hears_of_later_copy() const {
  return std::ranges::any_of(entries_, [&](const auto& entry) {
    return entry.second.copy.pedigree.version > own().version && of(entry.first) != nullptr &&
           kinship_with(entry.first) == Kinship::kin;
  });
}

void PartnersTransport::listen(std::string_view channel, Handler handler) {
  all_.listen(channel,
              [this, handler = std::move(handler)](const NodeName& from, std::string message) {
                if (from == self() || peers_.is_partner(from)) handler(from, std::move(message));
              });
}

}  // namespace weir::office
