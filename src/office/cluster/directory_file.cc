#include "office/cluster/directory_file.h"

#include "office/cluster/state_file.h"

namespace weir::office {
namespace version_1 {

struct NodeRecord {
  std::string url;
  std::string http;
  bool draining = false;
  bool founder = false;
  bool may_think_small = false;
};

struct SourceRecord {
  std::vector<std::string> keys;
  Placement placement;
  bool pinned = false;
  uint64_t rulings = 0;
  std::set<uint64_t> retired_epochs;
  std::vector<BreakRecord> breaks;
  std::optional<BreakRecord> pending_break;
  bool awaited = false;
};

struct Directory {
  uint64_t version = 0;
  std::map<NodeName, NodeRecord> nodes;
  std::map<NodeName, NodeName> seats;
  std::map<NodeName, uint64_t> seated_at;
  std::map<std::string, SourceRecord> sources;
  TokenChanges tokens;
  std::vector<AuditEvent> audit;
};

}  // namespace version_1
namespace {

constexpr std::string_view kMagic = "WEIRODIR";
constexpr uint32_t kVersion = 2;
// All nodes and backups of an upgraded office must arrive at the same one.
constexpr uint64_t kOriginOfVersion1 = 1;

// The directory's version stands in for each count of changes, so the later of two copies wins.
Directory upgrade(const version_1::Directory& old) {
  Directory directory{.version = old.version,
                      .seats = old.seats,
                      .seated_at = old.seated_at,
                      .tokens = old.tokens,
                      .audit = old.audit,
                      .access = {.origin = kOriginOfVersion1}};
  for (const auto& [name, node] : old.nodes) {
    directory.nodes[name] = {node.url, node.http, node.draining, node.founder};
  }
  for (const auto& [name, source] : old.sources) {
    directory.sources[name] = {source.keys,          source.placement,      source.pinned,
                               source.rulings,       source.retired_epochs, source.breaks,
                               source.pending_break, source.awaited};
    directory.access.keys[name] = {old.version, source.keys};
  }
  for (const auto& [name, token] : old.tokens) directory.access.tokens[name] = {old.version, token};
  return directory;
}

}  // namespace

Result<Directory> load_directory(FileSystem& fs, const std::string& path, Directory fallback) {
  if (const auto old = read_state(fs, path, kMagic, 1); !absl::IsUnimplemented(old.status())) {
    WEIR_TRY(old.status());
    if (!*old) return fallback;
    WEIR_ASSIGN(const auto decoded, wire::decode<version_1::Directory>(**old));
    return upgrade(decoded);
  }
  WEIR_ASSIGN(const auto body, read_state(fs, path, kMagic, kVersion));
  if (!body) return fallback;
  return wire::decode<Directory>(*body);
}

Status save_directory(FileSystem& fs, const std::string& path, const Directory& directory) {
  return publish_file(fs, path, frame_state(kMagic, wire::encode(directory), kVersion));
}

}  // namespace weir::office
