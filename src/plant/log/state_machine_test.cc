#include "plant/log/state_machine.h"

#include <gtest/gtest.h>

#include "plant/api/write_request.h"

namespace weir {
namespace {

class Machine : public testing::Test {
 protected:
  Result<std::optional<ClosedTick>> apply(const SharedBytes& payload) {
    const PlantEntry decoded = decode_entry(*payload).value();
    return machine.apply({.position = ++position, .hash = position.value, .payload = payload},
                         &decoded);
  }
  SharedBytes lines(std::string_view body) {
    return encode_entry(parse_write(body, {}, catalog, spellings)->batch);
  }
  std::optional<ClosedTick> open_epoch(uint64_t id) {
    return *machine.apply({.position = ++position, .epoch = id, .payload = share("")}, nullptr);
  }

  Catalog catalog;
  Spellings spellings;
  StateMachine machine{{.source = "s01"}, catalog};
  Position position;
};

TEST_F(Machine, TheFirstEpochNamesTheLineage) {
  EXPECT_EQ(open_epoch(77)->contents.header.lineage, 77);
  const ClosedTick second = *open_epoch(88);
  EXPECT_EQ(second.contents.header.lineage, 77);
  EXPECT_EQ(second.contents.notes.epochs, (std::vector<Epoch>{{{2}, 88, {{1}, 0}}}));
}

TEST_F(Machine, TwoNodesThatNameOneNewSeriesGetOneId) {
  const SharedBytes first = lines("b v=1 1\na v=2 1");
  const SharedBytes second = lines("a v=3 2\nc v=4 2");
  EXPECT_FALSE(*apply(first));
  EXPECT_FALSE(*apply(second));
  const ClosedTick tick = **apply(encode_entry(Tick{}));
  EXPECT_EQ(tick.rows.series, (std::vector<SeriesId>{0, 1, 1, 2}));
  EXPECT_EQ(tick.contents.names.size(), 3);
}

TEST_F(Machine, ACatalogThatIsAheadStillRegistersEachSeriesInItsOwnTick) {
  const SharedBytes named = lines("a v=1 1");
  catalog.add({"", "a", "v"});
  catalog.add({"", "b", "v"});
  EXPECT_FALSE(*apply(named));
  EXPECT_EQ((*apply(encode_entry(Tick{})))->contents.header.series_after, 1);
}

TEST_F(Machine, ReadsAndNotesMakeNoEmptySpans) {
  EXPECT_FALSE(*apply(encode_entry(Note{"link", "x"})));
  EXPECT_FALSE(*apply(encode_entry(Tick{})));
}

TEST_F(Machine, ARepeatedSealClosesOnce) {
  EXPECT_TRUE((*apply(encode_entry(Tick{.seal = 1})))->contents.header.closes_seal());
  EXPECT_FALSE(*apply(encode_entry(Tick{.seal = 1})));
  EXPECT_EQ(machine.open_seal(), 2);
}

TEST_F(Machine, ALargeTickClosesWithoutTheLeader) {
  std::string body;
  for (int line = 0; line < 50'000; ++line) body += fmt::format("m v=0.5 {}\n", line);
  const SharedBytes entry = lines(body);
  size_t bytes = entry->size();
  while (!*apply(entry)) bytes += entry->size();
  EXPECT_GE(bytes, StateMachine::kTickBytesMax);
  EXPECT_LT(bytes, StateMachine::kTickBytesMax + entry->size());
}

TEST_F(Machine, ManyStringsCloseASealWithoutTheLeader) {
  const SharedBytes entry = lines(fmt::format("m v=\"{:60000}\" 1", ""));
  uint64_t bytes = 0;
  for (; machine.open_seal() == 1; bytes += 60'000) ASSERT_TRUE(apply(entry).ok());
  EXPECT_GE(bytes, StateMachine::kSealTextBytesMax);
  EXPECT_LT(bytes, StateMachine::kSealTextBytesMax + 2 * StateMachine::kTickBytesMax);
}

TEST_F(Machine, ACatalogThatIsAheadMakesNoRoomForABatchPastTheLimit) {
  const auto limited = [&](std::string_view body) {
    return encode_entry(parse_write(body, {.series_max = 2}, catalog, spellings)->batch);
  };
  const std::array entries = {limited("a v=1 1"), limited("b v=1 1\nc v=1 1"), limited("b v=2 2")};
  for (const char* key : {"a", "b"}) catalog.add({"", key, "v"});
  EXPECT_TRUE(apply(entries[0]).ok());
  EXPECT_TRUE(absl::IsUnavailable(apply(entries[1]).status()));
  EXPECT_TRUE(apply(entries[2]).ok());
  EXPECT_EQ((*apply(encode_entry(Tick{})))->rows.series, (std::vector<SeriesId>{0, 1}));
}

TEST_F(Machine, ADeletionClosesItsTickAndAMalformedOneChangesNothing) {
  EXPECT_FALSE(*apply(lines("a v=1 1")));
  EXPECT_FALSE(apply(encode_entry(Act{.deletion = Deletion{.series = {1}}})).ok());
  const ClosedTick tick = **apply(encode_entry(Act{"ann", "delete", "", Deletion{.series = {0}}}));
  EXPECT_EQ(tick.contents.notes.deletions, (std::vector<Deletion>{{{3}, {0}}}));
  EXPECT_EQ(tick.contents.notes.audit.size(), 1);
  EXPECT_EQ(tick.rows.size(), 1);
}

TEST_F(Machine, ADeletionCoversTheSeriesThatCameAfterItWasPlanned) {
  EXPECT_FALSE(*apply(lines("m,bay=7,id=a v=1 1")));
  const Act act{.deletion = Deletion{.series = {0}},
                .later_series = LaterSeries{{.key = "m,bay=7"}, 1}};
  EXPECT_FALSE(*apply(lines("m,bay=7,id=a v=2 2\nm,bay=8 v=2 2\nm,bay=7,id=b v=2 2")));
  const ClosedTick tick = **apply(encode_entry(act));
  EXPECT_EQ(tick.contents.notes.deletions.at(0).series, (std::vector<SeriesId>{0, 2}));
}

TEST_F(Machine, ADeletionCarriesItsPatternEvenIfNoSeriesMatches) {
  EXPECT_FALSE(*apply(lines("other v=1 1")));
  EXPECT_FALSE(apply(encode_entry(Act{.deletion = Deletion{}})).ok());
  const SeriesPattern pattern{"db", "m,bay=7", "v"};
  const Act act{.deletion = Deletion{}, .later_series = LaterSeries{pattern, 0}};
  const SpanNotes notes = (*apply(encode_entry(act)))->contents.notes;
  EXPECT_TRUE(notes.deletions.at(0).series.empty());
  EXPECT_EQ(notes.audit.at(1).position, notes.deletions.at(0).position);
  // As the format's page has it, since spans keep these bytes.
  EXPECT_EQ(notes.audit.at(1).action, "delete-pattern");
  EXPECT_EQ(notes.audit.at(1).detail, "AmRiB20sYmF5PTcBdgEA");
}

}  // namespace
}  // namespace weir
