// Gives a process UDP listeners, whose files go to its loop.
#pragma once

#include "base/bytes.h"
#include "link/udp/listener.h"
#include "node/host.h"

namespace weir {

using UdpSetting = Setting<std::vector<std::string>>;

// Whether each of the setting's entries is HOST:PORT.
Status check_udp(const Settings& settings, const UdpSetting& addresses);

class UdpMount {
 public:
  // Runs on the loop. Several files may await their `done` at once.
  using Taker = std::function<void(SharedBytes file, Task done)>;

  // Adds their metrics to `host`, so it must last as long as that runs.
  static Result<std::unique_ptr<UdpMount>> open(Host& host, const UdpSetting& addresses,
                                                const Taker& take);
  std::vector<Alarm> alarms() const;

 private:
  std::vector<std::unique_ptr<UdpListener>> listeners_;
};

}  // namespace weir
