// The model of a receiver that never loses a packet. It knows shards only by their names, and says
// which spans the files that it has heard can give.
#pragma once

#include <map>
#include <set>

#include "link/format/manifest.h"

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
  bool has_stripe(const SpanLabel& span, uint32_t stripe) const;
  bool knows(const Term& term) const;

  std::set<FileName> kept_;
  Position stored_;
  std::vector<PacketLabel> packets_;
  std::map<SpanLabel, std::map<uint32_t, std::set<uint32_t>>> shards_;  // by stripe
};

}  // namespace weir::sim
