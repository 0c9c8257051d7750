// Tries the way to each other node with a packet of full size, since reports may still pass where
// real work does not: over a port with the wrong MTU, or one that has fallen back to a low speed.
#pragma once

#include "office/cluster/calls.h"
#include "office/cluster/directory.h"
#include "office/cluster/roster.h"

namespace weir::office {

class PathWatch {
 public:
  // `directory` is the node's copy, which outlives this.
  PathWatch(Environment environment, const Directory& directory, const Roster& roster);

  void tick();

  // Whether the last large packets to that node and back took long, or were lost.
  bool is_slow(const NodeName& node) const;
  // Whether none has come back from any node for 0.7 s, though small ones do at once. A diode
  // should then turn elsewhere. Behind a long queue, that would only fill the other nodes' too.
  bool is_choked() const;
  // Whether nothing at all has come from any node for a second, after something did.
  bool is_alone() const;
  std::vector<Alarm> alarms() const;

 private:
  struct Path {
    bool is_trying = false;
    int slow_tries = 0;  // in a row, as are the others
    int late_answers = 0;
    int only_small_passed = 0;
  };

  const NodeName& next_after(NodeName& cursor) const;
  void try_both_sizes(const NodeName& node);
  void count_cuts();
  void try_path(const NodeName& node);
  std::vector<NodeName> nodes_with(int Path::* count, int at_least) const;

  Environment environment_;
  const Directory& directory_;
  const Roster& roster_;
  Calls large_;
  Calls small_;  // a lost packet holds up all that follows it on its channel
  std::map<NodeName, Path> paths_;
  std::map<NodeName, int>
      ticks_cut_;  // in a row, in which others heard a node and this one did not
  std::optional<int> ticks_since_echo_;
  int only_small_passed_ = 0;  // since then
  NodeName last_tried_;
  NodeName last_hurried_;
  Duration try_at_ = Duration::min();
};

}  // namespace weir::office
