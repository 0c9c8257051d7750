#include "signin/issuer.h"

#include <absl/cleanup/cleanup.h>

#include "base/wall_clock.h"
#include "net/http_client.h"

namespace weir::signin {
namespace {

constexpr Duration kCallTimeout = 5s;
// A key that the issuer has withdrawn counts for this long.
constexpr Duration kFetchEvery = 1min;
// Strangers can name keys, and must not make the nodes flood the issuer.
constexpr Duration kFetchPause = 1s;
constexpr size_t kKeyIdsMax = 256;
constexpr size_t kVerifiedMax = 20'000;
constexpr ptrdiff_t kExchangesMax = 16;
constexpr size_t kDocumentBytesMax = size_t{1} << 20;

Result<std::string> download(HttpClient& client, const std::string& url) {
  std::string body;
  const BodySink keep = [&](std::string_view piece) {
    body += piece;
    return body.size() <= kDocumentBytesMax ? ok() : too_large("it is over 1 MiB");
  };
  WEIR_TRY(at(url, client.fetch({.url = url, .timeout = kCallTimeout, .sink = keep}).status()));
  return body;
}

Result<std::string> secure_url_in(const boost::json::object& document, const char* key) {
  const boost::json::value* url = document.if_contains(key);
  if (url != nullptr && url->is_string() && url->get_string().starts_with("https://"))
    return std::string(url->get_string());
  return invalid("its configuration has no {} that starts with https://", key);
}

}  // namespace

Issuer::Issuer(IssuerOptions options, std::vector<Group> groups)
    : options_(std::move(options)),
      groups_(std::move(groups)),
      exchanges_(kExchangesMax),
      fetcher_([this](const std::stop_token& stop) { keep_fetching(stop); }) {}

Principal Issuer::authenticate(const std::string& token) {
  const Digest hash = sha256(token);
  Result<Verified> verified = absl::UnknownError("");
  if (const std::scoped_lock lock(mutex_); verified_.contains(hash)) verified = verified_.at(hash);
  if (!verified.ok()) verified = verify_anew(token, hash);
  if (!verified.ok()) return {.standing = verified.status()};
  if (const Status timely = verified->signed_in.standing_at(wall_now_ns()); !timely.ok())
    verified->principal.standing = timely;
  return verified->principal;
}

Result<Issuer::Verified> Issuer::verify_anew(const std::string& token, const Digest& hash) {
  WEIR_ASSIGN(const std::shared_ptr<const Published> under, published());
  const Result<SignedIn> signed_in = verify(token, under->keys, options_);
  if (absl::IsNotFound(signed_in.status())) return want_key(message_of(signed_in.status()));
  WEIR_TRY(signed_in.status());
  Verified verified{*signed_in, principal_of(signed_in->person, groups_)};
  verified.signed_in.person = {};
  const std::scoped_lock lock(mutex_);
  if (verified_.size() >= kVerifiedMax) verified_.clear();
  if (published_ == under) verified_[hash] = verified;
  return verified;
}

Status Issuer::want_key(const std::string& id) {
  const std::string hash = to_hex(view_of(sha256(id)));
  const std::scoped_lock lock(mutex_);
  if (absent_keys_.contains(hash))
    return absl::UnauthenticatedError("this sign-in is under a key that the issuer does not list");
  if (wanted_keys_.size() < kKeyIdsMax) wanted_keys_.insert(hash);
  wants_keys_.notify_one();
  return unavailable("this node is asking the issuer for the key of that sign-in: try again");
}

Result<std::shared_ptr<const Issuer::Published>> Issuer::published() const {
  const std::scoped_lock lock(mutex_);
  if (published_) return published_;
  return unavailable("nobody can sign in at {}: {}", options_.url, message_of(fetched_));
}

Result<boost::json::object> Issuer::describe() const {
  WEIR_ASSIGN(const auto now, published());
  return boost::json::object{{"authorize", now->authorize_url},
                             {"client_id", options_.client_id},
                             {"scope", options_.scope}};
}

Result<boost::json::object> Issuer::exchange(const std::map<std::string, std::string>& grant) {
  WEIR_ASSIGN(const auto now, published());
  if (!exchanges_.try_acquire()) return unavailable("too many are signing in: try again");
  const absl::Cleanup leave = [this] { exchanges_.release(); };
  std::string form = "client_id=" + url_escape(options_.client_id);
  for (const auto& [name, value] : grant) form += '&' + name + '=' + url_escape(value);
  WEIR_ASSIGN(const HttpResponse response,
              HttpClient({.tls = {.authority = options_.authority}})
                  .call({.method = "POST",
                         .url = now->token_url,
                         .body = form,
                         .headers = {{"Content-Type", "application/x-www-form-urlencoded"}},
                         .timeout = kCallTimeout}));
  if (response.status >= 500 || response.status == 429)
    return unavailable("the issuer answers {}", response.status);
  boost::json::object answer = parse_json_object(response.body).value_or(boost::json::object());
  if (response.status != 200 || !answer["id_token"].is_string()) {
    const boost::json::value& error = answer["error"];
    return absl::UnauthenticatedError(fmt::format(
        "the issuer refuses: {}", error.is_string() ? error.get_string().c_str() : "no ID token"));
  }
  // The issuer may have begun to sign with a new key, which the fetcher is then told to get.
  const std::string token(answer["id_token"].get_string());
  const Duration end = monotonic_now() + kCallTimeout;
  while (absl::IsUnavailable(authenticate(token).standing) && monotonic_now() < end)
    std::this_thread::sleep_for(20ms);
  WEIR_TRY(authenticate(token).standing);
  WEIR_ASSIGN(const Verified verified, verify_anew(token, sha256(token)));
  return boost::json::object{
      {"token", token},
      {"lasts_ms", Duration(verified.signed_in.until_ns - wall_now_ns()) / 1ms},
      {"refresh", answer["refresh_token"]}};
}

Status Issuer::reachability() const {
  const std::scoped_lock lock(mutex_);
  return at(options_.url, fetched_);
}

Result<Issuer::Published> Issuer::fetch() const {
  HttpClient client({.tls = {.authority = options_.authority}});
  const std::string base = options_.url.substr(0, options_.url.find_last_not_of('/') + 1);
  WEIR_ASSIGN(const std::string text, download(client, base + "/.well-known/openid-configuration"));
  WEIR_ASSIGN(boost::json::object document, parse_json_object(text));
  if (document["issuer"] != options_.url.c_str())
    return invalid("it calls itself otherwise. Copy signin.issuer from its configuration");
  Published found;
  WEIR_ASSIGN(found.authorize_url, secure_url_in(document, "authorization_endpoint"));
  WEIR_ASSIGN(found.token_url, secure_url_in(document, "token_endpoint"));
  WEIR_ASSIGN(const std::string keys_url, secure_url_in(document, "jwks_uri"));
  WEIR_ASSIGN(found.jwks, download(client, keys_url));
  WEIR_ASSIGN(found.keys, parse_keys(found.jwks));
  return found;
}

void Issuer::keep_fetching(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (!stop.stop_requested()) {
    std::set<std::string> asked = std::exchange(wanted_keys_, {});
    lock.unlock();
    Result<Published> found = fetch();
    lock.lock();
    fetched_ = found.status();
    if (found.ok()) {
      const bool has_other_keys = !published_ || published_->jwks != found->jwks;
      if (has_other_keys) verified_.clear();
      if (has_other_keys || absent_keys_.size() >= kKeyIdsMax) absent_keys_.clear();
      absent_keys_.merge(asked);
      published_ = std::make_shared<const Published>(*std::move(found));
    }
    wants_keys_.wait_for(lock, stop, kFetchPause, [] { return false; });
    if (fetched_.ok())
      wants_keys_.wait_for(lock, stop, kFetchEvery, [this] { return !wanted_keys_.empty(); });
  }
}

}  // namespace weir::signin
