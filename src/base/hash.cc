#include "base/hash.h"

#include <openssl/evp.h>
#include <openssl/hmac.h>
#include <sodium.h>
#include <xxh_x86dispatch.h>

namespace weir {

uint64_t checksum(std::string_view bytes, uint64_t seed) {
  // The plain function is built for the oldest processors, and is several times slower.
  return XXH3_64bits_withSeed_dispatch(bytes.data(), bytes.size(), seed);
}

Result<uint64_t> checksum_of_parts(absl::FunctionRef<Result<std::string>()> next) {
  const std::unique_ptr<XXH3_state_t, decltype(&XXH3_freeState)> state(XXH3_createState(),
                                                                       XXH3_freeState);
  WEIR_CHECK(XXH3_64bits_reset(state.get()) == XXH_OK);
  for (;;) {
    WEIR_ASSIGN(const std::string part, next());
    if (part.empty()) return XXH3_64bits_digest(state.get());
    XXH3_64bits_update_dispatch(state.get(), part.data(), part.size());
  }
}

Digest sha256(std::string_view bytes) {
  // Looking the algorithm up takes longer than hashing a token.
  static const EVP_MD* const kAlgorithm = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  Digest digest;
  WEIR_CHECK(EVP_Digest(bytes.data(), bytes.size(), digest.data(), nullptr, kAlgorithm, nullptr) ==
             1);
  return digest;
}

Digest hmac_sha256(const Digest& key, std::string_view bytes) {
  Digest digest;
  HMAC(EVP_sha256(), key.data(), key.size(), reinterpret_cast<const uint8_t*>(bytes.data()),
       bytes.size(), digest.data(), nullptr);
  return digest;
}

std::string to_hex(std::string_view bytes) {
  std::string text(bytes.size() * 2, '\0');
  sodium_bin2hex(text.data(), text.size() + 1, reinterpret_cast<const uint8_t*>(bytes.data()),
                 bytes.size());
  return text;
}

Result<std::string> from_hex(std::string_view text) {
  std::string bytes(text.size() / 2, '\0');
  if (sodium_hex2bin(reinterpret_cast<uint8_t*>(bytes.data()), bytes.size(), text.data(),
                     text.size(), nullptr, nullptr, nullptr) != 0) {
    return invalid("not an even number of hexadecimal digits");
  }
  return bytes;
}

std::string secure_random(size_t size) {
  WEIR_CHECK(sodium_init() >= 0);
  std::string bytes(size, '\0');
  randombytes_buf(bytes.data(), size);
  return bytes;
}

}  // namespace weir
