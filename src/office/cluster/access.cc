#include "office/cluster/access.h"

#include <algorithm>

#include "base/hash.h"
#include "base/wire.h"

namespace weir::office {
namespace {

// Equal counts can differ after a restore. The shorter value grants less.
template <class Value>
auto rank_of(const Counted<Value>& entry) {
  std::string bytes = wire::encode(entry.value);
  return std::tuple(entry.changes, -std::ssize(bytes), bytes);
}

template <class Entries>
void merge_entries(const Entries& others, Entries& entries) {
  for (const auto& [name, other] : others) {
    auto& entry = entries[name];
    if (rank_of(other) > rank_of(entry)) entry = other;
  }
}

}  // namespace

void Access::merge(const Access& other) {
  origin = std::max(origin, other.origin);
  merge_entries(other.tokens, tokens);
  merge_entries(other.keys, keys);
}

uint64_t Access::digest() const { return checksum(wire::encode(*this)); }

}  // namespace weir::office
