#include "gateway/wan/http_line.h"

#include "base/await.h"
#include "net/upgrade.h"

namespace weir::gateway {
namespace {

constexpr std::string_view kDoorPath = "/door/";
constexpr Duration kAnswerWithin = 30s;

}  // namespace

void HttpLine::call(size_t node, std::string_view verb, std::string body, Duration timeout,
                    Callback<Result<std::string>> done) {
  std::vector<size_t>& idle = verb == Piece::kVerb ? idle_for_pieces_ : idle_;
  if (idle.empty()) {
    idle.push_back(clients_.size());
    clients_.emplace_back(credentials_);
  }
  const size_t client = idle.back();
  idle.pop_back();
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
      [&idle, client, done = std::move(done)](Result<std::string> reply) mutable {
        idle.push_back(client);
        done(std::move(reply));
      });
}

void mount_door(HttpServer& http, Runtime& runtime, DoorServer& server) {
  const auto handle = [&runtime, &server](HttpRequest& request) {
    // This one gives samples away, as a query does.
    const Status allowed = request.path.ends_with(Fetch::kVerb) ? request.pass.confirm() : ok();
    if (!allowed.ok()) return error_response(allowed);
    if (const std::string asked = request.header(kProtocolHeader); asked != peer_protocol())
      return refuse_protocol(asked);
    auto reply = await<Result<std::string>, &Runtime::dispatch>(
        runtime, kAnswerWithin,
        [&server, gateway = request.principal, body = std::move(request.body),
         verb = request.path.substr(std::min(kDoorPath.size(), request.path.size()))](
            auto done) mutable { server.serve(gateway, verb, std::move(body), std::move(done)); });
    if (!reply.ok()) return error_response(reply.status());
    return HttpResponse{.body = *std::move(reply), .headers = {{kProtocolHeader, peer_protocol()}}};
  };
  http.route("POST", std::string(kDoorPath) + "*", Role::gateway, handle, kRequestBytesMax);
}

}  // namespace weir::gateway
