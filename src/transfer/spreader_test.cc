#include "transfer/spreader.h"

#include <gtest/gtest.h>

#include <array>

namespace weir::transfer {
namespace {

constexpr uint64_t kMegabyte = 1'000'000;
constexpr std::array<Spreader::Receiver, 2> kBoth{0, 1};

TEST(Spreader, AReceiverIsToldOfAsMuchAsItHasLatelyAskedFor) {
  Spreader spreader;
  spreader.begin(1, 0, 20 * kMegabyte, 0s);
  EXPECT_EQ(spreader.choose(kBoth, 0s), 1);
  spreader.begin(2, 1, 20 * kMegabyte, 0s);
  EXPECT_EQ(spreader.choose(kBoth, 0s), std::nullopt);
  spreader.note_asked(1, kMegabyte, 100ms);
  spreader.note_asked(2, 12 * kMegabyte, 100ms);
  EXPECT_EQ(spreader.choose(kBoth, 100ms), 1);
  EXPECT_EQ(spreader.choose(kBoth, 2s), std::nullopt);
  spreader.note_had(1, 20 * kMegabyte);
  EXPECT_EQ(spreader.choose(kBoth, 2s), 0);
}

TEST(Spreader, AnItemMovesOnlyToAnIdleReceiverThatHasShownItselfFarQuicker) {
  Spreader spreader;
  spreader.begin(1, 0, 20 * kMegabyte, 0s);
  spreader.begin(2, 1, 20 * kMegabyte, 0s);
  spreader.note_asked(1, 2 * kMegabyte, 500ms);
  EXPECT_EQ(spreader.far_quicker(1, kBoth, 2s), std::nullopt);
  spreader.note_asked(2, 20 * kMegabyte, 2s);
  EXPECT_EQ(spreader.far_quicker(1, kBoth, 2s), 1);
  spreader.note_asked(1, 8 * kMegabyte, 2s);
  EXPECT_EQ(spreader.far_quicker(1, kBoth, 2s), std::nullopt);
}

}  // namespace
}  // namespace weir::transfer
