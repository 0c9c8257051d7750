#include "cli/chains.h"

#include <algorithm>

namespace weir {
namespace {

constexpr Duration kPingEvery = 2s;
constexpr Duration kPingTimeout = 15s;

// Those that the status shows as open come first.
std::vector<std::string> replicas_of(const boost::json::value& chain) {
  const boost::json::value* details = chain.as_object().if_contains("replica_details");
  std::vector<std::string> open;
  std::vector<std::string> others;
  for (const boost::json::value& url : chain.at("replicas").as_array()) {
    const size_t index = open.size() + others.size();
    const bool is_open = details == nullptr || details->at(index).at("state") == "open";
    (is_open ? open : others).emplace_back(url.as_string());
  }
  std::ranges::move(others, std::back_inserter(open));
  return open;
}

Status check_alive(const Target& replica, const ProgressCheck& check_progress) {
  if (!HttpClient(replica.credentials)
           .call({.url = replica.url + "/ping", .timeout = kPingTimeout})
           .ok()) {
    return unavailable("{} has stopped answering", replica.url);
  }
  return check_progress ? check_progress(replica) : ok();
}

Result<boost::json::object> call_while_alive(const Target& replica, Target::Call call,
                                             const ProgressCheck& check_progress) {
  Status alive;
  call.timeout = 0s;
  call.cancelled = [&, pinged = std::chrono::steady_clock::now()]() mutable {
    if (alive.ok() && std::chrono::steady_clock::now() - pinged >= kPingEvery) {
      alive = check_alive(replica, check_progress);
      pinged = std::chrono::steady_clock::now();
    }
    return !alive.ok();
  };
  Result<boost::json::object> said = replica.fetch_json(call);
  if (!said.ok()) WEIR_TRY(alive);
  return said;
}

}  // namespace

Status ask_a_replica(const Credentials& credentials, const boost::json::value& chain,
                     const std::function<Result<Target::Call>()>& make_call,
                     const ProgressCheck& check_progress) {
  std::vector<std::string> causes;
  for (const std::string& url : replicas_of(chain)) {
    const Result<Target::Call> call = make_call();
    const Result<boost::json::object> said =
        call.ok() ? call_while_alive({url, credentials}, *call, check_progress) : call.status();
    // A try that failed may have changed something, and only its answer says what.
    const std::string earlier =
        causes.empty() ? "" : fmt::format("\n  An earlier try failed: {}", fmt::join(causes, "; "));
    if (said.ok()) {
      fmt::print("{}{}\n", std::string_view(said->at("done").as_string()), earlier);
      return ok();
    }
    if (!call.ok() || !absl::IsUnavailable(said.status()))
      return {said.status().code(), message_of(said.status()) + earlier};
    std::string cause = message_of(said.status());
    if (std::ranges::count(causes, cause) == 0) causes.push_back(std::move(cause));
  }
  if (causes.empty()) return unavailable("it has no replicas");
  return unavailable("{}", fmt::join(causes, "; "));
}

}  // namespace weir
