#include "gateway/wan/span_transfers.h"

namespace weir::gateway {
namespace {

// The next ones ask where to begin while the first is being sent.
constexpr size_t kSendingMax = 32;
constexpr size_t kSendingOfAChainMin = 2;
// A piece takes about a round trip, so only a node that hangs needs this long.
constexpr Duration kPieceTimeout = 10s;

}  // namespace

void SpanTransfers::send(Order order) {
  Chain& chain = chains_[order.source];
  chain.waiting.push_back(std::move(order));
  advance();
}

void SpanTransfers::advance() {
  for (auto& [source, chain] : chains_) begin_more(chain);
  std::erase_if(chains_, [](const auto& chain) { return chain.second.sending.empty(); });
  while (const TransferPtr transfer = next_to_send()) {
    const uint64_t room = window_.room(environment_.runtime.now());
    if (room == 0) return;
    last_served_ = transfer->order.source;
    send_piece(transfer, std::min(room, transfer->order.span.size_bytes - *transfer->offset));
  }
}

void SpanTransfers::begin_more(Chain& chain) {
  const size_t sending_max = std::max(kSendingMax / chains_.size(), kSendingOfAChainMin);
  for (; chain.sending.size() < sending_max && !chain.waiting.empty(); chain.waiting.pop_front()) {
    const auto transfer = std::make_shared<Transfer>(Transfer{std::move(chain.waiting.front())});
    chain.sending.push_back(transfer);
    const Order& order = transfer->order;
    ++transfer->pieces_under_way;
    line_.ask(order.node, Piece{order.source, order.span}, kPieceTimeout,
              std::bind_front(&SpanTransfers::answered, this, transfer));
  }
}

SpanTransfers::TransferPtr SpanTransfers::next_to_send() const {
  auto chain = chains_.upper_bound(last_served_);
  for (size_t looked = 0; looked < chains_.size(); ++looked, ++chain) {
    if (chain == chains_.end()) chain = chains_.begin();
    for (const TransferPtr& transfer : chain->second.sending) {
      if (transfer->offset && *transfer->offset < transfer->order.span.size_bytes) return transfer;
    }
  }
  return nullptr;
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
        if (!body.ok()) {
          end(transfer, body.status());
          return settle(body.status());
        }
        line_.send<Piece>(transfer->order.node, *std::move(body), kPieceTimeout, settle);
      });
}

void SpanTransfers::answered(const TransferPtr& transfer, const Result<Piece::Reply>& reply) {
  --transfer->pieces_under_way;
  const uint64_t size = transfer->order.span.size_bytes;
  if (reply.ok() && !transfer->offset) transfer->offset = reply->has_bytes;
  if (!reply.ok() && transfer->order.done) {
    give_up(transfer->order, reply.status());
  } else if (reply.ok() && reply->has_bytes >= size) {
    watcher_(transfer->order.source, transfer->order.node, false);
    end(transfer, ok());
  } else if (reply.ok() && transfer->pieces_under_way == 0 && *transfer->offset >= size) {
    end(transfer, unavailable("the office node has lost a part of the span"));
  }
  advance();
}

void SpanTransfers::end(const TransferPtr& transfer, const Status& outcome) {
  if (!transfer->order.done) return;
  chains_.at(transfer->order.source).sending.remove(transfer);
  std::exchange(transfer->order.done, nullptr)(outcome);
}

// The chain's later spans would each have to time out at a node that hangs, and would meanwhile go
// ahead of the one that has failed. They are asked for again, in order.
void SpanTransfers::give_up(const Order& like, const Status& why) {
  watcher_(like.source, like.node, true);
  Chain& chain = chains_.at(like.source);
  std::vector<Callback<Status>> ended;
  const auto ends = [&](Order& order) {
    if (order.node == like.node) ended.push_back(std::exchange(order.done, nullptr));
  };
  for (const TransferPtr& transfer : chain.sending) ends(transfer->order);
  std::ranges::for_each(chain.waiting, ends);
  chain.sending.remove_if([](const TransferPtr& transfer) { return !transfer->order.done; });
  std::erase_if(chain.waiting, [](const Order& order) { return !order.done; });
  const Status outcome = absl::IsResourceExhausted(why) ? why : unavailable("{}", message_of(why));
  for (Callback<Status>& done : ended) done(outcome);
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
  line_.exchange(
      order.node, Fetch::kVerb, tagged::encode_head(Fetch{order.source, order.span, offset}),
      3 * kPieceTimeout, [this, transfer, write, go_on](Result<std::string> reply) {
        std::string_view bytes = reply.ok() ? std::string_view(*reply) : "";
        const Status given = reply.ok() ? take_reply<Nothing>(bytes).status() : reply.status();
        if (!absl::IsNotFound(given))
          watcher_(transfer->order.source, transfer->order.node, !given.ok());
        if (!given.ok()) return go_on(given);
        environment_.runtime.offload(
            lane_, [write, bytes = *std::move(reply)] { return write(bytes); }, go_on);
      });
}

}  // namespace weir::gateway
