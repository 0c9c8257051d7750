#include "office/cluster/access_ends.h"

#include <gmock/gmock.h>

namespace weir::office {
namespace {

using testing::ElementsAre;

class KeyEnds : public testing::Test {
 protected:
  // As a leader of 0.4.0 makes it.
  void change(uint64_t count, std::vector<std::string> keys) {
    const Access earlier = directory.access;
    directory.merge_access({.keys = {{"s01", {count, std::move(keys)}}}});
    directory.merge_access(unnoted_ends(directory, earlier));
  }
  void restore_with_a_list() {
    directory.merge_access({.keys = {{Access::kListName, {list_count, {"source:s01"}}}}});
  }

  const std::string key = std::string(64, 'a');
  const std::string next = std::string(64, 'b');
  const uint64_t list_count = Access().count_above_all();
  Directory directory{.sources = {{"s01", {}}}};
};

TEST_F(KeyEnds, OneThatWasAddedAgainOutlastsARestoreAndAnotherKey) {
  change(1, {key});
  change(2, {});
  change(3, {key});
  restore_with_a_list();
  change(list_count, {key, next});
  EXPECT_THAT(directory.sources.at("s01").keys, ElementsAre(key, next));
}

TEST_F(KeyEnds, ARetiredOneOutlastsANodeThatEmptiesWhatItsListLacks) {
  change(2, {next, key + "@7"});
  restore_with_a_list();
  Access emptied = directory.access;
  for (auto& [name, entry] : emptied.keys) {
    if (name.find(':') != name.npos) entry.value.clear();
  }
  directory.merge_access(emptied);
  EXPECT_THAT(directory.sources.at("s01").keys, ElementsAre(next, key + "@7"));
  EXPECT_TRUE(directory.access.bars_key("s01", list_count, key));
}

}  // namespace
}  // namespace weir::office
