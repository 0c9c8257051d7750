#include <absl/strings/ascii.h>

#include "base/await.h"
#include "base/hash.h"
#include "base/version.h"
#include "lines/line_protocol.h"
#include "link/send/export.h"
#include "net/address.h"
#include "net/parameters.h"
#include "node/alarm_watch.h"
#include "plant/api/client_watch.h"
#include "plant/api/routes.h"

namespace weir {
namespace {

namespace json = boost::json;

constexpr const char* kOverridePath = "/admin/override";
constexpr const char* kReplacePath = "/admin/replace";
constexpr size_t kReasonBytesMax = 1000;

json::object range_json(const Range& range) {
  return {{"first", range.after.value + 1}, {"last", range.last.value}};
}

json::object link_json(const SenderStats& link) {
  json::array resending;
  for (const Range& range : link.resending) resending.emplace_back(range_json(range));
  return {{"files", link.files},
          {"bytes", link.bytes},
          {"sent", link.sent.value},
          {"sending_after", link.sending_after.value},
          {"unsent_bytes", link.unsent_bytes},
          {"stalled", link.stalled},
          {"resending", resending},
          {"resend_mbit", link.resend_mbit ? json::value(*link.resend_mbit) : json::value()},
          {"outage_s", to_seconds(link.budget.outage)},
          {"catch_up_s", to_seconds(link.budget.stated_catch_up())}};
}

json::array diodes_json(const Senders& senders) {
  json::array diodes;
  if (senders.outboxes() == 1) return diodes;
  for (const SenderStats& path : senders.stats_by_path()) diodes.emplace_back(link_json(path));
  return diodes;
}

// Those that could not help to save a write just now, such as one that is filling an empty disk.
json::array nodes_not_ready(const Plant& plant, const NodeName& self, const LogStatus& log) {
  json::array nodes;
  if (!log.saves) nodes.emplace_back(self);
  for (const NodeName& peer : plant.replica().reports().peers()) {
    const NodeReport* report = plant.replica().reports().fresh(peer);
    if (report == nullptr || !report->reads) nodes.emplace_back(peer);
  }
  return nodes;
}

json::object status_json(const Plant& plant) {
  const LogStatus log = plant.replica().log().status();
  const Store& store = plant.replica().store();
  const StoreStats stats = store.stats();
  const PlantHealth health = plant.health();
  return {{"node", health.node},
          {"source", store.source()},
          {"version", version()},
          {"role", name_of(log.role)},
          {"leader", log.leader},
          {"term", log.term},
          {"catching_up", log.catching_up},
          {"waiting_for", json::array(log.waiting_for.begin(), log.waiting_for.end())},
          {"nodes_down", json::array(health.nodes_down.begin(), health.nodes_down.end())},
          {"nodes_not_ready", nodes_not_ready(plant, health.node, log)},
          {"log_node_counts", log.is_wide},
          {"log_first", log.first.value},
          {"committed", log.committed.value},
          {"applied", store.applied().position.value},
          {"sealed", store.sealed().position.value},
          {"kept_after", store.floor().position.value},
          {"series", store.series_count()},
          {"rows", stats.row_count},
          {"stored_bytes", stats.file_bytes + stats.live_bytes},
          {"disk_free_bytes", stats.disk.free_bytes},
          {"refused_writes", health.refused_writes},
          {"refused_lines", health.refused_lines},
          {"link", link_json(plant.sender().stats())},
          {"diodes", diodes_json(plant.sender())},
          {"alarms", alarms_json(plant.alarms())}};
}

template <class T>
HttpResponse respond(const Result<T>& body) {
  return body.ok() ? json_response(*body) : error_response(body.status());
}

HttpResponse respond(const Status& outcome) {
  return outcome.ok() ? json_response(json::object()) : error_response(outcome);
}

class Admin {
 public:
  Admin(Host& host, Plant& plant)
      : host_(host), runtime_(host.environment().runtime), plant_(plant) {}

