// A pin in progress, as a thread of the scan service sees it.
#pragma once

#include <future>

#include "query/page.h"
#include "query/protocol.h"
#include "query/remote/shared_pins.h"

namespace weir {

class Pinning {
 public:
  // With `wants_guess`, the loop also says at once which snapshot it expects to confirm.
  Pinning(Runtime& runtime, SharedPins& pins, const std::string& source, bool wants_guess);

  // May be null. Nothing that is read from it may leave the process unless `outcome` names it.
  SnapshotPtr guess();

  bool is_decided() const;
  // Waits for a few seconds at most.
  const Result<PinnedSource>& outcome();

 private:
  Runtime& runtime_;
  SharedPins& pins_;
  const std::string source_;
  std::chrono::steady_clock::time_point asked_at_;
  std::future<Result<SnapshotPtr>> guess_;
  std::future<Result<PinnedSource>> pending_;
  std::optional<Result<PinnedSource>> outcome_;
};

// Waits as long as a Pinning does, and gives nothing for a pin that has not succeeded by then.
std::vector<std::optional<PinnedSource>> pin_each(Runtime& runtime, SharedPins& pins,
                                                  std::vector<std::string> sources);

// Lets a scan run before its pin is confirmed, as far as its first page.
class HeldSink final : public PageSink {
 public:
  // `open` runs once, before anything is passed on to `sink`. Its error ends the scan.
  HeldSink(const Pinning& pinning, std::function<Status()> open, PageSink& sink)
      : pinning_(pinning), open_(std::move(open)), sink_(sink) {}

  Status send(const Page& page) override;
  Status pulse() override;
  Status release();

 private:
  const Pinning& pinning_;
  std::function<Status()> open_;
  std::optional<Status> opened_;
  PageSink& sink_;
};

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
