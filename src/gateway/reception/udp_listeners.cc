#include "gateway/reception/udp_listeners.h"

#include "net/datagram_socket.h"

namespace weir::gateway {

const UdpSetting kOfficeUdp{"office.udp", "",
                            "Each HOST:PORT at which this node hears UDP diodes."};
const UdpSetting kGatewayUdp{"gateway.udp", "", "Each HOST:PORT at which it hears UDP diodes."};

Status check_udp_settings(const Settings& settings) {
  for (const UdpSetting* addresses : {&kOfficeUdp, &kGatewayUdp}) {
    for (const std::string& address : settings.get(*addresses)) {
      WEIR_TRY(at(settings.where(addresses->key()), parse_udp_address(address).status()));
    }
  }
  return ok();
}

Result<UdpListeners> UdpListeners::open(Host& host, const UdpSetting& addresses,
                                        const TakeFile& take) {
  // The taker counts what it refuses, and there is nobody to tell.
  const auto deliver = [&runtime = host.environment().runtime, take](std::string file) {
    upload(runtime, take, std::move(file)).IgnoreError();
  };
  UdpListeners all;
  for (const std::string& address : host.settings().get(addresses)) {
    auto listener = UdpListener::open(address, deliver);
    WEIR_TRY(at(host.settings().where(addresses.key()), listener.status()));
    host.add_metrics(std::bind_front(&UdpListener::report, listener->get()));
    all.listeners_.push_back(*std::move(listener));
  }
  return all;
}

std::vector<Alarm> UdpListeners::alarms() const {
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

}  // namespace weir::gateway
