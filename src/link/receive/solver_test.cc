#include "link/receive/solver.h"

#include <gtest/gtest.h>

#include "fake/disk.h"
#include "link/format/test_old_packets.h"
#include "span/test_spans.h"

namespace weir {
namespace {

constexpr uint32_t kParity = 4;
using Shards = std::vector<Packet>;
using test_old_packets::overlay;

class SolverTest : public testing::Test {
 protected:
  SolverTest() { start(); }

  void start(uint64_t bytes_max = 1 << 30) {
    shelf_.emplace(disk_, "/spool/kept");
    ASSERT_EQ(shelf_->recover(), ok());
    solver_.emplace(disk_, *shelf_, "/spool", bytes_max);
    ASSERT_EQ(solver_->recover(), ok());
  }

  static SpanPtr sealed_span(uint64_t tick, size_t rows = 500) {
    SpanContents contents = test_spans::contents(tick - 1, tick, 20);
    contents.header.kind = SpanKind::sealed;
    contents.names = test_spans::contents(0, tick, 20).names;
    return *encode_span(contents, test_spans::History(tick, 20).tick(tick, rows));
  }

  // By stripe, then shard.
  static Shards shards_of(const SpanPtr& span, uint32_t parity = kParity) {
    const uint32_t shard_bytes = std::min<uint64_t>((span->size_bytes() + 31) / 32, 256);
    return test_old_packets::shards_of(span, shard_bytes, parity);
  }

  void add(std::span<const Packet> packets) {
    for (const Packet& packet : packets) solver_->add(packet.label, *packet.bytes).IgnoreError();
    solver_->solve(UINT64_MAX);
  }

  // As if it had been fetched from an office.
  void adopt(const SpanPtr& span) {
    ASSERT_EQ(publish_file(disk_, "/spool/stored", **span->bytes()), ok());
    ASSERT_EQ(shelf_->keep(id_of(*span), "/spool/stored"), ok());
    solver_->note_whole(id_of(*span));
    solver_->solve(UINT64_MAX);
  }

  bool has(const SpanPtr& span) {
    const std::optional<std::string> path = shelf_->path_of(id_of(*span));
    return path && read_file(disk_, *path).value() == **span->bytes();
  }

