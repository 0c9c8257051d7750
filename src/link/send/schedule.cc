#include "link/send/schedule.h"

#include <algorithm>
#include <cmath>
#include <ranges>

namespace weir {
namespace {

// Beyond this, unsent live spans are left in the store, to leave later as sealed ones.
constexpr uint64_t kUnsentLiveBytesMax = 16 << 20;

// A backlog has the link almost to itself: the repeats stand still, and echoes are fewer.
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
// An allowance that is not used up may grow far beyond the diode's rate. So the repeats of live
// spans grow by at most this much with each plan.
constexpr double kLiveRepeatGrowth = 0.5;

// No repeats stand behind a resend, so it is made twice, and slowly enough for a small one to
// spread over many files.
constexpr size_t kResendPasses = 2;
constexpr Duration kResendPassMin = 1s;
constexpr Duration kLastResendPassMin = 4s;
constexpr size_t kResendsMax = 8;
// A span that the store has not replaced is tried after this long, and then ever more rarely.
constexpr Duration kUnreadRetryAfter = 10s;
constexpr Duration kUnreadRememberedFor = 1h;
// Of what live data leaves. A first pass goes before the repeats, and a second one mostly after.
constexpr double kFirstPassShare = 0.9;
constexpr double kSecondPassShare = 0.3;
// Encores have only what the repeats leave. But `fastest` leaves nothing, though it could.
constexpr double kEncoreShareOfFastest = 1.0 / 8;

// The window counts as slower than planned only if it sends less than this of what is due. So
// that a few packets prove nothing, this many are added to both sums.
constexpr double kPaceTolerated = 0.9;
constexpr double kPacketsToJudge = 250;

// The faster of two sweeps sends this much more of mixes, at most, to stay clear of the slower.
constexpr double kTurnsAlike = 1.15;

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

Schedule::Schedule(const Store& store, const Plan& plan, Cursors cursors, Duration log_time,
                   double head_start)
    : store_(store),
      plan_(plan),
      live_(plan),
      window_(plan, cursors.window, head_start),
      tail_(store, plan, cursors.tail.value_or(TailFeed::Cursor{cursors.window_after})),
      encores_(store, plan, std::move(cursors.encores)),
      resends_(std::move(cursors.resends)),
      taken_(std::min(cursors.sent, store.applied().position)),
      counted_(store.applied().position),
      window_after_(std::min(cursors.window_after, taken_)),
      sealed_(store.sealed().position),
      clock_(std::move(cursors.clock)),
      now_(log_time),
      replanned_at_(log_time),
      live_bytes_per_s_(recent_bytes_per_s(store, log_time)),
      kept_turn_(std::min(cursors.slowest_turn, plan.useful_turn_max)),
      slowest_turn_(kept_turn_),
      extension_(std::clamp(cursors.extension, {}, plan.extension_max())) {
  clock_.pause(cursors.noted_at, log_time);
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
      continue;
    }
    backlog_ ? backlog_->extend_to(range.last) : begin_backlog(range);
    window_.count_as_flown(range.last);
  }
}

// A backlog stands in for all first flights before its end. A receiver cancels those spans out of
// mixes, so on a link that can heal an outage the backlog must really carry them.
void Schedule::begin_backlog(Range range) {
  if (shares_.can_heal) {
    range.after = std::min(range.after, std::max(window_.cursor().flown, window_after_));
  }
  if (const std::optional<Position> unsent = live_.unsent_after();
      unsent && *unsent >= range.after) {
    live_.drop_unsent();
  }
  backlog_.emplace(store_, plan_, range);
  backlog_->set_rate(plan_.budget.link_bytes_per_s());
}

