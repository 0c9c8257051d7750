// Sealed spans on their way out, laid back to back as one stream of bytes (slice.h).
#pragma once

#include <atomic>
#include <mutex>

#include "link/format/span_proof.h"

namespace weir {

// What shards are read into. Fresh memory costs more than the reading, so a sender keeps these.
struct CutBuffers {
  std::string shard;
  std::shared_ptr<std::string> span = std::make_shared<std::string>();
};

// Safe on any thread. `read` and `digest` block.
class StreamSpan {
 public:
  StreamSpan(SpanPtr span, uint64_t offset)
      : span_(std::move(span)), placed_{id_of(*span_), offset} {}

  const SpanPtr& span() const { return span_; }
  const PlacedSpan& placed() const { return placed_; }
  ByteRange extent() const { return placed_.extent(); }

  // `bytes` are offsets in the stream. No damaged byte is ever given: the first call verifies the
  // whole span and notes a checksum of each page, which every later read must match. After one
  // failure, all calls fail.
  Result<std::string_view> read(ByteRange bytes, std::string& buffer, CutBuffers& buffers);
  Result<SpanDigest> digest(CutBuffers& buffers);
  bool failed() const { return failed_; }

 private:
  Status check(CutBuffers& buffers);

  const SpanPtr span_;
  const PlacedSpan placed_;
  std::once_flag checked_;
  std::atomic<bool> failed_ = false;
  Digest digest_{};
  std::vector<uint32_t> checksums_;  // of its part of each page of the stream
};

// The spans of a stream at one moment. It never changes once it is shared.
struct Stream {
  using Spans = std::vector<std::shared_ptr<StreamSpan>>;

  uint32_t id = 0;
  Spans spans;  // with no gap

  ByteRange extent() const;
  // Those that overlap `bytes`.
  std::span<const Spans::value_type> spans_in(ByteRange bytes) const;
};

}  // namespace weir
