#include "link/format/keys.h"

#include <sodium.h>

#include <algorithm>

#include "base/bytes.h"
#include "base/hash.h"

namespace weir {
namespace {

constexpr std::string_view kKeyFilePrefix = "weir-signing-key-1 ";
constexpr size_t kSeedBytes = crypto_sign_SEEDBYTES;

const uint8_t* data_of(std::string_view bytes) {
  return reinterpret_cast<const uint8_t*>(bytes.data());
}

SigningKey::Seed seed_of(std::string_view bytes) {
  return ByteReader(bytes).fixed<SigningKey::Seed>();
}

}  // namespace

Result<PublicKey> PublicKey::parse(std::string_view hex) {
  PublicKey key;
  const Result<std::string> bytes = from_hex(hex);
  if (!bytes.ok() || bytes->size() != key.bytes.size()) {
    return invalid("a public key is 64 hexadecimal digits");
  }
  std::ranges::copy(*bytes, key.bytes.begin());
  return key;
}

std::string PublicKey::hex() const { return to_hex(view_of(bytes)); }

KeyId PublicKey::id() const {
  KeyId id = 0;
  for (size_t i = 0; i < sizeof id; ++i) id = id << 8 | bytes[i];
  return id;
}

bool PublicKey::verifies(std::string_view message, const Signature& signature) const {
  return crypto_sign_verify_detached(signature.data(), data_of(message), message.size(),
                                     bytes.data()) == 0;
}

SigningKey::SigningKey(const Seed& seed) {
  WEIR_CHECK(sodium_init() >= 0);
  PublicKey unused;
  crypto_sign_seed_keypair(unused.bytes.data(), secret_.data(), seed.data());
}

SigningKey SigningKey::generate() { return SigningKey(seed_of(secure_random(kSeedBytes))); }

Result<SigningKey> SigningKey::load(FileSystem& fs, const std::string& path) {
  WEIR_ASSIGN(std::string text, read_file(fs, path));
  text.erase(text.find_last_not_of(" \r\n") + 1);
  if (text.starts_with(kKeyFilePrefix)) {
    const Result<std::string> seed = from_hex(text.substr(kKeyFilePrefix.size()));
    if (seed.ok() && seed->size() == kSeedBytes) return SigningKey(seed_of(*seed));
  }
  return invalid("{}: not a signing key; `weir key new` makes one", path);
}

std::string SigningKey::file_text() const {
  return fmt::format("{}{}\n", kKeyFilePrefix, to_hex(view_of(secret_).substr(0, kSeedBytes)));
}

PublicKey SigningKey::public_key() const {
  PublicKey key;
  crypto_sign_ed25519_sk_to_pk(key.bytes.data(), secret_.data());
  return key;
}

Signature SigningKey::sign(std::string_view message) const {
  Signature signature;
  crypto_sign_detached(signature.data(), nullptr, data_of(message), message.size(), secret_.data());
  return signature;
}

}  // namespace weir
