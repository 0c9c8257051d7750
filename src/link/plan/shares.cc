#include "link/plan/shares.h"

#include <cmath>

#include "link/plan/bands.h"

namespace weir {
namespace {

// A young plant turns sooner, as if it had a full window of such data, but only down to this.
constexpr Duration kYoungTurn = 30s;
constexpr Duration kFastestTurn = 2s;

// The repeats keep this much of the capacity even if live data alone fills it, so no pace is zero.
constexpr double kTrickleShare = 0.02;
// First flights get this much more than they need, to make up for a delay.
constexpr double kFirstFlightSlack = 1.1;
// When the link is short, live spans are repeated in this share of what first flights leave. They
// take more for two echoes, and all but half a copy of the data for one: without that, each lost
// file would hold the office up until the next seal.
constexpr double kLiveRepeatShare = 0.14;
constexpr double kTwoEchoesShareMax = 1.0 / 3;
constexpr double kLeastCopies = 0.5;
// Of what the first echo leaves of that.
constexpr double kHiccupShare = 1.0 / 3;
// A small backlog waits for the hiccup carousel, so `fastest` doubles its pace within this share.
constexpr double kCheapShare = 0.005;

// The mixes' share of the repeats (journal/two-sweeps.md). That much of a long outage reaches the
// office all at once, which costs little beside a slow turn. So on a full link the share is this
// over the copies of the data that the repeats carry.
constexpr double kMixedCopies = 11;
constexpr double kMixShareMax = 0.9;
// A link with room has fewer than a full one, to spare the plant's memory and processor.
constexpr double kMixedCopiesWithRoom = 17;
constexpr double kMixShareWithRoomMax = 0.3;
// Where losses take much of a turn, the mixes are this many times what mends those.
constexpr double kMixesForALoss = 2;
// With fewer copies than this, the sweep would mostly bring spans from after the outage.
constexpr double kSweptCopiesMin = 2;

// How often each span is listed in a turn, each time for a signature. The least holds even if that
// takes a larger share of the repeats, as it does where spans are tiny.
constexpr double kListingsInATurn = 32;
constexpr double kListingsInATurnMin = 6;
constexpr double kListingShare = 0.01;
constexpr double kListedSpanBytes = kListingBytes + kProofBytes;

// Mixes take one read of the window in half a turn, or in this time, if `link.memory` allows.
constexpr Duration kBatchLifeMin = 100s;

// The unluckiest column is this many shards behind, beside what losses scatter.
constexpr double kLayersBehind = 1;

// The most that the tail takes from a window that could use it all.
constexpr double kTailShareMax = 1.0 / 8;

// What a pace costs and brings.
struct Repeats {
  Repeats(const Plan& of, const SealedDemand& window, double mixes)
      : plan(of), sealed(window), mix_share(mixes) {
    const double width = sealed.column.width;
    const double spans_per_byte =
        sealed.spans / std::max({sealed.core_bytes, sealed.bytes / plan.budget.outages, width});
    const double once = spans_per_byte * width / mix_share;
    listings_per_mix =
        std::min<double>(std::clamp(kListingShare * width / mix_share / kListedSpanBytes,
                                    kListingsInATurnMin * once, kListingsInATurn * once),
                         kListedSpansMax);
    const double of_mixes = listings_per_mix * kListedSpanBytes / width;
    const double of_plain =
        kListingBytes / width + spans_per_byte * (kSliceLabelBytes + kListedSpanBytes);
    cost = 1 + kSliceLabelBytes / width + mix_share * of_mixes + (1 - mix_share) * of_plain;
  }

  // Without labels. Mixes all help, and the sweep does while it is among the lost bytes.
  double bytes_to_heal(double lost, double swept) const {
    if (lost == 0) return 0;
    const double loss = plan.budget.loss;
    const auto layer = static_cast<double>(sealed.column.layer_bytes);
    const double needed = lost + layer * (kLayersBehind + 2 * std::sqrt(loss * lost / layer));
    swept = std::max(swept, lost);
    double enough = needed / mix_share;
    for (double step = enough / 2; step > needed * 1e-4; step /= 2) {
      const double bytes = enough - step;
      const double of_sweep = layer * layers_swept(lost / layer, swept / layer,
                                                   (1 - mix_share) * bytes / layer, mix_share);
      if (mix_share * bytes + of_sweep >= needed) enough = bytes;
    }
    return enough / (1 - loss);
  }

