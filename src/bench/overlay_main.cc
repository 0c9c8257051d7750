// How long outages take to heal, over many phases, with the real planner and overlay but only the
// names of shards (link/test_outage.h).
//
//     link_overlay table|troubles|flapping CHAINS [KEY=VALUE]...
#include <future>

#include "bench/plain_main.h"
#include "link/test_outage.h"

namespace weir::test_link {
namespace {

constexpr size_t kThreads = 4;
constexpr size_t kFleet = 14;

// Each chain gets a number from 0 to 1, to place its troubles with.
using Case = std::function<Outage(double draw)>;

void report(std::string_view name, size_t chains, const Case& outage_of) {
  std::vector<Healing> runs(chains);
  std::vector<std::future<void>> threads;
  threads.reserve(kThreads);
  for (size_t first = 0; first < kThreads; ++first) {
    threads.push_back(std::async(std::launch::async, [&, first] {
      for (size_t chain = first; chain < chains; chain += kThreads) {
        runs[chain] = OutageRun(outage_of((chain + 0.5) / chains), chain + 1).heal();
      }
    }));
  }
  threads.clear();
  std::vector<double> times(chains);
  std::ranges::transform(runs, times.begin(), [](const Healing& run) {
    return run.catch_up ? to_seconds(*run.catch_up) : INFINITY;
  });
  std::vector<double> fleets;
  for (auto first = times.begin(); times.end() - first >= std::ptrdiff_t{kFleet}; first += kFleet) {
    fleets.push_back(*std::max_element(first, first + kFleet));
  }
  std::ranges::sort(fleets);
  const auto most = [&](auto field) { return std::ranges::max(runs, {}, field).*field; };
  fmt::print("{:<34}{:>7.0f}{:>7.0f}{:>7.0f}{:>7.1f}%{:>7.0f}{:>7.1f}%{:>7.2f}{:>7.1f}\n", name,
             fleets[fleets.size() / 2], fleets[fleets.size() * 9 / 10], fleets.back(),
             100.0 * std::ranges::count(times, INFINITY) / chains,
             to_seconds(most(&Healing::promised)), 100 * runs[0].link_share,
             most(&Healing::terms_per_packet), most(&Healing::unsolved_bytes_max) / 1e9);
  std::fflush(stdout);
}

void table(const Budget& budget, size_t chains) {
  for (const double loss : {budget.loss, 5 * budget.loss}) {
    for (const Duration length : {2min, 7min, 15min, 25min, 60min, 100min, 480min}) {
      report(fmt::format("{}, {:g}% lost", format_duration(length), 100 * loss), chains,
             [&](double) { return Outage{length, budget, loss}; });
    }
  }
  if (!forecast(Plan(budget), {.bytes_per_sample = 9.3}).met) return;
  report("8h, 9.3 bytes a sample", chains,
         [&](double) { return Outage{8h, budget, budget.loss, 150'000 * 9.3}; });
}

void troubles(const Budget& budget, size_t chains) {
  const auto uneven = [&](std::string_view name, Duration length, Duration from, Duration to,
                          double factor) {
    report(name, chains, [&](double) {
      return Outage{.length = length, .budget = budget, .traffic = [=](Duration time) {
                      return time > from && time <= to ? factor : 1;
                    }};
    });
  };
  uneven("25m with a storm of 10m at 10x", 25min, -15min, -5min, 10);
  uneven("7m, an hour after such a storm", 7min, -70min, -60min, 10);
  uneven("8h, such a storm while healing", 8h, -1min, 9min, 10);
  uneven("8h, its last hour idle", 8h, -1h, 0h, 0.01);
  uneven("25m, after four idle hours", 25min, -265min, -25min, 0.01);
  uneven("8h, 2 GB back-filled in it", 8h, -61min, -60min, 95);
  uneven("8h, 2 GB back-filled while healing", 8h, 100s, 160s, 95);
  for (const Duration length : {25min, 480min}) {
    const std::string name = format_duration(length);
    report(name + ", sizes from 0.1x to 3x", chains, [&](double draw) {
      return Outage{.length = length, .budget = budget, .traffic = [=](Duration time) {
                      return std::pow(30, (1 + std::sin(to_seconds(time) * draw / 20)) / 2) / 10;
                    }};
    });
    report(name + ", a failover every 100 s", chains, [&](double) {
      return Outage{.length = length, .budget = budget, .failover_every = 100s};
    });
    report(name + ", 5% lost", chains, [&](double) { return Outage{length, budget, 0.05}; });
    report(name + ", down again for a minute", chains, [&](double draw) {
      const Duration from = from_seconds(draw * to_seconds(length) / 60);
      return Outage{.length = length, .budget = budget, .down = [=](Duration time) {
                      return time > from && time < from + 1min;
                    }};
    });
  }
  report("25m of a plant 2 hours old", chains,
         [&](double) { return Outage{.length = 25min, .budget = budget, .history = 2h}; });
}

// The link is down for a part of every period. Periods near the turn and its halves are the worst.
void flapping(const Budget& budget, size_t chains) {
  const double turn_s = to_seconds(Plan(budget).turn);
  for (const Duration length : {25min, 240min, 480min}) {
    for (const double part : {0.1, 0.25}) {
      for (const auto& [shortest, longest] : {std::pair{0.01, 0.1}, {0.064, 1.28}, {0.9, 1.1}}) {
        const std::string name =
            fmt::format("{}, {:g}% of {:.0f} to {:.0f} s", format_duration(length), 100 * part,
                        shortest * turn_s, longest * turn_s);
        report(name, chains, [&, shortest = shortest, longest = longest](double draw) {
          const double period_s = turn_s * std::lerp(shortest, longest, std::fmod(draw * 37, 1));
          return Outage{.length = length, .budget = budget, .down = [=](Duration time) {
                          return std::fmod(to_seconds(time) / period_s + draw * 1e3, 1) < part;
                        }};
        });
      }
    }
  }
}

Status run(const std::vector<std::string>& arguments) {
  const std::map<std::string, void (*)(const Budget&, size_t)> suites = {
      {"table", table}, {"troubles", troubles}, {"flapping", flapping}};
  if (arguments.size() < 2 || !suites.contains(arguments[0])) {
    return invalid("usage: link_overlay table|troubles|flapping CHAINS [KEY=VALUE]...");
  }
  WEIR_ASSIGN(const uint64_t chains, parse_setting<uint64_t>(arguments[1]));
  WEIR_ASSIGN(const Settings settings,
              Settings::load("", {arguments.begin() + 2, arguments.end()}));
  WEIR_ASSIGN(const Budget budget, Budget::from(settings));
  fmt::print("{:<34}{:>7}{:>7}{:>7}{:>8}{:>7}{:>8}{:>7}{:>7}\n", "Seconds for the slowest of 14",
             "median", "p90", "worst", "halted", "stated", "link", "terms", "GB");
  suites.at(arguments[0])(budget, std::max(chains, kFleet));
  return ok();
}

}  // namespace
}  // namespace weir::test_link

weir::Status weir::run_benchmark(const std::vector<std::string>& arguments) {
  return test_link::run(arguments);
}
