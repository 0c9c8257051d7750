#include "plant/test_substation.h"

namespace weir::test_substation {
namespace {

// As when a restored plant spreads its revocations.
TEST_F(Substation, ThousandsOfRegistersAtOnceAreSoonInTheCheckpoint) {
  constexpr size_t kCount = 3000;
  Node& node = leader();
  ASSERT_EQ(write(node, "m", 1, 1), ok());
  for (size_t i = 0; i < kCount; ++i) {
    node.plant->write(encode_entry(Note{fmt::format("revoked/{}", i)}), [](const Status&) {});
  }
  ASSERT_TRUE(scheduler.run_until([&] { return node.registers.size() >= kCount; }, 5s));
  scheduler.run_for(500ms);
  stop(node);
  start(node);
  EXPECT_EQ(node.registers.size(), kCount);
}

}  // namespace
}  // namespace weir::test_substation
