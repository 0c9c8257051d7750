#include "signin/sign_in.h"

#include "signin/issuer.h"

namespace weir::signin {
namespace {

constexpr Duration kAlarmAfter = 10s;

HttpResponse answer_with(const Result<boost::json::object>& body) {
  HttpResponse response = body.ok() ? json_response(*body) : error_response(body.status());
  response.headers["Cache-Control"] = "no-store";
  return response;
}

// A stranger's request has no body, and a URL may be logged. So the grant comes in headers.
std::map<std::string, std::string> grant_in(const HttpRequest& request) {
  if (const std::string refresh = request.header("weir-refresh"); !refresh.empty())
    return {{"grant_type", "refresh_token"}, {"refresh_token", refresh}};
  return {{"grant_type", "authorization_code"},
          {"code", request.header("weir-code")},
          {"code_verifier", request.header("weir-verifier")},
          {"redirect_uri", request.header("weir-redirect")}};
}

}  // namespace

SignIn::SignIn() = default;
SignIn::~SignIn() = default;

Result<std::unique_ptr<SignIn>> SignIn::mount(Host& host) {
  WEIR_ASSIGN(const Options options, read_options(host.settings()));
  std::unique_ptr<SignIn> self(new SignIn());
  if (!options.ldap.url.empty()) self->passwords_ = std::make_unique<Passwords>(options);
  if (options.issuer.url.empty()) {
    host.http().route("GET", "/sign-in", Role::anyone,
                      [](const HttpRequest&) { return answer_with(boost::json::object()); });
    return self;
  }
  self->issuer_ = std::make_unique<Issuer>(options.issuer, options.groups);
  Issuer& issuer = *self->issuer_;
  host.sign_in_with([&issuer](const std::string& secret) {
    return looks_signed(secret) ? std::optional(issuer.authenticate(secret)) : std::nullopt;
  });
  host.http().route("GET", "/sign-in", Role::anyone,
                    [&issuer](const HttpRequest&) { return answer_with(issuer.describe()); });
  host.http().route("POST", "/sign-in", Role::anyone, [&issuer](const HttpRequest& request) {
    return answer_with(issuer.exchange(grant_in(request)));
  });
  return self;
}

std::vector<Alarm> SignIn::alarms() const {
  Status reached = issuer_ ? issuer_->reachability() : ok();
  if (passwords_) reached.Update(passwords_->reachability());
  if (reached.ok()) sound_at_ = monotonic_now();
  if (monotonic_now() - sound_at_.load() < kAlarmAfter) return {};
  return {{"sign_in_down", message_of(reached),
           "People cannot sign in, but tokens work. Check that server, and the settings of it."}};
}

}  // namespace weir::signin
