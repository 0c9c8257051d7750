#include "office/routes.h"

#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include <mutex>

#include "base/await.h"
#include "gateway/reception/upload_route.h"
#include "net/address.h"
#include "net/parameters.h"
#include "node/sole_token.h"
#include "node/token_routes.h"
#include "node/upgrade_routes.h"
#include "office/backup.h"
#include "office/backup_watch.h"
#include "office/cold_routes.h"
#include "office/sensor_routes.h"
#include "office/status/scoped_overview.h"
#include "office/status/status_json.h"
#include "office/transfer_routes.h"
#include "store/retention_review.h"

namespace weir::office {
namespace {

constexpr Duration kCommandTimeout = 10s;
constexpr std::string_view kCommandPath = "/admin/office/";
constexpr const char* kOverridePath = "/admin/override";
constexpr const char* kBackupPath = "/admin/backup";

HttpResponse status(Runtime& runtime, const Office& office, const HttpRequest& request) {
  auto state = ask(runtime, [&office, source = request.parameter("source"),
                             with_history = request.parameter("history") == "1",
                             history_of = request.parameter("history_of")] {
    const std::set<std::string> listed = absl::StrSplit(history_of, ',');
    LagHistory::Steps history;
    for (const auto& [name, steps] : office.lag_history()) {
      const bool is_shown = source.empty() || source == name;
      if ((with_history && is_shown) || listed.contains(name)) history.emplace(name, steps);
    }
    Overview overview = office.overview(source);
    overview.losses = office.losses();
    return std::pair(std::move(overview), std::move(history));
  });
  if (!state.ok()) return error_response(state.status());
  narrow_to(request.scope, state->first);
  return json_response(status_json(state->first, state->second));
}

Result<std::string> run(Runtime& runtime, Office& office, OfficeCommand command) {
  return await<Result<std::string>>(runtime, kCommandTimeout,
                                    [&office, command = std::move(command)](auto reply) {
                                      office.run(command, std::move(reply));
                                    });
}

HttpResponse say(const Result<std::string>& done) {
  return done.ok() ? json_response(boost::json::object{{"done", *done}})
                   : error_response(done.status());
}

// The nodes send the cluster's secret to a new node, and commands send it an admin's token.
Status check_urls(const HttpRequest& request, bool has_tls) {
  for (const char* name : {"peer_url", "http"}) {
    const std::string url = request.parameter(name);
    if (url.empty()) continue;
    if (!parse_address(url).ok()) return invalid("'{}' is no http or https URL", url);
    if (has_tls && !url.starts_with("https://")) {
      return invalid("'{}' must begin with https://, since this office uses TLS", url);
    }
  }
  return ok();
}

HttpResponse command(Host& host, Office& office, const HttpRequest& request) {
  const std::string verb = request.path.substr(std::min(kCommandPath.size(), request.path.size()));
  // These have routes of their own, which do more than change the directory.
  if (verb == "token" || verb == "upgrade" || verb.starts_with("override") || verb == "retention" ||
      verb == "backed-up" || verb.starts_with("cold"))
    return say(not_found("no such route"));
  const Status safe = check_urls(request, host.config().clients.tls != nullptr);
  if (!safe.ok()) return say(safe);
  return say(run(host.environment().runtime, office,
                 {.verb = verb, .arguments = request.query, .actor = request.principal}));
}

Result<std::string> back_up(Environment environment, Office& office, BackupWatch& watch,
                            const HttpRequest& request) {
  static std::mutex writing;
  const std::unique_lock lock(writing, std::try_to_lock);
  if (!lock) return unavailable("this node is still writing an earlier backup");
  const std::string folder = request.parameter("folder");
  const std::string source = request.parameter("source");
  const std::string word = request.parameter("word");
  watch.begin(word, environment.runtime.now());
  WEIR_TRY(BackupFolder(environment.fs, folder).check_mark(word));
  WEIR_ASSIGN(ChainBackup backup,
              await<Result<ChainBackup>>(environment.runtime, kCommandTimeout,
                                         [&office, source](auto reply) {
                                           ChainBackup::prepare(office, source, std::move(reply));
                                         }));
  if (request.parameter("without_cold") == "true") backup.leave_out_cold_files();
  WEIR_ASSIGN(std::string report,
              backup.write(environment.fs, folder, word, request.parameter("prune") == "true",
                           [&] { watch.step(environment.runtime.now()); }));
  // Without a leader the backup is sound all the same, and the alarm stays until the next.
  if (const std::optional<OfficeCommand> note = backup.note())
    run(environment.runtime, office, *note).IgnoreError();
  return report;
}

HttpResponse backup_stall(const std::optional<BackupWatch::Stall>& stall) {
  if (!stall) return json_response(boost::json::object());
  return json_response(boost::json::object{{"stalled_s", to_seconds(stall->length)},
                                           {"has_begun", stall->has_begun}});
}

HttpResponse retention(Runtime& runtime, Office& office, const HttpRequest& request) {
  const std::string source = request.parameter("source");
  // A replica that is stuck would count too few rows.
  const Status current = await<Status>(runtime, kCommandTimeout, [&office, source](auto reply) {
    office.read_through_quorum(
        source, [reply = std::move(reply)](const auto& store) mutable { reply(store.status()); });
  });
  if (!current.ok()) return say(current);
  const auto find = [&office, source]() -> Result<Store*> {
    Replica* replica = office.wake_replica(source);
    if (replica != nullptr && replica->report().state == ReplicaState::open)
      return &replica->store();
    return unavailable("this node has no open copy of {}", source);
  };
  const auto audit = [&](const std::string& change) {
    return run(runtime, office, {"retention", {{"change", change}}, {}, request.principal})
        .status();
  };
  if (request.parameter("accept") == "revived-rows") {
    return say(accept_revived_rows(runtime, find, audit));
  }
  return say(review_retention(runtime, find, request.parameter("confirm") == "true", audit));
}

HttpResponse override_gate(Runtime& runtime, Office& office, const HttpRequest& request) {
  return say(await<Result<std::string>>(
      runtime, kCommandTimeout,
      [&office, source = request.parameter("source"), actor = request.principal](auto reply) {
        if (source.empty()) return reply(office.open_directory_gate(actor));
        office.run({"override-chain", {{"source", source}}, {}, actor}, std::move(reply));
      }));
}

// An override is needed just when no barrier passes. A quorum's word on the token then stands in
// for one. Short of that, a revoked admin could undo the revocation, so it takes the nodes' secret.
Status confirm_admin(Host& host, Office& office, const HttpRequest& request) {
  Runtime& runtime = host.environment().runtime;
  const bool is_override = request.path == kOverridePath;
  if (is_override && !request.body.empty()) {
    const std::string secret = request.body.substr(0, request.body.find_first_of("\r\n"));
    const bool is_right = any_token_of(host.config().cluster_secrets, "peer")(secret).has_value();
    return is_right ? ok() : refused("that is not this office's cluster secret");
  }
  return await<Status>(runtime, kCommandTimeout, [&, is_override](auto reply) {
    // The first start. No gate exists until most nodes have said that they have no directory
    // either.
    if (is_override && office.directory().version == 0) return reply(ok());
    office.confirm_tokens([&office, is_override, began = runtime.now(),
                           reply = std::move(reply)](const Status& confirmed) mutable {
      if (confirmed.ok() || !is_override) return reply(confirmed);
      if (office.copy().is_in_step_since(began)) return reply(ok());
      reply(unavailable(
          "this node hears too few others to tell whether your token has been revoked. If they are "
          "gone for good, add --cluster-secret, with the file that its cluster.secret_file names"));
    });
  });
}

// Only a node that reports, and a chain with half of its replicas, show their alarms.
bool sees(const Overview& overview, const std::string& subject, const Alarm& alarm) {
  const auto is_hidden_node = [&](const NodeView& node) {
    return node.name == subject && !node.report;
  };
  const auto is_hidden_chain = [&](const ChainView& chain) {
    const size_t heard = std::ranges::count_if(
        chain.replicas, [](const ReplicaView& replica) { return replica.state.has_value(); });
    const bool may_last = alarm.code == "plant_no_quorum" && !chain.report.plant_has_quorum;
    const bool is_unheard = may_last || (!chain.report.plant && comes_by_the_link(alarm));
    return chain.source == subject && (heard * 2 < chain.replicas.size() || is_unheard);
  };
  return std::ranges::none_of(overview.nodes, is_hidden_node) &&
         std::ranges::none_of(overview.chains, is_hidden_chain);
}

}  // namespace

void mount_office(Host& host, Office& office) {
  Runtime& runtime = host.environment().runtime;
  const auto bound = [&](auto handler) {
    return std::bind_front(handler, std::ref(runtime), std::ref(office));
  };
  host.http().confirm_admins_with(std::bind_front(confirm_admin, std::ref(host), std::ref(office)));
  host.http().learn_tokens_with([&] {
    return await<Status>(runtime, kCommandTimeout,
                         [&office](auto reply) { office.confirm_tokens(std::move(reply)); });
  });
  host.http().route("GET", "/status", Role::read_in_scope, bound(status));
  gateway::mount_uploads(host.http(), runtime, std::bind_front(&Office::take, &office));
  mount_transfers(host, office);
  host.http().route(
      "POST", std::string(kCommandPath) + "*", Role::admin,
      taking({.texts = {"source", "key", "lands_on", "reason", "accept", "keep", "order", "until",
                        "follow", "only", "node", "old", "peer_url", "http"},
              .flags = {"force"}},
             std::bind_front(command, std::ref(host), std::ref(office))));
  host.http().route("POST", kOverridePath, Role::admin,
                    taking({.texts = {"source"}}, bound(override_gate)));
  host.http().route(
      "POST", "/admin/clock", Role::admin,
      taking({.texts = {"source", "reason"}}, [&](const HttpRequest& request) {
        return say(run(runtime, office,
                       {.verb = "clock", .arguments = request.query, .actor = request.principal}));
      }));
  host.http().route(
      "POST", "/admin/retention", Role::admin,
      taking({.texts = {"source", "accept"}, .flags = {"confirm"}}, bound(retention)));
  // The status, from a node that has confirmed that it knows every source.
  host.http().route("GET", kBackupPath, Role::admin, bound(status));
  const auto watch = std::make_shared<BackupWatch>();
  host.http().route(
      "POST", kBackupPath, Role::admin,
      taking({.texts = {"source", "folder", "word"}, .flags = {"without_cold", "prune"}},
             [&, watch](const HttpRequest& request) {
               return say(back_up(host.environment(), office, *watch, request));
             }));
  host.http().route("GET", "/status/backup", Role::read, [&, watch](const HttpRequest& request) {
    return backup_stall(watch->stall(request.parameter("word"), runtime.now()));
  });
  mount_cold_route(host, office);
  mount_sensor_routes(host, office);
  mount_upgrade_routes(
      host, [&office](Rollout::Depth depth) { return office.rollout(depth); },
      [&](const std::string& actor, uint64_t level) {
        return run(runtime, office, {"upgrade", {{"level", std::to_string(level)}}, {}, actor})
            .status();
      });
  mount_token_routes(host, [&](const std::string& actor, const std::string& name,
                               const std::optional<TokenRecord>& record) {
    std::vector<std::string> admins = admins_besides(host.tokens(), name);
    admins.resize(std::min<size_t>(admins.size(), 15));  // to fit an argument
    const std::string other_admins = fmt::format("{}", fmt::join(admins, " "));
    return run(runtime, office,
               {"token", {{"name", name}, {"other_admins", other_admins}}, record, actor})
        .status();
  });

  office.watch_directory(
      [&host](const Directory& directory) { host.tokens().set_changes(directory.tokens); });
  office.watch_time(std::bind_front(&TokenTable::note_site_time, &host.tokens()));
  host.add_metrics([&office](Metrics& metrics) { office.report(metrics); });
  host.add_alarms([&office] { return office.own_alarms(); },
                  [&office](const std::string& subject, const Alarm& alarm) {
                    return sees(office.overview(subject), subject, alarm);
                  });
}

}  // namespace weir::office
