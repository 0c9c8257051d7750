// The time up to which a replica has everything that its plant saved (docs/reference/clocks.md).
//
// It is the plant's wall time at the newest moment that the replica holds, but never later than the
// office's own clock allows: that moment was before the last file left, by at least the log time
// between the two. So it takes the clocks of both sides to vouch for a time. Log time omits the
// pause before an election, so a moment before the last one is also dated forward from an earlier
// moment.
//
// It is a maximum, and only an operator lowers it: by a ruling, or by accepting the clocks. Where a
// time that was given may overstate, and a lower one would go back, neither is shown. That is so
// after a ruling, until the new history has made up the difference, and after the office's
// clocks have gone back, until they have.
//
// No restart lowers it either, so it is only ever a time that the disk can give again: one that was
// saved, or one that follows from the store's last boundary and a saved file.
#pragma once

#include <array>
#include <vector>

#include "base/wire.h"
#include "link/format/manifest.h"
#include "office/lag/lag.h"
#include "query/sources.h"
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

  // A time that may have been given, and that none is shown below.
  struct Doubt {
    int64_t given_ns = 0;
    TimeDoubt cause{};

    // Whether it holds for the time itself, and so for each replica that has taken that over.
    bool spreads() const {
      return cause == TimeDoubt::clocks_went_back || cause == TimeDoubt::second_plant;
    }
  };

  // A heartbeat has said that nothing was saved after this boundary, until that time.
  struct Quiet {
    Instant after;
    int64_t until_ns = 0;
  };

  // What dates the moments that the last file cannot.
  struct Reckoning {
    Duration elected_at = Duration::min();  // that file's sender, in log time
    Duration plant_lead{};                  // of that sender's clock over the office's
    std::optional<Instant> dated;           // the last moment reached, and the time given to it
    bool began_empty = false;               // and has dated nothing since
  };

  // Kept in a replica's store, and in its backups.
  struct Saved {
    static constexpr std::string_view kMagic = "WEIROTHR";
    static constexpr const char* kFileName = "complete-through";
    static constexpr size_t kPackedFields = 5;

    uint64_t rulings = 0;
    Position position;  // shown
    std::optional<int64_t> through_ns;
    std::optional<Instant> last_file;
    wire::Retired<std::optional<int64_t>> least_heard_ns;
    uint64_t acceptances = 0;
    std::optional<Doubt> doubt;
    std::optional<Quiet> quiet;
    Duration stamp_lead{};
    Reckoning reckoning;
  };

  // What a read shows in place of `ns`.
  struct Caveat {
    std::optional<int64_t> sure_ns;
    std::optional<int64_t> doubted_ns;
    TimeDoubt doubt = TimeDoubt::plant_unheard;

    // `status` has the later `ns` of the read's replicas.
    void apply_to(SourceStatus& status) const;
  };

  // `anchor` is a file that was heard before a restart.
  CompleteThrough(const std::optional<Anchor>& anchor, const Saved& saved);

  // All so far, oldest first. Call it before anything else. Returns whether it has accepted clocks.
  bool follow(std::vector<Ruling> rulings, const ClockAcceptance& accepted);
  // Where the store stands, as a shown position, and the era that this lies in.
  void stand_at(Position position, uint64_t era);
  // A file that is newer than all before it, as ManifestTracker::last_file.
  void heard(Instant file, const Manifest& manifest);
  // A replica that began empty leaves it to such a peer to date what lies before an election.
  void set_peer_may_have_time(bool may) { peer_may_have_time_ = may; }
  // As PlantHealth::stamp_lead, for the moments that the store reaches next.
  void set_stamp_lead(Duration lead) { stamp_lead_ = lead; }
  // Such a moment's time, as far as two of the plant's clocks back it.
  std::optional<int64_t> backed_ns(int64_t stamp_ns) const;
  // The store has come to this boundary. Without a file to check it by, that changes nothing, and
  // the peers must tell.
  void reach(Instant boundary, int64_t wall_now_ns);
  // Whether it wants `reach` even for a boundary that it has had.
  bool lacks_time() const { return !through_ns_ || !reached_ns_; }
  // The same for a heartbeat: nothing was saved after `last`, until `margin` before it.
  void reach_heartbeat(const Boundary& last, Instant moment, Duration margin, int64_t wall_now_ns);
  // A time that has passed these checks already, on a peer that stood no further than this replica.
  void vouch(std::optional<int64_t> through_ns);
  // No clock that the office trusts says more than `wall_now_ns`. In these two, `file` is the last
  // one, if this process has heard it, and when it left by those clocks as they are now.
  void heed_clocks(int64_t wall_now_ns, std::optional<Instant> file);
  // This replica or a peer has found that the time may overstate.
  void doubt(Doubt doubt, std::optional<Instant> file);

  std::optional<int64_t> ns() const { return through_ns_; }
  // The latest time that a ruling has taken back, as SourceStatus::taken_back_ns.
  std::optional<int64_t> taken_back_ns() const;
  // `last` is the last boundary that is shown, and its era.
  Caveat caveat(const std::optional<std::pair<uint64_t, Boundary>>& last,
                int64_t wall_now_ns) const;

  Saved saved() const;
  // One save at a time.
  Saved begin_saving();
  void end_saving(bool succeeded);

 private:
  void heed_rulings(size_t count);
  int64_t reach_unsaved(Instant moment, Duration margin, int64_t latest_ns);
  std::optional<int64_t> latest_ns_of(Instant boundary) const;
  void end_quiet(Instant boundary);
  void lower_to(std::optional<int64_t> ns);
  void go_by(std::optional<Instant> file);
  std::span<const Ruling> rulings_since_acceptance() const;

  std::vector<Ruling> rulings_;
  uint64_t rulings_heeded_;
  ClockAcceptance accepted_;
  Position position_;
  std::optional<Instant> last_file_;                   // its log time, and when it left
  std::array<std::optional<Instant>, 2> saved_files_;  // the disk has one of these
  std::optional<int64_t> through_ns_;
  std::optional<int64_t> unsaved_ns_;
  std::optional<int64_t> saving_ns_;
  std::optional<int64_t> reached_ns_;  // by the clocks as they are now
  std::optional<Doubt> doubt_;
  std::optional<Quiet> quiet_;
  Duration stamp_lead_;
  Reckoning reckoning_;
  bool peer_may_have_time_;
  // Release 0.4.0 saved no reckoning, so only its saved time dates its saved position.
  std::optional<std::pair<Position, int64_t>> unreckoned_;
  // A time that holds only once the store has come as far again, and that bounds any other so long.
  std::optional<std::pair<Position, int64_t>> ahead_;
};

}  // namespace weir::office
