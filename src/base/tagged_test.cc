#include "base/tagged.h"

#include <gtest/gtest.h>

#include <map>
#include <set>

#include "base/hash.h"

namespace weir {
namespace {

struct Nothing {
  bool operator==(const Nothing&) const = default;
};

struct First {
  std::optional<Position> position;
  int32_t offset = -1;
  std::vector<std::string> names;

  bool operator==(const First&) const = default;
};

// `First`, a release later.
struct Second {
  static constexpr size_t kPackedFields = 3;

  std::optional<Position> position;
  wire::Retired<int32_t> offset;
  std::vector<std::string> names;
  uint64_t hint = 0;
  tagged::Vital<std::optional<Duration>> expires;

  bool operator==(const Second&) const = default;
};

struct Everything {
  First first;
  bool flag = true;
  double share = 1;
  std::set<int64_t> numbers{1};
  std::map<std::string, std::optional<First>> by_name;
  std::optional<std::vector<std::vector<uint8_t>>> table;
  std::vector<std::variant<Nothing, uint64_t, First>> choices;
  std::array<uint8_t, 2> digest{};
  std::pair<Duration, std::optional<Nothing>> pair;

  bool operator==(const Everything&) const = default;
};

const First kFirst{Position{300}, -2, {"a", ""}};
const Everything kEverything{kFirst,
                             false,
                             -0.5,
                             {INT64_MIN, 0, 7},
                             {{"", std::nullopt}, {"b", First{Position{}, 0}}, {"c", First{{}, 0}}},
                             {{{}, {0, 255}, {}}},
                             {Nothing{}, uint64_t{0}, kFirst},
                             {0, 200},
                             {-1ns, Nothing{}}};

TEST(Tagged, ARecordIsAProtocolBuffersMessage) {
  EXPECT_EQ(to_hex(tagged::encode(kFirst)), "08ac0210031a01611a00");
}

TEST(Tagged, ZerosAndEmptyValuesComeBackAsTheyWent) {
  EXPECT_EQ(tagged::decode<Everything>(tagged::encode(kEverything)).value(), kEverything);
  const Everything zeros{.first = {.offset = 0}, .flag = false, .share = 0, .numbers = {}};
  EXPECT_EQ(tagged::encode(zeros), "");
  EXPECT_EQ(tagged::decode<Everything>("").value(), zeros);
}

TEST(Tagged, EachReleaseReadsTheOthersRecord) {
  const Second second{.position = Position{300}, .names = {"a", ""}};
  EXPECT_EQ(tagged::decode<Second>(tagged::encode(kFirst)).value(), second);
  EXPECT_EQ(wire::decode<Second>(wire::encode(kFirst)).value(), second);

  const std::string hinted = tagged::encode(Second{.names = {"a"}, .hint = 9});
  EXPECT_EQ(tagged::decode<First>(hinted).value(), (First{.offset = 0, .names = {"a"}}));
}

TEST(Tagged, AVitalFieldThatIsSetStopsAnEarlierRelease) {
  const std::vector<Second> expiring{{.expires = {0s}}};
  const std::string bytes = tagged::encode(expiring);
  EXPECT_EQ(tagged::decode<std::vector<Second>>(bytes).value(), expiring);
  EXPECT_TRUE(absl::IsUnimplemented(tagged::decode<std::vector<First>>(bytes).status()));
}

TEST(Tagged, ANewKindOfMessageStopsAnEarlierRelease) {
  using Earlier = std::variant<Nothing, First>;
  using Later = std::variant<Nothing, First, Second>;
  EXPECT_EQ(tagged::decode<Earlier>(tagged::encode(Later(kFirst))).value(), Earlier(kFirst));
  const Result<Earlier> unknown = tagged::decode<Earlier>(tagged::encode(Later(Second{})));
  EXPECT_TRUE(absl::IsUnimplemented(unknown.status()));
}

TEST(Tagged, AFieldOfAnotherTypeOrRangeIsRefused) {
  EXPECT_TRUE(absl::IsDataLoss(tagged::decode<uint8_t>(tagged::encode(256U)).status()));
  EXPECT_TRUE(absl::IsDataLoss(tagged::decode<bool>(tagged::encode(2U)).status()));
  EXPECT_TRUE(absl::IsDataLoss(tagged::decode<double>(tagged::encode(1U)).status()));
  EXPECT_TRUE(absl::IsDataLoss(tagged::decode<std::string>("\x0a\x7f").status()));
}

TEST(Tagged, DamagedBytesAreRefusedOrGiveASoundRecord) {
  const std::string bytes = tagged::encode(kEverything);
  size_t refused = 0;
  for (size_t bit = 0; bit < 8 * bytes.size(); ++bit) {
    std::string damaged = bytes;
    damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ 1 << bit % 8);
    const Result<Everything> read = tagged::decode<Everything>(damaged);
    refused += read.ok() ? 0 : 1;
    if (!read.ok()) continue;
    const std::string again = tagged::encode(*read);
    EXPECT_EQ(tagged::encode(tagged::decode<Everything>(again).value()), again);
  }
  EXPECT_GT(refused, 0);
}

TEST(Tagged, AHeadEndsWhereOtherBytesBegin) {
  const std::string bytes = tagged::encode_head(kFirst) + "rest";
  ByteReader in(bytes);
  First first;
  tagged::read_head(in, first);
  EXPECT_EQ(first, kFirst);
  EXPECT_EQ(in.rest(), "rest");
}

}  // namespace
}  // namespace weir
