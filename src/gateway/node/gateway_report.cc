// What a gateway tells its operator of itself.
#include "gateway/node/gateway.h"

namespace weir::gateway {
namespace {

GatewayStatus::Delivery delivery_of(const RemoteDoor& door, const std::string& source) {
  const Stock* stock = door.stock(source);
  const std::optional<size_t> node = door.view().node_of(source);
  return {stock != nullptr ? stock->refusal : "the source is not enrolled",
          node ? door.line().nodes()[*node] : ""};
}

GatewayStatus::Office office_of(const RemoteDoor& door) {
  GatewayStatus::Office office{door.view().unreached_for(), "", door.line().sent_bytes()};
  if (door.view().is_reached()) return office;
  office.fault = "no node has answered yet";
  for (size_t node = door.line().nodes().size(); node-- > 0;) {
    if (!door.view().fault_of(node).ok()) office.fault = message_of(door.view().fault_of(node));
  }
  return office;
}

GatewayStatus::Chain status_of(const Chain& chain) {
  const SolverStats& solver = chain.solving().solver;
  GatewayStatus::Chain status{
      .silent_for = chain.silent_for(),
      .is_retired = chain.retired_for().has_value(),
      .newest = chain.plant().head(),
      .cache_bytes = chain.cache().sealed.bytes() + chain.cache().live.disk_bytes(),
      .solving_bytes = solver.partial_bytes + solver.unsolved_bytes};
  for (const auto& [span, entry] : chain.cache().sealed.spans()) {
    if (!entry.is_ready()) continue;
    status.cache_reach = std::max<Duration>(chain.plant().log_time() - entry.log_time, 0s);
    break;
  }
  return status;
}

Alarm refusal_alarm(std::string message) {
  return {"proof_refused", std::move(message),
          "If their key was revoked on purpose, ask the plant for a resend. Otherwise give that "
          "office the key, with `weir source add-key`."};
}

Alarm forgotten_key_alarm(const std::string& office, const std::string& source,
                          const Keyring& forgotten) {
  return {"files_not_enrolled",
          fmt::format("the office {} no longer has the key {} of {}, as after a restore", office,
                      forgotten.at(source).front().hex(), source),
          "If the plant signs with it, add it there again with `weir source add-key`. The cache "
          "keeps what comes meanwhile. If it is not to count, add the key that replaces it."};
}

}  // namespace

GatewayStatus Gateway::status() const {
  GatewayStatus status{.files = reception_.files(),
                       .received_bytes = reception_.received_bytes(),
                       .disk = engine_.disk()};
  for (const auto& [office, door] : doors_) status.offices[office] = office_of(door);
  const auto add_waiting = [&](const std::string& source, const std::string& office,
                               uint64_t bytes) {
    auto& offices = status.chains[source].offices;
    offices.try_emplace(office, delivery_of(doors_.at(office), source));
    offices[office].waiting_bytes += bytes;
  };
  for (const auto& [source, chain] : engine_.chains()) {
    if (chain.retired_for() && status_of(chain).cache_bytes == 0) continue;
    status.chains[source] = status_of(chain);
    for (const Courier& courier : chain.couriers()) {
      if (courier.stock()) add_waiting(source, courier.office().name, courier.waiting_bytes());
    }
  }
  for (const auto& [source, deferred] : reception_.deferred()) {
    if (deferred.files().bytes() > 0)
      status.chains[source].solving_bytes += deferred.files().bytes();
  }
  return status;
}

std::vector<Alarm> Gateway::own_alarms() const {
  std::vector<Alarm> alarms = engine_.alarms();
  std::ranges::move(reception_.alarms(), std::back_inserter(alarms));
  if (std::optional<Alarm> alarm = disk_judge_.alarm(environment_.transport.self())) {
    alarm->action =
        "Check that disk, and what else uses it. New data still passes, but a catch-up needs the "
        "disk.";
    alarms.push_back(*std::move(alarm));
  }
  if (more_alarms_) std::ranges::move(more_alarms_(), std::back_inserter(alarms));
  std::ranges::copy(old_queue_alarms_, std::back_inserter(alarms));
  return alarms;
}

std::vector<std::pair<std::string, Alarm>> Gateway::alarms() const {
  std::vector<std::pair<std::string, Alarm>> alarms;
  for (Alarm& alarm : own_alarms()) alarms.emplace_back("", std::move(alarm));
  for (Alarm& alarm : engine_.doubts()) alarms.emplace_back("", std::move(alarm));
  const GatewayStatus now = status();
  for (const auto& [name, office] : now.offices) {
    if (office.unreached_for < options_.silence) continue;
    alarms.emplace_back(
        name, Alarm{"office_unreachable",
                    fmt::format("no node of the office {} answers: {}", name, office.fault),
                    "Check the WAN, the office, and the gateway's token there. The cache keeps "
                    "what the office misses."});
  }
  for (const auto& [source, chain] : now.chains) {
    const Duration silent_for = chain.silent_for.value_or(environment_.runtime.now() - started_at_);
    for (const auto& [name, door] : doors_) {
      if (door.view().forgotten_keys().contains(source))
        alarms.emplace_back(source,
                            forgotten_key_alarm(name, source, door.view().forgotten_keys()));
      if (!door.view().forgotten_sources().contains(source)) continue;
      alarms.emplace_back(
          source,
          Alarm{"files_not_enrolled",
                fmt::format("the office {} no longer has {} enrolled, as after a restore", name,
                            source),
                fmt::format(
                    "Enrol it there again. The cache keeps what comes meanwhile. If that office is "
                    "not to "
                    "have it, stop this gateway and remove offices/{}/keys from its data folder.",
                    name)});
    }
    if (silent_for < options_.silence || chain.offices.empty() || chain.is_retired) continue;
    alarms.emplace_back(
        source, Alarm{"diode_silent", fmt::format("no file of {} reaches this gateway", source),
                      "Check the diode, and then the plant."});
  }
  for (const auto& [source, chain] : engine_.chains()) {
    for (const Courier& courier : chain.couriers()) {
      if (std::optional<Alarm> alarm = courier.stuck_alarm())
        alarms.emplace_back(source, *std::move(alarm));
      if (courier.refused_spans() == 0) continue;
      alarms.emplace_back(
          source, refusal_alarm(fmt::format("the office {} refuses {} spans of {}: {}",
                                            courier.office().name, courier.refused_spans(), source,
                                            message_of(courier.last_refusal()))));
    }
  }
  return alarms;
}

void Gateway::report(Metrics& metrics) const {
  reception_.report(metrics);
  engine_.report(metrics);
  const GatewayStatus now = status();
  for (const auto& [name, office] : now.offices) {
    metrics.counter("weir_gateway_sent_bytes_total", "Bytes that an office has been sent.",
                    static_cast<double>(office.sent_bytes), {{"office", name}});
    metrics.gauge("weir_gateway_unreached_seconds", "How long no node of an office has answered.",
                  to_seconds(office.unreached_for), {{"office", name}});
  }
  for (const auto& [source, chain] : now.chains) {
    metrics.gauge("weir_gateway_cache_reach_seconds", "How long the oldest span has been cached.",
                  to_seconds(chain.cache_reach), {{"source", source}});
    if (!chain.silent_for) continue;
    metrics.gauge("weir_gateway_silent_seconds", "How long no file has come.",
                  to_seconds(*chain.silent_for), {{"source", source}});
  }
  metrics.gauge("weir_gateway_disk_free_bytes", "Free space on the cache's disk.",
                static_cast<double>(now.disk.free_bytes));
}

}  // namespace weir::gateway
