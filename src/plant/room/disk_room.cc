#include "plant/room/disk_room.h"

namespace weir {
namespace {

// The store measures its disk once a second.
constexpr Duration kMeasuredWithin = 1500ms;

// Room for the log of a whole seal, and for that seal's file.
uint64_t reserve_of(const DiskSpace& disk) {
  return std::min(uint64_t{1} << 30, disk.total_bytes / 10);
}

Result<uint64_t> capacity_of(FileSystem& fs, const std::string& folder, uint64_t file_bytes) {
  WEIR_ASSIGN(const DiskSpace disk, fs.space(folder));
  const std::string log_folder = folder + "/log/entries";
  WEIR_ASSIGN(const std::vector<std::string> segments, fs.list(log_folder));
  uint64_t bytes = disk.free_bytes + file_bytes;
  for (const std::string& segment : segments) {
    bytes += size_of(fs, fmt::format("{}/{}", log_folder, segment));
  }
  return bytes - std::min(bytes, reserve_of(disk));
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

DiskRoom::DiskRoom(Environment environment, const PlantStore& store, const Budget& budget,
                   const std::string& folder, uint64_t headroom_bytes_max)
    : runtime_(environment.runtime),
      fs_(environment.fs),
      folder_(folder),
      store_(store),
      headroom_(environment, folder + "/headroom", headroom_bytes_max),
      held_(budget) {}

void DiskRoom::measure(Duration log_time, Position carried) {
  held_.update(store_, log_time, carried);
  back_fills_.drop_before(runtime_.now() - kMeasuredWithin);
  saved_.drop_before(runtime_.now() - kMeasuredWithin);
  for (auto& [last, dropped] : dropped_) {
    if (!dropped.file.expired()) dropped.held_at = runtime_.now();
  }
  std::erase_if(dropped_, [&](const auto& one) {
    return one.second.held_at < runtime_.now() - kMeasuredWithin;
  });
  measure_capacity();

  if (is_exhausted()) {
    headroom_.give_back();
  } else if (fits_write(0)) {
    headroom_.take(store_.stats().disk);
  }
}

void DiskRoom::measure_capacity() {
  const Position floor = store_.floor().position;
  if (floor == Position{} || std::exchange(is_measuring_capacity_, true)) return;
  uint64_t file_bytes = store_.stats().file_bytes + store_.stranded().bytes();
  for (const auto& [last, dropped] : dropped_) {
    if (last <= floor && !dropped.file.expired()) file_bytes += dropped.bytes;
  }
  runtime_.offload(
      Lane("headroom", Priority::bulk),
      [&fs = fs_, folder = folder_, file_bytes] { return capacity_of(fs, folder, file_bytes); },
      lifetime_.guard([this](const Result<uint64_t>& bytes) {
        if (bytes.ok()) capacity_bytes_ = *bytes;
        is_measuring_capacity_ = false;
      }));
}

uint64_t DiskRoom::owed_bytes(const StoreStats& stats) const {
  return stats.live_bytes + saved_.bytes + headroom_.missing_bytes(stats.disk);
}

uint64_t DiskRoom::bytes_to_free() const {
  const StoreStats stats = store_.stats();
  if (stats.disk.total_bytes == 0) return 0;  // not measured yet
  const uint64_t reserve = reserve_of(stats.disk);
  const uint64_t wanted = std::max(reserve, owed_bytes(stats) + reserve / 2);
  uint64_t coming = stats.disk.free_bytes;
  for (const auto& [last, dropped] : dropped_) {
    if (last <= store_.floor().position) coming += dropped.bytes;
  }
  return wanted - std::min(wanted, coming);
}

void DiskRoom::note_dropped(const SpanPtr& file) {
  dropped_[file->header().last.position] = {file, file->size_bytes(), runtime_.now()};
}

bool DiskRoom::is_exhausted() const {
  const DiskSpace disk = store_.stats().disk;
  return disk.free_bytes < reserve_of(disk) / 8;
}

bool DiskRoom::fits_write(uint64_t entry_bytes) const {
  const StoreStats stats = store_.stats();
  return stats.disk.total_bytes == 0 ||
         stats.disk.free_bytes >= owed_bytes(stats) + entry_bytes + reserve_of(stats.disk) / 4;
}

bool DiskRoom::fits_beside(uint64_t entry_bytes, uint64_t kept_bytes) const {
  const StoreStats stats = store_.stats();
  if (stats.disk.total_bytes == 0) return true;
  // At its peak, what is owed counts twice more: a seal's file is there before its log has gone.
  const uint64_t taken = owed_bytes(stats) + stats.live_bytes + 3 * (saved_.bytes + entry_bytes) +
                         reserve_of(stats.disk) / 4;
  const uint64_t room = stats.disk.free_bytes + stats.file_bytes + store_.stranded().bytes();
  // No more than a tenth, since the heavy writer is often the plant's main collector.
  return held_.bytes() + taken + std::min(kept_bytes, room / 10) <= room;
}

bool DiskRoom::fits_back_fill(uint64_t entry_bytes) const {
  const StoreStats stats = store_.stats();
  if (stats.disk.total_bytes == 0) return true;
  // An entry takes room in the log, and at most as much again in a file.
  const uint64_t recent = std::max(back_fills_.bytes, saved_.bytes);
  const uint64_t owed = owed_bytes(stats) - saved_.bytes + 2 * (recent + entry_bytes);
  // Old files go only now and then, and a back-fill must not outrun that.
  if (stats.disk.free_bytes < owed + reserve_of(stats.disk) / 2) return false;
  const uint64_t room = stats.disk.free_bytes + stats.file_bytes + store_.stranded().bytes();
  return held_.bytes() + owed <= room / 3 * 2 &&
         held_.bytes() + owed + held_.coming_bytes() + reserve_of(stats.disk) <= room;
}

}  // namespace weir
