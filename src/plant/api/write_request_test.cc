#include "plant/api/write_request.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "lines/line_protocol.h"
#include "span/rows.h"

namespace weir {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class Write : public testing::Test {
 protected:
  // The samples that `body` stores, each as "db|key|field time type value".
  std::vector<std::string> write(std::string_view body) {
    const ParsedWrite parsed = parse_write(body, options, catalog, spellings).value();
    refusals = parsed.refusals;
    batch.clear();
    parsed.batch.append_to(batch);
    Rows rows;
    EXPECT_EQ(apply_batch(batch, catalog, series_count, rows), ok());
    std::vector<std::string> samples;
    for (size_t row = 0; row < rows.size(); ++row) {
      const SeriesView name = catalog.name(rows.series[row]);
      samples.push_back(fmt::format("{}|{}|{} {} {}", name.db, name.key, name.field,
                                    rows.time_ns[row], value_of(rows, row)));
    }
    return samples;
  }

  static std::string value_of(const Rows& rows, size_t row) {
    const uint64_t bits = rows.bits[row];
    switch (rows.type[row]) {
      case ValueType::float64:
        return fmt::format("float {}", std::bit_cast<double>(bits));
      case ValueType::integer:
        return fmt::format("integer {}", static_cast<int64_t>(bits));
      case ValueType::unsigned_integer:
        return fmt::format("unsigned {}", bits);
      case ValueType::boolean:
        return fmt::format("boolean {}", bits);
      default:
        return "string " + rows.texts.at(bits);
    }
  }

  WriteOptions options{.now_ns = 7'654'321'000};
  Catalog catalog;
  Spellings spellings;
  SeriesId series_count = 0;
  std::string batch;
  std::string refusals;
};

TEST_F(Write, AQuoteInAFieldKeyMayBeEscapedAsTheGoClientDoes) {
  options.db = "";
  EXPECT_THAT(write("m,t=a\\\"b 2\\\"\\ pipe=1 1\nm 2\"\\ pipe=2 1"),
              ElementsAre(R"(|m,t=a\"b|2" pipe 1 float 1)", R"(|m|2" pipe 1 float 2)"));
}

TEST_F(Write, AStrayQuoteCostsOnlyItsOwnLineWhateverQuoteComesNext) {
  for (const std::string stray : {R"(bad s="open 1)", R"(bad path="C:\logs\" 1)"}) {
    for (const std::string later :
         {R"(m s=" TRIP" 2)", R"(m s=",a" 2)", R"(m s=",a=1" 2)", R"(m s=" 5" 2)", "m s=\"\nx\" 2",
          "m s=\" 5\nx\" 2", R"(m,size=5" v=2 2)", R"(m,size=5",t=a v=2 2)",
          "# a 5\" pipe\nm v=2 2", R"(pipe12",x=1 v=2 2)"}) {
      SCOPED_TRACE(fmt::format("{} ... {}", stray, later));
      const std::string good = "m v=1 1\n" + later + "\nm v=3 3";
      const std::vector<std::string> expected = write(good);
      EXPECT_EQ(write(fmt::format("{}\n{}", stray, good)), expected);
      EXPECT_THAT(refusals, HasSubstr("(line 1): unbalanced quotes"));
    }
  }
}

TEST_F(Write, ATextThatEndsInAnEqualsSignIsClosedWhateverLineFollows) {
  const std::string text = "log s=\"report\ntrip n=1\nsig c2ln=\" 1\n";
  for (const std::string later : {"# the 12\"\nm v=1 1", R"(m,a=12",b="3 v=1 1)"}) {
    EXPECT_THAT(write(text + later), testing::SizeIs(2)) << later;
    EXPECT_THAT(refusals, testing::IsEmpty());
  }
}

TEST_F(Write, BareQuotesAroundAWordArePartOfTheText) {
  const auto expected = write(R"(m s="relay \"K1\" \"\" \"x\"",t="\"a\"",v=7 1)");
  EXPECT_EQ(write(R"(m s="relay "K1" "" "x"",t=""a"",v=7 1)"), expected);
  EXPECT_THAT(refusals, testing::IsEmpty());
}

TEST_F(Write, BareQuotesNeverJoinTwoFields) {
  for (const std::string line :
       {R"(m a="x"y",b="z"w" 1)", R"(m a="x"y",b=" z" 1)", R"(m a="x"y",b=" 1)",
        R"(m a="C:\",b="x"y" 1)", R"(m a="say "a b" now" 1)"}) {
    EXPECT_THAT(write(line), testing::IsEmpty()) << line;
  }
}

TEST_F(Write, TheLinesOfATextStayTextWhateverFollowsIt) {
  const std::string text = "m s=\"a\nsmuggled v=1 1\nb=\"";
  for (const std::string rest : {"", " 1", " -1\r", ",v=1", R"(,a\ b="x, y" 1)", ",t=\"c\nd\" 1"}) {
    EXPECT_THAT(write(text + rest + "\nm t=\" c\" 2").front(), HasSubstr("smuggled v=1 1\nb="));
    EXPECT_EQ(refusals, "");
  }
  for (const std::string rest : {" 1.5", " 2027-01-05 12:00", ",v=NaN 1", ",v= 1"}) {
    EXPECT_THAT(write(text + rest + "\nm v=2 2"), ElementsAre("|m|v 2 float 2")) << rest;
  }
}

TEST_F(Write, NorDoesAFaultAtTheEndOfATextMakeLinesOfIt) {
  for (const std::string last :
       {R"(end",fault type="ab" 1)", R"(end" now)", R"(end", 1)",
        "relay \"K1\" tripped\nalso v=1\nend\" 1", R"(say "hi" now" 1)", R"(c2ln=",a b=1 1)"}) {
    EXPECT_THAT(write("m s=\"a\nsmuggled v=1\n" + last + "\nm v=2 2"),
                ElementsAre("|m|v 2 float 2"))
        << last;
    EXPECT_THAT(refusals, HasSubstr("(line 1)"));
  }
}

