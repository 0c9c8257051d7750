#include "query/names/name_index.h"

#include <gmock/gmock.h>

#include "query/test_replica.h"

namespace weir::test_query {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// More series than one word of a slice holds, and not a multiple of it.
class NameIndexTest : public testing::Test {
 protected:
  static Chain make_chain() {
    Chain chain(3);
    test_store::Tick tick;
    for (int device = 0; device < 1000; ++device) {
      tick.writes.push_back(real(fmt::format("m,bay={},device=d{}", device % 10, device), 1, 1));
    }
    chain.add(std::move(tick));
    return chain;
  }

  std::optional<std::vector<std::string>> keys_of(const NameMatch& match, size_t count_max) {
    const auto series = index.find(*holding.snapshot(), match, count_max);
    if (!series) return {};
    std::vector<std::string> keys;
    for (const SeriesId id : *series) keys.emplace_back(holding.snapshot()->catalog().name(id).key);
    std::ranges::sort(keys);
    return keys;
  }

  Holding holding{make_chain()};
  NameIndex index;
};

TEST_F(NameIndexTest, EverySeriesIsFoundByItsTags) {
  for (int device = 0; device < 1000; ++device) {
    const NameMatch match{
        .key_parts = {{"", {"m"}}, {"device", {fmt::format("d{}", device), "x"}}}};
    EXPECT_THAT(keys_of(match, 16).value(),
                ElementsAre(fmt::format("m,bay={},device=d{}", device % 10, device)));
  }
  EXPECT_THAT(keys_of({.key_parts = {{"bay", {"1"}}, {"device", {"d2"}}}}, 16).value(), IsEmpty());
  EXPECT_EQ(keys_of({.key_parts = {{"bay", {"1", "2"}}}}, 200).value().size(), 200);
  EXPECT_FALSE(keys_of({.key_parts = {{"bay", {"1", "2"}}}}, 199));
}

TEST_F(NameIndexTest, AllNamesAreReadForAPrefixOnlyToSpareTheWorkerVeryMany) {
  const NameMatch match{.key_prefix = "m,bay=3,device=d99"};
  EXPECT_FALSE(keys_of(match, NameMatch::kSeriesMax));
  EXPECT_THAT(keys_of(match, 500).value(), ElementsAre("m,bay=3,device=d993"));
  EXPECT_FALSE(keys_of({.key_prefix = "m,"}, 500));
}

}  // namespace
}  // namespace weir::test_query
