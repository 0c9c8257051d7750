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

// An application's part in the opening of a leadership.
class Herald {
 public:
  virtual ~Herald() = default;

  // A node that has any as it passes its gate, or hears of any there, forces an election.
  virtual std::set<std::string> notices() const { return {}; }
  // On a new leader: the payloads that follow its opening. No node offers it a proposal before it
  // has applied them. The same tidings may reach several leaders.
  virtual std::vector<std::string> announce(const Tidings& /*tidings*/, Duration /*log_time*/) {
    return {};
  }
};

}  // namespace weir
