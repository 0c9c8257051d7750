#include "collect/iec104/session.h"

#include <gmock/gmock.h>

#include "base/hash.h"

namespace weir::iec104 {
namespace {

using testing::ElementsAre;

std::string data_frame(uint32_t number, uint32_t heard, const std::string& unit = "x") {
  const auto doubled = [](uint32_t count) { return __builtin_bswap16(count * 2); };
  return *from_hex(fmt::format("68{:02x}{:04x}{:04x}", 4 + unit.size(), doubled(number),
                               doubled(heard))) +
         unit;
}

class Iec104Session : public testing::Test {
 protected:
  Status take(const std::string& bytes) { return session.take(bytes, now, units); }
  std::string output() { return to_hex(session.take_output()); }
  void start() {
    session.start(now);
    EXPECT_EQ(output(), "680407000000");
    EXPECT_TRUE(take(*from_hex("68040b000000")).ok());
  }

  Duration now = 1h;
  Session session{{}, now};
  std::vector<std::string> units;
};

TEST_F(Iec104Session, AcknowledgesNothingUntilItIsToldToAlsoInItsOwnFrames) {
  start();
  for (const char byte : data_frame(0, 0, "a") + data_frame(1, 0, "b")) {
    ASSERT_TRUE(take({byte}).ok());
  }
  EXPECT_THAT(units, ElementsAre("a", "b"));
  session.send("q", now);
  EXPECT_EQ(output(), "68050000000071");
  session.acknowledge();
  session.acknowledge();
  EXPECT_EQ(output(), "680401000400");
}

TEST_F(Iec104Session, NumbersWrapAround) {
  start();
  for (uint32_t number = 0; number < 70'000; ++number) {
    session.send("q", now);
    ASSERT_TRUE(take(data_frame(number, number + 1)).ok()) << number;
  }
  EXPECT_EQ(units.size(), 70'000);
}

TEST_F(Iec104Session, AMissingFrameEndsItButKeepsThoseBefore) {
  start();
  EXPECT_FALSE(take(data_frame(0, 0, "a") + data_frame(2, 0, "c")).ok());
  EXPECT_THAT(units, ElementsAre("a"));
}

TEST_F(Iec104Session, SoDoesWhatNoStationMaySend) {
  for (const std::string& bytes : {std::string("HTTP/1.1"), *from_hex("680401000200"),
                                   *from_hex("680407000000"), data_frame(0, 0)}) {
    EXPECT_FALSE(Session({}, now).take(bytes, now, units).ok()) << to_hex(bytes);
  }
}

TEST_F(Iec104Session, KeepsToItsWindow) {
  start();
  for (char unit = 'a'; unit < 'a' + 15; ++unit) session.send({unit}, now);
  EXPECT_EQ(session.take_output().size(), 12 * 7);
  ASSERT_TRUE(take(*from_hex("680401000400")).ok());
  EXPECT_EQ(session.take_output().size(), 2 * 7);
  EXPECT_FALSE(session.tick(now + 16s).ok());
}

TEST_F(Iec104Session, TestsASilentConnectionAndAnswersTests) {
  EXPECT_TRUE(session.tick(now += 21s).ok());
  EXPECT_EQ(output(), "680443000000");
  ASSERT_TRUE(take(*from_hex("680483000000680443000000")).ok());
  EXPECT_EQ(output(), "680483000000");
  EXPECT_TRUE(session.tick(now += 21s).ok());
  EXPECT_TRUE(session.tick(now += 14s).ok());
  EXPECT_FALSE(session.tick(now += 2s).ok());
}

}  // namespace
}  // namespace weir::iec104
