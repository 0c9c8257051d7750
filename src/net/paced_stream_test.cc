#include "net/paced_stream.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <array>

namespace weir {
namespace {

// That least is all that a connection gets beside other traffic that keeps the queue long.
TEST(PacedWriter, WritesALeastAmountAndNoMoreWhileNoAnswerComes) {
  std::array<int, 2> ends{};
  ASSERT_EQ(::socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()), 0);
  Socket near(ends[0]);
  const Socket far(ends[1]);
  near.set_timeout(50ms);
  PacedWriter writer;
  EXPECT_EQ(writer.write(near, std::string(size_t{16} << 10, 'x')), ok());
  EXPECT_FALSE(writer.write(near, "x").ok());
}

}  // namespace
}  // namespace weir
