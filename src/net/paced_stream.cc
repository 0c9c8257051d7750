#include "net/paced_stream.h"

#include <algorithm>
#include <array>

#include "base/bytes.h"

namespace weir {
namespace {

// An office node waits half a second for a peer's answer, which may meet a queue each way.
constexpr Duration kMemory = 300ms;
// Two of the least may always be in flight. Where other traffic keeps a queue of 300 ms, that gives
// six connections 0.3 MB/s. A door and two replicas may send to one node on eighteen, which at a
// port of 2 MB/s adds 0.15 s to the round trip.
constexpr size_t kPieceBytesMin = size_t{8} << 10;
constexpr size_t kPieceBytesMax = size_t{1} << 20;
constexpr size_t kPiecesInWindow = 4;

}  // namespace

Status PacedWriter::write(Socket& socket, std::string_view message) {
  while (!message.empty()) {
    WEIR_ASSIGN(const size_t room, await_room(socket));
    const std::string_view piece = message.substr(0, room);
    message.remove_prefix(piece.size());
    in_flight_.push_back({monotonic_now(), piece.size()});
    in_flight_bytes_ += piece.size();
    std::string length;
    ByteWriter(length).fixed(static_cast<uint32_t>(piece.size()));
    WEIR_TRY(socket.write(length, true));
    WEIR_TRY(socket.write(piece));
  }
  return ok();
}

Result<size_t> PacedWriter::await_room(Socket& socket) {
  while (true) {
    for (const Duration since = monotonic_now() - kMemory;
         !answered_.empty() && answered_.front().written_at < since; answered_.pop_front()) {
      answered_bytes_ -= answered_.front().bytes;
    }
    const size_t piece =
        std::clamp(answered_bytes_ / kPiecesInWindow, kPieceBytesMin, kPieceBytesMax);
    const bool has_room = in_flight_bytes_ + piece <= answered_bytes_ + 2 * kPieceBytesMin;
    if (has_room) return piece;
    WEIR_TRY(take_answers(socket));
  }
}

Status PacedWriter::take_answers(Socket& socket) {
  std::array<char, 256> answers{};
  WEIR_ASSIGN(size_t count,
              socket.read_some(answers.data(), std::min(answers.size(), in_flight_.size())));
  for (; count > 0; --count, in_flight_.pop_front()) {
    answered_.push_back(in_flight_.front());
    in_flight_bytes_ -= answered_.back().bytes;
    answered_bytes_ += answered_.back().bytes;
  }
  return ok();
}

Status read_pieces(Socket& socket, std::string& message) {
  for (size_t done = 0; done < message.size();) {
    uint32_t size = 0;
    WEIR_TRY(socket.read(reinterpret_cast<char*>(&size), sizeof size));
    if (size == 0 || size > message.size() - done) return invalid("a piece of {} bytes", size);
    WEIR_TRY(socket.read(message.data() + done, size));
    WEIR_TRY(socket.write("."));
    done += size;
  }
  return ok();
}

}  // namespace weir
