#include "store/read/series_fold.h"

#include "store/read/row_stream.h"
#include "store/read/summary_list.h"
#include "store/rollup/polling_period.h"

namespace weir {

using namespace storage;

namespace {

// What things cost, in raw rows: to begin a scan, to look into a file, and to decode a summary.
constexpr double kScanCost = 4000;
constexpr double kFileCost = 4000;
constexpr double kSummaryCost = 25;

std::atomic<uint64_t> rows_taken = 0;

// Counts the samples before a summary that are surely those that it was made after.
class Rhythm {
 public:
  // Whether this one, which is the next, is in rhythm.
  bool pass(const ListedSummary& one, bool is_clean) {
    if (one.summary != next_ || one.summary == one.track->summaries.data()) samples_ = 0;
    next_ = one.summary + 1;
    return std::exchange(samples_, is_clean ? samples_ + one.summary->count : 0) >=
           PollingPeriod::kGaps;
  }

 private:
  const Summary* next_ = nullptr;
  uint64_t samples_ = 0;
};

// Gives a fold one series.
class Feeder {
 public:
  Feeder(const Snapshot& raw, const Selection& selection, SeriesId series, SeriesFold& fold)
      : raw_(raw), selection_(selection), series_(series), fold_(fold) {}

  // `others` has the rows outside the rollups.
  Status run(std::span<const ListedSummary> listed, RowStream& others) {
    Rhythm rhythm;
    for (const ListedSummary& one : listed) {
      const Summary& summary = *one.summary;
      WEIR_ASSIGN(bool is_touched, others.has_row(series_, summary.last_ns));
      if (is_touched && summary.first_ns > INT64_MIN) {
        rhythm = {};
        WEIR_TRY(add_others(others, summary.first_ns - 1));
        WEIR_ASSIGN(is_touched, others.has_row(series_, summary.last_ns));
      }
      const bool is_clean = one.is_clean && !is_touched;
      const bool is_in_rhythm = rhythm.pass(one, is_clean);
      if (is_clean && summary.kind == Summary::Kind::sample) {
        WEIR_TRY(add_sample(summary));
      } else if (is_clean && fold_.can_take(summary, is_in_rhythm)) {
        WEIR_TRY(take(one));
      } else {
        WEIR_TRY(others.feed(series_, summary.last_ns, nullptr));
        if (deferred_ && deferred_->to_ns < summary.first_ns && lacks_deferred_ != one.lacks_rows())
          WEIR_TRY(add_deferred());
        defer(summary);
        lacks_deferred_ = lacks_deferred_ || one.lacks_rows();
      }
    }
    if (is_after_a_rollup()) WEIR_TRY(resume());
    WEIR_TRY(add_deferred());
    rows_taken += rows_taken_;
    return add_others(others, INT64_MAX);
  }

 private:
  // Neighbouring summaries that cannot be used share one scan.
  void defer(const Summary& summary) {
    if (!deferred_)
      deferred_ = {{series_}, std::max(summary.first_ns, selection_.from_ns), INT64_MIN};
    deferred_->to_ns = std::max(deferred_->to_ns, std::min(summary.last_ns, selection_.to_ns));
  }

  Status add_deferred() {
    if (!deferred_) return ok();
    WEIR_TRY(resume());
    if (std::exchange(lacks_deferred_, false)) {
      const Selection gone = *std::exchange(deferred_, {});
      return fold_.lack(
          {.kind = Summary::Kind::blind_hole, .first_ns = gone.from_ns, .last_ns = gone.to_ns});
    }
    return RowStream(raw_.scan(*std::exchange(deferred_, {}))).feed(series_, INT64_MAX, &fold_);
  }

  Status add_others(RowStream& others, int64_t to_ns) {
    WEIR_ASSIGN(const bool any, others.has_row(series_, to_ns));
    if (!any) return ok();
    WEIR_TRY(add_deferred());
    WEIR_TRY(resume());
    return others.feed(series_, to_ns, &fold_);
  }

  Status add_sample(const Summary& sample) {
    WEIR_TRY(add_deferred());
    WEIR_TRY(resume());
    clear_rows(rows_);
    sample.append_first(rows_, series_);
    return fold_.add(rows_, 0, 1);
  }

  Status take(const ListedSummary& one) {
    WEIR_TRY(add_deferred());
    taken_ = &one;
    rows_taken_ += one.summary->count;
    return fold_.take(*one.summary);
  }

  bool is_after_a_rollup() const {
    return taken_ != nullptr && taken_->summary == &taken_->track->summaries.back();
  }

