// Online, incremental backup of one chain. A backup is a store's folder, so at every moment of the
// copying it is a valid, if older, store.
//
// A backup keeps the rows that retention has since erased from the store. Sometimes those cannot
// stay in one history with the newer ones, because the store erased what lay between, corrections
// included, before any backup had it. They are then *set aside* in a folder that is a backup of its
// own. So are files that waited behind a gap, if a ruling has left them out.
#pragma once

#include <set>

#include "store/office_store.h"
#include "store/pool/pool_folder.h"

namespace weir {

struct BackupReport {
  Position position;  // shown; zero from a restore
  uint64_t files_copied = 0;
  uint64_t files_kept = 0;  // that were there already
  uint64_t bytes_copied = 0;
  std::vector<std::string> set_aside;  // the folders that were made for that
  bool had_lost_spans = false;         // as in Split, of the first of those
  std::vector<std::string> damaged;    // files that a restore left out; each becomes a gap
  std::vector<std::string> faults;     // of a restored backup, such as the positions that it lacks
  std::vector<std::string> lost_from_pool;  // files that the backup had, and nothing can supply
};

// Everything that a store has applied or holds in files at one moment, and its pool. Keeps those
// files from being removed. Good for one write.
class Backup {
 public:
  // Gives a path that is not there yet, in a folder that is, on the backup's volume.
  using NewFolder = std::function<Result<std::string>()>;

  // On the loop, and quick. The pool's files that are `left_out` of the chain are also set aside.
  explicit Backup(OfficeStore& store, std::vector<storage::PoolName> left_out = {});
  Backup(Backup&&) noexcept;
  ~Backup();

  // `refused` if `folder` holds another history, or has forgotten rows that the store shows.
  // Blocks, and changes nothing that a restore reads.
  Status check_history(FileSystem& fs, const std::string& folder);

  // Durably brings `folder` up to date, checking all that it copies. Blocks, on any thread. The
  // folder may come from any replica of the chain; one with another history is `refused`. Only one
  // writer at a time may use a folder.
  Result<BackupReport> write(FileSystem& fs, const std::string& folder, const NewFolder& aside);
  // The same, but the backup forgets what retention has erased from the store. It still sets aside
  // all else that does not fit.
  Result<BackupReport> write_and_prune(FileSystem& fs, const std::string& folder,
                                       const NewFolder& aside);
  // A write gives the backup only these stubs of the cold files: see cold_copy.h.
  std::vector<storage::Stored> cold_files() const;
  const std::shared_ptr<storage::ColdStore>& cold_store() const;
  // The stubs of these take the place of no file that the backup has, unless that is set aside.
  // Without an `outage`
  // their objects are lost, and any sound file takes their own place.
  void distrust(std::set<std::string> cold_keys, Status outage);
  // A write that begins the backup again calls this with the new folder, before that takes the old
  // one's place. It is for files that the caller keeps in a backup.
  void on_draft(std::function<Status(const std::string&)> finish);
  // Lets go of the folder's files, which must be done before their FileSystem goes.
  void close_folder();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

// Whether they are one ruling. A store may have learnt more about it than a backup.
bool is_same_break(const LineageBreak& one, const LineageBreak& other);
// Whether `all` has each of `some`, in that order.
bool includes_breaks(std::span<const LineageBreak> all, std::span<const LineageBreak> some);

// Whether the store had erased all of that backup when it was set aside.
bool has_only_expired_rows(FileSystem& fs, const std::string& aside);

struct Split {
  std::vector<std::string> set_aside;
  bool had_lost_spans = false;  // it lacks some that it was written with
};

// A restore shows nothing beyond a hole. So this moves each run that follows one to a folder of its
// own, and notes the rest as whole. For a backup that nothing is added to any more.
// If it has lost its list of breaks, that is written anew from the chain's `known_breaks`.
Result<Split> split_at_holes(FileSystem& fs, const std::string& backup,
                             const std::vector<LineageBreak>& known_breaks,
                             const Backup::NewFolder& aside);

// What a backup says of itself.
struct BackupOutline {
  std::string folder;  // where it lies, which differs if it was cut short as it began again
  bool has_spans = false;
  bool was_completed = false;
  bool lists_its_pool = false;                      // as none does up to release 0.4.0
  std::optional<std::vector<LineageBreak>> breaks;  // empty if their file is lost
  // How many of those a restore takes. It leaves out an admission that a run had only begun to
  // copy.
  size_t restorable_breaks = 0;
};
Result<BackupOutline> outline_backup(FileSystem& fs, const std::string& backup);

// Copies a backup, which it only reads, to the folder of a stopped store, checking every span.
// `refused` if that folder holds anything but a part of this backup, so it is safe to repeat.
Result<BackupReport> restore_backup(FileSystem& fs, const std::string& backup,
                                    const std::string& folder);

struct BackupCheck {
  uint64_t file_count = 0;
  uint64_t row_count = 0;
  std::vector<std::string> faults;  // each names a file or a range
  uint64_t only_cold_count = 0;     // of its files, those whose rows are only in the cold store
};

// What a backup remembers of a chain's cold files, by the checksums of their keys.
struct ColdInventory {
  std::set<uint64_t> copied;  // it has a copy of its own
  std::set<uint64_t> lost;    // it has none, and the cold store had no sound one either
};

struct ColdPart {
  std::string folder;  // of the copies
  ColdInventory inventory;
};

enum class CheckDepth { headers, rows };

// Checks that no span of a backup is missing, and by default decodes every row. Writes only in
// `scratch`, and is `refused` if it cannot.
Result<BackupCheck> verify_backup(FileSystem& fs, const std::string& backup,
                                  const std::string& scratch, CheckDepth depth = CheckDepth::rows,
                                  const ColdPart& cold = {});

}  // namespace weir
