#pragma once

#include <map>
#include <optional>

#include "consensus/group.h"
#include "consensus/messages.h"

namespace weir::raft {

// A starting voter cannot tell that its disk is old, so it asks its peers how far it must have
// come. Until it has heard them it takes no part. Then, until its disk reaches that floor, it may
// follow a leader and vote for one at or above the floor, but it may not stand.
class BootGate {
 public:
  // How a peer's history stands to this node's, by Application::lineage.
  enum class Kin : uint8_t { unknown, same, other };

  struct Answer {
    Term term;
    Point last;
    Kin kin = Kin::unknown;
    uint64_t lineage = 0;
    ProbeReply reply;
  };

  BootGate(const Group& group, uint64_t nonce) : group_(group), nonce_(nonce) {}

  bool heard() const { return floor_.has_value(); }
  bool is_open() const { return open_; }
  // Once heard.
  const Point& floor() const { return *floor_; }
  Term highest_term() const { return highest_term_; }

  // The voters that have yet to answer.
  std::vector<NodeName> waiting_for() const;
  // Those to probe with `nonce()`.
  std::vector<NodeName> unheard() const;
  uint64_t nonce() const { return nonce_; }
  void hear(const NodeName& peer, uint64_t nonce, const Answer& answer);
  // That answer came from a machine that has been replaced.
  void forget(const NodeName& peer) { answers_.erase(peer); }
  // While a lone answer may be from such a machine, even a voted-out peer must be heard.
  void set_wary(bool wary) { wary_ = wary; }
  // Whether both peers are of one history, and this node of another.
  bool is_outvoted() const;
  // The floor may be an entry that was never committed and is gone, so ask again now and then.
  void ask_again(uint64_t nonce);
  // Forgets all that was heard.
  void begin_anew(uint64_t nonce);

  // Once heard: what the peers had to tell, and whether two nodes lack what they once confirmed.
  // `own` is how this node would answer.
  Tidings tidings(const ProbeReply& own) const;
  // A peer's answer may be older than what another remembers of that peer. So before a loss is
  // believed, this shuts the gate for a second round of answers. False if this was the second.
  bool check_again(uint64_t nonce);

  // Draws the conclusions from what was heard. Under an override any one peer suffices.
  void judge(const Point& own_synced, bool overridden);

 private:
  bool has_answered(const NodeName& peer) const;
  std::optional<Point> floor_among_three(Point highest, const Point& own_synced) const;
  bool enough(const Point& most_advanced, bool overridden) const;

  const Group& group_;
  uint64_t nonce_;
  bool asking_ = true;
  bool wary_ = false;
  std::map<NodeName, Answer> answers_;
  std::optional<std::map<NodeName, Answer>> first_answers_;
  Term highest_term_;
  std::optional<Point> floor_;
  bool open_ = false;
};

}  // namespace weir::raft
