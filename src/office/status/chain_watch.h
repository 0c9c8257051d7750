// What a node keeps in view of every chain, whether or not anyone asks: its alarms, and the history
// of its lag. It looks at a chain again only when that may have changed.
#pragma once

#include <deque>

#include "office/status/overview.h"

namespace weir::office {

// Each chain's worst lag and state, step by step.
struct LagHistory {
  static constexpr Duration kStep = 5s;
  static constexpr size_t kStepsMax = 720;

  struct Step {
    std::optional<Duration> lag;
    ChainState state = ChainState::live;
  };
  using Steps = std::map<std::string, std::deque<Step>>;
};

class ChainWatch {
 public:
  // These are as for `survey`, and outlive this.
  ChainWatch(const Directory& directory, const std::map<NodeName, NodeRecord>& nodes,
             const Roster& roster)
      : directory_(directory), nodes_(nodes), roster_(roster) {}

  // Call it as soon as the directory has changed.
  void adopt();
  void note(const std::set<std::string>& news);  // as from Roster::take_news
  // Call it about once a second.
  void add_to_history(Duration now);

  // Those that are raised, by source.
  void add_alarms(Duration now, std::vector<std::pair<std::string, Alarm>>& alarms);
  const LagHistory::Steps& history() const { return history_; }

 private:
  struct Glance {
    LagHistory::Step step;
    std::vector<Alarm> alarms;
    bool is_unheard = false;  // since its replicas started
    Duration taken_at{};
    Duration stale_at = Duration::min();
  };

  bool nodes_have_changed();
  void refresh(Duration now);

  const Directory& directory_;
  const std::map<NodeName, NodeRecord>& nodes_;
  const Roster& roster_;
  std::map<std::string, Glance> glances_;
  std::string nodes_gist_;
  LagHistory::Steps history_;
  std::optional<Duration> step_began_;
};

}  // namespace weir::office
