#include "board/storage.h"

#include <gtest/gtest.h>

#include "base/hash.h"
#include "board/codec.h"
#include "board/edit.h"
#include "fake/disk.h"

namespace weir::board {
namespace {

std::string whole(const Board& board) { return encode(delta_between(*blank_board(), board)); }

class StorageTest : public testing::Test {
 protected:
  // Changes some of everything, as a clerk would.
  BoardPtr next_board(const Board& last) {
    Board draft = last;
    Edit edit;
    if (chance_.chance(0.3))
      edit = {share(std::string(chance_.below(9000), 'd')), chance_.chance(0.2)};
    if (chance_.chance(0.1))
      edit.members = Members{{"a", {}}, {std::to_string(chance_.below(9)), {"zone"}}};
    edit.chains = {{fmt::format("s{}", chance_.below(100)), {{"a", "b"}}, chance_.below(9)}};
    WEIR_CHECK(apply(edit, draft).ok());
    for (int count = 0; count < 5; ++count) {
      const size_t place = chance_.below(draft.chains.size());
      Chain chain = draft.chains[place];
      chain.point = {chain.point.position + 1, chance_.random(), 7, 9};
      draft.chains.set(place, chain);
    }
    return seal(draft, {1, 1}, last.id.number + 1, last);
  }

  fake::Scheduler chance_{1};
  fake::Disk disk_{chance_};
  BoardPtr first_ = board_of({{{"a", {}}}, {"a"}, 1, share("first")});
};

TEST_F(StorageTest, OpensOnADiskThatWasFullFromTheFirst) {
  disk_.faults.capacity_bytes = 0;
  Storage storage(disk_, "/board");
  EXPECT_EQ(storage.open(true).value(), Kept{});
  const Kept kept{{1, 1}, next_board(*first_), false};
  EXPECT_TRUE(absl::IsResourceExhausted(storage.save(kept)));
  disk_.faults = {};
  ASSERT_EQ(storage.save(kept), ok());
  EXPECT_EQ(Storage(disk_, "/board").open(true).value(), kept);
}

TEST_F(StorageTest, ADeltaLeadsFromAnyBoardToAnyOther) {
  std::vector<BoardPtr> boards{blank_board(), first_};
  while (boards.size() < 300) {
    const size_t back = chance_.below(std::min<size_t>(boards.size() - 1, 3));
    boards.push_back(next_board(*boards[boards.size() - 1 - back]));
  }
  for (int pair = 0; pair < 500; ++pair) {
    const Board& from = *boards[chance_.below(boards.size())];
    const Board& to = *boards[1 + chance_.below(boards.size() - 1)];
    const Delta delta = decode_record(encode(Record{{}, delta_between(from, to)})).value().board;
    EXPECT_EQ(whole(*apply(delta, delta.from == from.id ? from : *blank_board()).value()),
              whole(to));
  }
}

TEST_F(StorageTest, ADeltaThatDoesNotFitIsRefused) {
  const BoardPtr board = next_board(*first_);
  const auto is_refused = [&](Delta delta) {
    delta.from = delta.to = board->id;
    return absl::IsDataLoss(apply(delta, *board).status());
  };
  EXPECT_FALSE(is_refused({}));
  EXPECT_TRUE(is_refused({.roster = Roster{}}));
  EXPECT_TRUE(is_refused({.directory = Delta::NewDirectory{9, 9}}));
  EXPECT_TRUE(is_refused({.chains = {{0, {.name = "other"}}}}));
  EXPECT_TRUE(is_refused({.chains = {{1, board->chains[0]}}}));
  EXPECT_TRUE(is_refused({.points = {{1, {}}}}));
}

TEST_F(StorageTest, APowerCutAtAnyMomentLeavesTheLastStateOrTheOneBefore) {
  Kept kept{{}, first_};
  Kept saved;
  for (int life = 0; life < 150; ++life) {
    Storage storage(disk_, "/board");
    const Kept found = storage.open(false).value();
    ASSERT_TRUE(found == saved || found == kept) << life;
    ASSERT_EQ(whole(*found.board), whole(*(found == kept ? kept : saved).board));
    saved = found;
    disk_.faults.changes_until_frozen = chance_.below(60);
    while (true) {
      kept = {{kept.promise.count + 1, 1},
              chance_.chance(0.9) ? next_board(*kept.board) : kept.board};
      if (!storage.save(kept).ok()) break;
      saved = kept;
    }
    disk_.lose_power();
    disk_.faults = {};
  }
  EXPECT_GT(kept.board->id.number, 1000);
  EXPECT_LT(disk_.used_bytes(), 2 << 20);
}

TEST_F(StorageTest, ItGoesOnAfterAFailedSync) {
  Storage storage(disk_, "/board");
  ASSERT_TRUE(storage.open(false).ok());
  Kept kept{{}, first_};
  disk_.faults.sync_failure = 0.2;
  for (int count = 0; count < 300; ++count) {
    kept.board = next_board(*kept.board);
    while (!storage.save(kept).ok()) continue;
  }
  disk_.faults = {};
  disk_.lose_power();
  EXPECT_EQ(whole(*Storage(disk_, "/board").open(false).value().board), whole(*kept.board));
}

TEST_F(StorageTest, PointsGoOnForGoodOnAFullDiskAndLeaveRoomForACommand) {
  Storage storage(disk_, "/board");
  Kept kept{{}, next_board(*first_)};
  ASSERT_EQ(storage.save(kept), ok());
  disk_.faults.capacity_bytes = 1;
  for (int count = 0; count < 20'000; ++count) {
    Board draft = *kept.board;
    Chain chain = draft.chains[0];
    chain.point = {chain.point.position + 1, chance_.random()};
    draft.chains.set(0, chain);
    if (count == 19'999) ASSERT_EQ(apply({share(std::string(30'000, 'c'))}, draft), ok());
    kept.board = seal(draft, {1, 1}, kept.board->id.number + 1, *kept.board);
    ASSERT_EQ(storage.save(kept), ok()) << count;
  }
  disk_.lose_power();
  EXPECT_EQ(whole(*Storage(disk_, "/board").open(false).value().board), whole(*kept.board));
}

