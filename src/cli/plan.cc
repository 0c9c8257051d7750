#include <fmt/ranges.h>

#include "cli/command.h"
#include "link/plan/forecast.h"

namespace weir {
namespace {

std::string rounded(Duration length) {
  if (length < 10s) return format_duration(std::chrono::round<std::chrono::milliseconds>(length));
  return format_duration(std::chrono::round<std::chrono::seconds>(length));
}

void print_forecast(const Plan& plan, const Workload& workload, const Forecast& made) {
  const Budget& budget = plan.budget;
  const Shares& shares = made.shares;
  const auto percent = [&](double bytes_per_s) { return bytes_per_s * 8e-4 / budget.link_mbit; };
  const auto carousel = [&](std::string_view name, Duration window, Duration turn, double rate) {
    fmt::print("  {:<14}{:>10}{:>10}{:>7.1f}%\n", name, rounded(window), rounded(turn),
               percent(rate));
  };
  const uint32_t parity = plan.parity_shards[made.cut.data_shards];
  fmt::print("Files           one every {}, of {:.0f} kB\n", rounded(plan.tick),
             shares.total * to_seconds(plan.tick) / 1e3);
  fmt::print("Parity          {}+{} shards of {} bytes, {:.1f} files apart\n", made.cut.data_shards,
             parity, made.cut.shard_bytes, plan.spacing_files(made.cut.data_shards + parity));
  fmt::print("{:<16}{:>10}{:>10}{:>8}\n", "Carousels", "window", "turn", "link");
  carousel("live spans", budget.seal_interval(), made.hiccup_turn, shares.hiccup);
  carousel("sealed spans", made.window, shares.turn, shares.sealed);
  fmt::print("Link use        {:.1f}% of {} Mbit/s, with live spans and their echoes\n",
             percent(shares.total), budget.link_mbit);
  fmt::print("Catch-up        {} after an outage of {} (p95, slowest of {})\n",
             rounded(made.catch_up_p95), rounded(budget.outage), workload.substations);
  fmt::print("Permanent gaps  {:.1g} a year, with {} such outages of each link\n",
             made.gaps_per_year, workload.outages_per_year);
  fmt::print("Plant disk      {:.3g} GB a node for the link, at least\n", made.plant_bytes / 1e9);
  fmt::print(
      "Office disk     {:.3g} GB a day and {:.3g} GB while catching up, for each replica of "
      "each substation\n",
      made.office_bytes_per_day / 1e9, made.spool_bytes / 1e9);
}

Status print_plan(const Budget& budget, const Workload& workload) {
  for (const double number : {workload.samples_per_s, workload.bytes_per_sample,
                              workload.substations, workload.outages_per_year}) {
    if (!(number >= 0.001 && number <= 1e9)) return invalid("numbers must be from 0.001 to 1e9");
  }
  const Plan plan(budget);
  const Forecast made = forecast(plan, workload);
  if (made.keeps_up) print_forecast(plan, workload, made);
  if (made.met) return ok();

  std::string_view why = "the link is too slow for this much data";
  if (made.keeps_up) {
    why = made.stretch > 1 || made.catch_up_p95 > budget.catch_up
              ? "catching up takes too long"
              : "permanent gaps are too likely";
  }
  const std::vector<std::string> changes = remedies(budget, workload);
  if (changes.empty()) return refused("the budget is not met: {}. No one setting mends that", why);
  return refused("the budget is not met: {}. Any one of these mends that: {}", why,
                 fmt::join(changes, ", "));
}

Action declare(Arguments& arguments) {
  const Workload usual;
  auto settings = arguments.settings();
  auto rate = arguments.option<double>("--rate", "Samples a second", usual.samples_per_s);
  auto size = arguments.option<double>("--bytes-per-sample", "As stored", usual.bytes_per_sample);
  auto count = arguments.option<double>("--substations", "In the fleet", usual.substations);
  auto outages = arguments.option<double>("--outages", "A year, of each link and of full length",
                                          usual.outages_per_year);
  return [=]() -> Status {
    WEIR_ASSIGN(const Settings loaded, settings());
    WEIR_ASSIGN(const Budget budget, Budget::from(loaded));
    return print_plan(budget, {*rate, *size, *count, *outages});
  };
}

const Command kPlan("plan", "Show what a budget costs and keeps, and what to change", declare);

}  // namespace
}  // namespace weir
