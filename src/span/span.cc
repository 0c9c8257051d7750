#include "span/span.h"

#include "base/wire.h"
#include "span/audit.h"
#include "span/layout.h"

namespace weir {

Span::Span() = default;
Span::~Span() = default;

Result<SpanPtr> Span::open(SharedBytes bytes) {
  std::shared_ptr<Span> span(new Span);
  span->size_bytes_ = bytes->size();
  span->bytes_ = std::move(bytes);
  WEIR_TRY(span->load_trailer());
  return span;
}

Result<SpanPtr> Span::open(std::shared_ptr<const File> file) {
  std::shared_ptr<Span> span(new Span);
  WEIR_ASSIGN(span->size_bytes_, file->size());
  span->file_ = std::move(file);
  WEIR_TRY(span->load_trailer());
  return span;
}

Status Span::load_trailer() {
  // Enough for the index of 10^11 rows; a damaged size must not claim a whole file's worth.
  constexpr uint64_t kTrailerBytesMax = 16 << 20;
  constexpr uint64_t kFrameBytes = kSpanPrefixBytes + kSpanSuffixBytes;
  if (size_bytes_ < kFrameBytes) return corrupt("{} bytes are too few for a span", size_bytes_);
  WEIR_ASSIGN(const std::string prefix, read(0, kSpanPrefixBytes));
  ByteReader front(prefix);
  if (front.raw(kSpanMagic.size()) != kSpanMagic) return corrupt("this is not a span");

  WEIR_ASSIGN(const std::string suffix, read(size_bytes_ - kSpanSuffixBytes, kSpanSuffixBytes));
  fingerprint_ = ByteReader(std::string_view(suffix).substr(sizeof(uint32_t))).fixed<uint64_t>();
  ByteReader back(suffix);
  const auto trailer_size = back.fixed<uint32_t>();
  if (trailer_size > std::min(size_bytes_ - kFrameBytes, kTrailerBytesMax)) {
    return corrupt("the span is truncated or damaged");
  }
  WEIR_ASSIGN(const std::string trailer,
              read(size_bytes_ - kSpanSuffixBytes - trailer_size, trailer_size));
  // Every version keeps this frame, so that damage is never mistaken for a later format.
  if (codec::trailer_checksum(prefix, trailer) != back.fixed<uint64_t>()) {
    return corrupt("the span's trailer fails its checksum");
  }
  version_ = front.fixed<uint32_t>();
  if (version_ == 0) return corrupt("the span has no format version");
  if (version_ > kSpanVersion) {
    return too_new("the span has format version {}, and this release reads up to {}", version_,
                   kSpanVersion);
  }
  WEIR_ASSIGN(SpanLayout layout, wire::decode<SpanLayout>(trailer));
  WEIR_TRY(codec::as_corrupt(codec::audit_header(layout.header)));
  layout_ = std::make_unique<SpanLayout>(std::move(layout));
  return ok();
}

const SpanHeader& Span::header() const { return layout_->header; }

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
  if (offset > size_bytes_ || size > size_bytes_ - offset) {
    return corrupt("{} bytes at offset {} lie outside a span of {}", size, offset, size_bytes_);
  }
  if (bytes_) return std::string_view(*bytes_).substr(offset, size);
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
  WEIR_ASSIGN(std::string all, read(0, size_bytes_));
  return share(std::move(all));
}

}  // namespace weir
