#include "plant/disk_room.h"

namespace weir {
namespace {

// The store measures its disk once a second.
constexpr Duration kMeasuredWithin = 1500ms;

// Room for the log of a whole seal, and for that seal's file.
uint64_t reserve_of(const DiskSpace& disk) {
  return std::min(uint64_t{1} << 30, disk.total_bytes / 10);
}

}  // namespace

void DiskRoom::Window::add(Duration at, uint64_t size) {
  items.emplace_back(at, size);
  bytes += size;
}

void DiskRoom::Window::drop_before(Duration time) {
  for (; !items.empty() && items.front().first < time; items.pop_front())
    bytes -= items.front().second;
}

DiskRoom::DiskRoom(Runtime& runtime, const Store& store, const Budget& budget)
    : runtime_(runtime), store_(store), kept_for_(budget.outage + 2 * budget.catch_up) {}

void DiskRoom::measure(Duration log_time) {
  if (counted_through_ < store_.sealed().position) {
    for (const SpanPtr& span : store_.spans_after(counted_through_)) {
      if (span->header().last.position > store_.sealed().position) break;
      young_files_.add(span->header().last.log_time, span->size_bytes());
    }
    counted_through_ = store_.sealed().position;
  }
  young_files_.drop_before(log_time - kept_for_);
  recent_entries_.drop_before(runtime_.now() - kMeasuredWithin);
}

bool DiskRoom::is_nearly_full() const {
  const DiskSpace disk = store_.stats().disk;
  return disk.free_bytes < reserve_of(disk);
}

bool DiskRoom::may_drop(const SpanHeader& span, Duration log_time) const {
  return log_time - span.last.log_time >= kept_for_;
}

bool DiskRoom::fits_back_fill(uint64_t entry_bytes) const {
  const StoreStats stats = store_.stats();
  if (stats.disk.total_bytes == 0) return true;  // not measured yet
  // An entry takes room in the log, and at most as much again in a file.
  const uint64_t owed = stats.live_bytes + 2 * (recent_entries_.bytes + entry_bytes);
  // Old files go one at a time, and a back-fill must not outrun that.
  if (stats.disk.free_bytes < owed + reserve_of(stats.disk) / 2) return false;
  return young_files_.bytes + owed <= (stats.disk.free_bytes + stats.file_bytes) / 3 * 2;
}

void DiskRoom::note_back_fill(uint64_t entry_bytes) {
  recent_entries_.add(runtime_.now(), entry_bytes);
}

}  // namespace weir
