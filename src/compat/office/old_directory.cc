#include "compat/office/old_directory.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "base/formats.h"
#include "compat/store/unhashed_break.h"
#include "link/format/keys.h"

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

using PackedEntry = std::variant<version_2::Patch, version_2::Directory, Patch, Directory>;
static_assert(std::variant_size_v<PackedEntry> == kPackedEntryKinds);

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
    source.placement.move = Move{move->joining, move->leaving};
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
          .sources = upgrade(old.sources),
          .tokens = old.tokens,
          .audit = old.audit,
          .access = old.access};
}

Patch upgrade(const version_2::Patch& old) {
  return {.based_on = old.based_on,
          .nodes = old.nodes,
          .seats = old.seats,
          .sources = upgrade(old.sources),
          .access = old.access,
          .event = old.event};
}

// The directory's version stands in for each count of changes, so the later of two copies wins.
Directory upgrade(const version_1::Directory& old) {
  Directory directory{.version = old.version,
                      .seats = old.seats,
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

void note_keys_in(const AuditEvent& event, KeyCommands& commands) {
  if (event.action != "enrol" && !event.action.ends_with("-key")) return;
  // The first word is the source's name.
  const std::string sentence = event.detail.substr(event.detail.find(' ') + 1);
  for (const auto word : absl::StrSplit(sentence, absl::ByAnyChar(" ,"))) {
    if (word.size() < 2 * sizeof(KeyId) || !std::ranges::all_of(word, absl::ascii_isxdigit))
      continue;
    const std::string id = key_id(std::string(word));
    commands.named.insert(id);
    if (event.action == "retire-key") commands.retired.insert(id);
    return;
  }
}

}  // namespace

Result<Directory> decode_packed_directory(uint32_t version, std::string_view body) {
  if (version == 1) return upgraded<version_1::Directory>(body);
  return version == 2 ? upgraded<version_2::Directory>(body) : wire::decode<Directory>(body);
}

Result<DirectoryEntry> decode_packed_entry(std::string_view bytes) {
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

void recover_key_commands(Directory& directory) {
  if (directory.format_level >= kFormatsOf050) return;
  for (const AuditEvent& event : directory.audit) note_keys_in(event, directory.key_commands);
}

void recover_key_commands(Patch& patch) {
  if (patch.event && patch.key_commands.named.empty())
    note_keys_in(*patch.event, patch.key_commands);
}

}  // namespace weir::office
