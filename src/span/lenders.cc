#include "span/lenders.h"

#include <algorithm>

#include "base/all_equal.h"

namespace weir::codec {
namespace {

// Naming a lender takes about 20 bytes, and costs each reader a second read.
constexpr size_t kLoanBytes = 48;
// 16 bytes each. Enough for 512 seals at 60 Hz; a longer series shares only its start.
constexpr size_t kKeptMomentsMax = 2 << 20;
// So few rows are stored with the next lender's, rather than in a block of their own.
constexpr size_t kLeftOverRowsMax = 256;
// A borrower becomes the lender if at least one in this many of its rows is an extra.
constexpr size_t kRowsPerExtraMax = 64;

// Only a copied block comes without types.
bool is_one_run(Slice slice) {
  return slice.rows.type.empty() || all_equal(slice.of(slice.rows.type));
}

}  // namespace

void Lenders::find_candidate(Slice slice) {
  if (const SeriesId series = slice.rows.series[slice.begin]; series != series_) {
    series_ = series;
    offered_ = std::exchange(used_, {});
    used_moments_ = 0;
  }
  const auto times_ns = slice.of(slice.rows.time_ns);
  const int64_t early_ns = times_ns[std::min(kLeftOverRowsMax, times_ns.size() / 2)];
  while (!offered_.empty() && offered_.front()->clock.times_ns.back() < early_ns) {
    offered_.pop_front();
  }
  candidate_ = offered_.empty() || !is_one_run(slice) ? nullptr : offered_.front();
}

Borrowed Lenders::choose(Moments rows) {
  const Lender& lender = *candidate_;
  const Moments clock = lender.clock.moments();
  const bool dear_times = lender.time_bytes > kLoanBytes;
  extras_.resize(0, false);
  if (same_moments(clock, rows)) return dear_times ? Borrowed::clock : Borrowed::ticks;
  if (!dear_times || !may_share(clock, rows)) return Borrowed::nothing;
  find_extras(clock, rows, extras_);
  const size_t skipped = clock.size() + extras_.size() - rows.size();
  const size_t saved_bytes =
      (lender.time_bytes + lender.tick_bytes) * (rows.size() - extras_.size()) / clock.size();
  // An extra lies far from the one before, and so takes a byte or two more than usual.
  const size_t spent_bytes = kLoanBytes + 2 * extras_.size() + std::min(skipped, rows.size() / 2);
  return saved_bytes > spent_bytes ? Borrowed::clock : Borrowed::nothing;
}

Loan Lenders::plan(Slice& slice, bool may_end_sooner) {
  find_candidate(slice);
  borrowed_ = Borrowed::nothing;
  if (!candidate_) return {};
  const Moments rows = slice.moments(table_);
  const auto& times_ns = rows.times_ns;
  size_t count =
      std::ranges::upper_bound(times_ns, candidate_->clock.times_ns.back()) - times_ns.begin();
  // Cheap times are not worth a further block.
  if (!may_end_sooner || rows.size() - count <= kLeftOverRowsMax ||
      candidate_->time_bytes < count / 8)
    count = rows.size();
  borrowed_ = choose(rows.part(0, count));
  if (borrowed_ == Borrowed::nothing) return {};
  slice.end = slice.begin + count;
  Loan loan{borrowed_, candidate_->place, extras_.moments(), candidate_->clock.moments()};
  if (extras_.size() > 0) {
    extended_.resize(0, false);
    merge_extras(loan.clock, loan.extras, extended_);
    loan.clock = extended_.moments();
  }
  return loan;
}

void Lenders::note(Slice slice, const BlockInfo& block, std::string_view bytes) {
  const bool borrows = borrowed_ != Borrowed::nothing;
  if (borrows && (extras_.size() * kRowsPerExtraMax < block.row_count ||
                  candidate_->depth == kLenderDepthMax)) {
    return keep(candidate_);
  }
  BlockParts parts;
  WEIR_CHECK(parts.split(bytes));
  if (!is_one_run(slice) || std::max(parts.times.size(), parts.ticks.size()) <= kLoanBytes) {
    return borrows ? keep(candidate_) : void();
  }
  Lender lender{.place = {extent_of(block), block.row_count, block.min_time_ns},
                .time_bytes = parts.times.size(),
                .tick_bytes = parts.ticks.size()};
  if (borrows) {
    lender.depth += candidate_->depth;
    lender.time_bytes += candidate_->time_bytes;
    lender.tick_bytes += candidate_->tick_bytes;
  }
  lender.clock.append(borrows ? extended_.moments() : slice.moments(table_));
  keep(std::make_shared<const Lender>(std::move(lender)));
}

void Lenders::keep(LenderPtr lender) {
  if (used_moments_ > kKeptMomentsMax || (!used_.empty() && used_.back() == lender)) return;
  used_moments_ += lender->clock.size();
  used_.push_back(std::move(lender));
}

}  // namespace weir::codec
