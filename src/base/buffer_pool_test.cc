#include "base/buffer_pool.h"

#include <gtest/gtest.h>

namespace weir {
namespace {

constexpr size_t kSize = 3 << 20;

TEST(BufferPool, ABufferIsUsedAgainOnlyOnceNobodyHasIt) {
  std::string first = take_buffer(kSize);
  first.assign(kSize, 'x');
  SharedBytes shared = share_and_reuse(std::move(first));
  const char* const memory = shared->data();
  EXPECT_TRUE(take_buffer(kSize).empty());
  shared.reset();
  EXPECT_TRUE(take_buffer(kSize / 3).empty()) << "a small body must not take a large buffer";
  const std::string again = take_buffer(kSize - 1);
  EXPECT_EQ(static_cast<const void*>(again.data()), memory);
  EXPECT_EQ(again.size(), kSize - 1);
}

TEST(BufferPool, ItKeepsOnlyAFew) {
  for (int count = 0; count < 40; ++count) share_and_reuse(std::string(kSize, 'x'));
  int kept = 0;
  while (!take_buffer(kSize).empty()) ++kept;
  EXPECT_EQ(kept, 16);
}

}  // namespace
}  // namespace weir
