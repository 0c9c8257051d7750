#include "gateway/node/service.h"

#include <malloc.h>

#include <boost/json.hpp>

#include "base/await.h"
#include "base/version.h"
#include "gateway/node/settings.h"
#include "gateway/reception/udp_listeners.h"
#include "gateway/wan/http_line.h"
#include "net/upgrade.h"
#include "node/disk_probe.h"
#include "node/host.h"

namespace weir::gateway {
namespace {

namespace json = boost::json;

json::value text_or_null(const std::string& text) {
  return text.empty() ? json::value() : json::value(text);
}

json::object chain_json(const std::string& source, const GatewayStatus::Chain& chain) {
  json::array offices;
  for (const auto& [name, delivery] : chain.offices) {
    offices.push_back({{"name", name},
                       {"node", text_or_null(delivery.node)},
                       {"refusal", text_or_null(delivery.refusal)},
                       {"waiting_bytes", delivery.waiting_bytes}});
  }
  return {{"source", source},
          {"silent_s", chain.silent_for ? json::value(to_seconds(*chain.silent_for)) : nullptr},
          {"newest", chain.newest.value},
          {"cache_bytes", chain.cache_bytes},
          {"cache_reach_s", to_seconds(chain.cache_reach)},
          {"solving_bytes", chain.solving_bytes},
          {"offices", std::move(offices)}};
}

json::object status_json(const NodeName& self, const Gateway& gateway) {
  const GatewayStatus status = gateway.status();
  json::array chains;
  for (const auto& [source, chain] : status.chains) chains.push_back(chain_json(source, chain));
  json::array offices;
  for (const auto& [name, office] : status.offices) {
    offices.push_back({{"name", name},
                       {"reached", office.fault.empty()},
                       {"unreached_s", to_seconds(office.unreached_for)},
                       {"fault", text_or_null(office.fault)},
                       {"sent_bytes", office.sent_bytes}});
  }
  json::array alarms;
  for (const auto& [subject, alarm] : gateway.alarms()) {
    alarms.push_back({{"code", alarm.code}, {"message", alarm.message}, {"action", alarm.action}});
  }
  return {{"gateway", self},
          {"version", version()},
          {"sources", std::move(chains)},
          {"offices", std::move(offices)},
          {"files", json::value_from(status.files)},
          {"disk_free_bytes", status.disk.free_bytes},
          {"alarms", std::move(alarms)}};
}

json::object stats_json(const Gateway& gateway) {
  const GatewayStatus status = gateway.status();
  uint64_t files_in = 0;
  for (const auto& [outcome, files] : status.files) files_in += files;
  uint64_t bytes_out = 0;
  for (const auto& [name, office] : status.offices) bytes_out += office.sent_bytes;
  return {{"files_in", files_in}, {"bytes_in", status.received_bytes}, {"bytes_out", bytes_out}};
}

void mount_json(Host& host, const std::string& path, std::function<json::object()> make) {
  host.http().route("GET", path, Role::read, [&host, make = std::move(make)](const HttpRequest&) {
    const Result<json::object> body = ask(host.environment().runtime, make);
    return body.ok() ? json_response(*body) : error_response(body.status());
  });
}

// Each file of a full gigabit has 9 MB. Faulting those in anew would cost as much as decrypting
// them.
void keep_large_buffers() {
  mallopt(M_MMAP_THRESHOLD, 16 << 20);
  mallopt(M_TRIM_THRESHOLD, 64 << 20);
}

}  // namespace

Status run_gateway(Settings settings) {
  set_peer_protocol(kOfficeProtocol);
  WEIR_ASSIGN(const std::unique_ptr<Host> host, Host::create(std::move(settings)));
  keep_large_buffers();
  WEIR_ASSIGN(const GatewaySettings read,
              read_gateway_settings(host->settings(), host->data_folder()));
  Runtime& runtime = host->environment().runtime;
  std::deque<HttpLine> owned;
  std::map<std::string, Line*> lines;
  for (const auto& [name, office] : read.offices) {
    lines[name] = &owned.emplace_back(runtime, name, office.urls, office.credentials);
  }
  Gateway gateway(host->environment(), read.options, lines);
  // Outside a catch-up, a gateway syncs only once for each sealed span.
  runtime.post([&] { start_sync_probe(runtime, host->data_folder()); });

  mount_uploads(host->http(), runtime, std::bind_front(&Gateway::take, &gateway));
  WEIR_ASSIGN(const auto udp,
              UdpListeners::open(*host, kGatewayUdp, std::bind_front(&Gateway::take, &gateway)));
  gateway.report_too([&udp] { return udp.alarms(); });
  mount_json(*host, "/status", [&] { return status_json(host->name(), gateway); });
  mount_json(*host, "/stats", [&] { return stats_json(gateway); });
  host->add_metrics([&](Metrics& metrics) { gateway.report(metrics); });
  host->add_alarms([&] { return gateway.alarms(); });
  return host->run();
}

}  // namespace weir::gateway
