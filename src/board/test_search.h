// Tools to try every order of events on real objects. Each distinct object is kept once, under a
// number, and each of its transitions is computed once. So a state of the whole is a few numbers.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <array>
#include <bit>
#include <deque>
#include <functional>
#include <string>
#include <vector>

#include "base/hash.h"

namespace weir::board {

template <class T>
class Distinct {
 public:
  using Number = uint32_t;

  // Equal objects must have equal hashes.
  explicit Distinct(std::function<size_t(const T&)> hash) : hash_(std::move(hash)) {}

  const T& operator[](Number number) const { return objects_[number]; }

  Number add(T object) {
    std::vector<Number>& alike = by_hash_[hash_(object)];
    for (const Number number : alike) {
      if (objects_[number] == object) return number;
    }
    objects_.push_back(std::move(object));
    return alike.emplace_back(objects_.size() - 1);
  }

  // `event` and its arguments must tell all that `change` does.
  template <class Change>
  Number after(Number number, std::array<uint32_t, 3> event, Change change) {
    const auto key = std::pair(number, event);
    if (const auto known = steps_.find(key); known != steps_.end()) return known->second;
    T object = objects_[number];
    change(object);
    return steps_[key] = add(std::move(object));
  }

 private:
  std::function<size_t(const T&)> hash_;
  std::deque<T> objects_;
  absl::flat_hash_map<size_t, std::vector<Number>> by_hash_;
  absl::flat_hash_map<std::pair<Number, std::array<uint32_t, 3>>, Number> steps_;
};

// `State` has no padding. Only a 64-bit hash of each is kept: among ten million states, the odds
// that two share one are 3 in a million.
template <class State>
class Search {
 public:
  size_t states() const { return seen_.size(); }
  const std::string& fault() const { return fault_; }

 protected:
  template <class Expand>
  void run(const State& first, Expand expand) {
    visit(first);
    while (!pending_.empty() && fault_.empty()) {
      const State state = pending_.back();
      pending_.pop_back();
      expand(state);
    }
  }
  void visit(const State& state) {
    static_assert(std::has_unique_object_representations_v<State>);
    const auto bytes = std::bit_cast<std::array<char, sizeof(State)>>(state);
    if (seen_.insert(checksum({bytes.data(), bytes.size()})).second) pending_.push_back(state);
  }
  void fail(std::string fault) { fault_ = std::move(fault); }

 private:
  absl::flat_hash_set<uint64_t> seen_;
  std::vector<State> pending_;
  std::string fault_;
};

}  // namespace weir::board