  HttpResponse status(const HttpRequest& /*request*/) {
    return respond(ask(runtime_, [&plant = plant_] { return status_json(plant); }));
  }

  // Every request needs a quorum in any case, except two that may be for want of one. The plant
  // asks a peer about the tokens of those.
  Status confirm(const HttpRequest& request) {
    if (request.path == kOverridePath || request.path == kReplacePath) return ok();
    return at("this node cannot tell whether your token has been revoked",
              await<Status>(runtime_, kOutcomeTimeout, [&plant = plant_](auto reply) {
                plant.refresh_registers(std::move(reply));
              }));
  }

  HttpResponse resend(const HttpRequest& request) {
    const Result<std::string> leader = leader_url(host_, plant_);
    if (!leader.ok()) return error_response(leader.status());
    const Result<HttpResponse> answer =
        HttpClient(host_.peer_credentials())
            .call({.method = "POST",
                   .url = fmt::format("{}/plant/resend?code={}&mbit={}&actor={}", *leader,
                                      url_escape(request.parameter("code")),
                                      url_escape(request.parameter("mbit")),
                                      url_escape(request.principal)),
                   .timeout = 2 * kOutcomeTimeout});
    if (!answer.ok()) return error_response(answer.status());
    return {.status = answer->status, .content_type = "application/json", .body = answer->body};
  }

  HttpResponse resend_as_leader(const HttpRequest& request) {
    std::optional<double> mbit;
    if (const std::string text = request.parameter("mbit"); !text.empty()) {
      const Result<double> given = parse_setting<double>(text);
      if (!given.ok()) return error_response(at("mbit", given.status()));
      mbit = *given;
    }
    const auto range = await<Result<Range>>(
        runtime_, kOutcomeTimeout,
        [&plant = plant_, actor = request.parameter("actor"), code = request.parameter("code"),
         mbit](auto reply) { plant.resend(actor, code, mbit, std::move(reply)); });
    if (absl::IsFailedPrecondition(range.status())) {
      return error_response(unavailable("{}", message_of(range.status())));
    }
    return range.ok() ? json_response(range_json(*range)) : error_response(range.status());
  }

  HttpResponse export_range(const HttpRequest& request) {
    const std::string code = request.parameter("code");
    const auto prepared =
        await<Result<Export>>(runtime_, kOutcomeTimeout, [&plant = plant_, code](auto reply) {
          const PlantStore& store = plant.replica().store();
          reply(
              Export::prepare(store, plant.options().sender.keys, code, store.stranded().spans()));
        });
    if (!prepared.ok()) return error_response(prepared.status());
    const Status audited =
        save_act(runtime_, plant_, {request.principal, "export", "code " + code}, request);
    if (!audited.ok()) return error_response(audited);
    return {.content_type = "application/octet-stream",
            .stream = [this, files = *prepared](const BodySink& sink) {
              return files.write(sink, [this](Range range) {
                runtime_.post([&plant = plant_, range] {
                  plant.replica().store().suspect(range);
                  plant.replica().store().stranded().pass_over(range);
                });
              });
            }};
  }

  HttpResponse accept_clock(const HttpRequest& request) {
    const std::string source = request.parameter("source");
    const std::string reason = request.parameter("reason");
    if (source != plant_.options().replica.source) {
      return error_response(not_found("this plant is {}", plant_.options().replica.source));
    }
    if (reason.empty() || reason.size() > kReasonBytesMax || !is_utf8(reason)) {
      return error_response(invalid("give a reason of up to {} bytes of UTF-8", kReasonBytesMax));
    }
    const auto act =
        await<Result<Act>>(runtime_, kOutcomeTimeout,
                           [&plant = plant_, actor = request.principal, reason](auto reply) {
                             reply(plant.time().acceptance(actor, reason));
                           });
    const Status saved = act.ok() ? save_act(runtime_, plant_, *act, request) : act.status();
    return saved.ok() ? json_response(json::object{{"done", act->detail}}) : error_response(saved);
  }

