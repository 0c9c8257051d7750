#include "link/plan/plan.h"

#include <algorithm>
#include <cmath>

namespace weir {
namespace {

// Live spans wait half a minute for their seal on average, so this costs under three copies.
constexpr Duration kHiccupTurn = 12s;
// With more loss than this, single losses next to each other are common enough for a fifth echo.
constexpr double kFourEchoesLossMax = 0.005;

// Of the catch-up time. The rest is for installing, for a failover and for a storm.
constexpr double kTurnShare = 0.795;
// A young plant turns sooner, as if it had a full window of such data, but only down to this.
constexpr Duration kYoungTurn = 30s;
// A still smaller carousel would gain less than the wait for unsealed data.
constexpr Duration kInnerTurnMin = 6s;
constexpr int kInnerTurnFilesMin = 4;
// Two spans for each lane. A smaller carousel would be mostly spans that have only just joined.
constexpr int kInnerSealsMin = 2 * kOuterRounds;
// New spans that come this much faster than usual are a storm, and what is above that is given
// this many more copies.
constexpr double kStormAbove = 1.5;
constexpr double kStormCopies = 3;
// See `wavering`. Each way, a shard drifts by a third of a turn, so it gets clear of a
// link that is down for less than that in every turn.
constexpr double kWaver = 0.02;
constexpr int kWaverTurns = 16;

// Parity is sized for five times the budget's loss, but for at most this much more. 14 chains of
// 1,500 stripes then still all heal in one turn after 9 in 10 of 8-hour outages.
constexpr double kLossSlackMax = 0.008;
constexpr double kStripeFailureMax = 4e-6;
constexpr uint32_t kTypicalStripeShards = 36;
// When the link is short, of what first flights leave: the most that echoes take, that the hiccup
// carousel takes to stay quick, and that last chances take from the overlay's turns.
constexpr double kEchoShare = 0.5;
constexpr double kHiccupShare = 0.25;
constexpr double kLastChanceShare = 0.25;
// The repeats keep this much of the capacity even if live data alone fills it, and the overlay
// this much of theirs beside the ladder. So no pace is ever zero.
constexpr double kTrickleShare = 0.02;
// First flights get this much more than they need, to make up for a delay.
constexpr double kFirstFlightSlack = 1.1;
// The rate of new shards jumps with each seal, and then fades to a seventh below its mean.
constexpr double kSealRipple = 1.2;
constexpr double kFirstFlightShareMax = 0.9;
// Beside the ladder the overlay has little more than first flights, and must leave them their
// slack.
constexpr double kFirstFlightShareBesideLadder = 1 - kTrickleShare;
// Passes allow for new spans that lengthen them by this share. Measured, any more lengthens a
// catch-up by about this many times as much.
constexpr double kGrowthMax = 0.25;
constexpr double kOutgrownCost = 1.5;
// The ladder's kOutageRung begins three catch-ups after the longest outage, and takes less than a
// fourth.
constexpr int kLadderCatchUps = 4;
// Each younger rung has the age of the one before, divided by this. With less than 2, an outage
// could take away two neighbours' terms. The labels of the rungs add at most this share to a shard.
constexpr double kRungRatio = 2.5;
constexpr double kRungLabelShareMax = 1.0 / 6;
// The ladder needs this much more than its copy, to make up for a delay.
constexpr double kLadderSlack = 1.05;
// The most that a manifest takes besides its packets' labels.
constexpr uint64_t kManifestBytes = 24'000;

Duration scaled(Duration length, double factor) {
  return from_seconds(std::min(to_seconds(length) * factor, 1e9));
}

// Past the limit, a few more shards in the same few files would buy nothing.
uint32_t least_parity(const Plan& plan, const LossModel& losses, uint32_t data_shards) {
  const uint32_t limit = std::max(3 * data_shards, 7U);
  for (uint32_t parity = 1; parity < limit; ++parity) {
    const uint32_t shards = data_shards + parity;
    const double spacing = plan.spacing_files(shards);
    if (losses.stripe_failure(shards, parity, spacing) <= kStripeFailureMax ||
        (spacing < 1 && parity >= data_shards)) {
      return parity;
    }
  }
  return limit;
}

// Of the window, and of its turn, that the carousel at `level` has. Level 0 is the largest.
double share_of_level(uint32_t level) {
  return level == 0 ? 1 : std::ldexp(2.0 / kOuterRounds, -static_cast<int>(level));
}

uint32_t depth_for(const Plan& plan, Duration turn) {
  const Duration shortest = std::max(std::min(kInnerTurnMin, plan.budget.seal_interval() / 2),
                                     kInnerTurnFilesMin * plan.tick);
  const auto fits = [&](double share) {
    return scaled(turn, share) >= shortest &&
           scaled(plan.window(1), share) >= kInnerSealsMin * plan.budget.seal_interval();
  };
  uint32_t depth = 0;
  while (depth + 1 < kTermsMax && fits(share_of_level(depth + 1))) ++depth;
  return depth;
}

Duration wanted_turn(const Plan& plan, Duration history) {
  const double filled = to_seconds(history) / to_seconds(plan.window(1));
  return std::min(std::max(scaled(plan.turn, filled), kYoungTurn), plan.turn);
}

// `spare` is what live data leaves. `steady_per_s` shards are one copy of the data.
Shares share_for_ladder(const Plan& plan, const Demand& demand, double spare, double steady_per_s,
                        double first_flights) {
  const SealedDemand& sealed = demand.sealed;
  double labels = 1 + (plan.rungs.size() - 1) * kTermBytes / (sealed.shard_bytes + kLabelBytes);
  double copies = 1;
  const double copy = kLadderSlack * steady_per_s * sealed.plain_bytes;
  double room = spare - std::max(first_flights, spare * kTrickleShare);
  Shares shares;
  // Without first flights, each lost file would hold the chain up for a whole window.
  if (room < copy * labels / 2 && !plan.expects_losses()) {
    shares.ladder_form = LadderForm::plain;
    room = spare * (1 - kTrickleShare);
    labels = 1;
  } else if (room < copy * labels) {
    shares.ladder_form = LadderForm::halves;
    copies = 0.5;
  }
  shares.can_heal = room >= copies * copy * labels;
  if (!demand.ladder_bytes_per_s) return shares;
  const double wanted = std::max(*demand.ladder_bytes_per_s, copies * copy);
  shares.ladder = std::clamp(room, 0.0, wanted * labels);
  return shares;
}

}  // namespace

Plan::Plan(const Budget& asked)
    : budget(asked),
      tick(budget.tick()),
      replan_interval(std::min<Duration>(budget.catch_up / 8, 1s)),
      echoes(kEchoes.size() - (budget.loss <= kFourEchoesLossMax ? 1 : 0)) {
  const auto tick_bytes = static_cast<uint64_t>(budget.link_bytes_per_s() * to_seconds(tick));
  const uint64_t room = budget.file_bytes_max - kManifestBytes;
  live_shard_bytes_max = std::clamp<uint64_t>(std::min(tick_bytes, room / 4), 16 << 10, 1 << 20);
  // Small enough for a carousel to fill its part of each file evenly.
  sealed_shard_bytes_max = std::clamp<uint64_t>(tick_bytes / 32, 1 << 10, 256 << 10);
  file_room_bytes = room;
  file_bytes_max = std::min(room, 2 * (tick_bytes + live_shard_bytes_max));

  const Duration catch_up = budget.catch_up;
  turn_max = std::min(catch_up * 9 / 10, std::max(catch_up - 1s, catch_up / 2));
  turn = std::min(scaled(catch_up, kTurnShare), turn_max);
  useful_turn_max =
      scaled(turn_max, to_seconds(budget.outage) / to_seconds(catch_up) + kLadderCatchUps);
  rungs = {2 * window(1), window(1)};
  while (rungs.size() < kTermsMax &&
         rungs.size() * kTermBytes <= sealed_shard_bytes_max * kRungLabelShareMax &&
         scaled(rungs.back(), 1 / kRungRatio) >= 2 * budget.seal_interval()) {
    rungs.push_back(scaled(rungs.back(), 1 / kRungRatio));
  }
  settling = std::min<Duration>(turn / 16, 2s);
  hiccup_turn = std::min(kHiccupTurn, turn / 2);

  spread = std::min(scaled(tick, 2 * losses().forgetting_files() * kTypicalStripeShards), turn);
  const LossModel worse{budget.loss + std::min(4 * budget.loss, kLossSlackMax), budget.burst};
  for (uint32_t data_shards = 1; data_shards <= kDataShardsMax; ++data_shards) {
    parity_shards[data_shards] = least_parity(*this, worse, data_shards);
    one_pass_parity_shards[data_shards] = least_parity(*this, losses(), data_shards);
    stripe_shards_max = std::max(stripe_shards_max, data_shards + parity_shards[data_shards]);
  }
}

double Plan::spacing_files(uint32_t shards) const {
  return to_seconds(spread) / to_seconds(tick) / shards;
}

uint64_t Plan::coded_bytes(uint64_t span_bytes) const {
  const SpanLabel cut = cut_of(SpanKind::sealed, span_bytes, sealed_shard_bytes_max);
  return cut.stripes() * (cut.data_shards + one_pass_parity_shards[cut.data_shards]) *
         (cut.shard_bytes + kLabelBytes);
}

double Plan::stretch(Duration kept_turn) const {
  return to_seconds(std::clamp(kept_turn, turn_max, useful_turn_max)) / to_seconds(turn_max);
}

Duration Plan::catch_up(double stretch) const { return scaled(budget.catch_up, stretch); }

Duration Plan::window(double stretch) const {
  // A span's age is that of its newest row, and is looked at now and then. The margin keeps even
  // its oldest row from staying longer than it should.
  const Duration margin = budget.seal_interval() + replan_interval + 3 * tick;
  return budget.outage + std::max(3 * budget.catch_up, 2 * catch_up(stretch)) -
         std::min(margin, budget.catch_up / 2);
}

bool Plan::expects_losses() const {
  return budget.loss / budget.burst * static_cast<double>(window(1) / tick) >= 1;
}

bool Plan::needs_ladder(Duration kept_turn, Duration history) const {
  const double growth =
      to_seconds(window(stretch(useful_turn_max))) / to_seconds(std::max(history, window(1)));
  return scaled(kept_turn, std::max(growth, 1.0)) > useful_turn_max;
}

Duration SealedPace::time_for(uint64_t cost_bytes) const {
  return from_seconds(
      std::max(1 / packets_per_s, static_cast<double>(cost_bytes) / bytes_per_s_max));
}

Shares share_out(const Plan& plan, const Demand& demand, double capacity_bytes_per_s) {
  const SealedDemand& sealed = demand.sealed;
  const Duration turn = wanted_turn(plan, sealed.history);
  // A storm lengthens every pass that is under way, by more than it lengthens the window.
  const double usual_per_s = sealed.usual_shards_per_s();
  const double storm_per_s = std::max(sealed.new_shards_per_s - kStormAbove * usual_per_s, 0.0);
  // A first flight has every other packet, and should be over in half a seal interval.
  const double packets_per_s = std::max(
      {sealed.shards / to_seconds(turn) + sealed.new_shards_per_s + kStormCopies * storm_per_s,
       4 * sealed.unflown_shards / to_seconds(plan.budget.seal_interval()), 1e-3});
  const double packet_bytes = sealed.packet_bytes();
  const double wanted = packets_per_s * packet_bytes;
  // One copy of the data. A storm's own first flights can wait until it is over.
  const double steady_per_s = std::min(kSealRipple * sealed.new_shards_per_s, usual_per_s);
  const double copy = steady_per_s * (sealed.shard_bytes + kLabelBytes);

  const double live = std::max(demand.live_bytes_per_s, 1.0);
  double left = std::max({capacity_bytes_per_s - live, capacity_bytes_per_s * kTrickleShare, 1.0});
  Shares shares = share_for_ladder(plan, demand, capacity_bytes_per_s - live, steady_per_s,
                                   kFirstFlightSlack * copy);
  left -= shares.ladder;
  const double first_flights = std::min(kFirstFlightSlack * copy, left);
  const double rest = left - first_flights;

  shares.echo = rest * kEchoShare;
  shares.echoes = static_cast<size_t>(std::clamp<double>(shares.echo / live, 1, plan.echoes));
  const double echoes = std::min(live * shares.echoes, shares.echo);
  left -= echoes;

  // The hiccup carousel slows down with the overlay, but its turn at most doubles.
  const double hiccup = demand.hiccup_bytes / to_seconds(plan.hiccup_turn);
  shares.hiccup =
      std::max(hiccup * std::min(1.0, (rest - echoes) / (hiccup + std::max(wanted - copy, 1.0))),
               std::min(hiccup / 2, rest * kHiccupShare));
  left -= shares.hiccup;

  const double chance = sealed.leaving_bytes / to_seconds(plan.last_chance());
  const double for_chances =
      std::max({left - wanted * (1 + kWaver), (left - first_flights) * kLastChanceShare, 0.0});
  const auto chances = static_cast<uint32_t>(
      std::min<double>(for_chances / std::max(chance, 1.0), kLastChanceCopies));
  shares.last_chance = chance * chances;
  left = std::max(left - shares.last_chance, 1.0);

  shares.sealed = std::min(wanted, left);
  shares.total = live + shares.ladder + echoes + shares.hiccup + shares.last_chance + shares.sealed;
  shares.sealed_packets_per_s = shares.sealed / packet_bytes;
  const double first_flight_share =
      std::clamp(first_flights / shares.sealed, 0.5,
                 demand.ladder_bytes_per_s ? kFirstFlightShareBesideLadder : kFirstFlightShareMax);
  const double repeats_per_s = std::max(shares.sealed_packets_per_s - sealed.new_shards_per_s,
                                        shares.sealed_packets_per_s * (1 - first_flight_share));
  const double outgrown = std::max(steady_per_s / repeats_per_s - kGrowthMax, 0.0);
  shares.turn = wanted < left
                    ? turn
                    : scaled(1s, sealed.shards / repeats_per_s * (1 + kOutgrownCost * outgrown));
  shares.pace = {
      .packets_per_s = packets_per_s,
      .bytes_per_s_max = left,
      .depth = depth_for(plan, shares.turn),
      .stripes_in_flight = repeats_per_s * to_seconds(plan.spread) / sealed.stripe_shards,
      .growth = std::min(sealed.new_shards_per_s / repeats_per_s, kGrowthMax),
      .last_chance_copies = chances,
      .first_flight_share = first_flight_share};
  return shares;
}

SealedPace wavering(const Plan& plan, SealedPace pace, Duration log_time) {
  const bool slow = log_time / (kWaverTurns * plan.turn) % 2 == 1;
  pace.packets_per_s *= slow ? 1 - kWaver : 1 + kWaver;
  pace.bytes_per_s_max *= slow ? 1 - 2 * kWaver : 1;
  return pace;
}

std::vector<CatchUpStep> catch_up_steps(const Plan& plan, Duration turn, const SealedPace& pace,
                                        const std::function<Duration(double)>& age_of_youngest) {
  // An outage's last spans may have to wait for an innermost pass to begin, and its live spans
  // for a second turn of the hiccup carousel.
  const uint32_t depth = pace.depth;
  const Duration innermost = depth > 0 ? scaled(turn, share_of_level(depth)) : Duration{};
  const Duration kept = plan.catch_up(plan.stretch(turn));
  const double waver = turn > plan.turn ? 2 * kWaver : kWaver;
  std::vector<CatchUpStep> steps;
  for (uint32_t level = depth + 1; level-- > 0;) {
    const double share = share_of_level(level);
    // The pass that goes alone also has the spans that were sealed during the whole turn.
    const double growth = pace.growth * (level == 0 ? 0.6 : kOuterRounds);
    const Duration pass = scaled(turn, share * (1 + waver + growth)) + innermost + plan.settling;
    const Duration catch_up = std::min(std::max(pass, 2 * plan.hiccup_turn), kept);
    const Duration reach = age_of_youngest(share / (1 + 2 * pace.growth)) -
                           kOuterRounds * plan.budget.seal_interval() - catch_up;
    const Duration outage = level == 0 ? plan.budget.outage : std::min(reach, plan.budget.outage);
    if (outage <= (steps.empty() ? Duration{} : steps.back().outage)) continue;
    if (!steps.empty() && steps.back().catch_up == catch_up) steps.pop_back();
    steps.push_back({outage, catch_up});
  }
  return steps;
}

std::vector<CatchUpStep> ladder_steps(const Plan& plan, LadderForm form, Duration lateness) {
  std::vector<CatchUpStep> steps;
  const size_t youngest = form == LadderForm::plain ? kOutageRung : plan.rungs.size() - 1;
  for (size_t rung = youngest; rung >= kOutageRung; --rung) {
    // The office also lacks the file of the span that had its first flight as the outage began.
    const Duration reach = plan.rungs[rung] - 2 * plan.budget.seal_interval();
    const bool is_longest = rung == kOutageRung;
    if (!is_longest && (reach < plan.budget.seal_interval() || reach >= plan.budget.outage))
      continue;
    const Duration age = plan.rungs[form == LadderForm::halves ? rung - 1 : rung];
    steps.push_back({is_longest ? plan.budget.outage : reach,
                     age + plan.budget.seal_interval() + std::max(plan.budget.catch_up, lateness)});
  }
  return steps;
}

std::vector<CatchUpStep> carousel_passes(const Plan& plan, Duration turn, const SealedPace& pace,
                                         Duration log_time,
                                         const std::function<Duration(double)>& age_of_youngest) {
  const double waver = 1 / wavering(plan, {.packets_per_s = 1}, log_time).packets_per_s;
  // The stripes that are in flight when an office begins to listen are whole before their last
  // shards come round again. Measured, that saves half of what their spare shards take.
  const double parity = plan.parity_shards[kDataShardsMax];
  const double spare_share = (parity - 1) / 2 / (kDataShardsMax + parity);
  const Duration kept = plan.catch_up(plan.stretch(turn));
  std::vector<CatchUpStep> passes;
  for (uint32_t level = pace.depth + 1; level-- > 0;) {
    const Duration pass = scaled(turn, share_of_level(level) * waver);
    const Duration needed = pass - scaled(std::min(plan.spread, pass), spare_share);
    // A span must not age out of the carousel before its pass is over. And the end of an outage is
    // not sealed yet, so it waits for the hiccup carousel.
    passes.push_back({std::max(age_of_youngest(share_of_level(level)) - pass, Duration{}),
                      std::max(std::min(needed, kept), plan.hiccup_turn)});
  }
  return passes;
}

}  // namespace weir
