#include "node/sole_token.h"

#include <sodium.h>

#include "base/hash.h"

namespace weir {

Authenticator sole_token(const std::string& secret, std::string name) {
  return any_token_of({secret}, std::move(name));
}

Authenticator any_token_of(const std::vector<std::string>& secrets, std::string name) {
  std::vector<Digest> hashes;
  hashes.reserve(secrets.size());
  for (const std::string& secret : secrets) hashes.push_back(sha256(secret));
  return [hashes, name = std::move(name)](const std::string& token) -> std::optional<Principal> {
    const auto is_it = [shown = sha256(token)](const Digest& hash) {
      return sodium_memcmp(shown.data(), hash.data(), hash.size()) == 0;
    };
    if (std::ranges::none_of(hashes, is_it)) return {};
    return Principal{name, Role::admin};
  };
}

}  // namespace weir
