#include "node/sole_token.h"

#include <sodium.h>

#include "base/hash.h"

namespace weir {

Authenticator sole_token(const std::string& secret, std::string name) {
  return [expected = sha256(secret),
          name = std::move(name)](const std::string& token) -> std::optional<Principal> {
    if (sodium_memcmp(sha256(token).data(), expected.data(), expected.size()) != 0) return {};
    return Principal{name, Role::admin};
  };
}

}  // namespace weir
