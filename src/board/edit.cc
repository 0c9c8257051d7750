#include "board/edit.h"

#include <algorithm>

#include "board/delta.h"

namespace weir::board {
namespace {

Status apply(const ChainEdit& edit, Chains& chains) {
  const size_t place = chains.place_of(edit.name).value_or(chains.size());
  Chain chain = place < chains.size() ? chains[place] : Chain{.name = edit.name};
  if (edit.replicas) chain.replicas = *edit.replicas;
  if (chain.replicas.empty() ||
      Nodes(chain.replicas.begin(), chain.replicas.end()).size() < chain.replicas.size()) {
    return invalid("{} needs replicas, each on a node of its own", edit.name);
  }
  if ((edit.point || edit.forgets_point) && edit.ruling <= chain.ruling)
    return invalid("only a ruling may move the point of {}", edit.name);
  chain.ruling = std::max(chain.ruling, edit.ruling);
  if (edit.point) {
    // A ruling that keeps an unknown point does not make it known.
    if (!edit.point->is_at(chain.point)) chain.standing = Standing::shown;
    chain.point = *edit.point;
    chain.asked = {};
  }
  if (edit.forgets_point)
    chain = {chain.name, chain.replicas, chain.ruling, {}, Standing::inherited};
  chains.set(place, std::move(chain));
  return ok();
}

}  // namespace

Status apply(const Edit& edit, Board& draft) {
  if (edit.directory_entry) {
    Directory directory{std::max(draft.directory->version + 1, edit.directory_version)};
    if (!edit.is_whole_directory) directory.entries = draft.directory->entries;
    directory.entries.push_back(edit.directory_entry);
    draft.directory = std::make_shared<const Directory>(std::move(directory));
  }
  if (edit.members) {
    Roster roster = *draft.roster;
    roster.members = *edit.members;
    for (auto& [node, member] : roster.members) {
      const auto before = draft.roster->members.find(node);
      member.boot = before == draft.roster->members.end() ? 0 : before->second.boot;
    }
    if (std::ranges::all_of(roster.members,
                            [](const auto& one) { return one.second.is_leaving; })) {
      return invalid("an office needs a member that stays");
    }
    draft.roster = std::make_shared<const Roster>(std::move(roster));
  }
  for (const ChainEdit& chain : edit.chains) WEIR_TRY(apply(chain, draft.chains));
  return ok();
}

BoardPtr board_of(const Seed& seed) {
  WEIR_CHECK(!seed.keepers.empty() && seed.directory);
  Board board;
  board.roster = std::make_shared<const Roster>(Roster{seed.members, {seed.keepers}});
  board.directory =
      std::make_shared<const Directory>(Directory{seed.directory_version, {seed.directory}});
  for (const Chain& chain : seed.chains) board.chains.set(board.chains.size(), chain);
  return seal(std::move(board), Term{}, seed.directory_version + 1, *blank_board());
}

}  // namespace weir::board
