#include "plant/room/bulk_pace.h"

#include <cmath>

namespace weir {
namespace {

// Of a link or a WAN. The rest is for the heads of files, and lets a queue drain.
constexpr double kShare = 0.85;
// A lost file holds the office up until it comes again, so each span must have room for its
// repeats (journal/bulk-pace.md).
constexpr double kLossyShare = 0.2;
// All samples of a collector that has fallen behind are old, and it must still be able to catch up.
constexpr double kTimesUsual = 1.5;
// A request goes in if the account then stays within the first, or is now within the second.
constexpr double kOwedMaxS = 1.5;
constexpr double kOwedLowS = 0.5;
// A flood of live data is forgiven beyond this, since the link may have dropped it into a backlog.
constexpr double kOwedKeptS = 60;
// Old samples get this share of the rate even if live ones take it all. A collector that could
// never empty its buffer would lose it in the end.
constexpr double kTrickleShare = 0.1;
constexpr double kRowsRemembered = 200'000;
constexpr Duration kLookEvery = 20ms;

}  // namespace

std::optional<double> BulkPace::rate_for(const Budget& budget, Rates bytes_per_s) {
  std::optional<double> rate;
  if (bytes_per_s.link > 0) {
    rate = std::clamp(kTimesUsual * bytes_per_s.usual,
                      (budget.loss > 0 ? kLossyShare : kShare) * bytes_per_s.link,
                      kShare * bytes_per_s.link);
  }
  if (bytes_per_s.wan > 0) rate = std::min(rate.value_or(HUGE_VAL), kShare * bytes_per_s.wan);
  return rate;
}

void BulkPace::set_rate(std::optional<double> bytes_per_s) {
  count_time();
  bytes_per_s_ = bytes_per_s;
}

void BulkPace::count_time() {
  const Duration now = runtime_.now();
  const double passed_s = to_seconds(now - std::exchange(counted_at_, now));
  const double rate = bytes_per_s_.value_or(0);
  owed_bytes_ = std::clamp(owed_bytes_ - passed_s * rate, 0.0, kOwedKeptS * rate);
}

void BulkPace::note_span(const SpanHeader& header, uint64_t size_bytes) {
  count_time();
  owed_bytes_ += static_cast<double>(size_bytes);
  const auto rows = static_cast<double>(header.row_count);
  const double kept = kRowsRemembered / (kRowsRemembered + rows);
  recent_bytes_ = recent_bytes_ * kept + static_cast<double>(size_bytes);
  recent_rows_ = recent_rows_ * kept + rows;
  encoded_ = header.last.position;
  admitted_.remove_if(
      [this](const Admitted& one) { return one.position && *one.position <= encoded_; });
  serve();
}

double BulkPace::bytes_of(uint64_t rows) const {
  return static_cast<double>(rows) * std::min(recent_bytes_ / recent_rows_, 8.0);
}

bool BulkPace::is_turn_of(uint64_t rows) const {
  if (!bytes_per_s_ || runtime_.now() >= trickle_at_) return true;
  double owed = owed_bytes_;
  for (const Admitted& one : admitted_) owed += bytes_of(one.rows);
  return owed <= kOwedLowS * *bytes_per_s_ || owed + bytes_of(rows) <= kOwedMaxS * *bytes_per_s_;
}

BulkPace::Finish BulkPace::let_in(uint64_t rows) {
  trickle_at_ = runtime_.now();
  if (bytes_per_s_) trickle_at_ += from_seconds(bytes_of(rows) / (kTrickleShare * *bytes_per_s_));
  const auto admitted = admitted_.insert(admitted_.end(), {rows});
  return lifetime_.guard([this, admitted](Position position) {
    admitted->position = position;
    if (position <= encoded_) admitted_.erase(admitted);
  });
}

void BulkPace::admit(uint64_t rows, Duration deadline, Callback<Result<Finish>> done) {
  waiting_.push_back({rows, deadline, std::move(done)});
  serve();
  waits_ += waiting_.empty() ? 0 : 1;
}

void BulkPace::serve() {
  count_time();
  std::vector<std::pair<Callback<Result<Finish>>, Result<Finish>>> answers;
  for (; !waiting_.empty() && is_turn_of(waiting_.front().rows); waiting_.pop_front()) {
    answers.emplace_back(std::move(waiting_.front().done), let_in(waiting_.front().rows));
  }
  std::erase_if(waiting_, [&](Waiting& one) {
    if (runtime_.now() < one.deadline) return false;
    answers.emplace_back(std::move(one.done),
                         unavailable("old samples are taken only as fast as the link can carry "
                                     "them beside live ones; nothing was saved"));
    return true;
  });
  if (!waiting_.empty()) timer_.set(kLookEvery, [this] { serve(); });
  for (auto& [done, answer] : answers) done(std::move(answer));
}

}  // namespace weir
