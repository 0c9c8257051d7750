// Lineage breaks.
#include "store/test_node.h"
#include "store/test_selection.h"

namespace weir::test_store {
namespace {

class LineageTest : public testing::Test {
 protected:
  World world;
  Chain old{1};
  Node a{world, "a"};
  Node b{world, "b"};
};

TEST_F(LineageTest, ARebuiltPlantIsReadTogetherWithTheOldOne) {
  old.add_random(60);
  a.offer(old.live);
  const Position before = a.store->position();
  Chain rebuilt(2);
  const LineageBreak facts{before, rebuilt.lineage(), {}, kStartNs, "admin", "new hardware"};
  ASSERT_EQ(a.start_lineage(facts), ok());
  EXPECT_EQ(a.store->position(), before + 1);

  rebuilt.add_random(80);
  a.offer(rebuilt.live);
  EXPECT_EQ(a.offer(old.live.back()), Verdict::fork);
  Table expected = old.table_at(before);
  rebuilt.play({{}, rebuilt.last().position}, expected, before.value + 1);
  world.scheduler.run_for(5s);
  a.power_cycle();
  const SnapshotPtr snapshot = a.store->snapshot();
  EXPECT_EQ(snapshot->position(), rebuilt.last().position + before.value + 1);
  EXPECT_EQ(table_of(snapshot), expected);
  EXPECT_EQ(snapshot->breaks().at(0).facts, facts);
  EXPECT_EQ(table_of(must(snapshot->as_of(before + 1))), old.table_at(before));
  const Rows newest = must(snapshot->newest(everything(*snapshot)));
  for (size_t row = 0; row < newest.size(); ++row) {
    const Write write = write_at(*snapshot, newest, row);
    Write last = std::prev(expected.upper_bound({write.key, INT64_MAX}))->second;
    last.position = {};
    EXPECT_EQ(write, last);
  }

  EXPECT_TRUE(b.office().lacks(a.office().holdings()));
  EXPECT_EQ(b.pull("a"), ok());
  EXPECT_EQ(b.store->position(), a.store->position());
  EXPECT_EQ(b.table(), expected);
}

TEST_F(LineageTest, WhatANewLineageRepeatsIsNotReadAgainEvenInsideAFile) {
  old.add_random(120);
  ASSERT_GT(old.sealed.size(), 2);
  const Position before = old.last().position;
  const Position restored = end_of(old.sealed[1]);
  for (size_t tick = 0; end_of(old.live[tick]) <= restored; ++tick) {
    Node node(world, fmt::format("n{}", tick));
    node.offer(old.live);
    const Position shared = end_of(old.live[tick]);
    ASSERT_EQ(node.start_lineage(
                  {.old_last = before, .lineage = old.lineage(), .shared_through = shared}),
              ok());
    node.offer(part(old.sealed, 0, 2));
    ASSERT_EQ(node.store->position(), restored + before.value + 1);
    Table expected = old.table_at(before);
    old.play({shared, restored}, expected, before.value + 1);
    EXPECT_EQ(node.table(), expected) << tick;
  }
}

TEST_F(LineageTest, ATickThatWasOpenAtTheBackupUndoesNoLaterCorrection) {
  const Tick open_tick{.writes = {{"corrected", 1, ValueType::integer, 1}, {"deleted", 1}}};
  old.add_seals(1);
  Chain restored = old;
  restored.random.seed(2);
  const Position shared = old.last().position;
  old.add(open_tick);
  old.add({.writes = {{"corrected", 1, ValueType::integer, 2}}});
  old.add({.erasure = Erasure{{"deleted"}, 0, 9}});
  restored.add(open_tick);
  const Position repeated = restored.last().position;
  restored.add({.writes = {{"new", 1}}, .closes_seal = true});

  const Position before = old.last().position;
  Table expected = old.table_at(before);
  restored.play({repeated, restored.last().position}, expected, before.value + 1);
  for (Node* node : {&a, &b}) {
    node->offer(old.live);
    ASSERT_EQ(node->start_lineage({.old_last = before,
                                   .lineage = old.lineage(),
                                   .shared_through = shared,
                                   .doubted_through = shared + 1}),
              ok());
    node->offer(node == &a ? restored.live : restored.sealed);
    EXPECT_EQ(node->table(), expected);
  }
}

TEST_F(LineageTest, ADoubtedStretchLosesNoWriteAndUndoesNoLaterOne) {
  const auto write = [](const char* key, uint64_t value) {
    return Write{key, 1, ValueType::integer, value};
  };
  old.add({.writes = {write("early", 1), write("erased", 1), write("rewritten", 1)},
           .closes_seal = true});
  Chain rival = old;
  Tick open_tick{.writes = {write("corrected", 1), write("deleted", 1), write("shared", 1)}};
  old.add(open_tick);
  old.add({.opens_epoch = true});
  old.add({.writes = {write("corrected", 2), write("rewritten", 2)}});
  old.add({.erasure = Erasure{{"deleted"}, 0, 9}});
  for (const char* key : {"early", "shared", "saved", "brief"}) {
    open_tick.writes.push_back(write(key, 3));
  }
  rival.add({});  // so that its open tick ends after the parting
  rival.add(open_tick);
  rival.add({.erasure = Erasure{{"erased", "rewritten", "brief"}, 0, 9}});
  const LineageBreak facts{.old_last = old.last().position,
                           .lineage = old.lineage(),
                           .shared_through = end_of(old.live[0]),
                           .doubted_through = rival.last().position,
                           .election = {0, old.epochs.back().first}};
  rival.add({.writes = {write("new", 4)}, .closes_seal = true});

  const std::map<std::string, uint64_t> expected{{"corrected", 2}, {"rewritten", 2}, {"early", 3},
                                                 {"shared", 3},    {"saved", 3},     {"new", 4}};
  for (Node* node : {&a, &b}) {
    node->offer(old.live);
    ASSERT_EQ(node->start_lineage(facts), ok());
    node->offer(node == &a ? rival.live : rival.sealed);
    std::map<std::string, uint64_t> scanned;
    for (const auto& [sample, row] : node->table()) scanned[row.key] = row.bits;
    EXPECT_EQ(scanned, expected);
    const SnapshotPtr snapshot = node->store->snapshot();
    const Rows rows = must(snapshot->newest(everything(*snapshot)));
    std::map<std::string, uint64_t> newest;
    for (size_t row = 0; row < rows.size(); ++row) {
      newest[write_at(*snapshot, rows, row).key] = rows.bits[row];
    }
    EXPECT_EQ(newest, expected);
  }
}

// The copy begins with part of the tick that was open, and its values are its own from then on.
TEST(Lineage, ACopyOfRunningMachinesAddsJustWhatItWroteWhereverTheStretchBeginsAndEnds) {
  for (uint64_t seed = 1; seed <= 150; ++seed) {
    World world(seed);
    Chain old(seed);
    old.add_random(30);
    Chain copy = old;
    copy.random.seed(seed + 1000);
    const Position parted = old.last().position;
    old.add_random(25);
    Chain script = copy;
    script.add_random(20);
    std::vector<Write> open = old.ticks().at(30).writes;
    open.resize(seed % (open.size() + 1));
    std::vector<Tick> own(script.ticks().begin() + 30, script.ticks().end());
    Table expected = old.table_at(old.last().position);
    for (Tick& tick : own) {
      for (Write& write : tick.writes) write = {write.key, write.time_ns, {}, copy.random() >> 4};
      Chain::play(tick, expected);
      if (tick.erasure) tick.erasure->detail = "by the copy";
      tick.writes.insert(tick.writes.begin(), open.begin(), open.end());
      open.clear();
      copy.add(tick);
    }
    copy.add({.closes_seal = true});

    Node node(world, "a");
    node.offer(old.live);
    ASSERT_EQ(node.start_lineage({.old_last = old.last().position,
                                  .lineage = old.lineage(),
                                  .shared_through = parted - 3 * (copy.random() % 30),
                                  .doubted_through = parted + 1 + copy.random() % 60}),
              ok());
    node.offer(seed % 2 == 0 ? copy.live : copy.sealed);
    const SnapshotPtr snapshot = node.store->snapshot();
    for (auto& [sample, write] : expected) write.position = {};
    ASSERT_EQ(must(read_table(*snapshot, everything(*snapshot), false)), expected) << seed;
  }
}

TEST_F(LineageTest, AValueThatTheOldHistoryWroteOnlyBeyondTheStretchIsNoRepeat) {
  old.add_seals(1);
  Chain copy = old;
  copy.random.seed(7);
  copy.add({.writes = {{"breaker", 1, ValueType::boolean, 0}}});
  old.add({});
  old.add({.writes = {{"breaker", 1, ValueType::boolean, 0}}});
  old.add({.writes = {{"breaker", 1, ValueType::boolean, 1}}, .closes_seal = true});
  for (Node* node : {&a, &b}) {
    node->offer(node == &a ? old.live : old.sealed);
    ASSERT_EQ(node->start_lineage({.old_last = old.last().position,
                                   .lineage = old.lineage(),
                                   .shared_through = end_of(old.sealed[0]),
                                   .doubted_through = copy.last().position - 1}),
              ok());
    node->offer(copy.live);
    EXPECT_EQ(node->table().at({"breaker", 1}).bits, 0);
  }
}

TEST_F(LineageTest, ACopyMayWriteAgainAValueThatWasCorrectedOrDeletedBeforeItParted) {
  const auto write = [](const char* key, uint64_t value) {
    return Write{key, 1, ValueType::integer, value};
  };
  old.add({.writes = {write("deleted", 1)}});
  old.add({.erasure = Erasure{{"deleted"}, 0, 9}});
  old.add({.writes = {write("corrected", 1), write("corrected", 2)}});
  Chain copy = old;
  old.add_seals(1);
  copy.add({.writes = {write("corrected", 1), write("deleted", 1)}});
  a.offer(old.live);
  ASSERT_EQ(a.start_lineage({.old_last = old.last().position,
                             .lineage = old.lineage(),
                             .doubted_through = copy.last().position}),
            ok());
  a.offer(copy.live);
  EXPECT_EQ(a.table().at({"corrected", 1}).bits, 1);
  EXPECT_EQ(a.table().at({"deleted", 1}).bits, 1);
  EXPECT_EQ(a.store->snapshot()->audit().size(), 1);
}

TEST_F(LineageTest, ARangeThatBothHistoriesDeletedAndLoadedAgainIsThere) {
  old.add({.writes = {{"meter", 1, ValueType::integer, 1}}});
  Chain copy = old;
  const Position shared = old.last().position;
  for (Chain* chain : {&old, &copy}) {
    chain->add({.erasure = Erasure{{"meter"}, 0, 9, chain == &old ? "first" : "once more"}});
    chain->add({.writes = {{"meter", 1, ValueType::integer, 2}}});
  }
  a.offer(old.live);
  ASSERT_EQ(a.start_lineage(restored_from(old, shared, copy)), ok());
  a.offer(copy.live);
  const Table table = a.table();
  ASSERT_TRUE(table.contains({"meter", 1}));
  EXPECT_EQ(table.at({"meter", 1}).bits, 2);
}

TEST_F(LineageTest, ALateSpanOfTheOldHistoryDoesNotTakeTheNewOnesPlace) {
  old.add_seals(1);
  Chain copy = old;
  copy.random.seed(2);
  const Position shared = old.last().position;
  old.add({.writes = {{"other", 1}}});
  old.add({.writes = {{"corrected", 1, ValueType::integer, 1}}, .closes_seal = true});
  old.add({.writes = {{"corrected", 1, ValueType::integer, 2}}});
  copy.add({.writes = {{"saved", 1}}});
  a.offer(old.live);
  ASSERT_EQ(a.start_lineage(restored_from(old, shared, copy)), ok());
  EXPECT_EQ(a.offer(old.sealed[0]), Verdict::apply);
  EXPECT_EQ(a.offer(old.sealed[1]), Verdict::fork);
  EXPECT_EQ(a.table().at({"corrected", 1}).bits, 2);
  copy.add_seals(1);
  EXPECT_EQ(a.offer(copy.sealed[1]), Verdict::apply);
}

// The new lineage stands at the end of its doubted stretch. `late` is the old history's next span,
// with a value that was then corrected.
class LateSpanTest : public LineageTest {
 protected:
  void SetUp() override {
    old.add_seals(1);
    const Position shared = old.last().position;
    const SpanPtr doubted = old.add({.writes = {{"other", 1}}});
    late = old.add({.writes = {{"corrected", 1, ValueType::integer, 1}}});
    old.add({.writes = {{"corrected", 1, ValueType::integer, 2}}, .closes_seal = true});
    a.offer(old.sealed);
    b.offer(old.sealed);
    old_file = a.span_files().back();
    ASSERT_EQ(a.start_lineage({.old_last = old.last().position,
                               .lineage = old.lineage(),
                               .shared_through = shared,
                               .doubted_through = end_of(doubted)}),
              ok());
    a.offer(old.sealed[0]);
    a.offer(doubted);
  }

