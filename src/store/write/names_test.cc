// A store takes no series' name from another history, and none twice.
#include "store/read/snapshot_parts.h"
#include "store/test_node.h"

namespace weir::test_store {
namespace {

class NamesTest : public testing::TestWithParam<bool> {
 protected:
  // As `span`, which registers one series, but under that name.
  static SpanPtr renamed(const SpanPtr& span, const std::string& key) {
    const SpanContents contents{.header = span->header(),
                                .names = {{span->header().series_before, {"", key, "v"}}}};
    return must(encode_span(contents, must(read_all_rows(span))));
  }

  static std::set<std::string> keys_in(const Snapshot& snapshot) {
    std::set<std::string> keys;
    for (SeriesId id = 0; id < snapshot.series_count(); ++id) {
      if (snapshot.has_series(id)) keys.emplace(snapshot.catalog().name(id).key);
    }
    return keys;
  }

  // Gives up a gap in which "quiet" is registered.
  void skip_its_registration() {
    real.add_seals(1);
    node.offer(real.live);
    const Position before = real.last().position;
    real.add({.writes = {{"quiet", 1}}, .closes_seal = true});
    ASSERT_EQ(node.start_lineage({before, real.lineage(), real.last().position}), ok());
    real.add_seals(1);
    ASSERT_EQ(node.offer(real.sealed.back()), Verdict::apply);
  }

  // As of the last boundary at or before one of the plant's positions.
  bool lists_quiet_at(Position position, SeriesId registered) {
    const SnapshotPtr now = node.store->snapshot();
    const Position shown = position + (now->position().value - real.last().position.value);
    return keys_in(*must(now->rewound(shown, registered))).contains("quiet");
  }

