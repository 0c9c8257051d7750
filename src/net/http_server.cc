#include "net/http_server.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>

#include <atomic>

#include "base/log.h"
#include "net/body_room.h"
#include "net/gzip.h"
#include "net/http_connection.h"

namespace weir {
namespace {

// A stranger may hold a connection only briefly; a client with a token may idle between requests.
constexpr Duration kStrangerTimeout = 10s;
constexpr Duration kClientTimeout = 120s;
constexpr size_t kWaitingStrangersMax = 32;

struct Route {
  std::string method;
  std::string path;
  Role role;
  HttpServer::Handler handler;
  size_t body_bytes_max;
  bool heeds_scope;

  bool covers(const std::string& target) const {
    return path.ends_with("/*") ? target.starts_with(path.substr(0, path.size() - 1))
                                : target == path;
  }
};

std::string token_of(const HttpRequest& request) {
  using Halves = std::pair<std::string, std::string>;
  const auto [scheme, secret] =
      Halves(absl::StrSplit(request.header("authorization"), absl::MaxSplits(' ', 1)));
  std::string token = secret;
  if (absl::AsciiStrToLower(scheme) == "basic") absl::Base64Unescape(secret, &token);
  // InfluxDB's clients also send "Token USER:PASSWORD". No token holds a colon.
  token.erase(0, token.rfind(':') + 1);
  absl::StripAsciiWhitespace(&token);
  return token.empty() ? request.parameter("p") : token;
}

Status unknown_token() {
  return absl::UnauthenticatedError(
      "authorization failed: send `Authorization: Token ...` with a valid token");
}

// No further piece leaves once the token has ended.
void guard_stream(HttpResponse& response, TokenPass pass) {
  response.stream = [stream = std::move(response.stream),
                     pass = std::move(pass)](const BodySink& sink) mutable {
    return stream([&](std::string_view piece) {
      WEIR_TRY(pass.renew());
      return sink(piece);
    });
  };
}

Status read_body(HttpConnection& connection, const Route& route, BodyRoom::Holding& holding,
                 HttpRequest& request) {
  const auto may_grow_to = [&](size_t bytes) {
    if (bytes <= route.body_bytes_max) return holding.grow_to(bytes);
    return too_large("the body is larger than the limit of {} bytes", route.body_bytes_max);
  };
  const Duration began = monotonic_now();
  WEIR_ASSIGN(request.body, connection.read_body(may_grow_to));
  holding.note_arrival();
  request.upload_took = monotonic_now() - began;
  request.arrived_at = connection.arrival_of_body();
  const std::string encoding = absl::AsciiStrToLower(request.header("content-encoding"));
  if (encoding.empty() || encoding == "identity") return ok();
  if (encoding != "gzip") return invalid("the only Content-Encoding understood is gzip");
  WEIR_ASSIGN(request.body, gunzip(request.body, may_grow_to));
  return ok();
}

}  // namespace

struct HttpServer::State {
  Authenticator authenticator;
  BodyRoom room;
  BodyRoom readers_room;
  std::vector<Route> routes;
  std::function<void(const HttpRequest&)> observe_refusal;
  std::function<void(const HttpRequest&, const Status&)> observe_attempt = [](auto&&...) {};
  TokenPass::Check learn_tokens = [] { return ok(); };
  std::function<Status(const HttpRequest&)> confirm_admin;
  std::map<std::string, std::function<std::string()>> added_headers;
  mutable std::atomic<size_t> waiting_strangers = 0;
  TlsContext tls;
  std::unique_ptr<Listener> listener;

  bool learns_for_a_stranger() const {
    const bool has_learned = ++waiting_strangers <= kWaitingStrangersMax && learn_tokens().ok();
    --waiting_strangers;
    return has_learned;
  }

  Status check_token(const std::string& secret) const {
    const std::optional<Principal> caller = authenticator(secret);
    return caller ? caller->standing : absl::UnauthenticatedError("this token was revoked");
  }

