// How much of a diode the sender uses, and at what lag, when the diode is not as configured. It
// runs in virtual time, with bytes scaled down by a hundred, and prints a table for the real scale.
//
//     link_pacing WAY [SEED] [PART_OF_A_NAME]
#include <map>

#include "bench/plain_main.h"
#include "link/test_limits.h"

namespace weir::test_link {
namespace {

struct Case {
  std::string name;
  Limits limits;
  std::optional<Limits> spell;
  Budget budget = kHungry;
  Duration withheld{};
};

const std::map<std::string, Way> kWays = {{"folder", Way::folder},
                                          {"slow-delete", Way::slow_delete},
                                          {"http", Way::http},
                                          {"relay", Way::relay},
                                          {"ftp", Way::ftp}};

std::vector<Case> cases() {
  std::vector<Case> all = {{"as configured", {.mbit = 10}}};
  for (const double files : {13.0, 12.0, 8.0, 4.0, 2.0, 1.0, 0.5}) {
    all.push_back({fmt::format("{} files/s", files), {10, files}});
  }
  for (const double mbit : {800, 400, 100, 40}) {
    all.push_back({fmt::format("{} Mbit/s", mbit), {mbit / 100}});
  }
  for (const double mbit : {400, 100}) {
    for (const double files : {12, 5, 1}) {
      all.push_back({fmt::format("{} Mbit/s, {} files/s", mbit, files), {mbit / 100, files}});
    }
  }
  for (const double mbit : {1000, 100}) {
    for (const int ms : {5, 20, 50, 100}) {
      all.push_back({fmt::format("{} Mbit/s + {} ms", mbit, ms), {mbit / 100, 0, ms * 1ms}});
    }
  }
  for (const int ms : {250, 750, 1000, 2000, 3000, 10'000}) {
    for (const auto& [mbit, files] : {std::pair(1000, 50), {1000, 15}, {1000, 8}, {100, 50}}) {
      all.push_back({fmt::format("scan {} ms, {} Mbit/s, {} files/s", ms, mbit, files),
                     {mbit / 100.0, static_cast<double>(files), 0s, ms * 1ms}});
    }
  }
  for (const int ms : {1000, 1500, 2000, 3000, 5000}) {
    for (const double files : {2, 4}) {
      all.push_back(
          {fmt::format("scan {} ms, few: {} files/s", ms, files), {10, files, 0s, ms * 1ms}});
    }
  }
  for (const int age_ms : {500, 1500, 3000, 10'000, 60'000}) {
    for (const int scan_ms : {0, 100, 500, 5000}) {
      all.push_back({fmt::format("age {} ms, looks in {} ms", age_ms, scan_ms),
                     {10, 0, 0s, scan_ms * 1ms, age_ms * 1ms}});
    }
    all.push_back({fmt::format("age {} ms, 400 Mbit/s", age_ms), {4, 0, 0s, 0s, age_ms * 1ms}});
    all.push_back({fmt::format("age {} ms, 8 files/s", age_ms), {10, 8, 0s, 0s, age_ms * 1ms}});
  }
  for (const double mbit : {100, 200}) {
    Budget small = kHungry;
    small.link_mbit = mbit / 100;
    all.push_back({fmt::format("link.mbit={}", mbit), {mbit / 100}, {}, small});
    all.push_back({fmt::format("link.mbit={}, 3 files/s", mbit), {mbit / 100, 3}, {}, small});
    all.push_back({fmt::format("link.mbit={}, half of it", mbit), {mbit / 200}, {}, small});
  }
  Budget full = kHungry;
  full.link_share = 0.98;
  for (const int ms : {0, 10, 20, 40, 80}) {
    all.push_back({fmt::format("a third withheld, {} ms at a time", ms), {10}, {}, full, ms * 1ms});
  }
  all.push_back({"a third withheld, 400 Mbit/s", {4}, {}, full, 20ms});
  const std::map<std::string, Limits> spells = {{"50 Mbit/s", {0.5}}, {"1 file/s", {10, 1}}};
  for (const auto& [name, spell] : spells) {
    all.push_back({"spell of " + name, {10}, spell});
    all.push_back({"spell of " + name + " at 12 files/s", {10, 12}, spell});
    all.push_back({"spell of " + name + " at 400 Mbit/s", {4}, spell});
  }
  return all;
}

void measure(const Case& one, Way way, uint64_t seed) {
  LimitedLink link(seed, one.budget, kHungryLiveBytesPerS, way, one.limits);
  link.withhold(one.withheld);
  const double most = mbit_max(one.limits, one.budget);
  link.run_for(1min + 10 * one.limits.scan + 3 * one.limits.age);
  std::string regained;
  if (one.spell) {
    link.limits = *one.spell;
    link.run_for(30s);
    link.limits = one.limits;
    int seconds = 1;
    while (link.run_for(1s).mbit < 0.8 * most && seconds < 150) ++seconds;
    regained = fmt::format(" regained in {} s", seconds);
  }
  const LimitedLink::Figures got = link.run_for(one.spell ? 30s : 3min);
  fmt::print(
      "{:<40} {:>3.0f}% of {:>4.0f} Mbit/s, states {:>4.0f}, {:>4.1f} files/s, lag {:.2f} {:.2f} "
      "s{}\n",
      one.name, 100 * got.mbit / most, 100 * most, 100 * got.stated_mbit, got.files_per_s,
      to_seconds(got.lag_p50), to_seconds(got.lag_p99), regained);
}

Status run(const std::vector<std::string>& arguments) {
  if (arguments.empty() || !kWays.contains(arguments[0])) {
    return invalid("usage: link_pacing folder|slow-delete|http|relay|ftp [SEED] [PART_OF_A_NAME]");
  }
  const Way way = kWays.at(arguments[0]);
  WEIR_ASSIGN(const auto seed, parse_setting<uint64_t>(arguments.size() > 1 ? arguments[1] : "1"));
  for (const Case& one : cases()) {
    if (arguments.size() > 2 && one.name.find(arguments[2]) == std::string::npos) continue;
    if ((way != Way::http && way != Way::relay) || one.limits.scan + one.limits.age == 0s)
      measure(one, way, seed);
  }
  return ok();
}

}  // namespace
}  // namespace weir::test_link

weir::Status weir::run_benchmark(const std::vector<std::string>& arguments) {
  return test_link::run(arguments);
}
