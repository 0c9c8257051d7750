#include "net/gzip.h"

#include <gtest/gtest.h>

#include <random>

#include "net/test_gzip.h"

namespace weir {
namespace {

Result<std::string> inflated(std::string_view compressed) {
  return gunzip(compressed, [](size_t) { return ok(); });
}

std::string lines(size_t size) {
  std::mt19937 random(size);
  std::string text;
  while (text.size() < size) text += fmt::format("m,bay={} v={}\n", random() % 9, random());
  return text.substr(0, size);
}

TEST(Gzip, MembersOfAnySizeAndLevelAreJoined) {
  for (const size_t size : {0, 1, 300, 65'536, 262'143, 262'144, 262'145, 700'000}) {
    for (const int level : {0, 1, 9}) {
      const std::string plain = lines(size);
      const std::string member = gzipped(plain, level);
      EXPECT_TRUE(inflated(member).value() == plain) << size;
      EXPECT_TRUE(inflated(member + member).value() == plain + plain) << size;
    }
  }
}

TEST(Gzip, DamageNeverGivesOtherText) {
  const std::string plain = lines(2000);
  const std::string member = gzipped(plain, 6);
  for (size_t size = 1; size < member.size(); ++size) {
    EXPECT_FALSE(inflated(member.substr(0, size)).ok()) << size;
    EXPECT_FALSE(inflated(member + member.substr(0, size)).ok()) << size;
  }
  for (size_t bit = 0; bit < member.size() * 8; ++bit) {
    std::string damaged = member;
    damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ 1 << bit % 8);
    EXPECT_EQ(inflated(damaged).value_or(plain), plain) << bit;
  }
}

}  // namespace
}  // namespace weir
