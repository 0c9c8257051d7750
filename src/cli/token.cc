#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include "cli/command.h"
#include "cli/revocation.h"
#include "plant/revoked_file.h"

namespace weir {
namespace {

constexpr const char* kPath = "/admin/tokens";

Status list(const Target& target) {
  WEIR_ASSIGN(const boost::json::object tokens, target.fetch_json({"GET", kPath}));
  for (const auto& [name, rights] : tokens) {
    fmt::print("{:<24} {}\n", std::string_view(name), std::string_view(rights.as_string()));
  }
  return ok();
}

// A node of 0.3.0 or earlier ignores the limits, and makes a token without any.
Status check_is_limited(const Target& target, const std::string& name, const std::string& role) {
  Result<boost::json::object> tokens = target.fetch_json({"GET", kPath});
  if (tokens.ok() && !tokens->contains(name)) tokens = unavailable("it is not listed yet");
  WEIR_TRY(
      at("the token was made, but its limits could not be checked. Revoke it, and add it again",
         tokens.status()));
  if (tokens->at(name).as_string() != role) return ok();
  const bool is_gone = target.fetch({"DELETE", kPath, {{"name", name}}}).ok();
  return refused(
      "{} runs a release that cannot limit a token: upgrade that site first. {}", target.url,
      is_gone ? "The token was revoked again" : "Revoke the token, whose secret nobody has");
}

const Command kAdd(
    "token add", "Make a token, and print its secret once", [](Arguments& arguments) {
      auto name = arguments.required<std::string>("name", "Who or what will use it");
      auto role =
          arguments.required<std::string>("--role", "read, write, editor, admin or gateway");
      using Texts = std::vector<std::string>;
      const std::map<std::string, std::shared_ptr<Texts>> limits{
          {"source",
           arguments.option<Texts>("--source", "A substation that it may read; by default all")},
          {"match", arguments.option<Texts>(
                        "--match", "A pattern for the \"KEY FIELD\" of series that it may read")},
          {"expires",
           arguments.option<Texts>("--expires", "A length such as 30d, a date or a time")}};
      auto target = arguments.target();
      return [=]() -> Status {
        Target::Call call{"POST", kPath, {{"name", *name}, {"role", *role}}};
        for (const auto& [limit, given] : limits) {
          if (!given->empty()) call.parameters.emplace_back(limit, absl::StrJoin(*given, "\n"));
        }
        WEIR_ASSIGN(const boost::json::object made, target->fetch_json(call));
        if (call.parameters.size() > 2) WEIR_TRY(check_is_limited(*target, *name, *role));
        fmt::print("{}\n", std::string_view(made.at("token").as_string()));
        return ok();
      };
    });

const Command kRevoke("token revoke", "Revoke a token on every node", [](Arguments& arguments) {
  auto name = arguments.required<std::string>("name", "The token's name");
  auto target = arguments.target();
  return [=] {
    return revoke_and_name_absent(
        *target, [&] { return target->fetch({"DELETE", kPath, {{"name", *name}}}).status(); });
  };
});

Status keep(const Result<Settings>& settings, const std::string& names) {
  WEIR_TRY(settings.status());
  WEIR_ASSIGN(const NodeConfig node, read_node_config(*settings));
  WEIR_ASSIGN(
      const std::vector<std::string> revoked,
      revoke_all_but(absl::StrSplit(names, absl::ByAnyChar(", "), absl::SkipEmpty()), node));
  for (const std::string& name : revoked) fmt::print("revoked {}\n", name);
  fmt::print("This node can now start.\n");
  return ok();
}

const Command kKeep("token keep",
                    "On a plant node that was restored to a new machine, revoke all other tokens",
                    [](Arguments& arguments) {
                      auto names = arguments.required<std::string>(
                          "names", "The tokens that are to work, with commas between");
                      auto settings = arguments.node_settings();
                      return [=] { return keep(settings(), *names); };
                    });

const Command kList("token list", "List the tokens' names and rights", [](Arguments& arguments) {
  auto target = arguments.target();
  return [=] { return list(*target); };
});

}  // namespace
}  // namespace weir
