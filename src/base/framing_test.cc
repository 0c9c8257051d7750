#include "base/framing.h"

#include <gtest/gtest.h>

namespace weir {
namespace {

constexpr Framing<uint16_t> kFraming{"TEST", 1};

Status fault_of(std::string_view bytes) { return kFraming.unwrap(bytes, "the file").status(); }

TEST(Framing, GivesTheBodyBack) {
  for (const std::string_view body : {"", "body"}) {
    const std::string bytes = kFraming.wrap(body);
    EXPECT_EQ(kFraming.unwrap(bytes, "the file").value(), body);
  }
}

TEST(Framing, AnyCutOrFlippedBitIsDamage) {
  const std::string bytes = kFraming.wrap("body");
  for (size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_EQ(fault_of(bytes.substr(0, size)), corrupt("the file is damaged")) << size;
  }
  for (size_t bit = 0; bit < 8 * bytes.size(); ++bit) {
    std::string flipped = bytes;
    flipped[bit / 8] ^= static_cast<char>(1 << (bit % 8));
    EXPECT_EQ(fault_of(flipped), corrupt("the file is damaged")) << bit;
  }
}

TEST(Framing, ASoundFileOfALaterVersionIsNotDamage) {
  EXPECT_EQ(fault_of(Framing<uint16_t>{"TEST", 2}.wrap("body")),
            too_new("the file has format version 2"));
}

}  // namespace
}  // namespace weir
