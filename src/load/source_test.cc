#include "load/source.h"

#include <gmock/gmock.h>

#include <cmath>
#include <random>

#include "load/test_read.h"

namespace weir::load {
namespace {

using testing::AllOf;
using testing::HasSubstr;

const Options kUtc{.zone = "UTC"};

TEST(Csv, EveryDialectOfOneTableGivesTheSameLines) {
  const std::string expected =
      "m load\\ kW=1234.5,on=true 1710410400000000000\nm load\\ kW=-0.25 1710410401500000000\n";
  for (const char* text : {
           "time,load kW,on\n2024-03-14T10:00:00Z,1234.5,true\n2024-03-14T10:00:01.5Z,-0.25,\n",
           "\xef\xbb\xbfTime;load kW;on\r\n14.03.2024 10:00;1.234,5;TRUE\r\n14.03.2024 "
           "10:00:01,5;-0,25;",
           "sep=\t\nBay 7\n\nDate\tload kW\ton\t\n\tkW\t-\n3/14/2024 10:00 AM\t1,234.5\tTrue\t\n\n"
           "3/14/2024 10:00:01.5 AM\t(0.25)\tNaN\t\n",
           "Exported,2024-04-01\nload "
           "kW,ts,on\n1234.5,1710410400000,true\n\u22120.25,1710410401500,n/a\n",
           ",datetime,load kW,on\n0,14-Mar-2024 11:00+01:00,1234.5,true\n"
           "1,\"March 14, 2024 04:30:01.500 -0530\",-.25\n",
           "Date|Time|load kW|on\r---|---|---|---\r20240314|10:00:00| 1 234.5 |true\r"
           "Date|Time|load kW|on\r20240314|10:00:01.5|0.25-|\r",
           "\"\",\"load\nkW\",\"on\"\n\"1710410400\",\"1234.5\",\"true\"\n\"1710410401.5\",\"-0."
           "25\",\"\"\n",
       }) {
    EXPECT_EQ(read(text, kUtc), expected) << text;
  }
}

TEST(Csv, ALongFileKeepsEachSensorsOwnType) {
  EXPECT_EQ(
      read("Tag,Time,Value,Quality\nbay 1,1700000000,1.5,Good\n"
           "door,1700000000,\"say \"\"a\\b\"\"\",Good\ndoor,1700000001,None,\n",
           {.measurement = "pi", .tags = {"site=a,b"}}),
      "pi,Tag=bay\\ 1,site=a\\,b Value=1.5,Quality=\"Good\" 1700000000000000000\n"
      "pi,Tag=door,site=a\\,b Value=\"say \\\"a\\\\b\\\"\",Quality=\"Good\" 1700000000000000000\n"
      "pi,Tag=door,site=a\\,b Value=\"None\" 1700000001000000000\n");
}

TEST(Csv, WholeNumbersThatADoubleWouldRoundStayExact) {
  const std::string text = "time,a,b,c\n1700000000,9007199254740993,18446744073709551615,7.0\n";
  EXPECT_EQ(read(text, {.integer_columns = {"c"}}),
            "m a=9007199254740993i,b=18446744073709551615u,c=7i 1700000000000000000\n");
  EXPECT_THAT(read("time,c\n1700000000,7.5\n", {.integer_columns = {"c"}}),
              HasSubstr("line 2: '7.5'"));
}

TEST(Csv, ALateDateSettlesTheOrderOfEarlierOnes) {
  EXPECT_EQ(read("time,a\n01/12/1970,1\n01/13/1970,2\n", kUtc),
            "m a=1 950400000000000\nm a=2 1036800000000000\n");
  const std::string apart = "time,a\n01/02/1970,1\n01/13/1970,2\n";
  EXPECT_THAT(read(apart, kUtc), HasSubstr("may have slipped"));
  EXPECT_EQ(read(apart + "01/20/1970,3\n", kUtc),
            "m a=1 86400000000000\nm a=2 1036800000000000\nm a=3 1641600000000000\n");
}

TEST(Csv, EachDoubtNamesItsLineAndItsOption) {
  struct Case {
    const char* text;
    Options options;
    const char* place;
    const char* option;
  };
  const Options berlin{.zone = "Europe/Berlin"};
  for (const Case& doubt : std::vector<Case>{
           {"time,a\n01/02/2024,1\n", kUtc, "line 2: '01/02/2024'", "--date-order"},
           {"time,a\n24-03-14,1\n", kUtc, "line 2: '24-03-14'", "--date-order"},
           {"time,a\n2024-03-14 10:00,1\n", {}, "line 2", "--zone"},
           {"time,a\n2024-03-31 02:30,1\n", berlin, "never occurred", "--zone +01:00"},
           {"time,a\n2024-10-27 02:30,1\n", berlin, "occurred twice", "--repeated-hour"},
           {"time,a\n1700000000,1\n1700000001,\xe4\n", {}, "line 3", "--encoding"},
           {"time;a\n1700000000;1.234\n", {}, "line 2: '1.234'", "--decimal"},
           {"time,a\n1700000000,\"1,234\"\n", {}, "line 2: '1,234'", "--decimal"},
           {"time,a\r\n1700000000,Bad\r\n1700000001,1\r\n", {}, "line 2: 'Bad'", "--stray-text"},
           {"time,a\n1700000000,1\n1700000001,1e999\n", {}, "line 3", "--stray-text"},
           {"time,a\n1700000000,12 kW\n", {}, "'12 kW'", "--stray-text"},
           {"time,a\n1700000000,\"x\ny\"\nTotal,z\n", {}, "line 4: 'Total'", "--skip-bad-rows"},
           {"time,a\n2024-02-30,1\n2024-03-01,1\n", kUtc, "line 2", "--skip-bad-rows"},
           {"time,a\n1700000000,1\n1700000001,1,5\n", {}, "line 3", "--skip-bad-rows"},
           {"time,id,a\n1700000000,1,5\n1700000001,1,5\n1700000000,2,6\n",
            {},
            "lines 2 and 4",
            "--tag-column"},
           {"from,to,a\n2024-03-14,2024-03-15,1\n", kUtc, "'from' and 'to'", "--time-column"},
           {"TIMESTAMP,BattV\nTS,Volts\n2024-03-14,1\n", kUtc, "lines 1 and 2", "--header-line"},
           {"time,a\n45365.5,1\n", kUtc, "line 2", "--precision excel"},
           {"time,a\n133548840000000000,1\n", {}, "line 2", "as a date"},
           {"time,a\n638460072000000000,1\n", {}, "line 2", "as a date"},
           {"time,a\n3793255200,1\n", {}, "line 2", "as a date"},
           {"time,a\n240314100000,1\n", {}, "line 2", "as a date"},
           {"time,a\n1710410400,1\n1710410460000,2\n", {}, "line 2", "another unit"},
           {"time;a\n2024-03-14 00:00-01:00;1\n2024-03-14 01:00-02:00;2\n", kUtc, "line 3",
            "period"},
           {"date;time;a\n2024-03-14;00:15-00:30;1\n2024-03-14;00:00-00:15;2\n", kUtc, "line 3",
            "period"},
           {"Meter,time,kWh\n7,1700000000,5\n8,1700000001,9\n", {}, "'Meter'", "--tag-column"},
           {"Meter,time,kWh\nA,1700000000,5\n,1700000001,9\n", {}, "line 3", "blank_tags"},
           {"Meter;time;Value\n7,35999E+17;1700000000;5\n", {}, "line 2", "rounded"},
           {"time,a,b\n1700000000,1,\"\n1700000001,2,\"\n", {}, "line 2", "rows_in_texts"},
           {"Start;a\n2024-03-14;1\nDate;a\n2024-03-16;3\n", kUtc, "line 3", "--skip-bad-rows"},
           {"time,Plats,kWh\n1700000000,Norr,5\n1700000001,Syd,9\n", {}, "'Plats'", "--tag-column"},
           {"time,Bay No.,kWh\n1700000000,7,5\n1700000001,8,9\n", {}, "'Bay No.'", "--tag-column"},
           {"Kund,time,kWh\n7,1700000000,5\n8,1700000001,9\n", {}, "'Kund'", "--tag-column"},
           {"Meter,time,OBIS,Value\nA,1700000000,1.8.0,5\nA,1700000001,2.8.0,9\n",
            {},
            "'OBIS'",
            "--tag-column"},
           {"Meter,Phase,time,A\nM1,a,1700000000,5\nM2,a,1700000001,9\n",
            {.tag_columns = {"Phase"}},
            "'Meter'",
            "--tag-column"},
           {"# Meter 7\ntime,a\n1700000000,5\n# Meter 8\ntime,a\n1700000001,9\n",
            {},
            "line 4",
            "split the file"},
           {"time,a\n1700000000,5\ntime,b\n1700000001,9\n",
            {.skip_bad_rows = true},
            "line 3",
            "Split the file"},
           {"time,a,a\n1700000000,1,2\n", {}, "'a' is used twice", "--ignore-column 3"},
           {"time,a\n1700000000,1\n1700000001,\"2\n", {}, "line 3", "never closed"},
           {"time,tag,value\n1700000000,a\\,1\n", {}, "line 2", "backslash"},
       }) {
    EXPECT_THAT(
        read(doubt.text, doubt.options),
        AllOf(testing::StartsWith("error"), HasSubstr(doubt.place), HasSubstr(doubt.option)))
        << doubt.text;
  }
}

TEST(Csv, OptionsSettleTheDoubts) {
  EXPECT_EQ(read("time,a\n01/02/1970,1\n", {.date_order = "dmy", .zone = "+01:00"}),
            "m a=1 2674800000000000\n");
  EXPECT_EQ(read("time;\xe4\n1700000000;1.234\n", {.encoding = "latin1", .decimal = "comma"}),
            "m ä=1234 1700000000000000000\n");
  EXPECT_EQ(read("time,a\n45365.4166666667,1\nSum,1\n",
                 {.precision = "excel", .zone = "UTC", .skip_bad_rows = true}),
            "m a=1 1710410400000000000\n");
  const std::string mixed = "time,a\n1700000000,Bad\n1700000001,1\n";
  EXPECT_EQ(read(mixed, {.stray_text = "skip"}), "m a=1 1700000001000000000\n");
  EXPECT_EQ(read(mixed, {.stray_text = "keep"}),
            "m a=\"Bad\" 1700000000000000000\nm a=1 1700000001000000000\n");
}

TEST(Csv, DigitsThatSpellADateAreNoCount) {
  for (const std::string time : {"2024031410", "202403141000", "20240314100000"}) {
    EXPECT_EQ(read("time,a\n" + time + ",1\n", kUtc), "m a=1 1710410400000000000\n");
  }
  EXPECT_EQ(read("time,a\n2024031410,1\n", {.precision = "s"}), "m a=1 2024031410000000000\n");
}

TEST(Csv, AWesternOffsetIsNoPeriodEvenWhenItChanges) {
  EXPECT_EQ(read("time,a\n2024-11-03 01:00-04:00,1\n2024-11-03 01:00-05:00,2\n"),
            "m a=1 1730610000000000000\nm a=2 1730613600000000000\n");
}

TEST(Csv, SensorsMayGoByNumbers) {
  EXPECT_EQ(read("MeterID,time,kWh\n7,1700000000,5\n"), "m,MeterID=7 kWh=5 1700000000000000000\n");
  EXPECT_EQ(read("Meter,time,kWh\n7,1700000000,5\n,1700000001,6\n",
                 {.tag_columns = {"Meter"}, .blank_tags = "allow"}),
            "m,Meter=7 kWh=5 1700000000000000000\nm kWh=6 1700000001000000000\n");
  EXPECT_EQ(read("time,Meter\n1700000000,7\n"), "m Meter=7 1700000000000000000\n");
}

TEST(Csv, TextThatDescribesAReadingNamesNoSensor) {
  EXPECT_EQ(read("time,Grid,Pump,Op note\n1700000000,1,ON,a\n1700000001,2,OFF,b\n"),
            "m Grid=1,Pump=\"ON\",Op\\ note=\"a\" 1700000000000000000\n"
            "m Grid=2,Pump=\"OFF\",Op\\ note=\"b\" 1700000001000000000\n");
  EXPECT_EQ(read("time,a,b\n1700000000,1,x\n1700000001,2,y\n", {.text_columns = {"b"}}),
            "m a=1,b=\"x\" 1700000000000000000\nm a=2,b=\"y\" 1700000001000000000\n");
}

// `row` gives the seconds, the number and the reading of each of 200 rows.
std::string numbered_table(const std::function<std::array<double, 3>(int)>& row) {
  std::string text = "time,Obj,Pwr\n";
  for (int i = 0; i < 200; ++i) {
    const auto [second, number, reading] = row(i);
    text += fmt::format("{:.0f},{},{:.4f}\n", 1'700'000'000 + second, number, reading);
  }
  return text;
}

TEST(Csv, NumbersThatTakeTurnsOrRestartTheTimesAreDoubtedWhateverTheirColumnIsCalled) {
  using Row = std::array<double, 3>;
  using Case = std::pair<const char*, std::function<Row(int)>>;
  for (const auto& [sign, row] : std::vector<Case>{
           {"take turns", [](int i) { return Row{i * 30.0, 17.0 + i % 2, i * 1.0}; }},
           {"take turns", [](int i) { return Row{i * 1.0, i % 8 * 1.0, i * 1.0}; }},
           {"take turns",
            [](int i) { return Row{i + 60 * std::floor(i / 20.0), i % 20 * 1.0, 1}; }},
           {"take turns",
            [](int i) { return Row{i * 3.0, 100.0 + i % 20, i % 20 * 1000 + i / 7.0}; }},
           {"start again",
            [](int i) { return Row{i % 100 * 60 + i / 100.0, i < 100 ? 7.0 : 8.0, i * 1.0}; }},
       }) {
    const std::string text = numbered_table(row);
    EXPECT_THAT(read(text), AllOf(HasSubstr("'Obj'"), HasSubstr(sign), HasSubstr("--tag-column")));
    EXPECT_THAT(read(text, {.tag_columns = {"Obj"}}), testing::StartsWith("m,Obj="));
    EXPECT_THAT(read(text, {.float_columns = {"Obj"}}), testing::StartsWith("m Obj="));
  }
  EXPECT_THAT(read("time,Obj,a\n1700000000,7,5\n1700000001,8,9\n1700000060,7,6\n1700000061,8,9\n"),
              HasSubstr("'Obj' holds numbers that take turns"));
}

TEST(Csv, WholeNumbersThatBehaveLikeReadingsAreNotDoubted) {
  using Row = std::array<double, 3>;
  std::mt19937 random(1);
  const auto below = [&](int count) { return static_cast<double>(random() % count); };
  // Noise, amps beside their power, a breaker, a tap changer and a slow register.
  for (const auto& row : std::vector<std::function<Row(int)>>{
           [&](int i) { return Row{i * 1.0, 229 + below(3), below(99)}; },
           [&](int i) {
             const double amps = below(40);
             return Row{i * 1.0, amps, amps * 23 + below(9)};
           },
           [&](int i) { return i / 50 % 2 == 0 ? Row{i * 1.0, 1, 400 + below(9)} : Row{i * 1.0}; },
           [&](int i) { return Row{i * 1.0, 5.0 + i / 30 % 3, i / 30 % 3 * 150 + below(9)}; },
           [&](int i) { return Row{i * 1.0, std::floor(i / 10.0), below(99)}; },
       }) {
    EXPECT_THAT(read(numbered_table(row)), testing::StartsWith("m Obj="));
  }
}

TEST(Csv, ASawtoothIsAskedAboutAndThenLoadsAsAField) {
  for (const int other_period : {10, 99}) {
    const std::string table = numbered_table(
        [&](int i) { return std::array{i * 1.0, i % 10 * 1.0, i * 37 % other_period * 2.5}; });
    EXPECT_THAT(read(table), AllOf(HasSubstr("'Obj'"), HasSubstr("--float-column")));
    EXPECT_THAT(read(table, {.float_columns = {"Obj"}}), testing::StartsWith("m Obj="));
  }
}

TEST(Csv, RowNumbersAreNoSamplesEvenWithAPoint) {
  EXPECT_EQ(read(",time,a\n0.0,1700000000,5\n1.0,1700000001,6\n"),
            "m a=5 1700000000000000000\nm a=6 1700000001000000000\n");
}

TEST(Influx, AnExportOfVersion1KeepsItsSeries) {
  EXPECT_EQ(read("Name,Tags,Time,Value\nmeter,bay=7,1700000000,1\n"),
            "meter,bay=7 Value=1 1700000000000000000\n");
  EXPECT_EQ(read("name,tags,time,value\nmeter,\"bay=7,phase=a\",1700000000000000000,1\n"
                 "name,tags,time,value\nmeter,\"phase=,bay=8\\ b\",1700000001000000000,2\n"
                 "hz,,1700000002000000000,50\n"),
            "meter,bay=7,phase=a value=1 1700000000000000000\n"
            "meter,bay=8\\ b value=2 1700000001000000000\nhz value=50 1700000002000000000\n");
}

TEST(Influx, AnnotatedTablesEachHaveTheirOwnColumnsAndTypes) {
  const std::string first =
      "#group,false,false,true,true,false,false,true,true,true\r\n"
      "#datatype,string,long,dateTime:RFC3339,dateTime:RFC3339,dateTime:RFC3339,long,string,string,"
      "string\r\n#default,_result,,,,,,,,\r\n"
      ",result,table,_start,_stop,_time,_value,_field,_measurement,bay\r\n"
      ",,0,2024-03-01T00:00:00Z,2024-04-01T00:00:00Z,2024-03-14T10:00:00.000000001Z,5,wh,meter,"
      "7\r\n";
  const std::string pivoted =
      "\r\n#group,false,false,false,true,true,false,false\r\n"
      "#datatype,string,long,dateTime:RFC3339,string,string,string,double\r\n"
      ",result,table,_time,_measurement,id,note,A\r\n,,1,2024-03-14T10:00:00Z,log,a b,12,0.5\r\n";
  EXPECT_EQ(read(first + pivoted),
            "meter,bay=7 wh=5i 1710410400000000001\n"
            "log,id=a\\ b note=\"12\",A=0.5 1710410400000000000\n");
  EXPECT_THAT(read(first + ",max,1,,,2024-03-14T11:00:00Z,9,wh,meter,7\n"), HasSubstr("'result'"));
  EXPECT_THAT(read(first + ",,1,,,2024-03-14T10:00:00.000000001Z,9,wh,meter,7\n"),
              HasSubstr("lines 5 and 6"));
  EXPECT_THAT(read(first + "\n#datatype,string,string\n,error,reference\n,timed out,\n"),
              HasSubstr("line 8: this table has no _time"));
  EXPECT_EQ(read(",result,table,_time,_value,_field,_measurement,bay\n"
                 ",_result,0,2024-03-14T10:00:00Z,1.5,A,feeder,7\n"),
            "feeder,bay=7 A=1.5 1710410400000000000\n");
}

TEST(Csv, TheHourThatOccursTwiceIsToldApartForEachSensor) {
  EXPECT_EQ(
      read("time,tag,value\n2024-10-27 02:30,a,1\n2024-10-27 02:30,b,2\n2024-10-27 02:00,a,3\n"
           "2024-10-27 02:30,a,4\n",
           {.zone = "Europe/Berlin", .repeated_hour = "in-order"}),
      "m,tag=a value=1 1729989000000000000\nm,tag=b value=2 1729989000000000000\n"
      "m,tag=a value=3 1729990800000000000\nm,tag=a value=4 1729992600000000000\n");
}

TEST(Csv, NumbersThatEachShowTheirDecimalMarkMayMix) {
  EXPECT_EQ(read("time;a;b\n1700000000;5.566E-11;13,5\n"),
            "m a=5.566e-11,b=13.5 1700000000000000000\n");
}

TEST(Csv, AMarkAfterAnotherKindOfGroupMarkIsDecimal) {
  EXPECT_EQ(read("time;a\n1700000000;158 149,722\n"), "m a=158149.722 1700000000000000000\n");
  EXPECT_EQ(read("time;a;b\n1700000000;1'234,567;0.5\n"),
            "m a=1234.567,b=0.5 1700000000000000000\n");
}

TEST(Csv, ATitleThatGivesATimeIsNoHeader) {
  EXPECT_EQ(read("Start time,2024-03-14\nTime,a\n1700000000,1\n1700000001,2\n1700000002,3\n"),
            "m a=1 1700000000000000000\nm a=2 1700000001000000000\nm a=3 1700000002000000000\n");
}

TEST(Csv, AnyOneByteChangedGivesLinesOrAnError) {
  const std::string text =
      "Bay\n,Time,Tag,Value\n0,14.03.2024 10:00,a,\"1,5\"\n1,14.03.2024 10:01,b,x\n";
  for (size_t i = 0; i < text.size(); ++i) {
    for (const char letter : std::string_view("\0\n\",;-9e\\", 9)) {
      std::string changed = text;
      changed[i] = letter;
      const std::string lines = read(changed, kUtc);
      if (!lines.starts_with("error")) {
        EXPECT_EQ(read(lines, {.precision = "ns"}, "m.lp"), lines);
      }
    }
  }
}

TEST(Layout, AnyOneByteChangedGivesLinesOrAnError) {
  const std::string text = "Day,At,ms,Tag,v\n2403,10:00,7,a,1.5\n2404,10:01,8,b,x\n";
  const std::string layout =
      "time_format='%y%m %*:%*'\nzone='UTC'\n"
      "columns={Day='time','column "
      "2'='clock',ms='milliseconds',Tag='tag',v={type='float',null='9'}}\n"
      "series=[{column='v',tags={Tag='b'},type=['text']}]";
  ASSERT_EQ(read(text, *with_layout({}, layout)),
            "m,Tag=a v=1.5 1709251200007000000\nm,Tag=b v=\"x\" 1711929600008000000\n");
  for (size_t i = 0; i < layout.size(); ++i) {
    for (const char letter : std::string_view("\0%16'", 5)) {
      std::string changed = layout;
      changed[i] = letter;
      const Result<Options> options = with_layout({}, changed);
      if (!options.ok() || !check_options(*options).ok()) continue;
      const std::string lines = read(text, *options);
      if (!lines.starts_with("error")) {
        EXPECT_EQ(read(lines, {.precision = "ns"}, "m.lp"), lines);
      }
    }
  }
}

TEST(Csv, RowsSurviveBeingCutByTheReadingWindow) {
  std::string text = "time,a,b\r\n";
  std::string expected;
  for (int i = 0; i < 60'000; ++i) {
    text += fmt::format("{},\"å,\n\",{}\r\n", 1'700'000'000 + i, i);
    expected += fmt::format("m a=\"å,\n\",b={} {}000000000\n", i, 1'700'000'000 + i);
  }
  EXPECT_TRUE(read(text) == expected);
  EXPECT_THAT(read(text + "Total,x,1"), HasSubstr("line 120002"));
  EXPECT_THAT(read(text + "1,\"" + std::string(9 << 20, 'x')), HasSubstr("more than 8 MiB"));
}

TEST(LineFile, StringsWithNewlinesSurviveTheReadingWindow) {
  std::string text;
  const std::string value = std::string(3000, 'x') + "\nå\n";
  for (int i = 0; i < 3000; ++i) text += fmt::format("m s=\"{}\" 17000000000{:08}\n", value, i);
  EXPECT_TRUE(read(text, {}, "m.txt") == text);
  EXPECT_THAT(read(text + "m s 1\n", {}, "m.txt"), HasSubstr("line 9001"));
}

TEST(LineFile, TimesMustBeThereAndInAKnownUnit) {
  EXPECT_THAT(read("m a=1\n", {}, "m.lp"), HasSubstr("line 1: it has no time"));
  EXPECT_THAT(read("m a=1 1700000000\n", {}, "m.lp"), HasSubstr("--precision"));
  EXPECT_EQ(read("# note\r\nm a=1 1700000000\r\nm a=2 -1", {.precision = "s"}, "m.lp"),
            "m a=1 1700000000000000000\nm a=2 -1000000000\n");
}

}  // namespace
}  // namespace weir::load
