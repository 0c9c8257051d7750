// Counts what a replica still needs from the link, from the labels of the packets that it takes.
//
// Finished spans are a poor measure of that, since most are solved near the end of a catch-up. So a
// packet counts as soon as it comes, for the oldest of its missing shards: that is the one that it
// gives once the younger ones are known. The count reaches zero as the last needed packet arrives.
// It is only for the time left, and starts afresh with the process.
#pragma once

#include <absl/functional/function_ref.h>

#include <bitset>
#include <map>
#include <span>

#include "link/format/manifest.h"

namespace weir {

class MissingShards {
 public:
  using IsMissing = absl::FunctionRef<bool(Range)>;

  // `packet` is sealed and well formed.
  void note(const PacketLabel& packet, IsMissing is_missing);
  void retain(IsMissing is_missing);

  // Without parity. Spans that no label has named yet are taken to have as many bytes for each
  // position as the others. Empty until a label has named one in `gaps`, which are in order.
  std::optional<uint64_t> bytes_in(std::span<const Range> gaps) const;
  // Only of the spans that no label has named. A plant's slices name spans too, and the solver
  // knows how much it lacks of those.
  uint64_t unnamed_bytes_in(std::span<const Range> gaps) const;

 private:
  struct NamedSpan {
    uint64_t size_bytes = 0;
    uint64_t heard_bytes = 0;  // a stripe counts only up to its number of data shards
    std::map<uint32_t, std::bitset<kShardsMax>> heard;  // by stripe
  };

  void name(Range range, uint64_t size_bytes);

  std::map<Range, NamedSpan> spans_;
  // Of all spans that have been named.
  double named_bytes_ = 0;
  double named_positions_ = 0;
};

}  // namespace weir
