// Bounds the memory that clients of SQL hold in the node itself: their messages, their prepared
// statements, and the rows on their way out. What a statement computes is bounded in its worker.
#pragma once

#include <atomic>
#include <utility>

#include "base/status.h"

namespace weir {

// One client's share. It has a little of its own, so that no other client can keep it from small
// statements, and takes the rest from what all have in common. One thread uses it at a time.
class Allowance {
 public:
  static constexpr size_t kOwnBytes = size_t{64} << 10;

  // `common_bytes` is what is left of that, and must outlive this.
  explicit Allowance(std::atomic<size_t>& common_bytes) : common_bytes_(common_bytes) {}
  Allowance(const Allowance&) = delete;

 private:
  friend class Charge;

  std::atomic<size_t>& common_bytes_;
  size_t used_bytes_ = 0;
};

// Bytes of an Allowance, which are given back when it is destroyed.
class Charge {
 public:
  explicit Charge(Allowance& allowance) : allowance_(allowance) {}
  Charge(Charge&& other) noexcept
      : allowance_(other.allowance_), bytes_(std::exchange(other.bytes_, 0)) {}
  ~Charge() { resize(0).IgnoreError(); }

  // Growing may be refused as `unavailable`, and then changes nothing.
  Status resize(size_t bytes);
  Status add(size_t bytes) { return resize(bytes_ + bytes); }
  size_t bytes() const { return bytes_; }

 private:
  Allowance& allowance_;
  size_t bytes_ = 0;
};

}  // namespace weir
