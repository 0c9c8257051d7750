#include "office/cluster/kinship.h"

#include <algorithm>

#include "base/hash.h"
#include "base/wire.h"

namespace weir::office {
namespace {

bool has_had_a_key_of(const Directory& one, const Directory& other) {
  for (const auto& [name, source] : other.sources) {
    const auto own = one.sources.find(name);
    if (own == one.sources.end()) continue;
    for (const std::string& key : source.keys) {
      if (std::ranges::count(own->second.keys, key) > 0 ||
          one.key_commands.named.contains(key_id(key))) {
        return true;
      }
    }
  }
  return false;
}

bool may_be_of_one_office(const Pedigree& one, const Pedigree& other) {
  const bool both_audited = one.event_count > 0 && other.event_count > 0;
  // Release 0.2.0 took an office's origin away when it was restored on new machines, and then gave
  // it a new one.
  if (one.origin == 0 || other.origin == 0) return true;
  if (both_audited && one.first_event == other.first_event) return true;
  return one.origin == other.origin && (one.origin != Access::kSharedOrigin || !both_audited);
}

}  // namespace

Ancestry::Ancestry(const Directory& directory) {
  for (const AuditEvent& event : directory.audit) {
    digests_.push_back(checksum(wire::encode(event), digests_.back()));
    last_event_version_ = event.position.value;
  }
  pedigree_ = {.version = directory.version,
               .origin = directory.access.origin,
               .event_count = directory.audit.size(),
               .first_event = directory.audit.empty() ? 0 : digests_[1],
               .all_events = digests_.back()};
}

std::optional<Kinship> Ancestry::kinship_with(const Pedigree& other) const {
  const Pedigree& own = pedigree_;
  if (own.version == 0 || other.version == 0) return Kinship::kin;
  if (!may_be_of_one_office(own, other)) return Kinship::foreign;
  if (other.event_count > own.event_count) {
    if (other.version > own.version) return std::nullopt;
    return Kinship::parted;
  }
  const bool is_prefix = digests_[other.event_count] == other.all_events;
  return is_prefix && (other.event_count == own.event_count || other.version < own.version)
             ? Kinship::kin
             : Kinship::parted;
}

bool Ancestry::only_seems_parted_from(const Pedigree& other) const {
  return kinship_with(other) == Kinship::parted && other.version < last_event_version_ &&
         other.event_count < pedigree_.event_count &&
         digests_[other.event_count] == other.all_events;
}

Kinship kinship_of(const Directory& one, const Directory& other) {
  const Ancestry first(one);
  const Ancestry second(other);
  const std::optional<Kinship> kinship = first.kinship_with(second.pedigree());
  return kinship ? *kinship : second.kinship_with(first.pedigree()).value_or(Kinship::parted);
}

bool may_have_been_restored_from(const Directory& office, const Directory& backup) {
  const auto is_there = [&](const auto& node) {
    const auto own = office.nodes.find(node.first);
    return own != office.nodes.end() && own->second.url == node.second.url;
  };
  return backup.audit.empty() && std::ranges::all_of(backup.nodes, is_there) &&
         has_had_a_key_of(office, backup);
}

bool are_of_one_office(const Directory& one, const Directory& other) {
  if (kinship_of(one, other) == Kinship::foreign) return false;
  const bool proved =
      one.access.origin != Access::kSharedOrigin || (!one.audit.empty() && !other.audit.empty());
  return proved || one.sources.empty() || other.sources.empty() || has_had_a_key_of(one, other) ||
         has_had_a_key_of(other, one);
}

}  // namespace weir::office