// A process that is killed leaves its unsynced writes to be read, and perhaps lost later.
TEST_F(StorageTest, WhatAStartHasFoundOutlastsAPowerCut) {
  Kept kept{{}, first_};
  for (int life = 0; life < 300; ++life) {
    Storage storage(disk_, "/board");
    ASSERT_TRUE(storage.open(false).ok());
    disk_.faults.sync_failure = 0.4;
    do {
      kept.board = next_board(*kept.board);
    } while (storage.save(kept).ok());
    disk_.faults = {};
    const Kept found = Storage(disk_, "/board").open(false).value();
    disk_.lose_power();
    ASSERT_EQ(Storage(disk_, "/board").open(false).value(), found) << life;
  }
}

TEST_F(StorageTest, AFlippedBitInAnySyncedRecordIsNoticed) {
  Storage storage(disk_, "/board");
  Kept kept{{}, first_};
  for (int count = 0; count < 200; ++count) {
    kept.board = next_board(*kept.board);
    ASSERT_EQ(storage.save(kept), ok());
  }
  size_t noticed = 0;
  for (int flip = 0; flip < 300; ++flip) {
    const std::string path = fmt::format("/board/{}", flip % 2);
    const uint64_t bit = chance_.below(8 * (flip < 20 ? 40 : disk_.image().at(path).size()));
    disk_.flip_bit(path, bit);
    const Result<Kept> found = Storage(disk_, "/board").open(false);
    EXPECT_TRUE(absl::IsDataLoss(found.status()) || found.value() == kept) << path << " " << bit;
    noticed += found.ok() ? 0 : 1;
    disk_.flip_bit(path, bit);
  }
  EXPECT_GT(noticed, 10);
}

TEST_F(StorageTest, DamageIsAnOldDiskOnlyWhereThereArePeers) {
  Storage storage(disk_, "/board");
  ASSERT_TRUE(storage.open(false).ok());
  ASSERT_TRUE(storage.save({{}, first_}).ok());
  ASSERT_TRUE(storage.save({{}, next_board(*first_)}).ok());
  disk_.flip_bit("/board/0", 8 * 60);
  EXPECT_TRUE(absl::IsDataLoss(Storage(disk_, "/board").open(false).status()));
  EXPECT_EQ(Storage(disk_, "/board").open(true).value(), Kept{});
}

// The example of docs/internals/formats/board.md.
TEST(Format, ARecordThatMovesOnePoint) {
  const Record record{
      {2, 7},
      {.from = {{2, 7}, 4, 9}, .to = {{2, 7}, 5, 11}, .points = {{3, {Position{300}, 6, 40, 1}}}}};
  EXPECT_EQ(to_hex(encode(record)),
            "0a0408021007"
            "12270a0a0a040802100710041809120a0a04080210071005180b320d0803120908ac02100618282002");
}

}  // namespace
}  // namespace weir::board