TEST_F(Write, ATextWithAnInchMarkCostsNoLaterLine) {
  const std::string good = "m v=2 2\nm s=\"a\" 2\nm s=\"b\" 3";
  const std::vector<std::string> expected = write(good);
  EXPECT_EQ(write("m s=\"a\nthe 12\" pipe\" 1\n" + good), expected);
}

TEST_F(Write, NoRowOfATextWithBareQuotesIsSaved) {
  for (const std::string first : {"a", R"(relay name="K1" tripped)", R"(say "a b" now)"}) {
    for (const std::string last :
         {R"(relay name="K1" tripped" 1)", "relay name=\"K1\"\nalso v=1\nend\" 1",
          R"(relay name="K1"" 1)", R"(<a b="c" d="e"/>",v=1)", R"(end" now)"}) {
      const std::string text = fmt::format("m s=\"{}\nsmuggled v=1\n{}", first, last);
      EXPECT_THAT(write(text + "\nm v=2 2"), ElementsAre("|m|v 2 float 2")) << text;
      EXPECT_THAT(refusals, HasSubstr("(line 1): a string of several lines")) << text;
    }
  }
}

TEST_F(Write, TwoWholeLinesWithStrayQuotesCostNoneBetweenThem) {
  for (const std::string first :
       {R"(bad s="open 1700000000)", R"(bad path="C:\logs\")", R"(bad s="12" pipe")"}) {
    EXPECT_THAT(write(first + "\nm v=2 2\nbad s=\"12\" pipe\" 1700000000"),
                ElementsAre("|m|v 2 float 2"))
        << first;
  }
}

// Names have bare quotes, and texts have all that a line is made of.
TEST(LineReader, ReadsEachLineOfABodyThatIsSoundAsItStands) {
  std::mt19937 chance(7);
  const auto some = [&](const std::vector<std::string>& parts, size_t min, size_t max) {
    std::string text;
    for (size_t left = min + chance() % (max - min + 1); left > 0; --left) {
      text += parts[chance() % parts.size()];
    }
    return text;
  };
  const std::vector<std::string> in_tags = {"a", "\"", "\\=", "\\ ", "\\,", "1", "12\""};
  const std::vector<std::string> in_texts = {"\n", "\n", "=", "=",    ",",   " ",  "\\\"",
                                             "a",  "1",  "#", "\r\n", "x=1", " 12"};
  for (int bodies = 0; bodies < 2000; ++bodies) {
    std::string body;
    for (int time = 0; time < 20; ++time) {
      body += some({"m", "m", "m\""}, 1, 1) + some({",t=" + some(in_tags, 1, 3)}, 0, 1);
      for (size_t field = 0, fields = 1 + chance() % 3; field < fields; ++field) {
        body += fmt::format("{}{}{}={}", field == 0 ? ' ' : ',', field, some({"\""}, 0, 1),
                            chance() % 5 < 3 ? '"' + some(in_texts, 0, 5) + '"' : "1.5");
      }
      body += fmt::format(" {}\n", time);
    }
    LineReader reader(body, 1, 0);
    int64_t time = 0;
    for (Line line; reader.next(line); ++time) {
      ASSERT_TRUE(line.fault == nullptr && line.time_ns == time) << body;
    }
    ASSERT_EQ(time, 20) << body;
  }
}

