#include "signin/ldap_connection.h"

#include <absl/strings/str_split.h>
#include <ldap.h>
#include <openssl/x509.h>

namespace weir::signin {
namespace {

constexpr timeval kTimeout{.tv_sec = 3};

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

void set_asynchronous(LDAP* handle, bool is_on) {
  void* flag = is_on ? LDAP_OPT_ON : LDAP_OPT_OFF;
  Sockbuf* socket = nullptr;
  ldap_get_option(handle, LDAP_OPT_SOCKBUF, static_cast<void*>(&socket));
  ber_sockbuf_ctrl(socket, LBER_SB_OPT_SET_NONBLOCK, flag);
  ldap_set_option(handle, LDAP_OPT_CONNECT_ASYNC, flag);
}

// The library's handshake heeds a timeout only in its asynchronous mode, and otherwise spins for as
// long as a server hangs. So the connection is first made without TLS.
Result<std::shared_ptr<LDAP>> connect_to(const std::string& url, const LdapOptions& options) {
  LDAPURLDesc* parts = nullptr;
  if (ldap_url_parse(url.c_str(), &parts) != LDAP_URL_SUCCESS) return unavailable("is no LDAP URL");
  const std::unique_ptr<LDAPURLDesc, decltype(&ldap_free_urldesc)> owner(parts, ldap_free_urldesc);
  LDAPURLDesc plain = *parts;
  std::string scheme = "ldap";
  plain.lud_scheme = scheme.data();
  const std::unique_ptr<char, decltype(&ldap_memfree)> plain_url(ldap_url_desc2str(&plain),
                                                                 ldap_memfree);
  LDAP* handle = nullptr;
  if (const int code = ldap_initialize(&handle, plain_url.get()); code != LDAP_SUCCESS)
    return failure("use that URL", code);
  std::shared_ptr<LDAP> kept(handle, [](LDAP* own) { ldap_unbind_ext_s(own, nullptr, nullptr); });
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
  if (const int code = ldap_connect(handle); code != LDAP_SUCCESS) return failure("connect", code);
  set_asynchronous(handle, true);
  int code = std::string_view(parts->lud_scheme) == "ldaps"
                 ? ldap_install_tls(handle)
                 : ldap_start_tls_s(handle, nullptr, nullptr);
  set_asynchronous(handle, false);
  if (code != LDAP_SUCCESS) return failure("begin TLS, or trust its certificate", code);
  code = bind_as(handle, options.user, options.password);
  if (code != LDAP_SUCCESS) return failure("log in as signin.ldap_user", code);
  return kept;
}

}  // namespace

Result<LdapConnection> LdapConnection::open(const LdapOptions& options) {
  Status failed = unavailable("signin.ldap names no server");
  for (const std::string& url :
       std::vector<std::string>(absl::StrSplit(options.url, ' ', absl::SkipEmpty()))) {
    Result<std::shared_ptr<LDAP>> handle = connect_to(url, options);
    failed = at(url, handle.status());
    if (!handle.ok()) continue;
    LdapConnection connection(options);
    connection.handle_ = *std::move(handle);
    return connection;
  }
  return failed;
}

Result<LdapConnection::Entry> LdapConnection::find(const std::string& name) {
  const std::string& attribute = options_->name_attribute;
  WEIR_ASSIGN(std::vector<Found> accounts,
              search(handle_.get(), options_->people,
                     fmt::format("({}={})", attribute, escaped(name)), {attribute}));
  if (accounts.size() != 1 || accounts[0].values[attribute].empty())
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
