// What a backup's folder holds of one era.
#pragma once

#include <map>

#include "store/disk/journal.h"
#include "store/disk/segment_folder.h"

namespace weir::storage {

struct Present {
  Present(FileSystem& fs, const std::string& path)
      : folder(fs, path), journal(fs, folder.journal_folder()) {}

  Position floor() const {
    return recovered.ledger ? recovered.ledger->floor.position() : Position{};
  }
  // The end of the unbroken run of files from the floor, or else from `origin`.
  Position reach(Position origin) const;
  const Stored* file_covering(Range range) const;
  // The spans that a file of this range would replace, in order.
  std::vector<Stored> inside(Range range) const;
  // Whether files cover all of the range.
  bool has_files_for(Range range) const;

  SegmentFolder folder;
  Journal journal;
  Recovered recovered;
  std::vector<std::string> strays;  // see `compare`
  std::map<Position, Stored> files;
  std::map<Position, Stored> live;
};

}  // namespace weir::storage
