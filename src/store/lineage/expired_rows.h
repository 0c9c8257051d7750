// Tells each snapshot of a history what retention has taken out of it. On the loop.
//
// Each replica erases in its own time, and a peer may supply a file that is thinned already. So
// readers hide whatever lies under the floors, and all replicas answer alike.
#pragma once

#include <set>

#include "store/common/options.h"
#include "store/read/snapshot_parts.h"
#include "store/write/merge_plan.h"

namespace weir::storage {

class History;

class ExpiredRows {
 public:
  // What RetentionControl knows, besides the store's options.
  struct Facts {
    std::vector<RetentionSetting> so_far;  // those that may have thinned files
    // This node's setting, while none is on record since an upgrade or a restore.
    std::optional<RetentionSetting> unconfirmed;
    bool restored = false;
    std::vector<HiddenRows> hidden;
    std::vector<HiddenRows> erasable;  // the part of that which may go from the files
    Position revived_through;
  };

  enum class Reach : uint8_t {
    whole_seals,
    open_seal_too,  // as earlier releases hid
    erased,         // of those, the files that show it
  };

  explicit ExpiredRows(const History& history) : history_(history) {}

  void set_facts(Facts facts);
  // Must follow each change to the files of the snapshots.
  void note_files(const std::vector<Piece>& files);
  void forget_files() { files_ = {}; }

  // `parts` has its eras and pieces.
  void add_to(SnapshotParts& parts);

  // How far each length of `setting` reaches into `pieces`.
  std::vector<HiddenRows> expired_by(const PieceList& pieces, const RetentionSetting& setting,
                                     Reach reach) const;
  // The shown position up to which every series is on record as expired.
  Position all_expired_through() const;
  Position all_erasable_through() const;
  // Each length of the setting in force, longest first, with the shown position to thin through.
  std::vector<std::pair<Duration, Position>> erasable_by_rules() const;
  // Each with the age that it had found the piece to have.
  std::vector<std::pair<Retention, Duration>> floors_that_reach(const Piece& piece,
                                                                bool without_rules_too) const;
  // Those of rules for single series that end at these shown positions.
  std::vector<HiddenRows> floors_within(Range range) const;
  Duration age_of(const Piece& piece) const;

 private:
  struct Files {
    size_t thinned_count = 0;   // up to the last that lacks rows
    std::set<uint64_t> stages;  // in the names of those that do
    size_t annexed_count = 0;   // up to the last that has kept rollups
    // How many pieces each lapse covered when last asked, and whether any was still to be thinned.
    std::vector<std::pair<size_t, uint64_t>> lapse_ends;
    bool overdue = false;
    std::vector<HiddenAhead> hidden_ahead;  // of those
  };

  bool hides() const { return !facts_.unconfirmed; }
  Position all_through(const std::vector<HiddenRows>& floors) const;
  size_t count_hidden(const PieceList& pieces, Duration age) const;
  RetentionSetting own_setting() const;
  Position shown_end(const Piece& piece) const;
  const Stored& whole_of(const Piece& piece) const;
  size_t count_as_old_as(const PieceList& pieces, Duration age) const;
  size_t count_expired(const PieceList& pieces, Duration age) const;
  void add_lapses(SnapshotParts& parts);
  void add_formerly_hidden(SnapshotParts& parts) const;
  void add_unconfirmed(SnapshotParts& parts) const;
  void add_hidden(const Piece& piece, std::vector<HiddenAhead>& hidden) const;
  void add_erased(SnapshotParts& parts, size_t era, const Mark& through,
                  std::function<bool(const SeriesView&)> expired) const;
  void add_floor(SnapshotParts& parts) const;
  void add_erasures(SnapshotParts& parts) const;
  void add_lifted(const RetentionSetting& setting, SnapshotParts& parts) const;
  void add_rolled_up_without_floors(SnapshotParts& parts) const;
  void list_rule_sets();

  const History& history_;
  Facts facts_;
  std::vector<uint64_t> known_stages_;
  std::vector<uint32_t> rule_sets_used_;
  std::vector<uint32_t> rule_sets_known_;
  Files files_;
};

}  // namespace weir::storage