  fake::Scheduler scheduler_{1};
  fake::Disk disk_{scheduler_};
  std::optional<FolderShelf> shelf_;
  std::optional<Solver> solver_;
  const SpanPtr a_ = sealed_span(1);
  const SpanPtr b_ = sealed_span(2, 400);
  const SpanPtr c_ = sealed_span(3, 600);
};

TEST_F(SolverTest, AnyShardsAsManyAsTheDataGiveTheSpanInAnyOrder) {
  std::mt19937_64 random(1);
  for (uint64_t tick = 1; tick <= 40; ++tick) {
    const SpanPtr span = sealed_span(tick, tick * tick * 4);
    std::vector<Packet> packets = overlay(shards_of(span));
    std::ranges::shuffle(packets, random);
    std::map<uint32_t, uint32_t> lost;
    std::erase_if(packets,
                  [&](const Packet& one) { return ++lost[one.label.terms[0].stripe] <= kParity; });
    add(std::span(packets).subspan(1));
    ASSERT_FALSE(has(span));
    add(std::span(packets).first(1));
    ASSERT_TRUE(has(span));
  }
  EXPECT_GT(solver_->stats().rebuilt_shards, 100);
  EXPECT_EQ(solver_->stats().partial_bytes, 0);
  EXPECT_TRUE(disk_.list("/spool/partial")->empty());
}

TEST_F(SolverTest, TurnsWithDifferentParityCombine) {
  const std::vector<Packet> light = overlay(shards_of(a_, 2));
  const std::vector<Packet> heavy = overlay(shards_of(a_, 12));
  ASSERT_EQ(light.size(), 34);
  add(std::span(light).last(22));
  const uint64_t before = solver_->stats().partial_bytes;
  add({&heavy[33], 1});
  EXPECT_EQ(solver_->stats().partial_bytes, before);
  add(std::span(heavy).last(10));
  EXPECT_TRUE(has(a_));
}

TEST_F(SolverTest, APacketWaitsUntilAllButOneOfItsTermsAreKnown) {
  add(overlay(shards_of(c_), {shards_of(b_), shards_of(a_)}));
  add(overlay(shards_of(b_), {shards_of(a_)}));
  EXPECT_GT(solver_->stats().unsolved_bytes, c_->size_bytes());
  EXPECT_TRUE(shelf_->spans().empty());
  adopt(a_);
  EXPECT_TRUE(has(b_) && has(c_));
  EXPECT_EQ(solver_->stats().unsolved_bytes, 0);
  EXPECT_TRUE(disk_.list("/spool/unsolved")->empty());
}

TEST_F(SolverTest, RandomOverlaysSolveInAnyOrderThroughRestarts) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    disk_.restore({});
    start();
    std::mt19937_64 random(seed);
    std::vector<SpanPtr> spans;
    std::vector<Shards> earlier;
    std::vector<Packet> packets;
    for (uint64_t tick = 1; tick <= 6; ++tick) {
      spans.push_back(sealed_span(tick, 1 + random() % 3000));
      Shards own = shards_of(spans.back());
      std::vector<Shards> below;
      std::ranges::sample(earlier, std::back_inserter(below), random() % 4, random);
      for (Shards& shards : below) std::ranges::shuffle(shards, random);
      earlier.push_back(own);
      std::ranges::shuffle(own, random);
      own.resize(own.size() - kParity);
      std::ranges::copy(overlay(own, below), std::back_inserter(packets));
    }
    std::ranges::shuffle(packets, random);
    for (const Packet& packet : packets) {
      add({&packet, 1});
      if (random() % 50 == 0) start();
    }
    solver_->solve(UINT64_MAX);
    for (const SpanPtr& span : spans) ASSERT_TRUE(has(span)) << seed;
    EXPECT_EQ(solver_->stats().unsolved_bytes, 0);
  }
}

TEST_F(SolverTest, APowerCutCostsShardsButSpoilsNone) {
  const std::vector<Packet> plain = overlay(shards_of(a_));
  const std::vector<Packet> mixed = overlay(shards_of(b_), {shards_of(a_)});
  for (int cuts = 0; cuts < 20; ++cuts) {
    disk_.restore({});
    start();
    add(mixed);
    add(std::span(plain).last(20));
    disk_.lose_power();
    start();
    add(plain);
    add(mixed);
    ASSERT_TRUE(has(a_) && has(b_));
    ASSERT_EQ(solver_->stats().failed_spans, 0);
  }
}

TEST_F(SolverTest, WrongShardNeverYieldsASpanAndTheNextTurnDoes) {
  const std::vector<Packet> packets = overlay(shards_of(a_));
  std::vector<Packet> mixed(packets.begin(), packets.end() - kParity);
  mixed[3].bytes = mixed[4].bytes;
  add(mixed);
  EXPECT_TRUE(shelf_->spans().empty());
  EXPECT_EQ(solver_->stats().failed_spans, 1);
  add(packets);
  EXPECT_TRUE(has(a_));
}

TEST_F(SolverTest, ARottenKeptFileIsFoundOutAndFetchedAgain) {
  adopt(a_);
  disk_.flip_bit(*shelf_->path_of(id_of(*a_)), 8 * 100);
  const std::vector<Packet> mixed = overlay(shards_of(b_), {shards_of(a_)});
  add(mixed);
  EXPECT_TRUE(shelf_->spans().empty());
  add(mixed);
  add(overlay(shards_of(a_)));
  EXPECT_TRUE(has(a_) && has(b_));
}

