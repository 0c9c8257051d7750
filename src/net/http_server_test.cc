#include "net/http_server.h"

#include <gmock/gmock.h>

#include <future>
#include <latch>

#include "base/hash.h"
#include "net/http_client.h"
#include "net/test_gzip.h"

namespace weir {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

class Http : public testing::Test {
 protected:
  static constexpr size_t kLimit = 1'000'000;

  void SetUp() override {
    server.route(
        "POST", "/echo", Role::write,
        [](HttpRequest& request) {
          return HttpResponse{.body = request.parameter("a b") + request.body,
                              .headers = {{"Said", request.parameter("say")}}};
        },
        kLimit);
    server.route("GET", "/broken", Role::anyone, [](HttpRequest&) {
      return HttpResponse{.body = "part", .stream = [](const BodySink&) { return io_error("no"); }};
    });
    server.route(
        "POST", "/wait", Role::write,
        [this](HttpRequest&) {
          entered.set_value();
          release.get_future().wait();
          return HttpResponse{.status = 204};
        },
        kLimit);
    server.route("GET", "/ping", Role::anyone, [](HttpRequest&) { return HttpResponse{}; });
    server.route("POST", "/read", Role::read, [](HttpRequest&) { return HttpResponse{}; });
    port = *server.serve({.address = "127.0.0.1:0", .connections_max = 4});
  }

  HttpResponse post(const std::string& target, std::string_view body,
                    std::map<std::string, std::string> headers = {}, std::string token = "w") {
    return *HttpClient({.token = std::move(token)})
                .call({.method = "POST",
                       .url = url(target),
                       .body = body,
                       .headers = std::move(headers)});
  }

  std::string url(const std::string& target) const {
    return fmt::format("http://127.0.0.1:{}{}", port, target);
  }

  std::unique_ptr<Socket> connect() const { return *Socket::connect("127.0.0.1", port, 10s); }

  // Returns once the server has begun to answer.
  static void ask_first(Socket& socket, std::string_view request) {
    EXPECT_TRUE(socket.write(request).ok());
    EXPECT_TRUE(socket.await_input().ok());
  }

  std::string exchange(std::string_view request) const {
    const auto socket = connect();
    EXPECT_TRUE(socket->write(request).ok());
    std::string answer;
    for (char next = 0; socket->read(&next, 1).ok();) answer += next;
    return answer;
  }

