// The leader's part: moves the writes of each interim into the plant's log, in order and once.
//
// One entry is on its way at a time. It carries the register that says how far its interim has
// come, and counts only in this leadership. So any leader can go on from that register. On the
// loop.
#pragma once

#include "plant/interim/messages.h"
#include "plant/replica/replica.h"

namespace weir::interim {

class Mover {
 public:
  // `waiting` gives the interims that the log knows of, and does not yet have whole.
  Mover(Environment environment, Replica& replica, Send send,
        std::function<std::vector<Interim>()> waiting);

  // Call it twice a second.
  void tick();
  void hear(const NodeName& from, Part part);
  // The silent node without which it cannot go on, if there is one.
  const NodeName& awaited() const { return awaited_; }

 private:
  struct Round {
    Fetch fetch;
    std::map<NodeName, Part> parts;
  };

  void begin_round();
  void ask();
  std::vector<NodeName> holders_of(const Interim& interim) const;
  std::set<NodeName> unheard() const;
  bool is_given_up(const Interim& interim) const;
  void decide();
  void move(std::vector<InterimWrite> writes);
  void finish(const Interim& interim);
  void propose(SharedBytes entry, Task saved);
  void await_outcome();

  Runtime& runtime_;
  NodeName self_;
  Replica& replica_;
  Send send_;
  std::function<std::vector<Interim>()> waiting_;
  InterimId current_ = 0;
  bool is_near_end_ = false;  // of `current_`
  std::optional<Round> round_;
  bool is_proposing_ = false;
  NodeName awaited_;
  Lifetime lifetime_;
};

}  // namespace weir::interim
