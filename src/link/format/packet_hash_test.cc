#include "link/format/packet_hash.h"

#include <gtest/gtest.h>

#include <random>

#include "fake/disk.h"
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

TEST(PartHashes, AFileThatIsWrittenInAnyOrderHashesAsItsBytesDo) {
  fake::Scheduler scheduler(1);
  fake::Disk disk(scheduler);
  for (const size_t size : {1, 64, 1025, 512 << 10, (512 << 10) + 1, 3'000'001}) {
    const std::shared_ptr<File> file = disk.open("/span", OpenMode::replace).value();
    ASSERT_EQ(file->write(0, std::string(size, 'x')), ok());
    PartHasher hasher;
    PartHashes hashes(size);
    for (int writes = 0; writes < 20; ++writes) {
      const uint64_t offset = scheduler.below(size);
      std::string bytes(1 + scheduler.below(std::min(size - offset, size / 3 + 1)), '\0');
      for (char& byte : bytes) byte = static_cast<char>(scheduler.below(256));
      ASSERT_EQ(file->write(offset, bytes), ok());
      hashes.note(hasher.add(size, offset, bytes));
      if (writes % 4 < 3) continue;
      hasher.flush();
      ASSERT_EQ(hashes.hash(*file).value(), packet_hash(file->read(0, size).value())) << size;
    }
  }
}

TEST(PartHashes, OnlyThePartsAtTheEdgesOfWritesAreReadBack) {
  fake::Scheduler scheduler(1);
  fake::Disk disk(scheduler);
  const std::string bytes(1 << 20, 'x');
  const std::shared_ptr<File> file = disk.open("/span", OpenMode::replace).value();
  ASSERT_EQ(file->write(0, bytes), ok());
  PartHasher hasher;
  PartHashes hashes(bytes.size());
  hashes.note(hasher.add(bytes.size(), 100'000, std::string_view(bytes).substr(100'000)));
  hashes.note(hasher.add(bytes.size(), 0, std::string_view(bytes).substr(0, 100'000)));
  hasher.flush();
  std::vector<uint64_t> reads;
  disk.faults.read_fails = [&](const std::string&, std::optional<uint64_t> offset) {
    return reads.push_back(offset.value()), false;
  };
  EXPECT_EQ(hashes.hash(*file).value(), packet_hash(bytes));
  EXPECT_EQ(reads, std::vector<uint64_t>{3 << 15});
}

}  // namespace
}  // namespace weir