  Result<const Route*> admit(HttpRequest& request) const {
    const std::string method = request.method == "HEAD" ? "GET" : request.method;
    const auto route = std::ranges::find_if(routes, [&](const Route& candidate) {
      return candidate.method == method && candidate.covers(request.path);
    });
    if (route != routes.end() && route->role == Role::anyone) return &*route;

    const std::string token = token_of(request);
    std::optional<Principal> caller = authenticator(token);
    const bool is_local = request.path == "/status" || request.path == "/metrics";
    if (!caller && !token.empty() && !is_local) {
      if (!learns_for_a_stranger()) {
        return unavailable("this node may not know of that token yet");
      }
      caller = authenticator(token);  // it may have been learned just now
    }
    if (!caller) return unknown_token();
    request.principal = caller->name;
    request.scope = std::move(caller->scope);
    WEIR_TRY(caller->standing);
    if (route == routes.end())
      return not_found("there is no {} {} on this kind of node", request.method,
                       absl::CHexEscape(request.path));
    if (!request.scope.is_whole() && !route->heeds_scope) {
      return forbidden("the token '{}' sees only some series, and cannot use {} {}", caller->name,
                       method, route->path);
    }
    if (grants(caller->role, route->role)) return &*route;
    return forbidden("the token '{}' lacks the role for {} {}", caller->name, method, route->path);
  }

  HttpResponse refuse(const HttpRequest& request, const Status& why) const {
    if (observe_refusal && !absl::IsUnavailable(why)) observe_refusal(request);
    return error_response(why);
  }

  // What lasts from one request of a connection to the next.
  struct Visit {
    Place& place;
    std::string address;
    std::string secret;  // that has claimed the place
    std::string logged_in;
    Result<HttpRequest> request = absl::CancelledError();
    std::optional<HttpResponse> response;  // to that, until it is sent
    std::function<HttpResponse()> then;    // in its place, while the handler awaits something
  };

  // For a request whose token works.
  Status seat(Socket& socket, Visit& visit, HttpRequest& request) const {
    const std::string secret = token_of(request);
    const auto check = [this, secret] { return check_token(secret); };
    request.pass = TokenPass(check, std::ref(learn_tokens));
    if (secret == visit.secret) return ok();
    if (!visit.place.claim(request.principal, [check] { return check().ok(); })) {
      return unavailable("too many connections");
    }
    visit.secret = secret;
    socket.set_timeout(kClientTimeout);
    return ok();
  }

  HttpResponse answer(Socket& socket, HttpConnection& connection, HttpRequest& request,
                      Visit& visit) {
    const Result<const Route*> route = admit(request);
    if (!request.principal.empty() && (route.ok() || check_token(token_of(request)).ok())) {
      if (const Status seated = seat(socket, visit, request); !seated.ok())
        return refuse(request, seated);
    }
    if (!route.ok()) return refuse(request, route.status());
    // No route for strangers takes a body, so they hold no memory.
    if ((*route)->role == Role::anyone) return handle(**route, request);
    if (std::exchange(visit.logged_in, request.principal) != request.principal)
      observe_attempt(request, ok());
    const bool reads = (*route)->role == Role::read;
    BodyRoom::Holding holding(reads ? readers_room : room, request.principal, request.hang_up);
    if (const Status read = read_body(connection, **route, holding, request); !read.ok()) {
      return refuse(request, read);
    }
    const bool confirms = grants((*route)->role, Role::editor) && confirm_admin;
    const Status confirmed = confirms ? confirm_admin(request) : ok();
    // The token may have been revoked while the body came, or while the node asked its peers.
    if (const Status again = request.pass.check(); !again.ok()) return refuse(request, again);
    if (!confirmed.ok()) return refuse(request, confirmed);
    if (confirms && request.method != "GET") {
      const Status wanted = request.check_still_wanted();
      if (!wanted.ok()) return refuse(request, wanted);
    }
    return guard(handle(**route, request), request, reads);
  }

  HttpResponse guard(HttpResponse response, const HttpRequest& request, bool reads) const {
    if (response.await) return response;
    // A query asks the peers in its handler, so only now does the node know of every revocation.
    if (reads) {
      if (const Status again = request.pass.check(); !again.ok()) return refuse(request, again);
    }
    if (response.stream) guard_stream(response, request.pass);
    return response;
  }

  static HttpResponse handle(const Route& route, HttpRequest& request) {
    try {
      return route.handler(request);
    } catch (const std::invalid_argument& error) {
      // Boost.JSON throws these two for a value of the wrong kind and a missing key.
      return error_response(invalid("a value has the wrong type: {}", error.what()));
    } catch (const std::out_of_range& error) {
      return error_response(invalid("a value is missing: {}", error.what()));
    }
  }

