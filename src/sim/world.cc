#include "sim/world.h"

#include <ranges>

#include "sim/chain.h"

namespace weir::sim {
namespace {

constexpr int kStormSteps = 120;
constexpr Duration kStepMax = 300ms;
constexpr Duration kOutageMax = 30s;
// After this, the office gives a backlog to two replicas first.
constexpr Duration kLongOutage = 65s;
// For the last writes to be sealed, and the seal to have its first flight.
constexpr Duration kSealedWithin = 3s;

Chain::Fate random_fate(Run& run) {
  static constexpr std::array kRareFates{Chain::Fate::beyond_budget, Chain::Fate::beyond_budget,
                                         Chain::Fate::beyond_disk,   Chain::Fate::restored,
                                         Chain::Fate::rebuilt,       Chain::Fate::cloned,
                                         Chain::Fate::supplanted};
  return run.chooses("within budget", 0.58) ? Chain::Fate::within_budget : run.pick(kRareFates);
}

Chain::Fate random_second_history(Run& run) {
  static constexpr std::array kFates{Chain::Fate::restored, Chain::Fate::restored,
                                     Chain::Fate::rebuilt, Chain::Fate::cloned,
                                     Chain::Fate::supplanted};
  if (run.story.with.contains("side by side"))
    return run.chance(0.5) ? Chain::Fate::cloned : Chain::Fate::supplanted;
  return run.chooses("resumed", 0.4) ? Chain::Fate::resumed : run.pick(kFates);
}

std::vector<std::string> random_sources(Run& run) {
  if (run.theme == Theme::forks) return {"s1"};
  std::vector<std::string> sources{"s1", "s2", "s3"};
  sources.resize(!run.chooses("several plants", 0.2) ? 1 : run.chance(0.8) ? 2 : 3);
  return sources;
}

class World {
 public:
  World(uint64_t seed, const Story& story)
      : run_(seed, story),
        sources_(random_sources(run_)),
        moving_(run_.chooses("moves", 0.2)),
        office_(run_, sources_, moving_) {
    has_cold_store_ = run_.chooses("cold store", 0.2);
    if (has_cold_store_) office_.use_cold_store();
    // A move without the old replica is the office's one lost disk.
    office_.site().choose_weather(!moving_);
    office_.site().start_all();
    for (const std::string& source : sources_) {
      const Chain::Fate fate = run_.theme == Theme::forks ? random_second_history(run_)
                               : chains_.empty()          ? random_fate(run_)
                                                          : Chain::Fate::within_budget;
      chains_.emplace_back(run_, source, fate, office_);
    }
  }

  Outcome live() {
    run_.run_for(run_.between(0s, 1500ms));
    rage(false);
    if (has_cold_store_) work_for(run_.between(5s, 20s));  // until files are old enough
    run_.theme == Theme::forks ? go_through_a_fork() : go_through_anything();
    office_.site().shut_down();
    return run_.outcome();
  }

 private:
  void go_through_a_fork() {
    Chain& chain = chains_.front();
    // Beyond a small budget each outage leaves a gap, and what follows waits behind it.
    for (int outages = 0; outages < 2 && run_.chooses("gap", 0.5); ++outages) {
      work_blind(kOutageMax);
      chain.regain_link();
      rage(false);
    }
    if (run_.story.with.contains("lost for good")) return chain.lose_plant_for_good();
    if (run_.story.with.contains("rebuilt twice")) return chain.rebuild_plant_twice();
    if (run_.chance(0.1)) chain.restore_office();
    chain.meet_fate();
    if (run_.chance(0.25)) {
      run_.mark("second history unheard at first");
      work_blind(kOutageMax);
      chain.regain_link();
    }
    rage(false);
    if (run_.chance(0.1)) chain.restore_office();
    run_.note("the storm is over");
    office_.heal();
    if (!run_.failed()) chain.require_recovery();
    if (run_.failed() || !run_.chance(0.25)) return;
    chain.restore_office();
    run_.run_for(kSealedWithin);
    chain.require_convergence();
  }

