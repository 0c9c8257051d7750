#include "cli/revocation.h"

namespace weir {
namespace {

namespace json = boost::json;

// From the /status of a plant node or an office node.
json::array nodes_down(const json::object& status) {
  if (const json::value* down = status.if_contains("nodes_down")) return down->as_array();
  json::array down;
  if (!status.contains("chains")) return down;
  for (const json::value& node : status.at("nodes").as_array()) {
    if (!node.at("up").as_bool()) down.push_back(node.at("name"));
  }
  return down;
}

}  // namespace

Status revoke_and_name_absent(const Target& target, const std::function<Status()>& revoke) {
  // First, since the token that goes may be the caller's own.
  const Result<json::object> status = target.fetch_json({.path = "/status"});
  WEIR_TRY(revoke());
  if (!status.ok()) return ok();
  for (const json::value& name : nodes_down(*status)) {
    fmt::print(stderr,
               "{} is down or cut off, and learns of this only when it returns. Until then it "
               "answers no query, and takes no file under a revoked key.\n",
               std::string_view(name.as_string()));
  }
  return ok();
}

}  // namespace weir
