#include "transfer/framing.h"

#include "base/tagged.h"

namespace weir::transfer {
namespace {

std::string framed(const std::string& record) {
  std::string out;
  ByteWriter(out).fixed(static_cast<uint32_t>(record.size()));
  return out + record;
}

}  // namespace

Answer Answer::of(uint64_t number, Duration held_for, const Status& status) {
  return {number, held_for, static_cast<uint32_t>(status.code()),
          message_of(status).substr(0, kItemBytesMax)};
}

Status Answer::status() const {
  constexpr auto kCodeMax = static_cast<uint32_t>(absl::StatusCode::kUnauthenticated);
  return {static_cast<absl::StatusCode>(std::min(code, kCodeMax)), error};
}

std::string frame(const Request& request) { return framed(tagged::encode(request)); }
std::string frame(const Answer& answer) { return framed(tagged::encode(answer)); }

Result<Request> parse_request(std::string_view record) { return tagged::decode<Request>(record); }

Result<Answer> parse_answer(std::string_view record) {
  Result<Answer> answer = tagged::decode<Answer>(record);
  if (answer.ok()) answer->held_for = std::clamp<Duration>(answer->held_for, 0s, 24h);
  return answer;
}

std::string_view take_frame(std::string_view& message) {
  ByteReader in(message);
  const std::string_view record = in.raw(in.fixed<uint32_t>());
  message = in.rest();
  return record;
}

}  // namespace weir::transfer
