#include <fmt/ranges.h>

#include <cmath>

#include "cli/command.h"
#include "link/paths/path_options.h"
#include "link/plan/sizing.h"

namespace weir {
namespace {

std::string rounded(Duration length) {
  if (length < 10s) return format_duration(std::chrono::round<std::chrono::milliseconds>(length));
  return format_duration(std::chrono::round<std::chrono::seconds>(length));
}

std::string rounded_down(Duration length) {
  if (length < 10min) return rounded(length);
  return format_duration(std::chrono::floor<std::chrono::minutes>(length));
}

void print_forecast(const Plan& plan, const Workload& workload, const Forecast& made) {
  const Budget& budget = plan.budget;
  const Shares& shares = made.shares;
  const auto percent = [&](double bytes_per_s) { return bytes_per_s * 8e-4 / budget.link_mbit; };
  const auto carousel = [&](std::string_view name, Duration window, Duration turn, double rate) {
    fmt::print("  {:<14}{:>10}{:>10}{:>7.1f}%\n", name, rounded(window), rounded(turn),
               percent(rate));
  };
  fmt::print("Files           one every {}, of {:.0f} kB\n", rounded(plan.tick),
             shares.total * to_seconds(plan.tick) / 1e3);
  const StreamColumn& column = made.demand.sealed.column;
  fmt::print("Mixes           {:.0f}% of the repeats, each of {:.0f} shards of {} bytes\n",
             100 * shares.pace.mix_share, std::ceil(made.window_bytes / column.layer_bytes),
             column.width);
  fmt::print("{:<16}{:>10}{:>10}{:>8}\n", "Repeats", "window", "turn", "link");
  if (made.hiccup_turn > 0s)
    carousel("live spans", budget.seal_interval(), made.hiccup_turn, shares.hiccup);
  carousel("sealed spans", made.window, shares.turn, shares.pace.bytes_per_s);
  fmt::print("Link use        {:.1f}% of {:g} Mbit/s, with live spans and their echoes\n",
             percent(shares.total), budget.link_mbit);
  fmt::print("Catch-up        after a blind outage of up to\n");
  for (const CatchUpStep& step : made.steps) {
    fmt::print("  {:>24}{:>10}\n", rounded_down(step.outage), rounded(step.catch_up));
  }
  fmt::print(
      "Permanent gaps  {:.1g} a year, with {} outages of {} on each link, each after the last has "
      "healed\n",
      made.gaps_per_year, workload.outages_per_year, rounded(budget.outage));
}

// To three digits.
std::string amount(double bytes) {
  size_t unit = 0;
  constexpr std::array kUnits = {"B", "kB", "MB", "GB", "TB", "PB", "EB"};
  for (; bytes >= 999.5 && unit + 1 < kUnits.size(); ++unit) bytes /= 1000;
  return fmt::format("{:.3g} {}", bytes, kUnits[unit]);
}

std::string mbit(double bytes_per_s) {
  return fmt::format("{:.0f} Mbit/s", std::ceil(bytes_per_s * 8e-6));
}

void print_wan(double least_bytes_per_s, std::optional<double> own_mbit, const Workload& workload,
               const Forecast& made) {
  fmt::print("  WAN           at least {} to each office. The longest outage then heals\n",
             mbit(least_bytes_per_s));
  const double least_mbit = std::ceil(least_bytes_per_s * 8e-6);
  for (const double rate : own_mbit ? std::vector{*own_mbit}
                                    : std::vector{least_mbit, 10 * least_mbit, 100 * least_mbit}) {
    const std::optional<Duration> time = catch_up_through(rate * 1e6 / 8, workload, made);
    const Duration unit = time > 10min ? Duration(1min) : Duration(1s);
    fmt::print("  {:>17g} Mbit/s{:>10}\n", rate,
               time ? format_duration(unit * ((*time + unit / 2) / unit)) : "never");
  }
}

void print_sizing(const Sizing& sizing, const Fleet& fleet, const std::function<void()>& wan) {
  const auto& [plant, gateway, office, office_bytes_per_year, office_from_diodes] = sizing;
  fmt::print("\nEach plant node, keeping {:g} days\n", fleet.plant_days);
  fmt::print("  disk          {}\n", amount(plant.disk));
  fmt::print("  memory        {}\n", amount(plant.memory));
  fmt::print("  disk reads    {}/s while it leads, or none with {} more memory\n",
             amount(plant.disk_reads), amount(plant.page_cache));
  fmt::print("  network       {} from collectors, {} to its peers, {} to the diode\n",
             mbit(plant.from_collectors), mbit(plant.to_peers), mbit(plant.to_diode));
  fmt::print("  outbox        {} a day, so keep it in memory and not on flash\n",
             amount(plant.to_diode * 86'400));
  fmt::print("Each gateway, if the diodes have them\n");
  fmt::print("  cache         {} for 30 days, and at least {}\n", amount(gateway.disk),
             amount(gateway.least_disk));
  fmt::print("  machine       {} of memory, and {:g} cores\n", amount(gateway.memory),
             gateway.cores);
  wan();
  fmt::print("Each of {:g} office nodes, with up to {:g} diodes and {:g} replicas, keeping {:g}y\n",
             fleet.office_nodes, office.diodes, office.replicas, fleet.office_years);
  fmt::print("  disk          {}, of which {} for the link and {} for a lost node's chains\n",
             amount(office.disk), amount(office.disk_for_link), amount(office.disk_to_heal));
  fmt::print("  memory        {}, with {:g} cores\n", amount(office.memory), office.cores);
  fmt::print("  network       {} from diodes, all day\n", mbit(office.from_diodes));
  fmt::print("  catching up   {} in and {} out; up to {}/s written; {} more memory saves reads\n",
             mbit(office.catch_up_in), mbit(office.catch_up_out), amount(office.catch_up_writes),
             amount(office.page_cache));
  fmt::print("The office      {} a year with its copies, and {} from all diodes\n",
             amount(office_bytes_per_year), mbit(office_from_diodes));
}

Status print_plan(const Budget& budget, const Workload& workload, const Fleet& fleet,
                  std::optional<double> wan_mbit) {
  for (const double number :
       {workload.samples_per_s, workload.bytes_per_sample, workload.substations,
        workload.outages_per_year, fleet.office_years, fleet.plant_days, wan_mbit.value_or(1)}) {
    if (!(number >= 0.001 && number <= 1e9)) return invalid("numbers must be from 0.001 to 1e9");
  }
  if (!(fleet.office_nodes >= 1 && fleet.office_nodes == std::floor(fleet.office_nodes))) {
    return invalid("--office-nodes must be a whole number, 1 or more");
  }
  if (fleet.office_nodes == 2) {
    return invalid("--office-nodes: an office has one node, or three and more");
  }
  const Plan plan(budget);
  const Forecast made = forecast(plan, workload);
  if (made.keeps_up) {
    print_forecast(plan, workload, made);
    const Sizing sizing = size_machines(workload, made, fleet);
    print_sizing(sizing, fleet,
                 [&] { print_wan(sizing.gateway.to_office, wan_mbit, workload, made); });
  }
  if (made.met) return ok();

  std::string_view why =
      "the link is too slow for this much data, so no outage would heal by itself";
  if (made.keeps_up) {
    why = made.stretch > 1 && !budget.fastest ? "catching up takes too long"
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
  auto diode = arguments.option<uint64_t>("--diode", "Which entry of link.outbox", 1);
  const Fleet norm;
  auto nodes = arguments.option<double>("--office-nodes", "In the office", norm.office_nodes);
  auto years = arguments.option<double>("--years", "Of data at the office", norm.office_years);
  auto days = arguments.option<double>("--plant-days", "Of data at a plant", norm.plant_days);
  auto wan =
      arguments.option<double>("--wan-mbit", "From a gateway to an office; 0 shows several", 0);
  return [=]() -> Status {
    WEIR_ASSIGN(const Settings loaded, settings());
    WEIR_ASSIGN(const std::vector<Settings> paths, settings_by_path(loaded));
    if (*diode < 1 || *diode > std::max<size_t>(paths.size(), 1)) {
      return invalid("--diode: link.outbox names {}", paths.size());
    }
    WEIR_ASSIGN(const Budget budget, path_budget(paths.empty() ? loaded : paths[*diode - 1]));
    return print_plan(budget, {*rate, *size, *count, *outages}, {*nodes, *years, *days},
                      *wan == 0 ? std::nullopt : std::optional(*wan));
  };
}

const Command kPlan("plan", "Show what a budget costs and keeps, and size the machines", declare);

}  // namespace
}  // namespace weir
