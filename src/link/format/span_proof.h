// A plant's signed word on one span (docs/internals/formats/diode-file.md). With it, whoever has
// put the span together can pass it on, and need not be trusted. All is safe on any thread.
#pragma once

#include <span>

#include "link/format/keys.h"
#include "link/format/manifest.h"
#include "span/span.h"

namespace weir {

SpanId id_of(const Span& span);
SpanId id_of(const SpanLabel& label);

// The spans that a label names.
std::vector<SpanId> spans_in(const PacketLabel& label);

// Some of one span's bytes.
struct SpanPiece {
  SpanId span;
  ByteRange bytes;

  bool ends_its_span() const { return bytes.to == span.size_bytes; }
};

// What a packet begins with, unless it is a sum. Padding may follow. The label is well formed.
std::optional<SpanPiece> piece_of(const PacketLabel& label);

// Which history was sending a span. These structs are tagged records.
struct SpanOrigin {
  uint64_t epoch = 0;  // the id of the sender's newest
  Landmark head;       // how far the sender had come

  auto operator<=>(const SpanOrigin&) const = default;
};

SpanOrigin origin_of(const Manifest& manifest);

struct SpanDigest {
  SpanId span;
  Digest digest{};  // the packet_hash of all its bytes

  auto operator<=>(const SpanDigest&) const = default;
};

// About 190 bytes as a tagged record.
struct SpanProof {
  SpanId span;
  SpanOrigin origin;
  Digest digest{};
  std::vector<std::pair<KeyId, Signature>> signatures;

  static SpanProof sign(const std::string& source, const SpanDigest& span, const SpanOrigin& origin,
                        std::span<const SigningKey> keys);
  // Releases up to 0.3 signed only packets. This stands for a span that has been put together from
  // such packets, as of an old export, which `key` signed. It proves nothing to anyone else.
  static SpanProof by_packets(const SpanId& span, const SpanOrigin& origin, KeyId key);
  bool is_by_packets() const { return digest == Digest{}; }

  bool is_signed_by(const std::string& source, std::span<const PublicKey> keys) const;
  // `forbidden` unless these are the bytes that the proof names. A file may also fail to be read.
  Status check_bytes(std::string_view bytes) const;
  Status check_bytes(const File& file) const;

  bool operator==(const SpanProof&) const = default;
};

}  // namespace weir