  Status resume() {
    if (taken_ == nullptr || !fold_.follows_rhythm()) return ok();
    if (is_after_a_rollup()) {
      fold_.resume(std::exchange(taken_, nullptr)->track->last_times_ns);
      return ok();
    }
    const ListedSummary& taken = *std::exchange(taken_, nullptr);
    const Summary* last = taken.summary;
    const Summary* first = last;
    for (uint64_t samples = last->count;
         samples <= PollingPeriod::kGaps && first != taken.track->summaries.data();)
      samples += (--first)->count;
    if (taken.is_kept && (taken.spare == nullptr || taken.spare->from_ns > first->first_ns)) {
      fold_.resume({});
      return ok();
    }
    Selection tail{{series_}, first->first_ns, last->last_ns};
    if (first == last && last->is_run()) {
      const auto reach_ns = static_cast<int64_t>(PollingPeriod::kGaps) * last->gap_max_ns;
      tail.from_ns = tail.to_ns - std::min(tail.to_ns - tail.from_ns, reach_ns);
    }
    PollingPeriod period;
    for (const auto scan = raw_.scan(tail, {.values = false});;) {
      WEIR_ASSIGN(const bool more, scan->next(rows_));
      if (!more) break;
      for (const int64_t time_ns : rows_.time_ns) period.note(time_ns);
    }
    fold_.resume(period.last_times_ns());
    return ok();
  }

  const Snapshot& raw_;
  const Selection& selection_;
  const SeriesId series_;
  SeriesFold& fold_;
  std::optional<Selection> deferred_;
  bool lacks_deferred_ = false;
  const ListedSummary* taken_ = nullptr;  // if the fold has had no rows since
  uint64_t rows_taken_ = 0;
  Rows rows_;
};

// A thinned file has no other rows of a series that has spare ones.
Snapshot with_rows_of(const Snapshot& snapshot, std::span<const Cover> annexes) {
  if (std::ranges::all_of(annexes, std::logical_not(), &Cover::spare_rows)) return snapshot;
  const PieceList& all = snapshot.parts().pieces;
  const auto pieces = std::make_shared<std::vector<Piece>>(all.begin(), all.end());
  for (const Cover& annex : annexes) {
    Stored& stored = (*pieces)[annex.begin].stored;
    if (annex.spare_rows) stored = {annex.spare_rows, stored.file};
  }
  auto parts = std::make_shared<SnapshotParts>(snapshot.parts());
  parts->pieces = {pieces, {}};
  return Snapshot(std::move(parts), snapshot.progress());
}

class RolledReader {
 public:
  RolledReader(const Snapshot& snapshot, const Selection& selection,
               std::span<const Cover* const> covers, std::span<const Cover> annexes,
               SummaryLister& lister, SeriesFold& fold)
      : snapshot_(with_rows_of(snapshot, annexes)),
        selection_(selection),
        fold_(fold),
        lister_(lister),
        uncovered_(narrowed_to(snapshot, selection, covers)) {}

  Status run() {
    for (size_t index = 0; index < selection_.series.size(); ++index) {
      const SeriesId series = selection_.series[index];
      fold_.begin(series);
      WEIR_ASSIGN(const auto listed, summaries_worth_using(series));
      if (listed) {
        WEIR_TRY(Feeder(snapshot_, selection_, series, fold_)
                     .run(*listed, others_.from(uncovered_, selection_, index)));
        all_.pass(outlook_);
      } else {
        WEIR_TRY(all_.from(snapshot_, selection_, index).feed(series, INT64_MAX, &fold_));
      }
      WEIR_TRY(fold_.end());
      if (snapshot_.progress()) WEIR_TRY(snapshot_.progress()());
    }
    return ok();
  }

 private:
  // A scan that neighbouring series share, as they share blocks.
  class SharedScan {
   public:
    RowStream& from(const Snapshot& snapshot, const Selection& selection, size_t index) {
      rows_behind_ = 0;
      if (stream_) return *stream_;
      const auto first = selection.series.begin() + static_cast<ptrdiff_t>(index);
      return stream_.emplace(
          snapshot.scan({{first, selection.series.end()}, selection.from_ns, selection.to_ns}));
    }
    // For a series that does without it. Beginning again may cost less than passing over its rows.
    void pass(const SummaryLister::Outlook& series) {
      rows_behind_ += series.rows;
      if (rows_behind_ > kScanCost + kFileCost * series.files) stream_.reset();
    }

   private:
    std::optional<RowStream> stream_;
    double rows_behind_ = 0;
  };

