#include "office/cluster/calls.h"

namespace weir::office {
namespace {

// A message is one of these or a request's id, then the nonce, then the body.
constexpr uint8_t kSuccess = 0xff;
constexpr uint8_t kFailure = 0xfe;

std::string envelope(uint8_t id, uint64_t nonce) {
  std::string message;
  ByteWriter out(message);
  out.fixed(id);
  out.fixed(nonce);
  return message;
}

Status read_failure(ByteReader& in) {
  const auto code = static_cast<absl::StatusCode>(in.fixed<uint8_t>());
  if (code == absl::StatusCode::kOk) return corrupt("a failure without a code");
  return {code, std::string(in.rest())};
}

}  // namespace

Calls::Calls(Environment environment, std::string channel)
    : environment_(environment), channel_(std::move(channel)) {
  environment_.transport.listen(channel_, [this](const NodeName& from, const std::string& message) {
    receive(from, message);
  });
}

std::string Calls::begin(uint8_t id, Duration timeout, const NodeName& to, RawDone done) {
  const uint64_t nonce = environment_.runtime.random();
  waiting_[nonce] = std::move(done);
  environment_.runtime.after(timeout, [this, nonce, to] {
    if (waiting_.contains(nonce)) finish(nonce, unavailable("{} did not answer", to));
  });
  return envelope(id, nonce);
}

void Calls::finish(uint64_t nonce, Result<std::string_view> reply) {
  if (auto call = waiting_.extract(nonce)) call.mapped()(std::move(reply));
}

void Calls::respond(const NodeName& to, uint64_t nonce, const Result<std::string>& reply) {
  std::string message = envelope(reply.ok() ? kSuccess : kFailure, nonce);
  if (reply.ok()) {
    message += *reply;
  } else {
    message += static_cast<char>(reply.status().code());
    message += message_of(reply.status());
  }
  environment_.transport.send(to, channel_, std::move(message));
}

void Calls::receive(const NodeName& from, std::string_view message) {
  ByteReader in(message);
  const auto id = in.fixed<uint8_t>();
  const auto nonce = in.fixed<uint64_t>();
  if (!in.ok()) return;
  if (id == kSuccess) return finish(nonce, in.rest());
  if (id == kFailure) return finish(nonce, read_failure(in));
  const auto handler = handlers_.find(id);
  if (handler == handlers_.end()) {
    return respond(from, nonce,
                   too_new("{} knows no request {}", environment_.transport.self(), id));
  }
  handler->second(from, nonce, in.rest());
}

}  // namespace weir::office
