#include "collect/iec104/outstation.h"

#include <gmock/gmock.h>

#include "base/hash.h"

namespace weir::iec104 {
namespace {

constexpr int64_t kNowNs = 1'800'000'000'000'000'000;

// A single point at address 7, on 2026-10-25 at 02:30:00.005, when Oslo's clocks show it twice.
std::string event(bool is_on, bool is_summer = true, bool is_valid = true) {
  return *from_hex(fmt::format("1e0103000100070000{:02x}0500{:02x}{:02x}190a1a", is_on ? 1 : 0,
                               is_valid ? 30 : 0x80 + 30, is_summer ? 0x82 : 2));
}

class Iec104Outstation : public testing::Test {
 protected:
  static Outstation in_oslo(bool sets_summer_bit = true) {
    Clock clock{.sets_summer_bit = sets_summer_bit};
    EXPECT_TRUE(absl::LoadTimeZone("Europe/Oslo", &clock.zone));
    Outstation made("rtu", 1, clock);
    EXPECT_TRUE(made.add_point({.address = "7", .point = PointWriter("b")}).ok());
    return made;
  }

  std::string write(const std::string& unit, int64_t now_ns = kNowNs) {
    std::string lines;
    station->write(unit, now_ns, lines, losses);
    return lines;
  }
  static std::string line(bool is_on, const char* time, int more_ns = 0) {
    return fmt::format("b value={},quality=\"good\" {}\n", is_on, *parse_wall(time) + more_ns);
  }
  void reconnect(bool was_saved) {
    std::string lines;
    station->settle(was_saved);
    station->end_values(kNowNs, lines);
    EXPECT_THAT(lines, testing::StartsWith("b quality=\"invalid: no connection\" "));
  }

  std::optional<Outstation> station = in_oslo();
  Losses losses;
};

constexpr const char* kFirst = "2026-10-25T00:30:00.005Z";
constexpr const char* kSecond = "2026-10-25T01:30:00.005Z";

TEST_F(Iec104Outstation, TheSummerBitTellsTheTwoHoursApart) {
  EXPECT_EQ(write(event(true, true)), line(true, kFirst));
  EXPECT_EQ(write(event(true, false)), line(true, kSecond));
}

TEST_F(Iec104Outstation, WithoutItTheNearerCounts) {
  station.emplace(in_oslo(false));
  for (const char* time : {kFirst, kSecond}) {
    EXPECT_EQ(write(event(true, false), *parse_wall(time) + 1'000'000), line(true, time));
  }
}

TEST_F(Iec104Outstation, AnInvalidTagIsReplacedByTheArrivalAndSaysSo) {
  EXPECT_EQ(write(event(true, true, false)),
            fmt::format("b value=true,quality=\"good\",time_quality=\"invalid\" {}\n", kNowNs));
  EXPECT_THAT(write(event(false, true, false)), testing::EndsWith(fmt::format("{}\n", kNowNs + 1)));
}

TEST_F(Iec104Outstation, ABounceWithinOneMillisecondKeepsItsOrder) {
  for (int count = 0; count < 3; ++count) {
    EXPECT_EQ(write(event(count != 1)), line(count != 1, kFirst, count));
  }
}

TEST_F(Iec104Outstation, EventsWhoseAcknowledgementWasLostAreSavedOnce) {
  write(event(true));
  write(event(false));
  reconnect(true);
  EXPECT_EQ(write(event(true)), "");
  EXPECT_EQ(write(event(false)), "");
  EXPECT_EQ(write(event(true)), line(true, kFirst, 2));
}

TEST_F(Iec104Outstation, AlsoIfTheyComePackedAnew) {
  write(event(true));
  reconnect(true);
  std::string both = event(true) + event(false).substr(6);
  both[1] = 2;
  EXPECT_EQ(write(both), line(false, kFirst, 1));
}

TEST_F(Iec104Outstation, AnAnswerGivesThePresentValueWhateverItsTag) {
  std::string answer = event(true);
  answer[2] = 20;
  EXPECT_EQ(write(answer), fmt::format("b value=true,quality=\"good\" {}\n", kNowNs));
}

TEST_F(Iec104Outstation, AFrozenCounterIsOneSampleHoweverOftenItIsRead) {
  const std::string reading = *from_hex("2501250001000700004d0000000005001e82190a1a");
  for (int count = 0; count < 2; ++count) {
    EXPECT_EQ(write(reading),
              fmt::format("b value=77i,quality=\"good\" {}\n", *parse_wall(kFirst)));
  }
}

TEST_F(Iec104Outstation, ButOneThatWasNotSavedIsTakenWhenItComesAgain) {
  write(event(true));
  write(event(false));
  reconnect(false);
  EXPECT_EQ(write(event(true)), line(true, kFirst));
  EXPECT_EQ(write(event(false)), line(false, kFirst, 1));
}

TEST_F(Iec104Outstation, AUnitOfAWrongLengthOrAnUnknownTypeIsCounted) {
  EXPECT_EQ(write(event(true) + "x"), "");
  EXPECT_EQ(write(event(true).substr(0, 12)), "");
  EXPECT_EQ(write(*from_hex("c80303000100070000")), "");
  EXPECT_EQ(losses.of(Loss::unread_objects), 5);
}

}  // namespace
}  // namespace weir::iec104
