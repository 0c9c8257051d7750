#include "query/page.h"

#include <gtest/gtest.h>

#include "base/hash.h"
#include "query/test_pages.h"

namespace weir {
namespace {

TEST(Page, StaysSmallThoughAllRowsHaveOneSeriesAndTime) {
  CollectedPages pages;
  PageBuilder out(pages);
  for (int row = 0; row < 30'000; ++row) ASSERT_EQ(out.add_row(1, 5, {}), ok());
  ASSERT_EQ(out.flush(), ok());
  EXPECT_EQ(pages.all.size(), 4);
}

TEST(Page, CarriesTheWantedCellsAndRefusesAnyPrefix) {
  const Page page{.series = {4, 4},
                  .time_ns = {-1, 9},
                  .cells = {{}, {{ValueType::string, kNullType}, {0, 0}}},
                  .texts = {"x"}};
  std::string bytes;
  encode_page(page, 0b10, bytes);
  // The example of docs/internals/formats/scan.md, which nodes of other releases must go on
  // reading.
  EXPECT_EQ(to_hex(bytes), "0201080000010114000108f6030001000000010178");
  Page copy;
  ASSERT_EQ(decode_page(bytes, 0b10, copy), ok());
  EXPECT_EQ(copy.series, page.series);
  EXPECT_EQ(copy.time_ns, page.time_ns);
  EXPECT_EQ(copy.cells[1].type, page.cells[1].type);
  EXPECT_EQ(copy.texts, page.texts);
  for (size_t size = 0; size < bytes.size(); ++size) {
    Page cut;
    EXPECT_FALSE(decode_page(bytes.substr(0, size), 0b10, cut).ok()) << size;
  }
}

TEST(Page, RefusesATextThatIsNotThere) {
  std::string bytes;
  encode_page({{1}, {1}, {{{ValueType::string}, {1}}}, {"x"}}, 1, bytes);
  Page page;
  EXPECT_TRUE(absl::IsDataLoss(decode_page(bytes, 1, page)));
}

}  // namespace
}  // namespace weir
