#include "gateway/wan/http_line.h"

#include <absl/strings/numbers.h>

#include "base/await.h"
#include "net/upgrade.h"

namespace weir::gateway {
namespace {

constexpr std::string_view kDoorPath = "/door/";
constexpr Duration kAnswerWithin = 30s;
constexpr Duration kDialTimeout = 10s;

}  // namespace

HttpLine::HttpLine(Runtime& runtime, std::string office, std::vector<std::string> urls,
                   Credentials credentials)
    : runtime_(runtime),
      office_(std::move(office)),
      urls_(std::move(urls)),
      credentials_(std::move(credentials)),
      carrier_(runtime, [this](const std::string& url) { return dial(url, "pieces"); }) {}

transfer::Dial HttpLine::dial(const std::string& url, const std::string& verb) const {
  return [this, url, target = std::string(kDoorPath) + verb] {
    return connect_upgraded(url, target, credentials_, kDialTimeout);
  };
}

// A process has one lender for each office, which lasts as long as the process.
void HttpLine::lend(size_t node, uint64_t process,
                    const std::shared_ptr<const transfer::Lender>& lender) {
  calls_in_
      .try_emplace(node, runtime_, *lender, urls_[node],
                   dial(urls_[node], fmt::format("lend?process={}", process)))
      .first->second.attend();
}

Status HttpLine::lending_failure(size_t node) const {
  return calls_in_.contains(node) ? calls_in_.at(node).failure() : ok();
}

void HttpLine::call(size_t node, std::string_view verb, std::string body, Duration timeout,
                    Callback<Result<std::string>> done) {
  if (idle_.empty()) {
    idle_.push_back(clients_.size());
    clients_.emplace_back(credentials_);
  }
  const size_t client = idle_.back();
  idle_.pop_back();
  runtime_.offload(
      fmt::format("line-{}-{}", office_, client),
      [&http = clients_[client], url = fmt::format("{}{}{}", urls_[node], kDoorPath, verb),
       body = std::move(body), timeout]() -> Result<std::string> {
        WEIR_ASSIGN(HttpResponse response,
                    http.call({.method = "POST",
                               .url = url,
                               .body = body,
                               .headers = {{kProtocolHeader, peer_protocol()}},
                               .timeout = timeout}));
        if (const Status status = status_of(response); !status.ok()) {
          return unavailable("{}: {}", url, message_of(status));
        }
        if (const Status same = check_protocol_of(url, response.headers[kProtocolHeader]);
            !same.ok()) {
          return unavailable("{}", message_of(same));
        }
        return std::move(response.body);
      },
      [this, client, done = std::move(done)](Result<std::string> reply) mutable {
        idle_.push_back(client);
        done(std::move(reply));
      });
}

void mount_door(HttpServer& http, Runtime& runtime, DoorServer& server,
                transfer::SocketCarrier& carrier) {
  const auto handle = [&runtime, &server, &carrier](HttpRequest& request) {
    // This one gives samples away, as a query does.
    const Status allowed = request.path.ends_with(Fetch::kVerb) ? request.pass.confirm() : ok();
    if (!allowed.ok()) return error_response(allowed);
    if (const std::string asked = request.header(kProtocolHeader); asked != peer_protocol())
      return refuse_protocol(asked);
    auto reply = await<Result<std::string>, &Runtime::dispatch>(
        runtime, kAnswerWithin,
        [&server, &carrier, gateway = request.principal, body = std::move(request.body),
         verb = request.path.substr(std::min(kDoorPath.size(), request.path.size()))](auto done) {
          server.serve(gateway, carrier, verb, body, std::move(done));
        });
    if (!reply.ok()) return error_response(reply.status());
    return HttpResponse{.body = *std::move(reply), .headers = {{kProtocolHeader, peer_protocol()}}};
  };
  http.route("POST", std::string(kDoorPath) + "*", Role::gateway, handle, kRequestBytesMax);
  http.route("GET", "/door/lend", Role::gateway, [&carrier](const HttpRequest& request) {
    uint64_t process = 0;
    if (!absl::SimpleAtoi(request.parameter("process"), &process))
      return error_response(invalid("process must be a number"));
    return carrier.take_caller(holder_name_of(request.principal, process));
  });
  // It gives only what a `fetch` with the same token has just staged.
  http.route("GET", "/door/pieces", Role::gateway, [&runtime, &server](const HttpRequest& request) {
    return transfer::lend_over_connection(runtime, server.lender(), request.principal);
  });
}

}  // namespace weir::gateway
