#include "link/format/stream.h"

#include "link/format/packet_hash.h"

namespace weir {
namespace {

constexpr uint64_t kPageBytes = 4096;
constexpr uint64_t kKeptBufferBytes = 32 << 20;

// Reads the whole span once, verifies that copy, and passes it to `use`.
Status use_verified(const SpanPtr& span, CutBuffers& buffers,
                    absl::FunctionRef<void(std::string_view)> use) {
  const auto buffer =
      span->size_bytes() <= kKeptBufferBytes ? buffers.span : std::make_shared<std::string>();
  WEIR_ASSIGN(const std::string_view bytes, span->view(0, span->size_bytes(), *buffer));
  const bool copied = bytes.data() == buffer->data();
  WEIR_ASSIGN(const SpanPtr copy, copied ? Span::open(SharedBytes(buffer)) : span);
  if (copy->fingerprint() != span->fingerprint()) return corrupt("the span's file has changed");
  WEIR_TRY(verify_bytes(*copy));
  use(bytes);
  return ok();
}

// `bytes` lie at `extent` in the stream.
std::vector<uint32_t> page_checksums(ByteRange extent, std::string_view bytes) {
  std::vector<uint32_t> sums;
  sums.reserve(extent.size() / kPageBytes + 2);
  for (uint64_t at = extent.from - extent.from % kPageBytes; at < extent.to; at += kPageBytes) {
    const ByteRange page = extent.within({at, at + kPageBytes});
    sums.push_back(checksum(bytes.substr(page.from - extent.from, page.size())));
  }
  return sums;
}

}  // namespace

Status StreamSpan::check(CutBuffers& buffers) {
  Status failure;
  std::call_once(checked_, [&] {
    failure = use_verified(span_, buffers, [&](std::string_view bytes) {
      digest_ = packet_hash(bytes);
      checksums_ = page_checksums(extent(), bytes);
    });
    failed_ = !failure.ok();
  });
  return failed_ && failure.ok() ? corrupt("the span could not be read before") : failure;
}

Result<std::string_view> StreamSpan::read(ByteRange bytes, std::string& buffer,
                                          CutBuffers& buffers) {
  WEIR_CHECK(extent().covers(bytes));
  WEIR_TRY(check(buffers));
  const ByteRange pages = extent().within({bytes.from / kPageBytes * kPageBytes,
                                           (bytes.to + kPageBytes - 1) / kPageBytes * kPageBytes});
  const uint64_t offset = pages.from - placed_.offset;
  Result<std::string_view> read = span_->view(offset, pages.size(), buffer);
  if (read.ok()) {
    const std::vector<uint32_t> sums = page_checksums(pages, *read);
    const uint64_t first = pages.from / kPageBytes - placed_.offset / kPageBytes;
    if (std::equal(sums.begin(), sums.end(), checksums_.begin() + first)) {
      return read->substr(bytes.from - pages.from, bytes.size());
    }
    read = corrupt("the span is damaged after offset {}", offset);
  }
  failed_ = true;
  return read;
}

Result<SpanDigest> StreamSpan::digest(CutBuffers& buffers) {
  WEIR_TRY(check(buffers));
  return SpanDigest{placed_.span, digest_};
}

ByteRange Stream::extent() const {
  return spans.empty() ? ByteRange{}
                       : ByteRange{spans.front()->extent().from, spans.back()->extent().to};
}

std::span<const Stream::Spans::value_type> Stream::spans_in(ByteRange bytes) const {
  if (bytes.empty()) return {};
  const auto ends_before = [&](const auto& span) { return span->extent().to <= bytes.from; };
  const auto begins_before = [&](const auto& span) { return span->extent().from < bytes.to; };
  return {std::ranges::partition_point(spans, ends_before),
          std::ranges::partition_point(spans, begins_before)};
}

}  // namespace weir
