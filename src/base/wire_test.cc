#include "base/wire.h"

#include <gtest/gtest.h>

#include <map>

#include "base/ordinal.h"

namespace weir {
namespace {

struct Nothing {
  bool operator==(const Nothing&) const = default;
};

struct Sample {
  std::optional<Position> position;
  int32_t offset = -1;
  Duration age{};
  std::vector<std::string> names;
  std::map<std::string, double> weights;
  std::variant<Nothing, uint64_t> choice;
  std::array<uint8_t, 2> pair{};

  bool operator==(const Sample&) const = default;
};

const Sample kSample{Position{300}, -2, 1ns, {"a", ""}, {{"w", 0.5}}, uint64_t{7}, {200, 1}};

TEST(Wire, FieldsAreWrittenInDeclaredOrder) {
  const std::string expected(
      "\x01\xac\x02\x03\x02\x02\x01"
      "a\x00\x01\x01w"
      "\0\0\0\0\0\0\xe0\x3f\x01\x07\xc8\x01",
      24);
  EXPECT_EQ(wire::encode(kSample), expected);
  EXPECT_EQ(*wire::decode<Sample>(expected), kSample);
}

TEST(Wire, ShortAndLongInputIsRefused) {
  const std::string bytes = wire::encode(kSample);
  for (size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_FALSE(wire::decode<Sample>(bytes.substr(0, size)).ok()) << size;
  }
  EXPECT_FALSE(wire::decode<Sample>(bytes + "x").ok());
}

TEST(Wire, ForgedCountAllocatesNothing) {
  EXPECT_FALSE(wire::decode<std::vector<std::string>>(wire::encode(uint64_t{1} << 60)).ok());
}

}  // namespace
}  // namespace weir
