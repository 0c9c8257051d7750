#include "store/common/descent.h"

#include <algorithm>

namespace weir {

bool lacks_an_epoch(std::span<const Epoch> other, std::span<const Epoch> epochs, Position from,
                    Position through) {
  return std::ranges::any_of(epochs, [&](const Epoch& epoch) {
    return epoch.first >= from && epoch.first <= through &&
           std::ranges::find(other, epoch) == other.end();
  });
}

bool Descent::contradicts(const Descent& other) const {
  if (epochs.empty() || other.epochs.empty()) return false;
  if (lineage != other.lineage) return true;
  const Position from = std::max(epochs.front().first, other.epochs.front().first);
  return lacks_an_epoch(epochs, other.epochs, from, head.position) ||
         lacks_an_epoch(other.epochs, epochs, from, other.head.position);
}

std::optional<Epoch> Descent::after(uint64_t epoch) const {
  const auto found = std::ranges::find(epochs, epoch, &Epoch::id);
  return epochs.end() - found > 1 ? std::optional(*std::next(found)) : std::nullopt;
}

bool Descent::had_left(uint64_t epoch, Position by) const {
  const std::optional<Epoch> next = after(epoch);
  return next && next->first <= by;
}

}  // namespace weir
