#pragma once

#include "store/common/lineage_break.h"

namespace weir {

// A break as releases 0.1.0 and 0.2.0 stored it.
struct UnhashedBreak {
  Position old_last;
  uint64_t lineage = 0;
  Position new_after;
  int64_t wall_ns = 0;
  std::string actor;
  std::string reason;
  Position shared_through;
  uint64_t shared_era = 0;
  Position doubted_through;
  EraPosition election;

  LineageBreak upgraded() const {
    return {old_last, lineage,        new_after,  wall_ns,         actor,
            reason,   shared_through, shared_era, doubted_through, election};
  }
};

}  // namespace weir
