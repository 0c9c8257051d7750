#include "link/send/schedule.h"

#include <algorithm>
#include <cmath>
#include <ranges>

namespace weir {
namespace {

// Beyond this, unsent live spans are left in the store, to leave later as sealed ones.
constexpr uint64_t kUnsentLiveBytesMax = 16 << 20;

// A backlog has the link almost to itself: the carousels stand still, and echoes are fewer.
constexpr size_t kEchoesInBacklog = 2;
// It needs room for this many copies of the new sealed spans to send them beside their live ones.
constexpr double kHurriedCopies = 3;
// Half of what an office holds of live spans beyond a gap.
constexpr double kHeldLiveBytesMax = 128 << 20;

// A live span counts only once its whole file has crossed, so files must be even. After a delay,
// each makes up for this part of what is left of it.
constexpr int kInstalments = 16;
// The repeats are short of capacity if they fill this much of it. They then offer a little more
// than the allowance, since not all that is planned comes about.
constexpr double kShortAbove = 0.95;
constexpr double kSurplus = 1.1;
constexpr double kHasteMax = 8;

// No carousel stands behind a resend, so it is made twice, and slowly enough for a small one to
// spread over many files.
constexpr size_t kResendPasses = 2;
constexpr Duration kResendPassMin = 4s;
constexpr size_t kResendsMax = 8;
constexpr double kResendShareMax = 0.9;
// A resend goes before the repeats for this share of the link, or for this many times the live
// data if that is more, but for at most this share of what live data leaves.
constexpr double kResendShareMin = 0.25;
constexpr double kResendLiveMultiple = 3;
constexpr double kResendSpareShare = 0.75;

// Once it has begun, the ladder goes on until the overlay alone would be this much quicker than it
// need be.
constexpr double kLadderEndsBelow = 1.1;
// A span waits for a ladder that is late for at most this many windows.
constexpr int kLadderWindowsMax = 3;
// A new leader needs this long to learn the diode's rate. Without a ladder meanwhile, the rungs
// would pass over the spans that are due.
constexpr Duration kLadderInheritedFor = 1min;

// The overlay counts as slower than planned only if it sends less than this of what is due. So
// that a few packets prove nothing, this many are added to both sums.
constexpr double kPaceTolerated = 0.9;
constexpr double kPacketsToJudge = 500;

// A new leader's first guess: the rate since the newest sealed span began.
double recent_bytes_per_s(const Store& store, Duration log_time) {
  if (store.sealed().position == Position{}) return 0;
  const std::vector<SpanPtr> spans = store.spans_after(store.sealed().position - 1);
  if (spans.empty()) return 0;
  double bytes = 0;
  for (const SpanPtr& span : spans) bytes += static_cast<double>(span->size_bytes());
  return bytes / std::max(to_seconds(log_time - spans.front()->header().after.log_time), 1.0);
}

}  // namespace

Schedule::Schedule(const Store& store, const Plan& plan, Cursors cursors, Duration log_time)
    : store_(store),
      plan_(plan),
      live_(plan),
      overlay_(plan, cursors.overlay),
      ladder_(store, plan, cursors.rungs, cursors.unfinished.rungs),
      needs_ladder_(!cursors.unfinished.rungs.empty() ||
                    cursors.slowest_turn >= plan.useful_turn_max),
      ladder_kept_until_(needs_ladder_ ? log_time + kLadderInheritedFor : Duration{}),
      resends_(std::move(cursors.resends)),
      taken_(std::min(cursors.sent, store.applied().position)),
      counted_(store.applied().position),
      window_after_(std::min(cursors.window_after, taken_)),
      sealed_(store.sealed().position),
      clock_(std::move(cursors.clock)),
      now_(log_time),
      replanned_at_(log_time),
      could_heal_at_(log_time),
      live_bytes_per_s_(recent_bytes_per_s(store, log_time)),
      kept_turn_(std::min(cursors.slowest_turn, plan.useful_turn_max)),
      turn_alone_(kept_turn_),
      slowest_turn_(kept_turn_) {
  clock_.pause(cursors.noted_at, log_time);
  overlay_.logic().go_on_from(cursors.unfinished.first_flights);
  for (SpanPtr& span : store.spans_after(store.sealed().position)) {
    if (span->header().last.position <= taken_) live_.add(std::move(span), true);
  }
  take_new_spans();
  replan(plan.budget.link_bytes_per_s());
}

void Schedule::take_new_spans() {
  for (const SpanPtr& span : store_.spans_after(counted_)) {
    counted_ = span->header().last.position;
    if (span->header().kind == SpanKind::live)
      new_live_bytes_ += span->size_bytes() + kLabelBytes + kSignatureBytes;
  }
  if (live_.unsent_bytes() > kUnsentLiveBytesMax) return;
  for (SpanPtr& span : store_.spans_after(taken_)) {
    const Range range = range_of(span->header());
    const bool is_live = span->header().kind == SpanKind::live;
    if (is_live && backlog_ && new_spans_ == NewSpans::sealed) break;
    taken_ = range.last;
    if (is_live) {
      live_.add(std::move(span), false);
    } else if (backlog_) {
      backlog_->extend_to(range.last);
    } else {
      begin_backlog(range);
    }
  }
}

// A backlog stands in for all first flights before its end. The office can solve a rung only with
// the files of the spans around it, so beside a ladder the backlog must really carry them.
void Schedule::begin_backlog(Range range) {
  if (ladder_is_at_work()) {
    const Position flown = std::max(overlay_.logic().flown(), window_after_);
    range.after = std::min({range.after, flown, live_.unsent_after().value_or(flown)});
    live_.drop_unsent();
  }
  backlog_.emplace(store_, plan_, range, now_.count());
  backlog_->set_rate(plan_.budget.link_bytes_per_s());
}

void Schedule::advance(Duration log_time, bool flowing, double capacity_bytes_per_s) {
  const Duration before = std::exchange(now_, std::max(now_, log_time));
  const Position sealed_before = std::exchange(sealed_, store_.sealed().position);
  tend_backlog(sealed_before);
  // A long step means that this process was not running.
  const bool missed_ticks = now_ - before > std::max<Duration>(4 * plan_.tick, 1s);
  if (!flowing || backlog_ || resend_starves_ || missed_ticks) {
    clock_.pause(before, now_);
  } else {
    packets_due_ += shares_.sealed_packets_per_s * to_seconds(now_ - before);
  }
  if (now_ - replanned_at_ >= plan_.replan_interval || sealed_ > sealed_before) {
    replan(capacity_bytes_per_s);
  }
  if (backlog_) backlog_->earn(now_ - before);
}

void Schedule::earn_next_file(Duration since_last, Duration interval,
                              double allowance_bytes_per_s) {
  unearned_ += std::min(since_last, std::max(plan_.arrears_max(), 2 * interval));
  const Duration earned = std::min(unearned_, interval + (unearned_ - interval) / kInstalments);
  unearned_ -= earned;
  // A higher rate is found only by sending at it, which the next plan would be too late for.
  const auto hastened = [&](double by) {
    return from_seconds(std::clamp(by, 1.0, kHasteMax) * to_seconds(earned));
  };
  if (resend_) resend_->earn(hastened(allowance_bytes_per_s / capacity_bytes_per_s_));
  if (backlog_) {
    const size_t echoes = std::min(shares_.echoes, kEchoesInBacklog);
    return live_.earn({.echoes = echoes, .echo = shares_.echo}, earned);
  }
  live_.earn(shares_, earned);
  const double planned = plan_.repeatable(capacity_bytes_per_s_);
  const bool is_short = !resend_ && shares_.total > kShortAbove * planned;
  const double spare = plan_.repeatable(kSurplus * allowance_bytes_per_s) - planned;
  overlay_.logic().earn(is_short ? hastened(1 + spare / shares_.sealed) : earned);
  ladder_.earn(earned);
}

void Schedule::tend_backlog(Position sealed_before) {
  if (backlog_) overlay_.logic().count_as_flown(sealed_);
  if (backlog_ && backlog_->finished()) backlog_.reset();
  // The office holds live spans in memory until their sealed span comes, and has only so much.
  if (backlog_ && new_spans_ == NewSpans::live_and_sealed &&
      sealed_ > std::max(sealed_before, backlog_->window().last) && sealed_ <= taken_) {
    backlog_->hurry(sealed_);
  }
}

// The office shows nothing beyond a backlog, so on a short link new spans go in one form only: the
// one that leaves the backlog more room.
void Schedule::choose_backlog_way(const SealedDemand& sealed, double capacity_bytes_per_s) {
  const double copy = sealed.new_shards_per_s * sealed.plain_bytes;
  const double beside_live = capacity_bytes_per_s - live_bytes_per_s_;
  if (beside_live >= kHurriedCopies * copy) {
    new_spans_ = NewSpans::live_and_sealed;
    return;
  }
  if (ladder_is_at_work()) {
    new_spans_ = NewSpans::sealed;
    return;
  }
  const double beside_sealed = capacity_bytes_per_s - copy;
  const bool office_holds_them = unsent_bytes() * copy < kHeldLiveBytesMax * beside_live;
  const double gain_needed = office_holds_them ? 1 : 4;
  new_spans_ =
      beside_live > gain_needed * std::max(beside_sealed, 0.0) ? NewSpans::live : NewSpans::sealed;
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
  Demand demand{live_bytes_per_s_, std::max(hiccup_bytes_, hiccup_bytes / 2),
                needs_ladder_ ? std::optional(ladder_.wanted_bytes_per_s()) : std::nullopt,
                overlay.demand(now_)};
  const double resend_max = tend_resends();
  const double spare =
      std::max(capacity_bytes_per_s - live_bytes_per_s_, capacity_bytes_per_s / 10);
  const double resend_min = std::min(
      {resend_max, kResendSpareShare * spare,
       std::max(kResendShareMin * capacity_bytes_per_s, kResendLiveMultiple * live_bytes_per_s_)});
  const double repeatable = plan_.repeatable(capacity_bytes_per_s - resend_min);
  shares_ = share_out(plan_, demand, repeatable);
  capacity_bytes_per_s_ = capacity_bytes_per_s;
  if (resend_) {
    const double taken = backlog_ ? 0 : shares_.total;
    resend_->set_rate(
        std::clamp(capacity_bytes_per_s * kResendShareMax - taken, resend_min, resend_max));
  }
  const double whole_link = plan_.repeatable(plan_.budget.link_bytes_per_s());
  resend_starves_ = resend_ && !shares_.can_heal && share_out(plan_, demand, whole_link).can_heal;
  if (shares_.can_heal || resend_starves_) could_heal_at_ = now_;
  ladder_.set_pace(shares_.ladder_form, shares_.ladder, has_had_room());
  choose_backlog_way(demand.sealed, capacity_bytes_per_s);
  overlay.set_pace(wavering(plan_, shares_.pace, now_), now_);
  follow_turn(elapsed);
  turn_alone_ = kept_turn_;
  // The ladder slows the overlay, which must not be what keeps it needed.
  if (std::exchange(demand.ladder_bytes_per_s, std::nullopt)) {
    const double gain =
        to_seconds(share_out(plan_, demand, repeatable).turn) / to_seconds(shares_.turn);
    turn_alone_ = from_seconds(to_seconds(kept_turn_) * std::min(kLadderEndsBelow * gain, 1.0));
  }
  if (kept_turn_ >= plan_.useful_turn_max) {
    steps_ = ladder_steps(plan_, shares_.ladder_form, ladder_.lateness());
    return passes_.clear();
  }
  const auto age_of_youngest = [&](double share) { return overlay.age_of_youngest(share); };
  steps_ = catch_up_steps(plan_, kept_turn_, shares_.pace, age_of_youngest);
  passes_ = carousel_passes(plan_, kept_turn_, shares_.pace, now_, age_of_youngest);
}

// The window holds over two turns, so it stands still while the slowest turn grows by half a second
// a second. It need never do more, and so a slow spell leaves no longer a trace than it lasted.
void Schedule::follow_turn(Duration elapsed) {
  kept_turn_ = measured_turn(elapsed);
  const Duration fits_any_window = plan_.turn_max * 3 / 2;
  const Duration longest =
      std::min(std::max(slowest_turn_, fits_any_window) + elapsed / 2, plan_.useful_turn_max);
  const Duration wanted = needs_ladder_ ? plan_.useful_turn_max : kept_turn_;
  slowest_turn_ = std::min(std::max(wanted, slowest_turn_ - elapsed / 3), longest);
}

double Schedule::stretch() const {
  if (kept_turn_ < plan_.useful_turn_max) return plan_.stretch(kept_turn_);
  return to_seconds(steps_.back().catch_up) / to_seconds(plan_.budget.catch_up);
}

void Schedule::move_window() {
  const Duration length = plan_.window(plan_.stretch(slowest_turn_));
  const Duration length_max = needs_ladder_ ? kLadderWindowsMax * length : length;
  const Duration oldest = clock_.wind_back(now_, length_max);
  const auto age_of = [&](const Span& span) {
    return clock_.between(span.header().last.log_time, now_);
  };
  const Position sent_once = sent();
  const Position laddered = needs_ladder_ ? ladder_.done_through() : Position{};
  std::vector<SpanPtr> window;
  for (SpanPtr& span : store_.spans_after(window_after_)) {
    const Boundary& last = span->header().last;
    if (span->header().kind == SpanKind::live) break;
    const bool leaves =
        last.log_time < oldest || (last.position <= laddered && age_of(*span) > length);
    if (leaves && last.position <= sent_once) window_after_ = last.position;
    window.push_back(std::move(span));
  }
  overlay_.take(window, now_);
  std::erase_if(window,
                [&](const SpanPtr& span) { return span->header().last.position <= window_after_; });
  needs_ladder_ = !window.empty() && (now_ < ladder_kept_until_ ||
                                      plan_.needs_ladder(turn_alone_, age_of(*window.front())));
  ladder_.take(window, age_of, needs_ladder_);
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
  return sent < kPaceTolerated ? from_seconds(std::min(to_seconds(shares_.turn) / sent, 1e9))
                               : shares_.turn;
}

// Gives the most bytes a second that a resend can use.
double Schedule::tend_resends() {
  if (resend_ && resend_->finished()) {
    resend_.reset();
    resends_.erase(resends_.begin());
  }
  if (resends_.empty()) return 0;
  if (!resend_) resend_.emplace(store_, plan_, resends_.front(), now_.count());
  double bytes = 0;
  for (const SpanPtr& span : store_.spans_after(resend_->window().after)) {
    if (span->header().last.position > resend_->window().last) break;
    bytes += plan_.coded_bytes(span->size_bytes());
  }
  return bytes / to_seconds(kResendPassMin);
}

std::vector<PacketOrder> Schedule::order_sealed(uint64_t bytes_max) {
  std::vector<PacketOrder> orders;
  for (uint64_t bytes = 0; bytes < bytes_max;) {
    std::optional<PacketOrder> order = next_sealed();
    if (!order) break;
    if (order->empty()) continue;
    bytes += cost_bytes(*order);
    orders.push_back(*std::move(order));
  }
  return orders;
}

// Of the stream that is furthest behind its rate. Nothing if none is behind, and an empty order if
// that one had nothing to send.
std::optional<PacketOrder> Schedule::next_sealed() {
  const auto next_of = [](Carousel& plain) {
    std::optional<ShardOrder> shard = plain.next();
    return shard ? PacketOrder{*std::move(shard)} : PacketOrder();
  };
  // The office needs a resend before a backlog, which may be there only for the resend's limit.
  if (backlog_ && resend_ && resend_->owed_s() > 0) return next_of(*resend_);
  if (backlog_) return backlog_->owed_s() > 0 ? std::optional(next_of(*backlog_)) : std::nullopt;
  // These cannot wait, and the shares have left room for them.
  if (PacketOrder chance = overlay_.next_last_chance(); !chance.empty()) return chance;

  const double overlay_owed_s = overlay_.logic().owed_s();
  if (resend_ && resend_->owed_s() > std::max({overlay_owed_s, ladder_.owed_s(), 0.0})) {
    return next_of(*resend_);
  }
  if (ladder_.owed_s() > std::max(overlay_owed_s, 0.0)) return ladder_.next();
  if (overlay_owed_s <= 0) return std::nullopt;
  PacketOrder order = overlay_.next();
  packets_sent_ = order.empty() ? packets_due_ : packets_sent_ + 1;
  return order;
}

Status Schedule::resend(Range range) {
  // A pass that is under way may have gone by a range that lies inside it. One that waits is
  // widened, or a gap whose code keeps changing would queue up the same spans again and again.
  size_t passes = !resends_.empty() && resends_.front() == range ? 1 : 0;
  for (Range& waiting : resends_ | std::views::drop(1)) {
    if (passes == kResendPasses || !waiting.overlaps(range)) continue;
    waiting = {std::min(waiting.after, range.after), std::max(waiting.last, range.last)};
    ++passes;
  }
  if (passes == kResendPasses) return ok();
  if (resends_.size() >= kResendsMax * kResendPasses) {
    return refused("{} ranges are already waiting to be sent again", kResendsMax);
  }
  // One pass is mostly enough, so a new range goes before the second passes of others.
  if (passes == 0) {
    auto place = resends_.begin();
    const auto overlaps_place = [&](const Range& earlier) { return earlier.overlaps(*place); };
    while (place != resends_.end() && std::none_of(resends_.begin(), place, overlaps_place))
      ++place;
    resends_.insert(place, range);
    ++passes;
  }
  resends_.insert(resends_.end(), kResendPasses - passes, range);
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
                  .resends = resends_,
                  .rungs = ladder_.cursors()};
  if (needs_ladder_) cursors.unfinished = {overlay_.logic().first_flights(), ladder_.partly_sent()};
  if (resend_) cursors.resends.front().after = resend_->resume_after();
  return cursors;
}

}  // namespace weir
