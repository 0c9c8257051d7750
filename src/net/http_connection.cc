#include "net/http_connection.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/buffer_body.hpp>
#include <boost/beast/http/parser.hpp>
#include <limits>
#include <optional>

#include "base/buffer_pool.h"
#include "base/log.h"
#include "net/upgrade.h"

namespace weir {
namespace {

namespace http = boost::beast::http;

constexpr size_t kHeadBytesMax = size_t{32} << 10;
constexpr size_t kReadBytes = size_t{16} << 10;
constexpr size_t kChunkedStepBytes = size_t{128} << 10;
// A large body is read in steps, so that the thread wakes once for each and not for every packet,
// and fills memory that is still in the cache. The last two are not awaited whole, since TLS may
// have read part of them ahead.
constexpr size_t kSizedStepBytes = size_t{256} << 10;
constexpr Duration kGatherPatience = 5ms;

std::string head_of(const HttpResponse& response, std::string_view framing, bool keep_alive) {
  std::string reason = response.reason;
  if (reason.empty()) reason = http::obsolete_reason(static_cast<http::status>(response.status));
  std::string head = fmt::format("HTTP/1.1 {} {}\r\n{}", response.status, reason, framing);
  const auto add = [&](const std::string& name, std::string value) {
    // A value may quote a user's text, which must not start a header of its own.
    std::ranges::replace_if(value, absl::ascii_iscntrl, ' ');
    head += fmt::format("{}: {}\r\n", name, value);
  };
  if (!response.content_type.empty()) add("Content-Type", response.content_type);
  if (!keep_alive) add("Connection", "close");
  add("X-Content-Type-Options", "nosniff");
  for (const auto& [name, value] : response.headers) add(name, value);
  return head + "\r\n";
}

}  // namespace

struct HttpConnection::State {
  Socket& socket;
  boost::beast::flat_buffer unparsed;
  std::optional<http::request_parser<http::buffer_body>> parser;

  // Gives the parser what it will take, reading first if it needs more.
  Status advance() {
    while (true) {
      boost::system::error_code error = http::error::need_more;
      if (unparsed.size() > 0) unparsed.consume(parser->put(unparsed.data(), error));
      if (!error || error == http::error::need_buffer) return ok();
      if (error != http::error::need_more) return invalid("bad HTTP: {}", error.message());
      if (unparsed.size() > kHeadBytesMax) return invalid("bad HTTP: a line is too long");
      char* space = static_cast<char*>(unparsed.prepare(kReadBytes).data());
      WEIR_ASSIGN(const size_t got, socket.read_some(space, kReadBytes));
      unparsed.commit(got);
    }
  }

  // Straight from the socket into the body, since most bytes that a node receives come this way.
  Result<std::string> read_sized_body(size_t size) {
    std::string body = take_buffer(size);
    size_t step_end = std::min(size, unparsed.size());
    body.resize(std::max(body.size(), step_end));
    size_t done = boost::asio::buffer_copy(boost::asio::buffer(body), unparsed.data());
    unparsed.consume(done);
    while (done < size) {
      if (done == step_end) {
        if (size - done >= 2 * kSizedStepBytes) socket.gather(kSizedStepBytes, kGatherPatience);
        step_end = std::min(size, done + kSizedStepBytes);
        body.resize(std::max(body.size(), step_end));
      }
      WEIR_ASSIGN(const size_t got, socket.read_some(body.data() + done, step_end - done));
      done += got;
    }
    return body;
  }

  Result<std::string> read_chunked_body(const std::function<Status(size_t)>& may_grow_to) {
    std::string body;
    http::buffer_body::value_type& window = parser->get().body();
    while (!parser->is_done()) {
      window.size = std::clamp(body.size(), kReadBytes, kChunkedStepBytes);
      body.resize(body.size() + window.size);
      window.data = body.data() + body.size() - window.size;
      while (window.size > 0 && !parser->is_done()) WEIR_TRY(advance());
      body.resize(body.size() - window.size);
      WEIR_TRY(may_grow_to(body.size()));
    }
    return body;
  }

  bool knows_chunks() const { return parser->get().version() >= 11; }

  // The end of the connection ends the body, so only a reset tells a part from the whole.
  Status write_until_close(const HttpResponse& response) {
    socket.end_with_reset(true);
    WEIR_TRY(socket.write(response.body));
    WEIR_TRY(response.stream([&](std::string_view piece) { return socket.write(piece); }));
    socket.end_with_reset(false);
    return ok();
  }

  Status write_stream(const HttpResponse& response) {
    if (!knows_chunks()) return write_until_close(response);
    const BodySink write_chunk = [&](std::string_view piece) {
      if (piece.empty()) return ok();
      WEIR_TRY(socket.write(fmt::format("{:x}\r\n", piece.size()), true));
      WEIR_TRY(socket.write(piece, true));
      return socket.write("\r\n");
    };
    WEIR_TRY(write_chunk(response.body));
    WEIR_TRY(response.stream(write_chunk));
    return socket.write("0\r\n\r\n");
  }

