#include "board/keeper_choice.h"

#include <gtest/gtest.h>

namespace weir::board {
namespace {

Nodes nodes(std::string_view letters) {
  Nodes all;
  for (const char letter : letters) all.emplace(1, letter);
  return all;
}

// Node 'a' is in the first of `zones`, and so on. A space is none.
Members members(std::string_view zones) {
  Members all;
  for (const char zone : zones) {
    const NodeName name(1, static_cast<char>('a' + all.size()));
    all[name].zone = zone == ' ' ? "" : std::string(1, zone);
  }
  return all;
}

Nodes choose(const Members& all, std::string_view present, std::string_view lost = "",
             std::string_view unsure = "") {
  return choose_keepers(all, nodes(present), [&](const NodeName& node) {
    if (nodes(lost).contains(node)) return Fitness::lost;
    return nodes(unsure).contains(node) ? Fitness::unsure : Fitness::fit;
  });
}

TEST(KeeperChoice, SpreadsSixOverTheZonesWithFewChanges) {
  EXPECT_EQ(choose(members("111122223333"), "abcd"), nodes("abefij"));
  EXPECT_EQ(choose(members("111122223333"), "cdghkl"), nodes("cdghkl"));
  EXPECT_EQ(choose(members("        "), "cdefgh"), nodes("cdefgh"));
}

TEST(KeeperChoice, ReplacesALostKeeperFromItsOwnZone) {
  EXPECT_EQ(choose(members("111222333"), "abdegh", "d"), nodes("abefgh"));
  EXPECT_EQ(choose(members("111222333"), "abdegh", "d", "f"), nodes("abcegh"));
}

TEST(KeeperChoice, SixBecomeFourAndNeverFiveOrThree) {
  const Members six = members("123123");
  EXPECT_EQ(choose(six, "abcdef", "a"), nodes("abcdef"));
  EXPECT_EQ(choose(six, "abcdef", "ab"), nodes("cdef"));
  EXPECT_EQ(choose(six, "cdef", "abc"), nodes("cdef"));
  EXPECT_EQ(choose(six, "cdef", "a").size(), 4);
  EXPECT_EQ(choose(six, "cdef"), nodes("abcdef"));
}

TEST(KeeperChoice, ASmallOfficeKeepsMostOfItsMembers) {
  EXPECT_EQ(choose(members("   "), "abc", "a"), nodes("bc"));
  EXPECT_EQ(choose(members("   "), "bc", "ab"), nodes("bc"));
  EXPECT_EQ(choose(members("    "), "abcd", "a"), nodes("bcd"));
  EXPECT_EQ(choose(members("    "), "bcd", "ab"), nodes("bcd"));
}

TEST(KeeperChoice, ALeavingKeeperStaysUntilAnotherCanTakeItsPlace) {
  Members four = members("    ");
  four.at("a").is_leaving = true;
  EXPECT_EQ(choose(four, "abc", "", "d"), nodes("abc"));
  EXPECT_EQ(choose(four, "abc"), nodes("bcd"));
}

TEST(Survival, SaysWhichLossesTheKeepersWouldOutlast) {
  const auto survival = [](std::string_view zones, std::string_view keepers,
                           std::string_view down) {
    return survival_of({members(zones), {nodes(keepers)}},
                       [&](const NodeName& node) { return !nodes(down).contains(node); });
  };
  EXPECT_EQ(survival("123123", "abcdef", ""), (Survival{2, 2, {}}));
  EXPECT_EQ(survival("123123", "abcdef", "a"), (Survival{1, 1, {"2", "3"}}));
  EXPECT_EQ(survival("111222", "abcdef", ""), (Survival{2, 2, {"1", "2"}}));
  EXPECT_EQ(survival("123", "abc", ""), (Survival{1, 0, {}}));
  EXPECT_EQ(survival("   ", "abc", "c"), (Survival{0, std::nullopt, {}}));
}

TEST(Quorum, GatedKeepersMustOverlapEveryMajorityInTwo) {
  const auto suffice = [](std::string_view keepers, std::string_view voices) {
    return is_quorum({nodes(keepers)}, [&](const NodeName& node) {
      const size_t place = node[0] - 'a';
      if (place >= voices.size()) return Voice::none;
      return voices[place] == 'o'   ? Voice::open
             : voices[place] == 'g' ? Voice::gated
                                    : Voice::empty;
    });
  };
  EXPECT_TRUE(suffice("abc", "oo"));
  EXPECT_FALSE(suffice("abc", "og"));
  EXPECT_TRUE(suffice("abc", "gge"));
  EXPECT_TRUE(suffice("abc", "oee"));
  EXPECT_FALSE(suffice("abcdef", "ooee"));
  EXPECT_FALSE(suffice("abcd", "oo"));
  EXPECT_TRUE(suffice("abcd", "ggg"));
  EXPECT_FALSE(suffice("abcde", "oog"));
  EXPECT_FALSE(suffice("abcdef", "ooo"));
  EXPECT_TRUE(suffice("abcdef", "gggeee"));
}

}  // namespace
}  // namespace weir::board
