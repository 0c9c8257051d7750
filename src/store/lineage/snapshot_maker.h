// Makes a history's snapshots. On the loop. One costs time for each live span, and for each file
// only when the files have changed.
#pragma once

#include "store/common/options.h"
#include "store/lineage/doubt.h"

namespace weir::storage {

class History;

class SnapshotMaker {
 public:
  explicit SnapshotMaker(const History& history) : history_(history) {}

  // The same object until `forget`, which must follow each change to the history.
  SnapshotPtr snapshot();
  void forget();

  // Whether any snapshot's rows were read since the last call.
  bool take_was_read() { return was_read_->exchange(false); }
  // Settings besides the store's options that may have thinned its files.
  void set_earlier_retention(std::vector<RetentionSetting> settings) {
    earlier_retention_ = std::move(settings);
  }
  // Whether the store's options are known to be in force, though it may not erase by them yet.
  void set_retention_known(bool known) { retention_known_ = known; }

  // For a lane: resolves the files of doubted stretches before a reader has to, and removes the
  // copies that are no longer needed. Null in a store without a doubted stretch.
  std::function<void()> stretch_work();

 private:
  // All pieces up to the working era's `sealed`.
  struct Files {
    std::vector<uint64_t> state;  // differs whenever the list would
    PieceList::Shared pieces;
    size_t thinned_count = 0;  // up to the last that lacks rows
    // How many pieces each lapse covered when last asked, and whether any was still to be thinned.
    std::vector<std::pair<size_t, uint64_t>> lapse_ends;
    bool overdue = false;
    std::vector<HiddenAhead> hidden_ahead;  // of those
  };

  std::vector<uint64_t> state_of_files() const;
  void list_files();
  void add_pieces(size_t era, Range range, std::vector<Piece>& pieces) const;
  EraView view_of(size_t era) const;
  Duration age_of(const Piece& piece) const;
  size_t count_as_old_as(const PieceList& pieces, Duration age) const;
  void add_stretch(SnapshotParts& parts, uint64_t& stages);
  bool hides_expired_rows() const;
  void add_lapses(SnapshotParts& parts);
  void add_hidden(const Piece& piece, std::vector<HiddenAhead>& hidden) const;
  void add_erased(SnapshotParts& parts, size_t era, const Mark& through,
                  std::function<bool(const SeriesView&)> expired) const;
  void add_erasures(SnapshotParts& parts) const;
  void add_erasures_by(const RetentionSetting& setting, size_t count_max,
                       SnapshotParts& parts) const;

  const History& history_;
  std::vector<RetentionSetting> earlier_retention_;
  bool retention_known_ = false;
  Files files_;
  SnapshotPtr snapshot_;
  std::vector<std::function<void()>> stretch_work_;  // for `snapshot_`
  std::shared_ptr<NewestMemo> memo_;
  std::pair<uint64_t, uint64_t> memo_state_;  // the rewrites and the erasure that it is for
  std::shared_ptr<std::atomic<bool>> was_read_ = std::make_shared<std::atomic<bool>>(false);
};

}  // namespace weir::storage
