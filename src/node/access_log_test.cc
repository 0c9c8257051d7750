#include "node/access_log.h"

#include <gmock/gmock.h>

#include <filesystem>

#include "base/hash.h"

namespace weir {
namespace {

using testing::HasSubstr;
using testing::Not;

class AccessLogTest : public testing::Test {
 protected:
  static constexpr uint64_t kBytesMax = 100'000;

  AccessLogTest() { restart(); }
  ~AccessLogTest() override {
    log.reset();
    posix_file_system().remove(folder).IgnoreError();
  }

  void restart() { log.emplace(posix_file_system(), folder, "o1", kBytesMax); }
  std::string lines_of(const std::optional<std::string>& token, int64_t since_ns = 0) {
    std::string all;
    const auto take = [&](std::string_view piece) {
      all += piece;
      return ok();
    };
    EXPECT_EQ(log->read(token, since_ns, take), ok());
    return all;
  }

  const std::string folder = testing::TempDir() + "access-" + to_hex(secure_random(8));
  std::optional<AccessLog> log;
};

TEST_F(AccessLogTest, AFloodPushesOutOnlyItsOwnLinesAlsoAcrossRestarts) {
  log->add({"ada"}, "statement", {{"statement", "FROM chains"}});
  for (int round = 0; round < 4; ++round) {
    for (int line = 0; line < 500; ++line) {
      log->add({"eve"}, "statement", {{"number", 500 * round + line}});
      log->add_attempt({}, "GET /status", forbidden("no"));
    }
    restart();
  }
  EXPECT_THAT(lines_of("ada"), HasSubstr("FROM chains"));
  EXPECT_THAT(lines_of("eve"), testing::EndsWith(":1999}\n"));
  EXPECT_EQ(lines_of({}, INT64_MAX), "");
  uint64_t bytes = 0;
  for (const auto& file : std::filesystem::directory_iterator(folder)) bytes += file.file_size();
  EXPECT_EQ(lines_of({}).size(), bytes);
  EXPECT_THAT(bytes, testing::AllOf(testing::Gt(kBytesMax * 9 / 10), testing::Le(kBytesMax)));
  EXPECT_EQ(log->lost_lines(), 0);
}

TEST_F(AccessLogTest, ALineIsShortAndIsJsonAndHasNoSecret) {
  const std::string secret = "weir_" + std::string(48, 'a');
  log->add({"ada"}, "statement", {{"statement", "\xff\n" + secret + std::string(1 << 20, 'x')}});
  const std::string line = lines_of("ada");
  EXPECT_EQ(parse_json_object(line).status(), ok());
  EXPECT_THAT(line, Not(HasSubstr("aaa")));
  EXPECT_LT(line.size(), 5000);
}

}  // namespace
}  // namespace weir
