#include "link/udp/loss_watch.h"

#include "net/datagram_socket.h"

namespace weir {
namespace {

constexpr Duration kWindow = 30s;
// An outage or a restart breaks a file or two.
constexpr uint64_t kBrokenFilesMin = 8;
constexpr double kBrokenShareMin = 0.02;

}  // namespace

void DatagramLossWatch::observe(const DatagramStats& stats, uint64_t overflows, Duration now) {
  if (!samples_.empty() && now - samples_.back().at < 1s) return;
  samples_.push_back({stats, overflows, now});
  while (now - samples_.front().at > kWindow) samples_.pop_front();
}

std::optional<Alarm> DatagramLossWatch::alarm(const std::string& address) const {
  if (samples_.empty()) return std::nullopt;
  const auto lately = [this](uint64_t DatagramStats::* count) {
    return static_cast<double>(samples_.back().stats.*count - samples_.front().stats.*count);
  };
  const double broken = lately(&DatagramStats::broken_files);
  const double files = broken + lately(&DatagramStats::whole_files);
  if (broken < kBrokenFilesMin || broken < kBrokenShareMin * files) return std::nullopt;

  const double lost = lately(&DatagramStats::lost_datagrams);
  const double loss = lost / (lost + lately(&DatagramStats::datagrams));
  Alarm alarm{"datagrams_lost",
              fmt::format("{:.1f}% of the datagrams for {} are lost, which breaks {:.0f}% of the "
                          "files",
                          100 * loss, address, 100 * broken / files)};
  if (samples_.back().overflows > samples_.front().overflows) {
    alarm.action = fmt::format(
        "This machine has dropped some itself. Set net.core.rmem_max={} and restart this node, or "
        "give it more processors.",
        DatagramReceiver::kBufferBytesWanted);
  } else {
    alarm.action = fmt::format(
        "At the plant, check that link.mbit is no more than the diode's rate. If so, have the "
        "diode checked, or set budget.loss={:.2g} or more, and a longer budget.burst.",
        std::min(loss, 0.5));
  }
  return alarm;
}

}  // namespace weir
