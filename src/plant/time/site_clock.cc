#include "plant/time/site_clock.h"

#include <algorithm>

#include "base/log.h"
#include "base/tagged.h"
#include "base/wall.h"

namespace weir {
namespace {

constexpr std::string_view kChannel = "clock";
constexpr Duration kTellEvery = 250ms;

struct Message {
  int64_t wall_ns = 0;
  std::optional<SiteClock::Badge> badge;
};

}  // namespace

SiteClock::SiteClock(Environment environment, std::vector<NodeName> nodes)
    : own_(environment.runtime), transport_(environment.transport), peers_(std::move(nodes)) {
  std::erase(peers_, transport_.self());
  transport_.listen(kChannel, lifetime_.guard(std::bind_front(&SiteClock::hear, this)));
}

void SiteClock::hear(const NodeName& from, const std::string& bytes) {
  const Result<Message> message = tagged::decode<Message>(bytes);
  if (!message.ok() || std::ranges::count(peers_, from) == 0 || !message->badge ||
      !members_.includes(from, *message->badge)) {
    return;
  }
  const std::lock_guard lock(mutex_);
  clocks_.hear(from, message->wall_ns, own_.now());
}

int64_t SiteClock::wall_ns() const {
  const std::lock_guard lock(mutex_);
  return clocks_.median_ns(own_.wall_ns(), own_.now(), PeerClocks::OfTwo::later);
}

std::optional<TimeRange> SiteClock::read() const {
  const std::lock_guard lock(mutex_);
  const int64_t own_ns = own_.wall_ns();
  return peers_.empty() ? TimeRange{own_ns, own_ns} : clocks_.read(own_ns, own_.now());
}

std::optional<int64_t> SiteClock::sure_ns() const {
  const std::lock_guard lock(mutex_);
  const int64_t own_ns = own_.wall_ns();
  return peers_.empty() ? own_ns : clocks_.sure_ns(own_ns, own_.now());
}

void SiteClock::forget_peers() {
  const std::lock_guard lock(mutex_);
  clocks_.forget_all_but({});
}

void SiteClock::tell_peers() {
  const int64_t own_ns = own_.wall_ns();
  const std::string message = tagged::encode(Message{own_ns, members_.own()});
  for (const NodeName& peer : peers_) transport_.send(peer, kChannel, message);
  std::unique_lock lock(mutex_);
  const bool is_outvoted =
      clocks_.median_ns(own_ns, own_.now(), PeerClocks::OfTwo::later) != own_ns;
  lock.unlock();
  if (!std::exchange(is_outvoted_, is_outvoted) && is_outvoted) {
    log::warning("this machine's clock says {}, so the node goes by its peers', which say {}",
                 format_wall(own_ns), format_wall(wall_ns()));
  }
  own_.after(kTellEvery, lifetime_.guard([this] { tell_peers(); }));
}

}  // namespace weir
