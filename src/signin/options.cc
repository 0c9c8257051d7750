#include "signin/options.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include "base/name.h"
#include "base/series_pattern.h"
#include "net/address.h"
#include "node/tokens.h"

namespace weir::signin {
namespace {

using Text = Setting<std::string>;
using List = Setting<std::vector<std::string>>;
const Setting<Duration> kLasts{"signin.lasts", "15m",
                               "A person who is removed loses access within this time."};
const Text kAuthority{"signin.authority", "",
                      "Who signed the issuer's and the LDAP server's certificates, in PEM. Empty "
                      "for this machine's authorities."};
const Text kIssuer{"signin.issuer", "", "The URL of an OpenID Connect issuer."};
const Text kClientId{"signin.client_id", "", "Weir's id at that issuer, as a public client."};
const List kAudiences{"signin.audiences", "", "Further audiences whose tokens are meant for Weir."};
const Text kScope{"signin.scope", "openid profile", "What the console asks the issuer for."};
const Text kNameClaim{"signin.name_claim", "preferred_username", "The claim that names a person."};
const Text kGroupsClaim{"signin.groups_claim", "groups", "The claim that lists their groups."};
const Text kLdap{"signin.ldap", "",
                 "The LDAP server that checks passwords on PostgreSQL's port: ldaps://HOST, or "
                 "ldap://HOST for StartTLS. Several have spaces between them."};
const Text kLdapUser{"signin.ldap_user", "", "The DN of an account that may search it."};
const Text kLdapPassword{"signin.ldap_password_file", "", "That account's password."};
const Text kLdapPeople{"signin.ldap_people", "", "The DN under which people are found."};
const Text kLdapGroups{"signin.ldap_groups", "", "The DN under which groups are found."};
const Text kLdapName{"signin.ldap_name", "uid",
                     "The attribute that names a person. In Active Directory, sAMAccountName."};
const Text kGroupRole{"groups.*.role", "", "What its members may do: read, editor or admin."};
const Text kGroupName{"groups.*.name", "", "Its name or id in the directory, if that differs."};
const List kGroupSources{"groups.*.sources", "", "The only sources that its readers see."};
// No list, whose items a comma would part: patterns have commas, and "*" alone matches all.
const Text kGroupMatch{"groups.*.match", "",
                       "A pattern for the only series that its readers see, or one on each line."};

constexpr Duration kLastsMin = 3s;

Status require(const Settings& settings, std::initializer_list<const Text*> needed) {
  for (const Text* setting : needed) {
    if (settings.get(*setting).empty())
      return at(settings.where(setting->key()), invalid("must be set"));
  }
  return ok();
}

Result<IssuerOptions> read_issuer(const Settings& settings) {
  IssuerOptions options{.url = settings.get(kIssuer),
                        .client_id = settings.get(kClientId),
                        .audiences = settings.get(kAudiences),
                        .scope = settings.get(kScope),
                        .name_claim = settings.get(kNameClaim),
                        .groups_claim = settings.get(kGroupsClaim),
                        .authority = settings.path(kAuthority),
                        .token_age_max = settings.get(kLasts)};
  if (options.url.empty()) return options;
  WEIR_TRY(require(settings, {&kClientId, &kNameClaim, &kGroupsClaim}));
  if (!options.url.starts_with("https://") || !parse_address(options.url).ok())
    return at(settings.where(kIssuer.key()), invalid("must be a URL that starts with https://"));
  options.audiences.push_back(options.client_id);
  return options;
}

Result<LdapOptions> read_ldap(const Settings& settings) {
  LdapOptions options{.url = settings.get(kLdap),
                      .user = settings.get(kLdapUser),
                      .people = settings.get(kLdapPeople),
                      .groups = settings.get(kLdapGroups),
                      .name_attribute = settings.get(kLdapName),
                      .authority = settings.path(kAuthority)};
  if (options.url.empty()) return options;
  WEIR_TRY(require(settings, {&kLdapUser, &kLdapPassword, &kLdapPeople, &kLdapGroups, &kLdapName}));
  if (!options.url.starts_with("ldaps://") && !options.url.starts_with("ldap://"))
    return at(settings.where(kLdap.key()), invalid("must start with ldaps:// or ldap://"));
  if (!std::ranges::all_of(options.name_attribute,
                           [](char c) { return absl::ascii_isalnum(c) || c == '-'; }))
    return at(settings.where(kLdapName.key()), invalid("must be the name of an attribute"));
  const Result<std::string> password = read_secret(settings.path(kLdapPassword));
  WEIR_TRY(at(settings.where(kLdapPassword.key()), password.status()));
  options.password = *password;
  return options;
}

Result<Group> read_group(const Settings& settings, const std::string& key) {
  Group group{.name = settings.get(kGroupName, key),
              .role = parse_role(settings.get(kGroupRole, key)).value_or(Role::anyone),
              .scope = {settings.get(kGroupSources, key),
                        absl::StrSplit(settings.get(kGroupMatch, key), absl::ByAnyChar("\r\n"),
                                       absl::SkipWhitespace())}};
  if (group.name.empty()) group.name = key;
  if (!grants(group.role, Role::read)) return invalid("its role must be read, editor or admin");
  for (const auto& [name, list] :
       {std::pair("sources", &group.scope.sources), std::pair("match", &group.scope.patterns)}) {
    if (list->empty() && settings.values().contains(fmt::format("groups.{}.{}", key, name)))
      return invalid("{} is empty. To allow all, leave it out", name);
  }
  for (const std::string& source : group.scope.sources) WEIR_TRY(check_name(source));
  for (const std::string& pattern : group.scope.patterns) WEIR_TRY(check_pattern(pattern));
  if (!group.scope.is_whole() && group.role != Role::read)
    return invalid("only readers can be limited to some sources or series");
  return group;
}

}  // namespace

Result<Options> read_options(const Settings& settings) {
  Options options{.lasts = settings.get(kLasts)};
  WEIR_ASSIGN(options.issuer, read_issuer(settings));
  WEIR_ASSIGN(options.ldap, read_ldap(settings));
  WEIR_TRY(at(settings.where(kAuthority.key()), check_authority(settings.path(kAuthority))));
  if (options.lasts < kLastsMin) return at(settings.where(kLasts.key()), invalid("is under 3s"));
  for (const std::string& key : settings.names("groups")) {
    Result<Group> group = read_group(settings, key);
    WEIR_TRY(at(settings.where("groups." + key + ".role"), group.status()));
    options.groups.push_back(*std::move(group));
  }
  if (options.groups.empty() != (options.issuer.url.empty() && options.ldap.url.empty()))
    return invalid(
        "signing in needs both a group under [groups], and signin.issuer or signin.ldap");
  return options;
}

}  // namespace weir::signin
