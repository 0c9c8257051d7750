// All the bytes of one connection to the HTTP port or to the PostgreSQL port.

#include <sys/socket.h>

#include "fuzz/target.h"
#include "net/gzip.h"
#include "net/http_connection.h"
#include "net/test_gzip.h"
#include "pg/conversation.h"
#include "pg/login.h"

namespace weir::fuzz {
namespace {

// Shows `serve` a client that sends `input` and no more, and reads nothing.
void with_client(std::string_view input, const std::function<void(Socket&)>& serve) {
  std::array<int, 2> ends{};
  WEIR_CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()) == 0);
  Socket client(ends[0]);
  Socket server(ends[1]);
  for (Socket* socket : {&client, &server}) socket->set_timeout(1ms);
  client.write(input).IgnoreError();
  shutdown(ends[0], SHUT_WR);
  serve(server);
}

std::vector<std::string> http_requests() {
  const std::string packed = gzipped("m v=1");
  return {
      "GET /status?a=%41&b=c+d HTTP/1.1\r\nAuthorization: Token x\r\n\r\nHEAD / HTTP/1.0\r\n\r\n",
      "POST /sql HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 9\r\n\r\n{\"a\":[1]}",
      "POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n3;x=y\r\na=b\r\n0\r\nT: v\r\n\r\n",
      "GET /scan/4 HTTP/1.1\r\nUpgrade: weir/4\r\n\r\n",
      fmt::format("POST /write HTTP/1.1\r\nContent-Length: {}\r\n\r\n{}", packed.size(), packed)};
}

HttpResponse answer(HttpConnection& connection, const HttpRequest& request) {
  const auto may_grow_to = [](size_t size) { return size < 1 << 20 ? ok() : too_large("a body"); };
  if (!request.header("upgrade").empty()) return {.upgrade = [](Socket&) { return OnInput(); }};
  const Result<std::string> body = connection.read_body(may_grow_to);
  if (!body.ok()) return error_response(body.status());
  gunzip(*body, may_grow_to).IgnoreError();
  parse_form(*body);
  const Result<boost::json::object> json = parse_json_object(*body);
  return json.ok() ? json_response(*json) : error_response(invalid("{}", request.path));
}

const Target kHttp("http_connection", http_requests, [](std::string_view input) {
  with_client(input, [](Socket& socket) {
    HttpConnection connection(socket, 0s);
    for (bool more = true; more;) {
      const Result<HttpRequest> request = connection.read_head();
      if (absl::IsUnavailable(request.status())) return;
      more = connection.respond(request.ok() ? answer(connection, *request)
                                             : error_response(request.status())) &&
             request.ok();
    }
  });
});

// Two rows of a text and a number, whatever was asked.
class TwoRows final : public Cursor {
 public:
  const std::vector<ColumnInfo>& columns() const override { return columns_; }
  Result<const Batch*> next() override { return std::exchange(given_, true) ? nullptr : &batch_; }
  bool has_failed() const override { return false; }
  const std::map<std::string, SourceSeen>& sources() const override { return sources_; }
  const std::vector<std::string>& notices() const override { return notices_; }

 private:
  std::vector<ColumnInfo> columns_{{"text", SqlType::text}, {"n", SqlType::int16}};
  Batch batch_{2, {{{}, {"\1\0\0\0\3\0\0\0", 8}, "a,\""}, {{"\0\1", 2}, "1234"}}};
  std::map<std::string, SourceSeen> sources_;
  std::vector<std::string> notices_{"halted"};
  bool given_ = false;
};

class PlainSession final : public Session {
 public:
  Status set_time_zone(const std::string&) override { return ok(); }
  void watch(std::function<Status()>, std::function<void()>) override {}
  Allowance& allowance() override { return allowance_; }
  Result<Description> describe(SqlRequest request) override {
    return Description{std::vector(request.parameters.size() + 1, SqlType::int64),
                       TwoRows().columns()};
  }
  Await get_ahead(const SqlRequest& /*request*/) override { return nullptr; }
  Result<std::unique_ptr<Cursor>> execute(SqlRequest) override {
    return std::make_unique<TwoRows>();
  }

 private:
  CommonAllowance common_{size_t{1} << 20};
  Allowance allowance_{common_};
};

std::string message(std::string_view type, std::string_view body) {
  std::string out(type);
  pg::put<int32_t>(out, body.size() + sizeof(int32_t));
  return out += body;
}

std::vector<std::string> conversations() {
  using namespace std::string_view_literals;
  const std::string startup = message("", "\0\3\0\0user\0u\0options\0-c a=b\0\0"sv);
  return {startup + message("Q", "BEGIN; DECLARE c CURSOR FOR SELECT 1; FETCH 1 FROM c\0"sv) +
              message("Q", "SAVEPOINT s; SET TimeZone = 'GMT+05:30'; ROLLBACK TO s; CLOSE c\0"sv) +
              message("Q", "COPY t TO STDOUT (FORMAT csv, HEADER); DISCARD ALL\0"sv),
          startup + message("P", "s\0SELECT $1, 1 = ANY($2)\0\0\1\0\0\0\x17"sv) +
              message("D", "Ss\0"sv) +
              message("B", "p\0s\0\0\0\0\2\0\0\0\0011\0\0\0\3{1}\0\1\0\1"sv) +
              message("D", "Pp\0"sv) + message("E", "p\0\0\0\0\1"sv) + message("C", "Pp\0"sv) +
              message("S", "") + message("X", "")};
}

const Target kMessages("postgresql_connection", conversations, [](std::string_view input) {
  with_client(input, [](Socket& socket) {
    pg::Channel channel(socket);
    if (!pg::read_startup(socket, channel, {}).ok()) return;
    PlainSession session;
    pg::Variables variables("user", 1);
    const auto still_allowed = [] { return ok(); };
    TokenPass pass;
    pg::Executor executor(channel, session, variables, [] { return false; }, pass);
    const auto answer = pg::begin_conversation(channel, executor, variables, still_allowed);
    while (answer.ok() && (*answer)().value_or(false)) {
    }
  });
});

}  // namespace
}  // namespace weir::fuzz
