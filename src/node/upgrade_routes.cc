#include "node/upgrade_routes.h"

#include <thread>

#include "base/await.h"
#include "net/parameters.h"
#include "node/early_releases.h"

namespace weir {
namespace {

namespace json = boost::json;

constexpr Duration kWatchEvery = 500ms;

json::object as_json(const Rollout& rollout) {
  json::array nodes;
  json::array not_ready;
  for (const auto& [name, release] : rollout.nodes) {
    json::object node{{"name", name}};
    if (release) {
      node.insert({{"version", release->version},
                   {"knows_formats", release->formats.known},
                   {"formats", release->formats.in_force}});
    } else {
      not_ready.emplace_back(name + " is not heard");
    }
    nodes.emplace_back(std::move(node));
  }
  for (const std::string& reason : rollout.not_ready) not_ready.emplace_back(reason);
  return {{"formats", format_levels().in_force}, {"nodes", nodes}, {"not_ready", not_ready}};
}

Result<std::string> finish(const Rollout& rollout, const std::string& actor,
                           const CommitFormats& commit) {
  uint64_t level = 0;
  for (const auto& [name, release] : rollout.nodes) {
    if (!release) return refused("{} is not heard, and may still have the earlier release", name);
    level = std::max(level, release->formats.known);
  }
  for (const auto& [name, release] : rollout.nodes) {
    if (release->formats.known < level)
      return refused("{} still runs release {}; upgrade it first", name, release->version);
  }
  if (level <= format_levels().in_force)
    return fmt::format("The site already uses formats of level {}.", level);
  WEIR_TRY(commit(actor, level));
  return fmt::format(
      "The site now uses formats of level {}. Going back takes a backup from before now, so let no "
      "later one overwrite the last.",
      level);
}

void stop_if_unknown(uint64_t level) {
  if (level <= format_levels().known) return;
  log::error(
      "this site has finished its upgrade to formats of level {}, and this release knows only {}. "
      "Install the release that the other nodes run",
      level, format_levels().known);
  std::_Exit(1);
}

void watch(Runtime& runtime, const std::function<Rollout(Rollout::Depth)>& survey) {
  const Rollout rollout = survey(Rollout::Depth::releases);
  for (const auto& [name, release] : rollout.nodes) {
    if (release) stop_if_unknown(release->formats.in_force);
  }
  const Result<uint64_t> level = level_against_early_releases(rollout);
  if (!level.ok()) {
    log::error("{}", message_of(level.status()));
    std::_Exit(1);
  }
  raise_formats_in_force(*level);
  runtime.after(kWatchEvery, [&runtime, survey] { watch(runtime, survey); });
}

}  // namespace

void mount_upgrade_routes(Host& host, const std::function<Rollout(Rollout::Depth)>& survey,
                          const CommitFormats& commit) {
  stop_if_unknown(format_levels().in_force);
  Runtime& runtime = host.environment().runtime;
  runtime.post([&runtime, survey] { watch(runtime, survey); });
  host.http().route("GET", "/status/upgrade", Role::read, [&runtime, survey](const HttpRequest&) {
    const Result<Rollout> rollout =
        ask(runtime, [survey] { return survey(Rollout::Depth::readiness); });
    return rollout.ok() ? json_response(as_json(*rollout)) : error_response(rollout.status());
  });
  host.http().route("POST", "/admin/upgrade", Role::admin,
                    taking({}, [&runtime, survey, commit](const HttpRequest& request) {
                      // A node that was killed just now must not count.
                      std::this_thread::sleep_for(Rollout::kReportAgeMax + kWatchEvery);
                      const Result<Rollout> rollout =
                          ask(runtime, [survey] { return survey(Rollout::Depth::readiness); });
                      const Result<std::string> done =
                          rollout.ok() ? finish(*rollout, request.principal, commit)
                                       : rollout.status();
                      return done.ok() ? json_response(json::object{{"done", *done}})
                                       : error_response(done.status());
                    }));
  host.add_metrics([](Metrics& metrics) {
    metrics.gauge("weir_upgrade_unfinished",
                  "1 while this release knows later formats than its site uses.",
                  format_levels().known > format_levels().in_force ? 1 : 0);
  });
}

}  // namespace weir
