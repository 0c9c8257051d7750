#include "store/common/catalog.h"

#include <gtest/gtest.h>

#include <thread>

namespace weir {
namespace {

SeriesName name_of(SeriesId id) {
  return {"db", fmt::format("m,n={}", id / 3), {char('a' + id % 3)}};
}

TEST(Catalog, NamesThatJoinToTheSameTextStayApart) {
  Catalog catalog;
  EXPECT_EQ(catalog.add({"ab", "c", "d"}), 0);
  EXPECT_EQ(catalog.add({"a", "bc", "d"}), 1);
  EXPECT_EQ(catalog.add({"", "abc", "d"}), 2);
  EXPECT_EQ(catalog.add({"a", "bc", "d"}), 1);
  EXPECT_EQ(catalog.find({"a", "b", "cd"}), std::nullopt);
  EXPECT_EQ(catalog.size(), 3);
}

TEST(Catalog, AFieldIsNextOnlyUnderTheSameDbAndKey) {
  Catalog catalog;
  for (const SeriesView& name :
       {SeriesView{"", "", "a"}, {"", "", "b"}, {"", "m", "b"}, {"db", "m", "b"}}) {
    catalog.add(name);
  }
  EXPECT_FALSE(catalog.is_next_field(0, "a"));
  EXPECT_FALSE(catalog.is_next_field(1, "a"));
  for (SeriesId id = 1; id <= 4; ++id) EXPECT_EQ(catalog.is_next_field(id, "b"), id == 1);
}

TEST(Catalog, KeepsANameLongerThanItsArena) {
  Catalog catalog;
  const SeriesName name{"", std::string(200'000, 'k'), "f"};
  catalog.add({"", "short", "f"});
  EXPECT_EQ(catalog.name(catalog.add(SeriesView::of(name))).copy(), name);
}

TEST(Catalog, AReaderFindsEveryNameWhileItGrows) {
  constexpr SeriesId kCount = 50'000;
  Catalog catalog;
  std::jthread reader([&] {
    for (SeriesId id = 0; id < kCount; ++id) {
      const SeriesName name = name_of(id);
      std::optional<SeriesId> found;
      while (!(found = catalog.find(SeriesView::of(name)))) std::this_thread::yield();
      ASSERT_EQ(found, id);
      ASSERT_EQ(catalog.name(id).copy(), name);
    }
  });
  for (SeriesId id = 0; id < kCount; ++id) catalog.add(SeriesView::of(name_of(id)));
}

}  // namespace
}  // namespace weir