  void expect_the_correction_stands() {
    EXPECT_EQ(a.table().at({"corrected", 1}).bits, 2);
    EXPECT_EQ(a.offer(late), Verdict::fork);
  }

  SpanPtr late;
  std::string old_file;
};

TEST_F(LateSpanTest, IsNotTakenWhileTheOldHistoryCannotBeRead) {
  a.machine.disk.faults.read_fails = [](auto&&...) { return true; };
  EXPECT_FALSE(a.try_offer(late).ok());
  a.machine.disk.faults = {};
  expect_the_correction_stands();
}

TEST_F(LateSpanTest, IsNotTakenWhileTheOldHistoryIsDamaged) {
  damage_boundaries(a.machine.disk, old_file);
  EXPECT_FALSE(a.try_offer(late).ok());
  world.scheduler.run_for(3s);  // the file is mended from b
  expect_the_correction_stands();
}

TEST_F(LateSpanTest, IsNotTakenWhileTheOldHistoryLacksAFile) {
  a.stop();
  ASSERT_EQ(a.machine.disk.remove(old_file), ok());
  a.start();
  EXPECT_EQ(a.offer(late), Verdict::discard);
  a.pull("b").IgnoreError();
  expect_the_correction_stands();
}

TEST_F(LineageTest, ASkippedGapKeepsWhatWasHeldAndWaitsForUnknownNames) {
  old.add_seals(2);
  old.add({.writes = {{"in_gap", 1}}, .closes_seal = true});
  old.add_seals(2);
  a.offer(part(old.live, 0, 3));
  a.offer(part(old.sealed, 3, 5));
  const Position before = a.store->position();
  const Position after = *a.office().first_held_seal();
  ASSERT_EQ(a.start_lineage({before, old.lineage(), after}), ok());
  EXPECT_EQ(a.store->position(), old.last().position);
  EXPECT_FALSE(a.office().contradicts(old.lineage(), old.epochs, old.last()));
  EXPECT_EQ(a.offer(old.sealed[2]), Verdict::discard);

  EXPECT_EQ(a.offer(old.add({.writes = {{"a", 5}, {"fresh", 5}}})), Verdict::apply);
  EXPECT_EQ(a.offer(old.add({.writes = {{"in_gap", 2}}, .closes_seal = true})), Verdict::hold);
  EXPECT_EQ(a.offer(old.sealed.back()), Verdict::apply);
  a.power_cycle();
  EXPECT_EQ(a.offer(old.add({.writes = {{"in_gap", 3}}})), Verdict::apply);
  Table expected = old.table_at(before);
  old.play({after, old.last().position}, expected);
  EXPECT_EQ(a.table(), expected);
  EXPECT_EQ(b.pull("a"), ok());
  EXPECT_EQ(b.table(), expected);
}

// One replica goes on with live spans. The other gets the plant's file, which has some of the gap.
class GapInsideAFile : public LineageTest {
 protected:
  GapInsideAFile() {
    old.add({.writes = {{"a", 1}, {"b", 1}}, .closes_seal = true});
    old.add({.writes = {{"a", 2}}});
    old.add({.erasure = Erasure{{"a"}, 2, 2}});
    old.add({.writes = {{"b", 3}}});
    old.add({.writes = {{"a", 4}}});
    old.add({.writes = {{"b", 5}}, .closes_seal = true});
    facts = {end_of(old.live[2]), old.lineage(), end_of(old.live[3])};
    expected = old.table_at(facts.old_last);
    old.play({facts.new_after, old.last().position}, expected);
  }

