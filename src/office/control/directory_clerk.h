// Changes the directory, while this node is the board's clerk: by commands, and of its own accord.
// Only changes need a clerk. Files and statements go on without one.
#pragma once

#include <deque>

#include "office/cluster/calls.h"
#include "office/control/commands.h"
#include "office/control/landing_watch.h"
#include "office/control/office_board.h"

namespace weir::office {

class DirectoryClerk {
 public:
  // All that it is given must outlive it.
  DirectoryClerk(Runtime& runtime, const OfficeOptions& options, OfficeBoard& board,
                 const DirectoryCopy& copy, const Roster& roster)
      : runtime_(runtime),
        options_(options),
        board_(board),
        copy_(copy),
        directory_(copy.get()),
        roster_(roster) {}

  void tick();
  // Call it as soon as the directory has changed.
  void adopt() { work(); }
  // Answers once every later statement will see the change. A revocation may fail after that, if it
  // could still be undone or a key could still sign (key_witnesses.h). It then stays in force.
  // After board::not_made, the command may be given again.
  void run(OfficeCommand command, Calls::Respond<OfficeCommand> done);
  bool leads() const { return board_.node().state().is_clerk; }

 private:
  struct Order {
    OfficeCommand command;
    Calls::Respond<OfficeCommand> done;
    Duration deadline{};
    uint64_t version = 0;  // of the directory that has it, with the next
    std::string detail;
    std::optional<Duration> in_force_at;
  };

  void work();
  Result<board::Edit> next_edit(const board::Board& last, const board::Tally& tally,
                                std::optional<Order>& carried);
  Result<board::Edit> edit_for(Order& order, const board::Board& last) const;
  Result<board::Edit> edit_for(Patch patch, const board::Board& last) const;
  Result<board::Edit> whole_directory(const board::Board& last) const;
  std::optional<Patch> enrolment_from_settings() const;
  std::optional<Patch> chore(const board::Board& last);
  bool answer_if_spread(Order& order);
  Status check_in_force(const Order& order) const;
  bool awaits_cut_off_nodes(Order& order);

  Runtime& runtime_;
  const OfficeOptions& options_;
  OfficeBoard& board_;
  const DirectoryCopy& copy_;
  const Directory& directory_;
  const Roster& roster_;
  std::deque<Order> waiting_;
  std::vector<Order> spreading_;
  LandingWatch landings_;
  Duration search_at_ = Duration::min();
  Duration floors_raised_at_ = runtime_.now() - 24h;
  bool awaits_its_turn_ = false;  // among the boards
  bool chore_is_due_ = false;
};

}  // namespace weir::office
