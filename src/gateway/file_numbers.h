#pragma once

#include "base/environment.h"
#include "gateway/upload.h"

namespace weir::gateway {

// Numbers one chain's files as they come from its diodes.
class FileNumbers {
 public:
  explicit FileNumbers(Environment environment)
      : numbering_(checksum(environment.transport.self(), environment.runtime.wall_ns())) {}

  Passage next(const Upload& upload) {
    if (upload.offer.is_handed_over || upload.is_export()) return {};
    const uint32_t link = upload.head.manifest.link % kLinksMax;
    return {.numbering = numbering_ + link, .number = ++numbers_[link]};
  }

 private:
  uint64_t numbering_;
  std::array<uint64_t, kLinksMax> numbers_{};
};

}  // namespace weir::gateway
