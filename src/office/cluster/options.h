// How an office node is set up: the settings `office.*` and `sources.*` (docs/operate/office.md).
#pragma once

#include "base/object_store.h"
#include "base/settings.h"
#include "gateway/reception/landing_options.h"
#include "node/node_config.h"
#include "office/cluster/directory.h"
#include "store/common/options.h"

namespace weir::office {

struct ChainOptions {
  StoreOptions store;  // the office fills in the source, the folder and its two flags
  Duration transit{};  // the diode's least delay
  Duration silence = 10s;
  uint64_t spool_bytes_max = uint64_t{64} << 30;
};

struct OfficeOptions {
  std::string data_folder;
  std::string access_file = "/access";  // outside `data_folder` (access.h)
  Directory seed;                       // for a node that has no directory yet
  gateway::LandingOptions landing;
  ChainOptions chain;
  std::map<std::string, ChainOptions> chains;  // for the sources that differ
  Duration replace_after = 10min;
  size_t solver_threads = 1;
  uint64_t too_new_bytes_max = uint64_t{4} << 30;
  uint64_t patch_bytes_max = 256 << 10;  // as for `edit_of` (control/board_directory.h)
  std::shared_ptr<ObjectStore> cold;     // null for none
  Duration hot = 168h;
  std::string zone;  // this node's (zones.h)

  // An error names the key and its line.
  static Result<OfficeOptions> from(const Settings& settings, const NodeConfig& node);
};

struct SeedSource {
  std::string name;
  std::vector<std::string> keys;   // public, in hex
  std::vector<NodeName> replicas;  // empty to let the office choose
  NodeName lands_on;               // empty to let it learn that
};

// The same on every node that is given the same nodes and sources, in any order.
Directory seed_directory(const std::vector<Peer>& nodes, std::vector<SeedSource> sources,
                         const std::map<NodeName, std::string>& zones = {});

}  // namespace weir::office
