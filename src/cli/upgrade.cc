#include "cli/upgrade.h"

#include <thread>

#include "base/printable.h"
#include "cli/command.h"
#include "node/rollout.h"

namespace weir {
namespace {

constexpr Duration kAskEvery = 200ms;

// More than stopping one node, which takes an office that would survive that loss.
struct Step {
  std::string zone;
  bool erases_a_disk = false;
};

Result<std::vector<std::string>> reasons_to_wait(const Target& target, const Step& step) {
  WEIR_ASSIGN(std::vector<std::string> reasons, reasons_to_stop_no_node(target));
  if ((step.zone.empty() && !step.erases_a_disk) || !reasons.empty()) return reasons;
  WEIR_ASSIGN(boost::json::object status, target.fetch_json({.path = "/status", .timeout = 10s}));
  if (!status.contains("losses")) return invalid("--zone and --disk are for an office");
  for (const boost::json::value& loss : status.at("losses").as_array()) {
    if (step.erases_a_disk ? !loss.at("disk").as_bool()
                           : loss.at("zone") != boost::json::value(step.zone))
      continue;
    if (!loss.at("survived").as_bool()) reasons.push_back(printable(loss.at("harm").as_string()));
    return reasons;
  }
  return not_found("no node is in zone '{}'", printable(step.zone));
}

// The node that is asked may not yet have noticed that another was stopped, so it must go on
// saying yes for a while.
Status wait_until_ready(const Target& target, const Step& step, Duration limit) {
  const Duration began = monotonic_now();
  std::string told;
  for (Duration unready_at = began;
       monotonic_now() - unready_at < Rollout::kReportAgeMax + 2 * kAskEvery;
       std::this_thread::sleep_for(kAskEvery)) {
    const Result<std::vector<std::string>> reasons = reasons_to_wait(target, step);
    if (reasons.ok() && reasons->empty()) continue;
    if (!reasons.ok() && !absl::IsUnavailable(reasons.status())) return reasons.status();
    unready_at = monotonic_now();
    const std::string reason = reasons.ok() ? reasons->front() : message_of(reasons.status());
    if (unready_at - began >= limit) return refused("stop no node yet: {}", reason);
    if (std::exchange(told, reason) != reason) fmt::print(stderr, "Waiting: {}\n", reason);
  }
  fmt::print("It is safe to stop {}{}.\n",
             step.zone.empty() ? "one node" : "all nodes of zone " + step.zone,
             step.erases_a_disk ? ", and to erase its disk" : "");
  return ok();
}

const Command kWait(
    "upgrade wait", "Wait until it is safe to stop the next node", [](Arguments& arguments) {
      auto timeout =
          arguments.option<std::string>("--timeout", "Give up after this long; 30m unless given");
      auto zone = arguments.option<std::string>(
          "--zone", "Wait until all office nodes of this zone may stop");
      auto disk = arguments.flag("--disk", "Wait until one office node's disk may be erased");
      auto target = arguments.target();
      return [=]() -> Status {
        const Result<Duration> limit = parse_setting<Duration>(timeout->empty() ? "30m" : *timeout);
        WEIR_TRY(at("--timeout", limit.status()));
        if (*disk && !zone->empty()) return invalid("erase one disk at a time, and not a zone's");
        return wait_until_ready(*target, {*zone, *disk}, *limit);
      };
    });

const Command kFinish("upgrade finish",
                      "Switch the new release's formats on; after that there is no way back",
                      [](Arguments& arguments) {
                        auto target = arguments.target();
                        return [=]() -> Status {
                          WEIR_ASSIGN(const boost::json::object outcome,
                                      target->fetch_json({"POST", "/admin/upgrade"}));
                          fmt::print("{}\n", printable(outcome.at("done").as_string()));
                          return ok();
                        };
                      });

}  // namespace

Result<std::vector<std::string>> reasons_to_stop_no_node(const Target& target) {
  WEIR_ASSIGN(const boost::json::object rollout,
              target.fetch_json({.path = "/status/upgrade", .timeout = 10s}));
  if (rollout.at("nodes").as_array().size() < 3)
    return refused("a site of under three nodes stops with any one of them");
  std::vector<std::string> reasons;
  for (const boost::json::value& reason : rollout.at("not_ready").as_array())
    reasons.push_back(printable(reason.as_string()));
  return reasons;
}

}  // namespace weir
