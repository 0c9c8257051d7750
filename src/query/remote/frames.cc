#include "query/remote/frames.h"

#include <array>

#include "net/socket.h"

namespace weir {
namespace {

constexpr size_t kHeldBytesMax = size_t{32} << 10;

struct WireError {
  uint8_t code = 0;
  std::string message;
};

}  // namespace

void append_frame(std::string& out, FrameKind kind, std::string_view body) {
  ByteWriter writer(out);
  writer.fixed(static_cast<uint32_t>(body.size()));
  writer.fixed(kind);
  writer.raw(body);
}

Status read_frame(Socket& socket, Frame& frame) {
  std::array<char, Frame::kHeaderBytes> header{};
  WEIR_TRY(socket.read(header.data(), header.size()));
  ByteReader reader({header.data(), header.size()});
  const auto size = reader.fixed<uint32_t>();
  frame.kind = reader.fixed<FrameKind>();
  if (size > Frame::kBodyBytesMax) return corrupt("a frame of {} bytes", size);
  frame.body.resize(size);
  return size == 0 ? ok() : socket.read(frame.body.data(), size);
}

bool take_frame(std::string_view& bytes, Frame& frame) {
  ByteReader reader(bytes);
  const auto size = reader.fixed<uint32_t>();
  frame.kind = reader.fixed<FrameKind>();
  frame.body = reader.raw(size);
  if (reader.ok()) bytes = reader.rest();
  return reader.ok();
}

std::string encode_error(const Status& error) {
  return wire::encode(WireError{static_cast<uint8_t>(error.code()), message_of(error)});
}

Status decode_error(std::string_view body) {
  WEIR_ASSIGN(const WireError error, wire::decode<WireError>(body));
  if (error.code == 0) return corrupt("an error without a code");
  return {static_cast<absl::StatusCode>(error.code), error.message};
}

Status FrameWriter::write(FrameKind kind, std::string_view body) {
  if (body.size() > Frame::kBodyBytesMax) {
    return too_large("a batch of rows takes more than {} MiB", Frame::kBodyBytesMax >> 20);
  }
  append_frame(pending_, kind, body);
  const bool may_wait = kind == FrameKind::head || kind == FrameKind::data;
  return may_wait && pending_.size() < kHeldBytesMax ? ok() : flush();
}

Status FrameWriter::flush() {
  Status written = socket_.write(pending_);
  pending_.clear();
  return written;
}

Status FrameWriter::finish(const Result<std::string>& outcome) {
  return outcome.ok() ? write(FrameKind::end, *outcome)
                      : write(FrameKind::error, encode_error(outcome.status()));
}

}  // namespace weir
