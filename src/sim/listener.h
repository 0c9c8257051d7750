// The model of a receiver that never loses a packet. It knows packets only by their labels, and
// says which spans the files that it has heard can give.
#pragma once

#include <set>

#include "link/receive/slice_tally.h"

namespace weir::sim {

class Listener {
 public:
  // A sealed span's range and fingerprint.
  using FileName = std::pair<Range, uint64_t>;

  // It can cancel `kept` out of a packet. It has the rows up to `stored`, and takes no packet that
  // is of those alone.
  Listener(std::set<FileName> kept, Position stored) : kept_(std::move(kept)), stored_(stored) {}

  void hear(std::string_view file);
  std::set<Range> solve();

 private:
  std::set<FileName> kept_;
  Position stored_;
  SliceTally tally_;
  std::set<SpanId> proved_;
};

}  // namespace weir::sim
