#include <set>

#include "store/disk/span_file.h"
#include "store/read/scan_memory.h"
#include "store/test_node.h"
#include "store/test_selection.h"

namespace weir::test_store {
namespace {

constexpr int64_t kYearNs = 365LL * 86'400 * kSecondNs;

Write integer(const char* key, int64_t time_ns, uint64_t value) {
  return {key, time_ns, ValueType::integer, value};
}

Table selected(Table table, const Snapshot& snapshot, const Selection& selection) {
  std::set<std::string_view> keys;
  for (const SeriesId id : selection.series) keys.insert(snapshot.catalog().name(id).key);
  std::erase_if(table, [&](const auto& row) {
    return !keys.contains(row.first.first) || row.first.second < selection.from_ns ||
           row.first.second > selection.to_ns;
  });
  return table;
}

std::map<std::string, Write> last_of_each(const Table& table) {
  std::map<std::string, Write> last;
  for (const auto& [place, write] : table) (last[write.key] = write).position = {};
  return last;
}

std::map<std::string, Write> newest(const Snapshot& snapshot, const Selection& selection) {
  std::map<std::string, Write> last;
  const Rows rows = must(snapshot.newest(selection));
  for (size_t row = 0; row < rows.size(); ++row) {
    const Write write = write_at(snapshot, rows, row);
    last[write.key] = write;
  }
  return last;
}

using Changes = std::map<std::pair<std::string, int64_t>, std::vector<std::pair<Write, Write>>>;

Changes changes_of(const Snapshot& snapshot) {
  Changes changes;
  std::optional<std::pair<SeriesId, int64_t>> previous;
  const auto scan = snapshot.corrections(everything(snapshot));
  for (Corrections found; must(scan->next(found));) {
    for (size_t row = 0; row < found.before.size(); ++row) {
      const std::pair place(found.after.series[row], found.after.time_ns[row]);
      EXPECT_LE(std::exchange(previous, place), place);
      const Write before = write_at(snapshot, found.before, row);
      changes[{before.key, before.time_ns}].emplace_back(before,
                                                         write_at(snapshot, found.after, row));
    }
  }
  return changes;
}

Changes changes_of(const Chain& chain) {
  Changes changes;
  Table table;
  for (const Tick& tick : chain.ticks()) {
    for (const Write& write : tick.writes) {
      Write& old = table.try_emplace({write.key, write.time_ns}, write).first->second;
      if (std::tie(old.type, old.bits, old.text) != std::tie(write.type, write.bits, write.text)) {
        changes[{write.key, write.time_ns}].emplace_back(old, write);
      }
      old = write;
    }
  }
  return changes;
}

void check_reads(const Snapshot& whole, const Chain& chain, fake::Scheduler& dice) {
  const Position position{dice.below(whole.position().value + 1)};
  const SnapshotPtr earlier = must(whole.as_of(position));
  ASSERT_EQ(earlier->position().value, position.value / 3 * 3);
  for (const Snapshot* snapshot : {&whole, earlier.get()}) {
    Selection selection = everything(*snapshot);
    if (dice.chance(0.7)) std::erase_if(selection.series, [&](auto) { return dice.chance(0.5); });
    const auto some_time = [&] { return chain.now_ns() - dice.below(60) * kSecondNs; };
    if (dice.chance(0.4)) selection.from_ns = some_time();
    if (dice.chance(0.4)) selection.to_ns = some_time();
    const Table expected = selected(chain.table_at(snapshot->position()), *snapshot, selection);
    Table found;
    for (const Selection& part : split(selection, 1 + dice.below(3))) {
      found.merge(must(read_table(*snapshot, part)));
    }
    ASSERT_EQ(found, expected);
    for (auto& [place, write] : found) write.position = {};
    ASSERT_EQ(must(read_table(*snapshot, selection, false)), found);
    ASSERT_EQ(newest(*snapshot, selection), last_of_each(expected));
  }
}

TEST(Snapshot, EveryReadMatchesTheModelThroughSealingAndCompaction) {
  for (uint64_t seed = 0; seed < 12 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    World world(seed);
    Node node(world, "a");
    Chain chain(seed);
    SnapshotPtr old = node.store->snapshot();
    for (int tick = 0; tick < 120; ++tick) {
      chain.add_random(1, seed == 0 && tick % 30 == 0 ? 30'000 : 12);
      node.offer(chain.live.back());
      if (tick % 10 == 0) world.scheduler.run_for(1s);
      if (seed == 0 && tick % 10 != 0) continue;
      check_reads(*node.store->snapshot(), chain, world.scheduler);
      if (tick % 40 == 0)
        check_reads(*std::exchange(old, node.store->snapshot()), chain, world.scheduler);
    }
    EXPECT_LT(node.store->stats().file_count, chain.sealed.size());
    EXPECT_EQ(changes_of(*node.store->snapshot()), changes_of(chain));
  }
}

class SnapshotTest : public testing::Test {
 protected:
  SnapshotPtr load() {
    node.offer(chain.live);
    world.scheduler.run_for(3s);
    return node.store->snapshot();
  }

  World world;
  Chain chain{1};
  Node node{world, "a"};
};

TEST_F(SnapshotTest, BundlesOfLiveSpansChangeNoAnswer) {
  for (int tick = 0; tick < 300; ++tick) {
    node.offer(chain.add(
        {.writes = {integer("a", kStartNs + tick % 50, tick)}, .closes_seal = tick == 290}));
    check_reads(*node.store->snapshot(), chain, world.scheduler);
  }
  EXPECT_EQ(node.store->spans_after(end_of(chain.live[290])).size(), 9);
}

TEST_F(SnapshotTest, SummariesStandOnlyForUntouchedBlocks) {
  Tick tick{.closes_seal = true};
  for (int64_t i = 0; i < 60'000; ++i) tick.writes.push_back(integer("a", i, i % 1000));
  chain.add(tick);
  chain.add({.writes = {integer("a", 9'000, 7)}, .erasure = Erasure{{"a"}, 30'000, 30'010}});
  const SnapshotPtr snapshot = load();
  const Selection selection{{0}, 100, 59'000};

  double sum = 0;
  size_t count = 0;
  size_t summarized = 0;
  const auto scan = snapshot->scan(selection, {.summarizes = [](auto&) { return true; }});
  for (Rows rows; must(scan->next(rows));) {
    for (const uint64_t bits : rows.bits) sum += static_cast<double>(bits);
    for (const RunSummary& run : scan->summaries()) {
      sum += run.values.sum;
      summarized += run.row_count;
    }
    count += rows.size();
  }
  const Table expected = selected(chain.table_at(chain.last().position), *snapshot, selection);
  for (const auto& [place, write] : expected) sum -= static_cast<double>(write.bits);
  EXPECT_EQ(sum, 0);
  EXPECT_EQ(count + summarized, expected.size());
  EXPECT_GT(summarized, count);
  for (const int64_t to_ns : {9'000, 30'005, 45'000, 70'000}) {
    const Selection before{.series = {0}, .to_ns = to_ns};
    EXPECT_EQ(newest(*snapshot, before),
              last_of_each(selected(table_of(snapshot), *snapshot, before)));
  }
}

TEST_F(SnapshotTest, ATimestampRewrittenAcrossManyBlocksGivesOneRow) {
  Tick tick{.closes_seal = true};
  for (uint64_t i = 0; i < 30'000; ++i) tick.writes.push_back(integer("a", 5, i));
  chain.add(tick);
  const SnapshotPtr snapshot = load();
  EXPECT_EQ(table_of(snapshot), chain.table_at(chain.last().position));
  EXPECT_EQ(changes_of(*snapshot).begin()->second.size(), 29'999);
  EXPECT_EQ(newest(*snapshot, everything(*snapshot)).at("a").bits, 29'999);
}

TEST_F(SnapshotTest, CorrectionsTooLargeToSortInMemoryAreListedAllTheSame) {
  for (char letter = 'a'; letter <= 'z'; ++letter) {
    chain.add({.writes = {{"text", 1, ValueType::string, 0, std::string(700'000, letter)},
                          integer("a", letter % 2, letter)}});
  }
  EXPECT_TRUE(changes_of(*load()) == changes_of(chain));
}

TEST_F(SnapshotTest, AWrongClockLosesNothingAndDoesNotDriveTheNewestValue) {
  chain.add({.writes = {integer("a", kStartNs + 9 * kYearNs, 1), integer("a", kStartNs, 2),
                        integer("lost", kStartNs + 9 * kYearNs, 3)}});
  chain.add({.writes = {integer("a", 17, 4)}, .closes_seal = true});
  const SnapshotPtr snapshot = load();
  EXPECT_EQ(table_of(snapshot).size(), 4);
  for (int again = 0; again < 2; ++again) {
    EXPECT_EQ(newest(*snapshot, everything(*snapshot)).at("a").bits, 2);
    EXPECT_EQ(newest(*snapshot, everything(*snapshot)).at("lost").bits, 3);
  }
  EXPECT_EQ(newest(*snapshot, {.series = {0}, .to_ns = kStartNs + 10 * kYearNs}).at("a").bits, 1);
  EXPECT_EQ(must(snapshot->newest_plausible({.series = {0}, .to_ns = kStartNs + 10 * kYearNs}))
                .rows.bits.at(0),
            2);
  EXPECT_EQ(must(snapshot->newest_plausible(everything(*snapshot))).passed_over_ns,
            (std::map<SeriesId, int64_t>{{0, kStartNs + 9 * kYearNs}}));
}

TEST_F(SnapshotTest, TheNewestValueStaysCorrectedOnAReplicaThatWasAheadOfABreak) {
  chain.add({.writes = {integer("a", kStartNs, 1)}});
  const Position old_last = chain.last().position;
  chain.add_seals(1);
  node.offer(chain.sealed);
  Chain rebuilt(2);
  rebuilt.add({.writes = {integer("c", kStartNs, 0), integer("a", kStartNs, 2)}});
  ASSERT_EQ(node.start_lineage({old_last, rebuilt.lineage()}), ok());
  node.offer(rebuilt.live);
  const SnapshotPtr snapshot = node.store->snapshot();
  for (int again = 0; again < 2; ++again) {
    EXPECT_EQ(newest(*snapshot, everything(*snapshot)).at("a").bits, 2) << again;
  }
}

TEST_F(SnapshotTest, AClockThatSteppedBackHidesNoNewestValueUntilItIsAccepted) {
  chain.add({.writes = {integer("a", kStartNs, 1)}});
  chain.clock_error_ns = -kYearNs;
  chain.add({.writes = {integer("b", kStartNs - kYearNs, 0)}});
  chain.add({.writes = {integer("a", kStartNs + kSecondNs, 2)}});
  const SnapshotPtr snapshot = load();
  EXPECT_EQ(newest(*snapshot, everything(*snapshot)).at("a").bits, 2);
}

TEST_F(SnapshotTest, ACorrectionUnderAClockThatSteppedBackIsStillTheNewestValue) {
  chain.add({.writes = {integer("a", kStartNs, 1)}});
  chain.clock_error_ns = -kYearNs;
  chain.add({.accepts_clock = true});
  chain.add({.writes = {integer("a", kStartNs, 2), integer("a", kStartNs + kSecondNs, 3)}});
  const SnapshotPtr snapshot = load();
  for (int again = 0; again < 2; ++again) {
    EXPECT_EQ(newest(*snapshot, everything(*snapshot)).at("a").bits, 2) << again;
  }
}

TEST_F(SnapshotTest, ListsDeletionsAuditEventsAndWriteTimes) {
  chain.add_seals(2);
  chain.add({.erasure = Erasure{{"b"}, 1, 2}, .closes_seal = true});
  load();
  node.power_cycle();
  const SnapshotPtr snapshot = node.store->snapshot();
  EXPECT_EQ(snapshot->deletions({0, 1}), (std::vector<Deletion>{{Position{15}, {1}, 1, 2}}));
  EXPECT_EQ(snapshot->audit().at(0).position, Position{15});
  EXPECT_TRUE(must(snapshot->as_of(Position{14}))->audit().empty());
  EXPECT_EQ(
      must(snapshot->boundaries_at({Position{10}, Position{3}, Position{15}})),
      (std::vector{chain.live[2]->header().last, chain.live[0]->header().last, chain.last()}));
  EXPECT_FALSE(snapshot->as_of(Position{16}).ok());
}

TEST_F(SnapshotTest, ReadsMoreFilesThanMayBeOpenOrDecoded) {
  node.options.compact = false;
  node.start();
  for (size_t seal = 0; seal < 2 * storage::SpanFile::kOpenMax; ++seal) {
    if (seal % 8 == 0) chain.add_random(1);
    if (seal % 100 == 99) {
      // A long text makes the share that a parked cursor keeps of this block a few rows.
      chain.add({.writes = {{"text", 1, ValueType::string, 0, std::string(500'000, 'x')}}});
      chain.add_random(1, 200);
    }
    chain.add({.writes = {integer("a", seal % 5, seal), integer("a", chain.now_ns(), 1),
                          integer("b", 3, seal)},
               .closes_seal = true});
  }
  node.offer(chain.sealed);
  EXPECT_EQ(node.table(), chain.table_at(chain.last().position));
  EXPECT_EQ(changes_of(*node.store->snapshot()), changes_of(chain));
  for (int round = 0; round < 3; ++round)
    check_reads(*node.store->snapshot(), chain, world.scheduler);
}

TEST_F(SnapshotTest, OverlappingDeletionsHideOnlyWhatWasWrittenBeforeEach) {
  const std::vector<std::vector<std::string>> sets{{"a"}, {"a", "b"}, {"a", "c"}, {"a", "b", "c"}};
  for (uint64_t round = 0; round < 80; ++round) {
    Tick tick{.closes_seal = round % 9 == 8};
    for (const char* key : {"a", "b", "c", "a", "b", "c"}) {
      tick.writes.push_back(integer(key, chain.random() % 60, round));
    }
    const auto from_ns = static_cast<int64_t>(chain.random() % 60);
    const auto to_ns = static_cast<int64_t>(from_ns + chain.random() % 12);
    tick.erasure = Erasure{sets[chain.random() % sets.size()], from_ns, to_ns};
    node.offer(chain.add(std::move(tick)));
    world.scheduler.run_for(100ms);
    check_reads(*node.store->snapshot(), chain, world.scheduler);
  }
}

TEST_F(SnapshotTest, AReadThatFindsNoRowsStillReportsProgressAndCanBeStopped) {
  Tick tick{.erasure = Erasure{{"a"}, 0, 100'000}, .closes_seal = true};
  for (int64_t i = 0; i < 100'000; ++i) tick.writes.push_back(integer("a", i / 2, i / 2));
  chain.add(tick);
  int reports = 0;
  const Snapshot snapshot = load()->reporting_to(
      [&] { return ++reports % 5 == 0 ? unavailable("the client has left") : ok(); });
  Rows rows;
  Corrections corrections;
  EXPECT_TRUE(absl::IsUnavailable(snapshot.scan({{0}})->next(rows).status()));
  EXPECT_TRUE(absl::IsUnavailable(snapshot.corrections({{0}})->next(corrections).status()));
  EXPECT_TRUE(absl::IsUnavailable(snapshot.newest({{0}}).status()));
  EXPECT_EQ(reports, 15);
}

TEST_F(SnapshotTest, AScanKeepsOnlyItsShareWhileOthersHoldAllMemory) {
  using storage::ScanMemory;
  node.options.compact = false;
  node.start();
  for (int64_t seal = 0; seal < 20; ++seal) {
    Tick tick{.closes_seal = seal < 15};
    for (int row = 0; row < 4000; ++row) {
      tick.writes.push_back({fmt::format("s{}", row / 40), seal * 30 + row % 40});
    }
    chain.add(std::move(tick));
  }
  const SnapshotPtr snapshot = load();
  const auto bytes_held = [&] {
    const size_t before = ScanMemory::total_bytes();
    const auto scan = snapshot->scan(everything(*snapshot));
    Rows rows;
    must(scan->next(rows));
    return ScanMemory::total_bytes() - before;
  };
  const size_t alone = bytes_held();
  std::vector<ScanMemory> others(100'000);
  others.front().hold(ScanMemory::kBytesMax + 1);
  EXPECT_LT(bytes_held(), alone / 4);
  EXPECT_EQ(table_of(snapshot), chain.table_at(snapshot->position()));
}

TEST_F(SnapshotTest, KeepsItsFilesUntilItIsGone) {
  chain.add_seals(8);
  SnapshotPtr snapshot = load();
  chain.add_seals(4);
  load();
  EXPECT_EQ(node.span_files().size(), 8 + 1 + 4);
  EXPECT_EQ(table_of(snapshot), chain.table_at(snapshot->position()));
  snapshot.reset();
  world.scheduler.run_for(2s);
  EXPECT_EQ(node.span_files().size(), 1 + 4);
}

}  // namespace
}  // namespace weir::test_store
