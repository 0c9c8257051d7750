// What the witnesses (witness.h) tell one replica, in place of a peer that is silent.
#pragma once

#include "office/cluster/requests.h"
#include "store/office_store.h"

namespace weir::office {

class Testimony {
 public:
  Testimony(Runtime& runtime, Calls& calls, const OfficeStore& store)
      : runtime_(runtime), calls_(calls), store_(store) {}

  // Call it now and then. It asks all members but those two. Another question starts it over.
  void gather(const Testify& question, const NodeName& self, const NodeName& silent);
  void clear();

  // Whether every witness has spoken, and the store has each point by the same history.
  bool is_met() const;
  // The latest of the points.
  ReadPoint furthest() const;
  // The latest time among the points, if they were given under that placement.
  std::optional<int64_t> through_ns(uint64_t placement_version) const;
  std::vector<NodeName> silent_witnesses() const;

 private:
  struct Word {
    enum class State : uint8_t { wanted, asking, given, comparing, met };

    State state = State::wanted;
    ReadPoint point;
  };

  void compare(Word& word);

  Runtime& runtime_;
  Calls& calls_;
  const OfficeStore& store_;
  uint64_t placement_version_ = 0;
  std::map<NodeName, Word> words_;
  Lifetime lifetime_;
};

}  // namespace weir::office
