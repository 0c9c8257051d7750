// Ed25519 keys. A plant holds the signing key; the office holds only public ones.
#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/file_system.h"

namespace weir {

// The first eight bytes of a public key, big-endian: its first 16 hexadecimal digits.
using KeyId = uint64_t;
using Signature = std::array<uint8_t, 64>;

struct PublicKey {
  std::array<uint8_t, 32> bytes{};

  static Result<PublicKey> parse(std::string_view hex);
  std::string hex() const;
  KeyId id() const;
  bool verifies(std::string_view message, const Signature& signature) const;

  bool operator==(const PublicKey&) const = default;
};

class SigningKey {
 public:
  using Seed = std::array<uint8_t, 32>;

  explicit SigningKey(const Seed& seed);
  static SigningKey generate();

  static Result<SigningKey> load(FileSystem& fs, const std::string& path);
  // What a key file holds: one line, which is secret. Write it with mode 0600.
  std::string file_text() const;

  PublicKey public_key() const;
  Signature sign(std::string_view message) const;

 private:
  std::array<uint8_t, 64> secret_{};  // the seed, then the public key
};

}  // namespace weir
