#include "transfer/stream.h"

#include <span>

#include "base/await.h"

namespace weir::transfer {
namespace {

// Sixteen parts of a span's hash, which a processor works on side by side.
constexpr size_t kChunkBytes = 512 << 10;
constexpr Duration kLoopPatience = 10s;

std::span<char> chunk_buffer(uint64_t bytes_left) {
  thread_local std::string buffer;
  const size_t size = std::min<uint64_t>(bytes_left, kChunkBytes);
  if (buffer.size() < size) buffer.resize(size);
  return {buffer.data(), size};
}

Result<std::string> read_frame(Socket& socket) {
  uint32_t size = 0;
  WEIR_TRY(socket.read(reinterpret_cast<char*>(&size), sizeof size));
  if (size > kRecordBytesMax) return invalid("a record of {} bytes", size);
  std::string record(size, '\0');
  WEIR_TRY(socket.read(record.data(), size));
  return record;
}

Result<Outcome> try_to_ask(Socket& socket, Piece& piece, bool wants_more_lines) {
  const Duration asked_at = monotonic_now();
  WEIR_TRY(socket.write(frame(Request{piece.ask(), 0, wants_more_lines})));
  WEIR_ASSIGN(const std::string record, read_frame(socket));
  WEIR_ASSIGN(const Answer answer, parse_answer(record));
  if (!answer.status().ok()) return Outcome{answer.status(), true};
  Outcome outcome{.on_the_way = monotonic_now() - asked_at - answer.held_for};
  for (uint64_t left = piece.ask().extent.bytes; left > 0;) {
    const std::span<char> chunk = chunk_buffer(left);
    const Duration began = monotonic_now();
    for (size_t filled = 0; filled < chunk.size();) {
      WEIR_ASSIGN(const size_t got, socket.read_some(&chunk[filled], chunk.size() - filled));
      filled += got;
      piece.note_heard();
    }
    outcome.on_the_way += monotonic_now() - began;
    WEIR_TRY(piece.take({chunk.data(), chunk.size()}));
    left -= chunk.size();
  }
  // The kernel's times leave out how long this thread has waited for a processor.
  const Socket::Activity last = socket.last_activity();
  outcome.on_the_way =
      std::min(outcome.on_the_way, last.received_at - last.sent_at - answer.held_for);
  return outcome;
}

}  // namespace

Outcome ask_over(Socket& socket, Piece& piece, bool wants_more_lines) {
  const Result<Outcome> outcome = try_to_ask(socket, piece, wants_more_lines);
  return outcome.ok() ? *outcome : Outcome{outcome.status()};
}

// A read that fails in the middle of a piece ends the connection. The receiver then asks for the
// rest, and gets that error as a refusal.
Status answer_over(Socket& socket, absl::FunctionRef<Result<Opener>(const Request&)> find) {
  WEIR_ASSIGN(const std::string record, read_frame(socket));
  WEIR_ASSIGN(const Request request, parse_request(record));
  const Duration asked_at = socket.last_activity().received_at;
  Extent left = request.ask.extent;
  std::span<char> chunk = chunk_buffer(left.bytes);
  std::shared_ptr<const File> file;
  const Status found = [&]() -> Status {
    WEIR_ASSIGN(Opener open, find(request));
    WEIR_ASSIGN(file, open());
    return file->read_into(left.offset, chunk.data(), chunk.size());
  }();
  WEIR_TRY(socket.write(frame(Answer::of(0, monotonic_now() - asked_at, found)), found.ok()));
  while (found.ok()) {
    WEIR_TRY(socket.write({chunk.data(), chunk.size()}));
    left = {left.offset + chunk.size(), left.bytes - chunk.size()};
    if (left.bytes == 0) break;
    chunk = chunk_buffer(left.bytes);
    WEIR_TRY(file->read_into(left.offset, chunk.data(), chunk.size()));
  }
  return ok();
}

// A thread shows the first 15 letters, which are the same for all.
Lane lending_lane(Runtime& runtime) {
  return {fmt::format("lending-pieces-{}", runtime.random()), Priority::bulk};
}

Result<Opener> find_on_loop(Runtime& runtime, const Lender& lender, const std::string& asker,
                            const Ask& ask) {
  return await<Result<Opener>>(runtime, kLoopPatience,
                               [&lender, asker, ask](auto done) { done(lender.find(asker, ask)); });
}

}  // namespace weir::transfer
