// Which sealed packets a replica can use. It is small enough to tell other nodes ten times a
// second, so that they drop the rest unread.
#pragma once

#include <vector>

#include "link/format/manifest.h"
#include "store/common/runs.h"

namespace weir {

// The default wants everything.
struct Wants {
  Runs stored;  // as sound sealed files, or expired
  Runs kept;    // as the plant sent them, so that they cancel out of a packet
  // The replica lacks something that the plant's carousels still bring. That may come XORed with
  // any span of the window, so it also wants those that it has stored but not kept.
  bool solving = false;

  bool wants(Range range) const;
  bool wants(const PacketLabel& label) const;
};

}  // namespace weir
