// Requests close to a parting, which the files alone cannot place before or after it.
#include "store/lineage/history.h"
#include "store/lineage/test_conflicts.h"
#include "store/read/test_changes.h"
#include "store/test_node.h"

namespace weir::test_store {
namespace {

Tick write(uint64_t value) { return {.writes = {{"valve", 1, ValueType::integer, value}}}; }
Tick deleting() { return {.erasure = Erasure{{"valve"}, 0, 9}}; }

class Seam : public testing::Test {
 protected:
  Seam() {
    old.add({.writes = {{"valve", 0}}, .closes_seal = true});
    make_copy();
  }

  void make_copy() {
    parted = old.last().position;
    copy = old;
    copy.random.seed(7);
  }

  static void idle(Chain& chain, int seconds) {
    for (; seconds > 0; --seconds) chain.add({});
  }

  // Without bounds, the ruling knows of no election of the copy's.
  LineageBreak ruling(std::optional<SeamBounds> bounds) const {
    return {.old_last = old.last().position,
            .lineage = old.lineage(),
            .shared_through = parted,
            .doubted_through = copy.last().position,
            .log_time = copy.last().log_time,
            .seam = bounds.value_or(SeamBounds{copy.last().position})};
  }

  // Both histories are read, from live spans and from files.
  void rule(std::optional<SeamBounds> bounds = {}) {
    for (Chain* chain : {&old, &copy}) chain->add({.closes_seal = true});
    for (Node* node : {&a, &b}) {
      node->offer(node == &a ? old.live : old.sealed);
      EXPECT_EQ(node->start_lineage(ruling(bounds)), ok());
      node->offer(node == &a ? copy.live : copy.sealed);
    }
    EXPECT_EQ(a.table(), b.table());
    EXPECT_EQ(conflicts(), conflicts_of(b.store->snapshot()));
  }

  std::optional<uint64_t> value() const {
    const Table table = a.table();
    const auto row = table.find({"valve", 1});
    return row == table.end() ? std::nullopt : std::optional(row->second.bits);
  }
  Conflicts conflicts() const { return conflicts_of(a.store->snapshot()); }

  World world;
  Chain old{1};
  Chain copy{1};
  Position parted;
  Node a{world, "a"};
  Node b{world, "b"};
};

class AdmittedRuns : public Seam {
 protected:
  // Of all that `run` has after that position, which the era `shared_era` shows.
  void admit(Chain& run, Position after, uint64_t shared_era = 0) {
    run.add({.closes_seal = true});
    ASSERT_EQ(a.start_lineage({.old_last = a.store->applied().position,
                               .lineage = run.lineage(),
                               .new_after = after,
                               .shared_through = after,
                               .shared_era = shared_era,
                               .doubted_through = after,
                               .old_hash = a.store->applied().hash,
                               .log_time = run.last().log_time,
                               .seam = SeamBounds{run.last().position, true},
                               .hides_earlier_rows = true,
                               .admitted = AdmittedRun{.shared_series = 1}}),
              ok());
    for (const auto& tick : run.live) {
      if (tick->header().after.position >= after) a.offer(tick);
    }
  }

