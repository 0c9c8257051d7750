#include "gateway/wan/span_transfers.h"

namespace weir::gateway {
namespace {

// The next ones ask where to begin while the first is being sent.
constexpr size_t kSendingMax = 32;
// A piece takes about a round trip, so only a node that hangs needs this long.
constexpr Duration kPieceTimeout = 10s;

}  // namespace

void SpanTransfers::send(Order order) {
  waiting_.push_back(std::move(order));
  advance();
}

void SpanTransfers::advance() {
  for (; sending_.size() < kSendingMax && !waiting_.empty(); waiting_.pop_front()) {
    const auto transfer = std::make_shared<Transfer>(Transfer{std::move(waiting_.front())});
    sending_.push_back(transfer);
    const Order& order = transfer->order;
    ++transfer->pieces_under_way;
    line_.ask(order.node, Piece{order.source, order.span}, kPieceTimeout,
              std::bind_front(&SpanTransfers::answered, this, transfer));
  }
  for (const TransferPtr& transfer : sending_) {
    const uint64_t size = transfer->order.span.size_bytes;
    while (transfer->offset && *transfer->offset < size) {
      const uint64_t room = window_.room(environment_.runtime.now());
      if (room == 0) return;
      send_piece(transfer, std::min(room, size - *transfer->offset));
    }
  }
}

void SpanTransfers::send_piece(const TransferPtr& transfer, uint64_t bytes) {
  const uint64_t offset = std::exchange(*transfer->offset, *transfer->offset + bytes);
  ++transfer->pieces_under_way;
  window_.note_sent(bytes);
  auto settle = [this, transfer, bytes,
                 sent_at = environment_.runtime.now()](const Result<Piece::Reply>& reply) {
    reply.ok() ? window_.note_answered(bytes, sent_at, environment_.runtime.now())
               : window_.note_failed(bytes);
    answered(transfer, reply);
  };
  environment_.runtime.offload(
      lane_,
      [&fs = environment_.fs, transfer, offset, bytes]() -> Result<std::string> {
        const Order& order = transfer->order;
        if (!transfer->file) {
          WEIR_ASSIGN(transfer->file, fs.open(order.path, OpenMode::read));
        }
        std::string body = tagged::encode_head(Piece{order.source, order.span, offset});
        body.resize(body.size() + bytes);
        WEIR_TRY(transfer->file->read_into(offset, body.data() + body.size() - bytes, bytes));
        return body;
      },
      [this, transfer, settle](Result<std::string> body) {
        if (!body.ok()) return settle(body.status());
        line_.send<Piece>(transfer->order.node, *std::move(body), kPieceTimeout, settle);
      });
}

void SpanTransfers::answered(const TransferPtr& transfer, const Result<Piece::Reply>& reply) {
  --transfer->pieces_under_way;
  const uint64_t size = transfer->order.span.size_bytes;
  if (reply.ok() && !transfer->offset) transfer->offset = reply->has_bytes;
  std::optional<Status> end;
  if (!reply.ok() || reply->has_bytes >= size) {
    end = reply.status();
  } else if (transfer->pieces_under_way == 0 && *transfer->offset >= size) {
    end = unavailable("the office node has lost a part of the span");
  }
  if (end && sending_.remove(transfer) > 0) transfer->order.done(*end);
  advance();
}

void SpanTransfers::fetch(Order order) {
  fetch_more(std::make_shared<Transfer>(Transfer{.order = std::move(order), .offset = 0}));
}

void SpanTransfers::fetch_more(const TransferPtr& transfer) {
  const Order& order = transfer->order;
  const uint64_t offset = *transfer->offset;
  const auto write = [&fs = environment_.fs, transfer, offset](std::string_view bytes) -> Status {
    WEIR_TRY(take_reply<Nothing>(bytes).status());
    if (offset == 0) {
      WEIR_ASSIGN(transfer->file, fs.open(transfer->order.path, OpenMode::replace));
    }
    return transfer->file->write(offset, bytes);
  };
  const auto go_on = [this, transfer](const Status& written) {
    *transfer->offset += Fetch::kPieceBytes;
    const bool has_ended = !written.ok() || *transfer->offset >= transfer->order.span.size_bytes;
    has_ended ? transfer->order.done(written) : fetch_more(transfer);
  };
  line_.exchange(order.node, Fetch::kVerb,
                 tagged::encode_head(Fetch{order.source, order.span, offset}), 3 * kPieceTimeout,
                 [this, write, go_on](Result<std::string> reply) {
                   if (!reply.ok()) return go_on(reply.status());
                   environment_.runtime.offload(
                       lane_, [write, bytes = *std::move(reply)] { return write(bytes); }, go_on);
                 });
}

}  // namespace weir::gateway
