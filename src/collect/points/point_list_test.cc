#include "collect/points/point_list.h"

#include <gmock/gmock.h>

#include "base/series_pattern.h"

namespace weir {
namespace {

std::string line_of(std::string_view file, PointValue raw) {
  Result<std::vector<PointRow>> rows = read_point_list(file, "UTF-8");
  if (!rows.ok()) return message_of(rows.status());
  std::string line;
  rows->at(0).point.write(raw, kGoodPoint, 5, line);
  return line;
}

TEST(PointList, AFileAsASpreadsheetSavesItGivesTheSameLine) {
  for (const char* file : {"device,address,name,tags,scale\nrtu,7,Bus A,\"phase=a,bay=7\",0.1\n",
                           "\ufeffPoints of Norrvik\r\n\r\nName;Device;Scale;Address;Tags;Note\r\n"
                           " Bus A ;rtu;0,1;7;phase=a, bay=7;new\r\n;;;;;\r\n",
                           "device\taddress\tname\ttags\tscale\n# the "
                           "first\nrtu\t7\tBus\u00a0A\tbay=7,phase=a\t1E-01"}) {
    EXPECT_EQ(line_of(file, int64_t{2301}),
              "Bus\\ A,bay=7,device=rtu,phase=a value=230.1,quality=\"good\" 5\n");
  }
}

TEST(PointList, AMistakeNamesItsLine) {
  const std::string head = "device;address;name;scale;every;tags\nrtu;1;a\n";
  const std::map<std::string, std::string> causes{{"rtu;2", "the name is missing"},
                                                  {"rtu;2;a", "line 2 has the same"},
                                                  {"rtu;2;b;1,000", "scale: '1,000' has two"},
                                                  {"rtu;2;b;x10", "scale: 'x10' is not"},
                                                  {"rtu;2;b;;soon", "every: "},
                                                  {"rtu;2;b;;;bay", "tags: "},
                                                  {"rtu;2;b;;;;more", "'more' is under no"}};
  for (const auto& [row, cause] : causes) {
    EXPECT_THAT(line_of(head + row, true), testing::StartsWith("line 3: " + cause));
  }
  EXPECT_THAT(line_of("device,address,name,scal\n", true), testing::HasSubstr("no column 'scal'"));
}

TEST(PointList, AValueThatIsNoNumberIsABadSample) {
  EXPECT_EQ(line_of("device,address,name\nd,1,a", NAN),
            "a,device=d quality=\"invalid: not a number\" 5\n");
}

TEST(PointList, ADraftsPatternMatchesOnlyItsOwnPoint) {
  CatalogDraft draft;
  draft.add({.unit = "=V", .point = PointWriter("a[1]*")}, 2500ms);
  EXPECT_THAT(draft.text(), testing::EndsWith("\na[[]1][*] value,3s,\"'=V\",\n"));
  EXPECT_TRUE(pattern_matches("a[[]1][*] value", "a[1]* value"));
  EXPECT_FALSE(pattern_matches("a[[]1][*] value", "a1x value"));
}

}  // namespace
}  // namespace weir
