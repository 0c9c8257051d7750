#include "cli/revocation.h"

namespace weir {

Status revoke_and_name_absent(const Target& target, const std::function<Status()>& revoke) {
  // First, since the token that goes may be the caller's own.
  Result<boost::json::object> status = target.fetch_json({.path = "/status"});
  WEIR_TRY(revoke());
  if (!status.ok() || !(*status)["chains"].is_array()) return ok();
  for (const boost::json::value& node : status->at("nodes").as_array()) {
    if (node.at("up").as_bool()) continue;
    fmt::print(stderr,
               "{} is down or cut off, and learns of this only when it returns. If it is running, "
               "stop it until then.\n",
               std::string_view(node.at("name").as_string()));
  }
  return ok();
}

}  // namespace weir
