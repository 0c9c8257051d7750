// Lets one node solve a chain whose files land on several, as behind a balancer or with two diodes.
// Each alone would have too few packets to solve anything.
//
// A node that solves a chain claims it in its reports. The others give it the useful packets of
// their files. Of two that claim at once, the first by name goes on. No packet waits for another
// node: one that cannot be handed over is solved where it is. What stays unfinished there is
// passed on once the claiming node can be reached, and only once (journal/fleet-catch-up.md).
// If no diode delivers, a node that has unfinished packets claims the chain, to get the others'.
// A node whose disk cannot keep a file's packets asks the chain's replicas in turn to stand in.
#pragma once

#include <deque>

#include "gateway/engine.h"
#include "office/cluster/calls.h"
#include "office/cluster/roster.h"

namespace weir::office {

struct HandedFile {
  static constexpr uint8_t kId = 1;
  using Reply = Done;

  gateway::FileParts parts;
  bool is_from_a_full_node = false;
};

struct HandedWork {
  static constexpr uint8_t kId = 2;
  using Reply = Done;

  std::string source;
  gateway::Chain::Unfinished unfinished;
};

class HandOver {
 public:
  // `take` gets the files that others hand over.
  HandOver(Environment environment, const Roster& roster, gateway::Engine& engine,
           std::function<void(gateway::Offer)> take);

  // As Engine::take, here or on the node that has claimed the chain.
  void solve(const gateway::UploadPtr& upload, std::vector<NodeName> replicas,
             Callback<Status> done);

  void tick();

  std::set<std::string> claimed_sources() const;
  uint64_t sent_bytes() const { return sent_bytes_; }

 private:
  // To one node. More may be under way while it answers promptly.
  struct Flow {
    bool has_room() const;
    void note_answer(uint64_t bytes, bool is_prompt);
    // Tells those that wait whether there is room, or that they have waited long enough.
    void admit(Duration now);

    uint64_t bytes_under_way = 0;
    uint64_t earned_bytes = 0;
    std::deque<std::pair<Duration, Callback<bool>>> waiting;  // each until that time
  };

  bool claim_lapses(const gateway::Chain& chain, std::optional<Duration> landed_at) const;
  bool can_reach(const NodeName& node) const;
  std::optional<NodeName> other_solver_of(const std::string& source) const;
  // After a file has been taken here. The `stand_ins` have not been asked yet.
  void find_room(const gateway::UploadPtr& upload, std::vector<NodeName> stand_ins,
                 Callback<Status> done);
  void send(const gateway::UploadPtr& upload, const NodeName& node, std::vector<NodeName> stand_ins,
            Callback<Status> done);
  void pass_unfinished(const std::string& source, const NodeName& node);

  Environment environment_;
  const Roster& roster_;
  gateway::Engine& engine_;
  Calls calls_;
  // With the time at which a diode last delivered that chain here.
  std::map<std::string, std::optional<Duration>> claims_;
  // Of a chain's unfinished work.
  struct Passed {
    uint64_t to_boot = 0;                 // the process that has it
    std::optional<uint64_t> taken_bytes;  // by the solver here, until then
    std::set<uint64_t> packets;           // the checksums of their labels
    Duration next_at = Duration::min();
  };
  std::map<std::string, Passed> passed_;
  std::map<NodeName, Flow> flows_;
  uint64_t sent_bytes_ = 0;
};

}  // namespace weir::office
