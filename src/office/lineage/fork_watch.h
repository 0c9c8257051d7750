// Whether another history claims a replica's source, and which one a new lineage would follow.
#pragma once

#include "office/cluster/directory.h"
#include "office/lag/manifest_tracker.h"
#include "office/lineage/foreign_landmarks.h"
#include "office/lineage/parting_search.h"
#include "store/office_store.h"

namespace weir::office {

struct ForkMemory {
  std::optional<Fork> fork;
  // The plant that has come the furthest since this many rulings, as far as files tell. The store
  // may lack its epochs, which are then all that shows another plant to be a rival.
  uint64_t rulings = 0;
  Descent furthest;
};

class ForkWatch {
 public:
  enum class Claim : uint8_t {
    own,
    rival,
    retired,  // an operator has set that history aside, so its files are replays
  };

  // The references are the replica's own members.
  ForkWatch(Runtime& runtime, const OfficeStore& store, const SourceRecord& record,
            const ManifestTracker& hearing, ForkMemory memory)
      : runtime_(runtime),
        store_(store),
        record_(record),
        manifests_(hearing),
        fork_(std::move(memory.fork)),
        rulings_(memory.rulings),
        furthest_(std::move(memory.furthest)),
        own_search_(runtime, store, PartingSearch::Among::applied),
        rival_search_(runtime, store, PartingSearch::Among::applied_and_held) {}

  // Declares a fork for a rival. `is_set_aside` may be known though the file's epoch goes on.
  Claim judge(const Manifest& manifest, bool is_set_aside = false);
  // Not while the store is between two lineages. Says whether the store has shown that this
  // replica had taken a rival for the chain's own.
  bool tick();
  void declare(std::string evidence);
  void adopt(const std::optional<Fork>& peers_fork);
  // For a replica that had forgotten the chain's history. Says whether it had taken another.
  bool take_for_own(const Descent& history);
  // Call it when the record has changed. Says whether a dismissal has set aside the history that
  // this replica had taken for the chain's own.
  bool heed_rulings();
  // A span that was on its way when the fork was found may have made the rival's epoch the chain's
  // own. A dismissal must not set that aside.
  void heed_store();

  const std::optional<Fork>& fork() const { return fork_; }
  const Descent& furthest() const { return furthest_; }
  ForkMemory memory() const { return {fork_, rulings_, furthest_}; }
  // Whether the chain's own history is known to have this epoch.
  bool is_own(uint64_t epoch) const;
  // Whether the packets of a file with this newest epoch and head are known to be of no use.
  bool is_foreign(uint64_t epoch, const Landmark& head) const;
  // Boundaries by which a file is known not to be of the chain's own history. Empty once the chain
  // is not forked, and no such file has come for a while.
  std::vector<Landmark> foreign_landmarks() const;
  // If the rival parted only in what is held behind a gap: how far it has the chain's own history.
  // The gap may be filled up to there, whichever history is chosen.
  std::optional<Position> shared_gap_end() const;
  // Whether every sender in this epoch, dismissed or not, is known to share the gap up to `end`.
  bool shares_gap(uint64_t epoch, Position end) const;
  // Empty without a fork, or until a plant has been heard and its landmarks checked.
  std::optional<Successor> successor() const;

 private:
  struct Heard {
    uint64_t session = 0;
    Duration log_time{};
    Duration at{};
    Position position;  // of the store
  };

  struct Beginning {
    Descent rival;
    std::optional<int64_t> wall_ns;
  };

  bool is_still_sent(const Manifest& retired);
  std::optional<std::string> evidence_against(const Manifest& manifest) const;
  bool is_retired(uint64_t epoch, Position head) const;
  bool adopt_kept();
  void note_other(Descent other);
  bool follow_store();
  void look_for_partings();
  void look_for_stray_spans();
  void note_parting(const PartingSearch::Finding& found);
  void note_rival(const Manifest& manifest);

  Runtime& runtime_;
  const OfficeStore& store_;
  const SourceRecord& record_;
  const ManifestTracker& manifests_;
  std::optional<Fork> fork_;
  uint64_t rulings_;
  std::optional<size_t> breaks_;  // how many the record had when it last changed
  Descent furthest_;
  std::optional<Manifest> own_;    // the last to arrive that passed for the chain's own
  std::optional<Manifest> rival_;  // its newest
  PartingSearch own_search_;
  PartingSearch rival_search_;
  // By head, the furthest that have passed for its own since the fork. A plant that was resumed
  // with its memory does so too, until its landmarks have been checked.
  std::map<Landmark, Manifest> own_since_fork_;
  ForeignLandmarks rival_landmarks_;
  ForeignLandmarks set_aside_landmarks_;
  std::optional<Beginning> beginning_;  // as the rival's first files showed it
  // How far each history has been heard that was taken for a rival since the last break.
  std::vector<Descent> others_;
  Duration rival_heard_at_{};
  Duration set_aside_heard_at_{};
  std::optional<Heard> retired_since_;
};

}  // namespace weir::office
