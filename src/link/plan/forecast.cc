#include "link/plan/forecast.h"

#include <cmath>

namespace weir {
namespace {

// A steady stream of equal sealed spans.
Demand demand_of(const Plan& plan, const Workload& workload, Duration window) {
  const double bytes_per_s = workload.bytes_per_s();
  const double seal_s =
      std::min(to_seconds(plan.budget.seal_interval()), Budget::seal_bytes_max / bytes_per_s);
  const double live = bytes_per_s + (kLabelBytes + kSignatureBytes) / to_seconds(plan.tick);
  const double bytes = bytes_per_s * to_seconds(window);
  const double tail_s = plan.tail_reach() > window ? to_seconds(plan.tail_reach()) : 0;
  // On average the hiccup carousel has half a seal, and a first flight.
  return {.live_bytes_per_s = live,
          .hiccup_bytes = live * 0.55 * seal_s,
          .sealed = {.bytes = bytes,
                     .spans = to_seconds(window) / seal_s,
                     .core_bytes = bytes_per_s * to_seconds(plan.window(1)),
                     .outage_bytes = bytes_per_s * to_seconds(plan.budget.outage),
                     .new_bytes_per_s = bytes_per_s,
                     .usual_bytes_per_s = bytes_per_s,
                     .history = window,
                     .column = plan.first_column(static_cast<uint64_t>(std::min(bytes, 1e17)))},
          .tail = {bytes_per_s * tail_s, tail_s / seal_s}};
}

// After the longest outage, enough files must cross before its first spans leave the window. That
// fails if the runs of lost files in that margin add up to all that it has to spare.
double gaps_per_year(const Plan& plan, const Workload& workload, const Forecast& made) {
  const auto files = static_cast<double>((made.window - plan.budget.outage) / plan.tick);
  const double needed = (1 - plan.budget.loss) * static_cast<double>(made.shares.turn / plan.tick);
  const double per_outage = plan.losses().loses_more_than(files - needed, files);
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
  Forecast made;
  // Slower turns need a longer window, which may slow them further.
  for (Duration window = plan.window(1); window > made.window + made.window / 10'000;) {
    made.window = window;
    made.demand = demand_of(plan, workload, made.window);
    made.shares = share_out(
        plan, made.demand,
        plan.repeatable(plan.budget.link_bytes_per_s() - kUsualHeadBytes / to_seconds(plan.tick),
                        made.demand.live_bytes_per_s));
    made.stretch = plan.stretch(made.shares.turn);
    window = plan.window(made.shares.can_heal
                             ? made.stretch
                             : std::min(made.stretch, plan.stretch(plan.usual_turn_max)));
    if (made.shares.extends_window())
      window = std::max(window, plan.window(1) + plan.extension_max());
  }
  made.keeps_up = made.shares.can_heal;
  if (made.shares.hiccup >= 1)
    made.hiccup_turn = from_seconds(made.demand.hiccup_bytes / made.shares.hiccup);
  made.steps =
      catch_up_steps(plan, made.demand, made.shares, made.shares.turn,
                     [&](Duration outage) { return workload.bytes_per_s() * to_seconds(outage); });
  made.gaps_per_year = gaps_per_year(plan, workload, made);
  made.window_bytes = made.demand.sealed.bytes;
  made.met = made.keeps_up && (made.stretch == 1 || plan.budget.fastest) &&
             made.gaps_per_year <= kGapsPerYearMax;
  return made;
}

std::vector<std::string> remedies(const Budget& budget, const Workload& workload) {
  const auto longer = [](Duration length, double factor) -> Duration {
    const Duration unit = length >= 10min ? Duration(1min) : Duration(1s);
    return unit * static_cast<int64_t>(length / unit * factor + (factor > 1 ? 1 : 0));
  };
  std::vector<std::string> found;
  if (const auto met = first_met(budget, workload, [&](Budget& tried) {
        return (tried.link_share =
                    std::round(tried.share_beside(workload.bytes_per_s()) * 100 + 1) / 100) <= 1;
      })) {
    found.push_back(fmt::format("link.share={}", *met->link_share));
  }
  if (const auto met = first_met(budget, workload, [&](Budget& tried) {
        return !tried.fastest && (tried.catch_up = longer(tried.catch_up, 1.05)) <= 24h * 30;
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
