#include "gateway/wan/flow_window.h"

#include <algorithm>

namespace weir::gateway {
namespace {

constexpr Duration kQueueMin = 60ms;
// Each piece has a connection to itself, so this many also share the work of TLS.
constexpr size_t kPiecesInWindow = 6;
constexpr size_t kPiecesMax = 16;
// Two of the least may always be under way. At 2 Mbit/s they take 0.13 s.
constexpr uint64_t kPieceBytesMin = 16 << 10;
constexpr uint64_t kPieceBytesMax = 2 << 20;
// The window outlasts the wait for the solver's next span, or that would go in tiny pieces again.
constexpr Duration kPauseMax = 5s;
// A route may change for a longer one.
constexpr Duration kRoundTripStandsFor = 30s;

}  // namespace

uint64_t FlowWindow::room(Duration now) {
  if (pieces_under_way_ == 0 && now - answered_at_ < kPauseMax) {
    for (auto& [sent_at, bytes] : answered_) sent_at += now - answered_at_;
    answered_at_ = now;
  }
  const Duration since = now - 2 * (round_trip() + std::max(kQueueMin, round_trip() / 2));
  std::erase_if(answered_, [&](const auto& piece) { return piece.first < since; });
  uint64_t window = 2 * kPieceBytesMin;
  for (const auto& [sent_at, bytes] : answered_) window += bytes;
  const uint64_t piece = std::clamp(window / kPiecesInWindow, kPieceBytesMin, kPieceBytesMax);
  if (pieces_under_way_ >= kPiecesMax || bytes_under_way_ + piece > window) return 0;
  // A window that is growing fast must not wait for its small pieces to be answered.
  const uint64_t share = (window - bytes_under_way_) / (kPiecesMax - pieces_under_way_);
  return std::clamp(share, piece, kPieceBytesMax);
}

void FlowWindow::note_sent(uint64_t bytes) {
  ++pieces_under_way_;
  bytes_under_way_ += bytes;
}

void FlowWindow::note_failed(uint64_t bytes) {
  --pieces_under_way_;
  bytes_under_way_ -= bytes;
}

void FlowWindow::note_answered(uint64_t bytes, Duration sent_at, Duration now) {
  answered_at_ = now;
  note_failed(bytes);
  answered_.emplace_back(sent_at, bytes);
}

void FlowWindow::note_round_trip(Duration length, Duration now) {
  // One that is measured behind the backlog's own queue must not make that queue longer.
  const bool is_stale =
      now - round_trip_at_ > kRoundTripStandsFor && bytes_under_way_ <= 2 * kPieceBytesMin;
  if (round_trip_ && length > *round_trip_ && !is_stale) return;
  round_trip_ = length;
  round_trip_at_ = now;
}

}  // namespace weir::gateway
