// A model of one chain's plant and replicas.
//
// The plant has two histories, A and B, which share all up to `fork_at`. A replica follows either,
// and has no gate. Ruling 2 chooses B. Every other one keeps the point, as an admission does.
#pragma once

#include <algorithm>

#include "board/edit.h"
#include "board/report.h"
#include "fake/scheduler.h"

namespace weir::board {

class ModelChain {
 public:
  static constexpr uint64_t kRulingForB = 2;

  struct Replica {
    uint64_t tip = 0;
    bool follows_b = false;
    uint64_t ruling = 0;
    bool is_whole = true;
    int64_t quiet_ns = 0;  // heartbeats since the tip
    uint64_t floor = 0;
  };

  ModelChain(fake::Scheduler& chance, uint64_t fork_at) : chance_(chance), fork_at_(fork_at) {}

  Point point_at(uint64_t position, bool of_b) const {
    const uint64_t hash = 2 * position + (of_b && position > fork_at_ ? 1 : 0);
    return {Position{position}, hash, position, static_cast<int64_t>(position) * kStepNs};
  }
  bool extends(const Point& later, const Point& earlier) const {
    return later.position >= earlier.position &&
           point_at(earlier.position.value, is_of_b(later)).is_at(earlier);
  }
  bool has(const Replica& replica, const Point& point) const {
    return extends(point_at(replica.tip, replica.follows_b), point);
  }
  // Where ruling 2 may put the point, whoever has it.
  bool is_fork(const Point& point) const { return point.position.value == fork_at_; }
  bool is_set_aside(const Chain& chain) const {
    return chain.ruling >= kRulingForB && chain.point.position.value > fork_at_ &&
           !is_of_b(chain.point);
  }
  static bool overstates(const Point& point) {
    return point.through_ns >= static_cast<int64_t>(point.position.value + 1) * kStepNs;
  }

  // The replica applies rulings, and leaves a history that the board does not show.
  void heed(Replica& replica, const Chain& chain) const {
    if (replica.ruling > chain.ruling) return;
    replica.ruling = chain.ruling;
    const bool is_decided = chain.ruling >= kRulingForB || chain.point.position.value > fork_at_;
    const bool wants_b = chain.ruling >= kRulingForB || is_of_b(chain.point);
    if (!is_decided || std::exchange(replica.follows_b, wants_b) == wants_b) return;
    if (replica.tip > fork_at_) replica = {fork_at_, wants_b, replica.ruling, replica.is_whole};
  }
  void sync_more(Replica& replica, uint64_t plant_tip) {
    if (replica.tip >= plant_tip) {
      replica.quiet_ns = std::min(kStepNs - 1, replica.quiet_ns + 1);
    } else {
      replica.tip += 1 + chance_.below(std::min<uint64_t>(plant_tip - replica.tip, 12));
      replica.quiet_ns = 0;
    }
  }

  // It names few points, so that the clerk must often ask.
  Report report_of(const Replica& replica, const Chain& chain) {
    Report report{replica.ruling, replica.is_whole, {}, chain.point.position};
    report.floor = Position{std::min({replica.floor, replica.tip, fork_at_})};
    std::set<uint64_t> stood_at{replica.tip};
    if (chance_.chance(0.5)) stood_at.insert(chance_.below(replica.tip + 1));
    for (const Position asked : chain.asked) {
      if (asked.value < replica.tip && chance_.chance(0.7)) stood_at.insert(asked.value);
    }
    for (const uint64_t position : stood_at) {
      Point point = point_at(position, replica.follows_b);
      if (position == replica.tip)
        point.through_ns = point.through_ns.value_or(0) + replica.quiet_ns;
      if (position == replica.tip || point.position > report.floor) report.points.push_back(point);
    }
    std::vector<Position> wanted = chain.asked;
    wanted.push_back(chain.point.position);
    for (const Position position : wanted) {
      if (report.omits(position))
        report.passed.emplace_back(position, point_at(position.value, replica.follows_b).hash);
    }
    return report;
  }

  ChainEdit next_ruling(const Chain& chain) const {
    ChainEdit edit{.name = chain.name, .ruling = chain.ruling + 1};
    if (edit.ruling == kRulingForB && chain.point.position.value > fork_at_)
      edit.point = point_at(fork_at_, true);
    return edit;
  }

 private:
  static constexpr int64_t kStepNs = 1000;

  static bool is_of_b(const Point& point) { return point.hash % 2 == 1; }

  fake::Scheduler& chance_;
  uint64_t fork_at_;
};

}  // namespace weir::board
