#include "store/common/applied_notes.h"

#include <gmock/gmock.h>

#include <set>

namespace weir::storage {
namespace {

SpanNotes deletion_at(uint64_t position, std::vector<SeriesId> series) {
  return {.deletions = {{Position{position}, std::move(series), 0, 9}},
          .audit = {{Position{position}, 0, "admin", "delete"}}};
}

TEST(AppliedNotes, ANewNoteSeldomMovesTheEarlierOnesAndChangesNoEarlierView) {
  NoteCollector collector;
  SpanNotes all;
  std::vector<std::shared_ptr<const AppliedNotes>> views;
  std::set<const AppliedDeletion*> places;
  for (SeriesId position = 1; position <= 1000; ++position) {
    const SpanNotes notes = deletion_at(position, {position % 3, 7});
    collector.add(notes, Position{position - 1});
    all.deletions.push_back(notes.deletions[0]);
    all.audit.push_back(notes.audit[0]);
    places.insert(views.emplace_back(collector.notes())->deletions.begin());
  }
  EXPECT_LE(places.size(), 10);
  EXPECT_EQ(collector.notes()->through(Position{1000}), all);
  for (size_t count = 1; count <= views.size(); ++count) {
    ASSERT_EQ(views[count - 1]->through(Position{1000}), views.back()->through(Position{count}));
  }
}

TEST(AppliedNotes, DeletionsOfTheSameSeriesShareTheirListAndKnownOnesAreLeftOut) {
  NoteCollector collector;
  for (const uint64_t position : {1, 2, 2, 3}) {
    const Position applied{collector.notes()->deletions.size()};
    collector.add(deletion_at(position, {1, position == 2 ? 2U : 3U}), applied);
  }
  const std::span<const AppliedDeletion> deletions = collector.notes()->deletions;
  ASSERT_EQ(deletions.size(), 3);
  EXPECT_EQ(deletions[0].series.data(), deletions[2].series.data());
  EXPECT_THAT(deletions[1].series, testing::ElementsAre(1, 2));
}

}  // namespace
}  // namespace weir::storage
