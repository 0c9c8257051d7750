#pragma once

#include "query/page.h"

namespace weir {

// Keeps the pages of a short scan, and ends any other. Pulses go to `pulses`.
class ShortScanSink final : public PageSink {
 public:
  // Takes what it keeps off `bytes_left`.
  ShortScanSink(uint32_t wanted_cells, size_t& bytes_left, PageSink& pulses)
      : wanted_cells_(wanted_cells), bytes_left_(bytes_left), pulses_(pulses) {}

  Status send(const Page& page) override;
  Status pulse() override;
  std::vector<std::string> take_pages() { return std::move(pages_); }

 private:
  const Duration began_ = monotonic_now();
  uint32_t wanted_cells_;
  size_t& bytes_left_;
  PageSink& pulses_;
  std::vector<std::string> pages_;
};

}  // namespace weir
