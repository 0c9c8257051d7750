// A backup's part of the cold tier. Every function blocks.
//
// A chain's backup has the stubs of its cold files, so a restore needs no more disk than a replica
// has. The objects lie in the folder `cold` of the office's backup, under their keys, unless they
// were left out. The backup also claims them in the cold store, where a restored office reads them.
#pragma once

#include "store/backup/backup.h"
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
    // Those that the backup has no copy of, and has not found in the cold store either.
    std::set<std::string> distrusted;
    std::set<std::string> damaged;  // those that are to be reported as lost
    Status outage;                  // why the cold store could not be used
    bool has_only_copies = false;   // of files that the cold store has lost

    bool is_faultless() const { return damaged.empty() && outage.ok() && !has_only_copies; }
  };

  // `store` may be null if the chain has never had a cold file. `chains` gives the folders of the
  // chain's backup and of all that it has set aside.
  ColdCopy(FileSystem& fs, std::string backup, std::string source, std::shared_ptr<ColdStore> store,
           std::function<std::vector<std::string>()> chains, ColdInventory inventory);

  // Must come before `stubs` take the place of any file. `office` is their store's.
  Result<Counts> add(const std::vector<Stored>& stubs, const std::string& office, bool with_bytes);
  // Gives up the objects that no stub of the backup names.
  Status prune();
  const ColdInventory& inventory() const { return inventory_; }

 private:
  struct Holdings {
    std::multimap<Range, std::string> files;
    std::map<std::string, Stored> stubs;  // by key
    bool has_damage = false;
  };

  Result<Holdings> read_holdings() const;
  Result<Claim> own_claim();
  Result<std::map<std::string, uint64_t>> claim_and_list(const std::map<std::string, Stored>& stubs,
                                                         const std::string& office);
  Status take(const std::string& key, const std::multimap<Range, std::string>& files,
              Counts& counts);

  FileSystem& fs_;
  std::string backup_;
  std::string source_;
  std::shared_ptr<ColdStore> store_;
  std::function<std::vector<std::string>()> chains_;
  ColdInventory inventory_;
};

// The paths of the span files in `chains`, stubs included, and of the backup's objects of `source`.
std::multimap<Range, std::string> find_copies(FileSystem& fs, const std::string& backup,
                                              const std::vector<std::string>& chains,
                                              const std::string& source);

struct FilePart {
  Range range;
  std::shared_ptr<const File> file;
};

// Sound files among those that together have every row of the stub's, such as the ones from before
// a compaction or a thinning. Empty if there are none.
std::vector<FilePart> find_parts(FileSystem& fs, const std::multimap<Range, std::string>& copies,
                                 const Stored& stub);

}  // namespace weir::storage
