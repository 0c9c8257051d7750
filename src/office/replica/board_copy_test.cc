// Real stores under a real board.
#include "office/replica/board_copy.h"

#include <gtest/gtest.h>

#include "board/node.h"
#include "store/test_node.h"

namespace weir::office {
namespace {

using test_store::end_of;
using test_store::part;

class BoardCopyTest : public testing::Test {
 protected:
  // A machine with a store and a board node, wired as an office node would.
  struct Host {
    Host(test_store::World& world, const NodeName& name) : store(world, name) {}

    test_store::Node store;
    std::unique_ptr<board::Node> node;
    std::unique_ptr<BoardCopy> copy;
    size_t reports = 0;
  };

  BoardCopyTest() {
    for (const char* name : {"a", "b", "c"}) hosts_.emplace_back(world_, name);
  }
  ~BoardCopyTest() override {
    for (Host& host : hosts_) stop(host);
  }

  void start_all() {
    for (Host& host : hosts_) start(host);
    world_.scheduler.run_for(2s);
  }
  void start(Host& host) {
    host.store.start();
    fake::Machine& machine = host.store.machine;
    host.node = board::Node::open(machine.environment(), {"/board"}).value();
    host.copy = std::make_unique<BoardCopy>(machine, host.store.office(), [&host] {
      ++host.reports;
      host.node->report("s01", host.copy->last_report().value());
    });
    const board::Seed seed{
        {{"a", {}}, {"b", {}}, {"c", {}}},
        {"a", "b", "c"},
        1,
        share(""),
        {{.name = "s01", .replicas = {"a", "b", "c"}, .standing = board::Standing::inherited}}};
    host.node->start(seed, [&host](const board::Board&, const board::Board& settled) {
      host.copy->follow(settled.chains[0]);
    });
    host.store.store->on_change([&host] { advance(host); });
    tick(host);
  }
  static void advance(Host& host) {
    if (host.store.options.retention > 0s) test_store::Node::decide({&host.store}, 1);
    host.copy->advance(host.store.office().breaks().size(), std::nullopt);
  }
  static void tick(Host& host) {
    advance(host);
    host.store.machine.after(100ms, [&host] { tick(host); });
  }
  static void stop(Host& host) {
    host.store.machine.lose_power();
    host.copy.reset();
    host.node.reset();
  }
  void empty_the_store_of(Host& host) {
    stop(host);
    host.store.stop();
    ASSERT_EQ(host.store.machine.disk.remove("data"), ok());
    start(host);
  }

  // Of a statement that begins half a second from now.
  board::Chain shown() {
    world_.scheduler.run_for(500ms);
    return world_
        .wait<Result<board::BoardPtr>>([&](const auto& done) { a().node->pass_barrier(done); })
        .value()
        ->chains[0];
  }
  Result<SnapshotPtr> read(Host& host, const board::Chain& chain) {
    return world_.wait<Result<SnapshotPtr>>(
        [&](const auto& done) { host.copy->read(chain.ruling, chain.point, done); });
  }
  void rule(uint64_t ruling) {
    for (Host& host : hosts_) {
      if (!host.node->state().is_clerk) continue;
      board::Edit edit{.chains = {{.name = "s01", .ruling = ruling}}};
      EXPECT_TRUE(world_
                      .wait<Result<board::BoardPtr>>([&](const auto& done) {
                        host.node->edit([&](const auto&, const auto&) { return edit; }, done);
                      })
                      .ok());
    }
  }

  Host& a() { return hosts_[0]; }
  Host& b() { return hosts_[1]; }
  Host& c() { return hosts_[2]; }