  void admit_two_lots(const Tick& first, const Tick& second) {
    old.add({.writes = {{"valve", 20}}});
    a.offer(old.live);
    copy.add(first);
    admit(copy, parted);
    const Position lot = copy.last().position;
    copy.add(second);
    admit(copy, lot, 1);
  }
};

TEST_F(AdmittedRuns, ALaterLotOfOneHistoryCorrectsAnEarlierOne) {
  admit_two_lots(write(1), write(2));
  EXPECT_EQ(value(), 2);
  EXPECT_EQ(conflicts(), Conflicts{});
}

TEST_F(AdmittedRuns, TheirOwnDeletesEraseNoCorrection) {
  old.add({.writes = {{"valve", 20}}});
  a.offer(old.live);
  for (const Tick& tick : {write(1), write(2), deleting()}) copy.add(tick);
  admit(copy, parted);
  EXPECT_EQ(value(), std::nullopt);
  const SnapshotPtr snapshot = a.store->snapshot();
  Corrections corrections;
  ASSERT_TRUE(snapshot->corrections(everything(*snapshot))->next(corrections).value());
  ASSERT_EQ(corrections.after.size(), 1);
  EXPECT_EQ(corrections.after.bits[0], 2);
}

TEST_F(Seam, ListingItsDeletesMakesNoFurtherCopyOfAFile) {
  old.add({.writes = {{"valve", 20}}});
  for (uint64_t round = 0; round < 10; ++round) {
    copy.add(write(round));
    copy.add(deleting());
  }
  rule(SeamBounds{copy.last().position, true});
  const auto copies = [&] {
    return std::ranges::count_if(b.span_files(), [](const std::string& path) {
      return path.find("/resolved/") != std::string::npos;
    });
  };
  const auto before = copies();
  ASSERT_GT(before, 0);
  Table followed;
  EXPECT_EQ(apply_changes(*b.store->snapshot(), {}, followed).value().deletes, 11);
  EXPECT_EQ(followed, b.table());
  EXPECT_EQ(copies(), before);
}

TEST_F(AdmittedRuns, TheStartOfAnEraKeepsItsMarkWhenAFileReachesBackPastIt) {
  old.add(write(1));
  a.offer(old.live);
  const Position resumed = old.last().position;
  copy.add(write(2));
  admit(copy, parted);
  ASSERT_EQ(a.start_lineage({.old_last = copy.last().position,
                             .lineage = old.lineage(),
                             .new_after = resumed,
                             .shared_through = resumed,
                             .seam = SeamBounds{resumed},
                             .hides_earlier_rows = true,
                             .resumes = true}),
            ok());
  const Boundary marked = a.store->snapshot()->last();
  old.add({.writes = {{"valve", 20}}, .closes_seal = true});
  a.offer(old.sealed.back());
  ASSERT_GT(a.store->snapshot()->position(), marked.position);
  EXPECT_EQ(must(a.store->snapshot()->as_of(marked.position))->last().landmark(),
            marked.landmark());

  const Table rows = a.table();
  world.scheduler.run_for(5s);
  a.power_cycle();
  EXPECT_EQ(a.table(), rows) << "and that file outlasts a restart";
}

TEST_F(AdmittedRuns, AndWritesWhatThatHasDeleted) {
  admit_two_lots(deleting(), write(2));
  EXPECT_EQ(value(), 2);
}

TEST_F(AdmittedRuns, AndDeletesWhatThatHasWritten) {
  admit_two_lots(write(1), deleting());
  EXPECT_EQ(value(), std::nullopt);
  EXPECT_EQ(conflicts(), Conflicts{});
  Table followed;
  must(apply_changes(*a.store->snapshot(), {}, followed));
  EXPECT_EQ(followed, a.table());
}

TEST_F(AdmittedRuns, ButNotWhatTheChainHasWrittenSinceTheParting) {
  old.add({.writes = {{"valve", 2, ValueType::integer, 5}}});
  admit_two_lots(write(1), deleting());
  EXPECT_EQ(value(), std::nullopt);
  EXPECT_EQ(conflicts(), Conflicts{"valve at 2: 5 over a delete"});
}

TEST_F(AdmittedRuns, OneSettlesNoConflictOfAnother) {
  old.add(write(1));
  Chain late_copy = old;
  late_copy.random.seed(8);
  const Position late_parting = old.last().position;
  old.add({.writes = {{"valve", 20}}});
  a.offer(old.live);
  copy.add(write(3));
  admit(copy, parted);
  late_copy.add(write(2));
  admit(late_copy, late_parting);
  EXPECT_EQ(value(), 2);
  EXPECT_EQ(conflicts(), Conflicts{"valve at 1: 2 over 3"});
}

// The copy's 5 may have been under way at the parting, or may be a request of its own.
TEST_F(Seam, AnEqualValueJustAfterThePartingLosesAndIsListed) {
  old.add(write(5));
  old.add(write(6));
  idle(copy, 2);
  copy.add(write(5));
  rule();
  EXPECT_EQ(value(), 6);
  EXPECT_EQ(conflicts(), Conflicts{"valve at 1: 6 over 5"});
}

// The old history is a clone that held its election first, or a leader was paused. So the 7 was
// acknowledged, or it was dropped.
TEST_F(Seam, AWriteBetweenTwoElectionsLosesAndIsListedHoweverFarApartTheyAre) {
  old.add({.opens_epoch = true});
  old.add(write(6));
  copy.add(write(7));
  idle(copy, 8);
  const Position before_election = copy.last().position;
  copy.add({.opens_epoch = true});
  rule(SeamBounds{before_election});
  EXPECT_EQ(value(), 6);
  EXPECT_EQ(conflicts(), Conflicts{"valve at 1: 6 over 7"});
}

TEST_F(Seam, AWriteAfterTheCopysElectionWins) {
  old.add(write(6));
  copy.add({.opens_epoch = true});
  copy.add(write(7));
  rule(SeamBounds{parted});
  EXPECT_EQ(value(), 7);
  EXPECT_EQ(conflicts(), Conflicts{});
}

TEST_F(Seam, AnEarlierValueThatIsWrittenAfterThatElectionIsListedAsACorrection) {
  old.add(write(5));
  old.add(write(6));
  copy.add({.opens_epoch = true});
  copy.add(write(5));
  rule(SeamBounds{parted});
  EXPECT_EQ(value(), 5);
  const SnapshotPtr snapshot = a.store->snapshot();
  Corrections corrections;
  ASSERT_TRUE(must(snapshot->corrections(everything(*snapshot))->next(corrections)));
  EXPECT_EQ(corrections.before.bits, (std::vector<uint64_t>{5, 6}));
  EXPECT_EQ(corrections.after.bits, (std::vector<uint64_t>{6, 5}));
}

TEST_F(Seam, ARequestThatBothCarriedOutIsNoConflict) {
  for (Chain* chain : {&old, &copy}) chain->add(write(5));
  rule();
  EXPECT_EQ(value(), 5);
  EXPECT_EQ(conflicts(), Conflicts{});
}

// The ruling knew only a boundary from long before the parting, as of a plant that went unheard.
TEST_F(Seam, BeginsAtThePartingItselfAndEndsTenSecondsLater) {
  const Position known = parted;
  old.add(write(4));
  idle(old, 30);
  make_copy();
  parted = known;
  old.add({.writes = {{"valve", 1, ValueType::integer, 6},
                      {"valve", 2, ValueType::integer, 6},
                      {"valve", 3, ValueType::integer, 6}}});
  idle(copy, 10);
  copy.add({.writes = {{"valve", 2, ValueType::integer, 7}}});
  copy.add({.writes = {{"valve", 3, ValueType::integer, 7}}});
  rule();
  EXPECT_EQ(a.table().at({"valve", 3}).bits, 7);
  EXPECT_EQ(conflicts(), Conflicts{"valve at 2: 6 over 7"});
  EXPECT_EQ(a.store->history().doubted(1).last, copy.last().position - 6);
}

TEST_F(Seam, KeepsNoFileFromBeingMergedIfTheOldHistoryEndedAtTheParting) {
  a.offer(old.live);
  copy.add_seals(20);
  ASSERT_EQ(a.start_lineage(ruling({})), ok());
  a.offer(copy.sealed);
  world.scheduler.run_for(10min);
  EXPECT_LT(a.span_files().size(), 12);
}

TEST_F(Seam, OfPlantsThatRanSideBySideLastsUntilTheRuling) {
  old.add(write(6));
  idle(copy, 60);
  copy.add(write(7));
  rule(SeamBounds{copy.last().position, true});
  EXPECT_EQ(conflicts(), Conflicts{"valve at 1: 6 over 7"});
}

TEST_F(Seam, ADeleteInItHidesTheSharedRowsAndIsListedForTheLaterOnes) {
  old.add(write(6));
  copy.add(deleting());
  rule();
  EXPECT_EQ(a.table().size(), 1);
  EXPECT_EQ(conflicts(), Conflicts{"valve at 1: 6 over a delete"});
}

TEST_F(Seam, AWriteThatIsDeletedInItIsAChangeAllTheSame) {
  old.add({.writes = {{"valve", 20}}});
  copy.add(write(7));
  copy.add({.writes = {{"valve", 2}}, .erasure = Erasure{{"valve"}, 1, 9}});
  rule();
  Table table;
  const Applied applied = must(apply_changes(*b.store->snapshot(), {}, table));
  EXPECT_EQ(std::pair(applied.writes, applied.deletes), std::pair(size_t{4}, size_t{2}));
  EXPECT_EQ(table, b.table());
}

TEST_F(Seam, AWriteInItLosesToALaterDelete) {
  old.add(deleting());
  copy.add(write(7));
  rule();
  EXPECT_EQ(value(), std::nullopt);
  EXPECT_EQ(conflicts(), Conflicts{"valve at 1: a delete over 7"});
}

TEST_F(Seam, ALaterWriteSettlesAConflictButNotAsOfBefore) {
  old.add(write(6));
  copy.add(write(7));
  rule();
  const Position before = a.store->position();
  a.offer(copy.add(write(6)));
  EXPECT_EQ(conflicts(), Conflicts{});
  EXPECT_EQ(conflicts_of(must(a.store->snapshot()->as_of(before))).size(), 1);
}

// The 7 may be the old history's, from before its 6, or the copy's own.
TEST_F(Seam, AWriteInARangeThatWasGivenUpLosesAndIsListed) {
  idle(old, 30);
  old.add({.closes_seal = true});
  const Position resumed = old.last().position;
  old.add({.writes = write(6).writes, .closes_seal = true});
  idle(copy, 20);
  copy.add({.writes = {{"valve", 1, ValueType::integer, 7}, {"untouched", 1}}});
  a.offer(old.sealed.front());
  ASSERT_EQ(a.start_lineage({.old_last = parted, .lineage = old.lineage(), .new_after = resumed}),
            ok());
  a.offer(old.sealed.back());
  ASSERT_EQ(a.start_lineage(ruling({})), ok());
  a.offer(copy.live);
  EXPECT_TRUE(a.table().contains({"untouched", 1}));
  EXPECT_EQ(conflicts(), Conflicts{"valve at 1: 6 over 7"});
}

TEST_F(Seam, OfAHistoryThatReturnsLosesToTheOneThatStoodIn) {
  a.offer(old.live);
  Chain stand_in(3);
  ASSERT_EQ(a.start_lineage({.old_last = parted, .lineage = stand_in.lineage()}), ok());
  stand_in.add(write(6));
  a.offer(stand_in.add({.writes = {{"valve", 2, ValueType::integer, 6}}}));
  a.offer(stand_in.live);
  copy.add(deleting());
  idle(copy, 30);
  copy.add(write(7));
  LineageBreak facts = ruling(SeamBounds{copy.last().position, true});
  facts.old_last = stand_in.last().position;
  ASSERT_EQ(a.start_lineage(facts), ok());
  a.offer(copy.live);
  EXPECT_FALSE(a.table().contains({"valve", 0}));
  EXPECT_EQ(conflicts(), (Conflicts{"valve at 1: 6 over 7", "valve at 2: 6 over a delete"}));
}

TEST_F(Seam, BringsBackNoValueWhoseCorrectionHasExpired) {
  for (Node* node : {&a, &b}) {
    node->options.retention_rules = {{"valve*", 30s}};
    node->start();
  }
  idle(old, 20);
  old.add({.writes = write(6).writes, .closes_seal = true});
  old.add_seals(30);
  a.offer(old.live);
  b.offer(old.sealed);
  world.scheduler.run_for(10s);
  idle(copy, 15);
  copy.add(write(5));
  rule(SeamBounds{copy.last().position, true});
  EXPECT_EQ(value(), std::nullopt);
  EXPECT_EQ(conflicts(), Conflicts{});
}

TEST_F(Seam, ASeriesThatItBeganLosesToTheOldHistorysDelete) {
  copy.add({.writes = {{"valve,bay=2", 1, ValueType::integer, 5}}});
  old.add({.erasure = Erasure{{"valve"}, 1, 9, "", SeriesPattern{.key = "valve"}}});
  rule(SeamBounds{copy.last().position, true});
  EXPECT_FALSE(a.table().contains({"valve,bay=2", 1}));
  EXPECT_EQ(conflicts(), Conflicts{"valve,bay=2 at 1: a delete over 5"});
}

// A rule erased the old history's first rows long before the ruling.
TEST_F(Seam, KeepsItsOwnYoungRowsAndBringsBackNoExpiredOne) {
  for (Node* node : {&a, &b}) {
    node->options.retention_rules = {{"valve*", 30s}};
    node->start();
  }
  old.add(write(5));
  old.add({.writes = write(6).writes, .closes_seal = true});
  old.add_seals(30);
  a.offer(old.live);
  b.offer(old.sealed);
  world.scheduler.run_for(10s);
  copy.add(write(5));
  idle(copy, 60);
  copy.add({.writes = {{"valve", 2}}});
  rule(SeamBounds{copy.last().position, true});
  EXPECT_EQ(value(), std::nullopt);
  EXPECT_TRUE(a.table().contains({"valve", 2}));
  EXPECT_EQ(conflicts(), Conflicts{});
}

}  // namespace
}  // namespace weir::test_store
