#include "consensus/entry_log.h"

#include <algorithm>

#include "base/status.h"

namespace weir::raft {

EntryLog::EntryLog(const Point& base, const std::vector<EntryHead>& heads)
    : base_(base), committed_(base.position) {
  for (const EntryHead& head : heads) append({head, nullptr});
  synced_ = writing_ = evicted_ = last().position;
}

const Point& EntryLog::point(Position position) const {
  return position == base_.position ? base_ : slots_.at(index_of(position)).entry.head.point;
}

bool EntryLog::holds(LogMark mark) const {
  return mark.position >= base_.position && mark.position <= last().position &&
         point(mark.position).hash == mark.hash;
}

const Point& EntryLog::newest_within(Position position, Term term) const {
  const auto beyond = std::ranges::partition_point(slots_, [&](const Slot& slot) {
    return slot.entry.position() <= position && slot.entry.head.point.term <= term;
  });
  return point(base_.position + (beyond - slots_.begin()));
}

std::vector<Entry> EntryLog::slice(Position after, Position through, size_t bytes_max) const {
  std::vector<Entry> entries;
  for (Position next = after + 1; next <= through; ++next) {
    if (!entries.empty() && bytes_between(after, next) > bytes_max) break;
    entries.push_back(slots_.at(index_of(next)).entry);
  }
  return entries;
}

uint64_t EntryLog::bytes_between(Position after, Position through) const {
  return through <= after ? 0 : offset_after(through) - offset_after(after);
}

uint64_t EntryLog::offset_after(Position position) const {
  position = std::min(position, last().position);
  return position <= base_.position ? base_offset_ : slots_[index_of(position)].end_offset;
}

void EntryLog::commit(Position position) {
  WEIR_CHECK(position <= last().position);
  committed_ = std::max(committed_, position);
}

void EntryLog::append(Entry entry) {
  last_wall_ns_ = entry.head.wall_ns;
  WEIR_CHECK(entry.position() == last().position + 1);
  const uint64_t end = offset_after(last().position) + sizeof(Slot) + entry.head.payload_bytes;
  slots_.push_back({std::move(entry), end});
}

void EntryLog::truncate_from(Position position) {
  WEIR_CHECK(position > committed_ && position <= last().position);
  slots_.resize(index_of(position));
  for (Position* mark : {&synced_, &writing_, &evicted_}) *mark = std::min(*mark, position - 1);
}

void EntryLog::trim(Position position) {
  if (position <= base_.position) return;
  WEIR_CHECK(position <= committed_ && position <= synced_);
  const auto dropped = static_cast<ptrdiff_t>(position - base_.position);
  base_offset_ = offset_after(position);
  base_ = point(position);
  slots_.erase(slots_.begin(), slots_.begin() + dropped);
  evicted_ = std::max(evicted_, position);
}

void EntryLog::restart_after(const Point& base) {
  WEIR_CHECK(base.position > committed_);
  base_ = base;
  slots_.clear();
  committed_ = evicted_ = base.position;
  synced_ = writing_ = Position();
}

void EntryLog::evict(Position through, uint64_t kept_bytes) {
  while (evicted_ < std::min(through, synced_) &&
         bytes_between(evicted_, last().position) > kept_bytes) {
    slots_[index_of(++evicted_)].entry.payload = nullptr;
  }
}

std::vector<Entry> EntryLog::begin_write() {
  writing_ = last().position;
  return slice(std::max(synced_, base_.position), writing_, SIZE_MAX);
}

}  // namespace weir::raft