  OnInput upgraded;
  bool body_consumed = false;
  bool answered_before = false;
  bool is_ending = false;
  Duration head_arrived_at{};
  Duration handshake_took{};  // zero after the first request
};

HttpConnection::HttpConnection(Socket& socket, Duration handshake_took)
    : state_(new State{.socket = socket, .handshake_took = handshake_took}) {}
HttpConnection::~HttpConnection() = default;

Result<HttpRequest> HttpConnection::read_head() {
  state_->body_consumed = false;
  // Reading lets further bytes in, which would hide how long the first have waited.
  if (state_->unparsed.size() == 0) WEIR_TRY(state_->socket.await_input());
  const Socket::Activity activity = state_->socket.last_activity();
  const Duration now = monotonic_now();
  state_->socket.time_peer();
  auto& parser = state_->parser.emplace();
  parser.header_limit(kHeadBytesMax);
  parser.body_limit(std::numeric_limits<uint64_t>::max());
  while (!parser.is_header_done()) WEIR_TRY(state_->advance());
  // The parser takes a body in any other coding for none at all.
  const auto& head = parser.get();
  const size_t codings = head.count(http::field::transfer_encoding);
  if (codings > 1 ||
      (codings == 1 && !boost::beast::iequals(head[http::field::transfer_encoding], "chunked"))) {
    return invalid("the only Transfer-Encoding understood is chunked");
  }
  state_->body_consumed = parser.is_done();

  HttpRequest request{.method = parser.get().method_string()};
  const std::string_view target = parser.get().target();
  const size_t mark = std::min(target.find('?'), target.size());
  request.path = percent_decoded(std::string(target.substr(0, mark)));
  if (mark < target.size()) {
    const std::string query(target.substr(mark + 1));
    for (const absl::string_view pair : absl::StrSplit(query, '&')) {
      for (const auto& [name, value] : parse_form(std::string(pair))) {
        if (request.query.emplace(name, value).first->second == value) continue;
        return invalid("a parameter is given twice, with different values");
      }
    }
  }
  for (const auto& field : parser.get()) {
    request.headers[absl::AsciiStrToLower(std::string(field.name_string()))] = field.value();
  }
  request.abandoned = [&socket = state_->socket] { return socket.peer_hung_up(); };
  request.hang_up = [&socket = state_->socket] { socket.shut_down(); };
  if (state_->answered_before) state_->handshake_took = {};
  request.arrived_at = activity.received_at - state_->handshake_took;
  state_->head_arrived_at = request.arrived_at;
  request.came_at_once = !std::exchange(state_->answered_before, true) &&
                         now - activity.sent_at < HttpRequest::kAtOnce;
  return request;
}

const OnInput& HttpConnection::upgraded() const { return state_->upgraded; }
bool HttpConnection::has_read_ahead() const { return state_->unparsed.size() > 0; }

Duration HttpConnection::arrival_of_body() const {
  return state_->head_arrived_at + state_->socket.take_peers_time();
}

Result<std::string> HttpConnection::read_body(const std::function<Status(size_t)>& may_grow_to) {
  if (state_->body_consumed) return std::string();
  const auto size = state_->parser->content_length();
  if (size) WEIR_TRY(may_grow_to(*size));
  if (boost::beast::iequals(state_->parser->get()[http::field::expect], "100-continue")) {
    WEIR_TRY(state_->socket.write("HTTP/1.1 100 Continue\r\n\r\n"));
  }
  auto body = size ? state_->read_sized_body(*size) : state_->read_chunked_body(may_grow_to);
  state_->body_consumed = body.ok();
  return body;
}

void HttpConnection::end_after_response() { state_->is_ending = true; }

bool HttpConnection::respond(HttpResponse response) {
  Socket& socket = state_->socket;
  if (response.upgrade) {
    const std::string_view asked = state_->parser->get()[http::field::upgrade];
    if (asked != peer_protocol()) response = refuse_protocol(asked);
  }
  if (response.upgrade) {
    response.status = 101;
    response.headers = {{"Connection", "Upgrade"}, {"Upgrade", peer_protocol()}};
    // The client waits for this answer, so nothing of the next protocol is in `unparsed`.
    if (socket.write(head_of(response, "", true)).ok()) state_->upgraded = response.upgrade(socket);
    return false;
  }

  // An HTTP/1.0 client that is not told "keep-alive" waits for the connection to close.
  const bool keep_alive = !state_->is_ending && state_->body_consumed &&
                          state_->parser->keep_alive() && state_->parser->get().version() >= 11;
  const bool with_body = response.status != 204 &&
                         !(state_->parser && state_->parser->get().method() == http::verb::head);
  std::string framing;
  if (response.stream) {
    if (state_->knows_chunks()) framing = "Transfer-Encoding: chunked\r\n";
  } else if (response.status != 204) {
    framing = fmt::format("Content-Length: {}\r\n", response.body.size());
  }
  std::string bytes = head_of(response, framing, keep_alive);
  if (with_body && !response.stream) bytes += response.body;
  Status sent = socket.write(bytes);
  if (sent.ok() && with_body && response.stream) sent = state_->write_stream(response);
  if (!sent.ok()) log::debug("a response was cut short: {}", message_of(sent));
  if (sent.ok() && !state_->body_consumed) socket.linger(2s);
  return sent.ok() && keep_alive;
}

}  // namespace weir
