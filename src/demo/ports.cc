#include "demo/ports.h"

#include <unistd.h>

#include <random>

#include "net/listener.h"

namespace weir {
namespace {

// Linux's ephemeral ports start at 32,768. Two substations and an office need 32 ports.
constexpr uint16_t kBlockPorts = 40;
constexpr uint16_t kFirstPort = 10'000;
constexpr uint16_t kBlocks = (32'000 - kFirstPort) / kBlockPorts;

Result<int> listen_locally(uint16_t port) { return listen_on(fmt::format("127.0.0.1:{}", port)); }

bool is_free(uint16_t port) {
  const Result<int> descriptor = listen_locally(port);
  return descriptor.ok() && ::close(*descriptor) == 0;
}

}  // namespace

PortReservation::~PortReservation() {
  for (const auto& [port, descriptor] : guards_) ::close(descriptor);
}

bool PortReservation::guard(uint16_t block) {
  const Result<int> descriptor = listen_locally(block);
  if (descriptor.ok()) guards_[block] = *descriptor;
  return descriptor.ok();
}

Result<std::vector<uint16_t>> PortReservation::choose(size_t count) {
  std::vector<uint16_t> ports;
  // A random start makes it unlikely that the blocks of a stopped demo are taken before it resumes.
  const uint32_t start = std::random_device()() % kBlocks;
  for (uint32_t step = 0; step < kBlocks && ports.size() < count; ++step) {
    const auto block = static_cast<uint16_t>(kFirstPort + (start + step) % kBlocks * kBlockPorts);
    if (!guard(block)) continue;
    for (uint16_t port = block + 1; port < block + kBlockPorts && ports.size() < count; ++port) {
      if (is_free(port)) ports.push_back(port);
    }
  }
  if (ports.size() < count) return unavailable("found {} free ports of {}", ports.size(), count);
  return ports;
}

Status PortReservation::reclaim(const std::vector<uint16_t>& ports) {
  for (const uint16_t port : ports) {
    guard(port - (port - kFirstPort) % kBlockPorts);
    if (!is_free(port)) {
      return unavailable("port {} is in use; is a node of the last run still going?", port);
    }
  }
  return ok();
}

}  // namespace weir
