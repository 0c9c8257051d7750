#include "plant/config.h"

#include "base/name.h"
#include "link/paths/path_options.h"
#include "net/company_certificate.h"
#include "store/common/retention_setting.h"

namespace weir {
namespace {

const Setting<std::string> kSource{"plant.source", "",
                                   "The substation's name, as the office has enrolled it."};
const Setting<std::string> kRetention{
    "plant.retention", "30d",
    "How long the plant keeps a sample after it was written, disk allowing; 0 is for ever."};
const Setting<Duration> kScrubPeriod{
    "plant.scrub_period", "168h", "Each stored byte is read and checked this often; 0 is never."};
const Setting<uint64_t> kSeriesMax{
    "plant.series_max", "1000000",
    "New series are refused while this many have samples at the plant."};
const Setting<uint64_t> kNamesMb{"plant.names_mb", "256",
                                 "The MiB that all series' names may take, in each node's memory."};
const Setting<std::string> kLogNode{
    "plant.log_node", "", "The one of four peers that keeps only the log; the same on each node."};
const Setting<double> kWanMbit{
    "plant.wan_mbit", "0",
    "This plant's part of a WAN behind its diode, which old samples must fit too; 0 is no limit."};

constexpr uint64_t kNamesMbLimit = 2048;

uint32_t certificate_end_day(const NodeConfig& node) {
  if (!node.clients.tls) return 0;
  int64_t end_ns = chain_end_ns(node.clients.tls);
  if (node.peer_port.tls) end_ns = std::min(end_ns, authorities_end_ns(node.peer_port.tls));
  return static_cast<uint32_t>(std::max<int64_t>(Duration(end_ns) / 24h, 1));
}

Status read_members(const Settings& settings, const NodeConfig& node, ReplicatedLog::Options& log,
                    std::map<NodeName, std::string>& peer_urls) {
  log.log_node = settings.get(kLogNode);
  for (const Peer& peer : node.peers) {
    if (peer.name == log.log_node) continue;
    log.voters.push_back(peer.name);
    peer_urls[peer.name] = peer.url;
  }
  if (!log.log_node.empty() && (node.peers.size() != 4 || log.voters.size() != 3)) {
    return invalid("{} must name one of four `peers`", settings.where(kLogNode.key()));
  }
  if (log.voters.size() != 1 && log.voters.size() != 3) {
    return invalid("a plant has three nodes (or one), but `peers` lists {}", node.peers.size());
  }
  return ok();
}

}  // namespace

Result<Duration> read_plant_retention(const Settings& settings, const Budget& budget) {
  const Result<Duration> keep = parse_keep(settings.get(kRetention));
  WEIR_TRY(at(settings.where(kRetention.key()), keep.status()));
  // The link keeps that much in any case, so a shorter budget too must wait to be confirmed.
  return *keep > 0s ? std::max(*keep, budget.outage) : *keep;
}

Result<std::optional<LogNode::Options>> read_log_node_options(const Settings& settings,
                                                              const NodeConfig& node) {
  if (settings.get(kLogNode) != node.name) return std::nullopt;
  LogNode::Options options{.folder = node.data_folder,
                           .certificate_end_day = certificate_end_day(node)};
  WEIR_TRY(read_members(settings, node, options.log, options.peer_urls));
  return options;
}

Result<PlantOptions> read_plant_options(const Settings& settings, const NodeConfig& node) {
  PlantOptions options{.replica = {.source = settings.get(kSource),
                                   .folder = node.data_folder,
                                   .scrub_period = settings.get(kScrubPeriod)},
                       .series_max = settings.get(kSeriesMax)};
  WEIR_TRY(at(settings.where(kSource.key()), check_name(options.replica.source)));
  if (options.series_max == 0 || options.series_max > kSeriesEverMax) {
    return invalid("{} must be from 1 to {}", settings.where(kSeriesMax.key()), kSeriesEverMax);
  }
  if (settings.get(kNamesMb) == 0 || settings.get(kNamesMb) > kNamesMbLimit) {
    return invalid("{} must be from 1 to {}", settings.where(kNamesMb.key()), kNamesMbLimit);
  }
  options.name_bytes_max = settings.get(kNamesMb) << 20;
  options.certificate_end_day = certificate_end_day(node);
  options.wan_mbit = settings.get(kWanMbit);
  if (!(options.wan_mbit == 0 || (options.wan_mbit >= 0.01 && options.wan_mbit <= 1e6))) {
    return invalid("{} must be 0, or from 0.01 to 1000000", settings.where(kWanMbit.key()));
  }
  WEIR_TRY(read_members(settings, node, options.replica.log, options.peer_urls));
  options.replaced_file = node.revoked_file + "-machines";
  WEIR_ASSIGN(const auto paths, read_paths(settings, posix_file_system(), node.name));
  options.sender = paths.front();
  options.twins.assign(paths.begin() + 1, paths.end());
  WEIR_ASSIGN(options.replica.retention, read_plant_retention(settings, options.sender.budget));
  return options;
}

}  // namespace weir
