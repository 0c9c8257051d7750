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

TEST(BodyRoom, ATokenThatRenewsItsBodiesLosesTheRoomToOneThatWaits) {
  BodyRoom room(60 * kMiB, 1h);
  BodyRoom::Holding oldest(room, "eager", [] {});
  ASSERT_EQ(oldest.grow_to(22 * kMiB), ok());
  std::optional<BodyRoom::Holding> renewed(std::in_place, room, "eager", [] {});
  ASSERT_EQ(renewed->grow_to(24 * kMiB), ok());
  BodyRoom::Holding other(room, "loader", [] {});
  auto grown = std::async(std::launch::async, [&] { return other.grow_to(8 * kMiB); });
  while (grown.wait_for(1ms) != std::future_status::ready &&
         BodyRoom::Holding(room, "eager", [] {}).grow_to(2 * kMiB).ok()) {
  }
  EXPECT_EQ(BodyRoom::Holding(room, "eager", [] {}).grow_to(kMiB), ok());
  EXPECT_FALSE(renewed.emplace(room, "eager", [] {}).grow_to(24 * kMiB).ok());
  EXPECT_EQ(grown.get(), ok());
}

TEST(BodyRoom, OneOfTheLargestThatIsSparedKeepsOutNoOtherToken) {
  BodyRoom room(60 * kMiB, 0s);
  BodyRoom::Holding slow(room, "slow", [] { ADD_FAILURE(); });
  ASSERT_EQ(slow.grow_to(32 * kMiB), ok());
  EXPECT_FALSE(BodyRoom::Holding(room, "slow", [] {}).grow_to(32 * kMiB).ok());
  BodyRoom::Holding other(room, "loader", [] {});
  EXPECT_EQ(other.grow_to(32 * kMiB), ok());
  EXPECT_EQ(BodyRoom::Holding(room, "collector", [] {}).grow_to(kMiB), ok());
  EXPECT_FALSE(BodyRoom::Holding(room, "third", [] {}).grow_to(32 * kMiB).ok());
}

}  // namespace
}  // namespace weir
