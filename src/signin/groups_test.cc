#include "signin/groups.h"

#include <gtest/gtest.h>

#include <random>

namespace weir::signin {
namespace {

bool sees(const TokenScope& scope, const std::string& source, const std::string& pattern) {
  return scope.has_source(source) &&
         (scope.patterns.empty() || std::ranges::count(scope.patterns, pattern) > 0);
}

TEST(Groups, APersonSeesJustWhatSomeGroupSeesOrIsRefused) {
  std::mt19937 random(1);
  const std::vector<std::string> names{"a", "b", "c", "unnamed"};
  const auto some = [&] {
    std::vector<std::string> picked;
    std::sample(names.begin(), names.end() - 1, std::back_inserter(picked), random() % 3, random);
    return picked;
  };
  int combined = 0;
  for (int round = 0; round < 2000; ++round) {
    std::vector<Group> groups;
    for (const char* name : {"x", "y", "z", "not theirs"})
      groups.push_back({.name = name, .scope = {some(), some()}});
    const Principal principal = principal_of({"anna", {"x", "y", "z"}}, groups);
    if (!principal.standing.ok()) continue;
    ++combined;
    for (const std::string& source : names) {
      for (const std::string& pattern : names) {
        const auto group_sees = [&](const Group& one) { return sees(one.scope, source, pattern); };
        ASSERT_EQ(sees(principal.scope, source, pattern),
                  std::any_of(groups.begin(), groups.end() - 1, group_sees));
      }
    }
  }
  EXPECT_GT(combined, 500);
  EXPECT_LT(combined, 2000);
}

TEST(Groups, TheHighestRoleCountsInAnyOrder) {
  std::vector<Group> groups{{"a", Role::admin}, {"e", Role::editor}, {"r", Role::read}};
  do {
    EXPECT_EQ(principal_of({"anna", {"r", "e", "a"}}, groups).role, Role::admin);
    EXPECT_EQ(principal_of({"anna", {"r", "e"}}, groups).role, Role::editor);
    EXPECT_EQ(principal_of({"anna", {"r"}}, groups).role, Role::read);
  } while (std::ranges::next_permutation(groups, {}, &Group::name).found);
}

TEST(Groups, NamesThatDifferAreLoggedApart) {
  EXPECT_EQ(principal_name("a b").value(), "person:a%20b");
  EXPECT_EQ(principal_name("a%20b").value(), "person:a%2520b");
  EXPECT_EQ(principal_name(std::string("a\0", 2)).value(), "person:a%00");
  for (const std::string& bad : {std::string(), std::string("\xff"), std::string(67, '/')})
    EXPECT_FALSE(principal_name(bad).ok());
}

}  // namespace
}  // namespace weir::signin
