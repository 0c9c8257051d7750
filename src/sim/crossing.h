// One substation's way to the office: the outbox volume that its nodes share, and the diode. In
// some worlds it has a spare of each, which is struck and healed with it.
#pragma once

#include <functional>
#include <set>

#include "fake/disk.h"
#include "link/outbox/outbox.h"
#include "relay/diode.h"
#include "sim/run.h"

namespace weir::sim {

class Crossing {
 public:
  // Returns nothing, so nothing can travel back.
  using Deliver = std::function<void(const std::string& name, SharedBytes bytes)>;

  Crossing(Run& run, Deliver deliver, bool is_spare = false);

  // The real folder outbox, as mounted on `node`. `crash` is called if it dies in mid-file.
  std::shared_ptr<Outbox> mount(const std::string& node, std::function<void()> crash);

  Crossing* spare() const { return spare_.get(); }
  bool never_deletes() const { return never_deletes_; }
  void strike();
  void set_mode(DiodeMode mode);
  // The files of the nodes mounted so far go nowhere, until `plug_in`.
  void unplug();
  void plug_in();
  // No node dies in mid-file from now on.
  void spare_writers();
  // Leaves only this share of files lost, in bursts. Of two diodes, one may stay dead.
  void heal(double drop);
  // The share of files that it has really lost since then.
  double loss_since_healed() const;

 private:
  class Mount;

  void pump();
  void strike_own();
  void set_own_mode(DiodeMode mode);
  void heal_own(double drop);
  void strike_diode(DiodeFaults& faults);

  Run& run_;
  Deliver deliver_;
  fake::Disk volume_;
  Diode diode_;
  DiodeStats when_healed_;
  bool never_deletes_;
  std::set<std::string> names_taken_;
  std::set<std::string> unmounted_;
  std::set<std::string> unplugged_;
  std::vector<std::string> nodes_;
  bool crash_next_writer_ = false;
  std::set<std::string> names_used_;
  Duration scanned_at_{};
  std::unique_ptr<Crossing> spare_;
};

}  // namespace weir::sim
