// Makes a store follow the retention that its replicas' vote gives (retention_vote.h), and keeps
// the one in force in the store's folder, so that no restart can shorten it. On the loop.
#pragma once

#include "base/file_system.h"
#include "base/runtime.h"
#include "store/common/retention_vote.h"

namespace weir {

namespace storage {
class History;
}

class RetentionControl {
 public:
  static constexpr const char* kFileName = "retention";

  struct Saved {
    std::optional<RetentionRecord> record;  // empty if the file is missing or damaged
    bool is_first_version = false;
    bool is_damaged = false;
  };

  // Blocks on the disk.
  static Result<Saved> load(FileSystem& fs, const std::string& folder);
  static Status check(FileSystem& fs, const std::string& folder);

  // Blocks on the disk. Adds `settings` to those that a backup remembers as having thinned files.
  // They come back with a restore, but none comes into force.
  static Status remember_in_backup(FileSystem& fs, const std::string& folder,
                                   const std::vector<RetentionSetting>& settings);
  // Blocks on the disk. For a folder into which a backup is about to be copied, which may lack
  // the file.
  static Status note_restored(FileSystem& fs, const std::string& folder);

  // A store with rows and no record was upgraded or restored. It erases nothing until a peer's
  // record has come, or the setting has been confirmed.
  RetentionControl(storage::History& history, const Saved& saved, std::string node);
  RetentionControl(const RetentionControl&) = delete;

  const storage::RetentionVote& vote() const { return vote_; }
  RetentionReport report() const;
  // Those that are or were in force.
  std::vector<RetentionSetting> settings_so_far() const;
  // As RetentionVote::count. Call it regularly.
  void heed(const std::vector<RetentionReport>& heard, size_t replica_count);
  // The plant of the newest lineage has come to this log time. A store that has no room to follow
  // it counts that time toward its rows' age, or it would never free any.
  void hear_plant_at(Duration log_time);
  // `refused` unless the replicas agree on `setting`. The caller has audited it.
  Status confirm(const RetentionSetting& setting);

  std::vector<Alarm> alarms() const;

 private:
  std::vector<HiddenRows> expired() const;
  void follow();
  void tell_snapshots();
  void save();

  storage::History& history_;
  std::string node_;
  std::optional<RetentionRecord> saved_;
  std::optional<RetentionRecord> told_;  // to the snapshots
  storage::RetentionVote vote_;
  std::vector<HiddenRows> expired_at_start_;
  std::vector<HiddenRows> hidden_if_followed_;  // by release 0.2.0, as it stopped
  Duration save_at_ = Duration::min();          // no sooner; never while one is under way
  Lifetime lifetime_;
};

}  // namespace weir
