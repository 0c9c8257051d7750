#include "plant/interim/interim.h"

#include "base/hash.h"
#include "base/tagged.h"

namespace weir {
namespace {

std::string register_of(std::string_view prefix, InterimId id) {
  return fmt::format("{}{:016x}", prefix, id);
}

// Any two interims share a node, so the later one knows of the earlier. If neither does, that node
// was put back to a snapshot in between, and now has only the later.
std::optional<bool> precedes(const Interim& one, const Interim& other,
                             const std::map<NodeName, std::set<InterimId>>& copies) {
  if (other.follows.contains(one.id)) return true;
  if (one.follows.contains(other.id)) return false;
  const auto shared = copies.find(other.has_member(one.first) ? one.first : one.second);
  if (shared == copies.end()) return std::nullopt;
  return shared->second.contains(other.id);
}

}  // namespace

Note Interim::note() const { return {register_of(kInterimPrefix, id), tagged::encode(*this)}; }

Note Moved::note(InterimId id) const {
  return {register_of(kMovedPrefix, id), tagged::encode(*this)};
}

LogMark mark_after(LogMark previous, const InterimWrite& write) {
  return {previous.position + 1,
          checksum(*write.entry, previous.hash ^ static_cast<uint64_t>(write.wall_ns))};
}

Moved moved_of(const Registers& registers, InterimId id) {
  const auto found = registers.values.find(register_of(kMovedPrefix, id));
  if (found == registers.values.end()) return {};
  return tagged::decode<Moved>(found->second.bytes).value_or(Moved{});
}

const Interim* earliest_of(const std::vector<Interim>& waiting,
                           const std::map<NodeName, std::set<InterimId>>& copies) {
  const Interim* earliest = &waiting.front();
  for (const Interim& other : waiting) {
    if (&other == earliest) continue;
    const std::optional<bool> is_earlier = precedes(other, *earliest, copies);
    if (!is_earlier) return nullptr;
    if (*is_earlier) earliest = &other;
  }
  return earliest;
}

}  // namespace weir
