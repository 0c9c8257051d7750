#include "load/uploader.h"

#include <gtest/gtest.h>

namespace weir::load {
namespace {

TEST(Uploader, TriesAgainWhileThePlantIsBusyAndKeepsTheOrder) {
  std::string saved;
  int tries = 0;
  int waits = 0;
  const auto post = [&](std::string_view batch) {
    if (++tries % 2 == 1) return unavailable("no leader");
    saved += batch;
    return ok();
  };
  Uploader uploader(post, 1min, [&](const Status&) { ++waits; });
  std::string sent;
  for (int i = 0; i < 5000; ++i) {
    const std::string line = fmt::format("{:1000}", i);
    sent += line + "\n";
    ASSERT_EQ(uploader.add(line), ok());
  }
  ASSERT_EQ(uploader.flush(), ok());
  EXPECT_TRUE(saved == sent);
  EXPECT_EQ(waits, 3);
}

TEST(Uploader, GivesUpAtOnceOnARefusalAndInTimeOnSilence) {
  for (const Status& answer : {invalid("bad line"), unavailable("no leader")}) {
    int tries = 0;
    Uploader uploader(
        [&](std::string_view) {
          ++tries;
          return answer;
        },
        absl::IsUnavailable(answer) ? 10ms : 1h, [](const Status&) {});
    ASSERT_EQ(uploader.add("m a=1 1"), ok());
    EXPECT_EQ(uploader.flush(), answer);
    EXPECT_LE(tries, absl::IsUnavailable(answer) ? 2 : 1);
  }
}

}  // namespace
}  // namespace weir::load
