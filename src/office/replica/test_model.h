// Tries every order of events in a small model of a protocol.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <array>
#include <bit>
#include <optional>
#include <vector>

namespace weir::office {

constexpr uint8_t bit(unsigned node) { return static_cast<uint8_t>(1U << node); }

// `State` is made of bytes, with no padding. The search begins at its default value.
template <class State>
class StateSearch {
 public:
  StateSearch() { visit({}); }

  size_t states() const { return seen_.size(); }

 protected:
  std::optional<State> next() {
    if (pending_.empty()) return std::nullopt;
    const State state = pending_.back();
    pending_.pop_back();
    return state;
  }
  void visit(const State& state) {
    if (seen_.insert(std::bit_cast<Key>(state)).second) pending_.push_back(state);
  }
  void step(State state, const auto& change) {
    change(state);
    visit(state);
  }

 private:
  using Key = std::array<uint8_t, sizeof(State)>;

  absl::flat_hash_set<Key> seen_;
  std::vector<State> pending_;
};

}  // namespace weir::office
