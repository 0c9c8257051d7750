#include "pg/server.h"

#include "node/access_log.h"
#include "pg/conversation.h"
#include "pg/login.h"

namespace weir::pg {
namespace {

constexpr Duration kLoginTimeout = 10s;
// For a client that stops in the middle of a message, its own or ours; or the time limit if longer.
constexpr Duration kStallTimeout = 2min;

class Server {
 public:
  Server(Host& host, SqlEngine& engine, signin::Passwords* people)
      : http_(host.http()),
        tokens_(host.tokens()),
        people_(people),
        log_(host.access_log()),
        engine_(engine) {}

  Status open(const ListenOptions& options) {
    tls_ = options.tls;
    WEIR_ASSIGN(listener_, Listener::open(options, std::bind_front(&Server::attend, this)));
    return ok();
  }

 private:
  // All that lasts from one message of a client to the next.
  struct Visit {
    Visit(Server& host, Socket& socket) : server(host), channel(socket) {}
    ~Visit() {
      const std::lock_guard lock(server.mutex_);
      server.sessions_.erase(key);
    }

    Server& server;
    Channel channel;
    TokenPass pass;
    std::unique_ptr<Session> session;
    std::optional<Variables> variables;
    std::optional<Executor> executor;
    uint64_t key = 0;
  };

  OnInput attend(Socket& socket, Place& place) {
    const auto visit = std::make_shared<Visit>(*this, socket);
    const auto end_with = [visit, &socket](const Status& error) {
      visit->channel.send_error(error, "FATAL");
      if (visit->channel.flush().ok()) socket.linger(1s);
    };
    Result<AnswerMessages> answer = admit(socket, *visit, place);
    if (!answer.ok()) end_with(answer.status());
    if (!answer.ok() || !*answer) return {};
    return [end_with, answer = *std::move(answer)] {
      const Result<bool> stays = answer();
      if (!stays.ok()) end_with(stays.status());
      return Served{stays.value_or(false)};
    };
  }

  // Empty for a connection that only cancels another's statement.
  Result<AnswerMessages> admit(Socket& socket, Visit& visit, Place& place) {
    Channel& channel = visit.channel;
    socket.set_timeout(kLoginTimeout);
    WEIR_ASSIGN(Startup startup, read_startup(socket, channel, tls_));
    if (startup.cancel_key) {
      cancel(*startup.cancel_key);
      return AnswerMessages();
    }
    Caller caller{.address = socket.peer_address(), .protocol = "postgresql"};
    const std::string user = startup.parameters["user"];
    const std::optional<TokenRecord> known = tokens_.find(user);
    const Result<Login> login = people_ != nullptr && !known
                                    ? log_in_person(channel, *people_, user, caller.token)
                                    : log_in(socket, channel, tokens_, user, caller.token);
    // psql hangs up once, to ask its user for the password.
    if (!absl::IsUnavailable(login.status()))
      log_.add_attempt(caller, "user " + user, login.status());
    if (absl::IsUnauthenticated(login.status()) &&
        (!http_.learns_tokens_for_a_stranger() || tokens_.find(user) != known)) {
      return unavailable("this node may not know of that token yet");
    }
    WEIR_TRY(login.status());
    caller.scope = login->scope;
    if (!place.claim(caller.token, [check = login->check] { return check().ok(); })) {
      return no_space("too many connections");
    }
    socket.set_timeout(std::max(kStallTimeout, engine_.time_limit()));

    visit.session = engine_.open_session(caller);
    const uint64_t key = new_key();
    Variables& variables = visit.variables.emplace(user, key >> 32);
    for (const auto& [name, value] : startup.parameters) {
      // Any database name will do: there is one.
      if (name != "user" && name != "database") WEIR_TRY(variables.set(name, value, false));
    }
    variables.keep_as_defaults();

    const auto still_allowed = [this, check = login->check, caller, user] {
      Status allowed = check();
      if (!allowed.ok()) log_.add_attempt(caller, "user " + user, allowed);
      return allowed;
    };
    visit.pass = TokenPass(still_allowed, [this] { return http_.learn_tokens(); });
    Executor& executor = visit.executor.emplace(
        channel, *visit.session, variables, [&socket] { return socket.peer_hung_up(); },
        visit.pass);
    visit.key = enlist(key, executor);
    channel.compose('K', [&](std::string& out) { put(out, visit.key); });
    return begin_conversation(channel, executor, variables, still_allowed);
  }

  // Clients read the key's halves as a process id, which must be positive, and a secret.
  static uint64_t new_key() {
    return ByteReader(secure_random(sizeof(uint64_t))).fixed<uint64_t>() >> 2 | uint64_t{1} << 62;
  }

  uint64_t enlist(uint64_t key, Executor& executor) {
    const std::lock_guard lock(mutex_);
    sessions_[key] = &executor;
    return key;
  }

  void cancel(uint64_t key) {
    const std::lock_guard lock(mutex_);
    if (const auto found = sessions_.find(key); found != sessions_.end()) found->second->cancel();
  }

  const HttpServer& http_;
  const TokenTable& tokens_;
  signin::Passwords* const people_;
  AccessLog& log_;
  SqlEngine& engine_;
  TlsContext tls_;
  std::mutex mutex_;
  std::map<uint64_t, Executor*> sessions_;
  std::unique_ptr<Listener> listener_;
};

}  // namespace
}  // namespace weir::pg

namespace weir {

void mount_postgresql(Host& host, SqlEngine& engine, signin::Passwords* people) {
  ListenOptions options = host.config().clients;
  options.address = host.config().pg_address;
  options.cuts_idle = false;
  if (options.address.empty()) return;
  host.on_run([options, server = std::make_shared<pg::Server>(host, engine, people)] {
    return server->open(options);
  });
}

}  // namespace weir
