#include "link/format/cut_span.h"
#include "office/test_world.h"

namespace weir::office {
namespace {

// A record's head in `queue/`, field by field as release 0.3.0 packed it.
struct OldHead {
  std::string source;
  uint64_t epoch = 0;
  Landmark head;
  std::vector<Term> terms;
  Digest hash{};
};

TEST(OldQueues, QueuedPacketsFinishTheSpansThatAnEarlierReleaseHadBegun) {
  World world({.nodes = 3});
  world.link().loss = 1;
  world.plant().rows_per_tick = 100;
  world.run_for(10s);
  const PlantStore& store = world.plant().store();
  const SpanOrigin origin = origin_of(read_head_unverified(*world.link().sent.back()).manifest);
  world.plant().stop();
  world.kill("o1");

  fake::Disk& disk = world.machine("o1").disk;
  FolderShelf shelf(disk, "/unused");
  Solver replica(disk, shelf, "/data/chains/s01/spool/0", 1 << 30);
  ASSERT_EQ(replica.recover(), ok());
  Spool queue(disk, "/data/queue/s01");
  Position last;
  for (const SpanPtr& span : store.spans_after({})) {
    if (span->header().kind != SpanKind::sealed || span->header().last.landmark() > origin.head)
      break;
    last = span->header().last.position;
    const auto shards = std::make_shared<CutSpan>(span, 1024);
    for (uint32_t stripe = 0; stripe < shards->shape().stripes(); ++stripe) {
      for (uint32_t shard = 0; shard < shards->shape().data_shards; ++shard) {
        const Packet packet = cut(std::vector{ShardOrder{shards, stripe, shard}}).packets.at(0);
        const OldHead head{"s01", origin.epoch, origin.head, packet.label.terms, packet.label.hash};
        ASSERT_EQ(shard % 2 == 0 ? replica.add(packet.label, *packet.bytes)
                                 : queue.append(wire::encode(head), *packet.bytes).status(),
                  ok());
      }
    }
  }
  ASSERT_GT(replica.stats().partial_spans, 5);

  world.start("o1");
  EXPECT_TRUE(world.eventually([&] {
    const Result<PinnedSource> read = world.read();
    return read.ok() && read->snapshot->position() >= last;
  }));
  EXPECT_TRUE(world.eventually([&] { return disk.list("/data/queue")->empty(); }));
}

}  // namespace
}  // namespace weir::office
