// Requests and replies between office nodes, over a Transport that may lose either.
#pragma once

#include <absl/functional/function_ref.h>

#include <functional>
#include <map>
#include <set>
#include <string>

#include "base/environment.h"
#include "base/tagged.h"

namespace weir::office {

// A Request is a tagged struct with a `Reply` type and a `kId` that is unique on its channel. Each
// call has a fresh random nonce, so a reply always postdates the call that it answers.
class Calls {
 public:
  template <class Request>
  using Respond = Callback<Result<typename Request::Reply>>;

  // Bulk messages may overtake each other (Transport::send_bulk).
  Calls(Environment environment, std::string channel, Priority priority = Priority::normal);

  // `done` runs exactly once, never before this returns. A timeout is `unavailable`.
  template <class Request>
  void call(const NodeName& to, const Request& request, Duration timeout, Respond<Request> done) {
    std::string message = begin(Request::kId, timeout, to,
                                [done = std::move(done)](Result<std::string_view> reply) mutable {
                                  if (!reply.ok()) return done(reply.status());
                                  done(tagged::decode<typename Request::Reply>(*reply));
                                });
    tagged::append(message, request);
    send(to, std::move(message));
  }

  // Runs `act`. The calls and replies that it makes to one node then leave as one message, which
  // costs about as much as one of them.
  void together(absl::FunctionRef<void()> act);

  // `handler` may respond later, or never.
  template <class Request>
  void serve(std::function<void(const NodeName& from, Request, Respond<Request>)> handler) {
    handlers_[Request::kId] = [this, handler = std::move(handler)](
                                  const NodeName& from, uint64_t nonce, std::string_view body) {
      Result<Request> request = tagged::decode<Request>(body);
      if (!request.ok()) return respond(from, nonce, request.status());
      handler(from, *std::move(request), [this, from, nonce](auto reply) {
        if (!reply.ok()) return respond(from, nonce, reply.status());
        respond(from, nonce, tagged::encode(*reply));
      });
    };
  }

 private:
  using RawDone = Callback<Result<std::string_view>>;
  struct Call {
    NodeName to;
    Duration deadline{};
    RawDone done;
  };

  std::string begin(uint8_t id, Duration timeout, const NodeName& to, RawDone done);
  void wake_by(Duration deadline);
  void expire();
  void finish(uint64_t nonce, Result<std::string_view> reply);
  void respond(const NodeName& to, uint64_t nonce, const Result<std::string>& reply);
  void send(const NodeName& to, std::string message);
  void receive(const NodeName& from, std::string_view message);
  void handle(const NodeName& from, std::string_view message);

  Environment environment_;
  std::string channel_;
  Priority priority_;
  std::map<uint64_t, Call> waiting_;  // by nonce
  std::set<Duration> timers_;
  std::optional<std::map<NodeName, std::vector<std::string>>> held_;  // during `together`
  std::map<uint8_t, std::function<void(const NodeName&, uint64_t, std::string_view)>> handlers_;
};

// The reply to a request that needs none but success.
struct Done {};

}  // namespace weir::office
