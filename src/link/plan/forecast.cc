#include "link/plan/forecast.h"

#include <cmath>

#include "link/format/cut_span.h"

namespace weir {
namespace {

constexpr int kTurnsMax = 50;

// A steady stream of equal sealed spans.
struct Stream {
  Stream(const Plan& plan, const Workload& workload)
      : bytes_per_s(workload.bytes_per_s()),
        live_bytes_per_s(bytes_per_s + (kLabelBytes + kSignatureBytes) / to_seconds(plan.tick)),
        span_bytes(std::clamp<double>(bytes_per_s * to_seconds(plan.budget.seal_interval()), 1,
                                      Budget::seal_bytes_max)),
        spans_per_s(bytes_per_s / span_bytes) {}

  // What the hiccup carousel has on average: half a seal, and a first flight.
  double unflown_bytes(const Shares& shares) const {
    const double flight = shares.pace.first_flight_share * shares.sealed;
    const double flight_seals = flight > 0 ? std::clamp(bytes_per_s / flight, 0.05, 1.0) : 0.05;
    return live_bytes_per_s * (0.5 + flight_seals) / spans_per_s;
  }

  double bytes_per_s;
  double live_bytes_per_s;
  double span_bytes;
  double spans_per_s;
};

Shares shares_at(const Plan& plan, const Stream& stream, const SpanLabel& cut, Duration window,
                 bool ladder) {
  const double stripe_shards = cut.data_shards + plan.parity_shards[cut.data_shards];
  const double shards_per_s = stream.spans_per_s * cut.stripes() * stripe_shards;
  const double copy = stream.spans_per_s * plan.coded_bytes(stream.span_bytes);
  const double leaving_s = to_seconds(plan.last_chance());
  Demand demand{
      .live_bytes_per_s = stream.live_bytes_per_s,
      .hiccup_bytes = stream.unflown_bytes({}),
      .ladder_bytes_per_s = ladder ? std::optional(0.0) : std::nullopt,
      .sealed = {.shards = shards_per_s * to_seconds(window),
                 .shard_bytes = static_cast<double>(cut.shard_bytes),
                 .stripe_shards = stripe_shards,
                 .plain_bytes = copy / shards_per_s,
                 .new_shards_per_s = shards_per_s,
                 .leaving_bytes = shards_per_s * leaving_s * (cut.shard_bytes + kLabelBytes),
                 .history = window}};
  const double capacity =
      plan.repeatable(plan.budget.link_bytes_per_s() - kUsualHeadBytes / to_seconds(plan.tick));
  demand.hiccup_bytes = stream.unflown_bytes(share_out(plan, demand, capacity));
  return share_out(plan, demand, capacity);
}

// The chance that a stripe is still short after `turns`, in which each shard has that many chances.
double stripe_failure(const Plan& plan, const SpanLabel& cut, int turns) {
  const uint32_t parity = plan.parity_shards[cut.data_shards];
  const uint32_t shards = cut.data_shards + parity;
  const double each_turn = plan.losses().stripe_failure(shards, parity, plan.spacing_files(shards));
  // Long runs of loss defeat whole turns; scattered losses combine shard by shard.
  const LossModel scattered{.loss = std::pow(plan.budget.loss, turns)};
  return std::max(std::pow(each_turn, turns), scattered.stripe_failure(shards, parity, 1));
}

Duration catch_up_p95(const Plan& plan, const Forecast& made, double stripes) {
  if (made.shares.ladder > 0) return made.steps.back().catch_up;
  int turns = 1;
  while (turns < kTurnsMax && stripes * stripe_failure(plan, made.cut, turns) > 0.05) ++turns;
  return made.steps.back().catch_up + made.shares.turn * (turns - 1);
}

double gaps_per_year(const Plan& plan, const Workload& workload, const Forecast& made,
                     double stripes_per_s) {
  // After the longest outage, the oldest spans have only the margin left, the next a turn more.
  const double turn_s = to_seconds(std::min(made.shares.turn, made.window));
  const Duration margin = made.window - plan.budget.outage;
  const bool has_two_rungs = made.shares.ladder > 0 && made.shares.ladder_form == LadderForm::whole;
  const int turns =
      std::max(has_two_rungs ? 2 : 1, static_cast<int>(to_seconds(margin) / turn_s + 1e-6));
  const double per_outage = turn_s * stripes_per_s * stripe_failure(plan, made.cut, turns) +
                            plan.losses().long_run(margin / plan.tick);
  const double files_per_year = kSecondsPerYear / to_seconds(plan.tick);
  const double endless_bursts =
      files_per_year / plan.budget.burst * plan.losses().long_run(made.window / plan.tick);
  return workload.substations * (workload.outages_per_year * per_outage + endless_bursts);
}

// The first value that makes the budget hold, as `change` is applied again and again.
template <class Change>
std::optional<Budget> first_met(Budget budget, const Workload& workload, Change change) {
  for (int step = 0; step < 200 && change(budget); ++step) {
    if (forecast(Plan(budget), workload).met) return budget;
  }
  return std::nullopt;
}

}  // namespace

Forecast forecast(const Plan& plan, const Workload& workload) {
  const Stream stream(plan, workload);
  Forecast made{.cut = cut_of(SpanKind::sealed, stream.span_bytes, plan.sealed_shard_bytes_max)};
  // Slower turns need a longer window, which slows them further.
  for (double before = 0; made.stretch > before * 1.0001;) {
    before = made.stretch;
    made.window = plan.window(before);
    made.shares = shares_at(plan, stream, made.cut, made.window, false);
    made.stretch = plan.stretch(made.shares.turn);
  }
  const bool needs_ladder = plan.needs_ladder(made.shares.turn, made.window);
  if (needs_ladder) {
    made.window = plan.window(plan.stretch(plan.useful_turn_max));
    made.shares = shares_at(plan, stream, made.cut, made.window, true);
    made.stretch = plan.stretch(made.shares.turn);
  }
  made.keeps_up = made.shares.can_heal;
  if (made.shares.hiccup >= 1) {
    made.hiccup_turn = from_seconds(stream.unflown_bytes(made.shares) / made.shares.hiccup);
  }
  made.steps = catch_up_steps(plan, made.shares.turn, made.shares.pace, [&](double share) {
    return from_seconds(to_seconds(made.window) * share);
  });
  if (needs_ladder) made.steps = ladder_steps(plan, made.shares.ladder_form, {});

  const double stripes_per_s = stream.spans_per_s * made.cut.stripes();
  made.catch_up_p95 = catch_up_p95(
      plan, made, workload.substations * stripes_per_s * to_seconds(plan.budget.outage));
  made.gaps_per_year = gaps_per_year(plan, workload, made, stripes_per_s);
  made.window_bytes = stream.bytes_per_s * to_seconds(made.window);
  made.met = made.keeps_up && made.stretch == 1 && made.catch_up_p95 <= plan.budget.catch_up &&
             made.gaps_per_year <= kGapsPerYearMax;
  return made;
}

std::vector<std::string> remedies(const Budget& budget, const Workload& workload) {
  const auto longer = [](Duration length, double factor) -> Duration {
    const Duration unit = length >= 10min ? Duration(1min) : Duration(1s);
    return unit * static_cast<int64_t>(length / unit * factor + (factor > 1 ? 1 : 0));
  };
  std::vector<std::string> found;
  if (const auto met = first_met(budget, workload, [](Budget& tried) {
        return (tried.link_share = std::round(tried.link_share * 100 + 1) / 100) <= 1;
      })) {
    found.push_back(fmt::format("link.share={}", met->link_share));
  }
  if (const auto met = first_met(budget, workload, [&](Budget& tried) {
        return (tried.catch_up = longer(tried.catch_up, 1.05)) <= 24h * 30;
      })) {
    found.push_back("budget.catch_up=" + format_duration(met->catch_up));
  }
  if (const auto met = first_met(budget, workload, [&](Budget& tried) {
        return (tried.outage = longer(tried.outage, 0.95)) >= 1s;
      })) {
    found.push_back("budget.outage=" + format_duration(met->outage));
  }
  if (const auto met = first_met(budget, workload, [](Budget& tried) {
        return (tried.link_mbit = std::ceil(tried.link_mbit * 1.05)) <= 100'000;
      })) {
    found.push_back(fmt::format("link.mbit={}", met->link_mbit));
  }
  return found;
}

}  // namespace weir
