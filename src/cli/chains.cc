#include "cli/chains.h"

namespace weir {

Status ask_a_replica(const Credentials& credentials, const boost::json::value& chain,
                     const Target::Call& call) {
  Status outcome = unavailable("it has no replicas");
  for (const boost::json::value& url : chain.at("replicas").as_array()) {
    const Target replica{std::string(url.as_string()), credentials};
    const Result<boost::json::object> said = replica.fetch_json(call);
    outcome = said.status();
    if (absl::IsUnavailable(outcome)) continue;
    WEIR_TRY(outcome);
    fmt::print("{}\n", std::string_view(said->at("done").as_string()));
    break;
  }
  return outcome;
}

}  // namespace weir
