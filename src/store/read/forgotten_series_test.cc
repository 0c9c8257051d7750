// A delete by a plant that has forgotten some of the series that it is about.
#include "store/test_node.h"

namespace weir::test_store {
namespace {

using Names = std::set<std::string>;

class ForgottenSeriesTest : public testing::Test {
 protected:
  ForgottenSeriesTest() {
    old.add({.writes = {{"m,bay=1", 1}}, .closes_seal = true});
    restored = old;
    restored.random.seed(2);
    parted = old.last().position;
  }

  // Of times 0 to 9. `known` are the plant's own matches.
  static Tick deleting(SeriesPattern pattern, std::vector<std::string> known = {}) {
    return {.erasure = Erasure{std::move(known), 0, 9, "", std::move(pattern)},
            .closes_seal = true};
  }

  void write_tuesday_and_restore(Position doubted_through = {}) {
    old.add({.writes = {{"m,bay=1 q", 2}, {"m,bay=2", 1}, {"m,bay=2", 10}, {"n,bay=2", 1}},
             .closes_seal = true});
    a.offer(old.live);
    ASSERT_EQ(a.start_lineage({.old_last = old.last().position,
                               .lineage = old.lineage(),
                               .shared_through = parted,
                               .doubted_through = doubted_through}),
              ok());
  }

  // The office gives up a gap that has a delete, and the plant is then restored to its end.
  void resend_a_delete_from_a_gap_before_writing(const std::string& key) {
    a.offer(old.live);
    old.add(deleting({.key = "m"}, {"m,bay=1"}));
    restored = old;
    const Position resumed = old.last().position;
    old.add({.writes = {{key, 1}}, .closes_seal = true});
    ASSERT_EQ(a.start_lineage({.old_last = parted, .lineage = old.lineage(), .new_after = resumed}),
              ok());
    a.offer(old.sealed.back());
    ASSERT_EQ(a.start_lineage({.old_last = old.last().position,
                               .lineage = old.lineage(),
                               .shared_through = parted,
                               .doubted_through = resumed,
                               .log_time = restored.last().log_time,
                               .seam = seam}),
              ok());
    a.offer(restored.live);
  }

  // The old history has a series of its own. The plant is restored, and has come this far at the
  // ruling.
  void rule_when_restored_has(const std::vector<Tick>& ticks) {
    old.add({.writes = {{"m,bay=2", 1}}, .closes_seal = true});
    a.offer(old.live);
    for (const Tick& tick : ticks) restored.add(tick);
    ASSERT_EQ(a.start_lineage({.old_last = old.last().position,
                               .lineage = old.lineage(),
                               .shared_through = parted,
                               .doubted_through = parted,
                               .log_time = ruled_at.value_or(restored.last().log_time),
                               .seam = seam}),
              ok());
    a.offer(restored.live);
  }

  static Names samples_in(const Table& table) {
    Names samples;
    for (const auto& [sample, write] : table) {
      samples.insert(fmt::format("{} at {}", sample.first, sample.second));
    }
    return samples;
  }

  static Names listed_by_the_last_deletion(const Snapshot& snapshot) {
    Names names;
    const std::vector<Deletion> deletions = snapshot.deletions(everything(snapshot).series);
    for (const SeriesId id : deletions.at(deletions.size() - 1).series) {
      const SeriesView name = snapshot.catalog().name(id);
      EXPECT_TRUE(names.insert(fmt::format("{} {}", name.key, name.field)).second);
    }
    return names;
  }

