#include <gmock/gmock.h>
#include <malloc.h>

#include "store/read/test_changes.h"
#include "store/test_node.h"

namespace weir::test_store {
namespace {

Write integer(const char* key, int64_t time_ns, uint64_t value) {
  return {key, time_ns, ValueType::integer, value};
}

size_t writes_in(const Chain& chain, Range range) {
  size_t count = 0;
  for (size_t tick = range.after.value / 3; tick < range.last.value / 3; ++tick) {
    count += chain.ticks()[tick].writes.size();
  }
  return count;
}

TEST(ChangesModel, LeadFromAnyMarkToAnyLaterOneThroughSealingAndCompaction) {
  size_t deletes = 0;
  for (uint64_t seed = 0; seed < 12 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    World world(seed);
    Node node(world, "a");
    Chain chain(seed);
    for (uint64_t tick = 1; tick <= 120; ++tick) {
      chain.add_random(1, seed == 0 && tick % 30 == 0 ? 20'000 : 12);
      node.offer(chain.live.back());
      if (tick % 10 == 0) world.scheduler.run_for(1s);
      if (seed == 0 && tick % 10 != 0) continue;
      const Position until{3 * world.scheduler.below(tick + 1)};
      const Position since{3 * world.scheduler.below(until.value / 3 + 1)};
      Table table = chain.table_at(since);
      const Applied applied =
          must(apply_changes(*must(node.store->snapshot()->as_of(until)), since, table));
      ASSERT_EQ(table, chain.table_at(until));
      ASSERT_EQ(applied.writes, writes_in(chain, {since, until}));
      ASSERT_EQ(applied.idle_deletes, 0);
      deletes += applied.deletes;
    }
    EXPECT_LT(node.store->stats().file_count, chain.sealed.size());
  }
  EXPECT_GT(deletes, 500);
}

class ChangesTest : public testing::Test {
 protected:
  SnapshotPtr load() {
    node.offer(chain.live);
    world.scheduler.run_for(5s);
    return node.store->snapshot();
  }

  World world;
  Chain chain{1};
  Node node{world, "a"};
  Table table;
};

TEST_F(ChangesTest, StridesOfAnySizeCoverTheHistory) {
  chain.add_random(200);
  const SnapshotPtr snapshot = load();
  for (const uint64_t rows : {1, 40, 100'000}) {
    table.clear();
    for (Position since; since < snapshot->position();) {
      const Stride stride = must(stride_from(*snapshot, since, rows));
      ASSERT_GT(stride.position, since);
      const SnapshotPtr until = must(snapshot->rewound(stride.position, stride.registered));
      EXPECT_LE(must(apply_changes(*until, since, table)).writes, 3 * rows + 24);
      ASSERT_EQ(table, chain.table_at(since = stride.position));
    }
  }
}

TEST_F(ChangesTest, CostFollowsTheChangesAndNotTheHistory) {
  chain.add_seals(100);
  const Position since = chain.last().position;
  chain.add({.writes = {integer("a", kStartNs + 50 * kSecondNs, 7)}});
  size_t visits = 0;
  const Snapshot counted = load()->reporting_to([&] {
    ++visits;
    return ok();
  });
  EXPECT_EQ(must(apply_changes(counted, since, table)).writes, 1);
  EXPECT_LE(visits, 2);
}

TEST_F(ChangesTest, LaterStepsThroughOneFileDecodeOnlyTheirOwnBlocks) {
  constexpr int64_t kBlocks = 40;
  for (int64_t row = 0; row < kBlocks * 8192;) {
    Tick tick;
    while (tick.writes.size() < 2048) tick.writes.push_back(integer("a", kStartNs + row++, 1));
    tick.closes_seal = row == kBlocks * 8192;
    chain.add(tick);
  }
  const SnapshotPtr snapshot = load();
  ASSERT_EQ(node.store->stats().file_count, 1);
  size_t visits = 0;
  size_t steps = 0;
  for (Position since; since < snapshot->position(); ++steps) {
    const Position until = since + 12;
    const Snapshot counted = must(snapshot->as_of(until))->reporting_to([&] {
      ++visits;
      return ok();
    });
    ASSERT_EQ(must(apply_changes(counted, std::exchange(since, until), table)).writes, 8192);
  }
  EXPECT_EQ(table, node.table());
  EXPECT_LE(visits, kBlocks + 2 * steps);
}

TEST_F(ChangesTest, ADeleteOfManySamplesListsEachOnce) {
  Tick many;
  for (int64_t time_ns = 0; time_ns < 30'000; ++time_ns) {
    many.writes.push_back(integer(time_ns % 2 == 0 ? "a" : "b", time_ns, 1));
  }
  chain.add(many);
  chain.add({.erasure = Erasure{{"a", "b"}, 10, 25'009}});
  chain.add({.writes = {integer("a", 20, 2)}, .erasure = Erasure{{"a"}, 0, 99}});
  const SnapshotPtr snapshot = load();
  for (const Position since : {Position{0}, Position{3}}) {
    table = chain.table_at(since);
    const Applied applied = must(apply_changes(*snapshot, since, table));
    EXPECT_EQ(applied.deletes, 25'000 + 6);
    EXPECT_EQ(applied.idle_deletes, 0);
    EXPECT_EQ(table, node.table());
  }
}

TEST_F(ChangesTest, TheLastOfVeryManyWritesOfOneSampleInOneTickComesLast) {
  for (const uint64_t count : {kPlacesInTick - 1, kPlacesInTick, 2 * kPlacesInTick}) {
    Tick tick{.writes = {integer("b", 1, count)}};
    for (uint64_t value = 0; value < count; ++value) {
      tick.writes.push_back(integer("a", static_cast<int64_t>(count), value));
    }
    chain.add(tick);
  }
  EXPECT_EQ(must(apply_changes(*load(), {}, table)).writes, 3 * kPlacesInTick);
  EXPECT_EQ(table, node.table());
}

TEST_F(ChangesTest, ManyDeletesOfTheSameSeriesDoNotEachKeepAReader) {
  constexpr int64_t kDeletes = 400;
  constexpr int64_t kTimes = 150;
  Tick many{.closes_seal = true};
  for (int64_t time_ns = 0; time_ns < kDeletes * kTimes; ++time_ns) {
    many.writes.insert(many.writes.end(), {{"a", time_ns}, {"b", time_ns}});
  }
  chain.add(many);
  const Position since = chain.last().position;
  for (int64_t first_ns = 0; first_ns < kDeletes * kTimes; first_ns += kTimes) {
    chain.add({.erasure = Erasure{{"a", "b"}, first_ns, first_ns + kTimes - 1}});
  }
  const SnapshotPtr snapshot = load();
  table = chain.table_at(since);
  EXPECT_EQ(must(apply_changes(*snapshot, since, table)).deletes, many.writes.size());

  const auto used_bytes = [] { return mallinfo2().uordblks + mallinfo2().hblkhd; };
  const size_t bytes_before = used_bytes();
  const auto feed = must(ChangeFeed::open(*snapshot, since, everything(*snapshot)));
  Changes changes;
  for (size_t rows = 0; rows < kDeletes * kTimes; rows += changes.rows.size())
    must(feed->next(changes));
  EXPECT_LT(used_bytes(), bytes_before + (size_t{32} << 20));
}

TEST_F(ChangesTest, ALargeDeleteHasAStrideOfItsOwn) {
  Tick many;
  for (int64_t time_ns = 0; time_ns < 30'000; ++time_ns) many.writes.push_back({"a", time_ns});
  chain.add(many);
  const Position since = chain.last().position;
  chain.add({.erasure = Erasure{{"a"}, 0, 9}});
  const Position before = chain.last().position;
  chain.add({.erasure = Erasure{{"a"}, 0, 29'999}});
  const Position deleted = chain.last().position;
  chain.add({.writes = {{"a", 1}}, .closes_seal = true});
  const SnapshotPtr snapshot = load();
  EXPECT_EQ(must(stride_from(*snapshot, since, 10'000)).position, before);
  EXPECT_EQ(must(stride_from(*snapshot, before, 20'000)).position, deleted);
  EXPECT_EQ(must(stride_from(*snapshot, since, 100'000)).position, snapshot->position());
}

TEST_F(ChangesTest, ASeriesWhoseRowsHaveExpiredBeforeTheMarkRefusesNothing) {
  node.options.retention_rules.push_back({"brief *", 10s});
  node.start();
  chain.add({.writes = {{"brief", kStartNs}}, .closes_seal = true});
  node.offer(chain.sealed.back());
  Position since;
  for (int seal = 0; seal < 60; ++seal) {
    chain.add_seals(1);
    node.offer(chain.sealed.back());
    world.scheduler.run_for(seal < 20 || seal % 7 == 0 ? 5s : 0s);
    if (seal <= 20) since = chain.last().position;
    ASSERT_EQ(apply_changes(*node.store->snapshot(), since, table).status(), ok()) << seal;
  }
}

class ExpiringChanges : public ChangesTest, public testing::WithParamInterface<bool> {};

TEST_P(ExpiringChanges, AreWholeOrRefused) {
  GetParam() ? node.options.retention_rules.push_back({"a *", 40s})
             : void(node.options.retention = 40s);
  node.start();
  size_t refusals = 0;
  for (int seal = 0; seal < 60; ++seal) {
    chain.add_seals(1);
    node.offer(chain.sealed.back());
    world.scheduler.run_for(seal % 7 == 0 ? 5s : 0s);
    const SnapshotPtr snapshot = node.store->snapshot();
    const Selection only_b{{*snapshot->catalog().find({"", "b", "v"})}};
    for (Position since; since <= snapshot->position(); since = since + 3) {
      const size_t written = writes_in(chain, {since, snapshot->position()});
      const Result<Applied> applied = apply_changes(*snapshot, since, table);
      if (applied.ok()) {
        ASSERT_EQ(applied->writes, written);
      } else {
        ASSERT_THAT(message_of(applied.status()), testing::HasSubstr("have expired"));
        ASSERT_GE(written, 2 * 40);
        ++refusals;
      }
      if (!GetParam()) continue;
      ASSERT_EQ(must(apply_changes(*snapshot, since, table, only_b)).writes, written / 2);
    }
  }
  EXPECT_GT(refusals, 100);
}

TEST_P(ExpiringChanges, AFollowerThatKeepsUpGetsEveryWriteAndEveryDelete) {
  GetParam() ? node.options.retention_rules.push_back({"a *", 40s})
             : void(node.options.retention = 40s);
  node.start();
  Position since;
  for (int seal = 1; seal <= 60; ++seal) {
    if (seal % 15 == 0) {
      chain.add(
          {.erasure = Erasure{
               {"a"}, kStartNs + (seal - 15) * kSecondNs / 3, kStartNs + seal * kSecondNs / 3}});
    }
    chain.add_seals(1);
    node.offer(chain.sealed.back());
    const SnapshotPtr marked = node.store->snapshot();
    chain.add_seals(1);
    node.offer(chain.sealed.back());
    world.scheduler.run_for(seal % 7 == 0 ? 5s : 0s);
    const SnapshotPtr guarded = must(node.store->snapshot()->for_query(
        MarkedErasure{.erasure = marked->erasure(), .rule_sets = marked->rule_sets()}));
    const SnapshotPtr until = must(guarded->as_of(marked->position()));
    ASSERT_EQ(apply_changes(*until, std::exchange(since, until->position()), table).status(), ok());
    ASSERT_EQ(table, chain.table_at(since)) << seal;
  }
}

TEST_F(ChangesTest, ErasedWritesBesideADeleteAreRefusedButADeleteOfAKeptSeriesIsNot) {
  node.options.retention_rules.push_back({"x *", 40s});
  node.start();
  chain.add({.writes = {{"x", 1, ValueType::integer, 1}, {"y", 1, ValueType::integer, 1}},
             .closes_seal = true});
  node.offer(chain.sealed.back());
  const Position since = node.store->snapshot()->position();
  world.scheduler.run_for(5s);
  chain.add({.erasure = Erasure{{"x", "y"}, 1, 1}});
  chain.add({.writes = {{"x", 1, ValueType::integer, 2}}, .closes_seal = true});
  node.offer(chain.sealed.back());
  for (int seal = 0; seal < 60; ++seal) {
    chain.add_seals(1);
    node.offer(chain.sealed.back());
    world.scheduler.run_for(1s);
  }
  const SnapshotPtr snapshot = node.store->snapshot();
  const auto open = [&](const char* key) {
    return ChangeFeed::open(*snapshot, since, {{*snapshot->catalog().find({"", key, "v"})}})
        .status();
  };
  EXPECT_THAT(message_of(open("x")), testing::HasSubstr("have expired"));
  EXPECT_EQ(open("y"), ok());
}

INSTANTIATE_TEST_SUITE_P(ByRule, ExpiringChanges, testing::Bool());

}  // namespace
}  // namespace weir::test_store
