#include "query/remote/answer_writer.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <array>

#include "base/priority.h"
#include "net/socket.h"

namespace weir {
namespace {

TEST(AnswerWriter, ALongAnswerYieldsAndShortOnesGetANewThread) {
  std::array<int, 2> ends{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()), 0);
  Socket replica(ends[0]);
  Socket worker(ends[1]);
  AnswerWriter writer(replica);
  const auto answer = [&](absl::FunctionRef<void()> work) {
    writer.begin();
    work();
    EXPECT_EQ(writer.pulse(), ok());
    EXPECT_EQ(writer.finish(""), ok());
    for (Frame frame; frame.kind != FrameKind::end;) ASSERT_EQ(read_frame(worker, frame), ok());
  };
  const auto work_until_lowered = [&] {
    const Duration end = monotonic_now() + 30s;
    while (!is_own_thread_lowered() && monotonic_now() < end) ASSERT_EQ(writer.pulse(), ok());
  };
  for (const bool foreseen : {false, true}) {
    writer.run([&] {
      EXPECT_FALSE(is_own_thread_lowered());
      answer([&] { foreseen ? writer.expect_long() : work_until_lowered(); });
      EXPECT_TRUE(is_own_thread_lowered());
      EXPECT_FALSE(writer.is_worth_replacing());
      for (int count = 0; count < 10'000 && !writer.is_worth_replacing(); ++count) answer([] {});
      EXPECT_TRUE(writer.is_worth_replacing());
    });
  }
}

}  // namespace
}  // namespace weir
