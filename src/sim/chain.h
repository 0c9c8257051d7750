// One source from end to end: its plant, its diode, and the judge of what the office shows of it.
#pragma once

#include "sim/headquarters.h"
#include "sim/shown.h"

namespace weir::sim {

class Chain {
 public:
  enum class Fate : uint8_t {
    within_budget,  // must heal with no help
    beyond_budget,  // a blackhole outlasts a small budget; an operator answers the alarm
    beyond_disk,    // and the plant's disks run full, so that it may evict what never crossed
    restored,       // the whole plant goes back to a backup
    rebuilt,        // or to empty disks
    cloned,         // or a copy of it runs beside it, on the same diode
    supplanted,     // or a copy takes its place on the diode, and in the end gives it back
    resumed,        // or it goes back to a snapshot of its machines with their memory
  };

  static constexpr double kCalmLoss = 0.02;

  Chain(Run& run, std::string source, Fate fate, Headquarters& office);

  // While faults rage: clients work, and this chain's plant and link may be struck.
  void step(double fault_share);
  // The first half of the storm is over.
  void meet_fate();

  // The whole office goes back to its last backup, and with it all that this chain has shown.
  void restore_office();

  void leave_it_to_the_board();

  // Ends this chain's faults. The office must then come to show just what the plant saved.
  void require_recovery();
  // The same, where the faults have ended already.
  void require_convergence();

  // Each of these ends the world, so only the census judges the office (lost_plant.cc).
  Position given_up_through();
  void lose_plant_for_good();
  void rebuild_plant_twice();

  // The parts of an outage of which the plant is not told.
  void lose_link();
  void work();
  void regain_link(double loss = kCalmLoss);
  bool has_lost_too_much() const { return crossing_->loss_since_healed() > budget_.loss; }
  bool keeps_its_budget() { return plant().keeps_its_budget(); }
  const Budget& budget() const { return budget_; }
  bool has_shown_rows() const { return has_shown_rows_; }
  // Every replica must come to show what was written before the stop, though the link be dead.
  void stop_writing();
  void require_all_written();
  // The office must come to have each span that the files from now on can give.
  void listen() { listener_ = office_.listener_for(source_); }
  void require_all_heard();

 private:
  static constexpr Duration kOperatorPatience = 6s;

  Substation& plant() { return *plants_.back(); }
  bool has_rival() const { return plants_.size() > 1; }
  std::unique_ptr<Substation> make_plant(Run& run, Crossing& crossing,
                                         const Substation::Backup& backup);
  void found_plant(const Substation::Backup& backup);
  // Does the same to the twin, while that is to stay like the plant.
  void act_on(Substation& active, const std::function<void(Substation&, Crossing&)>& act);
  void take_snapshot();
  void resume_snapshot();
  void keep_copies();
  void count_spans();

  void deliver(const std::string& name, const SharedBytes& bytes);
  void read_at_office();
  // Judges a read that began when `floor` had been shown, and returns what it saw.
  std::optional<View> judge(const Server& node, const PinnedSource& pinned, Position floor,
                            Duration began);

  void run_out_of_disk();
  void elect_in_a_stall();
  void return_to_original();
  std::optional<View> settle_plant();
  // Whether every replica comes to show something that `wanted` accepts, and the chain is `live`.
  bool office_comes_to(const std::function<bool(const View&)>& wanted, Duration limit,
                       bool live = true, const NodeName& spared = {});
  void require_a_write_beside_a_slow_disk();
  void leave_one_plant();
  std::optional<View> write_before_a_ruling();
  void fail(std::string_view what);

  // rulings.cc
  void answer_alarms(const office::ChainView& chain);
  void fill_gap(const std::string& code);
  bool is_last_resort(const std::string& risks, const office::ChainReport& report);
  std::map<std::string, std::string> declared_order() const;
  void rule(const office::ChainReport& report);
  Status order(const office::OfficeCommand& command);

  // lost_plant.cc
  void calm_down_and_lose_plant();
  // Gives the risks that it has accepted, or nothing if the ruling did not succeed.
  std::optional<std::string> rule_at_any_risk();
  void require_shown(const Census::Ticks& ticks, std::string_view although);

  Run& run_;
  std::string source_;
  Fate fate_;
  Headquarters& office_;
  Budget budget_;
  std::deque<Crossing> crossings_;                   // the plant's, and its twin's
  Crossing* crossing_ = nullptr;                     // that of the plant which runs
  std::vector<std::unique_ptr<Substation>> plants_;  // the original, and any rival
  // For Fate::resumed. It lives the plant's life unheard, until it is suspended as the snapshot.
  std::unique_ptr<Substation> twin_;
  bool twin_follows_ = false;
  std::vector<SharedBytes> old_export_;  // of the original, for the operator to find later
  Boundary backed_up_last_;
  std::optional<Census> census_;  // unless it stays within its budget, in a roomy office
  Census::Ticks promised_;        // what the office had at a first ruling that named no risk
  bool has_ruled_ = false;
  Substation::Backup backup_;
  Duration link_dead_until_{};
  std::optional<View> last_written_;
  std::optional<Listener> listener_;
  Shown shown_;
  Boundary shown_last_;
  bool has_shown_rows_ = false;
  bool waited_too_long_ = false;  // for other chains to heal, with its own link still broken
  std::string refusal_;           // of the last `new-lineage`
  std::string last_code_;         // of a `gap_lost`
  size_t advice_followed_ = 0;
  std::optional<Duration> unproved_since_;  // when a refusal first named a third history
  // How far the original's files have gone that reached a calm office while its clone ran, unless a
  // ruling has named their loss.
  std::optional<Position> original_heard_;
  bool break_allowed_ = false;
  bool loses_last_files_ = false;  // those with the first copy of the very last writes
};

}  // namespace weir::sim
