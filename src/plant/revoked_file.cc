#include "plant/revoked_file.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/ranges.h>
#include <sys/stat.h>

#include <ranges>

#include "base/file_system.h"
#include "consensus/storage.h"
#include "plant/replica/replica.h"
#include "plant/token_keeper.h"

namespace weir {
namespace {

// Begins the item that tells one file from another. No token's name has that first character.
constexpr std::string_view kIdPrefix = "#file:";
// In a file that was first used with data that named none.
constexpr const char* kUpgraded = "#upgraded:";

std::string log_folder(const NodeConfig& node) { return node.data_folder + "/log"; }

std::string mark_path(const NodeConfig& node) { return node.data_folder + "/revoked-file-id"; }

struct RevokedFile {
  std::set<std::string> items;
  std::string wanted_id;  // by the data folder; empty if it names none
  bool is_the_wrong_one = false;
};

// Empty if the file system does not record it.
std::optional<int64_t> birth_ns_of(const std::string& path) {
  struct statx facts{};
  if (statx(AT_FDCWD, path.c_str(), 0, STATX_BTIME, &facts) != 0 ||
      (facts.stx_mask & STATX_BTIME) == 0 || facts.stx_btime.tv_sec == 0) {
    return std::nullopt;
  }
  return facts.stx_btime.tv_sec * 1'000'000'000 + facts.stx_btime.tv_nsec;
}

// A copy that is brought up to date keeps its folders, and gets new files. The node itself may make
// a file just after the entry that it is for.
bool was_made_after(int64_t written_ns, const NodeConfig& node) {
  constexpr Duration kStoredWithin = 20ms;
  const auto birth = [](const std::string& path) { return birth_ns_of(path).value_or(INT64_MAX); };
  const std::string folder = log_folder(node) + "/entries/";
  const auto is_new = [&](const std::string& name) {
    return birth(folder + name) - kStoredWithin.count() > written_ns;
  };
  return birth(log_folder(node)) > written_ns ||
         std::ranges::any_of(posix_file_system().list(folder).value_or(std::vector<std::string>()),
                             is_new);
}

// Data of 0.2.0 or earlier names no file, and needs none where it was written. But a log that is
// younger than all its entries is a copy, and its original may have revoked tokens since.
void judge_unmarked_data(const NodeConfig& node, RevokedFile& file) {
  std::optional<int64_t> written_ns;
  const auto note = [&](const raft::EntryHead& head, std::string_view) {
    written_ns = head.wall_ns;
  };
  raft::Storage::peek(posix_file_system(), log_folder(node), note)
      .IgnoreError();  // the log's to report
  if (!written_ns) return;
  const bool is_a_copy = was_made_after(*written_ns, node);
  file.is_the_wrong_one = is_a_copy && std::ranges::all_of(file.items, [](const std::string& item) {
                            return item.starts_with(kIdPrefix);
                          });
  file.items.insert(kUpgraded);
}

Result<std::string> read_if_there(const std::string& path) {
  Result<std::string> text = read_file(posix_file_system(), path);
  return absl::IsNotFound(text.status()) ? std::string() : std::move(text);
}

// The mark has the id twice, so that a damaged one names no file, and not another.
std::string id_in(const std::string& mark) {
  std::string id = mark.substr(0, mark.size() / 2);
  return id + id == mark ? id : "";
}

Result<RevokedFile> load(const NodeConfig& node) {
  WEIR_ASSIGN(const std::string text, read_if_there(node.revoked_file));
  // A bad sector must not stop the node, whose peers mend all else in that folder.
  const Result<std::string> mark = read_file(posix_file_system(), mark_path(node));
  RevokedFile file{absl::StrSplit(text, absl::ByAnyChar(" \r\n"), absl::SkipEmpty()),
                   id_in(mark.value_or(""))};
  file.is_the_wrong_one = !file.wanted_id.empty() && !file.items.contains(file.wanted_id);
  if (absl::IsNotFound(mark.status())) judge_unmarked_data(node, file);
  return file;
}

Status save(const std::string& path, const std::set<std::string>& items) {
  return publish_file(posix_file_system(), path, fmt::format("{}\n", fmt::join(items, "\n")));
}

Result<Registers> stored_registers(const NodeConfig& node) {
  FileSystem& fs = posix_file_system();
  Registers registers;
  const std::string path = ReplicaOptions{.folder = node.data_folder}.checkpoint_path();
  if (const Result<std::string> bytes = read_file(fs, path); !absl::IsNotFound(bytes.status())) {
    WEIR_TRY(bytes.status());
    const Result<Checkpoint> checkpoint = decode_checkpoint(*bytes);
    WEIR_TRY(at(path, checkpoint.status()));
    registers = checkpoint->registers;
  }
  const Status read = raft::Storage::peek(
      fs, log_folder(node), [&](const raft::EntryHead& head, std::string_view payload) {
        const PlantEntry entry = decode_entry(payload).value_or(Tick{});
        if (const Act* act = std::get_if<Act>(&entry); act != nullptr && act->note)
          registers.set(act->note->name, {head.point.position, act->note->value});
      });
  if (!absl::IsNotFound(read)) WEIR_TRY(read);
  return registers;
}

// By name, as the tokens file and the data folder have them.
Result<std::map<std::string, TokenRecord>> stored_tokens(const NodeConfig& node) {
  FileSystem& fs = posix_file_system();
  TokenTable table;
  WEIR_ASSIGN(const std::string text, read_file(fs, node.tokens_file));
  WEIR_TRY(at(node.tokens_file, table.set_file(text)));
  WEIR_ASSIGN(const Registers registers, stored_registers(node));
  TokenChanges changes;
  for (const auto& [name, value] : registers.values) {
    if (name.starts_with(kTokenPrefix))
      changes[name.substr(kTokenPrefix.size())] = token_in_register(value.bytes);
  }
  table.set_changes(std::move(changes));
  std::map<std::string, TokenRecord> tokens;
  for (const Principal& token : table.list()) tokens[token.name] = *table.find(token.name);
  return tokens;
}

Result<RevokedFile> load_the_right_one(const NodeConfig& node) {
  WEIR_ASSIGN(RevokedFile file, load(node));
  if (!file.is_the_wrong_one) return file;
  return refused(
      "{} is missing, or is not the one that this data was used with. So this node cannot tell "
      "which tokens were revoked after the data was copied. Copy that file from the old machine. "
      "If it is lost and both peers have their data, start this node with an empty folder. "
      "Otherwise name the tokens that are still to work, with `weir token keep`",
      node.revoked_file);
}

}  // namespace

Status check_revoked_file(const NodeConfig& node) { return load_the_right_one(node).status(); }

Status mark_as_unused(const std::string& data_folder) {
  return publish_file(posix_file_system(), mark_path({.data_folder = data_folder}), "");
}

Status remember_revoked_tokens(TokenTable& tokens, const NodeConfig& node) {
  WEIR_ASSIGN(RevokedFile file, load_the_right_one(node));
  auto id = file.items.lower_bound(std::string(kIdPrefix));
  if (id == file.items.end() || !id->starts_with(kIdPrefix)) {
    id = file.items.insert(std::string(kIdPrefix) + to_hex(secure_random(8))).first;
  }
  const auto save_and_mark = [node, mark = *id + *id, is_marked = !file.wanted_id.empty()](
                                 const std::set<std::string>& items) -> Status {
    WEIR_TRY(save(node.revoked_file, items));
    return is_marked ? ok() : publish_file(posix_file_system(), mark_path(node), mark);
  };
  tokens.bar_revoked(std::move(file.items), save_and_mark);
  return ok();
}

Result<std::vector<std::string>> revoke_all_but(const std::set<std::string>& kept,
                                                const NodeConfig& node) {
  WEIR_ASSIGN(RevokedFile file, load(node));
  if (!file.is_the_wrong_one) {
    return refused("this node starts without a list. Start it, and use `weir token revoke`");
  }
  WEIR_ASSIGN(const auto tokens, stored_tokens(node));
  const auto is_admin = [&](const std::string& name) {
    return tokens.at(name).role == Role::admin && tokens.at(name).expires_ns.value == 0;
  };
  if (!std::ranges::includes(tokens | std::views::keys, kept) ||
      std::ranges::none_of(kept, is_admin)) {
    std::vector<std::string> known;
    known.reserve(tokens.size());
    for (const auto& [name, token] : tokens) {
      known.push_back(fmt::format("{} ({})", name, describe_rights(token)));
    }
    return invalid(
        "name one admin token or more that does not expire, and only tokens that this node has: {}",
        fmt::join(known, ", "));
  }
  if (!file.wanted_id.empty()) file.items.insert(file.wanted_id);
  std::vector<std::string> names;
  for (const auto& [name, token] : tokens) {
    if (kept.contains(name)) continue;
    file.items.insert(hash_of(token));
    names.push_back(name);
  }
  WEIR_TRY(save(node.revoked_file, file.items));
  return names;
}

}  // namespace weir
