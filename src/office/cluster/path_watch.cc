#include "office/cluster/path_watch.h"

namespace weir::office {
namespace {

constexpr size_t kLargeBytes = 1600;
constexpr Duration kTryEvery = 200ms;  // one node after another
constexpr Duration kLostAfter = 1s;
constexpr Duration kSlowFrom = 50ms;
constexpr int kSlowAfterTries = 2;
// A connection that was cut takes up to two seconds to come back.
constexpr int kLossAlarmAfterTries = 4;
constexpr int kDelayAlarmAfterTries = 15;

struct Echo {
  static constexpr uint8_t kId = 1;
  using Reply = std::string;

  std::string padding;
};

}  // namespace

PathWatch::PathWatch(Environment environment, const Directory& directory)
    : environment_(environment),
      directory_(directory),
      large_(environment, "office-paths"),
      small_(environment, "office-paths-small") {
  for (Calls* calls : {&large_, &small_}) {
    calls->serve<Echo>(
        [](const NodeName&, const Echo& echo, auto respond) { respond(echo.padding); });
  }
}

void PathWatch::tick() {
  const Duration now = environment_.runtime.now();
  if (now < try_at_ || directory_.nodes.empty()) return;
  try_at_ = now + kTryEvery;
  const auto next = directory_.nodes.upper_bound(last_tried_);
  last_tried_ = (next == directory_.nodes.end() ? directory_.nodes.begin() : next)->first;
  if (last_tried_ != environment_.transport.self()) try_path(last_tried_);
}

void PathWatch::try_path(const NodeName& node) {
  Path& path = paths_[node];
  if (std::exchange(path.is_trying, true)) return;
  auto tried = [this, node, &path,
                began = environment_.runtime.now()](const Result<std::string>& echo) {
    if (echo.ok()) {
      const bool is_late = environment_.runtime.now() - began >= kSlowFrom;
      path = is_late
                 ? Path{.slow_tries = path.slow_tries + 1, .late_answers = path.late_answers + 1}
                 : Path{};
      return;
    }
    small_.call(node, Echo{}, kLostAfter, [&path](const Result<std::string>& small) {
      path = {.slow_tries = small.ok() ? kSlowAfterTries : 0,
              .only_small_passed = small.ok() ? path.only_small_passed + 1 : 0};
    });
  };
  large_.call(node, Echo{std::string(kLargeBytes, ' ')}, kLostAfter, std::move(tried));
}

bool PathWatch::is_slow(const NodeName& node) const {
  const auto path = paths_.find(node);
  return path != paths_.end() && path->second.slow_tries >= kSlowAfterTries;
}

std::vector<NodeName> PathWatch::nodes_with(int Path::* count, int at_least) const {
  std::vector<NodeName> nodes;
  for (const auto& [node, path] : paths_) {
    if (path.*count >= at_least) nodes.push_back(node);
  }
  return nodes;
}

std::vector<Alarm> PathWatch::alarms() const {
  const std::string action = "If every node names the same one, begin with that one's port.";
  if (const auto nodes = nodes_with(&Path::only_small_passed, kLossAlarmAfterTries);
      !nodes.empty()) {
    return {{"office_path_bad",
             fmt::format("small packets reach {} and come back, but large ones do not",
                         fmt::join(nodes, ", ")),
             "Check the MTU on the way. " + action}};
  }
  if (const auto nodes = nodes_with(&Path::late_answers, kDelayAlarmAfterTries); !nodes.empty()) {
    return {{"office_path_bad",
             fmt::format("packets to {} and back take over {}", fmt::join(nodes, ", "),
                         format_duration(kSlowFrom)),
             "Check the speed and the load of the ports on the way. " + action}};
  }
  return {};
}

}  // namespace weir::office
