#include "store/common/retention_setting.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "store/write/merge_plan.h"

namespace weir {
namespace {

constexpr Duration kDay = 24h;

bool expires(const RetentionSetting& setting, std::string_view key, Duration age) {
  return storage::Retention(setting).expired({"", key, "energy"}, age);
}

TEST(RetentionSetting, ASourcesOwnRulesComeFirstAndMayHaveTagsAndSpaces) {
  const auto office = parse_retention({"meter[, ]* = 3650d", "90d"});
  ASSERT_EQ(office.status(), ok());
  const auto source = parse_retention({"meter,bay=7 *=1d"}, *office);
  ASSERT_EQ(source.status(), ok());
  EXPECT_TRUE(expires(*source, "meter,bay=7", 2 * kDay));
  EXPECT_FALSE(expires(*source, "meter,bay=8", 91 * kDay));
  EXPECT_FALSE(expires(*source, "meter", 91 * kDay));
  EXPECT_TRUE(expires(*source, "meters", 91 * kDay));
  EXPECT_EQ(*parse_retention({"1h30m"}, *office), RetentionSetting{.keep = 90min});
}

TEST(RetentionSetting, RefusesWhatWouldKeepLessThanItSeemsTo) {
  const auto refusal = [](const std::vector<std::string>& rules) {
    return message_of(parse_retention(rules).status());
  };
  EXPECT_THAT(refusal({"90d", "meter* *=3650d"}), testing::HasSubstr("put it last"));
  EXPECT_THAT(refusal({"*=90d", "meter* *=3650d"}), testing::HasSubstr("put it last"));
  EXPECT_THAT(refusal({"meter=3650d", "90d"}), testing::HasSubstr("matches no series"));
  EXPECT_THAT(refusal({"18m"}), testing::HasSubstr("not months"));
  EXPECT_THAT(refusal({"pmu* *=6m"}), testing::HasSubstr("not months"));
}

TEST(RetentionSetting, RefusesEveryPatternThatNoSeriesCanMatch) {
  for (const std::string pattern :
       {"meter[, ]", "meter?", "meter,bay=7", "meter,bay *", "meter,bay= *", ",* *", "meter, *",
        "m,site=a,bay=7 *", "m,site=a*,bay=7*"}) {
    EXPECT_THAT(message_of(parse_retention({pattern + "=10y", "90d"}).status()),
                testing::HasSubstr("matches no series"))
        << pattern;
  }
  for (const std::string pattern :
       {"meter*", "meter[, ]?", "*,bay=7[, ]*", "m,bay=7*,site=a *", "a\\ b\\,c *", "m,* a,z=1,b=2",
        "m[[:digit:]] v", "m[!,] v", "m[ v", "a=b *", "* energy", "[!m]* *", "* [!q]*",
        "m,bay=[0-9] *"}) {
    EXPECT_EQ(parse_retention({pattern + "=10y", "90d"}).status(), ok()) << pattern;
  }
  for (const std::string pattern : {"**", "*[, ]*", "?* *"}) {
    EXPECT_THAT(message_of(parse_retention({pattern + "=90d", "meter*=10y"}).status()),
                testing::HasSubstr("put it last"))
        << pattern;
  }
}

TEST(RetentionSetting, APatternCountsCharactersAndNotBytes) {
  const RetentionSetting setting = *parse_retention({"m[äa]tare *=10y", "v?rme *=10y", "90d"});
  EXPECT_FALSE(expires(setting, "mätare", 91 * kDay));
  EXPECT_FALSE(expires(setting, "värme", 91 * kDay));
  EXPECT_TRUE(expires(setting, "mötare", 91 * kDay));
}

TEST(RetentionSetting, ARuleOfRelease040KeepsAndErasesJustWhatItDidThere) {
  EXPECT_FALSE(expires(*parse_retention({"[ÅÄ]*=10y", "90d"}), "Örebro", 91 * kDay));
  EXPECT_TRUE(expires(*parse_retention({"[ÅÄ]*=90d", "10y"}), "Örebro", 91 * kDay));
  EXPECT_TRUE(expires(*parse_retention({"Ö*=90d", "[ÅÄ]*=10y", "90d"}), "Örebro", 91 * kDay));
  const storage::Retention rolled_up(*parse_retention({"[ÅÄ]*=9d+rollups", "m*=10y", "90d"}));
  EXPECT_TRUE(rolled_up.has_only_rollups({"", "Örebro", "v"}, 91 * kDay));
  EXPECT_TRUE(rolled_up.has_only_rollups({"", "Örebro", "v"}, 10 * kDay));
}

TEST(RetentionSetting, AfterTheUpgradeItCountsOnlyCharactersAndThatMustBeConfirmed) {
  for (const std::string length : {"9d", "10y", "9d+rollups"}) {
    const RetentionSetting before = *parse_retention({"[ÅÄ]*=" + length, "90d"});
    const RetentionSetting after = with_meaning_in_force(before);
    EXPECT_FALSE(expires(after, "Örebro", 89 * kDay));
    EXPECT_TRUE(expires(after, "Örebro", 91 * kDay));
    EXPECT_EQ(expires(after, "Åre", 10 * kDay), expires(before, "Åre", 10 * kDay));
    EXPECT_EQ(keeps_rollups(after.rules[0]), keeps_rollups(before.rules[0]));
    EXPECT_TRUE(erases_more(before, after));
    EXPECT_EQ(with_meaning_in_force(after), after);
    EXPECT_EQ(describe(after), "'[ÅÄ]*' " + length + ", the rest 90d");
    EXPECT_THAT(describe(before), testing::HasSubstr("by bytes"));
  }
  const RetentionSetting plain = *parse_retention({"meter[, ]*=10y", "pmu* *=9d", "90d"});
  EXPECT_EQ(with_meaning_in_force(plain), plain);
}

TEST(RetentionSetting, ANameWithANulGetsTheRuleThatWasToKeepIt) {
  EXPECT_FALSE(expires(*parse_retention({"m* energy=10y", "90d"}), {"m\0", 2}, 91 * kDay));
}

// There the name ended at the NUL, and so went by the last rule.
TEST(RetentionSetting, KnownBugWhatRelease040ErasedOfSuchASeriesIsForgotten) {
  const bool is_known = expires(*parse_retention({"m* energy=10y", "90d"}), {"m\0", 2}, 91 * kDay);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_known), "is_known");
}

