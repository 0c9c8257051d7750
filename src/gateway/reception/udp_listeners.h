// The UDP listeners of a gateway or an office node. Their files are taken as uploads are.
#pragma once

#include "gateway/reception/upload_route.h"
#include "link/udp/listener.h"
#include "node/host.h"

namespace weir::gateway {

using UdpSetting = Setting<std::vector<std::string>>;
extern const UdpSetting kOfficeUdp;
extern const UdpSetting kGatewayUdp;

// Whether each entry of either is HOST:PORT.
Status check_udp_settings(const Settings& settings);

class UdpListeners {
 public:
  // Adds their metrics to `host`, so they must last as long as that runs.
  static Result<UdpListeners> open(Host& host, const UdpSetting& addresses, const TakeFile& take);
  std::vector<Alarm> alarms() const;

 private:
  std::vector<std::unique_ptr<UdpListener>> listeners_;
};

}  // namespace weir::gateway
