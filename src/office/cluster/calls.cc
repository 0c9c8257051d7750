#include "office/cluster/calls.h"

namespace weir::office {
namespace {

// A message is one of these or a request's id, then the nonce, then the body.
constexpr uint8_t kSuccess = 0xff;
constexpr uint8_t kFailure = 0xfe;
// Or it is this, and then such messages, each after its length.
constexpr uint8_t kBundle = 0xfd;

std::string envelope(uint8_t id, uint64_t nonce) {
  std::string message;
  ByteWriter out(message);
  out.fixed(id);
  out.fixed(nonce);
  return message;
}

std::string bundle_of(const std::vector<std::string>& messages) {
  std::string bundle;
  ByteWriter out(bundle);
  out.fixed(kBundle);
  for (const std::string& message : messages) out.sized(message);
  return bundle;
}

Status read_failure(ByteReader& in) {
  const auto code = static_cast<absl::StatusCode>(in.fixed<uint8_t>());
  if (code == absl::StatusCode::kOk) return corrupt("a failure without a code");
  return {code, std::string(in.rest())};
}

}  // namespace

Calls::Calls(Environment environment, std::string channel, Priority priority)
    : environment_(environment), channel_(std::move(channel)), priority_(priority) {
  environment_.transport.listen(channel_, [this](const NodeName& from, const std::string& message) {
    receive(from, message);
  });
}

std::string Calls::begin(uint8_t id, Duration timeout, const NodeName& to, RawDone done) {
  const uint64_t nonce = environment_.runtime.random();
  const Duration deadline = environment_.runtime.now() + timeout;
  waiting_[nonce] = {to, deadline, std::move(done)};
  wake_by(deadline);
  return envelope(id, nonce);
}

// Nearly all calls are answered, so a timer for each would only wake the loop for nothing.
void Calls::wake_by(Duration deadline) {
  if (!timers_.empty() && *timers_.begin() <= deadline) return;
  timers_.insert(deadline);
  environment_.runtime.after(std::max<Duration>(deadline - environment_.runtime.now(), 0s),
                             [this, deadline] {
                               timers_.erase(deadline);
                               expire();
                             });
}

void Calls::expire() {
  const Duration now = environment_.runtime.now();
  std::map<std::pair<Duration, uint64_t>, NodeName> overdue;
  std::optional<Duration> next;
  for (const auto& [nonce, call] : waiting_) {
    if (call.deadline <= now) {
      overdue[{call.deadline, nonce}] = call.to;
    } else {
      next = std::min(call.deadline, next.value_or(call.deadline));
    }
  }
  if (next) wake_by(*next);
  for (const auto& [key, to] : overdue) finish(key.second, unavailable("{} did not answer", to));
}

void Calls::finish(uint64_t nonce, Result<std::string_view> reply) {
  if (auto call = waiting_.extract(nonce)) call.mapped().done(std::move(reply));
}

void Calls::respond(const NodeName& to, uint64_t nonce, const Result<std::string>& reply) {
  std::string message = envelope(reply.ok() ? kSuccess : kFailure, nonce);
  if (reply.ok()) {
    message += *reply;
  } else {
    message += static_cast<char>(reply.status().code());
    message += message_of(reply.status());
  }
  send(to, std::move(message));
}

void Calls::send(const NodeName& to, std::string message) {
  if (priority_ == Priority::bulk)
    return environment_.transport.send_bulk(to, channel_, std::move(message));
  if (held_) return (*held_)[to].push_back(std::move(message));
  environment_.transport.send(to, channel_, std::move(message));
}

void Calls::together(absl::FunctionRef<void()> act) {
  if (held_) return act();
  auto& held = held_.emplace();
  act();
  auto leaving = std::move(held);
  held_.reset();
  for (auto& [to, messages] : leaving) {
    send(to, messages.size() == 1 ? std::move(messages.front()) : bundle_of(messages));
  }
}

void Calls::receive(const NodeName& from, std::string_view message) {
  ByteReader in(message);
  if (in.fixed<uint8_t>() != kBundle) return handle(from, message);
  together([&] {
    while (in.ok() && !in.rest().empty()) handle(from, in.sized());
  });
}

void Calls::handle(const NodeName& from, std::string_view message) {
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
