#include "link/send/loader.h"

#include "base/log.h"

namespace weir {
namespace {

// Live data may use up an allowance that is too low, as that of a diode which takes few files is.
// A backlog or a resend then still has this much of it.
constexpr double kReservedShare = 0.1;
// What live data has overdrawn holds the repeats back for at most this long. If it has left a
// queue, the gauge sees that.
constexpr Duration kDebtMax = 1s;
// Cursors count the packets that are ready as sent, so those are only for this many files.
constexpr int kFilesReady = 4;

// A link that is too slow for the heads themselves must still carry some data.
double without_heads(double bytes, double head_bytes) {
  return std::max(bytes - head_bytes, bytes / 4);
}

uint64_t cost_bytes(const Packet& packet) {
  return packet.bytes->size() + kLabelBytes + (packet.label.terms.size() - 1) * kTermBytes +
         packet.digests.size() * kProofBytes + (packet.label.is_whole_span() ? kSignatureBytes : 0);
}

}  // namespace

Loader::Loader(Runtime& runtime, Store& store, const Plan& plan, Cursors cursors, Duration log_time)
    : runtime_(runtime),
      store_(store),
      plan_(plan),
      schedule_(store, plan, std::move(cursors), log_time),
      loaded_at_(runtime.now() - plan.tick) {}

void Loader::advance(Duration log_time, const Dispatcher& dispatcher) {
  interval_ = dispatcher.gauge().interval();
  schedule_.take_new_spans();
  schedule_.advance(
      log_time, dispatcher.flowing(),
      without_heads(dispatcher.gauge().mean_allowance_bytes_per_s(), head_bytes_per_s()));
  prefetch();
}

Cargo Loader::load(const OutboxGauge& gauge) {
  schedule_.take_new_spans();
  const Duration elapsed = runtime_.now() - std::exchange(loaded_at_, runtime_.now());
  earn(gauge, elapsed);

  FileRoom room(gauge.file_bytes_max());
  Cargo cargo{.live = schedule_.fill_live(room, link_), .in_backlog = schedule_.office_waits()};
  while (!ready_.empty() && (link_.any() || (link_.rate.any() && reserved_.any())) &&
         room.take(cost_bytes(ready_.front()), ready_.front().label.terms.size())) {
    if (reserved_.any()) reserved_.spend(cost_bytes(ready_.front()));
    link_.spend(cost_bytes(ready_.front()));
    ready_bytes_ -= cost_bytes(ready_.front());
    cargo.sealed.push_back(std::move(ready_.front()));
    ready_.pop_front();
  }
  schedule_.earn_next_file(elapsed, gauge.interval(),
                           without_heads(gauge.allowance_bytes_per_s(), head_bytes_per_s()));
  prefetch();
  return cargo;
}

void Loader::earn(const OutboxGauge& gauge, Duration elapsed) {
  link_.rate.earn(
      without_heads(gauge.rate_max_bytes_per_s(), head_bytes_per_s()), elapsed,
      std::max(plan_.tick * 3 / 2, std::min(elapsed, std::max<Duration>(2 * interval_, 1s))));
  const double allowance = gauge.allowance_bytes_per_s();
  const double share = without_heads(allowance, head_bytes_per_s()) / allowance;
  gauge.grant(link_.allowance, elapsed, share);
  link_.allowance.forgive_beyond(
      std::min<double>(gauge.file_bytes_max(), allowance * to_seconds(kDebtMax)));
  gauge.grant(reserved_, elapsed, schedule_.office_waits() ? kReservedShare * share : 0);
  const double file_bytes = allowance * to_seconds(interval_);
  ready_bytes_max_ =
      static_cast<uint64_t>(std::min<double>(kFilesReady * file_bytes + 1, gauge.file_bytes_max()));
}

void Loader::prefetch() {
  if (prefetching_ || ready_bytes_ >= ready_bytes_max_) return;
  // A large file is cut in parts, so that the next to leave need not wait for the whole.
  std::vector<PacketOrder> orders =
      schedule_.order_sealed(std::min(ready_bytes_max_ - ready_bytes_, plan_.file_bytes_max / 4));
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
