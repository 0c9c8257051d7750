#include "link/udp/mount.h"

#include <deque>

#include "base/await.h"
#include "net/datagram_socket.h"

namespace weir {
namespace {

// A live span does not wait for the repeats in the files before it, unless the taker is this far
// behind.
constexpr size_t kFilesUnderWayMax = 16;
constexpr Duration kTakerPatience = 10s;

UdpListener::Taker on_loop(Runtime& runtime, const UdpMount::Taker& take) {
  const auto under_way = std::make_shared<std::deque<std::future<Status>>>();
  return [&runtime, take, under_way](std::string bytes) {
    under_way->push_back(begin_on_loop<Status>(
        runtime, [take, file = share(std::move(bytes))](Callback<Status> reply) {
          take(file, [reply = std::move(reply)]() mutable { reply(ok()); });
        }));
    if (under_way->size() < kFilesUnderWayMax) return;
    under_way->front().wait_for(kTakerPatience);
    under_way->pop_front();
  };
}

}  // namespace

Status check_udp(const Settings& settings, const UdpSetting& addresses) {
  for (const std::string& address : settings.get(addresses)) {
    WEIR_TRY(at(settings.where(addresses.key()), parse_udp_address(address).status()));
  }
  return ok();
}

Result<std::unique_ptr<UdpMount>> UdpMount::open(Host& host, const UdpSetting& addresses,
                                                 const Taker& take) {
  auto mount = std::make_unique<UdpMount>();
  for (const std::string& address : host.settings().get(addresses)) {
    auto listener = UdpListener::open(address, on_loop(host.environment().runtime, take));
    WEIR_TRY(at(host.settings().where(addresses.key()), listener.status()));
    host.add_metrics(std::bind_front(&UdpListener::report, listener->get()));
    mount->listeners_.push_back(*std::move(listener));
  }
  return mount;
}

std::vector<Alarm> UdpMount::alarms() const {
  std::vector<Alarm> alarms;
  for (const auto& listener : listeners_) {
    for (Alarm& alarm : listener->alarms()) {
      if (alarms.empty()) {
        alarms.push_back(std::move(alarm));
      } else {
        alarms[0].message += "; " + alarm.message;
      }
    }
  }
  return alarms;
}

}  // namespace weir