  World world;
  Chain real{1};
  Node node{world, "a"};
};

TEST_P(NamesTest, AHeldSpanOfACloneNamesNoSeriesOfThePlant) {
  real.add_seals(2);
  node.offer(real.live);
  const Position origin = real.last().position;
  ASSERT_EQ(node.start_lineage({origin, real.lineage(), origin}), ok());
  Chain clone = real;
  clone.random.seed(2);
  clone.add_seals(1);
  ASSERT_EQ(node.offer(clone.add({.writes = {{"test", 1}}})), Verdict::hold);
  clone.add({.writes = {{"breaker", 1}}, .closes_seal = true});
  clone.add({.writes = {{"test", 2}, {"breaker", 2}}, .closes_seal = true});
  ASSERT_EQ(node.offer(clone.sealed.back()), Verdict::hold);
  if (GetParam()) node.power_cycle();

  ASSERT_EQ(node.offer(real.add({.writes = {{"breaker", 5}, {"amps", 6}}})), Verdict::apply);
  const Position shown = node.store->position();
  Table expected = real.table_at(origin);
  real.play({origin, real.last().position}, expected, shown.value - real.last().position.value);
  EXPECT_EQ(node.table(), expected);
  node.power_cycle();
  EXPECT_EQ(node.table(), expected);
}

TEST_P(NamesTest, TheNextSpanWaitsForItsNamesEvenIfItExceedsTheRoomForHeldSpans) {
  node.options.held_live_bytes_max = 1;
  node.power_cycle();
  real.add({.writes = {{"quiet", 1}}, .closes_seal = true});
  ASSERT_EQ(node.start_lineage({Position{}, real.lineage(), real.last().position}), ok());
  real.add_seals(1);
  ASSERT_EQ(node.offer(real.sealed.back()), Verdict::apply);
  if (GetParam()) node.power_cycle();

  EXPECT_EQ(node.offer(real.add({.writes = {{"quiet", 2}}})), Verdict::hold);
  EXPECT_EQ(node.offer(real.add({.writes = {{"quiet", 3}}})), Verdict::discard);
}

TEST_P(NamesTest, AfterABreakASeriesFromBeyondAGapIsListedOnceTheGapCloses) {
  real.add_seals(2);
  node.offer(real.live);
  const Position origin = real.last().position;
  ASSERT_EQ(node.start_lineage({origin, real.lineage(), origin}), ok());
  real.add_seals(1);
  ASSERT_EQ(node.offer(real.sealed.back()), Verdict::apply);
  const SeriesId before = node.store->snapshot()->series_count();
  real.add({.writes = {{"inside", 1}}, .closes_seal = true});
  const SpanPtr missing = real.sealed.back();
  for (const int64_t time_ns : {2, 3}) {
    real.add({.writes = {{"inside", time_ns}, {"beyond", time_ns}}, .closes_seal = true});
    ASSERT_EQ(node.offer(real.sealed.back()), Verdict::hold);
  }
  if (GetParam()) node.power_cycle();
  ASSERT_EQ(node.offer(real.add({.writes = {{"inside", 4}, {"beyond", 4}}})), Verdict::hold);
  EXPECT_EQ(node.store->snapshot()->series_count(), before);

  ASSERT_EQ(node.offer(missing), Verdict::apply);
  world.scheduler.run_for(1s);
  EXPECT_EQ(node.store->snapshot()->series_count(), before + 2);
  Table expected = real.table_at(origin);
  real.play({origin, real.last().position}, expected,
            node.store->position().value - real.last().position.value);
  EXPECT_EQ(node.table(), expected);
}

TEST_P(NamesTest, SoIsOneFromBeyondAGapThatBeginsAtTheBreak) {
  real.add_seals(2);
  node.offer(real.live);
  const Position origin = real.last().position;
  ASSERT_EQ(node.start_lineage({origin, real.lineage(), origin}), ok());
  const SeriesId before = node.store->snapshot()->series_count();
  real.add_seals(1);
  const SpanPtr first = real.sealed.back();
  real.add({.writes = {{"inside", 1}}, .closes_seal = true});
  const SpanPtr second = real.sealed.back();
  for (const int64_t time_ns : {2, 3}) {
    real.add({.writes = {{"inside", time_ns}, {"beyond", time_ns}}, .closes_seal = true});
    ASSERT_EQ(node.offer(real.sealed.back()), Verdict::hold);
  }
  if (GetParam()) node.power_cycle();
  EXPECT_EQ(node.store->snapshot()->series_count(), before);
  ASSERT_EQ(node.offer(first), Verdict::apply);
  EXPECT_EQ(node.store->snapshot()->series_count(), before);

  ASSERT_EQ(node.offer(second), Verdict::apply);
  EXPECT_EQ(node.store->snapshot()->series_count(), before + 2);
  Table expected = real.table_at(origin);
  real.play({origin, real.last().position}, expected,
            node.store->position().value - real.last().position.value);
  EXPECT_EQ(node.table(), expected);
}

TEST_P(NamesTest, SoIsOneFromBeyondAGapThatEndsAtABreak) {
  real.add_seals(2);
  node.offer(real.live);
  const SeriesId before = node.store->snapshot()->series_count();
  real.add_seals(1);
  Node peer{world, "b"};
  peer.offer(real.sealed);
  const Position origin = real.last().position;
  for (Node* one : {&node, &peer})
    ASSERT_EQ(one->start_lineage({origin, real.lineage(), origin}), ok());
  real.add({.writes = {{"beyond", 1}}, .closes_seal = true});
  node.offer(real.sealed.back());
  if (GetParam()) node.power_cycle();
  EXPECT_EQ(node.store->snapshot()->series_count(), before);

  ASSERT_EQ(node.pull("b"), ok());
  EXPECT_EQ(node.store->snapshot()->series_count(), before + 1);
  EXPECT_TRUE(node.table().contains({"beyond", 1}));
}

// In the catalog, the later name lies before the earlier one.
TEST_P(NamesTest, NorIsItListedWhenAPartOfThatGapRegistersASeries) {
  real.add_seals(2);
  node.offer(real.live);
  std::set<std::string> keys = keys_in(*node.store->snapshot());
  real.add({.writes = {{"inside", 1}}, .closes_seal = true});
  Node peer{world, "b"};
  peer.offer(real.sealed);
  real.add_seals(1);
  const Position origin = real.last().position;
  for (Node* one : {&node, &peer})
    ASSERT_EQ(one->start_lineage({origin, real.lineage(), origin}), ok());
  real.add({.writes = {{"beyond", 1}}, .closes_seal = true});
  node.offer(real.sealed.back());
  if (GetParam()) node.power_cycle();

  ASSERT_EQ(node.pull("b"), ok());
  ASSERT_TRUE(node.table().contains({"inside", 1}));
  ASSERT_FALSE(node.table().contains({"beyond", 1}));
  keys.insert("inside");
  EXPECT_EQ(keys_in(*node.store->snapshot()), keys);
}

TEST_P(NamesTest, ASeriesFromAGapThatWasGivenUpShowsFromItsNextSample) {
  skip_its_registration();
  const SeriesId registered = node.store->snapshot()->registered();
  std::vector<Position> earlier{real.last().position};
  real.add({.writes = {{"a", 50}}});
  earlier.push_back(real.last().position);
  real.add({.writes = {{"quiet", 2}}});
  const Position written = real.last().position;
  real.add({.writes = {{"a", 51}, {"newer", 1}}, .closes_seal = true});
  ASSERT_EQ(node.offer(real.sealed.back()), Verdict::apply);
  if (GetParam()) node.power_cycle();
  for (const Position position : earlier) EXPECT_FALSE(lists_quiet_at(position, registered));
  EXPECT_TRUE(lists_quiet_at(written, registered));
  EXPECT_TRUE(keys_in(*node.store->snapshot()).contains("quiet"));
}

TEST_P(NamesTest, TheLedgerKeepsWhereItFirstShowed) {
  node.options.retention = 20s;
  node.power_cycle();
  skip_its_registration();
  const SeriesId registered = node.store->snapshot()->registered();
  const Position expired = real.last().position;
  const auto go_on = [&](int seals) {
    for (; seals > 0; --seals) {
      real.add_seals(1);
      node.offer(real.sealed.back());
    }
  };
  go_on(30);
  const Position before = real.last().position;
  node.offer(real.add({.writes = {{"quiet", 2}}, .closes_seal = true}));
  node.offer(real.sealed.back());
  go_on(1);
  world.scheduler.run_for(30s);
  ASSERT_GE(node.store->snapshot()->parts().eras.back().floor.position, expired);
  if (GetParam()) node.power_cycle();
  EXPECT_FALSE(lists_quiet_at(before, registered));
  EXPECT_TRUE(lists_quiet_at(real.last().position, registered));
}

TEST_P(NamesTest, AMarkThatHadItIsRefusedForItOnceItsFirstRowIsErased) {
  node.options.retention_rules = {{"quiet *", 10s}};
  node.power_cycle();
  skip_its_registration();
  const SeriesId registered = node.store->snapshot()->registered();
  real.add({.writes = {{"quiet", 2}}});
  const Position marked = node.store->shown(real.last().position);
  real.add_seals(20);
  node.offer(part(real.sealed, 3, real.sealed.size()));
  world.scheduler.run_for(10s);
  if (GetParam()) node.power_cycle();
  const SnapshotPtr then = must(node.store->snapshot()->rewound(marked, registered));
  const auto check = [&](const char* key) {
    const Selection next_year{{*then->catalog().find({"", key, "v"})},
                              kStartNs + Duration(8760h).count()};
    return read_table(*then, next_year).status();
  };
  EXPECT_TRUE(keys_in(*then).contains("quiet"));
  EXPECT_TRUE(absl::IsFailedPrecondition(check("quiet")));
  EXPECT_EQ(check("a"), ok());
}

TEST_P(NamesTest, ItIsNotListedWhileThatSampleLiesBeyondAnotherGap) {
  skip_its_registration();
  real.add_seals(1);
  const SpanPtr missing = real.sealed.back();
  real.add({.writes = {{"quiet", 2}}, .closes_seal = true});
  ASSERT_EQ(node.offer(real.sealed.back()), Verdict::hold);
  if (GetParam()) node.power_cycle();
  EXPECT_FALSE(keys_in(*node.store->snapshot()).contains("quiet"));
  ASSERT_EQ(node.offer(missing), Verdict::apply);
  EXPECT_TRUE(keys_in(*node.store->snapshot()).contains("quiet"));
}

// On opening, only the first file that names a series keeps the name.
TEST_P(NamesTest, ASeriesFromASkippedGapKeepsItsNameBehindAGapThatBeginsAtTheBreak) {
  real.add_seals(1);
  node.offer(real.live);
  const Position before = real.last().position;
  real.add({.writes = {{"breaker", 1}}, .closes_seal = true});
  ASSERT_EQ(node.start_lineage({before, real.lineage(), real.last().position}), ok());
  real.add_seals(1);
  const SpanPtr first = real.sealed.back();
  for (const int64_t time_ns : {2, 3}) {
    real.add({.writes = {{"breaker", time_ns}}, .closes_seal = true});
    ASSERT_EQ(node.offer(real.sealed.back()), Verdict::hold);
  }
  if (GetParam()) node.power_cycle();
  ASSERT_EQ(node.offer(first), Verdict::apply);
  EXPECT_EQ(node.offer(real.add({.writes = {{"breaker", 4}}})), Verdict::apply);
  node.power_cycle();
  for (const int64_t time_ns : {2, 3, 4}) EXPECT_TRUE(node.table().contains({"breaker", time_ns}));
}

TEST_P(NamesTest, ASpanThatGivesANewSeriesAnOldNameIsNeverApplied) {
  real.add_seals(1);
  const SpanPtr sound = real.add({.writes = {{"c", 1}}});
  if (GetParam()) {
    EXPECT_EQ(node.offer(renamed(sound, "a")), Verdict::hold);
  }
  node.offer(part(real.live, 0, 2));
  EXPECT_FALSE(node.try_offer(renamed(sound, "a")).ok());
  EXPECT_EQ(node.store->position(), sound->header().after.position);
  EXPECT_EQ(node.offer(sound), Verdict::apply);
  node.power_cycle();
  EXPECT_EQ(node.table(), real.table_at(real.last().position));
}

// As after a gap that was given up, or a restore.
TEST_P(NamesTest, AQuietSeriesFromBeforeABreakHoldsNothingUp) {
  real.add({.writes = {{"quiet", 1}}});
  real.add_seals(2);
  Chain restored = real;
  restored.random.seed(2);
  const Position shared = real.last().position;
  real.add({.writes = {{"only_old", 1}}});
  node.offer(real.live);
  const Position before = real.last().position;
  Chain& next = GetParam() ? restored : real;
  LineageBreak facts{before, real.lineage(), shared};
  facts.shared_through = facts.doubted_through = shared;
  if (!GetParam()) {
    real.add_seals(2);
    facts = {before, real.lineage(), real.last().position};
  }
  ASSERT_EQ(node.start_lineage(facts), ok());
  EXPECT_EQ(node.offer(next.add({.writes = {{"fresh", 2}}})), Verdict::apply);
  EXPECT_EQ(node.offer(next.add({.writes = {{"quiet", 2}, {"fresh", 3}}})), Verdict::apply);
  node.power_cycle();
  Table expected = real.table_at(before);
  next.play({facts.new_after, next.last().position}, expected,
            node.store->position().value - next.last().position.value);
  EXPECT_EQ(node.table(), expected);
}

// The old history has given this id to another series.
TEST_P(NamesTest, ASeriesFromTheLostStartOfARestoredPlantWaitsForItsOwnName) {
  real.add_seals(2);
  Chain restored = real;
  restored.random.seed(2);
  const Position shared = real.last().position;
  real.add({.writes = {{"only_old", 1}}, .closes_seal = GetParam()});
  node.offer(real.live);
  restored.add({.writes = {{"only_new", 1}}});
  restored.add_seals(2);
  LineageBreak facts{real.last().position, real.lineage(), restored.last().position};
  facts.shared_through = facts.doubted_through = shared;
  ASSERT_EQ(node.start_lineage(facts), ok());
  EXPECT_EQ(node.offer(restored.add({.writes = {{"a", 1}}})), Verdict::apply);
  EXPECT_EQ(node.offer(restored.add({.writes = {{"only_new", 2}}})), Verdict::hold);
}

TEST_P(NamesTest, TheTicksAfterOneThatLacksANameCanBeGoneOnFrom) {
  real.add({.writes = {{"old", 1}}, .closes_seal = true});
  node.offer(real.live);
  const Position before = real.last().position;
  real.add({.writes = {{"new", 1}}});
  ASSERT_EQ(node.start_lineage({before, real.lineage(), real.last().position}), ok());
  for (int ticks = GetParam() ? 2 : 1; ticks > 0; --ticks)
    ASSERT_EQ(node.offer(real.add({.writes = {{"new", 2}}})), Verdict::hold);
  EXPECT_EQ(node.office().first_held_span(), std::nullopt);
  const Position nameless_through = real.last().position;
  node.offer(real.add({.writes = {{"old", 2}}}));
  EXPECT_EQ(node.office().first_held_span(), nameless_through);
}

TEST_P(NamesTest, ACloneFromInsideASkippedGapNamesNoSeriesOfThatGap) {
  real.add_seals(1);
  node.offer(real.live);
  const Position before = real.last().position;
  Chain clone = real;
  clone.random.seed(2);
  real.add({.writes = {{"breaker", 1}}, .closes_seal = true});
  ASSERT_EQ(node.start_lineage({before, real.lineage(), real.last().position}), ok());
  for (int seals = 0; seals < 6; ++seals) clone.add({.writes = {{"test", 1}}, .closes_seal = true});
  ASSERT_EQ(node.offer(clone.sealed.back()), Verdict::hold);
  if (GetParam()) node.power_cycle();

  node.offer(real.add({.writes = {{"breaker", 2}}, .closes_seal = true}));
  EXPECT_FALSE(node.table().contains({"test", 2}));
  node.offer(real.sealed.back());
  EXPECT_TRUE(node.table().contains({"breaker", 2}));
  EXPECT_EQ(node.offer(real.add({.writes = {{"breaker", 3}}})), Verdict::apply);
}

TEST_P(NamesTest, AFileThatFollowsWithNoGapNamesTheSeriesOfTicksWhoseSealIsLost) {
  real.add_seals(1);
  node.offer(real.live);
  const Position before = real.last().position;
  real.add({.writes = {{"breaker", 1}}, .closes_seal = true});
  ASSERT_EQ(node.start_lineage({before, real.lineage(), real.last().position}), ok());
  const SpanPtr tick = real.add({.writes = {{"breaker", 2}}, .closes_seal = true});
  real.add({.writes = {{"breaker", 3}}, .closes_seal = true});
  ASSERT_EQ(node.offer(real.sealed.back()), Verdict::hold);
  if (GetParam()) node.power_cycle();
  node.offer(tick);
  world.scheduler.run_for(1s);
  EXPECT_TRUE(node.table().contains({"breaker", 2}));
  EXPECT_TRUE(node.table().contains({"breaker", 3}));
}

INSTANTIATE_TEST_SUITE_P(AlsoTheHarderWay, NamesTest, testing::Bool());

}  // namespace
}  // namespace weir::test_store
