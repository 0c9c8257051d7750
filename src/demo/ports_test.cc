#include "demo/ports.h"

#include <gtest/gtest.h>

#include <set>

namespace weir {
namespace {

TEST(PortReservation, DemosNeverShareAPortEvenWhileNoNodeListens) {
  std::array<PortReservation, 8> demos;
  std::set<uint16_t> taken;
  for (PortReservation& demo : demos) {
    const Result<std::vector<uint16_t>> ports = demo.choose(300);
    ASSERT_TRUE(ports.ok());
    taken.insert(ports->begin(), ports->end());
  }
  EXPECT_EQ(taken.size(), 8 * 300);
  EXPECT_LT(*taken.rbegin(), 32768);
}

}  // namespace
}  // namespace weir
