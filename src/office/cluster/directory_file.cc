#include "office/cluster/directory_file.h"

#include "office/cluster/state_file.h"
#include "store/disk/spare_files.h"

namespace weir::office {
namespace version_1 {

struct Move {
  NodeName joining;
  NodeName leaving;
  bool stopped = false;
};

struct Placement {
  uint64_t version = 1;
  std::vector<NodeName> replicas;
  std::optional<Move> move;
};

struct BreakRecord {
  UnhashedBreak facts;
  Position ended_at;
  std::optional<Descent> followed;
};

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
namespace version_2 {

struct SourceRecord {
  version_1::SourceRecord first_fields;
  NodeName lands_on;
};

struct Directory {
  uint64_t version = 0;
  std::map<NodeName, NodeRecord> nodes;
  std::map<NodeName, NodeName> seats;
  std::map<NodeName, uint64_t> seated_at;
  std::map<std::string, SourceRecord> sources;
  TokenChanges tokens;
  std::vector<AuditEvent> audit;
  Access access;
  std::vector<Electorate> earlier;
};

struct Patch {
  uint64_t based_on = 0;
  std::map<NodeName, NodeRecord> nodes;
  std::map<NodeName, NodeName> seats;
  std::map<std::string, SourceRecord> sources;
  Access access;
  bool settles_electorate = false;
  std::optional<AuditEvent> event;
};

}  // namespace version_2
namespace {

constexpr std::string_view kMagic = "WEIRODIR";
constexpr uint32_t kVersion = 4;

// An entry of the log begins with its kind. These are the kinds of versions 2 and 3.
using PackedEntry = std::variant<version_2::Patch, version_2::Directory, Patch, Directory>;
constexpr char kTaggedKind = std::variant_size_v<PackedEntry>;

BreakRecord upgrade(const version_1::BreakRecord& old) {
  return {old.facts.upgraded(), old.ended_at, old.followed, std::nullopt, old.facts.wall_ns};
}

SourceRecord upgrade(const version_1::SourceRecord& old) {
  SourceRecord source{.keys = old.keys,
                      .placement = {old.placement.version, old.placement.replicas},
                      .pinned = old.pinned,
                      .rulings = old.rulings,
                      .retired_epochs = old.retired_epochs,
                      .awaited = old.awaited};
  if (const std::optional<version_1::Move>& move = old.placement.move) {
    source.placement.move = Move{move->joining, move->leaving, move->stopped};
  }
  for (const version_1::BreakRecord& record : old.breaks) source.breaks.push_back(upgrade(record));
  if (old.pending_break) source.pending_break = upgrade(*old.pending_break);
  return source;
}

std::map<std::string, SourceRecord> upgrade(
    const std::map<std::string, version_2::SourceRecord>& old) {
  std::map<std::string, SourceRecord> sources;
  for (const auto& [name, source] : old) {
    (sources[name] = upgrade(source.first_fields)).lands_on = source.lands_on;
  }
  return sources;
}

Directory upgrade(const version_2::Directory& old) {
  return {.version = old.version,
          .nodes = old.nodes,
          .seats = old.seats,
          .seated_at = old.seated_at,
          .sources = upgrade(old.sources),
          .tokens = old.tokens,
          .audit = old.audit,
          .access = old.access,
          .earlier = old.earlier};
}

Patch upgrade(const version_2::Patch& old) {
  return {.based_on = old.based_on,
          .nodes = old.nodes,
          .seats = old.seats,
          .sources = upgrade(old.sources),
          .access = old.access,
          .settles_electorate = old.settles_electorate,
          .event = old.event};
}

// The directory's version stands in for each count of changes, so the later of two copies wins.
Directory upgrade(const version_1::Directory& old) {
  Directory directory{.version = old.version,
                      .seats = old.seats,
                      .seated_at = old.seated_at,
                      .tokens = old.tokens,
                      .audit = old.audit,
                      .access = {.origin = Access::kSharedOrigin}};
  for (const auto& [name, node] : old.nodes) {
    directory.nodes[name] = {node.url, node.http, node.draining, node.founder};
  }
  for (const auto& [name, source] : old.sources) {
    directory.sources[name] = upgrade(source);
    directory.access.keys[name] = {old.version, source.keys};
  }
  for (const auto& [name, token] : old.tokens) directory.access.tokens[name] = {old.version, token};
  return directory;
}

template <class Stored>
Result<Directory> upgraded(std::string_view body) {
  WEIR_ASSIGN(const Stored stored, wire::decode<Stored>(body));
  return upgrade(stored);
}

}  // namespace

Result<Directory> load_directory(FileSystem& fs, const std::string& path,
                                 const Directory& fallback) {
  Result<std::string> bytes = read_file(fs, path);
  if (absl::IsNotFound(bytes.status())) return fallback;
  WEIR_TRY(bytes.status());
  WEIR_ASSIGN(const std::string newest, storage::or_later_spare(fs, path, *std::move(bytes)));
  WEIR_ASSIGN(const std::optional<StoredState> stored,
              unframe_state(newest, path, kMagic, kVersion));
  if (!stored) return fallback;
  switch (stored->version) {
    case 1:
      return upgraded<version_1::Directory>(stored->body);
    case 2:
      return upgraded<version_2::Directory>(stored->body);
    case 3:
      return wire::decode<Directory>(stored->body);
    default:
      return tagged::decode<Directory>(stored->body);
  }
}

std::string encode_entry(const DirectoryEntry& entry) {
  return kTaggedKind + tagged::encode(entry);
}

Result<DirectoryEntry> decode_entry(std::string_view bytes) {
  if (bytes.starts_with(kTaggedKind)) return tagged::decode<DirectoryEntry>(bytes.substr(1));
  WEIR_ASSIGN(PackedEntry stored, wire::decode<PackedEntry>(bytes));
  return std::visit(
      []<class Held>(Held& held) -> DirectoryEntry {
        if constexpr (std::is_same_v<Held, Patch> || std::is_same_v<Held, Directory>) {
          return std::move(held);
        } else {
          return upgrade(held);
        }
      },
      stored);
}

std::string frame_directory(const Directory& directory) {
  return frame_state(kMagic, tagged::encode(directory), kVersion);
}

}  // namespace weir::office