TEST(RetentionSetting, AYearIsNeverShorterThanTheCalendars) {
  EXPECT_EQ(parse_retention({"5y"})->keep, 1830 * kDay);
  EXPECT_EQ(describe(*parse_retention({"pmu* *=0.5y", "10y"})), "'pmu* *' 183d, the rest 10y");
  for (const char* text : {"y", "-1y", "nany", "5000y"}) EXPECT_FALSE(parse_keep(text).ok());
}

TEST(RetentionSetting, AChangeShortensIfAnySeriesMayGoSooner) {
  const auto from_usual_to = [](const std::vector<std::string>& rules) {
    return shortens(*parse_retention({"pmu* *=90d", "10y"}), *parse_retention(rules));
  };
  EXPECT_FALSE(from_usual_to({"pmu* *=90d", "10y"}));
  EXPECT_FALSE(from_usual_to({"pmu* *=180d"}));
  EXPECT_FALSE(from_usual_to({"meter* *=0", "pmu* *=90d", "10y"}));
  EXPECT_FALSE(from_usual_to({"10y"}));
  EXPECT_TRUE(from_usual_to({"pmu* *=9d", "10y"}));
  EXPECT_TRUE(from_usual_to({"p* *=90d", "10y"}));
  EXPECT_TRUE(from_usual_to({"pmu* *=0", "9y"}));
  EXPECT_TRUE(from_usual_to({"* energy=1y", "pmu* *=90d", "10y"}));
}

}  // namespace
}  // namespace weir
