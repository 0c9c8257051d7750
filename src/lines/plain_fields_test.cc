// The fast lane keeps away from the ends of a body. So a short line alone goes to the general
// parser, and must give what it gives amid comments.
#include "lines/plain_fields.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <charconv>
#include <cmath>
#include <random>

namespace weir {
namespace {

std::string amid_comments(const std::string& line) {
  return fmt::format("#{0:9<40}\n{1}\n#{0:9<70}", "", line);
}

std::string reading_of(const std::string& body) {
  Line line;
  if (!LineReader(body, 1, 0).next(line)) return "nothing";
  if (line.fault != nullptr) return line.fault;
  std::string text = std::to_string(line.time_ns);
  for (const Line::Field& field : line.fields) {
    text += fmt::format(" {}|{}|{}|{}|{:x}", field.name, field.name_has_escapes,
                        static_cast<int>(field.type), field.text, field.bits);
  }
  return text;
}

void expect_nearest_double(const std::string& text) {
  double expected = 0;
  std::from_chars(text.data(), text.data() + text.size(), expected);
  EXPECT_EQ(reading_of(amid_comments("m v=" + text)),
            fmt::format("0 v|false|0||{:x}", std::bit_cast<uint64_t>(expected)))
      << text;
}

TEST(PlainFields, FloatsRoundAsInTheStandardLibrary) {
  for (const char* text : {"0", "-0", "-0.000", "007", "1.", "-.5", "9999999999999999999",
                           ".0000000000000000001", "18446744073709551616", "9007199254740993"}) {
    expect_nearest_double(text);
  }
  std::mt19937_64 random(1);
  for (int round = 0; round < 100'000 && !HasFailure(); ++round) {
    std::string text(1 + random() % 21, '0');
    for (char& digit : text) digit = static_cast<char>('0' + random() % 10);
    if (round % 8 != 0) text.insert(random() % text.size(), ".");
    expect_nearest_double((round % 3 == 0 ? "-" : "") + text);

    // The hardest lie next to halfway between two doubles.
    const long double halfway = std::ldexp(static_cast<long double>(random() >> 10 | 1),
                                           static_cast<int>(random() % 62) - 53);
    const int whole_digits = 1 + static_cast<int>(std::log10(halfway + 1));
    expect_nearest_double(
        fmt::format("{:.{}f}", halfway, std::max(18 + round % 2 - whole_digits, 0)));
  }
}

TEST(PlainFields, AnyLineReadsAsInTheGeneralParser) {
  const std::vector<std::string> pieces = {"1",
                                           "0",
                                           "42",
                                           "9223372036854775807",
                                           "9223372036854775808",
                                           ".",
                                           "-",
                                           "i",
                                           "u",
                                           "e",
                                           "=",
                                           "b=",
                                           ",",
                                           ",c=",
                                           " ",
                                           " 7",
                                           "\r",
                                           "\t",
                                           "\\",
                                           "\"",
                                           "t",
                                           "+",
                                           "/",
                                           ":",
                                           "\xb1"};
  std::mt19937_64 random(1);
  for (int round = 0; round < 200'000 && !HasFailure(); ++round) {
    std::string line = "m " + std::string(round % 5 == 0 ? random() % 40 : 1, 'a');
    if (round % 7 != 0) line += '=';
    for (uint64_t count = 1 + random() % 5; count > 0; --count) {
      line += pieces[random() % (random() % 2 == 0 ? 8 : pieces.size())];
    }
    EXPECT_EQ(reading_of(amid_comments(line)), reading_of(line)) << line;
  }
}

TEST(PlainFields, ALineOfManyKilobytesKeepsEveryField) {
  std::string text = "m f0=0i";
  for (int i = 1; i < 3000; ++i) text += fmt::format(",f{0}={0}i", i);
  const std::string body = amid_comments(text + " -1767225600000000001");
  Line line;
  ASSERT_TRUE(LineReader(body, 1, 0).next(line));
  EXPECT_EQ(line.time_ns, -1767225600000000001);
  ASSERT_EQ(line.fields.size(), 3000);
  for (size_t i = 0; i < line.fields.size(); ++i) {
    EXPECT_EQ(line.fields[i].name, fmt::format("f{}", i));
    EXPECT_EQ(line.fields[i].bits, i);
  }
}

}  // namespace
}  // namespace weir
