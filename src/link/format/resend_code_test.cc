#include "link/format/resend_code.h"

#include <gtest/gtest.h>

#include <random>

namespace weir {
namespace {

TEST(ResendCode, NamesTheRangeOrALittleMore) {
  std::mt19937_64 random(1);
  for (int i = 0; i < 10'000; ++i) {
    const Position after{random() >> (8 + random() % 56)};
    const Range missing{after, after + 1 + (random() >> (25 + random() % 39))};
    const Result<Range> named = parse_resend_code("s01", 7, resend_code("s01", 7, missing));
    ASSERT_TRUE(named.ok());
    ASSERT_TRUE(named->covers(missing));
    ASSERT_LE(named->last - named->after, (missing.last - missing.after) * 103 / 100);
  }
}

TEST(ResendCode, EveryWrongDigitAndEverySwapIsCaught) {
  const std::string code = resend_code("s01", 7, {{123'456'789}, {125'000'000}});
  EXPECT_EQ(code.size(), 19);
  for (size_t i = 0; i < code.size(); ++i) {
    for (char digit = '0'; digit <= '9'; ++digit) {
      std::string typed = code;
      typed[i] = digit;
      EXPECT_EQ(parse_resend_code("s01", 7, typed).ok(), typed == code) << typed;
    }
    for (size_t j = 0; j < i; ++j) {
      std::string typed = code;
      if (typed[i] == '-' || typed[j] == '-') continue;
      std::swap(typed[i], typed[j]);
      EXPECT_EQ(parse_resend_code("s01", 7, typed).ok(), typed == code) << typed;
    }
  }
}

TEST(ResendCode, WorksOnlyForItsOwnChain) {
  const std::string code = resend_code("s01", 7, {{10}, {20}});
  EXPECT_FALSE(parse_resend_code("s02", 7, code).ok());
  EXPECT_FALSE(parse_resend_code("s01", 8, code).ok());
  for (const char* nonsense :
       {"", "----", "abcd-efgh-ijkl", "9999-9999-9999-9999-9999-9999-9999"}) {
    EXPECT_FALSE(parse_resend_code("s01", 7, nonsense).ok());
  }
}

}  // namespace
}  // namespace weir
