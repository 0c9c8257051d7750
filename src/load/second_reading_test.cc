// Files that could be read in a second way, and drafts that must not hide that.
#include <gmock/gmock.h>

#include "load/test_read.h"

namespace weir::load {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

auto stops_at(const char* words) { return AllOf(StartsWith("error"), HasSubstr(words)); }

std::string under_draft_of(const std::string& first, const std::string& later) {
  Draft draft{{.zone = "UTC"}};
  const std::string lines = read(first, {.zone = "UTC"}, "m.csv", &draft);
  const Options layout = *with_layout({}, draft.text());
  EXPECT_EQ(read(first, layout), lines);
  return read(later, layout);
}

TEST(Draft, AsksBeforeItMakesNumbersOfWhatWereCodes) {
  EXPECT_THAT(
      under_draft_of("Time,kW,Status\n2024-06-13T10:00Z,1.5,00A2\n2024-06-13T11:00Z,2.5,00B3\n",
                     "Time,kW,Status\n2024-07-13T10:00Z,1.5,00E2\n2024-07-13T11:00Z,2.5,0042\n"),
      stops_at("was-text"));
  for (const std::string code : {"00E2", "0042", "1.10"}) {
    EXPECT_THAT(under_draft_of("time,kW,Status\n1700000000,1.5,00A2\n",
                               "time,kW,Status\n1700000001,1.5," + code + "\n"),
                stops_at("was-text"));
  }
  const std::string first = "Tag,time,Value\nP,1700000000,1.5\nS,1700000000,00A2\n";
  EXPECT_THAT(under_draft_of(first, "Tag,time,Value\nS,1700000001,0042\n"), stops_at("was-text"));
  EXPECT_THAT(under_draft_of(first, "Tag,time,Value\nP,1700000001,42\n"),
              StartsWith("m,Tag=P Value=42 "));
}

TEST(Draft, KnowsACodeWithoutDigits) {
  EXPECT_THAT(under_draft_of("time,kW,Status\n1700000000,1.5,FFFF\n",
                             "time,kW,Status\n1700000001,1.5,0042\n"),
              stops_at("was-text"));
}

TEST(Layout, AnOptionSettlesWhatWasText) {
  const std::string layout = "columns={time='time',Status='was-text'}";
  const std::string text = "time,Status\n1700000000,0042\n";
  EXPECT_THAT(read(text, *with_layout({.text_columns = {"Status"}}, layout)),
              HasSubstr("\"0042\""));
  EXPECT_THAT(read(text, *with_layout({.float_columns = {"Status"}}, layout)), HasSubstr("42 17"));
}

TEST(SecondReading, ACodeIsNotTakenForANumberWithAnExponent) {
  EXPECT_THAT(read("time,Status\n1700000000,00E2\n"), stops_at("--text-column"));
  EXPECT_THAT(read("time,a,b\n1700000000,1e+3,1.0E3\n"), StartsWith("m a=1"));
}

TEST(Draft, TurnsOffNoCheckOfALaterFile) {
  for (const auto& [first, later] : std::vector<std::pair<std::string, std::string>>{
           {"time,kWh,Note\n1700000000,1,a\n",
            "time,kWh,Note\n1700000000,1,\"a\n1700000001,2,b\n1700000002,3,6\"\n"},
           {"Tag,time,Value\nP3,1700000000,No Data\n", "Tag,time,Value\nP3,1700000000,1.5\n"},
           {"time,Obj,U\n1700000000,17,230\n1700000001,17,231\n",
            "time,Obj,U\n1700000000,17,1\n1700000001,42,9\n1700000002,17,1\n1700000003,42,9\n"},
           {"time,a\n1700000000000,1\n", "time,a\n1700000000,1\n"},
           {"time,a\n13/7/2024 10:00,1\n14/7/2024 10:00,1\n", "time,a\n7/1/2024 10:00 AM,1\n"},
           {"time;a\n1700000000;1,5\n", "time;a\n1700000000;1.234\n"},
           {",time,a\n0,1700000000,1\n1,1700000001,1\n",
            ",time,a\n7,1700000000,1\n9,1700000001,1\n"},
       }) {
    EXPECT_EQ(under_draft_of(first, later), read(later, {.zone = "UTC"})) << later;
  }
}

TEST(Layout, OnlyItsOwnKeyLetsATextHoldRows) {
  const std::string text = "time,a,Note\n1700000000,1,\"a\n1700000001,2,b\"\n";
  ASSERT_THAT(read(text, {.text_columns = {"Note"}}), stops_at("rows_in_texts"));
  EXPECT_THAT(read(text, *with_layout({}, "rows_in_texts='allow'")), StartsWith("m a=1,Note"));
}

TEST(Layout, AnExceptionKeepsItsColumnsNullsAndDecimalMark) {
  const Options layout =
      *with_layout({},
                   "columns={Tag='tag',time='time',v={type='float',null='-9999',decimal='comma'}}\n"
                   "series=[{column='v',tags={Tag='A'},type=['float','text']}]");
  EXPECT_EQ(read("Tag;time;v\nA;1700000000;1.234\nA;1700000001;-9999,0\n", layout),
            "m,Tag=A v=1234 1700000000000000000\n");
}

TEST(Layout, ANumberThatNamesNoColumnIsNoPlace) {
  EXPECT_THAT(read("time,7,8\n1700000000,1,2\n",
                   *with_layout({}, "header_line=1\ncolumns={time='time',2='ignore',3='float'}")),
              stops_at("is not a column"));
}

TEST(SecondReading, AnUnnamedFirstColumnCountsEveryRowOrIsAskedAbout) {
  std::string text = ",time,kWh\n";
  for (int row = 0; row < 1000; ++row) text += fmt::format("{},{},1\n", row, 1700000000 + row);
  EXPECT_THAT(read(text), StartsWith("m kWh=1 "));
  EXPECT_THAT(read(text + "700250,1700002000,1\n"), stops_at("--tag-column 1"));
}

TEST(SecondReading, MidnightAndMillisecondsAreJudgedWithinEachDayAndSecond) {
  std::string days = "time,a\n";
  std::string seconds = days;
  for (const int day : {14, 13}) {
    for (const int hour : {1, 12, 23, 0})
      days += fmt::format("2024-07-{} {:02}:00Z,1\n", day, hour);
    for (const int ms : {66, 87, 108})
      seconds += fmt::format("2024-07-{} 10:00:00.{}Z,1\n", day, ms);
  }
  EXPECT_THAT(read(days), stops_at("24:00"));
  EXPECT_THAT(read(seconds), stops_at("leading zeros"));
}

TEST(SecondReading, TwoRowsInEachDayOrSecondAreJudgedWithTheirNeighbours) {
  std::string days = "time,a\n";
  std::string seconds = days;
  for (const int number : {13, 14, 15}) {
    days += fmt::format("2024-07-{0} 12:00Z,1\n2024-07-{0} 00:00Z,1\n", number);
    for (const int ms : {87, 587})
      seconds += fmt::format("2024-07-13 10:00:{}.{}Z,1\n", number, ms);
  }
  EXPECT_THAT(read(days), stops_at("24:00"));
  EXPECT_THAT(read(seconds), stops_at("leading zeros"));
}

TEST(SecondReading, AZoneThatTheFileNamesMustBeTheOneGiven) {
  const std::string rows = "Time,a\n2024-07-13 10:00,1\n";
  for (const auto& [text, wrong, right] : std::vector<std::array<std::string, 3>>{
           {"Time,Time zone,a\n2024-07-13 10:00,EST,1\n", "America/New_York", "-05:00"},
           {"Time,Time zone,a\n2024-07-13 10:00,AKDT,1\n", "UTC", "America/Anchorage"},
           {"Time,UTC offset,a\n2024-07-13 10:00,-5,1\n", "+05:00", "-05:00"},
           {"Zeit (MEZ),a\n2024-07-13 10:00,1\n", "UTC", "+01:00"},
           {"# All times are in UTC\n" + rows, "Europe/Stockholm", "UTC"},
           {"UTC offset: -05:00\n" + rows, "Europe/Stockholm", "-05:00"},
           {"Time zone: Local (UTC+01:00)\n" + rows, "UTC", "+01:00"},
           {"UTC offset: 0\n" + rows, "+01:00", "UTC"},
           {"Time zone: Z\n" + rows, "+01:00", "UTC"},
           {"Time zone: Coordinated Universal Time\n" + rows, "+01:00", "UTC"},
           {"Time zone: PDT\n" + rows, "UTC", "America/Los_Angeles"},
           {"Time zone: AKDT\n" + rows, "UTC", "America/Anchorage"},
       }) {
    EXPECT_THAT(read(text, {.zone = wrong}), stops_at("but --zone says")) << text;
    EXPECT_THAT(read(text, {.zone = right}), StartsWith("m ")) << text;
  }
  EXPECT_THAT(read("Times in ISO format\n" + rows, {.zone = "UTC"}), StartsWith("m "));
  EXPECT_THAT(read("Time zone: Europe/Nowhere\n" + rows, {.zone = "UTC"}),
              stops_at("a title says"));
}

TEST(SecondReading, MillisecondsMayFirstShowInAnyRow) {
  std::string text = "time,Millitm,Tagname,Value\n";
  for (int tag = 0; tag < 1000; ++tag) text += fmt::format("1700000000,0,T{},1\n", tag);
  EXPECT_THAT(read(text), StartsWith("m,"));
  EXPECT_THAT(read(text + "1700000005,437,T0,1\n"), stops_at("a part of the samples' times"));
}

TEST(SecondReading, AnExportOfInfluxWithoutTypesHasOneForEachSeries) {
  const auto with_values = [](const char* first, const char* second) {
    return read(
        fmt::format(",result,table,_time,_value,_field,_measurement\n"
                    ",,0,2024-07-13T10:00:00Z,{},f,m\n,,0,2024-07-13T11:00:00Z,{},f,m\n",
                    first, second));
  };
  EXPECT_THAT(with_values("0042", "7"), stops_at("#datatype"));
  EXPECT_THAT(with_values("42", "A17"), stops_at("#datatype"));
  EXPECT_THAT(with_values("42", "2.1"), StartsWith("m f=42 "));
  EXPECT_THAT(with_values("B2", "A17"), StartsWith("m f=\"B2\" "));
}

TEST(SecondReading, ManyNumbersThatTakeTurnsMayNameSensorsOfOneLevel) {
  std::string text = "time,Obj,U\n";
  for (int row = 0; row < 100; ++row)
    text += fmt::format("{},{},230\n", 1700000000 + row, row % 20);
  EXPECT_THAT(read(text), stops_at("take turns"));
}

TEST(SecondReading, OneDateAloneDoesNotShowTheOrderOfTheOthers) {
  EXPECT_THAT(read("time,a\n01/03/2024,1\n02/03/2024,1\n12/13/2024,1\n", {.zone = "UTC"}),
              stops_at("may have slipped"));
  EXPECT_THAT(read("time,a\n01/02/1970,1\n01/13/1970,1\n01/20/1970,1\n", {.zone = "UTC"}),
              StartsWith("m a=1 86400000000000\n"));
}

}  // namespace
}  // namespace weir::load
