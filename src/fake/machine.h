// Simulated machines on a simulated network. A test builds its node on `machine.environment()`:
//
//     fake::Scheduler scheduler(seed);
//     fake::Network network(scheduler);
//     fake::Machine a(network, "a");
//     auto node = std::make_unique<Node>(a.environment());
//     scheduler.run_for(1s);
//     a.lose_power();  // then destroy the node, and build a new one to restart it
#pragma once

#include <deque>
#include <map>
#include <set>

#include "base/environment.h"
#include "fake/disk.h"
#include "fake/scheduler.h"

namespace weir::fake {

class Machine;

// What a right wall clock shows when the scheduler starts.
inline constexpr int64_t kWallOriginNs = 1'800'000'000'000'000'000;

class Network {
 public:
  struct Faults {
    Duration delay_min = 100us;
    Duration delay_max = 500us;
    double loss = 0;
    double duplication = 0;
    double reordering = 0;                        // share of messages held for up to 200 ms
    std::set<std::pair<NodeName, NodeName>> cut;  // from, to
    // Each bulk message takes up to this much longer, whatever those before it took.
    Duration bulk_spread{};
    // Messages to and from these nodes are lost if they are larger than `narrow_bytes`.
    std::set<NodeName> narrow;
    size_t narrow_bytes = 1400;
  };
  // Sees each message as it is sent, also one to the sender itself, and may change it.
  using Tap = std::function<void(std::string_view channel, std::string& message)>;

  explicit Network(Scheduler& scheduler) : scheduler_(scheduler) {}

  // Cuts `node` off from all others, both ways. Clear `faults.cut` to heal.
  void isolate(const NodeName& node);

  Faults faults;
  Tap tap;

 private:
  friend class Machine;

  void carry(const NodeName& from, const NodeName& to, const std::string& channel,
             std::string message, Duration spread);

  Scheduler& scheduler_;
  std::map<NodeName, Machine*> machines_;
  std::map<std::tuple<NodeName, NodeName, std::string>, Duration> last_arrival_;
};

// Must outlive the last run of the scheduler.
class Machine final : public Runtime, public Transport {
 public:
  Machine(Network& network, NodeName name);
  Machine(const Machine&) = delete;
  ~Machine() override;

  Environment environment() { return {*this, disk, *this}; }

  // Drops every pending task and listener, and gives the monotonic clock a new origin.
  void kill();
  // The same, and the disk loses unsynced writes.
  void lose_power();
  // Tasks and messages wait, while the clocks run on.
  void pause_for(Duration length);
  // The same, but the monotonic clock stands still, as in a suspended virtual machine.
  void suspend_for(Duration length);
  // Frees its name for another machine, and takes it back. A machine that is suspended in between
  // is a snapshot with memory, to which that other one is reverted.
  void leave_network();
  void join_network();
  // Work that is given to the lane from now on waits this long.
  void block(const Lane& lane, Duration length) { lane_free_at_[lane] = scheduler_.now() + length; }
  // Holds up each lane that this process has used and that `chosen` accepts. Says how many.
  size_t hang_lanes(const std::function<bool(const Lane&)>& chosen, Duration length);

  Duration now() const override { return scheduler_.now() + monotonic_origin_; }
  int64_t wall_ns() const override { return scheduler_.now().count() + wall_origin_ns; }
  uint64_t random() override { return scheduler_.random(); }
  void post(Task task) override { after(0ns, std::move(task)); }
  void after(Duration delay, Task task) override;
  void on_lane(const Lane& lane, Task work) override;

  const NodeName& self() const override { return name_; }
  void send(const NodeName& to, std::string_view channel, std::string message) override;
  void send_bulk(const NodeName& to, std::string_view channel, std::string message) override;
  void listen(std::string_view channel, Handler handler) override;
  void locate(const NodeName& /*peer*/, const std::string& /*url*/) override {}

  Disk disk;
  int64_t wall_origin_ns = kWallOriginNs;  // change it to step the wall clock
  Duration lane_delay_max = 1ms;           // how long one piece of work may take

 private:
  friend class Network;

  void run_due_tasks();
  void transmit(const NodeName& to, std::string_view channel, std::string message, Duration spread);
  void deliver(const NodeName& from, const std::string& channel, std::string message);

  Network& network_;
  Scheduler& scheduler_;
  NodeName name_;
  Duration monotonic_origin_{};
  Duration paused_until_{};
  std::multimap<Duration, Task> tasks_;
  std::map<Lane, Duration> lane_free_at_;
  std::map<std::string, Handler, std::less<>> handlers_;
};

}  // namespace weir::fake
