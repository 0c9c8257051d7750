// The sealed spans of the plant's window, byte for byte as the plant sends them, so that they can
// be cancelled out of a packet. Until the store compacts or expires one, the two share it by a hard
// link. Blocks, and belongs to one lane.
#pragma once

#include <map>

#include "base/file_system.h"
#include "store/common/holdings.h"

namespace weir {

struct KeptFile {
  Range range;
  uint64_t fingerprint = 0;
  // Or else the store had it first, from a peer or from its own sealing.
  bool from_plant = false;
  std::string path;
  uint64_t size_bytes = 0;  // unknown after a restart
  bool recovered = false;   // an earlier process left it
};

class KeptFiles {
 public:
  using Files = std::map<Position, KeptFile>;  // disjoint, by last position

  KeptFiles(FileSystem& fs, std::string folder) : fs_(fs), folder_(std::move(folder)) {}

  // Call it first.
  Status recover();

  const Files& files() const { return files_; }
  // The first of any that overlap `range`.
  const KeptFile* overlapping(Range range) const;
  // Rises with every change.
  uint64_t version() const { return version_; }

  // Takes the file at `file.path`, in place of all that overlap it. One from the plant is moved
  // here, and any other linked.
  Status keep(KeptFile file);
  void remove(Position last);

 private:
  std::string path_for(const KeptFile& file) const;

  FileSystem& fs_;
  std::string folder_;
  Files files_;
  uint64_t version_ = 0;
};

}  // namespace weir
