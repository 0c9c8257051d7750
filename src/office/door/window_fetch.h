// Copies spans of a plant's window from the replicas, for a gateway that has lost them.
#pragma once

#include <list>

#include "office/door/messages.h"

namespace weir::office {

// Lives on the loop, as long as its node.
class WindowFetches {
 public:
  WindowFetches(Environment environment, DoorCalls& calls)
      : environment_(environment), calls_(calls) {}

  // Tries `nodes` in order, until one has given a sound copy. Otherwise it leaves no file.
  void fetch(std::vector<NodeName> nodes, WindowLink wanted, Callback<Status> done);

 private:
  struct Errand {
    std::vector<NodeName> nodes;  // the first is being tried
    WindowLink wanted;
    Callback<Status> done;
    Status failure;
    std::shared_ptr<transfer::Sink> sink;
    transfer::Fetcher::Fetch fetch;
  };
  using Place = std::list<Errand>::iterator;

  void try_next_node(Place errand);
  void copy(Place errand);
  void check_copy(Place errand, const Status& copied);

  Environment environment_;
  DoorCalls& calls_;
  std::list<Errand> errands_;
};

}  // namespace weir::office
