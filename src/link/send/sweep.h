// The order in which the window's layers are repeated (docs/internals/link.md). It knows only
// offsets in the stream.
//
// The swept bytes fall into parts by age. Each part has a place of its own that goes round it, and
// the parts take turns a layer at a time, so that all columns get the same.
#pragma once

#include <span>

#include "link/send/riders.h"
#include "link/send/sweep_phase.h"

namespace weir {

class Sweep {
 public:
  // How far a part has come. It is a tagged record, and any values are safe to go on from.
  struct Place {
    uint64_t offset = 0;
    int64_t owed_bytes = 0;  // how far it is behind its share
  };
  using Places = std::array<Place, kSweepParts>;

  // A sweep that has no places yet begins `head_start` of a pass further on.
  explicit Sweep(const Places& places, double head_start = 0);

  // The bytes that are next in the order, within one layer. The shape must have some.
  ByteRange next(const SweepShape& shape);
  // The layers that ride on those in this column, oldest first.
  std::vector<uint64_t> riders_in(const StreamColumn& column) const { return riders_.in(column); }
  // They have left up to here, which is in the same layer.
  void sent_until(uint64_t end);

  Places places() const;
  // Empty before the first packet.
  std::optional<SweepPhase::Parts> phase() const;
  // Each part waits a little if it follows one of the `others` too closely, so that an office that
  // hears all of them gets no layer twice. Gives the bytes of mixes that are to fill that time.
  double keep_clear_of(std::span<const SweepPhase::Parts> others);

 private:
  void begin_layer(const SweepShape& shape);
  void spend(size_t part, double bytes);

  std::array<uint64_t, kSweepParts> offsets_{};
  double head_start_;
  SweepShape shape_;  // as of the layer that is leaving
  std::array<ByteRange, kSweepParts> parts_;
  std::array<double, kSweepParts> shares_{};  // of the sweep's bytes
  std::array<double, kSweepParts> owed_bytes_{};
  size_t part_ = 0;
  ByteRange rest_;           // of that layer
  uint64_t sent_bytes_ = 0;  // since `keep_clear_of`
  Riders riders_;
};

}  // namespace weir
