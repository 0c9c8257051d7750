// The time up to which a replica has everything that its plant saved. All its rules are here.
//
// It is the plant's wall time at the newest moment that the replica holds, but never later than the
// office's own clock allows: that moment was before the last file left, by at least the log time
// between the two. So a plant whose clocks are fast cannot vouch for the future.
//
// It is a maximum, so a plant whose clocks step back takes nothing away. Only a ruling lowers it,
// to the time at which the history that is now followed may have begun to save writes of its own.
// The time that was given before would then overstate, and the lower one would go back. So neither
// is shown until the new history has made up the difference.
//
// No restart lowers it either, so it is only ever a time that the disk can give again: one that was
// saved, or one that follows from the store's last boundary and a saved file.
#pragma once

#include <array>
#include <vector>

#include "office/lag/lag.h"
#include "span/model.h"

namespace weir::office {

class CompleteThrough {
 public:
  // Files overtake each other on their way to the replicas by less than this.
  static constexpr Duration kDisorderMax = 10s;

  // An operator's choice of another history.
  struct Ruling {
    uint64_t era = 0;                 // that it ended
    Position ended_at;                // shown
    std::optional<int64_t> began_ns;  // as in BreakRecord
    std::optional<int64_t> given_ns;  // the same
    Instant heard;                    // the chosen plant's log time, by the office's wall time
  };

  // Kept in a replica's store, and in its backups.
  struct Saved {
    static constexpr std::string_view kMagic = "WEIROTHR";
    static constexpr const char* kFileName = "complete-through";

    uint64_t rulings = 0;
    Position position;  // shown
    std::optional<int64_t> through_ns;
    std::optional<Instant> last_file;
    std::optional<int64_t> least_heard_ns;
  };

  struct Unchecked {
    std::optional<int64_t> through_ns;
    std::optional<int64_t> taken_back_ns;  // the boundary's own time, if its clock was fast
  };

  // `anchor` is a file that was heard before a restart.
  CompleteThrough(const std::optional<Anchor>& anchor, Saved saved);

  // All so far, oldest first. Call it before anything else.
  void follow(std::vector<Ruling> rulings);
  // Where the store stands, as a shown position.
  void stand_at(Position position);
  // A file that is newer than all before it, and is known to have been `on_its_way` for so long.
  void heard(Instant sent, int64_t arrived_wall_ns, Duration on_its_way);
  // The store has come to this boundary. Without a file to check it by, that changes nothing, and
  // the peers must tell.
  void reach(Instant boundary, int64_t wall_now_ns);
  // The same for a heartbeat: the store has all that was saved until `margin` before it.
  void reach_heartbeat(Instant moment, Duration margin, int64_t wall_now_ns);
  // A time that has passed these checks already, on a peer that stood no further than this replica.
  void vouch(std::optional<int64_t> through_ns) { through_ns_ = std::max(through_ns_, through_ns); }

  std::optional<int64_t> ns() const { return through_ns_; }
  // For a read whose replicas both lack a time: one that stops at a gap before a break, or of an
  // office that was filled from exports or from an earlier release's backup. It then goes by the
  // last boundary that is shown, which lies in `era`.
  Unchecked unchecked(uint64_t era, int64_t boundary_wall_ns, int64_t wall_now_ns,
                      int64_t now_ns) const;
  // What the eras before `era` vouch for. A new era begins by repeating older boundaries, and a
  // restored replica may have nothing else to go by.
  std::optional<int64_t> inherited_ns(uint64_t era, int64_t now_ns) const;
  // The latest time that a ruling has taken back, as SourceStatus::taken_back_ns. For all three,
  // `now_ns` is by the later of the two sides' clocks.
  std::optional<int64_t> taken_back_ns(int64_t now_ns) const;

  Saved saved() const;
  // One save at a time.
  Saved begin_saving();
  void end_saving(bool succeeded);

 private:
  void lower_to(std::optional<int64_t> ns);
  int64_t last_ruled_ns() const;
  std::optional<int64_t> set_right_ns(int64_t fast_ns) const;
  bool came_from_fast_clocks(std::optional<int64_t> given_ns, int64_t now_ns) const;

  std::vector<Ruling> rulings_;
  uint64_t rulings_heeded_;
  Position position_;
  std::optional<Instant> last_file_;  // its log time, and when it left by the office's clock
  std::array<std::optional<Instant>, 2> saved_files_;  // the disk has one of these
  // The least that the later of the two sides' clocks has said at a file since the last ruling.
  std::optional<int64_t> least_heard_ns_;
  std::optional<int64_t> through_ns_;
  std::optional<int64_t> unsaved_ns_;
  std::optional<int64_t> saving_ns_;
  // A time that holds only once the store has come as far again, and that bounds any other so long.
  std::optional<std::pair<Position, int64_t>> ahead_;
};

}  // namespace weir::office
