#include "store/backup/present.h"

#include <algorithm>
#include <ranges>

namespace weir::storage {

void Present::sort_spans(const std::vector<std::string>& stray_paths) {
  for (const Arrival& arrival : recovered.spans) {
    const Stored& stored = arrival.stored;
    if (stored.file && std::ranges::count(stray_paths, stored.file->path()) > 0) {
      strays.push_back(stored);
    } else {
      (stored.file ? files : live)[stored.range().last] = stored;
    }
  }
}

Position Present::reach_with_journal(Position origin) const {
  Position end = reach(origin);
  for (const Stored& stored : inside({end, Position{UINT64_MAX}})) {
    if (stored.range().after > end) break;
    end = stored.range().last;
  }
  return end;
}

Position Present::reach(Position origin) const {
  Position reach = std::max(floor(), origin);
  for (auto next = files.begin(); next != files.end() && next->second.range().after <= reach;) {
    reach = (next++)->first;
  }
  return reach;
}

const Stored* Present::file_covering(Range range) const {
  const auto file = files.lower_bound(range.last);
  return file != files.end() && file->second.range().covers(range) ? &file->second : nullptr;
}

std::vector<Stored> Present::inside(Range range) const {
  std::map<Position, Stored> found(files.upper_bound(range.after), files.upper_bound(range.last));
  for (auto next = live.upper_bound(range.after); next != live.upper_bound(range.last); ++next) {
    if (!file_covering(next->second.range())) found.insert(*next);
  }
  const auto spans = std::views::values(found);
  return {spans.begin(), spans.end()};
}

bool Present::has_files_for(Range range) const {
  Position reach = range.after;
  for (auto next = files.upper_bound(reach);
       reach < range.last && next != files.end() && next->second.range().after <= reach; ++next) {
    reach = next->first;
  }
  return reach >= range.last;
}

}  // namespace weir::storage
