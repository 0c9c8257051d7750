#include "office/cluster/directory.h"

#include <algorithm>
#include <ranges>

namespace weir::office {
namespace {

template <class Map>
void overwrite(const Map& changes, Map& records) {
  for (const auto& [name, record] : changes) records[name] = record;
}

}  // namespace

bool Placement::is_replica(const NodeName& node) const {
  return std::ranges::count(replicas, node) > 0;
}

std::vector<NodeName> Placement::holders() const {
  std::vector<NodeName> nodes = replicas;
  if (move) nodes.push_back(move->joining);
  if (move && !move->next_joining.empty()) nodes.push_back(move->next_joining);
  return nodes;
}

std::vector<NodeName> Placement::counted() const {
  return replicas.size() == 1 && move && move->leaving.empty() ? replicas : holders();
}

size_t Directory::load_of(const NodeName& node) const {
  return std::ranges::count_if(sources, [&](const auto& source) {
    const Placement& placement = source.second.placement;
    if (placement.move && placement.move->leaving == node) return false;
    return std::ranges::count(placement.holders(), node) > 0;
  });
}

std::optional<NodeName> Directory::seat_of(const NodeName& node) const {
  for (const auto& [seat, holder] : seats) {
    if (holder == node) return seat;
  }
  return std::nullopt;
}

std::vector<NodeName> Directory::first_keepers() const {
  const auto holders = seats | std::views::values;
  return {holders.begin(), holders.end()};
}

bool Directory::holds_a_replica(const NodeName& node) const {
  return std::ranges::any_of(
      sources, [&](const auto& source) { return source.second.placement.is_replica(node); });
}

bool Directory::is_retired(const NodeName& node) const {
  return nodes.at(node).draining && !seat_of(node) && !holds_a_replica(node);
}

std::vector<NodeName> Directory::members() const {
  std::vector<NodeName> names;
  for (const auto& [name, record] : nodes) {
    if (!is_retired(name)) names.push_back(name);
  }
  return names;
}

bool may_amend(const AuditEvent& event) {
  return event.action == "amend" ||
         (event.action == "sensors" && event.detail.ends_with(kFromAnotherOffice));
}

const AuditEvent* Directory::amendment_not_backed_up() const {
  const auto later = audit | std::views::drop(backed_up.value_or(audit.size()));
  const auto found = std::ranges::find_if(later, may_amend);
  return found == later.end() ? nullptr : &*found;
}

void Directory::merge_access(const Access& other) {
  access.merge(other);
  for (const auto& [name, entry] : access.tokens) tokens[name] = entry.value;
  for (const auto& [name, entry] : access.keys) {
    if (const auto source = sources.find(name); source != sources.end()) {
      source->second.keys = entry.value;
    }
  }
}

bool apply(const Patch& patch, Directory& directory) {
  if (patch.based_on != directory.version) return false;
  ++directory.version;
  overwrite(patch.nodes, directory.nodes);
  overwrite(patch.seats, directory.seats);
  overwrite(patch.sources, directory.sources);
  for (const auto& [name, record] : patch.retentions) {
    if (directory.sources.contains(name)) directory.sources.at(name).retention = record;
  }
  if (patch.cold) directory.cold = *patch.cold;
  directory.merge_access(patch.access);
  std::ranges::copy(patch.sensors.value, std::back_inserter(directory.sensors.value));
  if (patch.doubted) directory.doubted = *patch.doubted;
  directory.format_level = std::max(directory.format_level, patch.format_level);
  directory.backed_up = std::max(directory.backed_up, patch.backed_up);
  for (const auto list : {&KeyCommands::named, &KeyCommands::retired}) {
    const std::set<std::string>& added = patch.key_commands.*list;
    (directory.key_commands.*list).insert(added.begin(), added.end());
  }
  if (patch.event) {
    directory.audit.push_back(*patch.event);
    directory.audit.back().position = Position{directory.version};
  }
  return true;
}

bool apply_entry(const DirectoryEntry& entry, Directory& directory) {
  const auto* whole = std::get_if<Directory>(&entry);
  if (whole == nullptr) return apply(std::get<Patch>(entry), directory);
  if (whole->version <= directory.version) return false;
  directory = *whole;
  return true;
}

Placement after_move(Placement placement, const Move& move) {
  std::ranges::replace(placement.replicas, move.leaving, move.joining);
  if (!placement.is_replica(move.joining)) placement.replicas.push_back(move.joining);
  placement.lost = move.is_forced ? move.leaving : NodeName();
  placement.move =
      move.next_joining.empty() ? std::nullopt : std::optional(Move{move.next_joining});
  return placement;
}

}  // namespace weir::office
