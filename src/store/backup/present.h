// What a backup's folder holds of one era.
#pragma once

#include <map>

#include "store/disk/journal.h"
#include "store/disk/segment_folder.h"

namespace weir::storage {

struct Present {
  Present(FileSystem& fs, const std::string& path, std::shared_ptr<ColdStore> cold = {})
      : folder(fs, path, std::move(cold)), journal(fs, folder.journal_folder()) {
    journal.never_cut();
  }

  // Fills `files` and `live` from `recovered`, less the files that are `stray_paths`.
  void sort_spans(const std::vector<std::string>& stray_paths = {});

  Position floor() const {
    return recovered.ledger ? recovered.ledger->floor.position() : Position{};
  }
  // The end of the unbroken run of files from the floor, or else from `origin`.
  Position reach(Position origin) const;
  // The same with the live spans that follow.
  Position reach_with_journal(Position origin) const;
  const Stored* file_covering(Range range) const;
  // The spans that a file of this range would replace, in order.
  std::vector<Stored> inside(Range range) const;
  // Whether files cover all of the range.
  bool has_files_for(Range range) const;

  SegmentFolder folder;
  Journal journal;
  Recovered recovered;
  std::vector<Stored> strays;  // see `compare`
  std::map<Position, Stored> files;
  std::map<Position, Stored> live;
};

}  // namespace weir::storage
