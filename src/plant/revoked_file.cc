#include "plant/revoked_file.h"

#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include <ranges>

#include "base/file_system.h"
#include "plant/replica.h"
#include "plant/token_keeper.h"

namespace weir {
namespace {

std::string mark_path(const NodeConfig& node) { return node.data_folder + "/has-revoked-file"; }

Status save(const std::string& path, const std::set<std::string>& items) {
  return publish_file(posix_file_system(), path, fmt::format("{}\n", fmt::join(items, "\n")));
}

// By name, as the tokens file and the data folder have them.
Result<std::map<std::string, TokenRecord>> stored_tokens(const NodeConfig& node) {
  FileSystem& fs = posix_file_system();
  TokenTable table;
  WEIR_ASSIGN(const std::string text, read_file(fs, node.tokens_file));
  WEIR_TRY(at(node.tokens_file, table.set_file(text)));

  const std::string path = ReplicaOptions{.folder = node.data_folder}.checkpoint_path();
  if (const Result<std::string> bytes = read_file(fs, path); !absl::IsNotFound(bytes.status())) {
    WEIR_TRY(bytes.status());
    const Result<Checkpoint> checkpoint = decode_checkpoint(*bytes);
    WEIR_TRY(at(path, checkpoint.status()));
    TokenChanges changes;
    for (const auto& [name, value] : checkpoint->registers.values) {
      if (name.starts_with(kTokenPrefix))
        changes[name.substr(kTokenPrefix.size())] = token_in_register(value.bytes);
    }
    table.set_changes(std::move(changes));
  }
  std::map<std::string, TokenRecord> tokens;
  for (const Principal& token : table.list()) tokens[token.name] = *table.find(token.name);
  return tokens;
}

}  // namespace

Status remember_revoked_tokens(TokenTable& tokens, const NodeConfig& node) {
  FileSystem& fs = posix_file_system();
  const Result<std::string> text = read_file(fs, node.revoked_file);
  if (!absl::IsNotFound(text.status())) WEIR_TRY(text.status());
  if (!text.ok() && read_file(fs, mark_path(node)).ok()) {
    return refused(
        "{} is missing, so this node cannot tell which tokens were revoked after its data was "
        "copied. Copy that file from the old machine, or from another node of this plant. If all "
        "are lost, name the tokens that are still to work, with `weir token keep`",
        node.revoked_file);
  }
  const std::string listed = text.value_or("");
  tokens.bar_revoked(absl::StrSplit(listed, absl::ByAnyChar(" \r\n"), absl::SkipEmpty()),
                     [&fs, node](const std::set<std::string>& items) -> Status {
                       WEIR_TRY(save(node.revoked_file, items));
                       if (read_file(fs, mark_path(node)).ok()) return ok();
                       return publish_file(fs, mark_path(node), "");
                     });
  return ok();
}

Result<std::vector<std::string>> revoke_all_but(const std::set<std::string>& kept,
                                                const NodeConfig& node) {
  FileSystem& fs = posix_file_system();
  if (!absl::IsNotFound(read_file(fs, node.revoked_file).status())) {
    return refused("{} is there, so this node needs no list. Use `weir token revoke`",
                   node.revoked_file);
  }
  if (!read_file(fs, mark_path(node)).ok()) {
    return refused("{} holds no data of this release. Restore it first, or just start the node",
                   node.data_folder);
  }
  WEIR_ASSIGN(const auto tokens, stored_tokens(node));
  const auto is_admin = [&](const std::string& name) {
    return tokens.at(name).role == Role::admin;
  };
  if (!std::ranges::includes(tokens | std::views::keys, kept) ||
      std::ranges::none_of(kept, is_admin)) {
    std::vector<std::string> known;
    known.reserve(tokens.size());
    for (const auto& [name, token] : tokens) {
      known.push_back(fmt::format("{} ({})", name, name_of(token.role)));
    }
    return invalid("name one admin token or more, and only tokens that this node has: {}",
                   fmt::join(known, ", "));
  }
  std::set<std::string> hashes;
  std::vector<std::string> names;
  for (const auto& [name, token] : tokens) {
    if (kept.contains(name)) continue;
    hashes.insert(hash_of(token));
    names.push_back(name);
  }
  WEIR_TRY(save(node.revoked_file, hashes));
  return names;
}

}  // namespace weir
