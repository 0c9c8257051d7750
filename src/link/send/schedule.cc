#include "link/send/schedule.h"

#include <algorithm>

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
constexpr double kResendLinkShare = 0.9;

}  // namespace

Schedule::Schedule(const Store& store, const Plan& plan, Cursors cursors, Duration log_time)
    : store_(store),
      plan_(plan),
      live_(plan),
      reboot_(store, plan, plan.reboot, cursors.reboot),
      outage_(store, plan, plan.outage, cursors.outage),
      resends_(std::move(cursors.resends)),
      taken_(std::min(cursors.sent, store.applied().position)),
      window_after_(std::min(cursors.window_after, taken_)),
      sealed_(store.sealed().position),
      clock_(std::move(cursors.clock)),
      now_(log_time),
      replanned_at_(log_time) {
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
      backlog_->set_window({backlog_->window().after, range.last});
    } else {
      backlog_.emplace(store_, plan_, range);
      backlog_->set_rate(plan_.budget.link_bytes_per_s());
    }
  }
}

void Schedule::advance(Duration log_time, bool flowing, double capacity_bytes_per_s) {
  const Duration before = std::exchange(now_, std::max(now_, log_time));
  tend_backlog();
  // A long step means that this process was not running.
  const bool missed_ticks = now_ - before > std::max<Duration>(4 * plan_.tick, 1s);
  if (!flowing || backlog_ || missed_ticks) clock_.pause(before, now_);
  if (now_ - replanned_at_ >= plan_.replan_interval) replan(capacity_bytes_per_s);
  if (backlog_) backlog_->earn(now_ - before);
}

void Schedule::earn_next_file(Duration since_last) {
  unearned_ += std::min(since_last, plan_.arrears_max());
  const Duration earned = std::min(unearned_, plan_.tick + (unearned_ - plan_.tick) / kInstalments);
  unearned_ -= earned;
  if (backlog_) return live_.earn({.echoes = kEchoesInBacklog, .echo = shares_.echo}, earned);
  live_.earn(shares_, earned);
  for (Carousel* carousel : turning()) carousel->earn(earned);
}

void Schedule::tend_backlog() {
  const Position sealed_before = std::exchange(sealed_, store_.sealed().position);
  if (backlog_ && backlog_->finished()) backlog_.reset();
  // The office holds live spans in memory until their sealed span comes, and has only so much.
  if (backlog_ && sealed_ > std::max(sealed_before, backlog_->window().last) && sealed_ <= taken_) {
    backlog_->hurry(sealed_);
  }
}

void Schedule::replan(double capacity_bytes_per_s) {
  const double elapsed_s = to_seconds(now_ - std::exchange(replanned_at_, now_));
  const double weight = std::min(elapsed_s / to_seconds(plan_.hiccup.turn), 1.0);
  if (elapsed_s > 0) {
    live_bytes_per_s_ += weight * (new_live_bytes_ / elapsed_s - live_bytes_per_s_);
  }
  new_live_bytes_ = 0;
  live_.expire(store_.sealed().position, now_);

  const Duration outage_from = clock_.wind_back(now_, plan_.outage_window(shares_.stretch));
  const Duration outage_to = now_ - plan_.outage_window_start(shares_.stretch);
  const Position sent_once = sent();
  Demand demand{live_bytes_per_s_, static_cast<double>(live_.carousel_bytes())};
  Range reboot{window_after_, store_.sealed().position};
  Position outage_last;
  for (const SpanPtr& span : store_.spans_after(window_after_)) {
    const Boundary& last = span->header().last;
    if (span->header().kind == SpanKind::live) break;
    if (last.log_time < outage_from && last.position <= sent_once) {
      reboot.after = window_after_ = last.position;
      continue;
    }
    const auto cost = static_cast<double>(plan_.coded_bytes(span->size_bytes()));
    const Duration age = now_ - last.log_time;
    if (last.log_time <= outage_to) {
      outage_last = last.position;
      demand.outage_bytes += cost * plan_.outage.sendings(age);
    }
    if (age < plan_.reboot.window) {
      demand.reboot_bytes += cost * plan_.reboot.sendings(age);
    } else {
      reboot.after = last.position;
    }
  }

  const double allowed = plan_.budget.link_bytes_per_s() * plan_.budget.link_share;
  shares_ = share_out(plan_, demand, std::min(allowed, capacity_bytes_per_s));
  reboot_.set_window(reboot);
  reboot_.set_rate(shares_.reboot);
  outage_.set_window({window_after_, outage_last});
  outage_.set_rate(shares_.outage);
  plan_resend(capacity_bytes_per_s);
}

void Schedule::plan_resend(double capacity_bytes_per_s) {
  if (resend_ && resend_->finished()) {
    resend_.reset();
    resends_.erase(resends_.begin());
  }
  if (resends_.empty()) return;
  if (!resend_) resend_.emplace(store_, plan_, resends_.front());
  double bytes = 0;
  for (const SpanPtr& span : store_.spans_after(resend_->window().after)) {
    if (span->header().last.position > resend_->window().last) break;
    bytes += plan_.coded_bytes(span->size_bytes());
  }
  const double spare = std::max(capacity_bytes_per_s * kResendLinkShare - shares_.total,
                                capacity_bytes_per_s * (1 - kResendLinkShare));
  resend_->set_rate(std::min(spare, bytes / to_seconds(kResendPassMin)));
}

std::vector<Carousel*> Schedule::turning() {
  if (backlog_) return {&*backlog_};
  if (resend_) return {&reboot_, &outage_, &*resend_};
  return {&reboot_, &outage_};
}

std::vector<ShardOrder> Schedule::order_sealed(uint64_t bytes_max) {
  const std::vector<Carousel*> carousels = turning();
  std::vector<ShardOrder> orders;
  for (uint64_t bytes = 0; bytes < bytes_max;) {
    Carousel* next = std::ranges::max(carousels, {}, &Carousel::owed_s);
    if (next->owed_s() <= 0) break;
    if (std::optional<ShardOrder> order = next->next()) {
      bytes += order->cost_bytes();
      orders.push_back(*std::move(order));
    }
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
                  .reboot = reboot_.cursor(),
                  .outage = outage_.cursor(),
                  .clock = clock_,
                  .resends = resends_};
  if (resend_) cursors.resends.front().after = resend_->resume_after();
  return cursors;
}

}  // namespace weir
