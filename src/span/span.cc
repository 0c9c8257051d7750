#include "span/span.h"

#include <atomic>

#include "base/wire.h"
#include "span/audit.h"
#include "span/chapters.h"
#include "span/short_reads.h"

namespace weir {

Span::Span(std::shared_ptr<const File> file)
    : file_(std::move(file)), outline_(std::make_unique<SpanOutline>()) {
  static std::atomic<uint64_t> instances = 0;
  instance_ = ++instances;
}

Span::~Span() = default;

Result<SpanPtr> Span::open(SharedBytes bytes) {
  std::shared_ptr<Span> span(new Span(nullptr));
  span->bytes_ = std::move(bytes);
  WEIR_TRY(span->load_trailer(span->bytes_->size()));
  return span;
}

Result<SpanPtr> Span::open(std::shared_ptr<const File> file) {
  WEIR_ASSIGN(const uint64_t size_bytes, file->size());
  std::shared_ptr<Span> span(new Span(std::move(file)));
  WEIR_TRY(span->load_trailer(size_bytes));
  return span;
}

SpanPtr Span::open(std::shared_ptr<const File> file, SpanOutline outline) {
  std::shared_ptr<Span> span(new Span(std::move(file)));
  *span->outline_ = std::move(outline);
  span->outline_->chapters.shrink_to_fit();
  return span;
}

Status Span::load_trailer(uint64_t size_bytes) {
  // Enough for the index of 10^11 rows; a damaged size must not claim a whole file's worth.
  constexpr uint64_t kTrailerBytesMax = 16 << 20;
  constexpr uint64_t kFrameBytes = kSpanPrefixBytes + kSpanSuffixBytes;
  outline_->size_bytes = size_bytes;
  if (size_bytes < kFrameBytes) return corrupt("{} bytes are too few for a span", size_bytes);
  WEIR_ASSIGN(const std::string prefix, read(0, kSpanPrefixBytes));
  ByteReader front(prefix);
  if (front.raw(kSpanMagic.size()) != kSpanMagic) return corrupt("this is not a span");

  WEIR_ASSIGN(const std::string suffix, read(size_bytes - kSpanSuffixBytes, kSpanSuffixBytes));
  ByteReader back(suffix);
  const auto trailer_size = back.fixed<uint32_t>();
  if (trailer_size > std::min(size_bytes - kFrameBytes, kTrailerBytesMax)) {
    return corrupt("the span is truncated or damaged");
  }
  WEIR_ASSIGN(const std::string trailer,
              read(size_bytes - kSpanSuffixBytes - trailer_size, trailer_size));
  // Every version keeps this frame, so that damage is never mistaken for a later format.
  const auto fingerprint = back.fixed<uint64_t>();
  if (codec::trailer_checksum(prefix, trailer) != fingerprint) {
    return corrupt("the span's trailer fails its checksum");
  }
  const auto version = front.fixed<uint32_t>();
  if (version == 0) return corrupt("the span has no format version");
  if (version > kSpanVersion) {
    return too_new("the span has format version {}, and this release reads up to {}", version,
                   kSpanVersion);
  }
  WEIR_ASSIGN(SpanLayout layout, wire::decode<SpanLayout>(trailer));
  WEIR_TRY(codec::as_corrupt(codec::audit_header(layout.header)));
  *outline_ = {size_bytes, fingerprint, version, std::move(layout)};
  if (file_) codec::fold_into_chapters(*outline_, trailer);
  return ok();
}

const SpanHeader& Span::header() const { return outline_->layout.header; }
const SpanLayout& Span::layout() const { return outline_->layout; }
uint32_t Span::version() const { return outline_->version; }
uint64_t Span::fingerprint() const { return outline_->fingerprint; }
uint64_t Span::size_bytes() const { return outline_->size_bytes; }

Result<SpanNotes> Span::notes() const {
  WEIR_ASSIGN(codec::NoteSection section, codec::read_note_section(*this));
  return std::move(section.notes);
}

Result<std::vector<Boundary>> Span::inner_boundaries() const {
  return codec::read_boundary_section(*this);
}

Result<std::vector<NamedSeries>> Span::names() const {
  std::vector<NamedSeries> all;
  WEIR_TRY(for_each_name([&](const NamedSeries& series) { all.push_back(series); }));
  return all;
}

Status Span::for_each_name(NameVisitor visit) const {
  return codec::read_name_section(*this, visit);
}

Result<std::string_view> Span::view(uint64_t offset, size_t size, std::string& buffer) const {
  if (offset > size_bytes() || size > size_bytes() - offset) {
    return corrupt("{} bytes at offset {} lie outside a span of {}", size, offset, size_bytes());
  }
  if (bytes_) return std::string_view(*bytes_).substr(offset, size);
  WEIR_TRY(ShortReads::check_disk_is_in_reach());
  buffer.resize(size);
  WEIR_TRY(file_->read_into(offset, buffer.data(), size));
  return std::string_view(buffer);
}

Result<std::string> Span::read(uint64_t offset, size_t size) const {
  std::string buffer;
  WEIR_ASSIGN(const std::string_view bytes, view(offset, size, buffer));
  if (bytes_) buffer = bytes;
  return buffer;
}

Result<SharedBytes> Span::bytes() const {
  if (bytes_) return bytes_;
  WEIR_ASSIGN(std::string all, read(0, size_bytes()));
  return share(std::move(all));
}

}  // namespace weir
