// What a solver has not finished, as packets that another can take. It only reads the solver's
// files. Blocks, and belongs to that solver's lane.
#pragma once

#include <deque>

#include "link/format/diode_file.h"
#include "link/receive/spool.h"

namespace weir {

class Leftovers {
 public:
  explicit Leftovers(FileSystem& fs) : fs_(fs) {}

  // Known bytes of an unfinished span, which lie at `offset` in that span's file.
  void add(PacketLabel label, std::string path, uint64_t offset);
  // The packets that wait in a spool's folder. `label_of` reads a record's head.
  void add_spool(std::string folder, Result<PacketLabel> (*label_of)(std::string_view));

  // About that many bytes, or none at the end. What the solver has since removed is left out.
  std::vector<Packet> next(uint64_t bytes_max);

 private:
  FileSystem& fs_;
  std::deque<std::pair<PacketLabel, std::function<Result<std::string>()>>> packets_;
};

}  // namespace weir
