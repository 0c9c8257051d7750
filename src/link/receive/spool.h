// Records that wait on a disk and leave in any order (docs/internals/formats/gateway.md). They
// outlast a restart, and a power cut may lose those since the last sync. Blocks, and belongs to one
// lane.
#pragma once

#include <map>

#include "base/file_system.h"

namespace weir {

// Nothing that merely saves time may take the last of a disk.
inline uint64_t reserve_of(const DiskSpace& disk) {
  return std::min(disk.total_bytes / 10, uint64_t{4} << 30);
}
inline bool is_nearly_full(const DiskSpace& disk) { return disk.free_bytes < reserve_of(disk); }

class Spool {
 public:
  // Of one record's body.
  struct Place {
    uint64_t segment = 0;
    uint64_t offset = 0;
    uint32_t size = 0;
    uint64_t checksum = 0;
  };
  struct Found {
    std::string head;
    Place place;
  };

  Spool(FileSystem& fs, std::string folder) : fs_(fs), folder_(std::move(folder)) {}

  // Call it first. Gives what an earlier process left, oldest first. That includes any record that
  // it had released while another kept their segment on the disk.
  std::vector<Found> recover();

  // `head` says what the body is, and is read only by `recover`.
  Result<Place> append(std::string_view head, std::string_view body);
  Status sync();
  // For another thread to do that: the files that may have been written to since the last call.
  std::vector<std::string> take_unsynced();
  // Appends the body to `out`, unless it fails.
  Status read(const Place& place, std::string& out);
  // For another thread, which may read the body even after its release. `out` has its size.
  Result<std::shared_ptr<File>> open(const Place& place) const;
  static Status read_into(const File& segment, const Place& place, char* out);
  // Once for each record. A segment goes with its last one.
  void release(const Place& place);

  const std::string& folder() const { return folder_; }
  // On the disk, released records included.
  uint64_t bytes() const { return bytes_; }

 private:
  struct Segment {
    uint64_t bytes = 0;
    uint64_t records = 0;
  };

  std::string path_of(uint64_t segment) const;
  Status recover_segment(uint64_t number, std::vector<Found>& found);

  FileSystem& fs_;
  std::string folder_;
  std::map<uint64_t, Segment> segments_;
  uint64_t newest_ = 0;
  uint64_t synced_ = 0;              // the newest segment at the last sync
  std::shared_ptr<File> appending_;  // the newest segment, until it is full or fails
  uint64_t bytes_ = 0;
};

}  // namespace weir
