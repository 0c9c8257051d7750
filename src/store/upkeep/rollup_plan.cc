#include "store/upkeep/rollup_plan.h"

#include "store/write/merge_plan.h"

namespace weir::storage {
namespace {

constexpr int64_t kFanIn = 8;
// With a seal a minute, the smallest rollups have an hour and the largest 23 days.
constexpr uint64_t kLargestRatio = kFanIn * kFanIn * kFanIn;
constexpr uint64_t kBytesMax = uint64_t{4} << 30;
// A step then takes a few seconds, and a scan keeps all its files open.
constexpr uint64_t kStepRowsMax = 1'000'000'000;
constexpr size_t kStepFilesMax = 256;

class Planner {
 public:
  Planner(const History& history, const SnapshotParts& parts,
          absl::FunctionRef<uint64_t(const Cover&)> bytes_of,
          absl::FunctionRef<bool(const RollupRun&)> visit)
      : history_(history),
        parts_(parts),
        retention_(history.context().options),
        least_seals_(history.context().options.rollup_seals),
        bytes_of_(bytes_of),
        visit_(visit) {}

  bool plan_era(size_t index) {
    Range range = plainly_read(parts_.eras[index]);
    range.last = std::min(range.last, history_.ingesters()[index]->era().sealed().position());
    if (range.after >= range.last) return false;
    size_t begin = piece_at(parts_, index, range.after + 1) - parts_.pieces.begin();
    const size_t end = piece_at(parts_, index, range.last + 1) - parts_.pieces.begin();
    if (begin < end && header(begin).after.position < range.after) ++begin;
    return plan_runs(begin, end, least_seals_ * kLargestRatio, true);
  }

 private:
  const SpanHeader& header(size_t piece) const { return parts_.pieces[piece].stored.header(); }

  // Runs end at multiples of `seals`, as compacted files do, and so alike on all replicas.
  bool plan_runs(size_t begin, size_t end, uint64_t seals, bool are_final) {
    const auto seals_through = [seals](const Piece& piece) {
      return (piece.stored.header().seals_after + seals - 1) / seals * seals;
    };
    const auto first = parts_.pieces.begin();
    while (begin < end) {
      const uint64_t through = seals_through(parts_.pieces[end - 1]);
      const size_t start =
          std::ranges::lower_bound(first + begin, first + end, through, {}, seals_through) - first;
      if (plan_run({start, end, nullptr, are_final}, seals, through)) return true;
      end = start;
    }
    return false;
  }

  bool plan_run(RollupRun run, uint64_t seals, uint64_t seals_through) {
    const auto covers = covers_in(parts_, run.begin, run.end);
    if (!covers.empty() && covers.front().begin <= run.begin && covers.front().end >= run.end) {
      run.cover = covers.data();
      return run.cover->begin == run.begin && run.cover->end == run.end && visit_(run);
    }
    const size_t index = parts_.pieces[run.begin].era;
    const Era& era = history_.ingesters()[index]->era();
    const bool is_least = seals == least_seals_;
    uint64_t bytes = 0;
    for (const Cover& cover : covers) bytes += bytes_of_(cover);
    const Duration youngest = history_.age_of(index, header(run.end - 1));
    const Duration length = length_of(run, seals);
    if (!is_least && (bytes > kBytesMax || length > next_keep(youngest) / kFanIn)) {
      return plan_runs(run.begin, run.end, seals / kFanIn, run.is_final);
    }
    // Each file that retention removes or thins would spoil the rollup.
    const Duration soon = history_.age_of(index, header(run.begin)) + length / kFanIn;
    if (retention_.stage(youngest) != retention_.stage(soon)) return false;
    // By then compaction has made the files that are quickest to read.
    const bool is_due =
        era.complete() || seals_through + least_seals_ / kFanIn <= era.sealed().seals;
    run.is_small_step = is_least || is_small_step(run, covers);
    if (is_due && (is_least || is_thinned_alike(run)) && visit_(run)) return true;
    return !is_least && plan_runs(run.begin, run.end, seals / kFanIn, false);
  }

  // Of that many seals, at the pace of this run.
  Duration length_of(const RollupRun& run, uint64_t seals) const {
    const SpanHeader& first = header(run.begin);
    const SpanHeader& last = header(run.end - 1);
    const auto own =
        static_cast<int64_t>(std::max<uint64_t>(last.seals_after - first.seals_before, 1));
    return (last.last.log_time - first.after.log_time) / own * static_cast<int64_t>(seals);
  }

  Duration next_keep(Duration age) const {
    Duration next = Duration::max();
    for (const Duration keep : retention_.lengths()) {
      if (keep > age) next = keep;
    }
    return next;
  }

  // The oldest files are thinned first.
  bool is_thinned_alike(const RollupRun& run) const {
    return parts_.pieces[run.begin].stored.file->name().thinned ==
           parts_.pieces[run.end - 1].stored.file->name().thinned;
  }

  bool is_small_step(const RollupRun& run, std::span<const Cover> covers) const {
    uint64_t rows = 0;
    for (size_t piece = run.begin, files = 0; piece < run.end; ++piece) {
      if (!covers.empty() && piece >= covers.front().begin) {
        piece = covers.front().end - 1;
        covers = covers.subspan(1);
        continue;
      }
      rows += header(piece).row_count;
      ++files;
      if (files > kStepFilesMax || rows > kStepRowsMax) return false;
    }
    return true;
  }

  const History& history_;
  const SnapshotParts& parts_;
  const Retention retention_;
  const uint64_t least_seals_;
  const absl::FunctionRef<uint64_t(const Cover&)> bytes_of_;
  const absl::FunctionRef<bool(const RollupRun&)> visit_;
};

}  // namespace

void for_each_run(const History& history, const SnapshotParts& parts,
                  absl::FunctionRef<uint64_t(const Cover&)> bytes_of,
                  absl::FunctionRef<bool(const RollupRun&)> visit) {
  Planner planner(history, parts, bytes_of, visit);
  for (size_t era = parts.eras.size(); era-- > 0;) {
    if (planner.plan_era(era)) return;
  }
}

}  // namespace weir::storage
