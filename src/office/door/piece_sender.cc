#include "office/door/piece_sender.h"

#include <algorithm>
#include <cmath>

#include "office/cluster/roster.h"

namespace weir::office {
namespace {

constexpr size_t kUnderWayMin = 2;
constexpr size_t kUnderWayMax = 32;
static_assert(kUnderWayMax * kPieceBytes < Transport::kQueueBytesMax / 2);
constexpr Duration kPrompt = 100ms;
constexpr Duration kPatienceMax = 1min;
constexpr int kAttemptsMax = 3;
constexpr Duration kRateMemory = 10s;

}  // namespace

PieceSender::PieceSender(Environment environment, Calls& calls, NodeName peer)
    : environment_(environment),
      calls_(calls),
      peer_(std::move(peer)),
      under_way_max_(kUnderWayMin) {}

Duration PieceSender::patience() const {
  return std::clamp(4 * latency_, kPatienceMin, kPatienceMax);
}

void PieceSender::send(std::shared_ptr<const Parcel> parcel, Done done) {
  const bool is_whole = parcel->file == nullptr || peer_ == environment_.transport.self();
  if (parcel->file && is_idle()) busy_since_ = environment_.runtime.now();
  transfers_.push_back(std::make_shared<Transfer>(Transfer{std::move(parcel), std::move(done)}));
  is_whole ? send_whole(transfers_.back()) : advance();
}

void PieceSender::send_whole(const TransferPtr& transfer) {
  const Parcel& parcel = *transfer->parcel;
  transfer->next_offset = parcel.of.span.size_bytes;
  calls_.call(
      peer_,
      SpanPiece{parcel.source, parcel.of, 0, parcel.live_bytes, parcel.path, parcel.may_be_old},
      parcel.file ? kPatienceMax : patience(), [this, transfer](const Result<Holding>& answer) {
        if (answer.ok() && transfer->parcel->file) note_taken(transfer->next_offset);
        finish(transfer, answer);
      });
}

void PieceSender::advance() {
  for (const TransferPtr& transfer : transfers_) {
    for (; transfer->next_offset < transfer->parcel->of.span.size_bytes;
         transfer->next_offset += kPieceBytes) {
      if (under_way_ >= under_way_max_ || credit_bytes_.value_or(1) <= 0) return;
      if (credit_bytes_)
        *credit_bytes_ -=
            static_cast<double>(std::min(kPieceBytes, transfer->parcel->of.span.size_bytes));
      ++under_way_;
      ++transfer->unanswered;
      send_piece(transfer, transfer->next_offset, 1);
    }
  }
}

void PieceSender::send_piece(const TransferPtr& transfer, uint64_t offset, int attempt) {
  Runtime& runtime = environment_.runtime;
  const auto read = [parcel = transfer->parcel, offset] {
    return parcel->file->read(offset, std::min(kPieceBytes, parcel->of.span.size_bytes - offset));
  };
  runtime.offload(
      {"door-" + peer_, Priority::bulk}, read, [=, this, &runtime](Result<std::string> bytes) {
        if (!bytes.ok()) return answered(transfer, bytes.status());
        const SpanPiece piece{transfer->parcel->source, transfer->parcel->of, offset,
                              *std::move(bytes)};
        const Duration sent_at = runtime.now();
        const Duration timeout = patience();
        calls_.call(peer_, piece, timeout,
                    [=, this, &runtime, size = piece.bytes.size()](const Result<Holding>& answer) {
                      if (answer.ok()) note_taken(size);
                      const Duration latency = runtime.now() - sent_at;
                      const bool is_lost = !answer.ok() && latency >= timeout;
                      // A span's last piece is answered only after the sync.
                      if (is_lost || (answer.ok() && *answer == Holding::lacks)) {
                        note_latency(is_lost ? latency / 2 : latency);
                      }
                      if (is_lost && transfer->done && attempt < kAttemptsMax) {
                        return send_piece(transfer, offset, attempt + 1);
                      }
                      answered(transfer, answer);
                    });
      });
}

void PieceSender::note_latency(Duration latency) {
  latency_ = std::max(latency, latency_ * 7 / 8);
  under_way_max_ = std::clamp(latency <= kPrompt ? under_way_max_ + 1 : under_way_max_ - 1,
                              kUnderWayMin, kUnderWayMax);
}

void PieceSender::note_taken(uint64_t bytes) {
  const Duration now = environment_.runtime.now();
  const double kept =
      bytes_per_s() ? std::exp(-to_seconds(now - taken_at_) / to_seconds(kRateMemory)) : 0;
  recent_bytes_ = kept * recent_bytes_ + static_cast<double>(bytes);
  recent_s_ = kept * recent_s_ + to_seconds(now - std::max(taken_at_, busy_since_));
  taken_at_ = now;
  taken_bytes_ += bytes;
}

bool PieceSender::is_idle() const {
  return std::ranges::none_of(transfers_,
                              [](const TransferPtr& one) { return one->parcel->file != nullptr; });
}

std::optional<double> PieceSender::bytes_per_s() const {
  if (recent_s_ <= 0 || taken_at_ < environment_.runtime.now() - 6 * kRateMemory) return {};
  return recent_bytes_ / recent_s_;
}

void PieceSender::answered(const TransferPtr& transfer, const Result<Holding>& answer) {
  --under_way_;
  --transfer->unanswered;
  if (!answer.ok() || *answer != Holding::lacks) {
    finish(transfer, answer);
  } else if (transfer->unanswered == 0 &&
             transfer->next_offset >= transfer->parcel->of.span.size_bytes) {
    finish(transfer, unavailable("{} has lost a part of the span", peer_));
  }
  advance();
}

void PieceSender::finish(const TransferPtr& transfer, const Result<Holding>& outcome) {
  if (!transfer->done) return;
  transfers_.remove(transfer);
  std::exchange(transfer->done, nullptr)(outcome);
}

void PieceSender::limit(std::optional<double> bytes_per_s) {
  const double debt = std::min(std::exchange(credit_bytes_, std::nullopt).value_or(0), 0.0);
  if (bytes_per_s) credit_bytes_ = debt + *bytes_per_s * to_seconds(Roster::kReportEvery);
  advance();
}

void PieceSender::give_up(const Status& why) {
  for (const TransferPtr& transfer : std::exchange(transfers_, {})) finish(transfer, why);
  latency_ = {};
}

}  // namespace weir::office
