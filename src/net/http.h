// HTTP as handlers and clients see it.
#pragma once

#include <boost/json/value.hpp>
#include <functional>
#include <map>
#include <string>
#include <string_view>

#include "base/status.h"
#include "base/time.h"
#include "net/caller.h"
#include "net/on_input.h"
#include "net/token_pass.h"

namespace weir {

// What a route needs, or a token grants. `admin` may do everything, and `editor` may also read.
// No token has `read_in_scope`. It is for a route that heeds the caller's scope, and a token with a
// scope may use no other.
enum class Role : uint8_t { anyone, read, write, admin, gateway, editor, read_in_scope = 255 };

inline bool grants(Role held, Role needed) {
  return held == needed || held == Role::admin || (held == Role::editor && needed == Role::read);
}

class Socket;

struct HttpRequest {
  // Shorter than any client's patience.
  static constexpr Duration kAtOnce = 500ms;

  std::string method;
  std::string path;                            // percent-decoded, without the query
  std::map<std::string, std::string> query;    // decoded
  std::map<std::string, std::string> headers;  // names in lower case
  std::string body;                            // whole, and already gunzipped
  std::string principal;                       // the name of the caller's token
  // Whether the caller has hung up. Valid while the handler and its stream run.
  std::function<bool()> abandoned;
  // Cuts the connection, from any thread. Valid for as long.
  std::function<void()> hang_up = [] {};
  // When it reached this machine, on the monotonic clock, plus the time that its upload took.
  // A connection's first request is dated back by the time that the TLS handshake took.
  Duration arrived_at{};
  Duration upload_took{};  // from its head to the end of its body
  // It is its connection's first, and the connection was made just before it was read.
  bool came_at_once = false;
  bool is_in_crowd = false;  // as in Place
  std::string address;       // of the caller's machine
  TokenScope scope;          // of its token
  TokenPass pass;

  Caller caller() const { return {.token = principal, .address = address, .scope = scope}; }

  // Fails if the caller has given up, and so may have gone on to ask for something else. Call it
  // just before changing anything. A caller that connects, sends and leaves has not given up.
  Status check_still_wanted() const;

  // Empty if absent.
  std::string parameter(const std::string& name) const;
  std::string header(const std::string& lower_case_name) const;
};

// Takes the next piece of a body, and fails once the other side has gone.
using BodySink = std::function<Status(std::string_view piece)>;

struct HttpResponse {
  int status = 200;
  std::string content_type;
  std::string body;
  std::map<std::string, std::string> headers;
  // If set, produces the rest of the body, after `body`. An error cuts the connection without the
  // closing chunk, so that no client mistakes a part for the whole.
  std::function<Status(const BodySink&)> stream;
  // If set, the status is 101 and this takes the connection over.
  std::function<OnInput(Socket&)> upgrade;
  std::string reason;  // in the status line, if not the usual words
  // If set, the real response is what this gives to `finish`, once and from any thread. Until then
  // the request stays valid, and takes no thread.
  std::function<void(std::function<void(HttpResponse)> finish)> deferred;
  // If set, the same holds until this has ended. The handler then goes on with `then`.
  Await await;
  std::function<HttpResponse()> then;
};

std::string percent_decoded(const std::string& text);
// A query string, or a body in that form.
std::map<std::string, std::string> parse_form(std::string text);

HttpResponse json_response(const boost::json::value& body, int status = 200);

// {"error": ..., "code": ..., "message": ...}, which InfluxDB's v1 and v2 clients both read.
// invalid is 400, forbidden 403, not_found 404, refused 409, too_large 413, and the rest 503.
HttpResponse error_response(const Status& error);

// The inverse: ok for a 2xx, else the error that the response carries.
Status status_of(const HttpResponse& response);

Result<boost::json::object> parse_json_object(std::string_view text);

}  // namespace weir
