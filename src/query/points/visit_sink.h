#pragma once

#include "query/page.h"

namespace weir {

// Keeps the pages of one statement's scans at one holder, for as long as they are short. It belongs
// to the thread that made it.
//
// Their work goes by processor time. By the clock, a busy machine would find every scan long, and
// give each to a worker, which costs ten times as much.
class VisitSink final : public PageSink {
 public:
  static constexpr size_t kRowsMax = 20'000;

  VisitSink(uint32_t wanted_cells, size_t chains);

  Status send(const Page& page) override;
  Status pulse() override;

  // For the names that go with the pages.
  size_t& bytes_left() { return bytes_left_; }
  std::vector<std::string> take_pages() { return std::exchange(pages_, {}); }

 private:
  const uint32_t wanted_cells_;
  const Duration work_max_;
  const Duration began_ = monotonic_now();
  std::optional<Duration> work_before_;
  size_t bytes_left_ = size_t{256} << 10;
  size_t rows_ = 0;
  std::vector<std::string> pages_;
};

}  // namespace weir
