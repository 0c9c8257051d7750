#include "node/token_routes.h"

#include <absl/strings/str_split.h>

#include <boost/locale/encoding_utf.hpp>

#include "base/name.h"
#include "base/series_pattern.h"
#include "base/wall.h"
#include "base/wall_clock.h"
#include "net/parameters.h"

namespace weir {
namespace {

// An empty list, as from a variable that is unset, must not stand for all.
Result<std::vector<std::string>> list_in(const HttpRequest& request, const std::string& name,
                                         const char* separators) {
  std::vector<std::string> items =
      absl::StrSplit(request.parameter(name), absl::ByAnyChar(separators), absl::SkipWhitespace());
  if (!items.empty() || !request.query.contains(name)) return items;
  return invalid("{} is empty. To allow all, leave it out", name);
}

Result<int64_t> read_expiry(const std::string& text) {
  const Duration now(wall_now_ns());
  const int64_t now_ns = Duration(std::chrono::floor<std::chrono::seconds>(now) + 1s).count();
  const Result<Duration> length = parse_duration(text);
  Result<int64_t> time_ns =
      length.ok() ? add_saturating(now_ns, length->count())
                  : parse_wall(text.find(':') == text.npos ? text + "T00:00:00Z" : text);
  if (!time_ns.ok()) {
    return invalid(
        "expires takes a length such as 30d, a date, or a time such as 2030-06-30T16:00:00Z");
  }
  if (*time_ns < now_ns) return invalid("{} has passed", format_wall(*time_ns));
  return time_ns;
}

Status read_limits(const HttpRequest& request, TokenRecord& record) {
  constexpr auto kKnown =
      std::to_array<std::string_view>({"name", "role", "source", "match", "expires", "u", "p"});
  for (const auto& [name, value] : request.query) {
    if (boost::locale::conv::utf_to_utf<char>(value) != value)
      return invalid("each argument must be text in UTF-8");
    if (std::ranges::count(kKnown, name) > 0) continue;
    return invalid("a token takes a name, role, source, match and expires");
  }
  TokenScope& scope = record.scope.value;
  WEIR_ASSIGN(scope.sources, list_in(request, "source", ", \n"));
  WEIR_ASSIGN(scope.patterns, list_in(request, "match", "\n"));
  for (const std::string& source : scope.sources) WEIR_TRY(check_name(source));
  for (const std::string& pattern : scope.patterns) WEIR_TRY(check_pattern(pattern));
  if (!scope.is_whole() && record.role != Role::read) {
    return invalid("only a read token can be limited to some sources or series");
  }
  if (request.query.contains("expires")) {
    WEIR_ASSIGN(record.expires_ns.value, read_expiry(request.parameter("expires")));
  }
  return ok();
}

Result<std::string> add_token(const TokenTable& tokens, const CommitToken& commit,
                              const HttpRequest& request) {
  const std::string name = request.parameter("name");
  WEIR_ASSIGN(const Role role, parse_role(request.parameter("role")));
  WEIR_ASSIGN(NewToken token, make_token(name, role));
  WEIR_TRY(read_limits(request, token.record));
  WEIR_TRY(check_token_change(tokens, name, token.record));
  WEIR_TRY(commit(request.principal, name, token.record));
  return token.secret;
}

Status revoke_token(const TokenTable& tokens, const CommitToken& commit,
                    const HttpRequest& request) {
  const std::string name = request.parameter("name");
  WEIR_TRY(check_token_change(tokens, name, std::nullopt));
  return commit(request.principal, name, std::nullopt);
}

}  // namespace

std::vector<std::string> admins_besides(const TokenTable& tokens, const std::string& name) {
  std::vector<std::string> names;
  for (const Principal& other : tokens.list()) {
    const bool lasts = tokens.find(other.name).value_or(TokenRecord()).expires_ns.value == 0;
    if (other.role == Role::admin && other.name != name && lasts) names.push_back(other.name);
  }
  return names;
}

Status check_token_change(const TokenTable& tokens, const std::string& name,
                          const std::optional<TokenRecord>& record) {
  if (record)
    return tokens.find(name) ? refused("there is already a token named '{}'", name) : ok();
  if (!tokens.find(name)) return not_found("there is no token named '{}'", name);
  if (admins_besides(tokens, name).empty()) {
    return refused("'{}' is the last admin token; add another first", name);
  }
  return ok();
}

void mount_token_routes(Host& host, const CommitToken& commit) {
  const TokenTable& tokens = host.tokens();
  host.http().route("GET", "/admin/tokens", Role::admin, [&tokens](const HttpRequest&) {
    boost::json::object roles;
    for (const Principal& token : tokens.list()) {
      if (const auto record = tokens.find(token.name)) roles[token.name] = describe_rights(*record);
    }
    return json_response(roles);
  });
  host.http().route("POST", "/admin/tokens", Role::admin,
                    [&tokens, commit](const HttpRequest& request) {
                      const Result<std::string> secret = add_token(tokens, commit, request);
                      return secret.ok() ? json_response(boost::json::object{{"token", *secret}})
                                         : error_response(secret.status());
                    });
  host.http().route("DELETE", "/admin/tokens", Role::admin,
                    taking({.texts = {"name"}}, [&tokens, commit](const HttpRequest& request) {
                      const Status revoked = revoke_token(tokens, commit, request);
                      return revoked.ok() ? HttpResponse{.status = 204} : error_response(revoked);
                    }));
}

}  // namespace weir
