#include "link/format/cut_span.h"

#include <gtest/gtest.h>

#include "fake/disk.h"
#include "span/test_spans.h"

namespace weir {
namespace {

bool gives(const std::shared_ptr<CutSpan>& span, uint32_t stripe) {
  return cut(std::vector{ShardOrder{span, stripe}}).packets.size() == 1;
}

class CutSpanTest : public testing::Test {
 protected:
  std::shared_ptr<CutSpan> stored(uint64_t tick) {
    SpanContents contents = test_spans::contents(tick - 1, tick, 20);
    contents.header.kind = SpanKind::sealed;
    contents.names = test_spans::contents(0, tick, 20).names;
    const SpanPtr span = *encode_span(contents, test_spans::History(tick, 20).tick(tick, 2000));
    const std::string path = fmt::format("/{}", tick);
    EXPECT_EQ(publish_file(disk_, path, **span->bytes()), ok());
    return std::make_shared<CutSpan>(*Span::open(*disk_.open(path, OpenMode::read)), 512);
  }

  fake::Scheduler scheduler_{1};
  fake::Disk disk_{scheduler_};
};

TEST_F(CutSpanTest, ASpanThatIsDamagedAnywhereGivesNoShard) {
  const auto span = stored(1);
  disk_.flip_bit("/1", 4 * span->shape().size_bytes);
  EXPECT_FALSE(gives(span, 0));
}

TEST_F(CutSpanTest, DamageAfterTheFirstReadIsNotSent) {
  const auto span = stored(1);
  ASSERT_TRUE(gives(span, 1));
  disk_.flip_bit("/1", 8 * (span->shape().shard_bytes + 3));
  EXPECT_FALSE(gives(span, 1));
}

TEST_F(CutSpanTest, ADamagedSpanDoesNotHoldUpOthers) {
  const auto sound = stored(1);
  const auto damaged = stored(2);
  disk_.flip_bit("/2", 800);
  const CutPackets made = cut({{damaged, 0, 0}, {sound, 0, 0}, {damaged, 1, 0}});
  ASSERT_EQ(made.packets.size(), 1);
  EXPECT_EQ(made.packets[0].label.terms, (std::vector<Term>{{sound->shape(), 0, 0}}));
  EXPECT_EQ(*made.packets[0].bytes, *sound->span()->read(0, sound->shape().shard_bytes));
  EXPECT_EQ(made.failures.size(), 1);
}

TEST(Cut, LargeSpansOfAnySizeHaveShardsOfAboutOneSize) {
  constexpr uint32_t kFull = 256 << 10;
  for (uint64_t size = 16 * kFull; size < 200 << 20; size += size / 50) {
    const SpanLabel cut = cut_of(size, kFull);
    EXPECT_LE(cut.shard_bytes, kFull);
    EXPECT_GE(cut.shard_bytes, 0.94 * kFull) << size;
  }
}

}  // namespace
}  // namespace weir
