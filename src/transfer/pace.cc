#include "transfer/pace.h"

#include <algorithm>

namespace weir::transfer {
namespace {

constexpr double kGrowthMax = 3;
// Paths that share a link all gain this, so the smaller ones catch up with the larger.
constexpr uint64_t kFairBytes = 2 << 10;
// One stall delays only the pieces that are under way. This is three times as many.
constexpr size_t kSlowInARow = 24;
// Where pieces are rare, fewer will do, if they were asked for over so long a time.
constexpr size_t kSlowInARowMin = 4;
constexpr Duration kSlowFor = 1s;
// The quickest of n scattered times is within this many of their gaps of the least, 95% of the
// time.
constexpr int kGapsByChance = 3;
constexpr size_t kScatteredInARow = 3 * kSlowInARow;
// A whole window is asked for within this share of a piece's time.
constexpr double kSpacing = 0.85;
// A little less than fits, so that some pieces are prompt again.
constexpr double kClosesTo = 0.9;
// A path that began behind another's queue has taken that for its round trip, and would crowd the
// other out. Each lets its own queue run empty this often, which shows the truth to both.
constexpr Duration kDrainEvery = 10s;
// If no piece has been prompt through several of those, the route has become longer.
constexpr Duration kRoundTripStandsFor = 3 * kDrainEvery;

}  // namespace

uint64_t Pace::room(Duration now) const {
  uint64_t piece = std::clamp(window_bytes_ / pieces_max_, kPieceBytesMin, kPieceBytesMax);
  if (piece > kGrainBytes) piece = (piece + kGrainBytes - 1) / kGrainBytes * kGrainBytes;
  const bool is_full = pieces_ >= pieces_max_ || under_way_bytes_ + piece / 2 > window_bytes_;
  return pieces_ > 0 && (is_full || is_draining_ || now < next_at_) ? 0 : piece;
}

Pace::Ticket Pace::begin(uint64_t bytes, Duration now) {
  if (pieces_++ == 0) {
    is_draining_ = false;
    drained_at_ = now;
  }
  under_way_bytes_ += bytes;
  const double share = static_cast<double>(bytes) / static_cast<double>(window_bytes_);
  next_at_ = now + from_seconds(kSpacing * share * to_seconds(piece_time_));
  return {bytes, under_way_bytes_, now};
}

void Pace::release(const Ticket& ticket) {
  WEIR_CHECK(pieces_ > 0 && under_way_bytes_ >= ticket.bytes);
  --pieces_;
  under_way_bytes_ -= ticket.bytes;
}

void Pace::note_arrival(const Ticket& ticket, Duration on_the_way, Duration now) {
  on_the_way = std::max<Duration>(on_the_way, 1us);
  round_trip_ = std::min(round_trip_, on_the_way);
  const Duration aim = round_trip_ + std::max(queue_, round_trip_ / 2);
  piece_time_ = std::min(on_the_way, aim);
  const double scale = std::min(to_seconds(aim) / to_seconds(on_the_way), kGrowthMax);
  const auto fit_bytes = static_cast<uint64_t>(static_cast<double>(ticket.under_way_bytes) * scale);
  if (on_the_way <= aim) {
    window_bytes_ = std::clamp(fit_bytes + kFairBytes, window_bytes_, pieces_max_ * kPieceBytesMax);
    slow_ = {};
    slow_since_.reset();
    return;
  }
  if (!slow_since_) slow_since_ = now;
  if (slow_.count++ == 0) slow_.first_asked_at = ticket.at;
  slow_.best_fit_bytes = std::max(slow_.best_fit_bytes, fit_bytes);
  slow_.quickest = std::min(slow_.quickest, on_the_way);
  is_draining_ |= drained_at_ && now - *drained_at_ >= kDrainEvery;
  slow_.slowest = std::max(slow_.slowest, on_the_way);
  slow_.scatter = std::max(slow_.scatter, slow_.slowest - on_the_way);
  if (slow_.count < kSlowInARowMin) return;
  // Where the times scatter widely, a prompt piece may only be rare, so it is awaited for longer.
  // Times that only rise are those of a queue that fills.
  const Duration usual_gap = slow_.scatter / static_cast<int>(slow_.count - 1);
  const bool may_be_chance = slow_.quickest - kGapsByChance * usual_gap <= aim;
  if (may_be_chance ? slow_.count >= kScatteredInARow
                    : slow_.count >= kSlowInARow || ticket.at - slow_.first_asked_at >= kSlowFor) {
    close(std::exchange(slow_, {}), now);
  }
}

void Pace::close(const SlowRun& run, Duration now) {
  const auto fit_bytes = static_cast<uint64_t>(kClosesTo * static_cast<double>(run.best_fit_bytes));
  window_bytes_ = std::clamp(fit_bytes, 2 * kPieceBytesMin, window_bytes_);
  if (slow_since_ && now - *slow_since_ >= kRoundTripStandsFor) round_trip_ = run.quickest;
}

}  // namespace weir::transfer
