#include "office/udp.h"

#include "office/office.h"

namespace weir::office {
namespace {

const UdpSetting kUdp{"office.udp", "", "Each HOST:PORT at which this node hears UDP diodes."};

}  // namespace

Status check_udp(const Settings& settings) { return weir::check_udp(settings, kUdp); }

Result<std::unique_ptr<UdpMount>> mount_udp(Host& host, Office& office) {
  const auto take = [&office](SharedBytes file, Task done) {
    office.take_file(std::move(file), [done = std::move(done)](const auto&) mutable { done(); });
  };
  WEIR_ASSIGN(std::unique_ptr<UdpMount> mount, UdpMount::open(host, kUdp, take));
  office.report_too([&listeners = *mount] { return listeners.alarms(); });
  return mount;
}

}  // namespace weir::office
