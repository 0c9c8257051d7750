#include "link/plan/plan.h"

#include <algorithm>
#include <cmath>

#include "link/format/cut_span.h"

namespace weir {
namespace {

constexpr Round kReboot{.window = 5min, .turn = 55s};
constexpr Duration kHiccupTurn = 10s;

// 14 chains of 1,500 stripes then all heal in one turn after 98% of 8-hour outages.
constexpr double kStripeFailureMax = 1e-6;
constexpr uint32_t kTypicalStripeShards = 36;
// When the link is short: the most of its capacity that echoes take, and that the hiccup carousel
// takes to stay quick.
constexpr double kEchoShare = 0.5;
constexpr double kHiccupShare = 0.25;
// The carousels keep this much of the capacity even if live data alone fills it.
constexpr double kCarouselShareMin = 0.1;
// The most that a manifest takes besides its packets' labels.
constexpr uint64_t kManifestBytes = 24'000;

Duration scaled(Duration length, double factor) {
  return from_seconds(std::min(to_seconds(length) * factor, 1e9));
}

// Past the limit, a few more shards in the same few files would buy nothing.
uint32_t least_parity(const Plan& plan, uint32_t data_shards) {
  const uint32_t limit = std::max(3 * data_shards, 7U);
  for (uint32_t parity = 1; parity < limit; ++parity) {
    const uint32_t shards = data_shards + parity;
    const double spacing = plan.spacing_files(shards);
    if (plan.losses().stripe_failure(shards, parity, spacing) <= kStripeFailureMax ||
        (spacing < 1 && parity >= data_shards)) {
      return parity;
    }
  }
  return limit;
}

}  // namespace

Plan::Plan(const Budget& asked)
    : budget(asked),
      tick(budget.tick()),
      replan_interval(std::min<Duration>(budget.catch_up / 8, 1s)) {
  const auto tick_bytes = static_cast<uint64_t>(budget.link_bytes_per_s() * to_seconds(tick));
  const uint64_t room = budget.file_bytes_max - kManifestBytes;
  live_shard_bytes_max = std::clamp<uint64_t>(std::min(tick_bytes, room / 4), 16 << 10, 1 << 20);
  // Small enough for a carousel to fill its part of each file evenly.
  sealed_shard_bytes_max = std::clamp<uint64_t>(tick_bytes / 32, 1 << 10, 256 << 10);
  file_bytes_max = std::min(room, 2 * (tick_bytes + live_shard_bytes_max));

  // The rest of the catch-up time is for installing and for a failover. Even
  // the oldest span of the longest outage gets two turns.
  const Duration catch_up = budget.catch_up;
  outage.window = outage_window(1);
  outage.turn = std::min({catch_up * 9 / 10, std::max(catch_up - 1s, catch_up / 2),
                          (outage.window - budget.outage) / 2});
  if (outage.turn > 2 * kReboot.turn) {
    reboot = {std::min(kReboot.window, outage.window), kReboot.turn, true};
  }
  hiccup.turn = std::min(kHiccupTurn, outage.turn / 2);
  hiccup.window = budget.seal_interval() + 2 * hiccup.turn;

  spread = std::min(scaled(tick, losses().forgetting_files() * kTypicalStripeShards), outage.turn);
  outage.hurries = outage_window_start(1) == Duration{};
  for (uint32_t data_shards = 1; data_shards <= kDataShardsMax; ++data_shards) {
    parity_shards[data_shards] = least_parity(*this, data_shards);
  }
}

double Plan::spacing_files(uint32_t shards) const {
  return std::min(losses().forgetting_files(), to_seconds(spread) / to_seconds(tick) / shards);
}

uint64_t Plan::coded_bytes(uint64_t span_bytes) const {
  const SpanLabel cut = cut_of(SpanKind::sealed, span_bytes, sealed_shard_bytes_max);
  return cut.stripes() * (cut.data_shards + parity_shards[cut.data_shards]) *
         (cut.shard_bytes + kLabelBytes);
}

Duration Plan::catch_up(double stretch) const { return scaled(budget.catch_up, stretch); }

Duration Plan::outage_window(double stretch) const {
  // A span's age is that of its newest row, and is looked at now and then. The margin keeps even
  // its oldest row from leaving later than the outage plus two catch-ups.
  const Duration margin = budget.seal_interval() + replan_interval + 3 * tick;
  return budget.outage + 2 * catch_up(stretch) - std::min(margin, budget.catch_up / 2);
}

Duration Plan::outage_window_start(double stretch) const {
  // A spread early, so that a span's first flight there ends within a turn of its last one here.
  return std::max(reboot.window - scaled(reboot.turn, stretch) - spread, Duration{});
}

Shares share_out(const Plan& plan, const Demand& demand, double capacity_bytes_per_s) {
  const auto rate = [](double bytes, Duration turn) {
    return bytes > 0 ? bytes / to_seconds(turn) : 0;
  };
  Shares shares{.echo = capacity_bytes_per_s * kEchoShare,
                .hiccup = rate(demand.hiccup_bytes, plan.hiccup.turn),
                .reboot = rate(demand.reboot_bytes, plan.reboot.turn),
                .outage = rate(demand.outage_bytes, plan.outage.turn)};
  const double live = std::max(demand.live_bytes_per_s, 1.0);
  shares.echoes = static_cast<size_t>(std::clamp<double>(shares.echo / live, 1, kEchoes.size()));
  double urgent = live + std::min(live * shares.echoes, shares.echo);
  const auto left = [&] {
    return std::max(capacity_bytes_per_s - urgent, capacity_bytes_per_s * kCarouselShareMin);
  };
  const double sealed = shares.reboot + shares.outage;
  // Slower than this, the hiccup carousel would miss spans altogether.
  const double hiccup_floor = std::min(shares.hiccup / 2, capacity_bytes_per_s * kHiccupShare);
  shares.hiccup =
      std::max(shares.hiccup / std::max(1.0, (shares.hiccup + sealed) / left()), hiccup_floor);
  urgent += shares.hiccup;
  shares.stretch = std::max(1.0, sealed / left());
  shares.reboot /= shares.stretch;
  shares.outage /= shares.stretch;

  // While the history is short, the outage carousel turns sooner at little cost.
  const double spare = std::max(left() - sealed, 0.0);
  shares.outage = std::clamp(shares.reboot, shares.outage, shares.outage + spare);
  if (shares.reboot > 0) {
    shares.outage = std::min(shares.outage, rate(demand.outage_bytes, plan.reboot.turn));
  }
  shares.total = urgent + shares.reboot + shares.outage;
  return shares;
}

}  // namespace weir
