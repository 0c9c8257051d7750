// Chooses the young shards that ride on the sweep's oldest layers (docs/internals/link.md).
//
// After a short outage the receiver has the old shard, so such a packet gives it a young one. After
// the longest, it gives the old shard, as soon as the sweep has brought the young ones plain. So a
// carrier's riders are some that go plain at about the same time, and it waits only once.
#pragma once

#include <map>
#include <optional>

#include "link/format/slice.h"
#include "link/plan/bands.h"

namespace weir {

struct SweepShape {
  ByteRange bytes;
  uint64_t layer_bytes = 0;
  uint64_t run_bytes = 0;           // that leave in order; a power of two, and at least a layer
  double mix_share = kMixShareMin;  // of the repeats

  // A band begins a whole number of layers before the end.
  uint64_t start_of(const Band& band) const;
};

class Riders {
 public:
  // The sweep has come to these bytes, which lie in one layer.
  void begin_layer(ByteRange own, const SweepShape& shape);
  // The layers that ride on it in this column, oldest first.
  std::vector<uint64_t> in(const StreamColumn& column) const;

 private:
  // In bytes that the sweep had sent by then.
  struct Times {
    double left_at = 0;
    std::optional<double> plain_at;
  };
  // A band is a whole number of layers long, but begins anywhere. So each column has one shard in
  // it for each remainder of a layer's number by that length, and such a seat rides as one.
  struct Seat {
    ByteRange band;
    uint64_t layer = 0;  // that has most of it
  };

  std::optional<uint64_t> choose(ByteRange band, double times, double lag,
                                 const SweepShape& shape) const;

  std::map<uint64_t, Times> times_;  // by the offset of a young layer
  std::vector<Seat> riding_;         // oldest first
  double now_ = 0;
};

}  // namespace weir
