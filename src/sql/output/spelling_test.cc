#include "sql/output/spelling.h"

#include <gtest/gtest.h>

#include <bit>
#include <charconv>
#include <cmath>
#include <random>

namespace weir {
namespace {

template <class T>
std::string spell(SqlType type, T value) {
  const Column column{.values = {reinterpret_cast<const char*>(&value), sizeof value}};
  std::string text;
  {
    TextOut out(text);
    Speller({.type = type}).append_text(column, 0, out);
  }
  Speller speller({.type = type});
  const Speller::Prepared* cell = speller.prepare({1, {column}}, 0, false);
  if (cell != nullptr && cell->size > 0) {
    EXPECT_EQ(std::string_view(cell->text.data(), cell->size), text);
  }
  return text;
}

TEST(Spelling, DoublesReadBackToTheSameBitsAndLookLikeDoubles) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 200'000; ++round) {
    const auto digits = static_cast<double>(static_cast<int64_t>(random()) >> (random() % 64));
    const double decimal = digits / std::pow(10, random() % 10);
    for (const double value :
         {decimal, std::nextafter(decimal, 0), std::bit_cast<double>(random())}) {
      if (!std::isfinite(value)) continue;
      const std::string text = spell(SqlType::float64, value);
      double back = 0;
      std::from_chars(text.data(), text.data() + text.size(), back);
      ASSERT_EQ(std::bit_cast<uint64_t>(back), std::bit_cast<uint64_t>(value)) << text;
      ASSERT_NE(text.find_first_of(".e"), std::string::npos) << text;
    }
  }
  EXPECT_EQ(spell(SqlType::float64, -230.05), "-230.05");
}

TEST(Spelling, IntegersOfEveryLengthAreExact) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 10'000; ++round) {
    const int64_t value = round == 0 ? INT64_MIN : static_cast<int64_t>(random()) >> (round % 64);
    ASSERT_EQ(spell(SqlType::int64, value), std::to_string(value));
  }
}

TEST(Spelling, EveryGroupOfFourDigitsIsRightInEitherHalf) {
  for (int64_t group = 0; group < 10'000; ++group) {
    for (const int64_t value : {group, group * 10'000 + 9'999 - group}) {
      ASSERT_EQ(spell(SqlType::int64, value), std::to_string(value));
    }
  }
}

TEST(Spelling, TimesShowMicrosecondsOnlyIfTheyHaveAny) {
  EXPECT_EQ(spell(SqlType::timestamptz, int64_t{1'714'564'800'000'000}), "2024-05-01T12:00:00Z");
  EXPECT_EQ(spell(SqlType::timestamptz, int64_t{253'402'300'799'000'010}),
            "9999-12-31T23:59:59.000010Z");
  EXPECT_EQ(spell(SqlType::timestamptz, int64_t{253'402'300'800'000'000}), "10000-01-01T00:00:00Z");
}

TEST(Spelling, TimesBefore1970CountForwardFromTheirDay) {
  EXPECT_EQ(spell(SqlType::timestamptz, int64_t{-1}), "1969-12-31T23:59:59.999999Z");
  EXPECT_EQ(spell(SqlType::timestamp, int64_t{-86'400'000'000}), "1969-12-31T00:00:00");
}

}  // namespace
}  // namespace weir
