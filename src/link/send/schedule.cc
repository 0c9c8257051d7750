#include "link/send/schedule.h"

#include <algorithm>
#include <cmath>

namespace weir {
namespace {

// Beyond this, unsent live spans are left in the store, to leave later as sealed ones.
constexpr uint64_t kUnsentLiveBytesMax = 16 << 20;

// A backlog has the link almost to itself: the carousels stand still, and echoes are fewer.
constexpr size_t kEchoesInBacklog = 2;

// A live span counts only once its whole file has crossed, so files must be even. After a delay,
// each makes up for this part of what is left of it.
constexpr int kInstalments = 16;

// No carousel stands behind a resend, so it is made twice, and slowly enough for a small one to
// spread over many files.
constexpr size_t kResendPasses = 2;
constexpr Duration kResendPassMin = 4s;
constexpr size_t kResendsMax = 8;
constexpr double kResendShareMax = 0.9;
constexpr double kResendShareMin = 0.25;

// The overlay counts as slower than planned only if it sends less than this of what is due. So
// that a few packets prove nothing, this many are added to both sums.
constexpr double kPaceTolerated = 0.9;
constexpr double kPacketsToJudge = 500;

}  // namespace

Schedule::Schedule(const Store& store, const Plan& plan, Cursors cursors, Duration log_time)
    : store_(store),
      plan_(plan),
      live_(plan),
      overlay_(plan, cursors.overlay),
      resends_(std::move(cursors.resends)),
      taken_(std::min(cursors.sent, store.applied().position)),
      window_after_(std::min(cursors.window_after, taken_)),
      sealed_(store.sealed().position),
      clock_(std::move(cursors.clock)),
      now_(log_time),
      replanned_at_(log_time),
      slowest_turn_(cursors.slowest_turn) {
  clock_.pause(cursors.noted_at, log_time);
  for (SpanPtr& span : store.spans_after(store.sealed().position)) {
    if (span->header().last.position <= taken_) live_.add(std::move(span), true);
  }
  take_new_spans();
  new_live_bytes_ = 0;
  replan(plan.budget.link_bytes_per_s());
}

void Schedule::take_new_spans() {
  if (live_.unsent_bytes() > kUnsentLiveBytesMax) return;
  for (SpanPtr& span : store_.spans_after(taken_)) {
    const Range range = range_of(span->header());
    taken_ = range.last;
    if (span->header().kind == SpanKind::live) {
      new_live_bytes_ += span->size_bytes() + kLabelBytes;
      live_.add(std::move(span), false);
    } else if (backlog_) {
      backlog_->extend_to(range.last);
    } else {
      backlog_.emplace(store_, plan_, range, now_.count());
      backlog_->set_rate(plan_.budget.link_bytes_per_s());
    }
  }
}

void Schedule::advance(Duration log_time, bool flowing, double capacity_bytes_per_s) {
  const Duration before = std::exchange(now_, std::max(now_, log_time));
  const Position sealed_before = std::exchange(sealed_, store_.sealed().position);
  tend_backlog(sealed_before);
  // A long step means that this process was not running.
  const bool missed_ticks = now_ - before > std::max<Duration>(4 * plan_.tick, 1s);
  if (!flowing || backlog_ || missed_ticks) {
    clock_.pause(before, now_);
  } else {
    packets_due_ += shares_.sealed_packets_per_s * to_seconds(now_ - before);
  }
  if (now_ - replanned_at_ >= plan_.replan_interval || sealed_ > sealed_before) {
    replan(capacity_bytes_per_s);
  }
  if (backlog_) backlog_->earn(now_ - before);
}

void Schedule::earn_next_file(Duration since_last) {
  unearned_ += std::min(since_last, plan_.arrears_max());
  const Duration earned = std::min(unearned_, plan_.tick + (unearned_ - plan_.tick) / kInstalments);
  unearned_ -= earned;
  if (backlog_) return live_.earn({.echoes = kEchoesInBacklog, .echo = shares_.echo}, earned);
  live_.earn(shares_, earned);
  overlay_.logic().earn(earned);
  if (resend_) resend_->earn(earned);
}

void Schedule::tend_backlog(Position sealed_before) {
  if (backlog_) overlay_.logic().count_as_flown(sealed_);
  if (backlog_ && backlog_->finished()) backlog_.reset();
  // The office holds live spans in memory until their sealed span comes, and has only so much.
  if (backlog_ && sealed_ > std::max(sealed_before, backlog_->window().last) && sealed_ <= taken_) {
    backlog_->hurry(sealed_);
  }
}

void Schedule::replan(double capacity_bytes_per_s) {
  const Duration elapsed = now_ - std::exchange(replanned_at_, now_);
  const double weight = std::min(to_seconds(elapsed) / to_seconds(plan_.hiccup_turn), 1.0);
  if (weight > 0) {
    live_bytes_per_s_ += weight * (new_live_bytes_ / to_seconds(elapsed) - live_bytes_per_s_);
    new_live_bytes_ = 0;
  }
  move_window();
  Overlay& overlay = overlay_.logic();
  live_.expire(overlay.flown(), store_.sealed().position);

  // The hiccup carousel fills and empties with each seal. It keeps a steady rate, so files do too.
  const auto hiccup_bytes = static_cast<double>(live_.carousel_bytes());
  hiccup_bytes_ +=
      (hiccup_bytes - hiccup_bytes_) *
      std::min(to_seconds(elapsed) / to_seconds(2 * plan_.budget.seal_interval()), 1.0);
  const Demand demand{live_bytes_per_s_, std::max(hiccup_bytes_, hiccup_bytes / 2),
                      overlay.demand(now_)};
  const double allowed = plan_.budget.link_bytes_per_s() * plan_.budget.link_share;
  shares_ = share_out(plan_, demand, std::min(allowed, capacity_bytes_per_s));
  overlay.set_pace(wavering(plan_, shares_.pace, now_), now_);
  kept_turn_ = measured_turn(elapsed);
  slowest_turn_ = std::max(kept_turn_, slowest_turn_ - elapsed / 2);
  const auto age_of_youngest = [&](double share) { return overlay.age_of_youngest(share); };
  steps_ = catch_up_steps(plan_, kept_turn_, shares_.pace, age_of_youngest);
  passes_ = carousel_passes(plan_, kept_turn_, shares_.pace, now_, age_of_youngest);
  plan_resend(capacity_bytes_per_s);
}

void Schedule::move_window() {
  const Duration length = plan_.window(plan_.stretch(slowest_turn_));
  const Duration oldest = clock_.wind_back(now_, length);
  const Position sent_once = sent();
  std::vector<SpanPtr> window;
  for (SpanPtr& span : store_.spans_after(window_after_)) {
    const Boundary& last = span->header().last;
    if (span->header().kind == SpanKind::live) break;
    if (last.log_time < oldest && last.position <= sent_once) window_after_ = last.position;
    window.push_back(std::move(span));
  }
  overlay_.take(window, now_);
  overlay_.expire(std::max(window_after_, store_.floor().position));
  overlay_.logic().begin_last_chances(
      [&](Duration sealed_at) { return length - clock_.between(sealed_at, now_); });
}

// A slow disk or a busy outbox may let fewer packets out than the shares allow.
Duration Schedule::measured_turn(Duration elapsed) {
  const double sent = (packets_sent_ + kPacketsToJudge) / (packets_due_ + kPacketsToJudge);
  const double memory_s =
      std::max(to_seconds(shares_.turn) / 4, 4 * kPacketsToJudge / shares_.sealed_packets_per_s);
  const double fading = std::exp(-to_seconds(elapsed) / memory_s);
  packets_due_ *= fading;
  packets_sent_ *= fading;
  return sent < kPaceTolerated ? from_seconds(to_seconds(shares_.turn) / sent) : shares_.turn;
}

void Schedule::plan_resend(double capacity_bytes_per_s) {
  if (resend_ && resend_->finished()) {
    resend_.reset();
    resends_.erase(resends_.begin());
  }
  if (resends_.empty()) return;
  if (!resend_) resend_.emplace(store_, plan_, resends_.front(), now_.count());
  double bytes = 0;
  for (const SpanPtr& span : store_.spans_after(resend_->window().after)) {
    if (span->header().last.position > resend_->window().last) break;
    bytes += plan_.coded_bytes(span->size_bytes());
  }
  const double spare = std::max(capacity_bytes_per_s * kResendShareMax - shares_.total,
                                capacity_bytes_per_s * kResendShareMin);
  resend_->set_rate(std::min(spare, bytes / to_seconds(kResendPassMin)));
}

std::vector<PacketOrder> Schedule::order_sealed(uint64_t bytes_max) {
  std::optional<Carousel>& plain = backlog_ ? backlog_ : resend_;
  std::vector<PacketOrder> orders;
  for (uint64_t bytes = 0; bytes < bytes_max;) {
    const double overlay_owed_s = backlog_ ? 0 : overlay_.logic().owed_s();
    PacketOrder order;
    if (plain && plain->owed_s() > std::max(overlay_owed_s, 0.0)) {
      if (std::optional<ShardOrder> shard = plain->next()) order = {*std::move(shard)};
    } else if (overlay_owed_s > 0) {
      order = overlay_.next();
      packets_sent_ = order.empty() ? packets_due_ : packets_sent_ + 1;
    } else {
      if (!backlog_) order = overlay_.next_last_chance();
      if (order.empty()) break;
    }
    if (order.empty()) continue;
    bytes += std::ranges::max(order, {}, &ShardOrder::cost_bytes).cost_bytes();
    orders.push_back(std::move(order));
  }
  return orders;
}

Status Schedule::resend(Range range) {
  if (std::ranges::count(resends_, range) == kResendPasses) return ok();
  if (resends_.size() >= kResendsMax * kResendPasses) {
    return refused("{} ranges are already waiting to be sent again", kResendsMax);
  }
  resends_.insert(resends_.end(), kResendPasses, range);
  return ok();
}

Position Schedule::sent() const {
  const Position live = live_.unsent_after().value_or(taken_);
  return backlog_ ? std::min(live, backlog_->resume_after()) : live;
}

uint64_t Schedule::unsent_bytes() const {
  uint64_t bytes = live_.unsent_bytes();
  for (const SpanPtr& span : store_.spans_after(backlog_ ? sent() : taken_)) {
    const Position last = span->header().last.position;
    if (last > taken_ || (backlog_ && last <= backlog_->window().last)) bytes += span->size_bytes();
  }
  return bytes;
}

Cursors Schedule::cursors() const {
  Cursors cursors{.noted_at = now_,
                  .sent = sent(),
                  .window_after = window_after_,
                  .slowest_turn = slowest_turn_,
                  .overlay = overlay_.logic().cursor(),
                  .clock = clock_,
                  .resends = resends_};
  if (resend_) cursors.resends.front().after = resend_->resume_after();
  return cursors;
}

}  // namespace weir
