#include "office/status/status_json.h"

#include <boost/locale/encoding_utf.hpp>
#include <cmath>

#include "base/version.h"
#include "node/alarm_watch.h"

namespace weir::office {
namespace {

using boost::json::array;
using boost::json::object;
using boost::json::value;

value seconds(std::optional<Duration> length) {
  return length ? value(std::round(to_seconds(*length) * 1000) / 1000) : value();
}

value wall(std::optional<int64_t> wall_ns) {
  return wall_ns.value_or(0) != 0 ? value(format_wall(*wall_ns)) : value();
}

value text_or_null(const std::string& text) { return text.empty() ? value() : value(text); }

double mbit(double bytes_per_second) { return bytes_per_second * 8 / 1e6; }

template <class Items, class Convert>
array each(const Items& items, Convert convert) {
  array values;
  for (const auto& item : items) values.emplace_back(convert(item));
  return values;
}

object chain_alarm_json(const ChainAlarm& alarm) {
  object json = alarm_json(alarm.alarm);
  if (!alarm.resend_code.empty()) {
    json["resend_code"] = alarm.resend_code;
    json["resend_until"] = wall(alarm.resend_until_ns);
  }
  return json;
}

object gap_json(const GapReport& gap) {
  return {{"first", gap.first.value},
          {"last", gap.last.value},
          {"from", wall(gap.from_ns)},
          {"to", wall(gap.to_ns)},
          {"being_sent", gap.being_sent}};
}

// Nothing tells a dead diode from a dead plant.
value at_fault_json(const ChainReport& report) {
  if (report.at_fault == Leg::none) return {};
  const bool is_silent = std::ranges::any_of(
      report.alarms, [](const ChainAlarm& one) { return one.alarm.code == "silent"; });
  return value(report.at_fault == Leg::diode && is_silent ? "plant_or_diode"
                                                          : name_of(report.at_fault));
}

value catch_up_json(const std::optional<CatchUp>& catch_up, Leg at_fault) {
  if (!catch_up) return {};
  return object{{"missing_s", seconds(catch_up->missing)},
                {"progress", catch_up->progress},
                {"left_s", seconds(catch_up->left)},
                {"limited_by", !catch_up->office_is_slower ? "link"
                               : at_fault == Leg::wan      ? "wan"
                                                           : "office"}};
}

object link_json(const ChainReport& report) {
  const LinkReport& link = report.link;
  const auto capacity = static_cast<double>(report.budget.value_or(KeptBudget{}).link_bytes_per_s);
  return {{"files", link.files},
          {"files_lost", link.files_lost},
          {"files_rebuilt", link.files_rebuilt},
          {"loss", link.loss},
          {"files_per_s", link.files_per_second},
          {"mbit", mbit(link.bytes_per_second)},
          {"share", capacity > 0 ? value(link.bytes_per_second / capacity) : value()}};
}

object diode_json(const DiodeReport& diode) {
  return {{"state", diode.silent ? "silent" : "live"},
          {"lag_s", seconds(diode.lag)},
          {"files", diode.link.files},
          {"files_lost", diode.link.files_lost},
          {"loss", diode.link.loss},
          {"mbit", mbit(diode.link.bytes_per_second)},
          {"catch_up_s", seconds(diode.catch_up)}};
}

object step_json(const CatchUpStep& step) {
  return {{"outage_s", seconds(step.outage)}, {"catch_up_s", seconds(step.catch_up)}};
}

value budget_json(const std::optional<KeptBudget>& budget) {
  if (!budget) return {};
  return object{{"loss", budget->loss},
                {"burst", budget->burst},
                {"outage_s", seconds(budget->outage)},
                {"catch_up_s", seconds(budget->stated_catch_up())},
                {"catch_up_wanted_s",
                 seconds(budget->fastest ? budget->stated_catch_up() : budget->catch_up_wanted)},
                {"catch_ups", each(budget->steps, step_json)},
                {"pick_up_s", seconds(budget->pick_up)},
                {"mbit", mbit(static_cast<double>(budget->link_bytes_per_s))}};
}

object plant_node_json(const PlantNodeFacts& node) {
  const bool has_disk = node.disk_total_mib > 0;
  return {{"name", node.name},
          {"version", text_or_null(node.version)},
          {"disk_free_bytes", has_disk ? value(node.disk_free_mib << 20) : value()},
          {"disk_total_bytes", has_disk ? value(node.disk_total_mib << 20) : value()},
          {"certificate_ends", wall(node.certificate_end_ns())},
          {"refused_logins", node.refused_logins}};
}

value plant_json(const ChainReport& report) {
  if (!report.plant) return {};
  const PlantHealth& plant = *report.plant;
  return object{{"version", plant.version},
                {"sender", plant.node},
                {"nodes", plant.node_count},
                {"nodes_down", each(plant.nodes_down, text_or_null)},
                {"node_details", each(plant.nodes, plant_node_json)},
                {"upgrade_unfinished", plant.upgrade_unfinished},
                {"quorum", report.plant_has_quorum},
                {"disk_free_bytes", plant.disk_free_bytes},
                {"disk_total_bytes", plant.disk_total_bytes},
                {"refused_writes", plant.refused_writes},
                {"refused_lines", plant.refused_lines},
                {"unsent_bytes", plant.unsent_bytes},
                {"retention_s", plant.retention > 0s ? seconds(plant.retention) : value()}};
}

object break_json(const BreakRecord& record) {
  return {{"time", wall(record.facts.wall_ns)},
          {"actor", record.facts.actor},
          // Releases up to 0.4.0 stored any bytes.
          {"reason", boost::locale::conv::utf_to_utf<char>(record.facts.reason)},
          {"ended_at", record.ended_at.value}};
}

value copy_json(const std::optional<CopyProgress>& copy) {
  if (!copy) return {};
  return object{{"copied_bytes", copy->copied_bytes},
                {"total_bytes", copy->total_bytes},
                {"left_s", seconds(copy->left)}};
}

object replica_json(const ReplicaView& replica) {
  return {{"node", replica.node},
          {"state", replica.state ? name_of(*replica.state) : "down"},
          {"applied", replica.state ? value(replica.position.value) : value()},
          {"copies_later", replica.copies_later},
          {"copy", copy_json(replica.copy)}};
}

object gateway_json(const GatewayReport& gateway) {
  return {{"name", gateway.name},
          {"silent_s", seconds(gateway.silent_for)},
          {"diode_silent_s", seconds(gateway.diode_silent_for)},
          {"waiting_bytes", gateway.waiting_bytes}};
}

object history_json(const std::deque<LagHistory::Step>& steps) {
  return {{"step_s", seconds(LagHistory::kStep)},
          {"lag_s", each(steps, [](const auto& step) { return seconds(step.lag); })},
          {"state", each(steps, [](const auto& step) { return value(name_of(step.state)); })}};
}

object chain_json(const ChainView& chain) {
  const ChainReport& report = chain.report;
  array urls;
  for (const ReplicaView& replica : chain.replicas) {
    if (!replica.joining) urls.emplace_back(replica.http);
  }
  return {
      {"source", chain.source},
      {"state", name_of(report.state)},
      {"lag_s", seconds(report.lag)},
      {"lag_basis", report.lag ? value(name_of(report.lag_basis)) : value()},
      {"lag_unknown", report.lag ? value() : text_or_null(report.lag_unknown)},
      {"clock_offset_s", seconds(report.clock_offset)},
      {"silent_s", seconds(report.silent_for)},
      {"applied", chain.applied.value},
      {"newest", std::max(report.newest, chain.applied).value},
      {"complete_through", wall(report.complete_through_ns)},
      {"gaps", each(report.gaps,
                    [](const GapReport& gap) { return array{gap.first.value, gap.last.value}; })},
      {"gap_details", each(report.gaps, gap_json)},
      {"catch_up", catch_up_json(report.catch_up, report.at_fault)},
      {"alarms", each(report.alarms, chain_alarm_json)},
      {"at_fault", at_fault_json(report)},
      {"link", link_json(report)},
      {"gateways", each(report.gateways, gateway_json)},
      {"diodes", each(report.diodes, diode_json)},
      {"budget", budget_json(report.budget)},
      {"plant", plant_json(report)},
      {"lineage", chain.lineage != 0 ? value(fmt::format("{:016x}", chain.lineage)) : value()},
      {"breaks", each(chain.breaks, break_json)},
      {"keys", each(chain.keys, text_or_null)},
      {"replicas", std::move(urls)},
      {"replica_details", each(chain.replicas, replica_json)},
      {"placement_version", chain.placement_version},
      {"cold_bytes", chain.cold_bytes},
      {"stored_bytes", chain.stored_bytes}};
}

object node_json(const NodeView& node) {
  const NodeHealth report = node.report.value_or(NodeHealth{});
  const auto if_up = [&](uint64_t number) { return node.report ? value(number) : value(); };
  object files;
  for (const auto& [outcome, count] : report.files) files[outcome] = count;
  return {{"name", node.name},
          {"http", node.http},
          {"up", node.report.has_value()},
          {"awaited", node.is_awaited},
          {"state", node.state},
          {"zone", text_or_null(node.zone)},
          {"version", text_or_null(report.version)},
          {"chains", node.chains},
          {"disk_free_bytes", if_up(report.disk.free_bytes)},
          {"disk_total_bytes", if_up(report.disk.total_bytes)},
          {"disk_days_left", report.disk_days_left ? value(*report.disk_days_left) : value()},
          {"landing_files", if_up(report.landing_files)},
          {"files", std::move(files)},
          {"alarms", alarms_json(report.alarms)}};
}

object possible_loss_json(const PossibleLoss& loss) {
  return {{"zone", text_or_null(loss.zone)}, {"nodes", loss.nodes},
          {"disk", loss.is_of_a_disk},       {"power_cut", loss.is_in_a_power_cut},
          {"survived", loss.harm.empty()},   {"harm", text_or_null(loss.harm)}};
}

}  // namespace

value status_json(const Overview& overview, const LagHistory::Steps& history) {
  array chains = each(overview.chains, [&](const ChainView& chain) {
    object json = chain_json(chain);
    if (const auto steps = history.find(chain.source); steps != history.end()) {
      json["history"] = history_json(steps->second);
    }
    return json;
  });
  return object{
      {"node", overview.node},
      {"version", version()},
      {"time", wall(overview.wall_ns)},
      {"alarms", alarms_json(overview.alarms)},
      {"directory", object{{"version", overview.directory_version},
                           {"leader", text_or_null(overview.leader)},
                           {"keepers", array(overview.keepers.begin(), overview.keepers.end())}}},
      {"nodes", each(overview.nodes, node_json)},
      {"losses", each(overview.losses, possible_loss_json)},
      {"chains", std::move(chains)}};
}

}  // namespace weir::office
