#include "net/body_room.h"

#include <gtest/gtest.h>

#include <future>

namespace weir {
namespace {

constexpr size_t kMiB = size_t{1} << 20;

TEST(BodyRoom, OneTokenCannotTakeAllOfIt) {
  BodyRoom room(60 * kMiB, 1h);
  std::list<BodyRoom::Holding> held;
  for (const size_t bytes : {24 * kMiB, kMiB, size_t{1000}}) {
    while (held.emplace_back(room, "slow", [] {}).grow_to(bytes).ok()) {
    }
  }
  EXPECT_EQ(BodyRoom::Holding(room, "collector", [] {}).grow_to(kMiB), ok());
}

TEST(BodyRoom, ASlowBodyGivesWayToATokenWithLessUnlessItIsItsTokensOldest) {
  BodyRoom room(60 * kMiB, 0s);
  BodyRoom::Holding oldest(room, "slow", [] { ADD_FAILURE(); });
  std::promise<void> hung_up;
  auto slow = std::make_unique<BodyRoom::Holding>(room, "slow", [&] { hung_up.set_value(); });
  ASSERT_EQ(slow->grow_to(24 * kMiB), ok());
  ASSERT_EQ(oldest.grow_to(24 * kMiB), ok());
  EXPECT_FALSE(BodyRoom::Holding(room, "slow", [] {}).grow_to(24 * kMiB).ok());

  const auto ending = std::async(std::launch::async, [&] {
    hung_up.get_future().wait_for(1min);
    slow.reset();
  });
  BodyRoom::Holding other(room, "loader", [] {});
  EXPECT_EQ(other.grow_to(24 * kMiB), ok());
  ending.wait();
  EXPECT_FALSE(BodyRoom::Holding(room, "slow", [] {}).grow_to(24 * kMiB).ok());
}

}  // namespace
}  // namespace weir
