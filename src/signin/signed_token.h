// A JSON Web Token of an OpenID Connect issuer, checked against the issuer's keys.
#pragma once

#include <map>

#include "signin/options.h"

struct _cjose_jwk_int;  // NOLINT(bugprone-reserved-identifier): the library's name

namespace weir::signin {

// By their ids. A key without one has the empty id.
using IssuerKeys = std::map<std::string, std::shared_ptr<_cjose_jwk_int>>;

// The signing keys of a JWK Set. Those of other kinds and uses are left out.
Result<IssuerKeys> parse_keys(std::string_view jwks);

// Whether a secret is meant as such a token, sound or not.
bool looks_signed(std::string_view secret);

struct SignedIn {
  Person person;
  int64_t from_ns = 0;  // wall times
  int64_t until_ns = 0;

  Status standing_at(int64_t wall_ns) const;
};

// Checks all but the times. `not_found` means that `keys` lack the one that the token names, and
// the message is then that key's id.
Result<SignedIn> verify(const std::string& token, const IssuerKeys& keys,
                        const IssuerOptions& options);

}  // namespace weir::signin
