#include "board/delta.h"

#include <algorithm>

#include "base/hash.h"
#include "board/codec.h"

namespace weir::board {
namespace {

std::optional<Delta::NewDirectory> directory_change(const Directory& from, const Directory& to) {
  if (&from == &to) return std::nullopt;
  const auto [dropped, added] = std::ranges::mismatch(
      from.entries, to.entries, [](const SharedBytes& one, const SharedBytes& other) {
        return one == other || *one == *other;
      });
  if (from.version == to.version && dropped == from.entries.end() && added == to.entries.end()) {
    return std::nullopt;
  }
  return Delta::NewDirectory{
      to.version, static_cast<uint64_t>(added - to.entries.begin()), {added, to.entries.end()}};
}

bool differs_only_in_point(const Chain& one, const Chain& other) {
  return one.replicas == other.replicas && one.ruling == other.ruling &&
         one.standing == other.standing && one.asked == other.asked;
}

}  // namespace

Delta delta_between(const Board& from, const Board& to) {
  if (!to.chains.continues(from.chains)) return delta_between(*blank_board(), to);
  Delta delta{.from = from.id, .to = to.id};
  if (from.roster != to.roster && *from.roster != *to.roster) delta.roster = *to.roster;
  delta.directory = directory_change(*from.directory, *to.directory);
  to.chains.for_each_change(from.chains, [&](size_t place) {
    const Chain& chain = to.chains[place];
    if (place < from.chains.size() && differs_only_in_point(chain, from.chains[place])) {
      delta.points.emplace_back(place, chain.point);
    } else {
      delta.chains.emplace_back(place, chain);
    }
  });
  return delta;
}

Result<BoardPtr> apply(const Delta& delta, const Board& from) {
  WEIR_CHECK(delta.from == from.id);
  Board board = from;
  board.id = delta.to;
  if (delta.roster) board.roster = std::make_shared<const Roster>(*delta.roster);
  if (board.id != BoardId{} && board.keepers().present.empty()) {
    return corrupt("a board has no keepers");
  }
  if (delta.directory) {
    Directory directory{delta.directory->version, from.directory->entries};
    if (delta.directory->kept > directory.entries.size()) {
      return corrupt("a board keeps more of the directory than there was");
    }
    directory.entries.resize(delta.directory->kept);
    std::ranges::copy(delta.directory->added, std::back_inserter(directory.entries));
    board.directory = std::make_shared<const Directory>(std::move(directory));
  }
  for (const auto& [place, chain] : delta.chains) {
    if (place != board.chains.place_of(chain.name).value_or(board.chains.size())) {
      return corrupt("a board has a chain out of place");
    }
    board.chains.set(place, chain);
  }
  for (const auto& [place, point] : delta.points) {
    if (place >= board.chains.size()) return corrupt("a board has a point of no chain");
    Chain chain = board.chains[place];
    chain.point = point;
    board.chains.set(place, std::move(chain));
  }
  return std::make_shared<const Board>(std::move(board));
}

BoardPtr seal(Board draft, Term term, uint64_t number, const Board& parent) {
  draft.id = {term, number, 0};
  draft.id.digest = checksum(encode(delta_between(parent, draft)));
  return std::make_shared<const Board>(std::move(draft));
}

}  // namespace weir::board
