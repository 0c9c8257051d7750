// The real office nodes, and the operator who watches them.
#pragma once

#include "sim/census.h"
#include "sim/cold_service.h"
#include "sim/listener.h"
#include "sim/office_node.h"
#include "sim/outposts.h"

namespace weir::sim {

class Headquarters {
 public:
  // With `moving`, chains leave nodes that are drained or down for a few seconds. The nodes are not
  // yet started.
  Headquarters(Run& run, const std::vector<std::string>& sources, bool moving);
  ~Headquarters();

  Site& site() { return site_; }
  // Before the nodes start.
  void use_cold_store() {
    for (const auto& node : nodes_) cold_.connect(*node);
  }
  ColdService& cold() { return cold_; }

  // Its gateways' faults, if it has any gateways, come and go with its own.
  void tend(double gateway_fault_share = 0);
  bool has_emptied_a_gateway() const { return outposts_ && outposts_->have_lost_a_disk(); }
  void heal();
  std::string describe() const;

  // To its gateways. Or else by upload or through a landing folder: to any node that runs, or to
  // the diode's own.
  void deliver(const std::string& source, const std::string& name, const SharedBytes& bytes);
  // Uploads then queue up, so that their node asks its peers to hold back.
  void slow_uploads_for(Duration length);
  // As a query does: asks any node where `source` is, and pins it on any of those. `done` runs only
  // if that succeeds.
  void read(const std::string& source, Callback<const Server&, const PinnedSource&> done);
  // The same on a chosen node.
  void read_on(const NodeName& node, const std::string& source,
               Callback<const Server&, const PinnedSource&> done);
  // Through any node that runs.
  void command(office::OfficeCommand command, std::function<void(const Status&)> done = {});
  // Stops the nodes whose copy of `source` differs from one that has `shown`, removes those copies,
  // and starts the nodes again.
  void remove_unshown_copies(const std::string& source, const Boundary& shown);
  // In a cramped office, and with a restart of all its nodes.
  void raise_held_max();
  void drain_or_restore_a_node();
  // One replica is cut off `meanwhile`. Then one of the others dies and one forgets, so that only
  // the board knows what was shown.
  void leave_it_to_the_board(const std::string& source, const std::function<void()>& meanwhile);
  // As `weir import` uploads them, to any node that runs.
  void import(const std::vector<SharedBytes>& files);
  // Brings the office's one backup up to date. `done` runs only if that succeeds.
  void back_up(const std::string& source, Task done);
  // Empties every node, and restores it from that backup if there is one.
  void restore();
  // Changes every node's settings, so that rows of kScratchKey would expire at once.
  void shorten_retention();
  // Whatever change is pending on any one replica.
  void confirm_retention(const std::string& source);
  bool has_confirmed_retention(const std::string& source) const {
    return confirmed_.contains(source);
  }

  // Removes or rots some of the plant's files that nodes keep for solving packets.
  void spoil_kept_files();
  // Until the disks are next mended.
  void fill_caches();
  // Whether nothing has happened that may cost a catch-up a further turn.
  bool keeps_every_packet() const;
  // Faults that cost a catch-up no packet, before it begins and while it lasts.
  void prepare_for_one_turn();
  void struggle_for(Duration length);
  // One that knows only what every running replica of `source` does.
  Listener listener_for(const std::string& source);
  // Whether any replica has the sealed span.
  bool has_span(const std::string& source, Range range);

  // Adds what the nodes now have of its source.
  void count(Census& census) const;
  // Null unless that replica is open.
  SnapshotPtr peek_on(const NodeName& node, const std::string& source) const;
  bool holds_spans_behind_a_gap(const std::string& source) const;
  // In a calm office with a spare node, each replica's node is drained, loses its copy at once, and
  // is added again. `erased` runs after each loss.
  void drain_and_erase_in_turn(const std::string& source, const std::function<void()>& erased);

  // Checks the nodes' invariants, and marks passing states.
  void watch();
  // As any node that runs shows it.
  std::optional<office::ChainView> chain(const std::string& source);

 private:
  struct Arrival {
    std::string source;
    std::string name;
    SharedBytes bytes;
    Duration upload_took{};
  };

  OfficeNode* any_running();
  void hand_over(const Arrival& file);
  void hand_over_from(size_t first, size_t tries, const Arrival& file);
  void hand_to(OfficeNode& node, const Arrival& file, Task elsewhere);
  // Those that run.
  void restart_all(bool without_kept_files);
  void fill_caches_in_a_turn();
  void slow_solvers(Duration length_max);
  void watch_for(Duration length);

  Run& run_;
  Site site_;
  ColdService cold_{run_, site_};
  Boards boards_;
  std::vector<std::unique_ptr<OfficeNode>> nodes_;
  std::optional<Outposts> outposts_;
  bool by_folder_;
  bool to_fixed_nodes_;
  std::map<std::string, size_t> targets_;  // the node that each source's diode delivers to
  Duration files_wait_until_{};
  std::map<std::pair<std::string, std::string>, Arrival> unanswered_;  // by source and name
  Duration uploads_slow_until_{};
  std::map<std::string, Duration> uploads_end_at_;  // by source
  bool kept_files_spoilt_ = false;
  std::set<std::string> confirmed_;
  fake::Disk backup_volume_{run_};
};

}  // namespace weir::sim