TEST_F(SolverTest, OtherBytesOfTheSameRangeCancelNothing) {
  adopt(sealed_span(1, 499));
  add(overlay(shards_of(b_), {shards_of(a_)}));
  EXPECT_EQ(solver_->stats().partial_spans, 0);
  add(overlay(shards_of(a_)));
  EXPECT_TRUE(has(a_) && has(b_));
}

TEST_F(SolverTest, FullSpoolMakesRoomForTheNearestSpan) {
  const std::vector<Packet> far = overlay(shards_of(sealed_span(9)));
  const uint64_t bound = a_->size_bytes() * 11 / 10;
  start(bound);
  add(std::span(far).first(20));
  const std::vector<Packet> packets = overlay(shards_of(a_));
  add(std::span(packets).first(31));
  add(std::span(far).first(20));
  EXPECT_LE(solver_->stats().partial_bytes, bound);
  add(std::span(packets).last(1));
  EXPECT_TRUE(has(a_));
  EXPECT_GT(solver_->stats().dropped_bytes, 0);
}

TEST_F(SolverTest, FullDiskLosesShardsButNotTheChain) {
  const std::vector<Packet> packets = overlay(shards_of(a_));
  disk_.faults.capacity_bytes = 1000;
  add(packets);
  EXPECT_TRUE(shelf_->spans().empty());
  EXPECT_GT(solver_->stats().dropped_bytes, 0);
  disk_.faults = {};
  add(packets);
  EXPECT_TRUE(has(a_));
  EXPECT_EQ(solver_->stats().partial_bytes, 0);
}

TEST_F(SolverTest, WhatHasLeftTheWindowStaysWhileAnUnsolvedPacketNeedsIt) {
  adopt(a_);
  add(overlay(shards_of(c_), {shards_of(b_), shards_of(a_)}));
  const Position a_last = a_->header().last.position;
  const auto needed = [&](const SpanId& span) { return span.range.last > a_last; };
  solver_->tidy(needed, b_->header().last.position);
  EXPECT_EQ(solver_->stats().cancels_after, a_->header().after.position);
  EXPECT_EQ(solver_->stats().unsolved_after, a_last);
  EXPECT_EQ(solver_->lacking(), (std::vector{id_of(*b_), id_of(*c_)}));
  solver_->tidy(needed, c_->header().last.position);
  EXPECT_EQ(solver_->stats().unsolved_bytes, 0);
  EXPECT_EQ(solver_->stats().cancels_after, std::nullopt);
}

TEST_F(SolverTest, UnwantedSpansLeaveTheSpool) {
  const std::vector<Packet> packets = overlay(shards_of(a_));
  add(std::span(packets).first(5));
  solver_->tidy([](const SpanId&) { return false; }, {});
  EXPECT_EQ(solver_->stats().partial_spans, 0);
  EXPECT_TRUE(disk_.list("/spool/partial")->empty());
}

// Each of two nodes has taken half of a span's shards, and the first then passes on what it holds.
TEST_F(SolverTest, AnEarlierReleasesPacketsOnTwoNodesAddUp) {
  const std::vector<Packet> packets = shards_of(a_, 0);
  FolderShelf other_shelf(disk_, "/other/kept");
  ASSERT_EQ(other_shelf.recover(), ok());
  Solver other(disk_, other_shelf, "/other", 1 << 30);
  ASSERT_EQ(other.recover(), ok());
  for (const Packet& packet : std::span(packets).first(packets.size() / 2))
    ASSERT_EQ(other.add(packet.label, *packet.bytes), ok());
  add(std::span(packets).subspan(packets.size() / 2));
  add(other.leftovers().next(UINT64_MAX));
  EXPECT_TRUE(has(a_));

  for (const Packet& packet : overlay(shards_of(c_), {shards_of(b_)}))
    ASSERT_EQ(other.add(packet.label, *packet.bytes), ok());
  adopt(b_);
  add(other.leftovers().next(UINT64_MAX));
  EXPECT_TRUE(has(c_));
}

}  // namespace
}  // namespace weir
