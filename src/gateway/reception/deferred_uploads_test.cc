// Slices are tested with a whole office, in office/intake.
#include "gateway/reception/deferred_uploads.h"

#include <gtest/gtest.h>

#include "fake/machine.h"
#include "link/format/cut_span.h"
#include "link/test_key.h"
#include "span/test_spans.h"

namespace weir::gateway {
namespace {

class DeferredLivePieces : public testing::Test {
 protected:
  // Says whether a file with just this packet is kept.
  bool keeps(const Packet& packet) {
    const Manifest manifest{.log_time = scheduler_.now(), .packets = {packet.label}};
    const std::string start = write_head("s01", manifest, std::array{test_key("s01")});
    const uint64_t before = deferred_.files().files();
    deferred_.keep(
        {.offer = {share(start + *packet.bytes)}, .start = start}, 0,
        [this](const Status& kept) { EXPECT_EQ(kept.ok(), !machine_.disk.faults.full_under); });
    scheduler_.run_for(1s);
    return deferred_.files().files() > before;
  }

  fake::Scheduler scheduler_{1};
  fake::Network network_{scheduler_};
  fake::Machine machine_{network_, "a"};
  DeferredUploads deferred_{machine_.environment(), {"/deferred", 1 << 20}, nullptr};
};

TEST_F(DeferredLivePieces, AfterAFileHasFoundNoRoomOnlyItsOwnPacketsAreNewAgain) {
  const SpanPtr live = test_spans::make_chain(1, 2, 2, 8).spans.front();
  const auto pieces = std::make_shared<CutSpan>(live, 64);
  const std::vector<Packet> shards = cut({{pieces, 0}, {pieces, 1}}).packets;
  EXPECT_TRUE(keeps(shards[0]));
  machine_.disk.faults.full_under = "/deferred";
  EXPECT_FALSE(keeps(shards[1]));
  machine_.disk.faults = {};
  EXPECT_FALSE(keeps(shards[0]));
  EXPECT_TRUE(keeps(shards[1]));
}

}  // namespace
}  // namespace weir::gateway
