#include "gateway/cache_room.h"

#include <algorithm>
#include <ranges>

namespace weir::gateway {
namespace {

// Of one chain, in one call.
constexpr size_t kLooksMax = 1024;
// What may wait for the replicas in an office node whose disk is nearly full.
constexpr uint64_t kWaitingBytesOnAFullDisk = 256 << 20;

// In the order in which they are dropped.
enum class Worth : uint8_t {
  delivered,     // only a restored office could want it
  at_an_office,  // but another lacks it
  cancelling,    // delivered, and it shortens a catch-up
  at_no_office,
  resent,  // a person has had to ask for it
  needed,  // the plant would send it again at once
};

Worth worth_of(const Chain& chain, const SpanId& span, bool has_gap, bool takes_resend) {
  const bool is_in_window =
      span.range.last > chain.cancels_after() && span.range.after <= chain.plant().furthest();
  // The solver of a resend or of the tail holds on to all from there on, though its mixes are of a
  // few spans.
  const bool is_only_held =
      (takes_resend || chain.plant().has_tail()) && span.range.last <= chain.plant().window_after();
  if (chain.is_delivered(span)) {
    // The rest of a resend cannot be had from the office, as this can.
    if (!is_in_window || (is_only_held && takes_resend)) return Worth::delivered;
    if (is_only_held) return Worth::cancelling;
    return has_gap ? Worth::needed : Worth::cancelling;
  }
  if (chain.is_resent(span)) return is_in_window ? Worth::needed : Worth::resent;
  if (is_in_window && !is_only_held) return Worth::needed;
  const auto has_it = [&](const Courier& one) { return one.stock() && one.is_delivered(span); };
  return std::ranges::any_of(chain.couriers(), has_it) ? Worth::at_an_office : Worth::at_no_office;
}

void count(const Courier& courier, uint64_t lost_bytes, Losses& losses) {
  if (lost_bytes > 0) losses[courier.office().name] += lost_bytes;
}

void drop(Chain& chain, const SpanId& span, Losses& losses) {
  for (Courier& courier : chain.couriers()) count(courier, courier.note_dropped(span), losses);
  span.kind == SpanKind::live ? chain.cache().live.remove(span) : chain.cache().sealed.remove(span);
}

void expire(Chain& chain, Duration keep) {
  // A retired plant's log time stands still.
  if (chain.retired_for() >= keep) keep = 0s;
  std::vector<SpanId> expired;
  for (const auto& [span, entry] : chain.cache().sealed.spans() | std::views::take(kLooksMax)) {
    if (span.range.last > chain.cancels_after()) break;
    if (!entry.is_whole) continue;
    if (entry.has_proof && keep > 0s && chain.plant().log_time() - entry.log_time < keep) break;
    if (chain.is_delivered(span)) expired.push_back(span);
  }
  const auto& spans = chain.cache().sealed.spans();
  for (const auto& [span, entry] : spans | std::views::reverse | std::views::take(kLooksMax)) {
    if (keep > 0s || span.range.after <= chain.plant().furthest()) break;
    if (entry.is_whole && chain.is_delivered(span)) expired.push_back(span);
  }
  for (const SpanId& span : expired) chain.cache().sealed.remove(span);
}

struct Victim {
  Duration age;
  Chain* chain;
  SpanId span;
  bool is_on_disk = true;
};

// Each chain's oldest of that worth, as far as they hold `bytes`.
std::vector<Victim> sealed_victims(Chains& chains, Worth worth, uint64_t bytes) {
  std::vector<Victim> victims;
  for (auto& [source, chain] : chains) {
    const bool has_gap = chain.has_gap();
    const bool takes_resend = chain.resent_bytes() > 0 || chain.awaits_resend();
    Duration age = Duration::max();
    uint64_t found = 0;
    for (const auto& [span, entry] : chain.cache().sealed.spans()) {
      if (found >= bytes) break;
      if (!entry.is_whole || worth_of(chain, span, has_gap, takes_resend) != worth) continue;
      age = std::min(age, chain.plant().log_time() - entry.log_time);
      victims.push_back({age, &chain, span});
      found += span.size_bytes;
    }
  }
  return victims;
}

// Live spans stay where no sealed span takes their place.
std::vector<Victim> live_victims(Chains& chains, Worth worth) {
  std::vector<Victim> victims;
  for (auto& [source, chain] : chains) {
    for (const auto& [span, entry] : chain.cache().live.spans()) {
      // No mix has a live span in it, so a delivered one is of no use to the solver.
      const bool goes = chain.is_delivered(span)
                            ? worth == Worth::delivered
                            : entry.place && worth == worth_of(chain, span, false, false);
      if (goes) victims.push_back({-entry.came_at, &chain, span, entry.place.has_value()});
    }
  }
  return victims;
}

// Gives the bytes that it has freed on the disk. The oldest go first, of whichever chain.
uint64_t drop_oldest(std::vector<Victim> victims, Worth worth, uint64_t bytes, Losses& losses) {
  std::ranges::stable_sort(victims, std::greater(), &Victim::age);
  uint64_t freed = 0;
  for (const auto& [age, chain, span, is_on_disk] : victims) {
    if (bytes == 0) break;
    bytes -= std::min(bytes, span.size_bytes);
    if (is_on_disk) freed += span.size_bytes;
    if (worth == Worth::cancelling) chain->note_short_of_room();
    drop(*chain, span, losses);
  }
  return freed;
}

// The replicas beside it take the oldest first, and the plant still repeats the newest.
void drop_newest_waiting(Chain& chain, uint64_t waiting_bytes_max, Losses& losses) {
  chain.want_through(Position{UINT64_MAX});
  if (chain.couriers().front().waiting_bytes() < waiting_bytes_max) return;
  std::vector<SpanId> excess;
  uint64_t waiting = 0;
  for (const auto& [span, entry] : chain.cache().sealed.spans()) {
    if (!entry.is_whole || chain.is_delivered(span)) continue;
    if (waiting >= waiting_bytes_max) {
      excess.push_back(span);
    } else if (waiting += span.size_bytes; waiting >= waiting_bytes_max) {
      chain.want_through(span.range.last);
    }
  }
  for (const SpanId& span : excess) drop(chain, span, losses);
}

}  // namespace

Losses make_room(Chains& chains, const EngineOptions& options, const DiskSpace& disk) {
  Losses losses;
  uint64_t cached = 0;
  uint64_t unsaved = 0;
  uint64_t resent = 0;
  uint64_t awaited = 0;
  for (auto& [source, chain] : chains) {
    for (Courier& courier : chain.couriers()) count(courier, courier.settle_doubt(), losses);
    expire(chain, options.keep);
    cached += chain.cache().sealed.bytes() + chain.cache().live.disk_bytes();
    if (!options.is_in_office()) unsaved += chain.cache().live.memory_bytes();
    resent += chain.resent_bytes();
    if (chain.awaits_resend()) awaited += chain.solving().missing_bytes.value_or(0);
    if (!options.is_in_office()) continue;
    const uint64_t disk_allows = is_nearly_full(disk) ? kWaitingBytesOnAFullDisk : UINT64_MAX;
    drop_newest_waiting(chain, std::min(options.spool_bytes_max, disk_allows), losses);
  }
  uint64_t freed = 0;
  const auto free_up = [&](Worth worth, uint64_t counted, uint64_t reserve) {
    const uint64_t excess = std::max(counted - std::min(counted, options.cache_bytes_max),
                                     reserve - std::min(reserve, disk.free_bytes));
    if (excess > freed)
      freed +=
          drop_oldest(sealed_victims(chains, worth, excess - freed), worth, excess - freed, losses);
    if (excess > freed && !options.is_in_office())
      freed += drop_oldest(live_victims(chains, worth), worth, excess - freed, losses);
  };
  // Whatever else needs the disk stops at the reserve, so delivered spans make way before that.
  // Live spans that are still in memory would take the room at once, so they count here. So
  // does the rest of a resend, which may come faster than room is made, and for the last time.
  const uint64_t reserve = reserve_of(disk);
  free_up(Worth::delivered, cached + unsaved,
          options.is_in_office() ? reserve : reserve + reserve / 2 + unsaved + awaited);
  // A resend comes faster than a WAN takes it, into a cache that is full. It must not open the next
  // gap, so it may go beyond the bound.
  for (const Worth worth :
       {Worth::at_an_office, Worth::cancelling, Worth::at_no_office, Worth::resent}) {
    if (worth == Worth::at_no_office && options.is_in_office()) break;
    free_up(worth, cached - resent, reserve - std::min(resent, reserve / 2));
  }
  return losses;
}

}  // namespace weir::gateway
