// The order of the repeats, judged by the algebra alone (link/send/test_sweep_model.h). Gives the
// mean and the worst seconds over many starts, for a window that takes 79.1 s on the link.
//
//     link_sweep STARTS MIX_SHARE
#include <numeric>

#include "base/settings.h"
#include "bench/plain_main.h"
#include "link/send/test_sweep_model.h"

namespace weir {
namespace {

using test_link::SweepModel;
using test_link::SweepOutcome;
using test_link::SweepTrial;

constexpr double kTurnS = 79.1;

// A second outage begins at any time in the first turn.
std::vector<SweepOutcome> outcomes_of(SweepTrial trial, uint64_t starts) {
  std::vector<SweepOutcome> outcomes;
  for (uint64_t start = 0; start < starts; ++start) {
    trial.down_at = (start + 0.5) / starts;
    outcomes.push_back(SweepModel(start, trial).run());
  }
  return outcomes;
}

template <class Measure>
void show(std::string_view name, const std::vector<SweepOutcome>& outcomes, double scale,
          Measure measure) {
  std::vector<double> values(outcomes.size());
  std::ranges::transform(outcomes, values.begin(), measure);
  std::ranges::sort(values);
  fmt::print("{:32} mean {:5.1f}, 95% {:5.1f}, worst {:5.1f}\n", name,
             scale * std::reduce(values.begin(), values.end()) / values.size(),
             scale * values[values.size() * 95 / 100], scale * values.back());
}

}  // namespace

Status run_benchmark(const std::vector<std::string>& arguments) {
  if (arguments.size() != 2) return invalid("usage: link_sweep STARTS MIX_SHARE");
  WEIR_ASSIGN(const uint64_t starts, parse_setting<uint64_t>(arguments[0]));
  WEIR_ASSIGN(const double mix_share, parse_setting<double>(arguments[1]));
  if (starts == 0) return invalid("STARTS must be 1 or more");
  const std::vector<SweepOutcome> full = outcomes_of({.mix_share = mix_share}, starts);
  show("8 h, on the link", full, kTurnS, &SweepOutcome::time);
  show("  half solved after", full, kTurnS,
       [](const SweepOutcome& one) { return one.solved_at(0.5); });
  for (const double rate : {1.2, 1.7, 2.5}) {
    show(fmt::format("  % unstored at {} times", rate), full, 100,
         [&](const SweepOutcome& one) { return one.unstored(rate); });
    show("  stored after", full, kTurnS,
         [&](const SweepOutcome& one) { return one.stored_at(rate); });
  }
  const auto show_time = [&](const std::string& name, SweepTrial trial) {
    trial.mix_share = mix_share;
    show(name, outcomes_of(trial, starts), kTurnS, &SweepOutcome::time);
  };
  for (const double minutes : {7, 15, 30, 60, 120, 180, 240, 360}) {
    const double lost = minutes / 480;
    show_time(fmt::format("{} min, limit {:.1f}", minutes, (1.3 * lost + 0.05) * kTurnS),
              {.lost = lost});
  }
  show_time("8 h, 5% loss", {.loss = 0.05});
  show_time("8 h, 30% loss", {.loss = 0.3});
  show_time("8 h, down again for 20 s", {.down_for = 0.25});
  return ok();
}

}  // namespace weir
