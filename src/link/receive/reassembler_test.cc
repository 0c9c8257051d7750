#include "link/receive/reassembler.h"

#include <gtest/gtest.h>

#include "fake/machine.h"
#include "link/format/cut_span.h"
#include "span/test_spans.h"

namespace weir {
namespace {

constexpr uint32_t kParity = 4;

class ReassemblerTest : public testing::Test {
 protected:
  void start(uint64_t spool_bytes_max = 1 << 30) {
    reassembler_.emplace(machine_, machine_.disk,
                         ReassemblerOptions{.folder = "/spool", .spool_bytes_max = spool_bytes_max},
                         [this](const SpanLabel&, const SharedBytes& bytes, Task done) {
                           delivered_.push_back(*bytes);
                           done();
                         });
  }

  SpanPtr sealed_span(uint64_t tick, size_t rows) {
    SpanContents contents = test_spans::contents(0, tick, 20);
    contents.header.kind = SpanKind::sealed;
    return *encode_span(contents, test_spans::History(tick, 20).tick(tick, rows));
  }

  // By stripe, then shard.
  static std::vector<Packet> packets_of(const SpanPtr& span, uint32_t parity = kParity) {
    const auto cut_span = std::make_shared<CutSpan>(span, 256, parity);
    std::vector<Packet> packets;
    for (uint32_t stripe = 0; stripe < cut_span->shape().stripes(); ++stripe) {
      for (uint32_t shard = 0; shard < cut_span->shards_per_stripe(); ++shard) {
        packets.push_back(cut(std::vector{ShardOrder{cut_span, stripe, shard}}).packets.at(0));
      }
    }
    return packets;
  }

  void add(std::span<const Packet> packets) {
    for (const Packet& packet : packets) reassembler_->add(packet);
    scheduler_.run_for(1s);
  }

  fake::Scheduler scheduler_{1};
  fake::Network network_{scheduler_};
  fake::Machine machine_{network_, "office"};
  std::optional<Reassembler> reassembler_;
  std::vector<std::string> delivered_;
};

TEST_F(ReassemblerTest, AnyShardsAsManyAsTheDataGiveTheSpanInAnyOrder) {
  start();
  std::mt19937_64 random(1);
  for (uint64_t tick = 1; tick <= 40; ++tick) {
    const SpanPtr span = sealed_span(tick, tick * tick * 4);
    std::vector<Packet> packets = packets_of(span);
    std::ranges::shuffle(packets, random);
    std::map<uint32_t, uint32_t> lost;
    std::erase_if(packets, [&](const Packet& shard) {
      return ++lost[shard.label.terms[0].stripe] <= kParity;
    });
    add(std::span(packets).subspan(1));
    ASSERT_EQ(delivered_.size(), tick - 1);
    add(std::span(packets).first(1));
    ASSERT_EQ(delivered_.size(), tick);
    EXPECT_EQ(delivered_.back(), **span->bytes());
  }
  EXPECT_GT(reassembler_->stats().rebuilt_shards, 100);
  EXPECT_EQ(reassembler_->stats().spool_bytes, 0);
  EXPECT_TRUE(machine_.disk.list("/spool")->empty());
}

TEST_F(ReassemblerTest, TurnsWithDifferentParityCombine) {
  start();
  const SpanPtr span = sealed_span(1, 500);
  const std::vector<Packet> light = packets_of(span, 2);
  const std::vector<Packet> heavy = packets_of(span, 12);
  ASSERT_EQ(light.size(), 34);
  add(std::span(light).last(22));
  EXPECT_FALSE(reassembler_->wants(heavy[33].label));
  add(std::span(heavy).last(10));
  EXPECT_EQ(delivered_, std::vector{**span->bytes()});
}

TEST_F(ReassemblerTest, WrongShardNeverYieldsASpanAndTheNextTurnDoes) {
  start();
  const std::vector<Packet> packets = packets_of(sealed_span(1, 500));
  std::vector<Packet> mixed = packets;
  mixed[3].bytes = mixed[4].bytes;
  add(mixed);
  EXPECT_TRUE(delivered_.empty());
  EXPECT_EQ(reassembler_->stats().failed_spans, 1);
  add(packets);
  EXPECT_EQ(delivered_.size(), 1);
}

TEST_F(ReassemblerTest, FullSpoolMakesRoomForTheNearestSpan) {
  const SpanPtr near = sealed_span(1, 500);
  const std::vector<Packet> far = packets_of(sealed_span(9, 500));
  const uint64_t bound = near->size_bytes() * 11 / 10;
  start(bound);
  add(std::span(far).first(20));
  const std::vector<Packet> packets = packets_of(near);
  add(std::span(packets).first(31));
  add(std::span(far).first(20));
  EXPECT_LE(reassembler_->stats().spool_bytes, bound);
  add(std::span(packets).last(1));
  EXPECT_EQ(delivered_, std::vector{**near->bytes()});
}

TEST_F(ReassemblerTest, FullDiskLosesShardsButNotTheChain) {
  start();
  const std::vector<Packet> packets = packets_of(sealed_span(1, 500));
  machine_.disk.faults.capacity_bytes = 1000;
  add(packets);
  EXPECT_TRUE(delivered_.empty());
  machine_.disk.faults = {};
  add(packets);
  EXPECT_EQ(delivered_.size(), 1);
  EXPECT_EQ(reassembler_->stats().queue_bytes, 0);
}

TEST_F(ReassemblerTest, UnwantedSpansLeaveTheSpool) {
  start();
  const std::vector<Packet> packets = packets_of(sealed_span(1, 500));
  add(std::span(packets).first(5));
  reassembler_->retain([](const SpanLabel&) { return false; });
  scheduler_.run_for(1s);
  EXPECT_EQ(reassembler_->stats().partial_spans, 0);
  EXPECT_TRUE(machine_.disk.list("/spool")->empty());
}

}  // namespace
}  // namespace weir
