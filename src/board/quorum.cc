#include "board/quorum.h"

#include <algorithm>

namespace weir::board {
namespace {

size_t majority_of(const Nodes& nodes) { return nodes.size() / 2 + 1; }

bool is_quorum_of(const Nodes& nodes, Voices voices) {
  size_t open = 0;
  size_t gated = 0;
  size_t empty = 0;
  for (const NodeName& node : nodes) {
    const Voice voice = voices(node);
    open += voice == Voice::open ? 1 : 0;
    gated += voice == Voice::gated ? 1 : 0;
    empty += voice == Voice::empty ? 1 : 0;
  }
  const size_t needed = std::min(nodes.size(), (nodes.size() + 1) / 2 + 1);
  return open >= majority_of(nodes) || open + gated + std::min<size_t>(empty, 1) >= needed ||
         open + gated + empty == nodes.size();
}

}  // namespace

bool is_majority(const Keepers& keepers, Counts counts) {
  const auto most_of = [&](const Nodes& nodes) {
    return static_cast<size_t>(std::ranges::count_if(nodes, counts)) >= majority_of(nodes);
  };
  return most_of(keepers.present) && (!keepers.is_joint() || most_of(keepers.former));
}

bool is_quorum(const Keepers& keepers, Voices voices) {
  return !keepers.present.empty() && is_quorum_of(keepers.present, voices) &&
         (!keepers.is_joint() || is_quorum_of(keepers.former, voices));
}

}  // namespace weir::board