  World world;
  Chain old{1};
  Chain restored{1};
  Position parted;
  std::optional<SeamBounds> seam;  // none, as in a break of release 0.3.0
  std::optional<Duration> ruled_at;
  Node a{world, "a"};
};

TEST_F(ForgottenSeriesTest, AreHiddenFromEveryReaderButNotAsOfAnEarlierPosition) {
  write_tuesday_and_restore();
  a.offer(restored.live);
  const SnapshotPtr before = a.store->snapshot();
  ASSERT_EQ(must(before->newest(everything(*before))).size(), 4);
  a.offer(restored.add(deleting({.key = "m"}, {"m,bay=1"})));

  const auto check = [&](const Node& node) {
    const SnapshotPtr now = node.store->snapshot();
    EXPECT_EQ(samples_in(node.table()), (Names{"m,bay=2 at 10", "n,bay=2 at 1"}));
    EXPECT_EQ(must(now->newest(everything(*now))).size(), 2);
    EXPECT_EQ(listed_by_the_last_deletion(*now), (Names{"m,bay=1 q", "m,bay=1 v", "m,bay=2 v"}));
    EXPECT_EQ(now->audit().size(), 1);
    EXPECT_EQ(table_of(must(now->as_of(before->position()))).size(), 5);
  };
  check(a);
  for (int seal = 0; seal < 40; ++seal) a.offer(restored.add({.closes_seal = true}));
  a.offer(restored.sealed);
  world.scheduler.run_for(10min);
  a.power_cycle();
  check(a);
  Node b(world, "b");
  ASSERT_EQ(b.pull("a"), ok());
  check(b);
}

TEST_F(ForgottenSeriesTest, IncludeThoseOfARunThatIsAdmittedAfterTheFirstEra) {
  old.add({.writes = {{"m,bay=2", 1}, {"m,bay=2", 10}}, .closes_seal = true});
  restored.add(deleting({.key = "m"}, {"m,bay=1"}));
  a.offer(restored.live);
  ASSERT_EQ(a.start_lineage({.old_last = restored.last().position,
                             .lineage = old.lineage(),
                             .new_after = parted,
                             .shared_through = parted,
                             .doubted_through = parted,
                             .log_time = old.last().log_time,
                             .seam = SeamBounds{old.last().position, true},
                             .admitted = AdmittedRun{.shared_series = 1}}),
            ok());
  a.offer(old.sealed.back());
  EXPECT_EQ(samples_in(a.table()), (Names{"m,bay=2 at 10"}));
}

TEST_F(ForgottenSeriesTest, MustHaveTheDbTheTagsAndTheField) {
  write_tuesday_and_restore();
  restored.add(deleting({.db = "other", .key = "m"}));
  restored.add(deleting({.key = "m,bay=3"}));
  restored.add(deleting({.key = "m", .field = "q"}));
  restored.add(deleting({.key = "n,bay=2"}));
  a.offer(restored.live);
  EXPECT_EQ(samples_in(a.table()), (Names{"m,bay=1 at 1", "m,bay=2 at 1", "m,bay=2 at 10"}));
}

TEST_F(ForgottenSeriesTest, KeepWhatIsWrittenAfterTheDeleteEvenIfItLooksLikeARepeat) {
  write_tuesday_and_restore(parted + 6);
  restored.add(deleting({.key = "m,bay=2"}));
  restored.add({.writes = {{"m,bay=2", 1}}});
  a.offer(restored.live);
  EXPECT_TRUE(a.table().contains({"m,bay=2", 1}));
  EXPECT_EQ(listed_by_the_last_deletion(*a.store->snapshot()), Names{"m,bay=2 v"});

  a.offer(restored.add({.writes = {{"m,bay=2,new=1", 1}}}));
  a.offer(restored.add(deleting({.key = "m,bay=2"}, {"m,bay=2", "m,bay=2,new=1"})));
  EXPECT_FALSE(a.table().contains({"m,bay=2", 1}));
  const SnapshotPtr now = a.store->snapshot();
  EXPECT_EQ(listed_by_the_last_deletion(*now), (Names{"m,bay=2 v", "m,bay=2,new=1 v"}));
  EXPECT_EQ(now->deletions(everything(*now).series).at(0).series.size(), 1);
}

TEST_F(ForgottenSeriesTest, AreNotHiddenByADeleteThatBothHistoriesMadeBeforeTheyBegan) {
  old.add(deleting({.key = "m"}, {"m,bay=1"}));
  restored = old;
  write_tuesday_and_restore(restored.last().position);
  a.offer(restored.live);
  EXPECT_EQ(samples_in(a.table()),
            (Names{"m,bay=1 at 2", "m,bay=2 at 1", "m,bay=2 at 10", "n,bay=2 at 1"}));
}

TEST_F(ForgottenSeriesTest, AreNotHiddenByADeleteFromAGapBeforeThem) {
  resend_a_delete_from_a_gap_before_writing("m,bay=2");
  EXPECT_EQ(samples_in(a.table()), Names{"m,bay=2 at 1"});
}

TEST_F(ForgottenSeriesTest, ADeleteFromAGapHidesEarlierRowsAndNoLaterOne) {
  old.add({.writes = {{"m,bay=1", 2}}, .closes_seal = true});
  parted = old.last().position;
  seam = {.through = parted + 3};
  resend_a_delete_from_a_gap_before_writing("m,bay=1");
  EXPECT_EQ(samples_in(a.table()), Names{"m,bay=1 at 1"});
}

TEST_F(ForgottenSeriesTest, AreNotHiddenByADeleteThatWaitedWhileAnotherPlantStoodIn) {
  a.offer(old.live);
  old.add(deleting({.key = "m"}, {"m,bay=1"}));
  Chain stand_in(3);
  ASSERT_EQ(a.start_lineage({.old_last = parted, .lineage = stand_in.lineage()}), ok());
  a.offer(stand_in.add({.writes = {{"m,bay=2", 1}}, .closes_seal = true}));
  ASSERT_EQ(a.start_lineage({.old_last = stand_in.last().position,
                             .lineage = old.lineage(),
                             .shared_through = parted,
                             .log_time = old.last().log_time}),
            ok());
  a.offer(old.live);
  EXPECT_EQ(samples_in(a.table()), Names{"m,bay=2 at 1"});
  a.offer(old.add(deleting({.key = "m"}, {"m,bay=1"})));
  EXPECT_EQ(samples_in(a.table()), Names{});
}

TEST_F(ForgottenSeriesTest, AreHiddenByADeleteBetweenTheRestoreAndTheRuling) {
  seam = {.through = parted};
  rule_when_restored_has({{.opens_epoch = true}, deleting({.key = "m"}, {"m,bay=1"}), {}});
  EXPECT_EQ(samples_in(a.table()), Names{});
}

// An idle leader's log time runs on, and the next leader's begins again at the last entry.
TEST_F(ForgottenSeriesTest, AreHiddenByADeleteAfterAnIdlePlantsElection) {
  seam = {.through = parted};
  ruled_at = 1h;
  rule_when_restored_has({{.opens_epoch = true}});
  restored.add({.opens_epoch = true});
  restored.add(deleting({.key = "m"}, {"m,bay=1"}));
  a.offer(restored.live);
  EXPECT_EQ(samples_in(a.table()), Names{});
}

TEST_F(ForgottenSeriesTest, StayAsTheyWereAfterADeleteBeforeARulingWithoutASeam) {
  rule_when_restored_has({deleting({.key = "m"}, {"m,bay=1"})});
  EXPECT_EQ(samples_in(a.table()), Names{"m,bay=2 at 1"});
}

TEST_F(ForgottenSeriesTest, AreFoundInAllEarlierHistoriesOfARebuiltPlant) {
  write_tuesday_and_restore();
  restored.add({.writes = {{"m,bay=3", 1}}});
  a.offer(restored.live);
  Chain rebuilt(3);
  ASSERT_EQ(a.start_lineage({.old_last = restored.last().position, .lineage = rebuilt.lineage()}),
            ok());
  a.offer(rebuilt.add(deleting({.key = "m"})));
  a.offer(rebuilt.add({.writes = {{"m,bay=3", 2}}}));
  EXPECT_EQ(samples_in(a.table()), (Names{"m,bay=2 at 10", "m,bay=3 at 2", "n,bay=2 at 1"}));
}

}  // namespace
}  // namespace weir::test_store
