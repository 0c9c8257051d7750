#include "store/read/summarizer.h"

#include <cmath>

#include "base/all_equal.h"
#include "base/vectorized.h"
#include "store/common/gallop.h"

namespace weir::storage {
namespace {

using Kind = Summary::Kind;

// A silence or another kind of value ends a run, unless a quarter hour has had this many already.
constexpr size_t kGrainRunsMax = 8;
constexpr uint64_t kRowsPerFurtherRun = 1024;
// A slower series is read quickly enough from its raw rows, which take little more room.
constexpr uint64_t kRowsPerSummaryMin = 64;
constexpr size_t kFewSummaries = PollingPeriod::kGaps + 16;

Summary sample_at(const Rows& rows, size_t row) {
  Summary sample{
      .type = rows.type[row], .first_ns = rows.time_ns[row], .last_ns = rows.time_ns[row]};
  if (sample.type != ValueType::string) {
    sample.first_bits = sample.last_bits = rows.bits[row];
  } else if (const std::string& text = rows.texts[rows.bits[row]];
             text.size() <= Summary::kTextBytesMax) {
    sample.text = text;
  } else {
    sample.kind = Kind::blind_hole;
  }
  return sample;
}

bool may_be_in_a_run(const Summary& one) {
  return one.is_run() || (one.kind == Kind::sample && std::isfinite(one.first().value));
}

bool are_alike(const Summary& one, const Summary& other) {
  return one.type == other.type && one.text == other.text;
}

WEIR_VECTORIZED bool are_finite(std::span<const uint64_t> floats) {
  uint64_t beyond = 0;
  for (const uint64_t bits : floats) beyond |= (bits << 1 >> 53) + 1;
  return beyond < 0x800;
}

// The first of these rows that does not have the run's kind of value.
size_t end_of_alike(const Summary& run, const Rows& rows, size_t row, size_t end) {
  if (run.has_numbers() && rows.type[row] == run.type &&
      all_equal(std::span(rows.type).subspan(row, end - row)) &&
      (run.type != ValueType::float64 || are_finite({&rows.bits[row], end - row}))) {
    return end;
  }
  for (const size_t first = row; row < end && rows.type[row] == run.type; ++row) {
    if (row > first && rows.bits[row] == rows.bits[row - 1]) continue;
    if (run.has_numbers() ? !std::isfinite(value_as_double(run.type, rows.bits[row]))
                          : rows.texts[rows.bits[row]] != run.text) {
      break;
    }
  }
  return row;
}

}  // namespace

void Summarizer::open_run(const Summary& first) {
  open_ = {Kind::polled_run, first.type,       1,         first.first_ns, first.first_ns,
           first.first_bits, first.first_bits, first.text};
  if (!open_->has_numbers()) return;
  totals_.clear();
  totals_.count(first.first());
  climber_ = Climber(first.first());
}

// Adds the step to the first sample of `next`.
void Summarizer::step_to(const Summary& next) {
  Summary& run = *open_;
  if (run.has_numbers()) {
    totals_.step(run.last(), next.first());
    climber_.step(next.first());
  }
  run.gap_max_ns = std::max(run.gap_max_ns, next.first_ns - run.last_ns);
  run.last_ns = next.first_ns;
  run.last_bits = next.first_bits;
  ++run.count;
}

// Adds the samples of `next` after its first.
void Summarizer::go_through(const Summary& next) {
  Summary& run = *open_;
  if (run.has_numbers()) {
    totals_.steps(next);
    climber_.steps(next);
  }
  run.gap_max_ns = std::max(run.gap_max_ns, next.gap_max_ns);
  run.last_ns = next.last_ns;
  run.last_bits = next.last_bits;
  run.count += next.count - 1;
}

void Summarizer::begin(SeriesId series) {
  series_ = series;
  track_ = {};
  samples_ = 0;
  has_kept_ = false;
  resume({});
  grain_runs_ = 0;
}

Status Summarizer::add(const Rows& rows, size_t row, size_t end) {
  while (row < end) {
    if (const size_t next = extend(rows, row, end); next > row) {
      row = next;
      continue;
    }
    const Summary sample = sample_at(rows, row++);
    if (singles_left_ > 0) {
      --singles_left_;
      track_.summaries.push_back(sample);
    } else {
      reach(sample);
    }
    period_.note(sample.first_ns);
    ++samples_;
  }
  return ok();
}

// Adds rows to the open run, as far as they need no decision. Returns the first that does.
size_t Summarizer::extend(const Rows& rows, size_t row, size_t end) {
  constexpr size_t kRowsMax = 1024;
  if (!open_ || !open_->is_run()) return row;
  Summary& run = *open_;
  end = gallop(rows.time_ns, row, std::min(end, row + kRowsMax), end_of_grain(run.last_ns));
  if (end == row) return row;
  auto times_ns = std::span(rows.time_ns).subspan(row, end_of_alike(run, rows, row, end) - row);
  if (run.kind == Kind::polled_run) {
    times_ns = times_ns.first(period_.note_while_held(times_ns));
  } else {
    for (const int64_t time_ns :
         times_ns.last(std::min(times_ns.size(), PollingPeriod::kGaps + 1))) {
      period_.note(time_ns);
    }
  }
  if (times_ns.empty()) return row;
  if (run.has_numbers()) {
    totals_.steps(run.last(), times_ns, run.type, &rows.bits[row]);
    climber_.steps(times_ns, run.type, &rows.bits[row]);
    run.last_bits = rows.bits[row + times_ns.size() - 1];
  }
  run.gap_max_ns = std::max(run.gap_max_ns, gap_range(run.last_ns, times_ns).second);
  run.last_ns = times_ns.back();
  run.count += times_ns.size();
  samples_ += times_ns.size();
  return row + times_ns.size();
}

// Leaves `open_` ending with the first sample of `next`, which is a sample or a run.
void Summarizer::reach(const Summary& next) {
  if (!open_ || next.first_ns > end_of_grain(open_->last_ns)) {
    grain_runs_ = 0;
    samples_before_grain_ = samples_;
  } else {
    const bool is_alike = open_->is_run() && may_be_in_a_run(next) && are_alike(*open_, next);
    const bool goes_on =
        is_alike && (open_->kind == Kind::other_run || next.first_ns - open_->last_ns <= hold_ns());
    if (goes_on) return step_to(next);
    if (open_->is_run() &&
        grain_runs_ >= kGrainRunsMax + (samples_ - samples_before_grain_) / kRowsPerFurtherRun) {
      join_grain();
      return reach(next);
    }
    if (!open_->is_run()) return add_hole(next);
  }
  if (!may_be_in_a_run(next)) return add_hole(next);
  close();
  open_run(next);
  ++grain_runs_;
}

// Unlike `reach`, this adds all of `next`.
void Summarizer::add_hole(const Summary& next) {
  // A longer hole in an annex would overlap summaries of other files, whose rows are gone.
  if (open_ && (open_->is_run() || (are_going_ && next.first_ns > end_of_grain(open_->last_ns))))
    close();
  Summary hole = hole_for({&next, 1});
  if (open_) {
    hole.first_ns = open_->first_ns;
    hole.count += open_->count;
  }
  open_ = std::move(hole);
}

void Summarizer::close() {
  if (!open_) return;
  open_->hold_ns = hold_ns();
  if (open_->has_numbers()) {
    totals_.describe(*open_);
    open_->climb = climber_.climb();
  }
  track_.summaries.push_back(*std::exchange(open_, {}));
}

// Makes one run of those of the last quarter hour, or a hole if their values are not alike.
void Summarizer::join_grain() {
  close();
  const auto runs = std::span(track_.summaries).last(std::exchange(grain_runs_, 1));
  if (std::ranges::all_of(runs, std::bind_front(are_alike, std::cref(runs.front())))) {
    open_run(runs.front());
    open_->kind = Kind::other_run;
    for (const Summary& run : runs) {
      if (&run != runs.data()) step_to(run);
      go_through(run);
    }
  } else {
    open_ = hole_for(runs);
  }
  track_.summaries.resize(track_.summaries.size() - runs.size());
}

Status Summarizer::take(const Summary& summary) {
  summary.is_run() ? reach(summary) : add_hole(summary);
  if (open_->is_run()) {
    go_through(summary);
    if (summary.kind == Kind::other_run) open_->kind = Kind::other_run;
  }
  samples_ += summary.count;
  taken_hold_ns_ = summary.hold_ns;
  return ok();
}

void Summarizer::resume(std::span<const int64_t> last_times_ns) {
  if (last_times_ns.size() < PollingPeriod::kGaps) close();
  singles_left_ = PollingPeriod::kGaps - std::min(last_times_ns.size(), PollingPeriod::kGaps);
  period_ = PollingPeriod(last_times_ns);
  taken_hold_ns_.reset();
}

Status Summarizer::lack(const Summary& hole) {
  resume({});
  track_.summaries.push_back(hole);
  samples_ += hole.count;
  return ok();
}

Status Summarizer::end() {
  if (samples_ == 0) return ok();
  WEIR_CHECK(!taken_hold_ns_);
  close();
  std::vector<Summary>& all = track_.summaries;
  if (!are_going_ && !has_kept_ && all.size() > kFewSummaries + samples_ / kRowsPerSummaryMin) {
    all[PollingPeriod::kGaps] = hole_for(std::span(all).subspan(PollingPeriod::kGaps));
    all.resize(PollingPeriod::kGaps + 1);
  }
  if (samples_ > PollingPeriod::kGaps) track_.last_times_ns = period_.last_times_ns();
  return sink_(series_, std::move(track_), has_kept_);
}

}  // namespace weir::storage
