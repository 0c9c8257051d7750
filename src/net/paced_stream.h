// Large messages that never fill a queue in the network.
//
// TCP sends until a packet is lost. Behind a traffic shaper that holds seconds of data, the nodes'
// reports and a query's confirmation would then wait for seconds too, and a living peer would seem
// down. So a message goes in pieces, each behind its 4-byte length, and the reader answers each
// piece with one byte. The writer keeps in flight only as much as it has both written and had
// answered in the last 300 ms. That doubles with each round trip while those are quick, and settles
// where one takes half of that time, however many connections share the queue.
#pragma once

#include <deque>

#include "net/socket.h"

namespace weir {

// For one connection.
class PacedWriter {
 public:
  // Blocks. Fails if an answer takes longer than the socket's timeout.
  Status write(Socket& socket, std::string_view message);

 private:
  struct Piece {
    Duration written_at{};
    size_t bytes = 0;
  };

  // Waits for room, and gives the largest piece that may follow.
  Result<size_t> await_room(Socket& socket);
  Status take_answers(Socket& socket);

  std::deque<Piece> in_flight_;
  std::deque<Piece> answered_;  // of late
  size_t in_flight_bytes_ = 0;
  size_t answered_bytes_ = 0;
};

// Fills `message`, which has its size already, with the pieces of a PacedWriter.
Status read_pieces(Socket& socket, std::string& message);

}  // namespace weir
