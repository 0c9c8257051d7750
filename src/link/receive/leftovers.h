// What a WindowSolver has not finished, as packets that another can take. It only reads the
// solver's files. Blocks, and belongs to that solver's lane.
#pragma once

#include "link/format/diode_file.h"
#include "link/receive/spool.h"

namespace weir {

class Leftovers {
 public:
  // Known bytes of an unfinished span, and that span's file.
  using Plain = std::pair<Slice, std::string>;

  Leftovers(FileSystem& fs, std::vector<Plain> plain, std::string mixes_folder)
      : fs_(fs),
        plain_(std::move(plain)),
        spool_(fs, std::move(mixes_folder)),
        mixes_(spool_.recover()) {}

  // About that many bytes, or none at the end. What the solver has since removed is left out.
  std::vector<Packet> next(uint64_t bytes_max);

 private:
  FileSystem& fs_;
  std::vector<Plain> plain_;
  Spool spool_;
  std::vector<Spool::Found> mixes_;
  size_t given_mixes_ = 0;
};

}  // namespace weir
