#pragma once

#include <memory>
#include <optional>

#include "net/http.h"
#include "net/listener.h"

namespace weir {

struct Principal {
  std::string name;
  Role role = Role::anyone;
  TokenScope scope;
  Status standing;  // an error once it has expired
};

// Who holds this secret, if anyone. Called from many threads.
using Authenticator = std::function<std::optional<Principal>(const std::string& token)>;

// Each request has a thread, so a handler may block, and must be thread-safe. The token comes
// from `Authorization: Token`, `Bearer` or `Basic` (the password), or from the parameter `p`.
class HttpServer {
 public:
  using Handler = std::function<HttpResponse(HttpRequest&)>;

  static constexpr size_t kHeldBytesMax = size_t{320} << 20;

  // Bodies in memory are kept to about `held_bytes_max` in all (body_room.h). One that does not fit
  // gets 503. Readers have as much again, so they cannot stop writers.
  explicit HttpServer(Authenticator authenticator, size_t held_bytes_max = kHeldBytesMax);
  ~HttpServer();

  // Before `serve`. A path that ends in "/*" matches all below it. GET also answers HEAD. A body
  // past `body_bytes_max`, before or after gunzip, gets 413.
  void route(const std::string& method, const std::string& path, Role role, Handler handler,
             size_t body_bytes_max = size_t{1} << 20);

  // Before `serve`. `observe` hears of each request that gets a 4xx without reaching its handler.
  void on_refusal(std::function<void(const HttpRequest&)> observe);

  // Before `serve`. `observe` hears, with ok, of a token's first request on each connection. It
  // also hears of each 401 and 403, with its cause.
  void on_attempt(std::function<void(const HttpRequest&, const Status&)> observe);

  // Before `serve`. `learn` blocks until this node knows of every change of tokens, and is called
  // from many threads. While it fails, an unknown token gets 503, and not 401, on which Telegraf
  // would drop its batch. Each request's TokenPass uses it too. /status and /metrics never wait for
  // it.
  void learn_tokens_with(TokenPass::Check learn);
  Status learn_tokens() const;
  // The same for a client that has proved no token. Only a few of those may wait at once.
  bool learns_tokens_for_a_stranger() const;

  // Before `serve`. `confirm` runs before each handler for admins or editors, and may block while
  // this node learns of revocations. Its error is the answer; otherwise the token is checked once
  // more.
  void confirm_admins_with(std::function<Status(const HttpRequest&)> confirm);

  // Before `serve`. Each answer gets this header. `value` is called from many threads.
  void add_header(std::string name, std::function<std::string()> value);

  // Returns the port, once listening.
  Result<uint16_t> serve(const ListenOptions& options);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace weir