  void go_through_anything() {
    if (run_.chooses("shorter retention", 0.1) &&
        std::ranges::all_of(chains_, &Chain::has_shown_rows)) {
      office_.shorten_retention();
    }
    if (run_.chooses("left to the board", 0.05)) chains_.front().leave_it_to_the_board();
    const bool catching_up = run_.chooses("catch-up", chains_.size() > 1 ? 0.5 : 0.2);
    if (catching_up) {
      run_.mark("storm during a catch-up");
      work_blind(kOutageMax / 2);
      if (chains_.size() == 1 && run_.chooses("long outage", 0.05)) work_for(kLongOutage);
      for (Chain& chain : chains_) chain.regain_link();
    }
    for (Chain& chain : chains_) chain.meet_fate();
    rage(catching_up);
    run_.note("the storm is over");
    office_.heal();
    // One at a time, so a chain must become current while another may still be broken.
    for (Chain& chain : chains_ | std::views::reverse) {
      if (!run_.failed()) chain.require_recovery();
    }
    const auto outlasts = [](const Chain& chain) { return chain.budget().outage > 2 * kOutageMax; };
    if (!run_.failed() && run_.chooses("one turn", 0.6) && office_.keeps_every_packet() &&
        std::ranges::all_of(chains_, outlasts)) {
      hear_one_turn();
    }
  }

  void work_blind(Duration length_max) {
    for (Chain& chain : chains_) chain.lose_link();
    work_for(run_.between(0s, length_max));
  }

  void work_for(Duration length) {
    for (const Duration end = run_.now() + length; run_.now() < end;) {
      for (Chain& chain : chains_) chain.work();
      office_.tend();
      run_.run_for(run_.between(0s, 2 * kStepMax));
    }
  }

  // A carousel hides a lost packet by bringing it again. So here the link returns for at most the
  // budget's catch-up time, and then stays dead.
  void hear_one_turn() {
    work_blind(kOutageMax);
    for (Chain& chain : chains_) chain.stop_writing();
    office_.prepare_for_one_turn();
    run_.run_for(kSealedWithin);
    const bool whole =
        run_.chooses("whole turn", 0.4) && std::ranges::all_of(chains_, &Chain::keeps_its_budget);
    run_.mark(whole ? "one turn heard" : "part of a turn heard");
    const double loss = run_.chooses("lossy turn", 0.15) ? 0.3 : Chain::kCalmLoss;
    for (Chain& chain : chains_) {
      chain.listen();
      chain.regain_link(loss);
    }
    const Duration catch_up = chains_.front().budget().catch_up;
    office_.struggle_for(whole ? catch_up : run_.between(1s, catch_up * 2 / 3));
    // A turn has only some 25 files, so one long burst takes it beyond the budget.
    std::vector<const Chain*> excused;
    for (const Chain& chain : chains_) {
      if (chain.has_lost_too_much()) excused.push_back(&chain);
    }
    if (whole && !excused.empty()) run_.mark("a turn lost more than the budget");
    for (Chain& chain : chains_) chain.lose_link();
    run_.run_for(1s);
    office_.heal();
    for (Chain& chain : chains_) {
      chain.require_all_heard();
      if (whole && std::ranges::count(excused, &chain) == 0) chain.require_all_written();
    }
    if (whole || run_.failed()) return;
    // The office may now have the young spans, and need them to cancel out of the old ones.
    office_.spoil_kept_files();
    for (Chain& chain : chains_) chain.regain_link();
    for (Chain& chain : chains_) chain.require_convergence();
  }

  void rage(bool catching_up) {
    static constexpr std::array kFaultShares{0.02, 0.06, 0.15};
    const double plant_share = run_.pick(kFaultShares);
    const double office_share = catching_up ? kFaultShares.back() : run_.pick(kFaultShares);
    const bool spoiling = run_.chooses("spoilt files", catching_up ? 0.3 : 0.05);
    if (run_.chance(catching_up ? 0.4 : 0.1)) office_.slow_uploads_for(run_.between(2s, 7s));
    for (int step = 0; step < kStormSteps / 2 && !run_.failed(); ++step) {
      for (Chain& chain : chains_) chain.step(plant_share);
      if (run_.chance(office_share)) office_.site().strike();
      if (spoiling && run_.chance(0.15)) office_.spoil_kept_files();
      if (catching_up && run_.chance(0.01)) office_.fill_caches();
      office_.tend(office_share);
      office_.watch();
      if (has_cold_store_) office_.cold().stir();
      if (moving_ && run_.chance(0.04)) office_.drain_or_restore_a_node();
      run_.run_for(run_.between(0s, run_.chance(0.7) ? kStepMax : 5ms));
    }
    if (has_cold_store_) office_.cold().calm();
  }

  Run run_;
  std::vector<std::string> sources_;
  bool moving_;
  bool has_cold_store_ = false;
  Headquarters office_;
  std::deque<Chain> chains_;
};

}  // namespace

Outcome simulate(uint64_t seed, const Story& story) { return World(seed, story).live(); }

}  // namespace weir::sim
