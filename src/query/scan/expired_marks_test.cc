#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "query/scan/changes_scan.h"
#include "query/scan/test_expiry.h"

namespace weir::test_query {
namespace {

uint64_t history_at(const Boundary& mark) { return checksum(wire::encode(mark.landmark())) / 2; }

// A plant is copied, goes on for a tick, and is restored from the copy a minute later.
class ExpiredMarks : public testing::Test {
 protected:
  ExpiredMarks() {
    first.add({.writes = {whole("a", 1, 1)}});
    restored = first;
    restored.clock_error_ns = Duration(1min).count();
    first_mark = first.add({.writes = {whole("meter", 1, 2)}})->header().last;
    restored_mark =
        restored.add({.writes = {whole("b", 1, 3)}, .opens_epoch = true})->header().last;
  }

  // Reads no series at the mark, and no changes since, at a site where its position has expired.
  static std::vector<Status> read_nothing(Chain followed, const Boundary& mark) {
    followed.add_seals(20);
    ExpiringReplica replica(followed);
    const auto read = [&](ScanRequest request) {
      return replica.read(std::move(request)).status();
    };
    return {read({.as_of = mark.position,
                  .registered = 2,
                  .history = history_at(mark),
                  .complete_ns = mark.wall_ns}),
            read({.kind = ChangesScan{mark.position, history_at(mark), mark.wall_ns}})};
  }

  Chain first{1};
  Chain restored{1};
  Boundary first_mark;
  Boundary restored_mark;
};

TEST_F(ExpiredMarks, PassInTheirOwnHistory) {
  EXPECT_THAT(read_nothing(first, first_mark), testing::Each(ok()));
  EXPECT_THAT(read_nothing(restored, restored_mark), testing::Each(ok()));
}

TEST_F(ExpiredMarks, AreRefusedInTheOther) {
  const auto is_refused =
      testing::ResultOf([](const Status& status) { return std::string(message_of(status)); },
                        testing::HasSubstr("may be of another history"));
  EXPECT_THAT(read_nothing(restored, first_mark), testing::Each(is_refused));
  EXPECT_THAT(read_nothing(first, restored_mark), testing::Each(is_refused));
}

TEST_F(ExpiredMarks, ASoundOnePassesAfterALongPowerCut) {
  first.clock_error_ns = Duration(1min).count();
  first.add({.writes = {whole("a", 2, 1)}, .opens_epoch = true});
  EXPECT_THAT(read_nothing(first, first_mark), testing::Each(ok()));
}

TEST_F(ExpiredMarks, ButThatOfTheOtherHistoryDoesNot) {
  for (const auto& [followed, mark] : {std::pair(&restored, first_mark), {&first, restored_mark}}) {
    followed->add({.writes = {whole("a", 2, 1)}});
    followed->clock_error_ns = Duration(10min).count();
    followed->add({.writes = {whole("a", 3, 1)}, .opens_epoch = true});
    EXPECT_THAT(read_nothing(*followed, mark), testing::Each(testing::Ne(ok())));
  }
}

TEST_F(ExpiredMarks, OneWithMoreSeriesThanThisHistoryHadThenIsRefused) {
  first.add_seals(20);
  first.add({.writes = {whole("new", 1, 1)}});
  ExpiringReplica replica(first);
  for (const SeriesId registered : {2, 4}) {
    const Result<Page> page = replica.read({.as_of = first_mark.position,
                                            .registered = registered,
                                            .history = history_at(first_mark),
                                            .complete_ns = first_mark.wall_ns});
    EXPECT_EQ(page.ok(), registered == 2);
  }
}

TEST_F(ExpiredMarks, KnownBugOneWithANewLeadersPositionAndAnOlderTimeIsRefused) {
  restored_mark.wall_ns = first_mark.wall_ns;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(read_nothing(restored, restored_mark).front(), ok()),
                          "another history");
}

TEST_F(ExpiredMarks, KnownBugThatOfACopyWhichRanSideBySidePasses) {
  const Boundary of_copy{
      .position = first_mark.position, .hash = first_mark.hash + 1, .wall_ns = first_mark.wall_ns};
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(read_nothing(first, of_copy).front(), ok()), "of_copy");
}

}  // namespace
}  // namespace weir::test_query
