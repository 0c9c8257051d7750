// What one replica has heard from a plant: which files are news and which are replays, what the
// newest says, and up to which moment the office has everything.
#pragma once

#include <deque>
#include <optional>

#include "link/format/manifest.h"
#include "office/lag/complete_through.h"
#include "office/lag/heard_diodes.h"
#include "office/lag/lag.h"

namespace weir::office {

struct SessionMark {
  static constexpr size_t kPackedFields = 2;

  uint64_t session = 0;
  uint64_t counter = 0;  // the highest heard
  uint32_t link = 0;
};

// What is worth keeping through a restart.
struct ManifestMemory {
  LagMemory lag;
  std::vector<SessionMark> sessions;  // the last few, oldest first
};

class ManifestTracker {
 public:
  ManifestTracker(Duration transit, ManifestMemory memory,
                  const CompleteThrough::Saved& saved = {});

  // A manifest of the chain's own history. `applied` is where the store stands.
  void heard(const Manifest& manifest, uint64_t file_bytes, Instant arrived,
             const Boundary& applied, const Passage& passage = {});
  // Of a plant that has no quorum, or another history: only its health counts.
  void overheard(const Manifest& manifest, Duration now);
  void applied(const Boundary& boundary, int64_t wall_now_ns);
  // Forgets what was heard of the history, and keeps what holds for any that follows.
  void start_over(bool keep_sessions);
  // The store has lost the end of what it held.
  void retract() { complete_.reset(); }
  CompleteThrough& through() { return through_; }
  const CompleteThrough& through() const { return through_; }
  void suggest_offset(std::optional<Duration> offset) { estimator_.suggest_offset(offset); }
  // A peer's `plant_clock`, which came at `now`.
  void suggest_clock(const PlantClock& clock, Duration now);
  std::optional<PlantClock> plant_clock(Duration now) const;
  // Whether every other replica has long heard nothing, and would by now have had this one's last
  // file. This machine may then have stood still, so it tells neither the silence nor the lag.
  void set_contradicted(bool is_contradicted) { is_contradicted_ = is_contradicted; }
  bool is_contradicted() const { return is_contradicted_; }
  // In a fork, the baseline may stem from the other history's files. So the lag is then told only
  // if the plant's wall time does not make it longer.
  void heed_fork(bool is_forked, Instant now);

  // The newest manifest of the sending plant node, and when it came. What it says of repeats
  // holds for all diodes together.
  const std::optional<Manifest>& newest() const { return newest_; }
  std::optional<Duration> heard_at() const { return heard_at_; }
  const std::optional<PlantHealth>& health() const { return health_; }
  bool plant_has_quorum() const { return plant_has_quorum_; }
  // Its log time, and when it left: by the clock that says `now`, or by two of the plant's if
  // that is earlier.
  std::optional<Instant> last_file(Instant now) const;
  // When a file last came whose health alone counted.
  std::optional<Duration> overheard_at() const { return overheard_at_; }
  // When the oldest manifest came whose head is still not applied.
  std::optional<Duration> behind_since() const;

  Result<Duration> lag(Duration now) const;
  // What it would be if the store ended there.
  Result<Duration> lag_of(const Boundary& last, Duration now) const;
  // Of a lag that is known.
  LagBasis lag_basis(Instant now) const;
  std::optional<int64_t> complete_through_ns() const { return through_.ns(); }
  // What two of the plant's clocks said at the newest moment that the store has.
  std::optional<int64_t> plant_wall_ns() const;
  const HeardDiodes& diodes() const { return diodes_; }
  Duration transit() const { return transit_; }
  // How late the newest file was, at least, beyond the configured transit.
  Duration delay() const { return estimator_.delay(); }
  ManifestMemory memory() const { return {estimator_.memory(), sessions_}; }

 private:
  // A moment at which the plant's history ended at `head`.
  struct Moment {
    Position head;
    Instant plant;
    std::optional<Duration> office_time;
    std::optional<int64_t> office_wall_ns;
    LagBasis basis{};
    Duration heard_at{};
    uint64_t hash = 0;  // at `head`, while it is awaited
    Duration stamp_lead{};
    Duration earlier_lead{};  // the greater of that and the last file's, for the boundaries between
  };

  enum class Novelty : uint8_t { replay, known_session, new_session };

  Novelty note(const Manifest& manifest);
  bool takes_over(const Manifest& manifest, Novelty novelty, Duration now) const;
  void take_news(const Manifest& manifest, Instant arrived, const Boundary& applied);
  void end_moments_before(Duration elected_at);
  Moment moment_at(Position head, Instant plant, Duration now) const;

  Duration transit_;
  LagEstimator estimator_;
  HeardDiodes diodes_;
  std::vector<SessionMark> sessions_;
  std::optional<Manifest> newest_;
  std::optional<Duration> heard_at_;
  std::optional<Duration> overheard_at_;
  std::optional<PlantHealth> health_;
  bool plant_has_quorum_ = true;
  std::deque<Moment> awaited_;  // whose heads are not applied yet
  std::optional<Moment> complete_;
  CompleteThrough through_;
  Duration newest_lead_{};
  bool is_contradicted_ = false;
  bool doubts_baseline_ = false;
  bool follows_ruling_ = false;  // so a peer may still reckon in the other history's log time
};

}  // namespace weir::office
