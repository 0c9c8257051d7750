#include "link/receive/live_assembler.h"

namespace weir {

SharedBytes LiveAssembler::add(const Term& piece, std::string_view bytes) {
  // A live span is repeated rather than coded, so each piece is a stripe.
  if (piece.span.data_shards != 1 || piece.is_parity()) return nullptr;
  Pieces& pieces = spans_[piece.span];
  if (!pieces.by_stripe.try_emplace(piece.stripe, bytes).second) return nullptr;
  pieces.bytes += bytes.size();
  bytes_ += bytes.size();
  if (pieces.by_stripe.size() < piece.span.stripes()) {
    while (bytes_ > kBytesMax) bytes_ -= spans_.extract(std::prev(spans_.end())).mapped().bytes;
    return nullptr;
  }
  std::string whole;
  whole.reserve(pieces.bytes);
  for (const auto& [stripe, part] : pieces.by_stripe) whole += part;
  whole.resize(piece.span.size_bytes);
  bytes_ -= spans_.extract(piece.span).mapped().bytes;
  return share(std::move(whole));
}

void LiveAssembler::retain(const std::function<bool(Range)>& wanted) {
  for (auto next = spans_.begin(); next != spans_.end();) {
    const auto span = next++;
    if (!wanted(span->first.range)) bytes_ -= spans_.extract(span).mapped().bytes;
  }
}

}  // namespace weir
