#include "span/repeats.h"

#include <gtest/gtest.h>

#include <random>

namespace weir::codec {
namespace {

TEST(Repeats, PeriodicBytesWithFlawsComeBackFromAFewBytes) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 500; ++round) {
    const size_t period = 1 + random() % 12;
    std::string bytes(1 + random() % 3000, '\0');
    for (size_t i = 0; i < bytes.size(); ++i) {
      bytes[i] = i < period ? static_cast<char>(random() % 5) : bytes[i - period];
    }
    for (int flaw = 0; flaw < round % 4; ++flaw) bytes[random() % bytes.size()] = 9;
    std::string stored;
    ASSERT_TRUE(encode_repeats(bytes, 150, stored)) << round;
    std::string back(bytes.size(), '?');
    ByteReader in(stored);
    decode_repeats(in, back);
    EXPECT_TRUE(in.finished());
    EXPECT_EQ(back, bytes);
  }
}

TEST(Repeats, ACopyFromBeforeTheStartOrPastTheEndFails) {
  for (const std::string_view stored :
       {"\1a\7\2", "\1a\10\1", "\11aaaaaaaaa", "\1a\6\1", "\1a\7"}) {
    std::string out(8, '?');
    ByteReader in(stored);
    decode_repeats(in, out);
    EXPECT_FALSE(in.ok()) << testing::PrintToString(stored);
  }
}

}  // namespace
}  // namespace weir::codec
