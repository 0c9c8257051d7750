#include "link/send/loader.h"

#include "base/log.h"

namespace weir {
namespace {

uint64_t cost_bytes(const Packet& packet) {
  return packet.bytes->size() + kLabelBytes + (packet.label.terms.size() - 1) * kTermBytes;
}

}  // namespace

Loader::Loader(Runtime& runtime, Store& store, const Plan& plan, Cursors cursors, Duration log_time)
    : runtime_(runtime),
      store_(store),
      plan_(plan),
      schedule_(store, plan, std::move(cursors), log_time),
      loaded_at_(runtime.now()) {}

void Loader::advance(Duration log_time, const Dispatcher& dispatcher) {
  schedule_.take_new_spans();
  schedule_.advance(log_time, dispatcher.flowing(),
                    dispatcher.gauge().mean_allowance_bytes_per_s());
  prefetch();
}

Cargo Loader::load(const OutboxGauge& gauge) {
  schedule_.take_new_spans();
  const Duration elapsed = runtime_.now() - std::exchange(loaded_at_, runtime_.now());
  gauge.grant(link_, elapsed);
  link_.forgive_beyond(static_cast<double>(plan_.file_bytes_max));

  FileRoom room(plan_.file_bytes_max);
  Cargo cargo{.live = schedule_.fill_live(room, link_), .in_backlog = schedule_.has_backlog()};
  while (!ready_.empty() && link_.any() && room.take(cost_bytes(ready_.front()))) {
    link_.spend(cost_bytes(ready_.front()));
    ready_bytes_ -= cost_bytes(ready_.front());
    cargo.sealed.push_back(std::move(ready_.front()));
    ready_.pop_front();
  }
  schedule_.earn_next_file(elapsed);
  prefetch();
  return cargo;
}

void Loader::prefetch() {
  if (prefetching_ || ready_bytes_ >= plan_.file_bytes_max) return;
  std::vector<PacketOrder> orders = schedule_.order_sealed(plan_.file_bytes_max - ready_bytes_);
  if (orders.empty()) return;
  prefetching_ = true;
  runtime_.offload(
      {"link-cut", Priority::bulk},
      [orders = std::move(orders), buffers = buffers_] { return cut(orders, *buffers); },
      lifetime_.guard([this](CutPackets made) { prefetched(std::move(made)); }));
}

void Loader::prefetched(CutPackets made) {
  prefetching_ = false;
  for (Packet& packet : made.packets) {
    ready_bytes_ += cost_bytes(packet);
    ready_.push_back(std::move(packet));
  }
  for (const auto& [span, error] : made.failures) {
    log::debug("a sealed span cannot be sent: {}", message_of(error));
    store_.suspect(range_of(span->header()));
  }
  prefetch();
}

}  // namespace weir
