// A backup's part of the cold tier. Every function blocks.
//
// A chain's backup has the stubs of its cold files, so a restore needs no more disk than a replica
// has. The objects lie in the folder `cold` of the office's backup, under their keys, unless they
// were left out. The backup also claims them in the cold store, where a restored office reads them.
#pragma once

#include "store/cold/claims.h"
#include "store/disk/stored.h"

namespace weir::storage {

// `backup` is the office's, here and below.
inline std::string cold_folder_in(const std::string& backup) { return backup + "/cold"; }

class ColdCopy {
 public:
  struct Counts {
    uint64_t kept = 0;
    uint64_t copied = 0;
    uint64_t left_out = 0;
    std::set<std::string> damaged;  // in the cold store, and so not copied
  };

  // `store` may be null if the chain has never had a cold file.
  ColdCopy(FileSystem& fs, std::string backup, std::string source,
           std::shared_ptr<ColdStore> store);

  // Must come before the stubs of `keys` take the place of the files in `chain`.
  Result<Counts> add(const std::vector<std::string>& keys, const std::string& chain,
                     bool with_bytes);
  // Gives up the objects that no stub in `chain` names.
  Status prune(const std::string& chain);

 private:
  Result<Claim> own_claim();
  Status take(const std::string& key, const std::multimap<Range, std::string>& files,
              Counts& counts);

  FileSystem& fs_;
  std::string backup_;
  std::string source_;
  std::shared_ptr<ColdStore> store_;
};

// The paths of the span files in `chain`, stubs included, and of the backup's objects of `source`.
std::multimap<Range, std::string> find_copies(FileSystem& fs, const std::string& backup,
                                              const std::string& chain, const std::string& source);

}  // namespace weir::storage
