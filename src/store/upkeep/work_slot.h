#pragma once

#include "base/time.h"

namespace weir::storage {

// One kind of background work, of which one piece runs at a time.
struct WorkSlot {
  bool is_free(Duration now) const { return !busy && now >= rest_until; }

  bool busy = false;
  Duration rest_until = Duration::min();  // after a failure, or a long search in vain
};

}  // namespace weir::storage
