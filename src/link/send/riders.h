// Chooses the young shards that ride on the sweep's old layers (docs/internals/link.md).
//
// After a short outage the receiver has the old shard, so such a packet gives it a young one. After
// the longest, it gives the old shard, as soon as the sweep has brought the young ones plain.
#pragma once

#include <optional>

#include "link/format/slice.h"
#include "link/plan/bands.h"

namespace weir {

// A band begins a whole number of layers before the end of the `swept` bytes.
uint64_t start_of(const Band& band, ByteRange swept, uint64_t layer_bytes);

class Riders {
 public:
  // The sweep, which covers `swept`, has come to this layer.
  void begin_layer(uint64_t layer, uint64_t layer_bytes, ByteRange swept);
  // The layers that ride on it in this column, oldest first.
  std::vector<uint64_t> in(const StreamColumn& column) const;

 private:
  // A band is a whole number of layers long, but begins anywhere. So each column has one shard in
  // it for each remainder of a layer's number by that length, and such a seat rides as one.
  struct Seats {
    ByteRange bytes;
    std::vector<int64_t> sent_at;  // the step, by remainder
    std::optional<uint64_t> riding;
  };

  std::array<Seats, kBands.size()> bands_;
  int64_t step_ = 0;
};

}  // namespace weir