TEST_F(Write, KeepsAllFiveTypesExactly) {
  EXPECT_THAT(write(R"(m a=-0,b=-9223372036854775808i,c=18446744073709551615u,d=True,e="x" -5)"),
              ElementsAre("|m|a -5 float -0", "|m|b -5 integer -9223372036854775808",
                          "|m|c -5 unsigned 18446744073709551615", "|m|d -5 boolean 1",
                          "|m|e -5 string x"));
  EXPECT_THAT(write("m a=.5,a=1.,a=1E+3,a=5e-324,a=F 1"),
              ElementsAre("|m|a 1 float 0.5", "|m|a 1 float 1", "|m|a 1 float 1000",
                          "|m|a 1 float 5e-324", "|m|a 1 boolean 0"));
}

TEST_F(Write, UnescapesFieldsAndStringsButNotKeys) {
  EXPECT_THAT(write(R"(a\ b\,c=d,t\=\ =\,"x\y f\ \=="q\"\\\n, =" 1)"),
              ElementsAre(R"(|a\ b\,c=d,t\=\ =\,"x\y|f = 1 string q"\\n, =)"));
}

TEST_F(Write, TagOrderDoesNotMatter) {
  for (int round = 0; round < 3; ++round) {
    EXPECT_THAT(write("m,b=2,a=1 v=1 1\nm,a=1,b=2 v=2 2"),
                ElementsAre("|m,a=1,b=2|v 1 float 1", "|m,a=1,b=2|v 2 float 2"));
  }
  EXPECT_EQ(series_count, 1);
  EXPECT_EQ(SeriesFinder(catalog, spellings).find({"", "m,b=2,a=1", "v"}), 0);
}

TEST_F(Write, KnownSeriesTravelWithoutTheirNames) {
  write("feeder,bay=7 volts=1 1");
  EXPECT_THAT(batch, HasSubstr("feeder"));
  write("feeder,bay=7 volts=1 2");
  EXPECT_THAT(batch, Not(HasSubstr("feeder")));
}

TEST_F(Write, DatabasesKeepSeriesApart) {
  write("m v=1 1");
  options.db = "billing";
  EXPECT_THAT(write("m v=1 1"), ElementsAre("billing|m|v 1 float 1"));
  EXPECT_EQ(series_count, 2);
}

TEST_F(Write, ScalesTimesAndLeavesAMissingOneToTheLeader) {
  options.unit_ns = *parse_precision("s");
  EXPECT_THAT(write("# note\r\n\r\n  m v=1  2 \r\nm v=2\r\n"),
              ElementsAre("|m|v 2000000000 float 1", fmt::format("|m|v {} float 2", kUntimedNs)));
  EXPECT_THAT(write("m v=1 1700000000000"), IsEmpty());
  EXPECT_THAT(refusals, HasSubstr("precision"));
  EXPECT_FALSE(parse_precision("d").ok());
}

TEST_F(Write, ACommentThatEndsInACarriageReturnAloneSwallowsNoLines) {
  EXPECT_THAT(write("# note\rm v=1 1\rm v=2 2\r"), IsEmpty());
  EXPECT_THAT(refusals, HasSubstr("bad timestamp"));
}

TEST_F(Write, AByteOrderMarkIsNoPartOfAMeasurement) {
  EXPECT_THAT(write("\ufeffm v=1 1\r\n\ufeff# a second file\r\n\ufeffm v=2 2"),
              ElementsAre("|m|v 1 float 1", "|m|v 2 float 2"));
  EXPECT_EQ(refusals, "");
}

TEST_F(Write, ABadLineIsNamedAndCostsNoOther) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"bad", "missing fields"},
      {"bad ", "missing fields"},
      {",t=1 v=1", "missing measurement"},
      {"bad,=1 v=1", "missing tag key"},
      {"bad,t v=1", "missing tag value"},
      {"bad,t=1=2 v=1", "invalid tag format"},
      {"bad,t=1, v=1", "invalid tag format"},
      {"bad,t=1,u=2,t=3 v=1", "duplicate tags"},
      {"bad =1", "missing field key"},
      {"bad v=", "missing field value"},
      {"bad v=1,", "invalid field format"},
      {"bad v=1,w 5", "invalid field format"},
      {"bad v=1.5i", "invalid number"},
      {"bad v=-1u", "invalid number"},
      {"bad v=+1", "invalid number"},
      {"bad v=1e", "invalid number"},
      {"bad v=NaN", "invalid number"},
      {"bad v=1e999", "invalid number"},
      {"bad v=9223372036854775808i", "integer out of range"},
      {"bad v=tRue", "invalid boolean"},
      {"bad v=\"open 1", "unbalanced quotes"},
      {"bad v=\"\xff\"", "string is not UTF-8"},
      {"bad\xc3 v=1", "key is not UTF-8"},
      {"bad v=1,\xff=1", "field key is not UTF-8"},
      {"bad v=1 1.5", "bad timestamp"},
      {"bad v=1 1 1", "bad timestamp"},
      {"bad v=1 99999999999999999999", "time outside"},
      {"bad v=x,s=\"\nsmuggled v=1\n\"", "invalid boolean"},
      {"bad v=\"" + std::string(kStringBytesMax + 1, 'x') + "\"", "string longer"},
      {std::string(kNameBytesMax, 'k') + " v=1", "key and field longer"},
      {"bad v=1" + std::string(kLineBytesMax, ' '), "line longer"},
  };
  for (const auto& [line, cause] : cases) {
    SCOPED_TRACE(line.substr(0, 40));
    EXPECT_THAT(write("m s=\"a\nb\" 1\n" + line + "\nm s=\"c\" 2"),
                ElementsAre("|m|s 1 string a\nb", "|m|s 2 string c"));
    EXPECT_THAT(refusals, HasSubstr("(line 3): " + cause));
    EXPECT_TRUE(is_utf8(refusals));
  }
  EXPECT_EQ(series_count, 1);
}

