// What nodes tell each other about the board. Any message may be lost, late or repeated.
#pragma once

#include <variant>

#include "base/time.h"
#include "board/delta.h"
#include "board/keeper.h"
#include "board/report.h"

namespace weir::board {

// From a node that would be clerk. Each is answered by a Voted, once the disk has it.
struct Claim {
  Term term;
  BoardId has;  // the sender needs no board before this one
  bool is_forced = false;
};
struct Propose {
  Delta board;
};
struct CallRoll {
  Term term;
  uint64_t roll = 0;
};
struct Voted {
  Vote vote;
  Term called_by;  // with `roll`, if it answers a CallRoll
  uint64_t roll = 0;
  std::optional<Delta> board;  // the vote's, if a Claim needs it
};

// From any node to one that is behind.
struct Settled {
  Delta board;
};

// From the clerk to every node, ten times a second.
struct Beat {
  Term term;
  BoardId settled;
  bool wants_all_reports = false;
  bool is_last = false;     // it has resigned
  bool is_relayed = false;  // the sender is not the clerk, and will pass a Hello on
};

// From every node to the clerk. A node that hears no clerk sends it to the keepers instead, which
// pass it on if they do. So one bad path neither keeps a node gated nor holds its chains back.
struct Hello {
  NodeName node;
  uint64_t boot = 0;
  uint64_t serial = 0;  // a gap shows that reports were lost
  bool is_open = false;
  bool is_empty = false;
  bool is_unfit = false;
  bool is_stopping = false;
  Term promise;
  BoardId accepted;  // though perhaps not yet on its disk
  BoardId settled;
  bool has_all_reports = false;  // or else those that have changed
  std::vector<std::pair<std::string, Report>> reports;
};

// From a node that could not follow a delta. It has this board.
struct Behind {
  BoardId settled;
};

// The barrier's question, and the answer of a node that is open.
struct Ask {
  uint64_t passage = 0;
  BoardId settled;
};
struct Shown {
  uint64_t passage = 0;
  BoardId settled;
};

using Message =
    std::variant<Claim, Propose, CallRoll, Voted, Settled, Beat, Hello, Behind, Ask, Shown>;

struct Envelope {
  uint64_t office = 0;  // as in Roster. Nodes of two offices ignore each other
  Message message;
};

struct Outgoing {
  std::vector<NodeName> to;
  Message message;
};

// What the parts of a node's logic ask of the world in one turn.
struct Turn {
  Duration now{};
  Duration wake_at = Duration::max();
  std::vector<Outgoing> mail;

  // Whether that time has come. If not, the node is to be woken then.
  bool is_due(Duration time) {
    if (time > now) wake_at = std::min(wake_at, time);
    return time <= now;
  }
  void send(const NodeName& to, Message message) { mail.push_back({{to}, std::move(message)}); }
  void send(const Nodes& to, Message message) {
    if (!to.empty()) mail.push_back({{to.begin(), to.end()}, std::move(message)});
  }
};

// Earlier than any reading of a clock, and safe to add to.
inline constexpr Duration kLongAgo = Duration::min() / 2;

}  // namespace weir::board
