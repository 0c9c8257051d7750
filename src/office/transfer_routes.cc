#include "office/transfer_routes.h"

#include "gateway/wan/http_line.h"
#include "net/upgrade.h"

namespace weir::office {
namespace {

constexpr Duration kDialTimeout = 5s;

}  // namespace

void mount_transfers(Host& host, Office& office) {
  Runtime& runtime = host.environment().runtime;
  const auto dial = [&host, &office](const NodeName& peer) -> transfer::Dial {
    const std::string url = office.peer_url_of(peer);
    if (url.empty()) return nullptr;
    return
        [&host, url,
         target = fmt::format("/pieces?from={}&to={}", url_escape(host.name()), url_escape(peer))] {
          return connect_upgraded(url, target, host.peer_credentials(), kDialTimeout);
        };
  };
  // The route keeps it for as long as the process runs.
  const auto carrier = std::make_shared<transfer::SocketCarrier>(runtime, dial);
  office.port().use(*carrier);
  host.peer_http().route("GET", "/pieces", Role::admin,
                         [&host, &office, &runtime, carrier](const HttpRequest& request) {
                           if (request.parameter("to") != host.name())
                             return error_response(refused("this is {}", host.name()));
                           return transfer::lend_over_connection(runtime, office.port().lender(),
                                                                 request.parameter("from"));
                         });
  gateway::mount_door(host.http(), runtime, office.door_server(), *carrier);
}

}  // namespace weir::office
