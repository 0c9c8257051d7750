#include "span/series_key.h"

#include <gtest/gtest.h>

namespace weir {
namespace {

TEST(SeriesKey, EscapesAndSortsAndComesApartAgain) {
  const std::string key = build_key({"a b,c=d", {{"z", "1=2"}, {"Z y", R"(c:\dir, x)"}}});
  EXPECT_EQ(key, R"(a\ b\,c=d,Z\ y=c:\dir\,\ x,z=1\=2)");
  EXPECT_EQ(split_key(key), (KeyParts{"a b,c=d", {{"Z y", R"(c:\dir, x)"}, {"z", "1=2"}}}));
}

TEST(SeriesKey, ABackslashBeforeAnEscapedCommaStandsForItself) {
  const KeyParts parts{"m", {{"t", R"(a\,b)"}}};
  EXPECT_EQ(build_key(parts), R"(m,t=a\\,b)");
  EXPECT_EQ(split_key(build_key(parts)), parts);
}

TEST(SeriesKey, SplitsMalformedKeysToo) {
  EXPECT_EQ(split_key(""), KeyParts{});
  EXPECT_EQ(split_key("m,a,=b\\"), (KeyParts{"m", {{"a", ""}, {"", "b\\"}}}));
}

}  // namespace
}  // namespace weir
