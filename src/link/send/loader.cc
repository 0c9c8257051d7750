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
// Packets are made ready for at most this many files.
constexpr int kFilesReady = 4;

// A link that is too slow for the heads themselves must still carry some data.
double without_heads(double bytes, double head_bytes) {
  return std::max(bytes - head_bytes, bytes / 4);
}

uint64_t label_bytes(const Packet& packet) {
  return kSliceLabelBytes + packet.label.slice->spans.size() * kListingBytes +
         packet.label.slice->layers.size() * kListedLayerBytes +
         packet.digests.size() * kProofBytes;
}

uint64_t cost_bytes(const Packet& packet) { return packet.bytes->size() + label_bytes(packet); }

}  // namespace

Loader::Loader(Runtime& runtime, Store& store, const Plan& plan, Cursors cursors, Duration log_time,
               double head_start)
    : runtime_(runtime),
      store_(store),
      plan_(plan),
      schedule_(store, plan, std::move(cursors), log_time, head_start),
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
  Cargo cargo{.in_backlog = schedule_.office_waits(), .holds = {hold()}};
  cargo.live = schedule_.fill_live(room, link_);
  for (; !ready_.empty() && (link_.any() || (link_.rate.any() && reserved_.any()));
       ready_.pop_front()) {
    auto& [packet, its_hold] = ready_.front();
    const uint64_t bytes = cost_bytes(packet);
    if (!room.take(bytes, label_bytes(packet) / kLabelBytes + 1)) break;
    if (reserved_.any()) reserved_.spend(bytes);
    link_.spend(bytes);
    ready_bytes_ -= bytes;
    cargo.sealed.push_back(std::move(packet));
    cargo.holds.push_back(std::move(its_hold));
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

Loader::Hold Loader::hold() {
  std::erase_if(holds_, [](const auto& one) { return one.expired(); });
  Hold now = std::make_shared<const Cursors>(schedule_.cursors());
  holds_.push_back(now);
  return now;
}

Cursors Loader::cursors() const {
  Cursors cursors = schedule_.cursors();
  for (const auto& one : holds_) {
    const Hold before = one.lock();
    if (!before) continue;
    cursors.sent = std::max(std::min(cursors.sent, before->sent), cursors.window_after);
    cursors.window.flown = before->window.flown;
    cursors.window.flying_bytes = before->window.flying_bytes;
    if (!cursors.resends.empty() && cursors.resends.size() == before->resends.size() &&
        cursors.resends.front().last == before->resends.front().last) {
      cursors.resends.front() = before->resends.front();
    }
    break;
  }
  return cursors;
}

void Loader::prefetch() {
  if (plain_.ordered_bytes > 0 || ready_bytes_ >= ready_bytes_max_) return;
  // A large file is cut in parts, so that the next to leave need not wait for the whole.
  // Each part must last until the next is ready.
  const uint64_t part_bytes = plan_.file_bytes_max / 4 * (1 + 2 * plain_.took / plan_.tick);
  const Hold before = hold();
  std::vector<SliceOrder> plain;
  std::vector<SliceOrder> mixes;
  for (SliceOrder& order :
       schedule_.order_sealed(std::min(ready_bytes_max_ - ready_bytes_, part_bytes),
                              mixer_.ordered_bytes < ready_bytes_max_)) {
    (order.stock ? mixes : plain).push_back(std::move(order));
  }
  cut_on(plain_, std::move(plain), before);
  cut_on(mixer_, std::move(mixes), nullptr);
}

void Loader::cut_on(Cutter& cutter, std::vector<SliceOrder> orders, const Hold& hold) {
  if (orders.empty()) return;
  uint64_t bytes = 0;
  for (const SliceOrder& order : orders) bytes += order.cost_bytes();
  cutter.ordered_bytes += bytes;
  runtime_.offload(
      cutter.lane,
      [orders = std::move(orders), slicer = cutter.slicer, random = runtime_.random()] {
        return slicer->cut(orders, random);
      },
      lifetime_.guard([this, &cutter, bytes, hold, began = runtime_.now()](CutPackets made) {
        cutter.ordered_bytes -= bytes;
        cutter.took = runtime_.now() - began;
        prefetched(std::move(made), hold);
      }));
}

void Loader::prefetched(CutPackets made, const Hold& hold) {
  for (Packet& packet : made.packets) {
    ready_bytes_ += cost_bytes(packet);
    ready_.emplace_back(std::move(packet), hold);
  }
  for (const auto& [span, error] : made.failures) {
    log::debug("a sealed span cannot be sent: {}", message_of(error));
    store_.suspect(range_of(span->header()));
    schedule_.note_unread(span);
  }
  prefetch();
}

}  // namespace weir