  void go_on() {
    for (Node* node : {&a, &b}) {
      node->offer(part(old.live, 0, 3));
      ASSERT_EQ(node->start_lineage(facts), ok());
    }
    a.offer(part(old.live, 4, 6));
    ASSERT_EQ(b.offer(old.sealed[1]), Verdict::apply);
    world.scheduler.run_for(5s);
  }

  void expect_mended(Node& node, const NodeName& peer) {
    node.machine.disk.flip_bit(node.span_files().back(), 8 * 10);
    const SnapshotPtr damaged = node.store->snapshot();
    ASSERT_FALSE(read_table(*damaged, everything(*damaged)).ok());
    world.scheduler.run_for(5s);
    EXPECT_EQ(node.pull(peer), ok());
    EXPECT_EQ(node.table(), expected);
  }

  LineageBreak facts;
  Table expected;
};

TEST_F(GapInsideAFile, BothShowTheSameRows) {
  facts.hides_earlier_rows = true;
  go_on();
  EXPECT_EQ(a.table(), expected);
  EXPECT_EQ(b.table(), expected);
  b.power_cycle();
  EXPECT_EQ(b.table(), expected);
}

TEST_F(GapInsideAFile, TheShorterFileMendsTheLonger) {
  facts.hides_earlier_rows = true;
  go_on();
  expect_mended(b, "a");
}

TEST_F(GapInsideAFile, TheLongerFileMendsTheShorter) {
  facts.hides_earlier_rows = true;
  go_on();
  expect_mended(a, "b");
}

TEST_F(GapInsideAFile, ABreakOfAnEarlierReleaseReadsAsBefore) {
  go_on();
  EXPECT_TRUE(b.table().contains({"b", 3}));
}

TEST_F(LineageTest, PastASkippedGapSealingIsNotBehindBeforeASealHasClosed) {
  a.options.held_live_bytes_max = 1;
  a.start();
  old.add_seals(2);
  a.offer(old.sealed[0]);
  ASSERT_EQ(a.start_lineage({a.store->position(), old.lineage(), old.last().position}), ok());
  for (const int64_t time : {7, 8, 9})
    EXPECT_EQ(a.try_offer(old.add({.writes = {{"a", time}}})).status(), ok());
}

TEST_F(LineageTest, ADeletionPastASkippedGapHidesRowsFromBeforeIt) {
  old.add({.writes = {{"quiet", 1}}});
  old.add_seals(2);
  a.offer(old.live[0]);
  ASSERT_EQ(a.start_lineage({Position{3}, old.lineage(), old.last().position}), ok());
  EXPECT_EQ(a.offer(old.add({.erasure = Erasure{{"quiet"}, 0, 9}, .closes_seal = true})),
            Verdict::apply);
  EXPECT_EQ(a.table(), Table());
  a.power_cycle();
  EXPECT_EQ(a.table(), Table());
}

TEST_F(LineageTest, WhatARestoredPlantRepeatsPastASkippedGapUndoesNoCorrection) {
  old.add({.writes = {{"a", 1}}, .closes_seal = true});
  const Position after_gap = old.last().position;
  old.add({.writes = {{"a", 2}}, .closes_seal = true});
  Chain restored = old;
  const Position shared = old.last().position;
  old.add({.erasure = Erasure{{"a"}, 0, 9}, .closes_seal = true});
  a.offer(old.sealed);
  ASSERT_EQ(a.start_lineage(restored_from(old, shared, restored)), ok());
  ASSERT_EQ(a.start_lineage({.lineage = old.lineage(), .new_after = after_gap}), ok());
  restored.add({.writes = {{"a", 3}}, .closes_seal = true});
  a.offer(part(restored.sealed, 1, 3));
  EXPECT_EQ(a.table().size(), 1);
  EXPECT_TRUE(a.table().contains({"a", 3}));
}

TEST_F(LineageTest, ABreakLearnedTwiceAtOnceCountsOnce) {
  old.add_seals(1);
  a.offer(old.live);
  b.offer(old.live);
  const LineageBreak facts{old.last().position, 5};
  ASSERT_EQ(a.start_lineage(facts), ok());
  a.machine.pause_for(200ms);
  b.exchange->pull("s01", "a", {}, [](const Status& status) { EXPECT_EQ(status, ok()); });
  ASSERT_EQ(b.start_lineage(facts), ok());
  world.scheduler.run_for(1s);
  EXPECT_EQ(b.office().breaks(), a.office().breaks());
}

TEST_F(LineageTest, DroppedSpansAreNotHandedDown) {
  old.add_seals(4);
  a.offer(part(old.sealed, 2, 4));
  a.office().pool_held();
  EXPECT_EQ(a.store->lineage(), 0);
  ASSERT_EQ(a.start_lineage({Position{}, old.lineage(), end_of(old.sealed[1])}), ok());
  a.power_cycle();
  EXPECT_EQ(a.store->position(), end_of(old.sealed[1]));
  EXPECT_TRUE(a.span_files().empty());
}

TEST_F(LineageTest, AReplicaShowsNothingNewUntilItHasAllOfTheOld) {
  old.add_seals(3);
  Chain rebuilt(2);
  rebuilt.add_seals(1);
  a.offer(old.live);
  b.offer(old.live[0]);
  const LineageBreak facts{old.last().position, rebuilt.lineage()};
  ASSERT_EQ(b.start_lineage(facts), ok());
  b.offer(rebuilt.live);
  EXPECT_EQ(b.table(), old.table_at(Position{3}));
  EXPECT_EQ(b.pull("a"), ok());
  EXPECT_EQ(b.store->position(), b.store->shown(rebuilt.last().position));
}

TEST_F(LineageTest, AReplicaThatWasAheadHidesWhatTheBreakLeftOut) {
  old.add_seals(3);
  a.offer(part(old.live, 0, 3));
  b.offer(old.sealed);
  ASSERT_EQ(a.start_lineage({a.store->position(), 5}), ok());
  EXPECT_EQ(b.pull("a"), ok());
  EXPECT_EQ(b.table(), a.table());
}

TEST(Lineage, APowerCutAtAnyStepOfABreakLosesNoHeldSpan) {
  Chain chain(1);
  chain.add_seals(5);
  const LineageBreak facts{end_of(chain.live[2]), chain.lineage(), end_of(chain.sealed[2])};
  for (uint64_t step = 0; step < 25; ++step) {
    World world(step);
    Node node(world, "a");
    node.offer(part(chain.live, 0, 3));
    node.offer(part(chain.sealed, 3, 5));
    node.machine.disk.faults.changes_until_frozen = step;
    const bool done = node.start_lineage(facts).ok();
    node.machine.disk.faults = {};
    node.power_cycle();
    EXPECT_TRUE(!done || node.office().breaks().size() == 1);
    EXPECT_EQ(
        world.wait<Status>([&](const auto& end) { node.office().start_lineage(0, facts, end); }),
        ok());
    EXPECT_EQ(node.store->position(), chain.last().position) << step;
  }
}

}  // namespace
}  // namespace weir::test_store
