#include "load/uploader.h"

#include <gtest/gtest.h>

#include <thread>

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
  Uploader uploader({post}, 1min, [&](const Status&) { ++waits; });
  std::string sent;
  for (int i = 0; i < 5000; ++i) {
    const std::string line = fmt::format("m {:998}", i);
    sent += line + "\n";
    ASSERT_EQ(uploader.add(line), ok());
  }
  ASSERT_EQ(uploader.flush(), ok());
  EXPECT_TRUE(saved == sent);
  EXPECT_EQ(waits, 3);
}

TEST(Uploader, LinesOfOneKeyShareTheLanesOnlyIfAnyOrderWillDo) {
  for (const bool any_order : {false, true}) {
    std::array<size_t, 2> bytes{};
    const auto post = [&](size_t lane, std::string_view batch) {
      bytes[lane] += batch.size();
      return ok();
    };
    Uploader uploader({std::bind_front(post, 0), std::bind_front(post, 1)}, 1min,
                      [](const Status&) {});
    if (any_order) uploader.allow_any_order();
    for (int i = 0; i < 9000; ++i) ASSERT_EQ(uploader.add(fmt::format("m {:997}", i)), ok());
    ASSERT_EQ(uploader.flush(), ok());
    EXPECT_EQ(bytes[0] + bytes[1], 9'000'000);
    EXPECT_EQ(bytes[0] > 0 && bytes[1] > 0, any_order);
  }
}

TEST(Uploader, HalvesABatchThatIsTooLargeButNeverALine) {
  std::vector<std::string> saved;
  Uploader uploader({[&](std::string_view batch) {
                      if (batch.size() > 16) return too_large("send half as many");
                      saved.emplace_back(batch);
                      return ok();
                    }},
                    1min, [](const Status&) {});
  for (const char* line : {"m s=\"a\nb\" 1", "m v=2 2", "m v=3 3"})
    ASSERT_EQ(uploader.add(line), ok());
  ASSERT_EQ(uploader.flush(), ok());
  EXPECT_EQ(saved, (std::vector<std::string>{"m s=\"a\nb\" 1\n", "m v=2 2\nm v=3 3\n"}));
  ASSERT_EQ(uploader.add("m v=4444444444444 4"), ok());
  EXPECT_TRUE(absl::IsOutOfRange(uploader.flush()));
}

TEST(Uploader, FindsASizeOfRequestThatASlowLineCarriesInTime) {
  std::string saved;
  const auto post = [&](std::string_view request) {
    if (request.size() > 40'000) {
      std::this_thread::sleep_for(30ms);
      return unavailable("timed out");
    }
    saved += request;
    return ok();
  };
  Uploader uploader({post}, 1min, [](const Status&) {}, {.first_bytes = 1000, .brisk = 10ms});
  std::string sent;
  for (int i = 0; i < 300; ++i) {
    const std::string line = fmt::format("m {:998}", i);
    sent += line + "\n";
    ASSERT_EQ(uploader.add(line), ok());
  }
  ASSERT_EQ(uploader.flush(), ok());
  EXPECT_TRUE(saved == sent);
}

TEST(Uploader, AKeyKeepsToOneLaneHoweverItsTagsAreOrdered) {
  std::array<std::string, 2> saved;
  const auto lane = [&](size_t index) {
    return [&saved, index](std::string_view batch) {
      saved.at(index) += batch;
      return ok();
    };
  };
  Uploader uploader({lane(0), lane(1)}, 1min, [](const Status&) {});
  for (const char* line : {R"(m,a=x\ 1,b=2 v=1 5)", "m,a=x,b=2 v=1 5", R"(m,b=2,a=x\ 1 v=2 5)"}) {
    ASSERT_EQ(uploader.add(line), ok());
  }
  ASSERT_EQ(uploader.flush(), ok());
  std::ranges::sort(saved);
  EXPECT_EQ(saved[0], "m,a=x,b=2 v=1 5\n");
  EXPECT_EQ(saved[1], "m,a=x\\ 1,b=2 v=1 5\nm,b=2,a=x\\ 1 v=2 5\n");
}

TEST(Uploader, GivesUpAtOnceOnARefusalAndInTimeOnSilence) {
  for (const Status& answer : {invalid("bad line"), unavailable("no leader")}) {
    int tries = 0;
    Uploader uploader({[&](std::string_view) {
                        ++tries;
                        return answer;
                      }},
                      absl::IsUnavailable(answer) ? 10ms : 1h, [](const Status&) {});
    ASSERT_EQ(uploader.add("m a=1 1"), ok());
    EXPECT_EQ(uploader.flush(), answer);
    EXPECT_LE(tries, absl::IsUnavailable(answer) ? 2 : 1);
  }
}

}  // namespace
}  // namespace weir::load
