#include "collect/iec104/iec104_device.h"

#include "base/log.h"
#include "base/wall_clock.h"

namespace weir::iec104 {
namespace {

constexpr Duration kConnectWithin = 5s;
constexpr Duration kTurn = 100ms;
constexpr Duration kAskAgainAfter = 10s;

}  // namespace

class Iec104Device::Connection {
 public:
  Connection(Iec104Device& device, Socket& socket, const Outlet& outlet)
      : device_(device), socket_(socket), outlet_(outlet) {}
  Connection(const Connection&) = delete;
  ~Connection() {
    if (!active_) return;
    std::string lines;
    device_.outstation_.end_values(wall_now_ns(), lines);
    outlet_.spool.offer(outlet_.db, lines);
  }

  Status run(const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      if (!active_ && active_.try_lock()) session_.start(monotonic_now());
      if (session_.is_started()) interrogate();
      WEIR_TRY(send_output());
      if (socket_.has_buffered_input() || socket_.has_input_within(kTurn)) WEIR_TRY(receive());
      // A stall of this process, or of its disk, is no silence of the device.
      if (!socket_.has_input_within(0s)) WEIR_TRY(session_.tick(monotonic_now()));
    }
    return send_output();
  }

  bool is_active() const { return active_.owns_lock(); }

 private:
  Status send_output() {
    const std::string output = session_.take_output();
    return output.empty() ? ok() : socket_.write(output);
  }

  void interrogate() {
    const Duration now = monotonic_now();
    const auto ask = [&](uint8_t type, Duration& due_at, Duration every) {
      if (now < due_at) return;
      due_at = now + every;
      for (const uint16_t station : device_.outstation_.stations()) {
        session_.send(interrogation(type, station), now);
      }
    };
    ask(kInterrogation, values_due_at_, device_.options_.interrogate_every);
    if (!device_.outstation_.has_counters()) return;
    ask(kCounterInterrogation, counters_due_at_, device_.options_.counters_every);
  }

  Status receive() {
    WEIR_ASSIGN(const size_t size, socket_.read_some(bytes_.data(), bytes_.size()));
    std::vector<std::string> units;
    Status taken = session_.take({bytes_.data(), size}, monotonic_now(), units);
    if (units.empty()) return taken;
    std::string lines;
    const int64_t now_ns = wall_now_ns();
    for (const std::string& unit : units) {
      heed(device_.outstation_.write(unit, now_ns, lines, outlet_.losses));
    }
    const Status saved = lines.empty() ? ok() : outlet_.spool.save(outlet_.db, std::move(lines));
    device_.outstation_.settle(saved.ok());
    // Unacknowledged, the events stay in the device.
    WEIR_TRY(saved);
    session_.acknowledge();
    return taken;
  }

  void heed(const DataUnit& unit) {
    if (unit.type == kEndOfInitialization) values_due_at_ = counters_due_at_ = {};
    if (!unit.is_refusal) {
      if (!unit.objects.empty() || unit.type == kInterrogation) device_.note_receiving();
    } else if (unit.type == kInterrogation || unit.type == kCounterInterrogation) {
      Duration& due_at = unit.type == kInterrogation ? values_due_at_ : counters_due_at_;
      due_at = std::min(due_at, monotonic_now() + kAskAgainAfter);
      device_.note_failure(refused("it has refused the interrogation of {}station {}",
                                   unit.type == kInterrogation ? "" : "counters in ",
                                   unit.station));
    }
  }

  Iec104Device& device_;
  Socket& socket_;
  const Outlet& outlet_;
  Session session_{device_.options_.timers, monotonic_now()};
  std::unique_lock<std::mutex> active_{device_.active_, std::defer_lock};
  Duration values_due_at_{};
  Duration counters_due_at_{};
  std::string bytes_ = std::string(size_t{1} << 16, 0);
};

void Iec104Device::keep_connected(const std::stop_token& stop, const Address& address,
                                  const Outlet& outlet) {
  const auto connect_once = [&]() -> Status {
    WEIR_ASSIGN(const auto socket, Socket::connect(address.host, address.port, kConnectWithin));
    if (options_.tls) WEIR_TRY(socket->connect_tls(options_.tls, address.host));
    Connection connection(*this, *socket, outlet);
    Status ended = connection.run(stop);
    if (connection.is_active() && !ended.ok()) note_failure(ended);
    return ended;
  };
  Status logged;
  do {
    const Status ended = connect_once();
    if (ended.ok()) return;
    if (!state().is_receiving && state().problem.ok()) {
      note_failure(ended);
    } else if (std::exchange(logged, ended) != ended && state().problem != ended) {
      log::warning("{}, at {}: {}", name(), address.host, message_of(ended));
    }
  } while (rest(stop, kRetryAfter));
}

void Iec104Device::run(const std::stop_token& stop, const Outlet& outlet) {
  std::vector<std::jthread> others;
  for (size_t index = 1; index < options_.addresses.size(); ++index) {
    others.emplace_back([&, index] { keep_connected(stop, options_.addresses[index], outlet); });
  }
  keep_connected(stop, options_.addresses.front(), outlet);
}

}  // namespace weir::iec104
