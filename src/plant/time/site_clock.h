// A plant node's Runtime, with a wall clock that no single machine can put wrong.
//
// The nodes tell each other their clocks, and each goes by the median of the three. That stamps
// log entries and manifests. Of only two clocks the later counts, so each manifest also says how
// far its stamps may be ahead. A query here, or a line without a time, needs two clocks that agree.
#pragma once

#include <mutex>
#include <optional>

#include "base/environment.h"
#include "base/ordinal.h"
#include "node/peer_clocks.h"

namespace weir {

class SiteClock final : public Runtime {
 public:
  // What shows that a machine is the one that has its name in this plant.
  struct Badge {
    uint64_t lineage = 0;
    Position replaced_at;  // the entry that last gave its name a new machine
  };
  struct Members {
    std::function<Badge()> own = [] { return Badge(); };
    std::function<bool(const NodeName&, const Badge&)> includes = [](const auto&, const auto&) {
      return true;
    };
  };

  // `nodes` may include this one.
  SiteClock(Environment environment, std::vector<NodeName> nodes);
  // Only their clocks count.
  void set_members(Members members) { members_ = std::move(members); }
  void start() { tell_peers(); }

  int64_t wall_ns() const override;
  // As PeerClocks::read. A plant of one node agrees with itself.
  std::optional<TimeRange> read() const;
  // As PeerClocks::sure_ns, and likewise.
  std::optional<int64_t> sure_ns() const;
  // This machine may have stood still, and with it its readings of its peers' clocks.
  void forget_peers();

  Duration now() const override { return own_.now(); }
  uint64_t random() override { return own_.random(); }
  void post(Task task) override { own_.post(std::move(task)); }
  void dispatch(Task task) override { own_.dispatch(std::move(task)); }
  void after(Duration delay, Task task) override { own_.after(delay, std::move(task)); }
  void after_if_alive(Duration delay, std::weak_ptr<Task> task) override {
    own_.after_if_alive(delay, std::move(task));
  }
  void on_lane(const Lane& lane, Task work) override { own_.on_lane(lane, std::move(work)); }

 private:
  void hear(const NodeName& from, const std::string& bytes);
  void tell_peers();

  Runtime& own_;
  Transport& transport_;
  std::vector<NodeName> peers_;
  Members members_;
  mutable std::mutex mutex_;
  PeerClocks clocks_;
  bool is_outvoted_ = false;
  Lifetime lifetime_;
};

}  // namespace weir
