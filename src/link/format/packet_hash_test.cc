#include "link/format/packet_hash.h"

#include <gtest/gtest.h>

#include <random>

#include "link/format/manifest.h"

namespace weir {
namespace {

// As the format's page defines it.
Digest plainly_hashed(std::string_view bytes) {
  size_t part_bytes = 64;
  while (16 * part_bytes < bytes.size() && part_bytes < 32768) part_bytes += 64;
  std::string digests;
  for (size_t offset = 0; offset < bytes.size(); offset += part_bytes) {
    digests += view_of(sha256(bytes.substr(offset, part_bytes)));
  }
  return sha256(digests);
}

TEST(PacketHash, IsTheSha256OfThePartsSha256sAtEverySize) {
  std::mt19937 random(1);
  std::string bytes(kShardBytesMax, '\0');
  for (char& byte : bytes) byte = static_cast<char>(random());
  const std::string_view all = bytes;
  for (size_t size = 0; size < all.size(); size += size < 4200 ? 1 : size / 20) {
    const std::string_view packet = all.substr(all.size() - size);
    ASSERT_EQ(packet_hash(packet), plainly_hashed(packet)) << size;
  }
  EXPECT_EQ(packet_hash(all), plainly_hashed(all));
}

}  // namespace
}  // namespace weir
