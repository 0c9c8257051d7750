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
// With kLostInAHurryAfter and one more tick, a query turns to another replica within 0.9 s.
constexpr int kHurryAfterTicks = 4;
constexpr int kTriesInAHurry = 2;
constexpr Duration kLostInAHurryAfter = 300ms;
// Each node reports at least every 0.8 s. A live span's last echo comes about 2 s after it, and
// should find the diode at another node.
constexpr Duration kAloneAfter = 1s;
constexpr int kCutAlarmAfterTicks = 70;

struct PathEcho {
  static constexpr uint8_t kId = 1;
  using Reply = std::string;

  std::string padding;
};

}  // namespace

PathWatch::PathWatch(Environment environment, const Directory& directory, const Roster& roster)
    : environment_(environment),
      directory_(directory),
      roster_(roster),
      large_(environment, "office-paths"),
      small_(environment, "office-paths-small") {
  for (Calls* calls : {&large_, &small_}) {
    calls->serve<PathEcho>(
        [](const NodeName&, const PathEcho& echo, auto respond) { respond(echo.padding); });
  }
}

void PathWatch::tick() {
  const Duration now = environment_.runtime.now();
  if (directory_.nodes.empty()) return;
  count_cuts();
  const auto is_tried = [](const auto& path) { return path.second.is_trying; };
  if (ticks_since_echo_ && ++*ticks_since_echo_ >= kHurryAfterTicks &&
      std::ranges::any_of(paths_, is_tried)) {
    for (int tries = 0; tries < kTriesInAHurry; ++tries) try_both_sizes(next_after(last_hurried_));
  }
  if (now < try_at_) return;
  try_at_ = now + kTryEvery;
  try_path(next_after(last_tried_));
}

bool PathWatch::is_choked() const { return only_small_passed_ >= kTriesInAHurry; }

bool PathWatch::is_alone() const {
  return ticks_since_echo_ >= kAloneAfter / Roster::kReportEvery &&
         std::ranges::all_of(directory_.nodes, [this](const auto& node) {
           return node.first == environment_.transport.self() ||
                  roster_.silent_for(node.first) >= kAloneAfter;
         });
}

void PathWatch::try_both_sizes(const NodeName& node) {
  if (node == environment_.transport.self()) return;
  const auto small_passed = std::make_shared<bool>();
  large_.call(node, PathEcho{std::string(kLargeBytes, ' ')}, kLostInAHurryAfter,
              [this, small_passed](const Result<std::string>& echo) {
                if (echo.ok()) ticks_since_echo_ = only_small_passed_ = 0;
                if (!echo.ok() && *small_passed && ticks_since_echo_ >= kHurryAfterTicks)
                  ++only_small_passed_;
              });
  small_.call(node, PathEcho{}, kSlowFrom,
              [small_passed](const Result<std::string>& echo) { *small_passed = echo.ok(); });
}

void PathWatch::count_cuts() {
  for (const auto& [node, record] : directory_.nodes) {
    const auto is_heard_by_one_with = [&, &node = node](uint64_t version) {
      return std::ranges::any_of(directory_.nodes, [&](const auto& other) {
        const NodeReport* report = roster_.report_of(other.first);
        return report != nullptr && report->directory_version >= version &&
               !report->unheard.contains(node);
      });
    };
    // One with an older directory may not know of it. But all seem older just after a change.
    if (roster_.is_up(node) || record.draining || !is_heard_by_one_with(0)) {
      ticks_cut_.erase(node);
    } else if (is_heard_by_one_with(directory_.version)) {
      ++ticks_cut_[node];
    }
  }
}

const NodeName& PathWatch::next_after(NodeName& cursor) const {
  const auto next = directory_.nodes.upper_bound(cursor);
  return cursor = (next == directory_.nodes.end() ? directory_.nodes.begin() : next)->first;
}

void PathWatch::try_path(const NodeName& node) {
  if (node == environment_.transport.self()) return;
  Path& path = paths_[node];
  if (std::exchange(path.is_trying, true)) return;
  auto tried = [this, node, &path,
                began = environment_.runtime.now()](const Result<std::string>& echo) {
    if (echo.ok()) {
      ticks_since_echo_ = only_small_passed_ = 0;
      const bool is_late = environment_.runtime.now() - began >= kSlowFrom;
      path = is_late
                 ? Path{.slow_tries = path.slow_tries + 1, .late_answers = path.late_answers + 1}
                 : Path{};
      return;
    }
    small_.call(node, PathEcho{}, kLostAfter, [&path](const Result<std::string>& small) {
      path = {.slow_tries = small.ok() ? kSlowAfterTries : 0,
              .only_small_passed = small.ok() ? path.only_small_passed + 1 : 0};
    });
  };
  large_.call(node, PathEcho{std::string(kLargeBytes, ' ')}, kLostAfter, std::move(tried));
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
  for (const auto& [node, ticks] : ticks_cut_) {
    if (ticks < kCutAlarmAfterTicks) continue;
    return {{"office_path_bad", fmt::format("it does not hear {}, though other nodes do", node),
             "Check the network and the firewalls between those two."}};
  }
  return {};
}

}  // namespace weir::office
