#include "plant/site_clock.h"

#include <algorithm>

#include "base/log.h"
#include "base/tagged.h"
#include "base/wall.h"

namespace weir {
namespace {

constexpr std::string_view kChannel = "clock";
constexpr Duration kTellEvery = 250ms;
// Less than it takes to be outvoted.
constexpr Duration kLeapMin = 500ms;

}  // namespace

SiteClock::SiteClock(Environment environment, std::vector<NodeName> nodes)
    : own_(environment.runtime), transport_(environment.transport), peers_(std::move(nodes)) {
  std::erase(peers_, transport_.self());
  transport_.listen(kChannel,
                    lifetime_.guard([this](const NodeName& from, const std::string& text) {
                      const Result<int64_t> wall_ns = tagged::decode<int64_t>(text);
                      if (!wall_ns.ok() || std::ranges::count(peers_, from) == 0) return;
                      hear(from, *wall_ns);
                    }));
}

void SiteClock::hear(const NodeName& peer, int64_t wall_ns) {
  const std::lock_guard lock(mutex_);
  const Duration now = own_.now();
  notice_leap();
  clocks_.hear(peer, wall_ns, now);
  // Its first messages may have waited out the suspend.
  if (heard_since_leap_ &&
      now - heard_since_leap_->try_emplace(peer, now).first->second >= kTellEvery) {
    heard_since_leap_.reset();
  }
}

void SiteClock::notice_leap() {
  const int64_t lead_ns = add_saturating(own_.wall_ns(), -own_.now().count());
  if (lead_ns > add_saturating(std::exchange(own_lead_ns_, lead_ns), kLeapMin.count())) {
    heard_since_leap_.emplace();
  }
}

bool SiteClock::may_have_slept(int64_t own_ns, int64_t median_ns) {
  notice_leap();
  return heard_since_leap_ && median_ns < own_ns;
}

int64_t SiteClock::wall_ns() const {
  const std::lock_guard lock(mutex_);
  return clocks_.median_ns(own_.wall_ns(), own_.now(), PeerClocks::OfTwo::later);
}

std::optional<int64_t> SiteClock::stamp_ns() {
  const std::lock_guard lock(mutex_);
  const int64_t own_ns = own_.wall_ns();
  if (clocks_.size() != peers_.size()) return own_ns;
  const int64_t median_ns = clocks_.median_ns(own_ns, own_.now(), PeerClocks::OfTwo::later);
  if (may_have_slept(own_ns, median_ns)) return std::nullopt;
  return median_ns;
}

std::optional<int64_t> SiteClock::passed_ns() {
  const std::lock_guard lock(mutex_);
  if (clocks_.size() == 0 && !peers_.empty()) return std::nullopt;
  const Duration now = own_.now();
  const int64_t own_ns = own_.wall_ns();
  const int64_t later_ns = clocks_.median_ns(own_ns, now, PeerClocks::OfTwo::later);
  if (may_have_slept(own_ns, later_ns)) return std::nullopt;
  limit_passed(later_ns, now);
  passed_ns_ = std::max(passed_ns_, clocks_.median_ns(own_ns, now, PeerClocks::OfTwo::earlier));
  if (passed_lead_ns_) {
    passed_ns_ = std::max(passed_ns_, add_saturating(*passed_lead_ns_, now.count()));
  }
  return passed_ns_ = std::min(passed_ns_, later_ns);
}

bool SiteClock::is_disputed() const {
  const std::lock_guard lock(mutex_);
  const Duration now = own_.now();
  const int64_t own_ns = own_.wall_ns();
  return clocks_.median_ns(own_ns, now, PeerClocks::OfTwo::earlier) !=
         clocks_.median_ns(own_ns, now, PeerClocks::OfTwo::later);
}

// A time that is ahead of both clocks says nothing of which is right.
void SiteClock::limit_passed(int64_t later_ns, Duration now) {
  const int64_t lead_ns = add_saturating(later_ns, -now.count());
  if (passed_ns_ > add_saturating(later_ns, kApartMax.count())) passed_ns_ = INT64_MIN;
  if (passed_lead_ns_ > add_saturating(lead_ns, kApartMax.count())) passed_lead_ns_.reset();
  if (passed_lead_ns_ > lead_ns) passed_lead_ns_ = lead_ns;
}

void SiteClock::forget_passed() {
  const std::lock_guard lock(mutex_);
  passed_ns_ = INT64_MIN;
  passed_lead_ns_.reset();
}

void SiteClock::hear_passed(int64_t wall_ns) {
  const std::lock_guard lock(mutex_);
  passed_lead_ns_ = std::max<std::optional<int64_t>>(passed_lead_ns_,
                                                     add_saturating(wall_ns, -own_.now().count()));
}

void SiteClock::tell_peers() {
  const int64_t own_ns = own_.wall_ns();
  for (const NodeName& peer : peers_) transport_.send(peer, kChannel, tagged::encode(own_ns));
  std::unique_lock lock(mutex_);
  const Duration now = own_.now();
  const int64_t later_ns = clocks_.median_ns(own_ns, now, PeerClocks::OfTwo::later);
  if (clocks_.size() > 0) limit_passed(later_ns, now);
  lock.unlock();
  const bool is_outvoted = later_ns != own_ns;
  if (!std::exchange(is_outvoted_, is_outvoted) && is_outvoted) {
    log::warning("this machine's clock says {}, so the node goes by its peers', which say {}",
                 format_wall(own_ns), format_wall(wall_ns()));
  }
  own_.after(kTellEvery, lifetime_.guard([this] { tell_peers(); }));
}

}  // namespace weir
