// This node's copy of the directory. A node that hears of an older copy sends its own there, so a
// change reaches every node that is up, whether or not the directory's log still has a leader.
#pragma once

#include "base/environment.h"
#include "office/cluster/directory.h"
#include "office/cluster/roster.h"

namespace weir::office {

class DirectoryCopy {
 public:
  // Blocks on the disk. Gives `seed` if there is no copy yet.
  static Result<Directory> load(FileSystem& fs, const std::string& folder, const Directory& seed);
  static Status save(FileSystem& fs, const std::string& folder, const Directory& directory);

  // `seed` is what the settings say, and must outlive this. `changed` runs after each adoption.
  DirectoryCopy(Environment environment, std::string folder, Directory directory,
                const Directory& seed, const Roster& roster, std::function<void()> changed);

  // The same object for as long as this one lives.
  const Directory& get() const { return directory_; }
  // Adopts a newer directory, once it is on disk or has failed to get there.
  void offer(const Directory& directory);
  void tick();

  // Whether this node has, since it started, heard enough of the office to know that its copy is
  // not from an old disk.
  bool is_current() const { return current_; }

  // With fewer than three replicas of a chain, no peer need have seen the office grow. A starting
  // voter then waits for every node in its copy or its settings, and listens a while for others.
  // This is `unavailable` until then.
  Status check_not_outgrown() const;
  // Stops that wait for the nodes that are silent. False if there are none.
  bool excuse_silent_nodes();
  std::vector<Alarm> alarms() const;

  // Whether the disk has an older copy. The save is tried again until it succeeds.
  bool is_unsaved() const { return failed_at_.has_value(); }

 private:
  void save_next();
  bool may_be_outgrown() const;
  std::set<NodeName> awaited_nodes() const;
  bool has_heard_enough() const;
  bool may_lack_this_copy(const NodeName& node) const;

  Environment environment_;
  std::string folder_;
  Directory directory_;
  const Directory& seed_;
  const Roster& roster_;
  std::function<void()> changed_;
  std::optional<Directory> next_;
  uint64_t newest_version_;  // adopted, or about to be
  bool saving_ = false;
  std::optional<Duration> failed_at_;  // the last save, if it did
  bool current_ = false;
  Duration listened_{};  // counted in ticks, so a pause adds nothing
  bool excused_ = false;
  std::map<NodeName, std::pair<uint64_t, Duration>> sent_;  // which version, and when
};

}  // namespace weir::office
