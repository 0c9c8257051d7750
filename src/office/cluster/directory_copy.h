// This node's copy of the directory: that of its latest board, with all that the node knows of
// tokens and keys (access.h). It may know more than the board, from its machine's note, the list of
// a restore or its clock. It then tells its peers, and the clerk records that on the board.
//
// A node also sends its copy to one that has an older, and no board to bring it up to date: a node
// that is starting, or an office that was restored around this one. Only a descendant takes a
// copy's place (kinship.h).
//
// A file with a bad sector may be readable later, and may hold the last word of a revocation. So
// the node then counts as down and writes nothing, until it can read the file after all, or a
// quorum of nodes with readable copies has told it what they know. So does a founder whose copy
// has wrong bytes, if it has no log that gives the directory back.
#pragma once

#include "base/environment.h"
#include "board/quorum.h"
#include "office/cluster/access_note.h"
#include "office/cluster/kept_access.h"
#include "office/cluster/options.h"
#include "office/cluster/peer_copies.h"
#include "office/cluster/roster.h"
#include "office/cluster/site_time.h"

namespace weir::office {

class DirectoryCopy {
 public:
  struct Opened {
    Directory directory;
    std::optional<KeptAccess> kept;
    Status unread;            // a file could not be read, and was taken for missing
    bool was_erased = false;  // it is a founder with no copy, and its machine remembers an office
    AccessNote note;
    // What the note's list left out, if the data never had that list. Like the list of a restore,
    // it counts unless a quorum remembers. `kept` then has no names.
    Access left_out;
  };

  static std::string path_in(const std::string& folder) { return folder + "/directory"; }
  // These block on the disk. `load` gives `seed` if the folder has no copy yet.
  static Result<Directory> load(FileSystem& fs, const std::string& folder, const Directory& seed);
  static Status save(FileSystem& fs, const std::string& folder, const Directory& directory);
  // For a restore, before it saves the directory.
  static Status save(FileSystem& fs, const std::string& folder,
                     const std::optional<KeptAccess>& kept);
  // What a node starts with: its copy, with each change of access that its machine remembers.
  static Result<Opened> open(Environment environment, const OfficeOptions& options);

  // `options` must outlive this. `changed` runs after each adoption.
  DirectoryCopy(Environment environment, const OfficeOptions& options, Opened opened,
                const Roster& roster, std::function<void()> changed);

  // The same object for as long as this one lives.
  const Directory& get() const { return directory_; }
  uint64_t access_digest() const { return access_digest_; }
  // Adopts what is newer in `directory`, once that is on disk or has failed to get there.
  void offer(const Directory& directory) { take(directory, Origin::peer); }
  // The same for the directory of a board that has passed a barrier.
  void follow(const Directory& passed) { take(passed, Origin::board); }
  // Call it for each settled board with another directory or roster than the last. `agreed` is its
  // directory.
  void note_settled(const board::Board& settled, const Directory& agreed);
  // The board that the node has found on its disk.
  void note_board(const board::Board& found);
  void tick();
  // As SiteTime::watch.
  void watch_time(std::function<void(int64_t)> listener) { time_.watch(std::move(listener)); }

  CopyReport report() const;
  // Whether the rest of that node's report counts.
  bool hear(const NodeName& node, CopyReport copy);
  const PeerCopies& peers() const { return peers_; }
  // `unavailable` until it is settled whether the list of a restore counts (kept_access.h), and
  // while a file is unread.
  Status check_takes_part() const;
  // Refuses if this node has no directory yet, and a peer may have one that it cannot read.
  Status check_may_found() const;

  // Whether this node has, since it started, heard enough of the office to open its replicas. If no
  // node has a board, it then has the notes of most members, and so every revocation.
  bool is_current() const { return current_; }
  bool may_start_board() const { return office_ != 0 ? !stands_aside() : current_; }
  // Whether a board may be founded from this copy with no operator's word.
  bool may_found() const;
  // `unavailable` while this copy is restored, and a member is unheard. That one may have survived
  // with a board, and would then be a rival of a new one.
  Status check_knows_survivors() const;
  // Whether a board has had all that this node knew of tokens and keys, since it started. Until
  // then the node must answer no barrier: the board may have been restored, and its note has not.
  bool is_recorded() const { return is_recorded_; }

  // Most members, or most keepers. Any such nodes have noted each revocation that has succeeded.
  bool is_quorum(board::Counts counts) const;
  // `unavailable` until the nodes that have not noted that version are no quorum.
  Status check_noted(uint64_t version) const;
  // Whether a quorum has said, after that time, that it knows the same of tokens and keys.
  bool is_in_step_since(Duration time) const;
  // Whether the disk has an older copy. The save is tried again until it succeeds.
  bool is_unsaved() const { return unsaved_; }

  // The directory that the office is growing into (growth.h), or else the present one.
  const Directory& intended() const { return grown_ ? *grown_ : directory_; }
  // `unavailable` while the office is growing.
  Status check_not_growing() const;
  // Lets it grow without the nodes that are silent. False if it waits for none. Refused if the
  // others are no quorum: the office could then neither answer nor go back. Or else lets a node
  // that was erased found a new office.
  Result<bool> excuse_silent_nodes();
  // Lets a restored node, and those that hear it, start their boards without the notes of most
  // members. Returns `may_start_board`.
  bool do_without_notes();

  std::vector<Alarm> alarms() const;

 private:
  enum class Origin : uint8_t { board, peer, rival };

  void take(const Directory& directory, Origin origin);
  void begin_with(Opened opened);
  void mend_unread();
  bool stands_aside() const { return kept_ || !unread_.ok(); }
  void save_next();
  void adopt(Directory directory);
  bool is_lone_voter() const;
  bool must_not_found() const { return was_erased_ && directory_.version == 0; }
  std::vector<NodeName> awaited_nodes() const;
  bool is_in_step(const NodeName& node) const;
  bool has_heard_enough() const;
  bool is_outvoted() const;
  void settle_keep_list();
  void watch_rivals();
  void note_expiries();
  Alarm rivals_alarm() const;
  bool lacks_this_copy(const NodeName& node) const;
  void tell_peers();

  Environment environment_;
  const OfficeOptions& options_;
  const Roster& roster_;
  std::function<void()> changed_;
  Directory directory_;
  PeerCopies peers_;
  SiteTime time_{environment_.runtime, directory_};
  uint64_t office_ = 0;  // as on this node's latest board, with the next
  board::Keepers keepers_;
  bool has_followed_ = false;
  bool is_recorded_ = false;
  AccessNote note_;  // as the node found it
  std::optional<KeptAccess> kept_;
  Access left_out_;
  Status unread_;
  std::set<NodeName> offered_by_;  // while a file is unread
  uint64_t list_count_ = 0;        // for `kept_`
  bool kept_is_settled_ = false;   // in `newest_`
  bool remembers_access_ = false;
  bool lacked_note_ = false;
  bool note_is_withheld_ = false;
  uint64_t access_digest_ = 0;
  std::optional<Directory> grown_;
  Directory newest_;  // adopted, or about to be
  bool must_save_ = false;
  bool must_adopt_ = false;  // though `newest_` may have the same version
  bool saving_ = false;
  bool unsaved_ = false;
  Status access_saved_;
  std::optional<Duration> retry_at_;
  bool current_ = false;
  bool excused_ = false;
  bool does_without_notes_ = false;
  bool was_erased_ = false;
  Duration started_;
  Duration without_rivals_at_ = started_;
  std::map<NodeName, Duration> sent_at_;  // of the present copy, or when it was first missed
};

}  // namespace weir::office
