#pragma once

#include <set>
#include <string>
#include <vector>

#include "base/time.h"

namespace weir {

// What the next leader must hear before it takes a proposal. It travels with the answers to a boot
// gate and with votes, so it reaches the leader even if one disk has lost it.
struct Tidings {
  std::set<std::string> notices;  // see Herald
  // Two nodes lacked what they had confirmed, so an entry that only they had is lost.
  bool after_loss = false;

  bool is_empty() const { return notices.empty() && !after_loss; }
  void add(const Tidings& other) {
    notices.insert(other.notices.begin(), other.notices.end());
    after_loss = after_loss || other.after_loss;
  }
};

struct Announcement {
  std::vector<std::string> payloads;  // that follow the opening
  // Requests from before the nodes started will follow too, so the epoch is not cold (epoch_id.h).
  bool precedes_old_requests = false;
};

// An application's part in the opening of a leadership.
class Herald {
 public:
  virtual ~Herald() = default;

  // A node that has any as it passes its gate, or hears of any there, forces an election.
  virtual std::set<std::string> notices() const { return {}; }
  // On a new leader. No node offers it a proposal before it has applied the announcement. The same
  // tidings may reach several leaders.
  virtual Announcement announce(const Tidings& /*tidings*/, Duration /*log_time*/) { return {}; }
};

}  // namespace weir
