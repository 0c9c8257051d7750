// One connection to the company's LDAP directory, always under TLS. Every call blocks, for a few
// seconds at most.
#pragma once

#include "signin/options.h"

struct ldap;

namespace weir::signin {

class LdapConnection {
 public:
  struct Entry {
    std::string dn;
    Person person;  // with the name as the directory spells it
  };

  // Logs in as the account that may search. `options` outlives the connection.
  static Result<LdapConnection> open(const LdapOptions& options);

  // `not_found` unless just one account has this name.
  Result<Entry> find(const std::string& name);
  // `unauthenticated` if it is wrong, or the account may not log in. `find` cannot follow it.
  Status check_password(const std::string& dn, const std::string& password);

 private:
  explicit LdapConnection(const LdapOptions& options) : options_(&options) {}

  const LdapOptions* options_;
  std::shared_ptr<ldap> handle_;
};

}  // namespace weir::signin
