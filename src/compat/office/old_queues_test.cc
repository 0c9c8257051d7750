#include "compat/link/test_old_partials.h"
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
  Spool queue(disk, "/data/queue/s01");
  Position last;
  for (const SpanPtr& span : store.spans_after({})) {
    if (span->header().kind != SpanKind::sealed || span->header().last.landmark() > origin.head)
      break;
    last = span->header().last.position;
    test_old_partials::write(disk, "/data/chains/s01/spool/0", *span, 1024);
    const std::vector<Packet> shards = test_old_partials::shards_of(*span, 1024);
    for (size_t odd = 1; odd < shards.size(); odd += 2) {
      const auto& [label, bytes, digests] = shards[odd];
      const OldHead head{"s01", origin.epoch, origin.head, label.terms, label.hash};
      ASSERT_EQ(queue.append(wire::encode(head), *bytes).status(), ok());
    }
  }
  ASSERT_GT(disk.list("/data/chains/s01/spool/0/partial")->size(), 5);

  world.start("o1");
  EXPECT_TRUE(world.eventually([&] {
    const Result<PinnedSource> read = world.read();
    return read.ok() && read->snapshot->position() >= last;
  }));
  EXPECT_TRUE(world.eventually([&] { return disk.list("/data/queue")->empty(); }));
}

}  // namespace
}  // namespace weir::office