  test_store::World world_;
  std::deque<Host> hosts_;
  test_store::Chain plant_{1};
};

TEST_F(BoardCopyTest, AnyReplicaThatHasThePointShowsExactlyItsRowsAndSeries) {
  start_all();
  plant_.add_random(120);
  std::array<size_t, 3> offered{};
  for (int round = 0; round < 25; ++round) {
    for (size_t host = 0; host < 3; ++host) {
      const size_t more = std::min(plant_.live.size(), offered[host] + world_.scheduler.below(12));
      hosts_[host].store.offer(part(plant_.live, std::exchange(offered[host], more), more));
    }
    std::array<size_t, 3> sorted = offered;
    std::ranges::sort(sorted);
    if (sorted[1] == 0) continue;
    const SpanHeader& second = plant_.live[sorted[1] - 1]->header();
    const board::Chain chain = shown();
    ASSERT_EQ(chain.point.position, second.last.position);
    for (size_t host = 0; host < 3; ++host) {
      const Result<SnapshotPtr> snapshot = read(hosts_[host], chain);
      ASSERT_EQ(snapshot.ok(), offered[host] >= sorted[1]);
      if (!snapshot.ok()) continue;
      EXPECT_EQ(test_store::table_of(*snapshot), plant_.table_at(second.last.position));
      EXPECT_EQ((*snapshot)->series_count(), second.series_after);
    }
  }
}

TEST_F(BoardCopyTest, APointMayLieInsideAnotherReplicasFile) {
  start_all();
  plant_.add_seals(30);
  a().store.offer(plant_.sealed);
  b().store.offer(part(plant_.live, 0, 7));
  const board::Chain chain = shown();
  EXPECT_EQ(chain.point.position, end_of(plant_.live[6]));
  EXPECT_EQ(test_store::table_of(read(a(), chain).value()), plant_.table_at(chain.point.position));
}

TEST_F(BoardCopyTest, StatementsShareTheSnapshotOfAPointWhileTheReplicaMovesOn) {
  start_all();
  plant_.add_seals(2);
  for (Host* host : {&a(), &b()}) host->store.offer(part(plant_.live, 0, 2));
  const board::Chain chain = shown();
  const SnapshotPtr first = read(a(), chain).value();
  a().store.offer(plant_.live[2]);
  EXPECT_EQ(read(a(), chain).value(), first);
}

TEST_F(BoardCopyTest, AReplicaReportsOnceForEachSpanAndNeverWhileItIsIdle) {
  start_all();
  plant_.add_seals(10);
  const size_t before = a().reports;
  for (const SpanPtr& span : plant_.live) {
    for (Host& host : hosts_) host.store.offer(span);
    world_.scheduler.run_for(72ms);
  }
  world_.scheduler.run_for(10s);
  EXPECT_EQ(a().reports - before, plant_.live.size());
}

TEST_F(BoardCopyTest, ALongerRivalOnTwoReplicasDoesNotReplaceWhatWasShown) {
  start_all();
  plant_.add_seals(1);
  test_store::Chain rival = plant_;
  rival.random.seed(2);
  plant_.add_seals(1);
  rival.add_seals(3);
  for (Host* host : {&a(), &b()}) host->store.offer(plant_.live);
  c().store.offer(rival.live);
  ASSERT_EQ(shown().point.hash, plant_.last().hash);

  empty_the_store_of(b());
  b().store.offer(rival.live);
  world_.scheduler.run_for(2s);
  const board::Chain chain = shown();
  EXPECT_EQ(chain.point.hash, plant_.last().hash);
  EXPECT_TRUE(read(a(), chain).ok());
  EXPECT_TRUE(absl::IsUnavailable(read(b(), chain).status()));
}

TEST_F(BoardCopyTest, ThreeReplicasThatReturnEmptyRefuseUntilTheSpansReturn) {
  start_all();
  plant_.add_seals(3);
  for (Host& host : hosts_) host.store.offer(plant_.live);
  ASSERT_EQ(shown().point.position, plant_.last().position);
  for (Host& host : hosts_) empty_the_store_of(host);
  world_.scheduler.run_for(2s);
  EXPECT_EQ(shown().standing, board::Standing::lost);
  EXPECT_FALSE(read(a(), shown()).ok());

  plant_.add_seals(1);
  c().store.offer(plant_.sealed);
  const board::Chain chain = shown();
  EXPECT_EQ(test_store::table_of(read(c(), chain).value()),
            plant_.table_at(end_of(plant_.sealed[2])));
}

// As after an upgrade: a and c had shown all, and c is now on an old disk.
TEST_F(BoardCopyTest, TheFirstPointIsNoLowerThanAnyReplicaStood) {
  plant_.add_seals(5);
  a().store.offer(plant_.sealed);
  b().store.offer(part(plant_.live, 0, 3));
  c().store.offer(part(plant_.live, 0, 5));
  start_all();
  EXPECT_EQ(shown().standing, board::Standing::inherited);
  c().store.offer(plant_.sealed);
  const board::Chain chain = shown();
  EXPECT_EQ(test_store::table_of(read(a(), chain).value()),
            plant_.table_at(plant_.last().position));
}

TEST_F(BoardCopyTest, ARulingStopsThePointUntilTwoReplicasHaveItsBreak) {
  start_all();
  plant_.add_seals(2);
  for (Host& host : hosts_) host.store.offer(part(plant_.live, 0, 2));
  const board::Chain before = shown();
  rule(1);
  for (Host* host : {&b(), &c()}) host->store.offer(plant_.live[2]);
  EXPECT_EQ(shown().point, before.point);

  test_store::Chain successor(2);
  const LineageBreak facts{.old_last = before.point.position, .lineage = successor.lineage()};
  empty_the_store_of(b());
  b().store.offer(part(plant_.live, 0, 2));
  for (Host* host : {&a(), &b()}) ASSERT_EQ(host->store.start_lineage(facts), ok());
  world_.scheduler.run_for(2s);
  EXPECT_EQ(read(a(), shown()).value()->position(), a().store.store->position());
  EXPECT_FALSE(read(c(), shown()).ok());

  successor.add_random(20);
  a().store.offer(successor.live);
  b().store.offer(part(successor.live, 0, 9));
  const board::Chain after = shown();
  EXPECT_EQ(test_store::table_of(read(a(), after).value()), b().store.table());
}

TEST_F(BoardCopyTest, APointInAnEraThatIsStillFilledCountsThatErasSeries) {
  start_all();
  plant_.add_random(20);
  const Position end = plant_.live.back()->header().last.position;
  const test_store::Chain successor(2);
  rule(1);
  a().store.offer(part(plant_.live, 0, 15));
  b().store.offer(part(plant_.live, 0, 9));
  for (Host& host : hosts_)
    ASSERT_EQ(host.store.start_lineage({.old_last = end, .lineage = successor.lineage()}), ok());
  const SpanHeader& second = plant_.live[8]->header();
  const board::Chain chain = shown();
  ASSERT_EQ(chain.point.position, second.last.position);
  EXPECT_EQ(chain.point.series, second.series_after);
  const SnapshotPtr rewound = read(a(), chain).value();
  EXPECT_EQ(rewound->series_count(), read(b(), chain).value()->series_count());
  EXPECT_EQ(test_store::table_of(rewound), plant_.table_at(second.last.position));
}

TEST_F(BoardCopyTest, AChainGoesOnAfterItsPointHasExpired) {
  for (Host& host : hosts_) host.store.options.retention = 10s;
  start_all();
  plant_.add_seals(1);
  for (Host& host : hosts_) host.store.offer(plant_.live);
  const board::Chain before = shown();
  plant_.add_seals(40);
  world_.network.faults.loss = 1;
  for (Host& host : hosts_) host.store.offer(plant_.sealed);
  world_.scheduler.run_for(5s);
  ASSERT_FALSE(read(a(), before).ok());
  for (Host& host : hosts_) stop(host);
  world_.network.faults.loss = 0;
  start_all();
  EXPECT_EQ(read(a(), shown()).value()->position(), plant_.last().position);
}

}  // namespace
}  // namespace weir::office
