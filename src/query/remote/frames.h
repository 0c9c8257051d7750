// Framed messages on a socket: between a node and its SQL workers, and between those and the
// replicas (docs/internals/formats/scan.md).
#pragma once

#include <string>
#include <string_view>

#include "base/status.h"
#include "base/tagged.h"

namespace weir {

class Socket;

// A request is a `head`. Its answer is any number of `head`, `data` and `pulse` frames, then one
// `end` or `error`. A pulse says only that the other side is still working.
enum class FrameKind : uint8_t { head = 1, data, pulse, end, error };

struct Frame {
  static constexpr size_t kHeaderBytes = 5;
  static constexpr size_t kBodyBytesMax = size_t{512} << 20;

  FrameKind kind = FrameKind::pulse;
  std::string body;
};

void append_frame(std::string& out, FrameKind kind, std::string_view body);

// Reuses the frame's memory.
Status read_frame(Socket& socket, Frame& frame);

// Removes a whole frame from the front of `bytes`, if there is one.
bool take_frame(std::string_view& bytes, Frame& frame);

std::string encode_error(const Status& error);
// Never ok.
Status decode_error(std::string_view body);

// Holds small frames back until the answer ends, so that a small answer takes one write.
class FrameWriter {
 public:
  explicit FrameWriter(Socket& socket) : socket_(socket) {}

  Status write(FrameKind kind, std::string_view body = {});
  Status flush();

  template <class Message>
  Status request(const Message& message) {
    append_frame(pending_, FrameKind::head, tagged::encode(message));
    return flush();
  }
  // Ends an answer with `outcome` or its error.
  Status finish(const Result<std::string>& outcome);

 private:
  Socket& socket_;
  std::string pending_;
};

}  // namespace weir
