#include "cli/target.h"

namespace weir {

Result<std::string> Target::fetch(const Call& call) const {
  std::string address = url + call.path;
  char separator = '?';
  for (const auto& [name, value] : call.parameters) {
    address += fmt::format("{}{}={}", std::exchange(separator, '&'), name, url_escape(value));
  }
  return HttpClient(credentials)
      .fetch({.method = call.method, .url = address, .timeout = call.timeout, .sink = call.sink});
}

Result<boost::json::object> Target::fetch_json(const Call& call) const {
  WEIR_ASSIGN(const std::string body, fetch(call));
  return parse_json_object(body);
}

}  // namespace weir
