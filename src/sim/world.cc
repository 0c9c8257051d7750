#include "sim/world.h"

#include <ranges>

#include "sim/chain.h"

namespace weir::sim {
namespace {

constexpr int kStormSteps = 120;
constexpr Duration kStepMax = 300ms;

Chain::Fate random_fate(Run& run) {
  static constexpr std::array kRareFates{Chain::Fate::beyond_budget, Chain::Fate::beyond_budget,
                                         Chain::Fate::beyond_disk,   Chain::Fate::restored,
                                         Chain::Fate::rebuilt,       Chain::Fate::cloned,
                                         Chain::Fate::supplanted};
  return run.chance(0.42) ? run.pick(kRareFates) : Chain::Fate::within_budget;
}

class World {
 public:
  explicit World(uint64_t seed)
      : run_(seed),
        sources_(run_.chance(0.15) ? std::vector<std::string>{"s1", "s2"}
                                   : std::vector<std::string>{"s1"}),
        moving_(run_.chance(0.2)),
        office_(run_, sources_, moving_) {
    // A move without the old replica is the office's one lost disk.
    office_.site().choose_weather(!moving_);
    office_.site().start_all();
    for (const std::string& source : sources_) {
      const Chain::Fate fate = chains_.empty() ? random_fate(run_) : Chain::Fate::within_budget;
      chains_.emplace_back(run_, source, fate, office_);
    }
  }

  Outcome live() {
    run_.run_for(run_.between(0s, 1500ms));
    rage();
    for (Chain& chain : chains_) chain.meet_fate();
    rage();
    run_.note("the storm is over");
    office_.site().heal();
    // One at a time, so a chain must become current while another may still be broken.
    for (Chain& chain : chains_ | std::views::reverse) {
      if (!run_.failed()) chain.require_recovery();
    }
    return run_.outcome();
  }

 private:
  void rage() {
    static constexpr std::array kFaultShares{0.02, 0.06, 0.15};
    const double plant_share = run_.pick(kFaultShares);
    const double office_share = run_.pick(kFaultShares);
    for (int step = 0; step < kStormSteps / 2 && !run_.failed(); ++step) {
      for (Chain& chain : chains_) chain.step(plant_share);
      if (run_.chance(office_share)) office_.site().strike();
      office_.site().tend();
      if (moving_ && run_.chance(0.04)) office_.drain_or_restore_a_node();
      run_.run_for(run_.between(0s, run_.chance(0.7) ? kStepMax : 5ms));
    }
  }

  Run run_;
  std::vector<std::string> sources_;
  bool moving_;
  Headquarters office_;
  std::deque<Chain> chains_;
};

}  // namespace

Outcome simulate(uint64_t seed) { return World(seed).live(); }

}  // namespace weir::sim
