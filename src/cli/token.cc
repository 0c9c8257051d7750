#include "cli/command.h"

namespace weir {
namespace {

Result<std::string> call_tokens(const Target& target, const std::string& method,
                                const std::string& query) {
  return HttpClient(target.credentials)
      .fetch({.method = method, .url = target.url + "/admin/tokens" + query});
}

// Prints each value of the JSON object in `answer`, with its key if `with_keys`.
Status print_values(const Result<std::string>& answer, bool with_keys) {
  WEIR_TRY(answer.status());
  WEIR_ASSIGN(const boost::json::object values, parse_json_object(*answer));
  for (const auto& [key, value] : values) {
    if (with_keys) fmt::print("{:<24} ", std::string_view(key));
    fmt::print("{}\n", std::string_view(value.as_string()));
  }
  return ok();
}

const Command kAdd("token add", "Make a token, and print its secret once",
                   [](Arguments& arguments) {
                     auto name = arguments.required<std::string>("name", "Who or what will use it");
                     auto role = arguments.required<std::string>("--role", "read, write or admin");
                     auto target = arguments.target();
                     return [=] {
                       const std::string query =
                           "?name=" + url_escape(*name) + "&role=" + url_escape(*role);
                       return print_values(call_tokens(*target, "POST", query), false);
                     };
                   });

const Command kRevoke("token revoke", "Revoke a token on every node", [](Arguments& arguments) {
  auto name = arguments.required<std::string>("name", "The token's name");
  auto target = arguments.target();
  return [=] { return call_tokens(*target, "DELETE", "?name=" + url_escape(*name)).status(); };
});

const Command kList("token list", "List the tokens' names and roles", [](Arguments& arguments) {
  auto target = arguments.target();
  return [=] { return print_values(call_tokens(*target, "GET", ""), true); };
});

}  // namespace
}  // namespace weir