void Schedule::advance(Duration log_time, bool flowing, double capacity_bytes_per_s) {
  const Duration before = std::exchange(now_, std::max(now_, log_time));
  const Position sealed_before = std::exchange(sealed_, store_.sealed().position);
  if (backlog_ && backlog_->finished()) backlog_.reset();
  // A long step means that this process was not running.
  const bool missed_ticks = now_ - before > std::max<Duration>(4 * plan_.tick, 1s);
  is_paused_ = !flowing || backlog_ || resend_starves_ || missed_ticks;
  if (is_paused_) {
    clock_.pause(before, now_);
  } else {
    packets_due_ += shares_.pace.bytes_per_s * to_seconds(now_ - before) / window_.shard_bytes();
  }
  const bool resend_waits = is_resending() && !resend_;
  if (now_ - replanned_at_ >= plan_.replan_interval || resend_waits || sealed_ > sealed_before) {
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
    if (new_spans_ == NewSpans::live_and_sealed) window_.earn(earned);
    const size_t echoes = std::min(shares_.echoes, kEchoesInBacklog);
    return live_.earn({.echoes = echoes, .echo = shares_.echo}, earned);
  }
  live_.earn(
      {.echoes = shares_.echoes, .echo = shares_.echo, .hiccup = shares_.hiccup + hiccup_surplus_},
      earned);
  tail_.earn(earned);
  encores_.earn(earned);
  const double planned = repeatable(capacity_bytes_per_s_);
  const double spare = repeatable(kSurplus * allowance_bytes_per_s) - planned;
  window_.earn(!resend_ && is_short() ? hastened(1 + spare / shares_.pace.bytes_per_s) : earned);
}

