#include "signin/ldap_connection.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <ldap.h>
#include <openssl/x509.h>

namespace weir::signin {
namespace {

constexpr timeval kTimeout{.tv_sec = 3};
constexpr int kAccountDisabled = 2;  // a bit of Active Directory's userAccountControl
constexpr std::string_view kLockedForGood = "000001010000Z";  // by OpenLDAP's password policy

struct Found {
  std::string dn;
  std::map<std::string, std::vector<std::string>> values;
};

Status failure(std::string_view action, int code) {
  return unavailable("the LDAP directory: cannot {}: {}", action, ldap_err2string(code));
}

berval view_of_text(const std::string& text) {
  return {text.size(), const_cast<char*>(text.data())};
}

// So that a name stays text in a filter.
std::string escaped(const std::string& text) {
  berval in = view_of_text(text);
  berval out{};
  WEIR_CHECK(ldap_bv2escaped_filter_value(&in, &out) == 0);
  const std::unique_ptr<char, decltype(&ber_memfree)> owner(out.bv_val, ber_memfree);
  return out.bv_len == 0 ? "" : std::string(out.bv_val, out.bv_len);
}

int bind_as(LDAP* handle, const std::string& dn, const std::string& password) {
  // With an empty password a server takes the client for nobody, and says yes.
  if (password.empty()) return LDAP_INVALID_CREDENTIALS;
  berval secret = view_of_text(password);
  return ldap_sasl_bind_s(handle, dn.c_str(), LDAP_SASL_SIMPLE, &secret, nullptr, nullptr, nullptr);
}

Result<std::vector<Found>> search(LDAP* handle, const std::string& base, const std::string& filter,
                                  std::vector<std::string> attributes) {
  std::vector<char*> wanted;
  wanted.reserve(attributes.size() + 1);
  for (std::string& attribute : attributes) wanted.push_back(attribute.data());
  wanted.push_back(nullptr);
  LDAPMessage* answer = nullptr;
  timeval timeout = kTimeout;
  const int code = ldap_search_ext_s(handle, base.c_str(), LDAP_SCOPE_SUBTREE, filter.c_str(),
                                     wanted.data(), 0, nullptr, nullptr, &timeout, 0, &answer);
  const std::unique_ptr<LDAPMessage, decltype(&ldap_msgfree)> owner(answer, ldap_msgfree);
  if (code != LDAP_SUCCESS) return failure("search " + base, code);
  std::vector<Found> all;
  for (LDAPMessage* entry = ldap_first_entry(handle, answer); entry != nullptr;
       entry = ldap_next_entry(handle, entry)) {
    const std::unique_ptr<char, decltype(&ldap_memfree)> dn(ldap_get_dn(handle, entry),
                                                            ldap_memfree);
    Found& found = all.emplace_back(Found{.dn = dn ? dn.get() : ""});
    for (const std::string& attribute : attributes) {
      berval** values = ldap_get_values_len(handle, entry, attribute.c_str());
      for (int index = 0; index < ldap_count_values_len(values); ++index)
        found.values[attribute].emplace_back(values[index]->bv_val, values[index]->bv_len);
      ldap_value_free_len(values);
    }
  }
  return all;
}

bool is_disabled(Found& account) {
  const auto any = [&](const char* attribute, const auto& says_so) {
    return std::ranges::any_of(account.values[attribute], says_so);
  };
  return any("userAccountControl",
             [](const std::string& text) {
               int64_t bits = 0;
               return absl::SimpleAtoi(text, &bits) && (bits & kAccountDisabled) != 0;
             }) ||
         any("pwdAccountLockedTime",
             [](const std::string& text) { return text == kLockedForGood; }) ||
         any("nsAccountLock",
             [](const std::string& text) { return absl::AsciiStrToLower(text) == "true"; });
}

}  // namespace

Result<LdapConnection> LdapConnection::open(const LdapOptions& options) {
  LDAP* handle = nullptr;
  if (const int code = ldap_initialize(&handle, options.url.c_str()); code != LDAP_SUCCESS)
    return failure("use signin.ldap", code);
  LdapConnection connection(options);
  connection.handle_ = {handle, [](LDAP* own) { ldap_unbind_ext_s(own, nullptr, nullptr); }};
  const int version = LDAP_VERSION3;
  const int verify = LDAP_OPT_X_TLS_HARD;
  const int is_server = 0;
  const char* authority =
      options.authority.empty() ? X509_get_default_cert_file() : options.authority.c_str();
  const std::initializer_list<std::pair<int, const void*>> choices{
      {LDAP_OPT_PROTOCOL_VERSION, &version},  {LDAP_OPT_REFERRALS, LDAP_OPT_OFF},
      {LDAP_OPT_NETWORK_TIMEOUT, &kTimeout},  {LDAP_OPT_TIMEOUT, &kTimeout},
      {LDAP_OPT_X_TLS_REQUIRE_CERT, &verify}, {LDAP_OPT_X_TLS_CACERTFILE, authority},
      {LDAP_OPT_X_TLS_NEWCTX, &is_server}};
  for (const auto& [option, value] : choices) {
    if (const int code = ldap_set_option(handle, option, value); code != LDAP_OPT_SUCCESS)
      return failure("set up TLS", code);
  }
  int code = ldap_connect(handle);
  if (code == LDAP_SUCCESS && ldap_tls_inplace(handle) == 0)
    code = ldap_start_tls_s(handle, nullptr, nullptr);
  if (code != LDAP_SUCCESS) return failure("connect with TLS, or trust its certificate", code);
  code = bind_as(handle, options.user, options.password);
  if (code != LDAP_SUCCESS) return failure("log in as signin.ldap_user", code);
  return connection;
}

Result<LdapConnection::Entry> LdapConnection::find(const std::string& name) {
  const std::string& attribute = options_->name_attribute;
  WEIR_ASSIGN(
      std::vector<Found> accounts,
      search(handle_.get(), options_->people, fmt::format("({}={})", attribute, escaped(name)),
             {attribute, "userAccountControl", "pwdAccountLockedTime", "nsAccountLock"}));
  if (accounts.size() != 1 || is_disabled(accounts[0]) || accounts[0].values[attribute].empty())
    return not_found("the directory has no such account");
  Entry entry{accounts[0].dn, {.name = std::ranges::min(accounts[0].values[attribute])}};
  const std::string filter = fmt::format("(|(member={0})(uniqueMember={0}))", escaped(entry.dn));
  WEIR_ASSIGN(std::vector<Found> groups, search(handle_.get(), options_->groups, filter, {"cn"}));
  for (Found& group : groups)
    entry.person.groups.insert(group.values["cn"].begin(), group.values["cn"].end());
  return entry;
}

Status LdapConnection::check_password(const std::string& dn, const std::string& password) {
  const int code = bind_as(handle_.get(), dn, password);
  if (code == LDAP_SUCCESS) return ok();
  if (LDAP_API_ERROR(code) || code == LDAP_BUSY || code == LDAP_UNAVAILABLE)
    return failure("check the password", code);
  return absl::UnauthenticatedError("wrong password");
}

}  // namespace weir::signin
