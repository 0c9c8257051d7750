#include "link/send/dispatcher.h"

#include <gmock/gmock.h>

#include "fake/machine.h"
#include "link/send/live_feed.h"
#include "link/test_key.h"

namespace weir {
namespace {

using testing::ElementsAre;

// One connection to a server that notes the counter of each file.
class Connection final : public Outbox {
 public:
  explicit Connection(std::vector<uint64_t>& counters) : counters_(counters) {}

  Status prepare() override { return ok(); }
  Status put(const std::string& /*name*/, const std::vector<SharedBytes>& pieces) override {
    WEIR_TRY(error);
    counters_.push_back(read_head_unverified(*pieces.front()).manifest.counter);
    return ok();
  }
  Result<std::vector<std::string>> waiting() override { return std::vector<std::string>{}; }
  Status remove(const std::string& /*name*/) override { return ok(); }
  std::shared_ptr<Outbox> second_connection() override { return second; }

  Status error;
  std::shared_ptr<Connection> second;

 private:
  std::vector<uint64_t>& counters_;
};

class TwoConnections : public testing::Test {
 protected:
  TwoConnections() {
    first->second = second;
    dispatcher.emplace(machine, plan, "s01",
                       SenderOptions{.keys = {test_key("s01")}, .outbox = first});
  }

  // Offers a file at each tick, and returns how many were taken.
  int run_ticks(int ticks) {
    int taken = 0;
    for (int tick = 0; tick < ticks; ++tick) {
      dispatcher->survey();
      if (dispatcher->ready()) {
        ++taken;
        dispatcher->send({.manifest = {.session = 1}, .sealed = {packet}}, [] {});
      }
      scheduler.run_for(plan.tick);
    }
    return taken;
  }

  fake::Scheduler scheduler{1};
  fake::Network network{scheduler};
  fake::Machine machine{network, "plant"};
  const Plan plan{Budget{}};
  const Term term{{.range = {Position{0}, Position{1}}, .size_bytes = 4, .shard_bytes = 4}};
  const Packet packet{{.terms = {term}}, share("span")};
  std::vector<uint64_t> counters;
  std::shared_ptr<Connection> first = std::make_shared<Connection>(counters);
  std::shared_ptr<Connection> second = std::make_shared<Connection>(counters);
  std::optional<Dispatcher> dispatcher;
};

TEST(FileRoom, TheLabelsOfAFullFileFitInItsHead) {
  const SpanLabel span{{{1ULL << 40}, {1ULL << 41}}, SpanKind::sealed, ~0ULL, 1000, ~0ULL, 32, 32};
  Manifest manifest;
  for (FileRoom room(kFileBytesMax); room.take(span.shard_bytes, kTermsMax);) {
    PacketLabel& label = manifest.packets.emplace_back();
    for (uint32_t shard = 0; shard < kTermsMax; ++shard) label.terms.push_back({span, 0, shard});
  }
  EXPECT_LT(write_head("s01", manifest, std::array{test_key("s01")}).size(), kHeadBytesMax);
}

TEST_F(TwoConnections, FilesPassAStalledUploadWhichSlowsNothing) {
  run_ticks(1);
  machine.block("outbox", plan.tick * 5 / 2);
  EXPECT_EQ(run_ticks(4), 4);
  EXPECT_THAT(counters, ElementsAre(1, 3, 4, 2, 5));
  EXPECT_DOUBLE_EQ(dispatcher->gauge().mean_allowance_bytes_per_s(),
                   plan.budget.link_bytes_per_s());
}

TEST_F(TwoConnections, OnASlowLinkOnlyAnUploadThatIsSlowerThanUsualIsPassed) {
  machine.block("outbox", plan.tick * 5 / 2);
  run_ticks(1);
  scheduler.run_for(2 * plan.tick);

  machine.block("outbox", 60s);
  EXPECT_EQ(run_ticks(5), 1);
  EXPECT_GT(run_ticks(2), 0);
  EXPECT_THAT(counters, testing::Contains(3));
}

TEST_F(TwoConnections, ADeadConnectionIsNoStallAndItsPacketsComeBack) {
  machine.block("outbox", 60s);
  first->error = unavailable("timed out");
  EXPECT_EQ(run_ticks(800), 800);
  EXPECT_TRUE(dispatcher->flowing());
  EXPECT_FALSE(dispatcher->take_returned());

  EXPECT_EQ(run_ticks(100), 100);
  EXPECT_TRUE(dispatcher->writable());
  EXPECT_TRUE(dispatcher->take_returned());
}

TEST_F(TwoConnections, ADiodeThatHoldsAndThenRefusesBothCostsNoPacketAndNoNumber) {
  run_ticks(1);
  machine.block("outbox", 2s);
  machine.block("outbox-2", 3s);
  first->error = second->error = refused("busy");
  EXPECT_EQ(run_ticks(41), 2);
  EXPECT_FALSE(dispatcher->flowing());

  scheduler.run_for(1s);
  EXPECT_TRUE(dispatcher->take_returned());
  EXPECT_TRUE(dispatcher->take_returned());
  first->error = second->error = ok();
  run_ticks(2);
  EXPECT_THAT(counters, ElementsAre(1, 2, 3));
}

TEST_F(TwoConnections, AServerThatRefusesTheSecondIsNotLeftIdle) {
  second->error = refused("one at a time");
  machine.block("outbox", plan.tick * 5 / 2);
  EXPECT_EQ(run_ticks(3), 2);
  EXPECT_EQ(run_ticks(1), 1);
  EXPECT_THAT(counters, ElementsAre(1, 2));
}

}  // namespace
}  // namespace weir