TEST_F(Write, AtTheSeriesLimitKnownSeriesStillWork) {
  options.series_max = 2;
  EXPECT_EQ(write("a v=1 1\nb v=1,w=1 1\nc v=1 1\nc v=2 2\nd v=1 1").size(), 3);
  EXPECT_THAT(refusals, HasSubstr("(line 2): the plant has reached its limit of 2 series"));
  EXPECT_THAT(write("e v=1 3\na v=3 3"), ElementsAre("|a|v 3 float 3"));
}

TEST_F(Write, OneLongKeyWithManyFieldsCannotExhaustMemory) {
  std::string line = std::string(60'000, 'k') + " v=1";
  for (int field = 0; field < 1000; ++field) line += fmt::format(",f{}=1", field);
  EXPECT_TRUE(absl::IsOutOfRange(parse_write(line, options, catalog, spellings).status()));
}

TEST_F(Write, ARequestThatANodeCouldNotHoldIsRefusedWhole) {
  const auto status_of = [&](uint64_t count, const std::function<std::string(uint64_t)>& line) {
    std::string body;
    for (uint64_t n = 0; n < count; ++n) body += line(n);
    return parse_write(body, options, catalog, spellings).status();
  };
  write("m v=1 1");
  const auto number = [](uint64_t) { return "m v=t\n"; };
  EXPECT_EQ(status_of(kRequestSamplesMax, number), ok());
  const Status refusal = status_of(kRequestSamplesMax + 1, number);
  EXPECT_TRUE(absl::IsOutOfRange(refusal));
  EXPECT_THAT(message_of(refusal), testing::HasSubstr("2000000 samples, and line 2000001"));
  EXPECT_TRUE(absl::IsOutOfRange(status_of(
      kRequestStringsMax + 1, [](uint64_t n) { return fmt::format("m v=\"{}\"\n", n); })));
  EXPECT_TRUE(absl::IsOutOfRange(
      status_of(500, [](uint64_t n) { return fmt::format("m v=\"{:60000}\"\n", n); })));
}

TEST_F(Write, AFloatIsNarrowedOnlyIfNoBitIsLost) {
  // Exact in four bytes: also the least and the greatest. Then their neighbours, which are not.
  for (const double value :
       {-0.0, 230.5, 0x1p-149, 0x1.fffffep127, 0x1p-150, 0x1.ffffffp127, 0.1}) {
    EXPECT_THAT(write(fmt::format("m v={} 1", value)),
                ElementsAre(fmt::format("|m|v 1 float {}", value)));
  }
  write("m v=0.1 1");
  const size_t wide_bytes = batch.size();
  write("m v=0.5 1");
  EXPECT_EQ(batch.size(), wide_bytes - 4);
}

TEST_F(Write, RandomDoublesRoundTrip) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 2000; ++round) {
    const auto value = std::bit_cast<double>(random());
    const auto time_ns = static_cast<int64_t>(random()) >> (random() % 64);
    if (!std::isfinite(value)) continue;
    EXPECT_THAT(write(fmt::format("m v={} {}", value, time_ns)),
                ElementsAre(fmt::format("|m|v {} float {}", time_ns, value)));
  }
}

TEST_F(Write, ADamagedBatchChangesNothingOrAppliesWhole) {
  write("m a=1,b=2i,c=\"x\",d=t 1\nn a=2 2");
  for (size_t bit = 0; bit < batch.size() * 8; ++bit) {
    std::string damaged = batch;
    damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ 1 << bit % 8);
    Catalog table;
    Rows rows;
    SeriesId registered = 0;
    const bool applied = apply_batch(damaged, table, registered, rows).ok();
    EXPECT_EQ(rows.size(), applied ? 5 : 0);
    EXPECT_EQ(registered, table.size());
    EXPECT_EQ(registered == 0, !applied);
    for (const SeriesId id : rows.series) EXPECT_LT(id, registered);
  }
}

}  // namespace
}  // namespace weir