  std::promise<void> entered;
  std::promise<void> release;
  HttpServer server{[](const std::string& token) -> std::optional<Principal> {
                      if (token == "w") return Principal{"writer", Role::write};
                      if (token == "r") return Principal{"reader", Role::read};
                      return {};
                    },
                    kLimit};
  uint16_t port = 0;
};

TEST(HttpAwait, AReadGoesOnAfterEachWaitUnlessItsTokenHasEndedMeanwhile) {
  std::atomic<bool> revokes = false;
  std::atomic<bool> is_revoked = false;
  HttpServer server([&](const std::string&) {
    return is_revoked ? std::nullopt : std::optional(Principal{"reader", Role::read});
  });
  const Await wait = [&](const std::function<void()>& resume) {
    is_revoked = revokes.load();
    resume();
  };
  server.route("GET", "/read", Role::read, [&](HttpRequest& request) {
    const auto answer = [&request] { return HttpResponse{.body = request.path}; };
    return HttpResponse{
        .await = wait, .then = [&, answer] { return HttpResponse{.await = wait, .then = answer}; }};
  });
  const std::string url =
      fmt::format("http://127.0.0.1:{}/read", *server.serve({.address = "127.0.0.1:0"}));
  HttpClient client({.token = "r"});
  EXPECT_EQ(client.call({.method = "GET", .url = url})->body, "/read");
  revokes = true;
  EXPECT_EQ(client.call({.method = "GET", .url = url})->status, 401);
}

TEST_F(Http, ABodyInPiecesArrivesWholeAndInOrder) {
  std::vector<SharedBytes> pieces;
  std::string whole;
  for (const size_t size : {0, 1, 300'000, 0, 77, 600'000}) {
    pieces.push_back(share(secure_random(size)));
    whole += *pieces.back();
  }
  HttpClient client({.token = "w"});
  for (int call = 0; call < 2; ++call) {
    const auto echoed = client.fetch({.method = "POST", .url = url("/echo"), .pieces = pieces});
    EXPECT_TRUE(echoed.value() == whole);
  }
}

TEST_F(Http, TokenIsTakenInEachWayThatInfluxClientsSendIt) {
  for (const char* header : {"Token w", "Bearer w", "Token user:w", "Basic dXNlcjp3"}) {
    EXPECT_EQ(post("/echo", "x", {{"Authorization", header}}, "").status, 200) << header;
  }
  EXPECT_EQ(post("/echo?u=user&p=w", "x", {}, "").status, 200);
}

TEST_F(Http, StrangersAndWrongRolesAreRefused) {
  EXPECT_EQ(post("/echo", "x", {}, "").status, 401);
  EXPECT_EQ(post("/echo", "x", {}, "guess").status, 401);
  EXPECT_EQ(post("/nowhere", "x", {}, "").status, 401);
  EXPECT_EQ(post("/echo", "x", {}, "r").status, 403);
  EXPECT_EQ(post("/nowhere", "x").status, 404);
}

TEST_F(Http, BodyArrivesWholeUpToTheLimitInEveryEncoding) {
  const std::map<std::string, std::string> chunked{{"Transfer-Encoding", "chunked"}};
  const std::map<std::string, std::string> gzip{{"Content-Encoding", "gzip"}};
  const std::string most(kLimit, 'x');
  EXPECT_EQ(post("/echo", most).body, most);
  EXPECT_EQ(post("/echo", most, chunked).body, most);
  EXPECT_EQ(post("/echo", gzipped(most), gzip).body, most);
  EXPECT_EQ(post("/echo", most + "x").status, 413);
  EXPECT_EQ(post("/echo", most + "x", chunked).status, 413);
  EXPECT_EQ(post("/echo", gzipped(most + "x"), gzip).status, 413);
}

TEST_F(Http, GzipMembersAreJoinedAndACutOneIsRefused) {
  const std::map<std::string, std::string> gzip{{"Content-Encoding", "gzip"}};
  const std::string two = gzipped("ab") + gzipped("cd");
  EXPECT_EQ(post("/echo", two, gzip).body, "abcd");
  EXPECT_EQ(post("/echo", two.substr(0, two.size() - 1), gzip).status, 400);
}

TEST_F(Http, UsersTextStaysText) {
  const HttpResponse response = post("/echo?a+b=%26%2B+&say=x%0D%0AEvil:%201", "");
  EXPECT_EQ(response.body, "&+ ");
  EXPECT_EQ(response.headers.at("said"), "x  Evil: 1");
}

TEST_F(Http, FailedStreamIsNotMistakenForAWholeBody) {
  EXPECT_FALSE(HttpClient({}).call({.url = url("/broken")}).ok());
}

TEST_F(Http, PipelinedRequestsAreAnsweredInOrder) {
  const std::string answer = exchange(
      "POST /echo?p=w HTTP/1.1\r\nContent-Length: 3\r\n\r\none"
      "POST /echo?p=w HTTP/1.1\r\nContent-Length: 3\r\nConnection: close\r\n\r\ntwo");
  EXPECT_THAT(answer, testing::MatchesRegex(".*one.*two"));
}

TEST_F(Http, AnOldClientIsNotLeftWaitingForTheConnectionToClose) {
  EXPECT_THAT(exchange("POST /echo?p=w HTTP/1.0\r\nConnection: keep-alive\r\n\r\n"),
              HasSubstr("Connection: close"));
}

TEST_F(Http, NonsenseGets400) {
  EXPECT_THAT(exchange("\x01\x02\r\n\r\n"), StartsWith("HTTP/1.1 400"));
}

TEST_F(Http, ConnectionPastTheLimitIsToldWhy) {
  const std::array held = {connect(), connect(), connect(), connect()};
  for (const auto& socket : held) ask_first(*socket, "POST /echo?p=w HTTP/1.1\r\n\r\n");
  EXPECT_THAT(post("/echo", "x").body, HasSubstr("too many connections"));
}

TEST_F(Http, OneTokensConnectionsShutOutNeitherAnotherNorAHealthCheck) {
  const std::array held = {connect(), connect(), connect(), connect()};
  for (const auto& socket : held) ask_first(*socket, "POST /read?p=r HTTP/1.1\r\n\r\n");
  EXPECT_THAT(exchange("GET /ping HTTP/1.1\r\n\r\n"), StartsWith("HTTP/1.1 200"));
  EXPECT_EQ(post("/echo", "x").body, "x");
}

TEST_F(Http, AnOldClientSeesAFailedStreamAsAReset) {
  const auto socket = connect();
  ASSERT_EQ(socket->write("GET /broken HTTP/1.0\r\n\r\n"), ok());
  std::string answer(1000, ' ');
  EXPECT_THAT(message_of(socket->read(answer.data(), answer.size())), HasSubstr("reset"));
}

TEST_F(Http, OnlySomeUnknownTokensWaitForTheOtherNodes) {
  constexpr int kWaiting = 32;
  std::latch waiting(kWaiting);
  std::atomic<int> calls = 0;
  HttpServer cut_off([](const std::string&) { return std::optional<Principal>(); });
  cut_off.learn_tokens_with([&, released = release.get_future().share()] {
    if (++calls > kWaiting) return ok();
    waiting.count_down();
    released.wait();
    return ok();
  });
  port = *cut_off.serve({.address = "127.0.0.1:0"});
  std::vector<std::unique_ptr<Socket>> held(kWaiting);
  for (auto& socket : held) {
    socket = connect();
    EXPECT_EQ(socket->write("POST /echo?p=guess HTTP/1.1\r\n\r\n"), ok());
  }
  waiting.wait();
  EXPECT_EQ(post("/echo", "").status, 503);
  release.set_value();
}

TEST_F(Http, StrangersGiveWayToAClientWithAToken) {
  const std::array held = {connect(), connect(), connect(), connect()};
  for (const auto& socket : held) ask_first(*socket, "GET /ping HTTP/1.1\r\n\r\n");
  EXPECT_EQ(post("/echo", "x").body, "x");
}

TEST_F(Http, ABodyThatAStrangerOrAReaderAnnouncesHoldsNothingThatAWriterNeeds) {
  const std::array held = {connect(), connect()};
  const std::string rest =
      fmt::format(" HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: {}\r\n\r\n", kLimit);
  ask_first(*held[0], "GET /ping" + rest);
  ask_first(*held[1], "POST /read?p=r" + rest);
  EXPECT_EQ(post("/echo", "x").body, "x");
}

TEST_F(Http, ABodyInAnUnknownTransferCodingIsRefused) {
  for (const char* coding : {"chunked, identity", "identity", "gzip, chunked"}) {
    EXPECT_THAT(exchange(fmt::format("POST /echo?p=w HTTP/1.1\r\nConnection: close\r\n"
                                     "Transfer-Encoding: {}\r\n\r\n1\r\nx\r\n0\r\n\r\n",
                                     coding)),
                StartsWith("HTTP/1.1 400"));
  }
}

TEST_F(Http, BodyThatDoesNotFitBesideOthersGets503) {
  const std::string body(kLimit * 2 / 3, 'x');
  auto first = std::async([&] { return post("/wait", body).status; });
  entered.get_future().wait();
  EXPECT_EQ(post("/echo", body).status, 503);
  release.set_value();
  EXPECT_EQ(first.get(), 204);
  EXPECT_EQ(post("/echo", body).status, 200);
}

}  // namespace
}  // namespace weir
