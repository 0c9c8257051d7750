#include <algorithm>

#include "cli/chains.h"
#include "cli/command.h"

namespace weir {
namespace {

namespace json = boost::json;

// An office's, or else the plant's own.
Result<json::array> chains_of(const Target& target) {
  WEIR_ASSIGN(json::object status, target.fetch_json({.path = "/status"}));
  if (status["chains"].is_array()) return status["chains"].get_array();
  if (!status["source"].is_string()) return invalid("{} is no plant or office node", target.url);
  json::array chains;
  chains.push_back(
      json::object{{"source", status["source"]}, {"replicas", json::array(1, target.url.c_str())}});
  return chains;
}

std::string source_of(const json::value& chain) {
  return std::string(chain.at("source").as_string());
}

Status review(const Target& target, const std::vector<std::string>& sources, bool confirm,
              const std::string& accept) {
  if (!accept.empty() && (accept != "revived-rows" || confirm || sources.empty())) {
    return invalid("the form is: weir retention SOURCE --accept revived-rows");
  }
  if (confirm && sources.empty()) return invalid("name each source whose rows may be erased");
  WEIR_ASSIGN(const json::array chains, chains_of(target));
  for (const std::string& source : sources) {
    if (std::ranges::count(chains, source, source_of) == 0) {
      return not_found("{} knows no source '{}'", target.url, source);
    }
  }
  Status outcome;
  for (const json::value& chain : chains) {
    const std::string source = source_of(chain);
    if (!sources.empty() && std::ranges::count(sources, source) == 0) continue;
    Target::Call call{
        .method = "POST",
        .path = "/admin/retention",
        .parameters = {
            {"source", source}, {"confirm", fmt::to_string(confirm)}, {"accept", accept}}};
    outcome.Update(at(source, ask_a_replica(target.credentials, chain, [&] { return call; })));
  }
  return outcome;
}

const Command kRetention("retention", "Show what a shorter retention would erase, or confirm it",
                         [](Arguments& arguments) {
                           auto sources = arguments.option<std::vector<std::string>>(
                               "source", "The substations, such as s01; all if none is named");
                           auto confirm =
                               arguments.flag("--confirm", "Erase; without this it is a dry run");
                           auto accept = arguments.option<std::string>(
                               "--accept",
                               "revived-rows: take resent files that may bring back erased rows");
                           auto target = arguments.target();
                           return [=] { return review(*target, *sources, *confirm, *accept); };
                         });

}  // namespace
}  // namespace weir
