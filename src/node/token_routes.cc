#include "node/token_routes.h"

namespace weir {
namespace {

Result<std::string> add_token(const TokenTable& tokens, const CommitToken& commit,
                              const HttpRequest& request) {
  const std::string name = request.parameter("name");
  WEIR_ASSIGN(const Role role, parse_role(request.parameter("role")));
  WEIR_ASSIGN(const NewToken token, make_token(name, role));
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
    if (other.role == Role::admin && other.name != name) names.push_back(other.name);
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
    for (const Principal& token : tokens.list()) roles[token.name] = name_of(token.role);
    return json_response(roles);
  });
  host.http().route("POST", "/admin/tokens", Role::admin,
                    [&tokens, commit](const HttpRequest& request) {
                      const Result<std::string> secret = add_token(tokens, commit, request);
                      return secret.ok() ? json_response(boost::json::object{{"token", *secret}})
                                         : error_response(secret.status());
                    });
  host.http().route("DELETE", "/admin/tokens", Role::admin,
                    [&tokens, commit](const HttpRequest& request) {
                      const Status revoked = revoke_token(tokens, commit, request);
                      return revoked.ok() ? HttpResponse{.status = 204} : error_response(revoked);
                    });
}

}  // namespace weir
