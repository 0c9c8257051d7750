// How a Plant describes itself: to its peers, to the office and to monitoring.
#include "base/printable.h"
#include "base/version.h"
#include "plant/plant.h"
#include "plant/possible_loss.h"
#include "store/upkeep/retention_control.h"

namespace weir {
namespace {

constexpr Duration kDownAfter = 5s;
constexpr Duration kRefusalAlarmFor = 1min;
constexpr Duration kPathAlarmAfter = 10s;

// A peer is silent here, and the other one hears it.
std::optional<Alarm> path_alarm(const NodeName& self, const PeerReports& reports) {
  for (const NodeName& third : reports.peers()) {
    const NodeReport* report = reports.current(third);
    if (report == nullptr || !report->sightings) continue;
    for (const auto& [peer, urls] : *report->sightings) {
      if (urls.empty() || std::ranges::count(reports.peers(), peer) == 0 ||
          reports.silence(peer) < kPathAlarmAfter)
        continue;
      return Alarm{"plant_path_bad",
                   fmt::format("{} does not hear {}, though {} does", self, peer, third),
                   "Check the network and the firewalls between those two."};
    }
  }
  return std::nullopt;
}

}  // namespace

std::vector<NodeName> Plant::nodes_down() const {
  std::vector<NodeName> down = replica_->reports().peers();
  std::erase_if(
      down, [&](const NodeName& peer) { return replica_->reports().silence(peer) < kDownAfter; });
  return down;
}

std::vector<Alarm> Plant::own_alarms() const {
  std::vector<Alarm> alarms = replica_->alarms();
  const auto waits = std::ranges::find(alarms, "log_gate_waiting", &Alarm::code);
  for (const NodeName& peer : replica_->log().status().waiting_for) {
    const NodeReport* report = replica_->reports().fresh(peer);
    if (waits == alarms.end() || report == nullptr || report->url == url_of(peer)) continue;
    waits->action = fmt::format(
        "It is looked for at {1}, and runs at {2}. If that is its present "
        "machine, run `weir replace {0} {2}` here.",
        peer, url_of(peer), report->url);
  }
  if (std::optional<Alarm> alarm = path_alarm(environment_.transport.self(), replica_->reports()))
    alarms.push_back(*std::move(alarm));
  if (std::optional<Alarm> alarm = interims_.alarm()) alarms.push_back(*std::move(alarm));
  if (std::optional<Alarm> alarm = possible_loss_alarm(
          replica_->registers(), std::max(log_time(), replica_->store().applied().log_time),
          options_.sender.budget.outage)) {
    alarms.push_back(*std::move(alarm));
  }
  if (std::optional<Alarm> alarm = evictor_.alarm()) alarms.push_back(*std::move(alarm));
  if (std::optional<Alarm> alarm = disk_judge_.alarm(environment_.transport.self()))
    alarms.push_back(*std::move(alarm));
  if (const uint64_t series = catalog_.size() - excused_series();
      series >= options_.series_max / 10 * 9) {
    alarms.push_back({"series_limit",
                      fmt::format("the plant has {} series; new ones are refused at {}", series,
                                  options_.series_max),
                      "Look for a collector that puts a changing value in a tag, or raise "
                      "plant.series_max."});
  }
  if (catalog_.name_bytes() >= options_.name_bytes_max / 5 * 3) {
    // Or it might name the wrong measurement.
    while (!names_.count_some()) {
    }
    const NameCensus::Largest largest = names_.largest();
    alarms.push_back(
        {"names_limit",
         fmt::format(
             "names take {}% of their {} MiB, and those of '{:.80}' take {}%; its new series "
             "are refused at 80% in all, and any other at 100%",
             largest.of_bytes * 100 / options_.name_bytes_max, options_.name_bytes_max >> 20,
             printable(largest.measurement), largest.name_bytes * 100 / options_.name_bytes_max),
         "Look for a collector that puts a changing text in a tag, then raise plant.names_mb."});
  }
  const bool has_refused = environment_.runtime.now() - refused_at_ < kRefusalAlarmFor;
  if (!disk_room_.fits_write(has_refused ? refused_bytes_ : 0) &&
      std::ranges::count(alarms, "disk_filling", &Alarm::code) == 0) {
    alarms.push_back(
        {"disk_filling", "the data disk has no room for further writes", "Add disk space."});
  }
  if (writer_held_ && environment_.runtime.now() - writer_held_->second < kRefusalAlarmFor) {
    std::erase_if(alarms, [](const Alarm& alarm) { return alarm.code == "disk_filling"; });
    alarms.push_back({"disk_filling",
                      fmt::format("writes of the token '{}' get 503, to keep room for the others",
                                  writer_held_->first),
                      "Look at what that token sends, or add disk space."});
  }
  if (back_fill_held_at_ && environment_.runtime.now() - *back_fill_held_at_ < kRefusalAlarmFor) {
    alarms.push_back(
        {"back_fill_held", "writes of old samples get 503, to keep room on the disks for live data",
         "Add disk space, or go on with the back-fill once the outage budget has passed."});
  }
  if (std::optional<Alarm> alarm = time_.alarm()) alarms.push_back(*std::move(alarm));
  std::ranges::move(collectors_.alarms(), std::back_inserter(alarms));
  std::ranges::copy(access_alarms_, std::back_inserter(alarms));
  return alarms;
}

std::vector<Alarm> Plant::alarms() const {
  std::vector<Alarm> alarms = own_alarms();
  for (Alarm& alarm : sender_.alarms()) alarms.push_back(std::move(alarm));
  return alarms;
}

NodeReport Plant::own_report() const {
  const NodeName& self = environment_.transport.self();
  std::vector<Alarm> alarms = own_alarms();
  // The office can learn of it only through another node.
  std::ranges::copy_if(sender_.alarms(), std::back_inserter(alarms),
                       [](const Alarm& alarm) { return alarm.code == "outbox_unwritable"; });
  return {.version = std::string(version()),
          .url = options_.peer_urls.contains(self) ? options_.peer_urls.at(self) : "",
          .sightings = replica_->reports().sightings(),
          .addresses = commands_.addresses().in_use(),
          .lineage = replica_->store().lineage(),
          .role = role(),
          .reads = replica_->log().status().saves,
          .log_time = log_time(),
          .floor = replica_->store().floor(),
          .sealed = replica_->store().sealed().position,
          .overruled_files = replica_->seal_agreement().overruled_files(),
          .retention = replica_->store().retention_control().report(),
          .registers = replica_->registers(),
          .writable_outboxes = sender_.writable_outboxes(),
          .disk = replica_->store().stats().disk,
          .capacity_bytes = disk_room_.capacity_bytes(),
          .has_room = disk_room_.fits_write(0),
          .has_room_for_back_fill = disk_room_.fits_back_fill(0),
          .refused_writes = counters_.refused_writes,
          .refused_lines = counters_.refused_lines,
          .evicted_spans = evictor_.evicted_spans(),
          .alarms = std::move(alarms),
          .certificate_end_day = options_.certificate_end_day,
          .refused_logins = refused_logins_};
}

void Plant::add_node_facts(PlantHealth& health) const {
  const PeerReports& reports = replica_->reports();
  const NodeReport own{.version = std::string(version()),
                       .disk = replica_->store().stats().disk,
                       .formats = format_levels(),
                       .certificate_end_day = options_.certificate_end_day,
                       .refused_logins = refused_logins_};
  std::map<NodeName, const NodeReport*> all{{health.node, &own}};
  for (const NodeName& peer : reports.peers()) all[peer] = reports.fresh(peer);
  if (const NodeName& name = options_.replica.log.log_node; !name.empty()) {
    all[name] = reports.of_log_node();
  }
  for (const auto& [name, report] : all) {
    PlantNodeFacts& facts = health.nodes.emplace_back(PlantNodeFacts{name});
    if (report == nullptr) continue;
    facts = {name,
             report->version,
             report->disk.free_bytes >> 20,
             report->disk.total_bytes >> 20,
             report->certificate_end_day,
             report->refused_logins};
    health.upgrade_unfinished = health.upgrade_unfinished || !is_in_force(report->formats.known);
  }
}

PlantHealth Plant::health() const {
  const DiskSpace disk = replica_->store().stats().disk;
  PlantHealth health{.node = environment_.transport.self(),
                     .node_count = static_cast<uint32_t>(options_.replica.log.voters.size()),
                     .nodes_down = nodes_down(),
                     .disk_free_bytes = disk.free_bytes,
                     .disk_total_bytes = disk.total_bytes,
                     .refused_writes = counters_.refused_writes,
                     .refused_lines = counters_.refused_lines,
                     .evicted_spans = evictor_.evicted_spans(),
                     .retention = replica_->store().retention().keep,
                     .alarms = own_alarms(),
                     .stamp_lead = time_.stamp_lead().value_or(PlantHealth::kUnknownLead)};
  for (const NodeName& peer : replica_->reports().peers()) {
    const NodeReport* report = replica_->reports().fresh(peer);
    if (report == nullptr) continue;
    health.refused_writes += report->refused_writes;
    health.refused_lines += report->refused_lines;
    health.evicted_spans = std::max(health.evicted_spans, report->evicted_spans);
    if (report->disk.total_bytes > 0 && report->disk.free_bytes < health.disk_free_bytes) {
      health.disk_free_bytes = report->disk.free_bytes;
      health.disk_total_bytes = report->disk.total_bytes;
    }
    for (const Alarm& alarm : report->alarms) {
      if (std::ranges::find(health.alarms, alarm) != health.alarms.end()) continue;
      health.alarms.push_back({alarm.code, peer + ": " + alarm.message, alarm.action});
    }
  }
  if (const NodeReport* report = replica_->reports().of_log_node()) {
    for (const Alarm& alarm : report->alarms) {
      health.alarms.push_back(
          {alarm.code, options_.replica.log.log_node + ": " + alarm.message, alarm.action});
    }
  }
  add_node_facts(health);
  return health;
}

void Plant::check_invariants() const {
  replica_->check_invariants();
  if (lead_.state() != Lead::State::sending || role() != LogRole::leader) return;
  // Only committed history leaves the plant.
  WEIR_CHECK(replica_->store().applied().position <= replica_->log().status().committed);
}

void Plant::report(Metrics& metrics) const {
  const auto count = [&](const char* name, const char* help, uint64_t value) {
    metrics.counter(name, help, static_cast<double>(value));
  };
  count("weir_plant_writes_total", "Write requests saved through this node.",
        counters_.saved_writes);
  count("weir_plant_samples_total", "Samples saved through this node.", counters_.saved_samples);
  count("weir_plant_refused_writes_total", "Write requests that got a 4xx.",
        counters_.refused_writes);
  count("weir_plant_refused_lines_total", "Lines that were refused.", counters_.refused_lines);
  count("weir_plant_deferred_writes_total", "Write requests that got a 503.",
        counters_.deferred_writes);
  count("weir_plant_paced_writes_total", "Requests of old samples that waited for the link.",
        bulk_pace_.waits());
  count("weir_plant_evicted_spans_total", "Spans dropped for space while the link needed them.",
        evictor_.evicted_spans());
  count("weir_plant_copied_spans_total", "Spans taken from a peer, checked, instead of encoded.",
        replica_->copied_spans());
  metrics.gauge("weir_plant_series", "Series that the plant knows.", catalog_.size());
  metrics.gauge("weir_plant_retired_series", "Those of them whose samples have all expired here.",
                retired_.count());
  metrics.gauge("weir_plant_nodes_down", "Peers that have been silent for 5 s.",
                static_cast<double>(nodes_down().size()));
  replica_->log().report(metrics);
  replica_->store().report(metrics);
  sender_.report(metrics);
}

}  // namespace weir