  const Plan& plan;
  const SealedDemand& sealed;
  double mix_share;
  double listings_per_mix;
  double cost;  // link bytes for each of the window's
};

double mix_share_with_room(const Plan& plan) {
  const double copies = to_seconds(plan.budget.outage) / to_seconds(plan.turn);
  return std::clamp(std::max(kMixesForALoss * plan.mending_share(plan.turn),
                             plan.budget.fastest ? 0 : kMixedCopiesWithRoom / copies),
                    kMixShareMin, kMixShareWithRoomMax);
}

double swept_bytes(const SealedDemand& sealed, Duration turn) {
  return std::min(sealed.outage_bytes + sealed.usual_bytes_per_s * to_seconds(turn), sealed.bytes);
}

Duration wanted_turn(const Plan& plan, Duration history) {
  if (plan.budget.fastest) return std::min(kFastestTurn, plan.turn);
  const double filled = to_seconds(history) / to_seconds(plan.window(1));
  return std::min(std::max(scaled(plan.turn, filled), kYoungTurn), plan.turn);
}

// `rest` is what first sendings leave, of which the window's repeats want `wanted`. Gives what the
// repeats of live spans are expected to take.
double share_with_live(const Plan& plan, const Demand& demand, double copy, double rest,
                       double wanted, Shares& shares) {
  const double live = std::max(demand.live_bytes_per_s, 1.0);
  double hiccup = demand.hiccup_bytes / to_seconds(plan.hiccup_turn);
  if (plan.budget.fastest) hiccup = std::clamp(kCheapShare * rest, hiccup, 2 * hiccup);
  double room = std::max(rest - wanted, rest * kLiveRepeatShare);
  if (plan.budget.loss > 0) {
    room = std::max(
        {room,
         std::min(2 * live + std::clamp(hiccup / 2, live / 2, live), rest * kTwoEchoesShareMax),
         live});
  }
  room = std::clamp(rest - std::min(kLeastCopies * copy, wanted), 0.0, room);
  shares.hiccup =
      std::clamp(std::max(room - live * plan.echoes, (room - live) * kHiccupShare), 0.0, hiccup);
  shares.has_steady_hiccup_turn = shares.hiccup >= hiccup;
  shares.echo = room - shares.hiccup;
  shares.echoes =
      static_cast<size_t>(std::clamp<double>(shares.echo / live + 1e-6, 1, plan.echoes));
  return std::min(live * shares.echoes, shares.echo) + shares.hiccup;
}

double tail_bytes_per_s(const Plan& plan, const TailDemand& tail) {
  if (tail.spans == 0) return 0;
  const double blocks = std::min(to_seconds(plan.tail_turn()) / to_seconds(kBlockTime), tail.spans);
  const auto block_bytes = static_cast<uint64_t>(std::min(tail.bytes / std::ceil(blocks), 1e17));
  const double packets = tail.bytes / plan.first_column(block_bytes).width + tail.spans;
  const double plain = tail.bytes + packets * (kSliceLabelBytes + kListingBytes);
  // However small a block is, it has two rounds of mixes, and lists each span three times.
  const double fixed =
      std::ceil(blocks) * 2 * plan.first_column(0).layer_bytes + 3 * tail.spans * kListedSpanBytes;
  return (plain * (1 + plan.mending_share(std::min(kBlockTime, plan.tail_turn()))) + fixed) /
         to_seconds(plan.tail_turn());
}

// `rest` is what the repeats of sealed spans have, of which the window's want `wanted`.
void share_with_tail(const Plan& plan, const Demand& demand, double rest, double wanted,
                     Shares& shares) {
  const SealedDemand& sealed = demand.sealed;
  const double room = std::max(rest - wanted, rest * kTailShareMax);
  const double length_s = to_seconds(plan.tail_reach());
  if (plan.tail_reach() <= plan.window(1)) return;
  const double spans = sealed.spans * length_s / to_seconds(std::max(sealed.history, plan.tick));
  const double usual = tail_bytes_per_s(plan, {sealed.usual_bytes_per_s * length_s, spans});
  shares.has_room_for_tail = usual <= room;
  // A link that is just at that limit never gets the longer window, so it keeps the tail.
  const bool is_extended = sealed.history >= plan.budget.outages * plan.budget.outage;
  if (shares.has_room_for_tail || (usual <= 2 * room && !is_extended))
    shares.tail = std::min(tail_bytes_per_s(plan, demand.tail), room);
}

}  // namespace

Shares share_out(const Plan& plan, const Demand& demand, double capacity_bytes_per_s) {
  const SealedDemand& sealed = demand.sealed;
  const double live = std::max(demand.live_bytes_per_s, 1.0);
  double left = std::max({capacity_bytes_per_s - live, capacity_bytes_per_s * kTrickleShare, 1.0});
  // One copy of the data. A storm's own first flights can wait until it is over.
  const double labelled = 1 + 1.0 * (kSliceLabelBytes + kListingBytes) / sealed.column.width;
  const double copy = std::min(sealed.new_bytes_per_s, sealed.usual_bytes_per_s) * labelled;

  // The whole window, so that even a receiver that has none of it keeps the budget.
  const Repeats with_room(plan, sealed, mix_share_with_room(plan));
  const double wanted = with_room.cost *
                        with_room.bytes_to_heal(sealed.core_bytes, sealed.core_bytes) /
                        to_seconds(wanted_turn(plan, sealed.history));
  Shares shares;
  const double for_live =
      share_with_live(plan, demand, copy, std::max(left - copy, 0.0), wanted, shares);
  left = std::max(left - for_live, 1.0);
  share_with_tail(plan, demand, std::max(left - copy, 0.0), wanted, shares);
  left = std::max(left - shares.tail, 1.0);

  // A first flight has every other packet, and should be over in half a seal interval.
  const double hurried = 4 * sealed.unflown_bytes / to_seconds(plan.budget.seal_interval());
  const double rate =
      std::clamp(std::max(wanted + sealed.new_bytes_per_s * labelled, hurried), 1.0, left);
  const double spare = std::max(std::min(left - copy, wanted), rate * kTrickleShare);
  const double copies = spare * to_seconds(plan.budget.outage) / std::max(sealed.outage_bytes, 1.0);
  double mix_share = with_room.mix_share;
  if (spare < wanted) {
    mix_share = std::clamp(kMixedCopies / copies, mix_share, kMixShareMax);
    if (copies < kSweptCopiesMin) mix_share = 1;
  }

  const Repeats repeats(plan, sealed, mix_share);
  shares.total = live + for_live + rate + shares.tail;
  shares.repeats = spare / repeats.cost;
  const Duration bound = scaled(1s, sealed.outage_bytes / shares.repeats);
  shares.turn = scaled(
      1s, repeats.bytes_to_heal(sealed.outage_bytes, swept_bytes(sealed, bound)) / shares.repeats);
  // A young plant is judged by the window that it is going to have.
  const double steady_turn_s = copy / labelled * to_seconds(plan.budget.outage) /
                               (std::max(left - copy, 1e-9) / labelled * (1 - plan.budget.loss));
  shares.can_heal = std::max(shares.turn, scaled(1s, steady_turn_s)) <= plan.useful_turn_max;

  // Batches are used up at different times, so on average half of each is in memory.
  const Duration life = std::max(kBatchLifeMin, shares.turn / 2);
  const double batch_bytes =
      std::min(mix_share * shares.repeats * to_seconds(life), 2.0 * plan.budget.memory_bytes);
  shares.pace = {
      .bytes_per_s = rate,
      .first_flight_share = std::clamp(kFirstFlightSlack * copy / rate, 0.5, 1 - kTrickleShare),
      .mix_share = mix_share,
      .sweep_reach = plan.budget.outage + shares.turn,
      .listings_per_mix = repeats.listings_per_mix,
      .batch = static_cast<uint32_t>(
          std::clamp<double>(batch_bytes / sealed.column.layer_bytes, 1, kBatchMax))};
  return shares;
}

std::vector<CatchUpStep> catch_up_steps(const Plan& plan, const Demand& demand,
                                        const Shares& shares, Duration turn,
                                        const std::function<double(Duration)>& bytes_within) {
  const SealedDemand& sealed = demand.sealed;
  const Repeats repeats(plan, sealed, shares.pace.mix_share);
  const double swept = swept_bytes(sealed, shares.turn);
  const double longest = std::max(repeats.bytes_to_heal(sealed.outage_bytes, swept), 1.0);
  const Duration interval = plan.budget.seal_interval();
  // The end of an outage is not sealed yet. It comes with the hiccup carousel, which on a short
  // link may take twice as long as usual, or else with its seal's first flight.
  const double fullest = (shares.has_steady_hiccup_turn ? 1 : 2) * demand.hiccup_bytes;
  const Duration unsealed =
      std::min(scaled(1s, fullest / std::max(shares.hiccup, 1e-9)), 2 * interval);
  std::vector<CatchUpStep> steps;
  for (const int sixty_fourths : {1, 2, 4, 8, 16, 24, 32, 48, 64}) {
    const Duration outage = plan.budget.outage / 64 * sixty_fourths;
    if (outage < 2 * interval && outage < plan.budget.outage) continue;
    const double lost = bytes_within(outage + interval);
    const Duration on_link =
        std::max(scaled(turn, repeats.bytes_to_heal(lost, swept) / longest), unsealed);
    // The office needs a little more, for the last solving and installing.
    const Duration catch_up =
        std::min(scaled(on_link, 1.05) + 1s, plan.catch_up(plan.stretch(turn)));
    if (!steps.empty() && steps.back().catch_up == catch_up) steps.pop_back();
    steps.push_back({outage, catch_up});
  }
  return steps;
}

}  // namespace weir
