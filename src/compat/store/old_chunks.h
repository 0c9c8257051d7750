// How release 0.4.1 moved the items of a listing: as chunks of one size, each a message. A plant
// upgrades one node at a time, so this carries the transfer's pieces to and from such a node.
#pragma once

#include "base/environment.h"
#include "store/exchange/exchange_protocol.h"
#include "transfer/lender.h"

namespace weir::storage::exchange {

// Lives on the loop.
class OldChunks final : public transfer::Carrier {
 public:
  // Each message is the request's id in 8 bytes, then the chunk.
  static constexpr std::string_view kChannel = "span-chunks";
  static constexpr uint64_t kChunkBytes = 1 << 20;

  // `lender` must outlive it.
  OldChunks(Environment environment, const transfer::Lender& lender);

  void carry(const std::string& holder, const transfer::PiecePtr& piece) override;
  uint64_t fit(uint64_t /*room_bytes*/) const override { return kChunkBytes; }

  void serve(const NodeName& from, const Request& request, const ChunkOf& chunk);
  // Does nothing unless it refuses a chunk.
  void take(const NodeName& from, const Reply& reply);

 private:
  struct Awaited {
    NodeName holder;
    std::weak_ptr<transfer::Piece> piece;
    Duration asked_at{};
  };

  void end(const NodeName& from, uint64_t id, Result<std::string> chunk);

  Environment environment_;
  const transfer::Lender& lender_;
  std::map<uint64_t, Awaited> awaited_;
  Lifetime lifetime_;
};

}  // namespace weir::storage::exchange
