// Joins the pieces of live spans that are too large for one packet, in memory. What is lost here
// comes again as an echo, or with its sealed span.
#pragma once

#include <map>

#include "base/bytes.h"
#include "link/format/manifest.h"

namespace weir {

class LiveAssembler {
 public:
  // Past it, the furthest span makes room.
  static constexpr uint64_t kBytesMax = 128 << 20;

  // The whole span, if this was its last piece.
  SharedBytes add(const Term& piece, std::string_view bytes);

  void retain(const std::function<bool(Range)>& wanted);

 private:
  struct Pieces {
    std::map<uint32_t, std::string> by_stripe;
    uint64_t bytes = 0;
  };

  std::map<SpanLabel, Pieces> spans_;  // nearest first
  uint64_t bytes_ = 0;
};

}  // namespace weir
