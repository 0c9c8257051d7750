#include "signin/signed_token.h"

#include <cjose/cjose.h>

#include <boost/json/serialize.hpp>

#include "base/wall.h"

namespace weir::signin {
namespace {

namespace json = boost::json;

// Only those whose keys are public. With HS256 a public key would do to sign.
constexpr auto kAlgorithms = std::to_array<std::string_view>(
    {"RS256", "RS384", "RS512", "PS256", "PS384", "PS512", "ES256", "ES384", "ES512"});
// By how much the issuer's clock may be ahead.
constexpr Duration kClockLead = 1min;

Status refuse(std::string_view why) {
  return absl::UnauthenticatedError(fmt::format("this sign-in {}", why));
}

std::string text_in(const json::object& object, std::string_view key) {
  const json::value* value = object.if_contains(key);
  return value != nullptr && value->is_string() ? std::string(value->get_string()) : "";
}

// One text, or a list of them.
std::set<std::string> texts_in(const json::object& object, std::string_view key) {
  const json::value* value = object.if_contains(key);
  if (value == nullptr) return {};
  if (value->is_string()) return {std::string(value->get_string())};
  std::set<std::string> texts;
  if (!value->is_array()) return texts;
  for (const json::value& item : value->get_array()) {
    if (item.is_string()) texts.emplace(item.get_string());
  }
  return texts;
}

std::optional<int64_t> time_in(const json::object& claims, std::string_view key) {
  const json::value* value = claims.if_contains(key);
  if (value == nullptr || !value->is_number()) return std::nullopt;
  constexpr double kSecondsMax = 9e9;  // whose nanoseconds still fit
  return static_cast<int64_t>(std::clamp(value->to_number<double>(), 0.0, kSecondsMax) * 1e9);
}

Result<json::object> signed_claims(const std::string& token, const IssuerKeys& keys) {
  const std::unique_ptr<cjose_jws_t, decltype(&cjose_jws_release)> signature(
      cjose_jws_import(token.data(), token.size(), nullptr), cjose_jws_release);
  if (!signature) return refuse("is not a signed token");
  const auto header = [&](const char* name) {
    const char* text = cjose_header_get(cjose_jws_get_protected(signature.get()), name, nullptr);
    return std::string(text != nullptr ? text : "");
  };
  if (std::ranges::count(kAlgorithms, header("alg")) == 0)
    return refuse("is not signed with RSA or ECDSA");
  // An issuer with one key need not name it.
  const auto key =
      header("kid").empty() && keys.size() == 1 ? keys.begin() : keys.find(header("kid"));
  if (key == keys.end()) return not_found("{}", header("kid"));
  uint8_t* payload = nullptr;
  size_t size = 0;
  if (!cjose_jws_verify(signature.get(), key->second.get(), nullptr) ||
      !cjose_jws_get_plaintext(signature.get(), &payload, &size, nullptr)) {
    return refuse("has a wrong signature");
  }
  Result<json::object> claims = parse_json_object({reinterpret_cast<const char*>(payload), size});
  if (!claims.ok()) return refuse("has no claims");
  return claims;
}

}  // namespace

Result<IssuerKeys> parse_keys(std::string_view jwks) {
  WEIR_ASSIGN(const json::object set, parse_json_object(jwks));
  const json::value* list = set.if_contains("keys");
  if (list == nullptr || !list->is_array()) return invalid("it has no list of keys");
  IssuerKeys keys;
  for (const json::value& one : list->get_array()) {
    if (!one.is_object() || text_in(one.get_object(), "use") == "enc") continue;
    const std::string kind = text_in(one.get_object(), "kty");
    if (kind != "RSA" && kind != "EC") continue;
    const std::string text = json::serialize(one);
    if (cjose_jwk_t* key = cjose_jwk_import(text.data(), text.size(), nullptr))
      keys[text_in(one.get_object(), "kid")] = {key, cjose_jwk_release};
  }
  if (keys.empty()) return invalid("it has no signing key for RSA or ECDSA");
  return keys;
}

bool looks_signed(std::string_view secret) { return std::ranges::count(secret, '.') == 2; }

Status SignedIn::standing_at(int64_t wall_ns) const {
  if (wall_ns >= until_ns) return refuse("has expired: sign in again");
  if (wall_ns >= from_ns) return ok();
  return refuse("is not valid yet: compare the clocks of this node and the issuer");
}

Result<SignedIn> verify(const std::string& token, const IssuerKeys& keys,
                        const IssuerOptions& options) {
  WEIR_ASSIGN(const json::object claims, signed_claims(token, keys));
  if (text_in(claims, "iss") != options.url) return refuse("is of another issuer");
  const std::set<std::string> audiences = texts_in(claims, "aud");
  if (std::ranges::none_of(options.audiences, [&](auto& own) { return audiences.contains(own); }))
    return refuse("is meant for another program");
  const std::optional<int64_t> issued_ns = time_in(claims, "iat");
  const std::optional<int64_t> expires_ns = time_in(claims, "exp");
  if (!issued_ns || !expires_ns) return refuse("does not say when it was issued and when it ends");
  const std::string name = text_in(claims, options.name_claim);
  if (name.empty()) return refuse(fmt::format("lacks the claim '{}'", options.name_claim));
  return SignedIn{
      .person = {name, texts_in(claims, options.groups_claim)},
      .from_ns = std::max(*issued_ns, time_in(claims, "nbf").value_or(0)) - kClockLead.count(),
      .until_ns = std::min(*expires_ns, add_saturating(*issued_ns, options.token_age_max.count()))};
}

}  // namespace weir::signin
