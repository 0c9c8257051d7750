#include <algorithm>

#include "office/status/overview.h"

namespace weir::office {
namespace {

void report_plant_node(const std::string& source, const PlantNodeFacts& node, Metrics& metrics) {
  if (node.version.empty()) return;
  const Metrics::Labels labels{{"source", source}, {"node", node.name}};
  metrics.gauge("weir_site_node_info", "1, with the release of a plant's node.", 1,
                {{"source", source}, {"node", node.name}, {"version", node.version}});
  metrics.counter("weir_site_node_refused_logins_total", "Since that node started.",
                  static_cast<double>(node.refused_logins), labels);
  if (node.disk_total_mib > 0) {
    metrics.gauge("weir_site_node_disk_free_bytes", "Of its data disk.",
                  static_cast<double>(node.disk_free_mib << 20), labels);
  }
  if (const std::optional<int64_t> end_ns = node.certificate_end_ns()) {
    metrics.gauge("weir_site_node_certificate_end_seconds",
                  "The day of its first certificate's end.", to_seconds(Duration(*end_ns)), labels);
  }
}

void report_chain(const ChainView& chain, Metrics& metrics) {
  const Metrics::Labels labels{{"source", chain.source}};
  const ChainReport& report = chain.report;
  const auto gauge = [&](const char* name, const char* help, auto value) {
    metrics.gauge(name, help, static_cast<double>(value), labels);
  };
  for (const ChainState state : {ChainState::live, ChainState::repairing, ChainState::silent,
                                 ChainState::halted, ChainState::forked, ChainState::retired}) {
    metrics.gauge("weir_chain_state", "1 for the state that the chain is in.",
                  state == report.state ? 1 : 0,
                  {{"source", chain.source}, {"state", std::string(name_of(state))}});
  }
  if (report.lag) {
    gauge("weir_chain_lag_seconds", "How far behind; absent if unknown.", to_seconds(*report.lag));
    gauge("weir_chain_lag_unconfirmed", "1 if the wall clocks do not confirm it: it may be more.",
          report.lag_basis == LagBasis::least_delay);
  }
  if (report.clock_offset) {
    gauge("weir_chain_clock_offset_seconds", "The office's wall clock less the plant's.",
          to_seconds(*report.clock_offset));
  }
  gauge("weir_chain_applied", "The position that queries see.", chain.applied.value);
  gauge("weir_chain_newest", "The highest position announced.", report.newest.value);
  gauge("weir_chain_gaps", "Gaps, up to 32.", report.gaps.size());
  gauge("weir_chain_missing_seconds", "Plant time in gaps.",
        to_seconds(report.catch_up.value_or(CatchUp{}).missing));
  if (const CatchUp catch_up = report.catch_up.value_or(CatchUp{.left = 0s}); catch_up.left) {
    gauge("weir_chain_catch_up_left_seconds", "Until it is current; absent if unknown.",
          to_seconds(*catch_up.left));
    gauge("weir_chain_office_is_slower", "1 while the office, not the link, limits a catch-up.",
          catch_up.office_is_slower);
  }
  gauge("weir_chain_copies_following", "Replicas that are behind as a third copy.",
        std::ranges::count(chain.replicas, true, &ReplicaView::copies_later));
  for (const ReplicaView& replica : chain.replicas) {
    if (!replica.copy) continue;
    metrics.gauge("weir_chain_copy_left_bytes", "What a new replica has yet to copy.",
                  static_cast<double>(replica.copy->total_bytes - replica.copy->copied_bytes),
                  {{"source", chain.source}, {"node", replica.node}});
  }
  gauge("weir_chain_loss_ratio", "The share of recent files lost.", report.link.loss);
  gauge("weir_chain_link_bytes_per_second", "What arrives.", report.link.bytes_per_second);
  gauge("weir_chain_open_replicas", "Replicas that answer reads.",
        std::ranges::count(chain.replicas, ReplicaState::open, &ReplicaView::state));
  metrics.counter("weir_chain_files_lost_total", "Files that never arrived.",
                  static_cast<double>(report.link.files_lost), labels);
  for (size_t link = 0; link < report.diodes.size(); ++link) {
    const DiodeReport& diode = report.diodes[link];
    const Metrics::Labels own{{"source", chain.source}, {"diode", std::to_string(link + 1)}};
    metrics.gauge("weir_diode_silent", "1 while nothing comes by it.", diode.silent, own);
    metrics.gauge("weir_diode_loss_ratio", "The share of recent files lost.", diode.link.loss, own);
    metrics.gauge("weir_diode_bytes_per_second", "What arrives.", diode.link.bytes_per_second, own);
    if (!diode.lag) continue;
    metrics.gauge("weir_diode_lag_seconds", "The age of its newest file.", to_seconds(*diode.lag),
                  own);
  }
  if (report.budget)
    gauge("weir_chain_loss_budget_ratio", "The loss planned for.", report.budget->loss);
  if (report.plant) {
    gauge("weir_chain_plant_nodes_down", "As the plant says.", report.plant->nodes_down.size());
    gauge("weir_chain_plant_disk_free_bytes", "As the plant says.", report.plant->disk_free_bytes);
    gauge("weir_chain_plant_unsent_bytes", "As the plant says.", report.plant->unsent_bytes);
    gauge("weir_chain_plant_upgrade_unfinished", "As the plant says.",
          report.plant->upgrade_unfinished);
    for (const PlantNodeFacts& node : report.plant->nodes)
      report_plant_node(chain.source, node, metrics);
  }
}

}  // namespace

void report(const Overview& overview, Metrics& metrics) {
  for (const ChainView& chain : overview.chains) report_chain(chain, metrics);
  for (const NodeView& node : overview.nodes) {
    metrics.gauge("weir_office_node_up", "Whether this node hears that one.", node.report ? 1 : 0,
                  {{"node", node.name}});
    if (node.name != overview.node || !node.report) continue;
    metrics.gauge("weir_office_landing_files", "Files that wait in the landing folder.",
                  static_cast<double>(node.report->landing_files));
  }
}

}  // namespace weir::office