  Result<std::optional<std::span<const ListedSummary>>> summaries_worth_using(SeriesId series) {
    const Result<SummaryLister::Outlook> outlook = lister_.seek(series);
    outlook_ = outlook.value_or(SummaryLister::Outlook{});
    if (!outlook.ok() || outlook->has_kept) {
      if (!snapshot_.parts().reads_kept_rollups) return std::nullopt;
      WEIR_TRY(outlook.status());
      fold_.meet_kept_rollups();
      WEIR_ASSIGN(const auto all, lister_.list());
      return all;
    }
    const double raw_cost = outlook_.rows + (kScanCost + kFileCost * outlook_.files) /
                                                static_cast<double>(selection_.series.size());
    if (kSummaryCost * outlook_.summaries > raw_cost + kScanCost) {
      return std::nullopt;
    }
    const auto listed = lister_.list();
    if (!listed.ok() || !is_worth_using(*listed)) return std::nullopt;
    return *listed;
  }

  // Each stretch that the fold cannot take needs a scan of its own.
  bool is_worth_using(std::span<const ListedSummary> listed) const {
    double taken = 0;
    double left = 0;
    double scans = 0;
    Rhythm rhythm;
    for (bool was_taken = true; const ListedSummary& one : listed) {
      const bool is_in_rhythm = rhythm.pass(one, one.is_clean);
      const bool is_taken = one.is_clean && (one.summary->kind == Summary::Kind::sample ||
                                             fold_.can_take(*one.summary, is_in_rhythm));
      (is_taken ? taken : left) += static_cast<double>(one.summary->count);
      if (std::exchange(was_taken, is_taken) && !is_taken) ++scans;
    }
    if (left == 0 || snapshot_.parts().prefers_rollups) return true;
    const double file_cost = kFileCost * outlook_.files;
    return kScanCost * scans + file_cost * left / (taken + left) <
           taken + file_cost / static_cast<double>(selection_.series.size());
  }

  const Snapshot snapshot_;
  const Selection& selection_;
  SeriesFold& fold_;
  SummaryLister& lister_;
  SummaryLister::Outlook outlook_;  // of the present series
  const Snapshot uncovered_;
  SharedScan all_;
  SharedScan others_;  // of `uncovered_`
};

}  // namespace

Status fold_rows(const Snapshot& snapshot, const Selection& selection, SeriesFold& fold) {
  const SnapshotParts& parts = snapshot.parts();
  const std::vector<const Cover*> covers = covers_of(parts, selection.from_ns, selection.to_ns);
  // In less time, a scan looks into no more files than the rollups have.
  const bool is_long = __int128{selection.to_ns} - selection.from_ns > 4 * Summary::kGrainNs;
  std::vector<const Cover*> sources = covers;
  std::vector<Cover> annexes;
  if (parts.reads_kept_rollups) {
    WEIR_ASSIGN(annexes, annexes_of(parts, covers, selection.from_ns, selection.to_ns));
    for (const Cover& annex : annexes) sources.push_back(&annex);
  }
  if (!sources.empty() && (is_long || parts.prefers_rollups || parts.reads_kept_rollups) &&
      !snapshot.is_overlaid()) {
    WEIR_ASSIGN(const DeletionIndex deletions,
                DeletionIndex::of_all(parts, selection, snapshot.progress()));
    SummaryLister lister(parts, selection, sources, deletions);
    return RolledReader(snapshot, selection, covers, annexes, lister, fold).run();
  }
  RowStream rows(snapshot.scan(selection));
  for (const SeriesId series : selection.series) {
    fold.begin(series);
    WEIR_TRY(rows.feed(series, INT64_MAX, &fold));
    WEIR_TRY(fold.end());
  }
  return ok();
}

bool is_mostly_rolled_up(const Snapshot& snapshot, int64_t from_ns, int64_t to_ns) {
  constexpr uint64_t kRatioMin = 50;
  const SnapshotParts& parts = snapshot.parts();
  const std::vector<const Cover*> covers = covers_of(parts, from_ns, to_ns);
  if (covers.empty()) return false;
  const auto rows_of = [&](const Piece& piece) {
    const SpanHeader& header = piece.stored.header();
    return header.min_time_ns <= to_ns && header.max_time_ns >= from_ns ? header.row_count : 0;
  };
  uint64_t outside = 0;
  for (const size_t index : pieces_outside(parts, covers)) outside += rows_of(parts.pieces[index]);
  uint64_t all = 0;
  for (const Piece& piece : parts.pieces) all += rows_of(piece);
  return all > kRatioMin * outside;
}

uint64_t rows_taken_from_rollups() { return rows_taken; }

}  // namespace weir
