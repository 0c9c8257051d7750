#include "base/settings.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <fstream>

namespace weir {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

const Setting<std::string> kPlace{"shape.place", "", ""};
const Setting<uint64_t> kCount{"shape.count", "1", ""};
const Setting<std::vector<std::string>> kPlaces{"shape.places", "", ""};

Result<Settings> load_line(const std::string& line) {
  const std::string path = fmt::format("{}weir-settings-{}.toml", testing::TempDir(), ::getpid());
  std::ofstream(path) << "[shape]\n" << line << "\n";
  Result<Settings> settings = Settings::load(path, {});
  ::unlink(path.c_str());
  return settings;
}

TEST(Settings, AValueOfTheWrongShapeIsRefusedByKeyAndLine) {
  for (const auto& [line, message] : std::map<std::string, std::string>{
           {R"(place = ["/a", "/b"])", ":2: shape.place: takes one value, not a list"},
           {R"(place = [])", ":2: shape.place: takes one value"},
           {R"(place = "/a, /b")", ":2: shape.place: takes one value"},
           {R"(count = [1, 2])", ":2: shape.count: takes one value"},
           {R"(place = {})", ":2: shape.place: takes no table"},
           {R"(place = {path = "/a"})", ":2: shape.place: takes no table"},
           {R"([[shape.place]])", ":2: shape.place: takes no table"},
           {R"(place = 2027-01-06)", ":2: shape.place: takes no date"},
           {R"(places = [["/a"], "/b"])", ":2: shape.places: takes no list inside"},
           {R"(places = [{path = "/a"}])", ":2: shape.places: takes no table"}}) {
    EXPECT_THAT(message_of(load_line(line).status()), HasSubstr(message)) << line;
  }
}

TEST(Settings, AListOnTheCommandLineIsRefusedWhereOneValueBelongs) {
  for (const std::string value : {R"(["/a","/b"])", "[/a,/b]", "/a,/b", "http://a,http://b"}) {
    EXPECT_THAT(message_of(Settings::load("", {"shape.place=" + value}).status()),
                HasSubstr("takes one value"));
  }
  EXPECT_THAT(message_of(Settings::load("", {"shape.places=[/a,/b]"}).status()),
              HasSubstr("no brackets"));
}

TEST(Settings, WhatIsUnambiguousIsTaken) {
  EXPECT_EQ(load_line(R"(place = ["/a,b"])")->get(kPlace), "/a,b");
  EXPECT_EQ(load_line(R"(place = "[::1]:80")")->get(kPlace), "[::1]:80");
  EXPECT_THAT(load_line(R"(places = ["/a,b", "/c"])")->get(kPlaces), ElementsAre("/a,b", "/c"));
  EXPECT_EQ(load_line("count = 3")->get(kCount), 3);
}

}  // namespace
}  // namespace weir
