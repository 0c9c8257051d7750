// The receiving end of a UDP diode: it turns datagrams into files. It sends nothing, keeps nothing
// on disk, and trusts nothing: a file's signature is for its taker to check.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/alarm.h"
#include "base/metrics.h"
#include "base/status.h"

namespace weir {

// Any thread may call its methods.
class UdpListener {
 public:
  // Two seconds at 1 Gbit/s. A file that would take the waiting ones past this is lost.
  static constexpr size_t kWaitingBytesMax = 256 << 20;

  // Runs on a thread of the listener's, one file at a time, and may block. A file that has lost too
  // many datagrams is cut short or has zeros in their place.
  using Taker = std::function<void(std::string file)>;

  // `address` is HOST:PORT.
  static Result<std::unique_ptr<UdpListener>> open(const std::string& address, Taker take);
  ~UdpListener();

  uint16_t port() const;
  std::vector<Alarm> alarms() const;
  void report(Metrics& metrics) const;

 private:
  struct State;
  explicit UdpListener(std::unique_ptr<State> state);
  std::unique_ptr<State> state_;
};

}  // namespace weir
