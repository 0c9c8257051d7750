#include "compat/store/old_chunks.h"

#include "base/tagged.h"

namespace weir::storage::exchange {

OldChunks::OldChunks(Environment environment, const transfer::Lender& lender)
    : environment_(environment), lender_(lender) {
  environment_.transport.listen(
      kChannel, lifetime_.guard([this](const NodeName& from, const std::string& message) {
        ByteReader in(message);
        const auto id = in.fixed<uint64_t>();
        end(from, id, std::string(in.rest()));
      }));
}

void OldChunks::carry(const std::string& holder, const transfer::PiecePtr& piece) {
  std::erase_if(awaited_, [](const auto& awaited) { return awaited.second.piece.expired(); });
  const Result<PlacedItem> placed = item_named(piece->ask().item);
  // Another kind of item is of a later release.
  if (!placed.ok()) return piece->take_answer(not_found("{} has no such item", holder), 0s);
  const Request request{placed->source, environment_.runtime.random(), placed->era,
                        ChunkOf{placed->item, piece->ask().extent.offset}};
  awaited_[request.id] = {holder, piece, environment_.runtime.now()};
  environment_.transport.send(holder, kRequestChannel, tagged::encode(request));
}

void OldChunks::take(const NodeName& from, const Reply& reply) {
  const Failure* failure = std::get_if<Failure>(&reply.answer);
  end(from, reply.id,
      failure ? unavailable("{}: {}", from, failure->message) : not_found("it has been replaced"));
}

void OldChunks::end(const NodeName& from, uint64_t id, Result<std::string> chunk) {
  const auto found = awaited_.find(id);
  if (found == awaited_.end() || found->second.holder != from) return;
  const Awaited awaited = awaited_.extract(found).mapped();
  if (const transfer::PiecePtr piece = awaited.piece.lock())
    piece->take_answer(std::move(chunk), environment_.runtime.now() - awaited.asked_at);
}

void OldChunks::serve(const NodeName& from, const Request& request, const ChunkOf& chunk) {
  const uint64_t left = chunk.item.size_bytes - std::min(chunk.item.size_bytes, chunk.offset);
  const transfer::Ask ask{name_of({request.source, request.era, chunk.item}),
                          {chunk.offset, std::min(kChunkBytes, left)}};
  lender_.read(from, ask,
               lifetime_.guard([this, from, reply = Reply{request.source, request.id, {}, Gone{}}](
                                   const Result<std::string>& bytes, Duration) mutable {
                 if (bytes.ok()) {
                   std::string message;
                   ByteWriter(message).fixed(reply.id);
                   return environment_.transport.send_bulk(from, kChannel, message + *bytes);
                 }
                 if (!absl::IsNotFound(bytes.status()))
                   reply.answer = Failure{message_of(bytes.status())};
                 environment_.transport.send(from, kReplyChannel, tagged::encode(reply));
               }));
}

}  // namespace weir::storage::exchange
