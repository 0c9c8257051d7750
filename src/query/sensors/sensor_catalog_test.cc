#include "query/sensors/sensor_catalog.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <random>

#include "base/series_pattern.h"

namespace weir {
namespace {

TEST(SensorCatalog, EachColumnComesFromTheMostParticularRuleThatHasIt) {
  std::vector<SensorRule> rules{{"", "*", {.hold = 1min, .unit = "any"}},
                                {"", "meter[, ]*", {.rests = 1h, .modulus = 5, .unit = "Wh"}},
                                {"", "meter,id=7 wh", {.rests = 7h}},
                                {"", "*meter,id=7 wh", {.rests = 8h}},
                                {"s02", "m*", {.rests = 2h}}};
  for (int order = 0; order < 2; ++order, std::ranges::reverse(rules)) {
    const SensorCatalog catalog(rules);
    EXPECT_EQ(catalog.find("s01", {"", "meter,id=7", "wh"}),
              (Sensor{.hold = 1min, .rests = 7h, .modulus = 5, .unit = "Wh"}));
    EXPECT_EQ(catalog.find("s01", {"db", "meter,id=70", "wh"}).rests, 1h);
    EXPECT_EQ(catalog.find("s02", {"", "meter,id=7", "wh"}).rests, 2h);
    EXPECT_EQ(catalog.find("s01", {"", "pmu", "f"}), (Sensor{.hold = 1min, .unit = "any"}));
  }
  EXPECT_EQ(SensorCatalog().find("s01", {"", "pmu", "f"}), Sensor{});
}

TEST(SensorCatalog, TheOwnPatternOfASeriesMatchesNoOther) {
  const SensorCatalog catalog({{"", pattern_for("tank,at=[1]*", "level?"), {.hold = 1h}}});
  EXPECT_EQ(catalog.find("s01", {"", "tank,at=[1]*", "level?"}).hold, 1h);
  EXPECT_EQ(catalog.find("s01", {"", "tank,at=1", "levels"}).hold, std::nullopt);
  EXPECT_EQ(catalog.find("s01", {"", "tank,at=[1]2", "level?"}).hold, std::nullopt);
}

TEST(SensorCatalog, FindsWhatTryingEveryRuleWould) {
  std::mt19937 random(1);
  const auto text = [&](const std::vector<std::string>& parts, size_t most) {
    std::string made;
    for (size_t left = 1 + random() % most; left > 0; --left)
      made += parts[random() % parts.size()];
    return made;
  };
  const std::vector<std::string> plain{"a", "b", "ö", "]", "[", "\\", "abababababab"};
  std::vector<std::string> wild{"*", "*", "?", " ", "[ab]", "[!a]", "[[]", "[]]", "[[:alpha:]]"};
  wild.insert(wild.end(), plain.begin(), plain.end());
  int found = 0;
  for (int round = 0; round < 300; ++round) {
    std::vector<SensorRule> rules(40);
    for (SensorRule& rule : rules) {
      rule = {random() % 2 == 0 ? "" : "s01", text(wild, 6)};
      rule.sensor.unit = rule.source + rule.pattern;
    }
    const SensorCatalog catalog(rules);
    for (int series = 0; series < 40; ++series) {
      const std::string key = text(plain, 3);
      const std::string field = text(plain, 2);
      const auto first = std::ranges::find_if(catalog.rules(), [&](const SensorRule& rule) {
        return pattern_matches(rule.pattern, fmt::format("{} {}", key, field));
      });
      found += first != catalog.rules().end() ? 1 : 0;
      ASSERT_EQ(catalog.find("s01", {"", key, field}).unit,
                first == catalog.rules().end() ? "" : first->sensor.unit)
          << key << " " << field;
    }
  }
  EXPECT_GT(found, 5000);
}

}  // namespace
}  // namespace weir
