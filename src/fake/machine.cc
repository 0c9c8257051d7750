#include "fake/machine.h"

namespace weir::fake {

void Network::isolate(const NodeName& node) {
  for (const auto& [other, machine] : machines_) {
    if (other != node) faults.cut.insert({{node, other}, {other, node}});
  }
}

void Network::carry(const NodeName& from, const NodeName& to, const std::string& channel,
                    std::string message, Duration spread) {
  if (faults.cut.contains({from, to}) || scheduler_.chance(faults.loss)) return;
  const bool is_narrow = faults.narrow.contains(from) != faults.narrow.contains(to);
  if (is_narrow && message.size() > faults.narrow_bytes) return;
  if (scheduler_.chance(faults.duplication)) carry(from, to, channel, message, spread);
  Duration& last = last_arrival_[{from, to, channel}];
  last = std::max(last, scheduler_.now() + scheduler_.between(faults.delay_min, faults.delay_max));
  Duration held = scheduler_.chance(faults.reordering) ? scheduler_.between(0ns, 200ms) : 0ns;
  if (spread > 0ns) held += scheduler_.between(0ns, spread);
  scheduler_.at(last + held, [=, this, message = std::move(message)]() mutable {
    if (const auto target = machines_.find(to); target != machines_.end()) {
      target->second->deliver(from, channel, std::move(message));
    }
  });
}

Machine::Machine(Network& network, NodeName name)
    : disk(network.scheduler_),
      network_(network),
      scheduler_(network.scheduler_),
      name_(std::move(name)) {
  join_network();
  kill();
}

Machine::~Machine() { leave_network(); }

void Machine::join_network() { WEIR_CHECK(network_.machines_.emplace(name_, this).second); }

void Machine::leave_network() {
  const auto own = network_.machines_.find(name_);
  if (own != network_.machines_.end() && own->second == this) network_.machines_.erase(own);
}

void Machine::kill() {
  // Destroying a task may add another.
  while (!tasks_.empty()) tasks_.extract(tasks_.begin());
  handlers_.clear();
  lane_free_at_.clear();
  paused_until_ = {};
  monotonic_origin_ = scheduler_.between(1s, 1000h) - scheduler_.now();
}

void Machine::lose_power() {
  kill();
  disk.lose_power();
}

void Machine::pause_for(Duration length) {
  paused_until_ = scheduler_.now() + length;
  scheduler_.at(paused_until_, [this] { run_due_tasks(); });
}

void Machine::suspend_for(Duration length) {
  pause_for(length);
  monotonic_origin_ -= length;
  for (auto& [due, task] : std::exchange(tasks_, {})) {
    after(due + length - scheduler_.now(), std::move(task));
  }
}

void Machine::after(Duration delay, Task task) {
  const Duration due = scheduler_.now() + std::max(delay, 0ns);
  tasks_.emplace(due, std::move(task));
  scheduler_.at(due, [this] { run_due_tasks(); });
}

// Runs one task for each event, so that a test can step in between any two.
void Machine::run_due_tasks() {
  const auto any_due = [&] { return !tasks_.empty() && tasks_.begin()->first <= scheduler_.now(); };
  if (scheduler_.now() < paused_until_ || !any_due()) return;
  const bool after_pause = scheduler_.now() == paused_until_;
  tasks_.extract(tasks_.begin()).mapped()();
  if (after_pause && any_due()) scheduler_.at(scheduler_.now(), [this] { run_due_tasks(); });
}

void Machine::on_lane(const Lane& lane, Task work) {
  Duration& free_at = lane_free_at_[lane];
  free_at = std::max(free_at, scheduler_.now()) + scheduler_.between(0ns, lane_delay_max);
  after(free_at - scheduler_.now(), std::move(work));
}

size_t Machine::hang_lanes(const std::function<bool(const Lane&)>& chosen, Duration length) {
  size_t count = 0;
  for (auto& [lane, free_at] : lane_free_at_) {
    if (!chosen(lane)) continue;
    free_at = std::max(free_at, scheduler_.now() + length);
    ++count;
  }
  return count;
}

void Machine::send(const NodeName& to, std::string_view channel, std::string message) {
  transmit(to, channel, std::move(message), {});
}

void Machine::send_bulk(const NodeName& to, std::string_view channel, std::string message) {
  transmit(to, channel, std::move(message), network_.faults.bulk_spread);
}

void Machine::transmit(const NodeName& to, std::string_view channel, std::string message,
                       Duration spread) {
  if (network_.tap) network_.tap(channel, message);
  if (to == name_) return deliver(name_, std::string(channel), std::move(message));
  network_.carry(name_, to, std::string(channel), std::move(message), spread);
}

void Machine::listen(std::string_view channel, Handler handler) {
  handlers_[std::string(channel)] = std::move(handler);
}

void Machine::deliver(const NodeName& from, const std::string& channel, std::string message) {
  post([=, this, message = std::move(message)]() mutable {
    if (const auto handler = handlers_.find(channel); handler != handlers_.end()) {
      Handler(handler->second)(from, std::move(message));
    }
  });
}

}  // namespace weir::fake
