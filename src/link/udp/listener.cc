#include "link/udp/listener.h"

#include <pthread.h>

#include <condition_variable>
#include <mutex>

#include "link/udp/loss_watch.h"
#include "net/datagram_socket.h"

namespace weir {
namespace {

// The receiver calls more often than this, unless this process is held up. Then the rest of a file
// may be waiting in the socket, so such time does not count towards giving the file up.
constexpr Duration kStepMax = 200ms;

// Each block costs memory, however small its shards are.
size_t weight_of(const GatheredFile& file) { return file.shard_bytes() + 512 * file.blocks.size(); }

}  // namespace

struct UdpListener::State {
  using Clock = std::chrono::steady_clock;

  void receive(std::span<const std::string_view> datagrams) {
    const std::lock_guard lock(mutex);
    const Clock::time_point before = std::exchange(called_at, Clock::now());
    now += std::min<Duration>(called_at - before, kStepMax);
    if (receiver) watch.observe(gatherer.stats(), receiver->overflows(), now);
    for (const std::string_view datagram : datagrams) gatherer.take(datagram, now);
    for (GatheredFile& file : gatherer.collect(now)) {
      if (waiting_bytes + weight_of(file) > kWaitingBytesMax) {
        ++dropped_files;
        continue;
      }
      waiting_bytes += weight_of(file);
      waiting.push_back(std::move(file));
      file_waits.notify_one();
    }
  }

  // Rebuilding takes milliseconds, in which a small socket buffer would overflow.
  void deliver(const std::stop_token& stop, const Taker& take) {
    pthread_setname_np(pthread_self(), "udp-files");
    std::unique_lock lock(mutex);
    while (file_waits.wait(lock, stop, [this] { return !waiting.empty(); })) {
      GatheredFile file = std::move(waiting.front());
      waiting.pop_front();
      waiting_bytes -= weight_of(file);
      lock.unlock();
      take(std::exchange(file, {}).rebuild());
      lock.lock();
    }
  }

  std::string address;
  std::mutex mutex;
  std::condition_variable_any file_waits;
  Clock::time_point called_at = Clock::now();
  Duration now{};
  FileGatherer gatherer;
  DatagramLossWatch watch;
  std::deque<GatheredFile> waiting;
  size_t waiting_bytes = 0;
  uint64_t dropped_files = 0;
  std::jthread deliverer;
  std::unique_ptr<DatagramReceiver> receiver;
};

Result<std::unique_ptr<UdpListener>> UdpListener::open(const std::string& address, Taker take) {
  WEIR_ASSIGN(const Address local, parse_udp_address(address));
  auto state = std::make_unique<State>();
  state->address = address;
  WEIR_ASSIGN(auto receiver,
              DatagramReceiver::open(local, std::bind_front(&State::receive, state.get())));
  const std::lock_guard lock(state->mutex);
  state->receiver = std::move(receiver);
  state->deliverer = std::jthread(std::bind_front(&State::deliver, state.get()), std::move(take));
  return std::unique_ptr<UdpListener>(new UdpListener(std::move(state)));
}

UdpListener::UdpListener(std::unique_ptr<State> state) : state_(std::move(state)) {}

UdpListener::~UdpListener() {
  std::unique_ptr<DatagramReceiver> receiver;  // ends after the lock, which its thread takes
  const std::lock_guard lock(state_->mutex);
  receiver.swap(state_->receiver);
}

uint16_t UdpListener::port() const { return state_->receiver->port(); }

std::vector<Alarm> UdpListener::alarms() const {
  const std::lock_guard lock(state_->mutex);
  const std::optional<Alarm> alarm = state_->watch.alarm(state_->address);
  return alarm ? std::vector{*alarm} : std::vector<Alarm>{};
}

void UdpListener::report(Metrics& metrics) const {
  std::unique_lock lock(state_->mutex);
  const DatagramStats stats = state_->gatherer.stats();
  const uint64_t dropped_files = state_->dropped_files;
  lock.unlock();
  const std::string& address = state_->address;
  for (const auto& [fate, count] : {std::pair("arrived", stats.datagrams),
                                    {"lost", stats.lost_datagrams},
                                    {"stray", stats.stray_datagrams}}) {
    metrics.counter("weir_udp_datagrams_total", "Datagrams for a UDP listener.", count,
                    {{"listener", address}, {"fate", fate}});
  }
  for (const auto& [fate, count] :
       {std::pair("whole", stats.whole_files), {"broken", stats.broken_files}}) {
    metrics.counter("weir_udp_files_total", "Files of which datagrams came.", count,
                    {{"listener", address}, {"fate", fate}});
  }
  metrics.counter("weir_udp_dropped_files_total", "Files that came while too many were waiting.",
                  dropped_files, {{"listener", address}});
  metrics.counter("weir_udp_overflows_total", "Times that the socket's buffer had no room.",
                  state_->receiver->overflows(), {{"listener", address}});
}

}  // namespace weir
