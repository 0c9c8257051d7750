#include "office/control/board_directory.h"

#include <algorithm>
#include <ranges>

#include "office/cluster/directory_file.h"

namespace weir::office {
namespace {

// A drained node stays a member, so that it can still answer queries until it is switched off.
board::Members members_of(const Directory& directory) {
  board::Members members;
  for (const auto& [name, node] : directory.nodes) members[name] = {node.zone, node.draining};
  return members;
}

// A break keeps all that was shown, and so the point. Another history may not have come as far in
// time, though. Its replicas withhold their time until it has reached the one that the break notes.
Result<board::ChainEdit> edit_chain(const std::string& name, SourceRecord& source,
                                    const SourceRecord* before, const board::Chain* chain) {
  board::ChainEdit edit{name, source.placement.counted(), source.ruling()};
  if (before == nullptr || chain == nullptr) return edit;
  edit.forgets_point = source.overrides > before->overrides;
  if (edit.forgets_point) return edit;
  std::optional<int64_t> through_ns =
      source.clocks.count > before->clocks.count ? std::nullopt : chain->point.through_ns;
  for (BreakRecord& record : source.breaks) {
    if (std::ranges::count(before->breaks, record.facts, &BreakRecord::facts) > 0) continue;
    if (record.ended_at < chain->point.position) {
      return unavailable("{} has gone on beyond where its break was to be", name);
    }
    record.given_ns = std::max(record.given_ns, chain->point.through_ns);
    if (record.followed) through_ns = std::min(through_ns, record.began_ns);
  }
  if (through_ns != chain->point.through_ns) {
    edit.point = chain->point;
    edit.point->through_ns = through_ns;
  }
  return edit;
}

}  // namespace

board::Seed seed_of(const Directory& directory) {
  board::Seed seed{.members = members_of(directory),
                   .directory_version = directory.version,
                   .directory = share(encode_entry(directory))};
  for (const auto& [seat, holder] : directory.seats) seed.keepers.insert(holder);
  for (const auto& [name, source] : directory.sources) {
    seed.chains.push_back({.name = name,
                           .replicas = source.placement.counted(),
                           .ruling = source.ruling(),
                           .standing = board::Standing::inherited});
  }
  return seed;
}

Result<board::Edit> edit_of(Patch patch, const Directory& directory, const board::Board& last,
                            std::optional<uint64_t> patch_bytes_max) {
  if (patch.based_on != directory.version || directory.version != last.directory->version) {
    return unavailable("another change came first; try again");
  }
  board::Edit edit;
  for (auto& [name, source] : patch.sources) {
    const auto before = directory.sources.find(name);
    WEIR_ASSIGN(
        edit.chains.emplace_back(),
        edit_chain(name, source, before == directory.sources.end() ? nullptr : &before->second,
                   last.chains.find(name)));
  }
  const std::vector<SharedBytes>& entries = last.directory->entries;
  uint64_t patch_bytes = 0;
  for (const SharedBytes& entry : entries | std::views::drop(1)) patch_bytes += entry->size();
  edit.is_whole_directory =
      patch_bytes_max && patch_bytes > *patch_bytes_max + entries.front()->size();
  if (edit.is_whole_directory || !patch.nodes.empty()) {
    Directory next = directory;
    apply(patch, next);
    edit.members = members_of(next);
    if (edit.is_whole_directory) edit.directory_entry = share(encode_entry(std::move(next)));
  }
  if (!edit.is_whole_directory) edit.directory_entry = share(encode_entry(std::move(patch)));
  return edit;
}

Result<board::Edit> edit_to(Directory next, const Directory& directory, const board::Board& last) {
  if (next.version <= last.directory->version) return unavailable("another change came first");
  board::Edit edit{
      .is_whole_directory = true, .members = members_of(next), .directory_version = next.version};
  for (auto& [name, source] : next.sources) {
    const auto before = directory.sources.find(name);
    WEIR_ASSIGN(
        edit.chains.emplace_back(),
        edit_chain(name, source, before == directory.sources.end() ? nullptr : &before->second,
                   last.chains.find(name)));
  }
  edit.directory_entry = share(encode_entry(std::move(next)));
  return edit;
}

Status check_moves(const Patch& patch, const Directory& directory, const board::Board& last,
                   const board::Tally& tally) {
  for (const auto& [name, source] : patch.sources) {
    const board::Chain* chain = last.chains.find(name);
    if (chain == nullptr) continue;
    const Placement& before = directory.sources.at(name).placement;
    if (!before.move || !before.is_replica(before.move->leaving) ||
        source.placement.is_replica(before.move->leaving)) {
      continue;
    }
    if (tally.whole_copies(*chain, before.move->leaving) <
        std::min<size_t>(2, source.placement.replicas.size())) {
      return unavailable("too few replicas of {} have its point", name);
    }
  }
  return ok();
}

Result<bool> BoardDirectory::follow(const board::Board& settled) {
  const std::vector<SharedBytes>& entries = settled.directory->entries;
  auto [own, next] = std::ranges::mismatch(entries_, entries,
                                           [](const SharedBytes& one, const SharedBytes& other) {
                                             return one == other || *one == *other;
                                           });
  if (own == entries_.end() && next == entries.end()) return false;
  if (own != entries_.end()) next = entries.begin();

  std::vector<DirectoryEntry> changes;
  uint64_t version = directory_.version;
  for (; next != entries.end(); ++next) {
    WEIR_ASSIGN(DirectoryEntry change, decode_entry(**next));
    const Patch* patch = std::get_if<Patch>(&change);
    if (next == entries.begin() ? patch != nullptr
                                : patch == nullptr || patch->based_on != version) {
      return corrupt("the board's directory does not lead to version {}",
                     settled.directory->version);
    }
    version = patch != nullptr ? version + 1 : std::get<Directory>(change).version;
    changes.push_back(std::move(change));
  }
  // An operator's way out may lead to an earlier version, so a whole directory always counts.
  for (DirectoryEntry& change : changes) {
    if (auto* whole = std::get_if<Directory>(&change)) {
      directory_ = std::move(*whole);
    } else {
      apply(std::get<Patch>(change), directory_);
    }
  }
  entries_ = entries;
  return true;
}

}  // namespace weir::office
