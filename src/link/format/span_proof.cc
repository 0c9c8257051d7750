#include "link/format/span_proof.h"

#include <algorithm>

#include "base/wire.h"
#include "link/format/packet_hash.h"

namespace weir {
namespace {

// A file's head begins with another word, so neither signature can pass for the other.
std::string signed_text(const std::string& source, const SpanProof& proof) {
  return "WEIRSPAN" + wire::encode(source) + wire::encode(proof.span) + wire::encode(proof.origin) +
         wire::encode(proof.digest);
}

Status not_as_signed(const SpanId& span) {
  return forbidden("the span of positions {} to {} is not the one that its plant signed",
                   span.range.after + 1, span.range.last);
}

}  // namespace

SpanId id_of(const Span& span) {
  const SpanHeader& header = span.header();
  return {range_of(header), header.kind, header.last.hash, span.size_bytes(), span.fingerprint()};
}

SpanId id_of(const SpanLabel& label) {
  return {label.range, label.kind, label.last_hash, label.size_bytes, label.fingerprint};
}

std::vector<SpanId> spans_in(const PacketLabel& label) {
  std::vector<SpanId> spans;
  std::ranges::transform(label.terms, std::back_inserter(spans),
                         [](const Term& term) { return id_of(term.span); });
  if (label.slice)
    std::ranges::transform(label.slice->spans, std::back_inserter(spans), &PlacedSpan::span);
  return spans;
}

std::optional<SpanPiece> piece_of(const PacketLabel& label) {
  if (label.slice) {
    if (label.slice->is_mix()) return std::nullopt;
    return SpanPiece{label.slice->spans[0].span, label.slice->in_its_span()};
  }
  const auto& [span, stripe, shard] = label.terms.front();
  const uint64_t from = stripe * span.stripe_bytes() + uint64_t{shard} * span.shard_bytes;
  const ByteRange bytes = ByteRange{from, from + span.shard_bytes}.within({0, span.size_bytes});
  if (label.terms.size() > 1 || shard >= span.data_shards || bytes.empty()) return std::nullopt;
  return SpanPiece{id_of(span), bytes};
}

SpanOrigin origin_of(const Manifest& manifest) {
  return {manifest.epochs.empty() ? 0 : manifest.epochs.back().id, manifest.head.landmark()};
}

SpanProof SpanProof::sign(const std::string& source, const SpanDigest& span,
                          const SpanOrigin& origin, std::span<const SigningKey> keys) {
  SpanProof proof{span.span, origin, span.digest};
  const std::string text = signed_text(source, proof);
  for (const SigningKey& key : keys) {
    proof.signatures.emplace_back(key.public_key().id(), key.sign(text));
  }
  return proof;
}

SpanProof SpanProof::by_packets(const SpanId& span, const SpanOrigin& origin, KeyId key) {
  return {span, origin, {}, {{key, {}}}};
}

bool SpanProof::is_signed_by(const std::string& source, std::span<const PublicKey> keys) const {
  const std::string text = signed_text(source, *this);
  return std::ranges::any_of(keys, [&](const PublicKey& key) {
    const auto made = std::ranges::find(signatures, key.id(), &std::pair<KeyId, Signature>::first);
    return made != signatures.end() && key.verifies(text, made->second);
  });
}

Status SpanProof::check_bytes(std::string_view bytes) const {
  const bool agrees = bytes.size() == span.size_bytes && packet_hash(bytes) == digest;
  return agrees ? ok() : not_as_signed(span);
}

Status SpanProof::check_bytes(const File& file) const {
  WEIR_ASSIGN(const uint64_t size, file.size());
  if (size != span.size_bytes) return not_as_signed(span);
  WEIR_ASSIGN(const Digest found, packet_hash(file, size));
  return found == digest ? ok() : not_as_signed(span);
}

}  // namespace weir