  // False if the connection is over. Otherwise the visit has a response.
  bool take_request(Socket& socket, HttpConnection& connection, Visit& visit) {
    Result<HttpRequest>& request = visit.request = connection.read_head();
    if (absl::IsUnavailable(request.status())) return false;
    if (!request.ok()) {
      HttpResponse refusal = error_response(request.status());
      refusal.headers["Connection"] = "close";
      connection.respond(std::move(refusal));
      return false;
    }
    request->address = visit.address;
    request->is_in_crowd = visit.place.is_in_crowd();
    visit.response = answer(socket, connection, *request, visit);
    return true;
  }

  Served serve_requests(Socket& socket, HttpConnection& connection, Visit& visit) {
    do {
      if (visit.then) visit.response = guard(std::exchange(visit.then, {})(), *visit.request, true);
      if (!visit.response && !take_request(socket, connection, visit)) return {};
      HttpResponse response = std::exchange(visit.response, std::nullopt).value();
      if (response.await) {
        visit.then = std::move(response.then);
        return {.await = std::move(response.await)};
      }
      if (response.deferred) {
        return {.await = [&visit, deferred = std::move(response.deferred)](const auto& resume) {
          deferred([&visit, resume](HttpResponse real) {
            visit.response = std::move(real);
            resume();
          });
        }};
      }
      if (response.status == 401 || response.status == 403) {
        observe_attempt(*visit.request, status_of(response));
      }
      for (const auto& [name, value] : added_headers) response.headers[name] = value();
      if (!visit.place.is_held()) connection.end_after_response();
      const bool goes_on = connection.respond(std::move(response));
      visit.request = absl::CancelledError();  // frees its body
      if (!goes_on) return {.stays_open = connection.upgraded() != nullptr};
    } while (connection.has_read_ahead());
    return {.stays_open = true};
  }

  OnInput greet(Socket& socket, Place& place) {
    socket.set_timeout(kStrangerTimeout);
    const Duration greeted_at = socket.last_activity().received_at;
    if (const Status secured = tls ? socket.accept_tls(tls) : ok(); !secured.ok()) {
      log::debug("{}", message_of(secured));
      return {};
    }
    const auto connection =
        std::make_shared<HttpConnection>(socket, tls ? monotonic_now() - greeted_at : Duration{});
    return [this, &socket, connection, visit = Visit{place, socket.peer_address()}]() mutable {
      const OnInput& upgraded = connection->upgraded();
      return upgraded ? upgraded() : serve_requests(socket, *connection, visit);
    };
  }
};

HttpServer::HttpServer(Authenticator authenticator, size_t held_bytes_max)
    : state_(new State{std::move(authenticator), BodyRoom(held_bytes_max),
                       BodyRoom(held_bytes_max)}) {}

HttpServer::~HttpServer() { state_->listener.reset(); }

void HttpServer::route(const std::string& method, const std::string& path, Role role,
                       Handler handler, size_t body_bytes_max) {
  WEIR_CHECK(!state_->listener);
  const bool heeds_scope = role == Role::read_in_scope;
  state_->routes.push_back({method, path, heeds_scope ? Role::read : role, std::move(handler),
                            body_bytes_max, heeds_scope});
}

void HttpServer::on_refusal(std::function<void(const HttpRequest&)> observe) {
  state_->observe_refusal = std::move(observe);
}

void HttpServer::on_attempt(std::function<void(const HttpRequest&, const Status&)> observe) {
  state_->observe_attempt = std::move(observe);
}

void HttpServer::learn_tokens_with(TokenPass::Check learn) {
  state_->learn_tokens = std::move(learn);
}

Status HttpServer::learn_tokens() const { return state_->learn_tokens(); }

bool HttpServer::learns_tokens_for_a_stranger() const { return state_->learns_for_a_stranger(); }

void HttpServer::confirm_admins_with(std::function<Status(const HttpRequest&)> confirm) {
  state_->confirm_admin = std::move(confirm);
}

void HttpServer::add_header(std::string name, std::function<std::string()> value) {
  state_->added_headers[std::move(name)] = std::move(value);
}

Result<uint16_t> HttpServer::serve(const ListenOptions& options) {
  State* state = state_.get();
  state->tls = options.tls;
  WEIR_ASSIGN(state->listener, Listener::open(options, std::bind_front(&State::greet, state)));
  return state->listener->port();
}

}  // namespace weir