// The office shows nothing beyond a backlog, so on a short link new spans go in one form only: the
// one that leaves the backlog more room.
void Schedule::choose_backlog_way(const SealedDemand& sealed, double capacity_bytes_per_s) {
  const double copy = sealed.new_bytes_per_s;
  const double beside_live = capacity_bytes_per_s - live_bytes_per_s_;
  if (beside_live >= kHurriedCopies * copy) {
    new_spans_ = NewSpans::live_and_sealed;
    return;
  }
  if (shares_.can_heal) {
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
  live_.expire(window_.cursor().flown, store_.sealed().position);

  // The hiccup carousel fills and empties with each seal. The plan goes by its mean.
  const auto hiccup_bytes = static_cast<double>(live_.carousel_bytes());
  hiccup_bytes_ +=
      (hiccup_bytes - hiccup_bytes_) *
      std::min(to_seconds(elapsed) / to_seconds(2 * plan_.budget.seal_interval()), 1.0);
  const Demand demand{live_bytes_per_s_, std::max(hiccup_bytes_, hiccup_bytes / 2),
                      window_.demand(now_, age()), tail_.demand()};
  const double spare =
      std::max(capacity_bytes_per_s - live_bytes_per_s_, capacity_bytes_per_s / 10);
  const double resend_max = std::min(tend_resends(), kFirstPassShare * spare);
  const double resend_min =
      is_on_first_pass() ? resend_max : std::min(resend_max, kSecondPassShare * spare);
  const double encore_max = is_resending() ? 0 : encores_.tend(live_bytes_per_s_);
  const bool is_ahead = plan_.budget.fastest && shares_.turn < plan_.turn * 3 / 4;
  const double encore_min = is_ahead ? std::min(encore_max, kEncoreShareOfFastest * spare) : 0;
  const double repeats_max = encore_min > 0 ? repeatable(capacity_bytes_per_s) - encore_min
                                            : repeatable(capacity_bytes_per_s - resend_min);
  const Shares before = std::exchange(shares_, share_out(plan_, demand, repeats_max));
  encores_.set_rate(std::min(encore_min + std::max(repeats_max - shares_.total, 0.0), encore_max),
                    is_resending() || is_paused_ ? 0s : elapsed);
  if (elapsed > Duration{}) {
    const auto grown = [&](double rate) {
      return rate + kLiveRepeatGrowth * std::max(rate, live_bytes_per_s_);
    };
    shares_.echo = std::min(shares_.echo, grown(before.echo));
    if (before.total > kShortAbove * repeatable(capacity_bytes_per_s_) / 2)
      shares_.hiccup = std::min(shares_.hiccup, grown(before.hiccup));
  }
  capacity_bytes_per_s_ = capacity_bytes_per_s;
  tail_.set_rate(shares_.tail);
  resend_starves_ = false;
  if (resend_) {
    const double taken = backlog_ ? 0 : shares_.total - live_bytes_per_s_;
    resend_->set_rate(std::clamp(kFirstPassShare * spare - taken, resend_min, resend_max));
    const Shares alone = share_out(plan_, demand, repeatable(plan_.budget.link_bytes_per_s()));
    resend_starves_ = alone.can_heal && shares_.turn > std::max(alone.turn * 9 / 8, plan_.turn_max);
  }
  choose_backlog_way(demand.sealed, capacity_bytes_per_s);
  // The window stands still meanwhile, so it need not grow.
  if (!resend_starves_) follow_turn(elapsed);
  steps_ = catch_up_steps(plan_, demand, shares_, kept_turn_, [&](Duration outage) {
    return static_cast<double>(window_.bytes_within(outage, age()));
  });
  follow_hiccup(hiccup_bytes / std::max(demand.hiccup_bytes, 1.0));
}

// So that its turn is as short just before a seal as at other times.
void Schedule::follow_hiccup(double fill) {
  hiccup_surplus_ = shares_.has_steady_hiccup_turn ? shares_.hiccup * (fill - 1) : 0;
  SealedPace pace = shares_.pace;
  if (is_short()) {
    hiccup_surplus_ = std::min(hiccup_surplus_, shares_.repeats / 2);
    pace.bytes_per_s -= hiccup_surplus_;
  }
  window_.set_pace(pace, age());
}

bool Schedule::is_short() const {
  return shares_.total > kShortAbove * repeatable(capacity_bytes_per_s_);
}

// The window holds over two turns, so it stands still while the slowest turn grows by half a second
// a second. It need never do more, and so a slow spell leaves no longer a trace than it lasted.
void Schedule::follow_turn(Duration elapsed) {
  kept_turn_ = measured_turn(elapsed);
  const Duration fits_any_window = plan_.turn_max * 3 / 2;
  const Duration top =
      shares_.can_heal ? plan_.useful_turn_max : std::max(plan_.usual_turn_max, slowest_turn_);
  const Duration longest = std::min(std::max(slowest_turn_, fits_any_window) + elapsed / 2, top);
  slowest_turn_ = std::min(std::max(kept_turn_, slowest_turn_ - elapsed / 3), longest);
  if (resend_) return;
  extension_ = std::clamp(extension_ + (shares_.extends_window() ? elapsed : -elapsed), {},
                          plan_.extension_max());
}

std::optional<SweepPhase> Schedule::phase() const {
  std::optional<SweepPhase> phase = is_paused_ ? std::nullopt : window_.phase();
  if (phase) phase->turn = kept_turn_;
  return phase;
}

void Schedule::keep_clear_of(std::span<const SweepPhase> others) {
  const std::optional<SweepPhase> own = phase();
  std::vector<SweepPhase::Parts> alike;
  for (const SweepPhase& other : others) {
    if (own && other.stream == own->stream && other.layer_bytes == own->layer_bytes &&
        other.run_bytes == own->run_bytes &&
        std::max(other.turn, own->turn) <= scaled(std::min(other.turn, own->turn), kTurnsAlike)) {
      alike.push_back(other.parts);
    }
  }
  window_.keep_clear_of(alike);
}

double Schedule::stretch() const { return plan_.stretch(kept_turn_); }

WindowFeed::Age Schedule::age() const {
  return [this](Duration log_time) { return clock_.between(log_time, now_); };
}

void Schedule::move_window() {
  const Duration core = plan_.window(plan_.stretch(slowest_turn_));
  const Duration length = std::max(core, plan_.window(1) + extension_);
  const Duration oldest_in_tail = clock_.wind_back(now_, std::max(length, plan_.tail_reach()));
  const Duration oldest = SendingClock(clock_).wind_back(now_, length);
  const Duration oldest_in_core = SendingClock(clock_).wind_back(now_, core);
  const Position sent_once = sent();
  std::vector<SpanPtr> window;
  for (SpanPtr& span : store_.spans_after(window_after_)) {
    const SpanHeader& header = span->header();
    if (header.kind == SpanKind::live) break;
    if (header.last.log_time < oldest && header.last.position <= sent_once)
      window_after_ = header.last.position;
    if (header.last.log_time < oldest_in_core && header.last.position <= sent_once)
      core_after_ = std::max(core_after_, header.last.position);
    window.push_back(std::move(span));
  }
  window_.take(window, now_);
  window_.expire(std::max(window_after_, store_.floor().position));
  tail_.move(oldest_in_tail, window_after_);
}

// A slow disk or a busy outbox may let fewer packets out than the shares allow.
Duration Schedule::measured_turn(Duration elapsed) {
  const bool is_slower =
      packets_sent_ + kPacketsToJudge < kPaceTolerated * (packets_due_ + kPacketsToJudge);
  const double slowdown = is_slower ? packets_due_ / std::max(packets_sent_, 1.0) : 1;
  const double memory_s =
      std::max(to_seconds(shares_.turn) / 4,
               4 * kPacketsToJudge * window_.shard_bytes() / shares_.pace.bytes_per_s);
  const double fading = std::exp(-to_seconds(elapsed) / memory_s);
  packets_due_ *= fading;
  packets_sent_ *= fading;
  return scaled(shares_.turn, slowdown);
}

void Schedule::note_unread(const SpanPtr& span) {
  const Range range = range_of(span->header());
  if (range.last > window_after_) return;
  Unread& unread = unread_.try_emplace(range, Unread{.since = now_}).first->second;
  unread.span = span;
  unread.retry_at = now_ + kUnreadRetryAfter + (now_ - unread.since);
}

void Schedule::retry_unread() {
  std::erase_if(unread_,
                [&](const auto& one) { return now_ - one.second.since > kUnreadRememberedFor; });
  for (auto& [range, unread] : unread_) {
    const std::vector<SpanPtr> spans = store_.spans_after(range.after, 1);
    if (!unread.span || spans.empty() || range_of(spans.front()->header()) != range) continue;
    if ((spans.front() != unread.span || now_ >= unread.retry_at) && resend(range).ok())
      unread.span = nullptr;
  }
}

// Gives the most bytes a second that a resend can use.
double Schedule::tend_resends() {
  if (resend_ && resend_->finished()) {
    resend_.reset();
    resends_.erase(resends_.begin());
  }
  if (resends_.empty()) retry_unread();
  if (resends_.empty()) return 0;
  if (!resend_) resend_.emplace(store_, plan_, resends_.front());
  return resend_->bytes() / to_seconds(is_on_first_pass() ? kResendPassMin : kLastResendPassMin);
}

bool Schedule::is_on_first_pass() const {
  const auto repeats_it = [&](const Range& later) { return later.overlaps(resends_.front()); };
  return std::ranges::any_of(resends_ | std::views::drop(1), repeats_it);
}

std::vector<SliceOrder> Schedule::order_sealed(uint64_t bytes_max, bool may_mix) {
  std::vector<SliceOrder> orders;
  for (uint64_t bytes = 0; bytes < bytes_max;) {
    std::optional<SliceOrder> order = next_sealed(may_mix);
    if (!order) break;
    bytes += order->cost_bytes();
    orders.push_back(*std::move(order));
  }
  return orders;
}

// Of whichever is furthest behind its rate, and has anything to send.
std::optional<SliceOrder> Schedule::next_sealed(bool may_mix) {
  std::optional<SliceOrder> order;
  // The office needs a resend before a backlog, which may be there only for the resend's limit.
  if (resend_ && resend_->owed_s() > std::max(backlog_ ? 0 : window_.owed_s(), 0.0)) {
    order = resend_->next(may_mix);
  }
  if (!order && tail_.owed_s() > std::max(window_.owed_s(), 0.0)) order = tail_.next(may_mix);
  if (!order && encores_.owed_s() > std::max(window_.owed_s(), 0.0)) order = encores_.next(may_mix);
  if (!order && window_.owed_s() > 0) {
    order = backlog_ ? window_.next_of_first_flight() : window_.next(may_mix);
    packets_sent_ =
        order ? packets_sent_ + 1.0 * order->cost_bytes() / window_.shard_bytes() : packets_due_;
  }
  if (!order && backlog_ && backlog_->owed_s() > 0) order = backlog_->next(may_mix);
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
  return backlog_ ? std::min(live, backlog_->sent()) : live;
}

uint64_t Schedule::unsent_bytes() const {
  uint64_t bytes = live_.unsent_bytes();
  for (const SpanPtr& span : store_.spans_after(backlog_ ? sent() : taken_)) {
    const Position last = span->header().last.position;
    if (last > taken_ || (backlog_ && last <= backlog_->range().last)) bytes += span->size_bytes();
  }
  return bytes;
}

Cursors Schedule::cursors() const {
  Cursors cursors{.noted_at = now_,
                  .sent = sent(),
                  .window_after = window_after_,
                  .slowest_turn = slowest_turn_,
                  .window = window_.cursor(),
                  .clock = clock_,
                  .resends = resends_,
                  .tail = tail_.cursor(),
                  .extension = extension_,
                  .core_after = core_after_,
                  .encores = encores_.encores()};
  if (resend_) cursors.resends.front().after = resend_->sent();
  return cursors;
}

}  // namespace weir
