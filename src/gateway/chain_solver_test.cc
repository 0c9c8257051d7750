#include "gateway/chain_solver.h"

#include <gtest/gtest.h>

#include "fake/machine.h"

namespace weir::gateway {
namespace {

constexpr uint32_t kShardBytes = 4096;

// One mix of two spans has come, which is too few to solve either.
class WaitingMix : public testing::Test {
 protected:
  WaitingMix() {
    const auto placed = [](uint64_t layer) {
      return PlacedSpan{{.range = {{10 + 10 * layer}, {20 + 10 * layer}},
                         .kind = SpanKind::sealed,
                         .size_bytes = kShardBytes},
                        layer * kShardBytes};
    };
    const Slice mix{.extent = {0, uint64_t{2} * kShardBytes},
                    .column = {kShardBytes, 0, kShardBytes},
                    .spans = {placed(0), placed(1)}};
    solver.take({{{.slice = mix}, share(std::string(kShardBytes, 'x'))}},
                [](const Status& kept) { EXPECT_EQ(kept, ok()); });
  }

  std::optional<Position> filling_once_the_plant_sends_after(Position window_after) {
    for (int second = 0; second < 3; ++second, scheduler.run_for(1s)) {
      solver.tidy(std::make_shared<Demand>(Demand{.window_after = window_after}));
    }
    return solver.stats().filling_after;
  }

  fake::Scheduler scheduler{1};
  fake::Network network{scheduler};
  fake::Machine machine{network, "g1"};
  ChainSolver solver{machine.environment(),
                     "s01",
                     {"/solver", 1 << 20},
                     std::make_shared<FolderShelf>(machine.disk, "/spans"),
                     [] {}};
};

// The office holds back the alarm with the resend code while a gap is being filled.
TEST_F(WaitingMix, FillsOnlyTheSpansThatThePlantStillRepeats) {
  EXPECT_EQ(filling_once_the_plant_sends_after({10}), Position{10});
  EXPECT_EQ(filling_once_the_plant_sends_after({20}), Position{20});
  EXPECT_EQ(filling_once_the_plant_sends_after({30}), std::nullopt);
  EXPECT_EQ(solver.stats().solver.unsolved_bytes, kShardBytes) << "a resend can still use it";
}

}  // namespace
}  // namespace weir::gateway
