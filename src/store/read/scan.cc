// The two ways to read a stream of versions: keeping the last of each sample, or the changes.
#include <algorithm>

#include "span/rows.h"
#include "store/read/erased_rows.h"
#include "store/read/versions.h"

namespace weir {

using namespace storage;

namespace {

// The rows whose next row is a later write of the same sample.
std::vector<size_t> rewritten_rows(const Rows& rows) {
  std::vector<size_t> found;
  const auto& times = rows.time_ns;
  for (auto same = std::adjacent_find(times.begin(), times.end()); same != times.end();
       same = std::adjacent_find(same + 1, times.end())) {
    const size_t row = same - times.begin();
    if (rows.series[row] == rows.series[row + 1]) found.push_back(row);
  }
  return found;
}

bool same_value(const Rows& rows, size_t a, size_t b) {
  if (rows.type[a] != rows.type[b]) return false;
  if (rows.type[a] != ValueType::string) return rows.bits[a] == rows.bits[b];
  return rows.texts[rows.bits[a]] == rows.texts[rows.bits[b]];
}

size_t bytes_of(const Rows& rows, size_t row) {
  constexpr size_t kRowBytes = 29;
  if (rows.type[row] != ValueType::string) return kRowBytes;
  return kRowBytes + sizeof(std::string) + rows.texts[rows.bits[row]].size();
}

// Batches of versions that never part a write from its rewrite: the last row of a batch, if it may
// yet be rewritten, also begins the next.
class Batches {
 public:
  template <class... Args>
  explicit Batches(Args&&... args) : versions_(std::forward<Args>(args)...) {}

  bool finished() const { return failure_.ok() && versions_.finished() && !carries(); }
  bool carries() const { return carried_.size() > 0; }

  Status next(Rows& rows, std::vector<RunSummary>& summaries) {
    clear_rows(rows);
    append_rows(rows, carried_, 0, carried_.size());
    clear_rows(carried_);
    if (failure_.ok()) failure_ = versions_.fill(rows, summaries);
    WEIR_TRY(failure_);
    if (rows.size() > 0 && versions_.may_rewrite(rows.series.back(), rows.time_ns.back())) {
      append_rows(carried_, rows, rows.size() - 1, rows.size());
    }
    return ok();
  }

 private:
  Versions versions_;
  Rows carried_;
  Status failure_;
};

class FinalScan final : public Scan {
 public:
  FinalScan(const std::shared_ptr<const SnapshotParts>& parts, const Selection& selection,
            ScanOptions options, DeletionIndex deletions, const Progress& progress)
      : batches_(parts, selection, std::move(options), std::move(deletions), progress,
                 Versions::Needless::overwritten) {}

  Result<bool> next(Rows& rows) override {
    clear_rows(rows);
    summaries_.clear();
    while (rows.size() == 0 && summaries_.empty()) {
      if (batches_.finished()) return false;
      WEIR_TRY(batches_.next(rows, summaries_));
      std::vector<size_t> dropped = rewritten_rows(rows);
      if (batches_.carries()) dropped.push_back(rows.size() - 1);
      drop_rows(rows, dropped);
    }
    return true;
  }

  const std::vector<RunSummary>& summaries() const override { return summaries_; }

 private:
  Batches batches_;
  std::vector<RunSummary> summaries_;
};

// Time ranges that together equal the selection's, each written in few enough spans for all their
// tables of ticks to stay loaded.
std::vector<Selection> split_by_time(const SnapshotParts& parts, const Selection& selection) {
  constexpr uint64_t kPositionsMax = 500'000;
  constexpr size_t kSpansMax = 256;
  std::vector<Selection> windows{selection};
  uint64_t positions = 0;
  size_t spans = 0;
  for (const Piece& piece : parts.pieces) {
    const int64_t edge_ns = piece.stored.header().max_time_ns;
    if (edge_ns < windows.back().from_ns || edge_ns >= selection.to_ns) continue;
    positions += piece.stored.range().last - piece.stored.range().after;
    if (++spans < kSpansMax && positions < kPositionsMax) continue;
    positions = spans = 0;
    windows.back().to_ns = edge_ns;
    windows.push_back({selection.series, edge_ns + 1, selection.to_ns});
  }
  return windows;
}

// Positions are dear to decode and most series have no corrections, so each group of series is
// first read without them, and then only the series and times that changed are read again.
class ChangeScan final : public CorrectionScan {
 public:
  ChangeScan(std::shared_ptr<const SnapshotParts> parts, const Selection& selection,
             Progress progress)
      : parts_(std::move(parts)),
        progress_(std::move(progress)),
        groups_(split(selection, 1 + selection.series.size() / kGroupSeries)) {}

