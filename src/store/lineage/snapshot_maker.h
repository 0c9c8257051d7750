// Makes a history's snapshots. On the loop. One costs time for each live span, and for each file
// only when the files have changed.
#pragma once

#include "store/common/options.h"
#include "store/lineage/expired_rows.h"

namespace weir::storage {

class History;
class Rollup;
class SeamFinder;

class SnapshotMaker {
 public:
  explicit SnapshotMaker(const History& history) : history_(history) {}

  // The same object until `forget`, which must follow each change to the history.
  SnapshotPtr snapshot();
  void forget();
  // Later snapshots use those of them that are of their files.
  void set_rollups(std::vector<std::shared_ptr<const Rollup>> rollups);
  // Differs whenever a snapshot's files would.
  std::vector<uint64_t> state_of_files() const;

  // Whether any snapshot's rows were read since the last call.
  bool take_was_read() { return was_read_->exchange(false); }
  void set_retention(ExpiredRows::Facts facts) { expired_.set_facts(std::move(facts)); }
  // As ExpiredRows says it of the present snapshot.
  std::vector<HiddenRows> expired_by(const RetentionSetting& setting,
                                     ExpiredRows::Reach reach = ExpiredRows::Reach::whole_seals);
  const ExpiredRows& expired() const { return expired_; }

  // For a lane: resolves the files of doubted stretches before a reader has to, and removes the
  // copies that are no longer needed. Null in a store without a doubted stretch.
  std::function<void()> stretch_work();
  // Where the era's seam ends, if that has been found yet.
  std::optional<Position> end_of_seam(size_t era) const;

 private:
  // All pieces up to the working era's `sealed`.
  struct Files {
    std::vector<uint64_t> state;
    PieceList::Shared pieces;
    std::shared_ptr<const std::vector<Cover>> covers;
  };

  // What `list_series` last made of the first two.
  struct Listing {
    std::vector<std::shared_ptr<const IdMap>> ids;
    SeriesId registered = 0;
    SeriesId series_count = 0;
    std::shared_ptr<const std::vector<SeriesId>> absent;
  };

  void list_files();
  void add_pieces(size_t era, Range range, std::vector<Piece>& pieces) const;
  EraView view_of(size_t era) const;
  void add_listing(SnapshotParts& parts);
  std::function<bool(SeriesId)> rules_that_expired(const Piece* piece, const SnapshotParts& parts,
                                                   uint64_t& stages);
  void add_stretch(SnapshotParts& parts, uint64_t& stages);

  const History& history_;
  ExpiredRows expired_{history_};
  Files files_;
  std::vector<std::shared_ptr<const Rollup>> rollups_;
  Listing listing_;
  SnapshotPtr snapshot_;
  std::vector<std::function<void()>> stretch_work_;      // for `snapshot_`
  std::map<size_t, std::shared_ptr<SeamFinder>> seams_;  // by era; null if it has none
  std::shared_ptr<NewestMemo> memo_;
  std::pair<uint64_t, uint64_t> memo_state_;  // the rewrites and the erasure that it is for
  std::shared_ptr<std::atomic<bool>> was_read_ = std::make_shared<std::atomic<bool>>(false);
};

}  // namespace weir::storage