  HttpResponse override_gate(const HttpRequest& request) {
    const auto done = await<Result<bool>>(
        runtime_, kOutcomeTimeout, [&plant = plant_, actor = request.principal](auto reply) {
          const Result<bool> done = plant.commands().override_gate(actor);
          plant.commands().when_noted([reply = std::move(reply), done]() mutable { reply(done); });
        });
    if (!done.ok()) return error_response(done.status());
    return json_response(*done ? json::object() : json::object{{"awaits_peer", true}});
  }

  HttpResponse replace(const HttpRequest& request) {
    const std::string url = request.parameter("url");
    const std::string scheme = host_.config().peer_port.tls ? "https://" : "http://";
    if (!url.starts_with(scheme) || !is_utf8(url) || !parse_address(url).ok()) {
      return error_response(invalid("the new node's peer URL must be {}HOST:PORT", scheme));
    }
    return respond(await<Status>(
        runtime_, kOutcomeTimeout,
        [&plant = plant_, actor = request.principal, node = request.parameter("node"),
         url](auto reply) { plant.commands().replace(actor, node, url, std::move(reply)); }));
  }

 private:
  Host& host_;
  Runtime& runtime_;
  Plant& plant_;
};

}  // namespace

Status save_act(Runtime& runtime, Plant& plant, const Act& act, Asker asker) {
  return await<Status>(runtime, kOutcomeTimeout,
                       [&plant, entry = encode_entry(act), asker = std::move(asker)](auto reply) {
                         plant.write(entry, std::move(reply), asker);
                       });
}

Status save_act(Runtime& runtime, Plant& plant, const Act& act, const HttpRequest& request) {
  const ClientWatch client(request);
  WEIR_TRY(request.check_still_wanted());
  WEIR_ASSIGN(Asker asker, client.asker());
  if (asker.ticket_end) asker.asked_at = runtime.now();
  const std::string id = request.header(absl::AsciiStrToLower(kRequestHeader));
  if (!id.empty()) asker.once = checksum(id) | 1;
  return save_act(runtime, plant, act, std::move(asker));
}

Result<std::string> leader_url(Host& host, Plant& plant) {
  return await<Result<std::string>>(host.environment().runtime, kOutcomeTimeout,
                                    [&plant](auto reply) {
                                      const NodeName leader = plant.replica().log().status().leader;
                                      if (leader.empty())
                                        return reply(unavailable("the plant has no leader"));
                                      reply(plant.url_of(leader));
                                    });
}

void mount_admin_routes(Host& host, Plant& plant) {
  const auto admin = std::make_shared<Admin>(host, plant);
  HttpServer& http = host.http();
  http.confirm_admins_with(std::bind_front(&Admin::confirm, admin));
  http.route("GET", "/status", Role::read, std::bind_front(&Admin::status, admin));
  http.route("POST", "/resend", Role::admin,
             taking({.texts = {"code", "mbit"}}, std::bind_front(&Admin::resend, admin)));
  http.route("GET", "/export", Role::admin, std::bind_front(&Admin::export_range, admin));
  http.route("POST", "/admin/clock", Role::admin,
             taking({.texts = {"source", "reason"}}, std::bind_front(&Admin::accept_clock, admin)));
  http.route("POST", kOverridePath, Role::admin,
             taking({.texts = {"source"}}, std::bind_front(&Admin::override_gate, admin)));
  http.route("POST", kReplacePath, Role::admin,
             taking({.texts = {"node", "url"}}, std::bind_front(&Admin::replace, admin)));
  host.peer_http().route("POST", "/plant/resend", Role::admin,
                         std::bind_front(&Admin::resend_as_leader, admin));

  host.add_metrics([&plant](Metrics& metrics) { plant.report(metrics); });
  host.add_alarms([&plant] {
    std::vector<std::pair<std::string, Alarm>> alarms;
    for (Alarm& alarm : plant.alarms()) alarms.emplace_back("", std::move(alarm));
    return alarms;
  });
}

}  // namespace weir
