#include "cli/target.h"

#include "feed/any_node.h"
#include "plant/api/ticket.h"

namespace weir {

Result<std::string> Target::node() const {
  if (picked.empty()) {
    WEIR_ASSIGN(picked, pick_url(url, credentials));
  }
  return picked;
}

Result<std::string> Target::fetch(const Call& call) const {
  WEIR_ASSIGN(const std::string base, node());
  std::string address = base + call.path;
  char separator = '?';
  for (const auto& [name, value] : call.parameters) {
    address += fmt::format("{}{}={}", std::exchange(separator, '&'), name, url_escape(value));
  }
  const HttpCall request{.method = call.method,
                         .url = address,
                         .body = call.body,
                         .timeout = call.timeout,
                         .sink = call.sink,
                         .cancelled = call.cancelled};
  Result<std::string> body = call.has_ticket ? TicketedClient(credentials, base).fetch_once(request)
                                             : HttpClient(credentials).fetch(request);
  if (!absl::IsUnauthenticated(body.status())) return body;
  return absl::UnauthenticatedError(fmt::format(
      "{} {}. Set WEIR_TOKEN to the contents of a token of that site, such as its admin.token",
      base, credentials.token.empty() ? "needs a token" : "does not know this token"));
}

Result<boost::json::object> Target::fetch_json(const Call& call) const {
  WEIR_ASSIGN(const std::string body, fetch(call));
  return parse_json_object(body);
}

}  // namespace weir
