// The settings under [signin] and [groups], read and checked.
#pragma once

#include "base/settings.h"
#include "signin/groups.h"

namespace weir::signin {

struct IssuerOptions {
  std::string url;  // empty for none
  std::string client_id;
  std::vector<std::string> audiences;  // with `client_id`
  std::string scope;
  std::string name_claim;
  std::string groups_claim;
  std::string authority;
  Duration token_age_max{};
};

struct LdapOptions {
  std::string url;  // empty for none
  std::string user;
  std::string password;
  std::string people;
  std::string groups;
  std::string name_attribute;
  std::string authority;
};

struct Options {
  IssuerOptions issuer;
  LdapOptions ldap;
  std::vector<Group> groups;
  Duration lasts{};  // how long access outlasts the directory's last word
};

Result<Options> read_options(const Settings& settings);

}  // namespace weir::signin
