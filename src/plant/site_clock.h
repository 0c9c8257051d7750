// A plant node's Runtime, with a wall clock that no single machine can put wrong.
//
// The nodes tell each other their clocks, and each goes by the median of the three. That stamps
// log entries, manifests and lines without a time. Of only two clocks the later counts, since
// the office can tell a plant that is fast, but not one that is slow from a slow diode.
#pragma once

#include <map>
#include <mutex>
#include <optional>

#include "base/environment.h"
#include "node/peer_clocks.h"

namespace weir {

class SiteClock final : public Runtime {
 public:
  // Each of two nodes may be a second from the median.
  static constexpr Duration kApartMax = 2s;

  // `nodes` may include this one.
  SiteClock(Environment environment, std::vector<NodeName> nodes);
  void start() { tell_peers(); }

  int64_t wall_ns() const override;
  // For lines without a time, which nothing corrects later. It takes both peers to outvote this
  // node. Empty if its own clock has just leapt past theirs, since it may have been suspended: its
  // readings of them would then be as much behind.
  std::optional<int64_t> stamp_ns();
  // For the plant's own queries, which no office checks: a time that has surely passed. Of two
  // clocks the earlier counts, and it stands still if that one steps back. It is no earlier than
  // `hear_passed` shows, unless both clocks have been. Empty until a peer's clock has been heard,
  // and after a leap, as `stamp_ns` is.
  std::optional<int64_t> passed_ns();
  // Whether it has only two clocks, and they differ.
  bool is_disputed() const;
  // Some node has found that this time has passed, though perhaps long ago.
  void hear_passed(int64_t wall_ns);
  // What was found so far may have come from fast clocks.
  void forget_passed();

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
  void tell_peers();
  void hear(const NodeName& peer, int64_t wall_ns);
  void notice_leap();
  bool may_have_slept(int64_t own_ns, int64_t median_ns);
  void limit_passed(int64_t later_ns, Duration now);

  Runtime& own_;
  Transport& transport_;
  std::vector<NodeName> peers_;
  mutable std::mutex mutex_;
  PeerClocks clocks_;
  int64_t own_lead_ns_ = INT64_MAX;  // of the machine's wall clock over its monotonic one
  // Set from a leap until a peer has surely been heard anew: when each was first heard since.
  std::optional<std::map<NodeName, Duration>> heard_since_leap_;
  int64_t passed_ns_ = INT64_MIN;
  // The latest that has been heard of, less `now`. So it runs on.
  std::optional<int64_t> passed_lead_ns_;
  bool is_outvoted_ = false;
  Lifetime lifetime_;
};

}  // namespace weir
