// What a request and its answer look like on any wire (docs/internals/transfer.md).
#pragma once

#include "transfer/piece.h"

namespace weir::transfer {

// Tagged records.
struct Request {
  Ask ask;
  uint64_t number = 0;  // where answers may overtake each other
  // To a holder that has dialled: other requests are waiting for a connection.
  bool wants_more_lines = false;
};

// Unless it is a refusal, the piece's bytes follow.
struct Answer {
  uint64_t number = 0;
  Duration held_for{};  // by the holder, from the request until this left
  uint32_t code = 0;    // an absl::StatusCode
  std::string error;

  static Answer of(uint64_t number, Duration held_for, const Status& status);
  Status status() const;
};

inline constexpr size_t kRecordBytesMax = 4 * kItemBytesMax;

// Each is the record after its length in 4 bytes.
std::string frame(const Request& request);
std::string frame(const Answer& answer);
// These take the record without that length.
Result<Request> parse_request(std::string_view record);
Result<Answer> parse_answer(std::string_view record);
// Gives the record at the start of `message`, and leaves what follows it.
std::string_view take_frame(std::string_view& message);

}  // namespace weir::transfer
