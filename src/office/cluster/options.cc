#include "office/cluster/options.h"

#include <algorithm>

#include "base/name.h"
#include "gateway/chain_solver.h"
#include "link/format/keys.h"
#include "office/cluster/balance.h"
#include "office/cluster/cold_settings.h"
#include "store/common/retention_setting.h"

namespace weir::office {
namespace {

using List = Setting<std::vector<std::string>>;

const Setting<std::string> kZone{
    "node.zone", "",
    "An office node's rack or room. A chain's replicas are kept in different ones."};
const Setting<std::string> kPeerZone{
    "peers.*.zone", "",
    "That node's zone, so that a new office places its chains well from the start."};
const List kKeys{"sources.*.keys", "",
                 "The plant's public keys, in hex. Read when it is enrolled."};
const List kReplicas{"sources.*.replicas", "",
                     "The nodes that hold it. By default, the office chooses."};
const Setting<std::string> kLandsOn{
    "sources.*.lands_on", "",
    "The node that its diode delivers to. Read when it is enrolled; by default, learned."};
const List kSourceRetention{"sources.*.retention", "", "As office.retention, and tried first."};
const Setting<Duration> kTransit{"sources.*.transit", "0",
                                 "The least time that a file takes to cross this diode."};
const Setting<std::string> kLanding{
    "office.landing", "", "A folder that the diode writes to. Weir removes its own files."};
const Setting<std::string> kAccessFile{
    "office.access_file", "access",
    "Where the node notes revoked tokens and keys, so that a restore cannot bring them back."};
const Setting<Duration> kLandingPoll{"office.landing_poll", "20ms", "How often to look there."};
const Setting<Duration> kLandingSettle{
    "office.landing_settle", "10s", "A short file that has not grown for this long is truncated."};
const Setting<Duration> kSilence{"office.silence", "10s",
                                 "A chain with nothing new for this long is silent."};
const Setting<Duration> kReplaceAfter{"office.replace_after", "10m",
                                      "A node that is down this long loses its chains to others."};
const List kRetention{
    "office.retention", "",
    "How long samples are kept, as 'PATTERN=90d' or '10000d'. By default, for ever."};
const Setting<ByteSize> kHeldMax{"office.held_max", "64GB",
                                 "Disk for each chain's spans that wait behind a gap."};
const Setting<ByteSize> kSpoolMax{
    "office.spool_max", "64GB",
    "Disk for the packets of each chain that wait to be solved or taken."};
const Setting<ByteSize> kTooNewMax{"office.too_new_max", "4GB",
                                   "Disk for files that wait for an upgrade."};
const Setting<Duration> kScrubPeriod{"office.scrub_period", "168h",
                                     "Each stored byte is checked this often; 0 for never."};
const Setting<uint64_t> kRollupSeals{
    "office.rollup_seals", "64",
    "The seals in the smallest rollup: 8, 64 or 512. 0 makes no more rollups."};

Result<std::string> read_zone(std::string zone, const std::string& where) {
  if (!zone.empty()) WEIR_TRY(at(where, check_name(zone)));
  return zone;
}

// With an empty `source`, the options of one that the settings do not name.
Result<ChainOptions> read_chain(const Settings& settings, const std::string& source) {
  ChainOptions chain{.store = {.held_bytes_max = settings.get(kHeldMax).bytes,
                               .scrub_period = settings.get(kScrubPeriod),
                               .rollup_seals = settings.get(kRollupSeals)},
                     .transit = settings.get(kTransit, source),
                     .silence = settings.get(kSilence),
                     .spool_bytes_max = settings.get(kSpoolMax).bytes};
  if (!std::set<uint64_t>{0, 8, 64, 512}.contains(chain.store.rollup_seals)) {
    return invalid("office.rollup_seals must be 8, 64 or 512, or 0 for no more rollups");
  }
  const Result<RetentionSetting> common = parse_retention(settings.get(kRetention));
  WEIR_TRY(at(settings.where(kRetention.key()), common.status()));
  const auto own = parse_retention(settings.get(kSourceRetention, source), *common);
  WEIR_TRY(at(settings.where("sources." + source + ".retention"), own.status()));
  chain.store.retention = own->keep;
  chain.store.retention_rules = own->rules;
  return chain;
}

Result<SeedSource> read_source(const Settings& settings, const NodeConfig& node,
                               const std::string& name) {
  const std::string keys_at = settings.where("sources." + name + ".keys");
  if (const Status named = check_name(name); !named.ok()) return at(keys_at, named);
  SeedSource source{.name = name,
                    .replicas = settings.get(kReplicas, name),
                    .lands_on = settings.get(kLandsOn, name)};
  if (!source.lands_on.empty() &&
      std::ranges::count(node.peers, source.lands_on, &Peer::name) == 0) {
    return invalid("{}: must name a node under [peers]",
                   settings.where("sources." + name + ".lands_on"));
  }
  for (const std::string& text : settings.get(kKeys, name)) {
    const Result<PublicKey> key = PublicKey::parse(text);
    if (!key.ok()) return at(keys_at, key.status());
    source.keys.push_back(key->hex());
  }

  std::set<NodeName> known;
  for (const Peer& peer : node.peers) {
    if (std::ranges::count(source.replicas, peer.name) > 0) known.insert(peer.name);
  }
  const size_t wanted = std::min(kReplicasPerChain, node.peers.size());
  if (!source.replicas.empty() && (known.size() != wanted || source.replicas.size() != wanted)) {
    return invalid("{}: must name {} different peers",
                   settings.where("sources." + name + ".replicas"), wanted);
  }
  return source;
}

}  // namespace

Result<OfficeOptions> OfficeOptions::from(const Settings& settings, const NodeConfig& node) {
  OfficeOptions options{.data_folder = node.data_folder,
                        .access_file = settings.path(kAccessFile),
                        .landing = {.folder = settings.path(kLanding),
                                    .poll = std::max<Duration>(settings.get(kLandingPoll), 1ms),
                                    .settle = settings.get(kLandingSettle)},
                        .replace_after = std::max<Duration>(settings.get(kReplaceAfter), 5s),
                        .solver_threads = gateway::solver_threads_here(),
                        .too_new_bytes_max = settings.get(kTooNewMax).bytes};
  if (node.peers.empty()) return invalid("peers: must name this office's nodes, this one included");
  if (node.peers.size() == 2) {
    return invalid(
        "peers: an office has one node, or three and more. Add a host with `weir init office "
        "--update`, and give each node its new folder");
  }
  WEIR_TRY(at(settings.where(kLanding.key()), options.landing.check_apart_from(node.data_folder)));
  WEIR_TRY(read_cold_settings(settings, node, options));
  WEIR_ASSIGN(options.chain, read_chain(settings, {}));

  std::vector<SeedSource> sources;
  for (const std::string& name : settings.names("sources")) {
    WEIR_ASSIGN(options.chains[name], read_chain(settings, name));
    WEIR_ASSIGN(SeedSource source, read_source(settings, node, name));
    // Without keys it only tunes a source that a command enrolled.
    if (!source.keys.empty()) sources.push_back(std::move(source));
  }
  WEIR_ASSIGN(options.zone, read_zone(settings.get(kZone), settings.where(kZone.key())));
  std::map<NodeName, std::string> zones;
  for (const Peer& peer : node.peers) {
    WEIR_ASSIGN(zones[peer.name], read_zone(settings.get(kPeerZone, peer.name),
                                            settings.where("peers." + peer.name + ".zone")));
  }
  if (options.zone.empty()) options.zone = zones[node.name];
  options.seed = seed_directory(node.peers, std::move(sources), zones);
  return options;
}

Directory seed_directory(const std::vector<Peer>& nodes, std::vector<SeedSource> sources,
                         const std::map<NodeName, std::string>& zones) {
  Directory directory;
  for (const Peer& peer : nodes) {
    directory.nodes[peer.name] = {.url = peer.url, .http = peer.http, .founder = true};
  }
  for (const auto& [node, zone] : zones) directory.nodes.at(node).zone = zone;
  const std::vector<NodeName> names = directory.members();
  for (size_t seat = 0; seat < (names.size() >= kSeats ? kSeats : 1); ++seat) {
    directory.seats[names.at(seat)] = names.at(seat);
  }
  for (SeedSource& source : sources) {
    directory.sources[source.name] = {.keys = std::move(source.keys),
                                      .placement = {.replicas = source.replicas},
                                      .pinned = !source.replicas.empty(),
                                      .lands_on = source.lands_on};
  }
  place_all(directory);
  return directory;
}

}  // namespace weir::office