  Result<bool> next(Corrections& corrections) override {
    clear_rows(corrections.before);
    clear_rows(corrections.after);
    while (corrections.before.size() == 0) {
      if (batches_ && !batches_->finished()) {
        WEIR_TRY(append_batch(corrections));
        continue;
      }
      if (next_group_ == groups_.size()) return false;
      WEIR_ASSIGN(const Changed changed, find_changed(groups_[next_group_]));
      ++next_group_;
      if (changed.bytes > kSortedBytesMax) {
        begin(changed.selection, true);
      } else if (changed.bytes > 0) {
        WEIR_TRY(read_by_time(changed.selection, corrections));
      }
    }
    return true;
  }

 private:
  static constexpr size_t kGroupSeries = 1024;
  static constexpr size_t kSortedBytesMax = 32 << 20;

  struct Changed {
    Selection selection;
    size_t bytes = 0;  // that its corrections take in memory
  };

  // Series by series, a long history would load each span's ticks again for each.
  Status read_by_time(const Selection& selection, Corrections& corrections) {
    for (const Selection& window : split_by_time(*parts_, selection)) {
      for (begin(window, true); !batches_->finished();) WEIR_TRY(append_batch(corrections));
    }
    sort_rows(corrections.before);
    sort_rows(corrections.after);
    return ok();
  }

  Status append_batch(Corrections& corrections) {
    WEIR_ASSIGN(const std::vector<size_t> changes, next_changes());
    for (const size_t row : changes) {
      append_rows(corrections.before, rows_, row, row + 1);
      append_rows(corrections.after, rows_, row + 1, row + 2);
    }
    return ok();
  }

  // Summaries skip the blocks that nothing rewrites. A deletion does not erase a correction.
  void begin(const Selection& selection, bool positions) {
    const ScanOptions options{positions, [](const RunSummary&) { return true; }};
    batches_.emplace(parts_, selection, options, DeletionIndex::of_expired(*parts_, selection),
                     progress_,
                     positions ? Versions::Needless::none : Versions::Needless::repeated);
  }

  // The rows of the next batch that a different value replaces.
  Result<std::vector<size_t>> next_changes() {
    std::vector<RunSummary> skipped;
    WEIR_TRY(batches_->next(rows_, skipped));
    std::vector<size_t> changes = rewritten_rows(rows_);
    std::erase_if(changes, [this](size_t row) { return same_value(rows_, row, row + 1); });
    return changes;
  }

  Result<Changed> find_changed(const Selection& group) {
    Selection changed{.from_ns = group.to_ns, .to_ns = group.from_ns};
    size_t bytes = 0;
    for (begin(group, false); !batches_->finished();) {
      WEIR_ASSIGN(const std::vector<size_t> changes, next_changes());
      for (const size_t row : changes) {
        if (changed.series.empty() || changed.series.back() != rows_.series[row]) {
          changed.series.push_back(rows_.series[row]);
        }
        changed.from_ns = std::min(changed.from_ns, rows_.time_ns[row]);
        changed.to_ns = std::max(changed.to_ns, rows_.time_ns[row]);
        bytes += bytes_of(rows_, row) + bytes_of(rows_, row + 1);
      }
    }
    return Changed{std::move(changed), bytes};
  }

  std::shared_ptr<const SnapshotParts> parts_;
  Progress progress_;
  std::vector<Selection> groups_;
  size_t next_group_ = 0;
  std::optional<Batches> batches_;
  Rows rows_;
};

class RefusedScan final : public Scan, public CorrectionScan {
 public:
  explicit RefusedScan(Status refusal) : refusal_(std::move(refusal)) {}

  Result<bool> next(Rows& /*rows*/) override { return refusal_; }
  Result<bool> next(Corrections& /*corrections*/) override { return refusal_; }
  const std::vector<RunSummary>& summaries() const override { return none_; }

 private:
  Status refusal_;
  std::vector<RunSummary> none_;
};

// Null if the selection may be read.
std::unique_ptr<RefusedScan> refusal_of(const SnapshotParts& parts, const Selection& selection) {
  Status kept = parts.guard ? parts.guard->check(selection) : ok();
  return kept.ok() ? nullptr : std::make_unique<RefusedScan>(std::move(kept));
}

}  // namespace

std::unique_ptr<Scan> Snapshot::scan(const Selection& selection, ScanOptions options) const {
  if (is_overlaid()) return overlay_->scan(selection);
  if (auto refusal = refusal_of(*parts_, selection)) return refusal;
  Result<DeletionIndex> deletions = DeletionIndex::of_all(*parts_, selection, progress_);
  if (!deletions.ok()) return std::make_unique<RefusedScan>(deletions.status());
  return std::make_unique<FinalScan>(parts_, selection, std::move(options), *std::move(deletions),
                                     progress_);
}

std::unique_ptr<CorrectionScan> Snapshot::corrections(const Selection& selection) const {
  if (auto refusal = refusal_of(*parts_, selection)) return refusal;
  return std::make_unique<ChangeScan>(parts_, selection, progress_);
}

}  // namespace weir
