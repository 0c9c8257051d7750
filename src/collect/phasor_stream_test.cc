#include <gmock/gmock.h>

#include <random>

#include "base/hash.h"
#include "collect/phasor_reader.h"

namespace weir::c37118 {
namespace {

using testing::ElementsAre;
using testing::Pair;

constexpr int kRate = 2;
constexpr int kMinute = 60 * kRate;
constexpr uint16_t kFlag = 1 << 10;
constexpr uint16_t kFiller = 0x8000;
constexpr uint32_t kNewYear = 1'483'228'800;

// It measures `volts` under every configuration, so a frame that is decoded with another shows.
struct Device {
  std::string name;
  int volts = 840;
  int changes = 0;
  uint16_t status = 0;
  bool counts = true;
  std::string channel = "V";

  int scale() const { return changes % 8 + 1; }
};

class PhasorStreamTest : public testing::Test {
 protected:
  void describe() {
    std::string body = *from_hex(fmt::format("{:08x}{:04x}", kRate, devices.size()));
    for (const Device& device : devices) {
      body += fmt::format("{:16}", device.name) + *from_hex("00010001000100000000") +
              fmt::format("{:16}", device.channel) +
              *from_hex(fmt::format("{:08x}0001{:04x}", device.scale() * 100'000,
                                    device.counts ? device.changes : 0));
    }
    give({.type = FrameType::configuration, .body = body + *from_hex("0002")});
  }

  void measure(int frames, uint8_t time_quality = 0) {
    for (; frames > 0; --frames, wait(1)) {
      std::string body;
      for (const Device& device : devices) {
        const bool is_filler = device.status == kFiller;
        if (!is_filler) ++sent[device.name];
        body += *from_hex(fmt::format("{:04x}{:04x}{:04x}00000000", device.status,
                                      device.volts / device.scale(), is_filler ? 0x8000 : 0));
      }
      give({.second = static_cast<uint32_t>(number / kRate),
            .fraction = static_cast<uint32_t>(number % kRate),
            .time_quality = time_quality,
            .body = body});
    }
  }

  // The frame that is due, with no time passing. After a silence, its configuration comes first.
  void send_by(const std::string& host, const Device& device) {
    sender.host = host;
    devices = {device};
    if (!sent.contains(host) || now - sent_at[host] > 1s) describe();
    sent_at[host] = now;
    ++sent[host];
    measure(1);
    wait(-1);
  }

  void wait(int frames) {
    number += frames;
    now += frames * 1000ms / kRate;
  }

  void give(const PhasorFrame& frame) {
    std::string lines;
    reader->take(encode_frame(frame), now, lines, sender);
    for (size_t at = 0; (at = lines.find("station=", at)) != lines.npos;) {
      at += 8;
      ++saved[fmt::format("{} {}", lines.substr(at, lines.find(' ', at) - at),
                          std::stoi(lines.substr(lines.find("mag=", at) + 4, 8)))];
    }
  }

  void start_again() {
    reader.reset();
    reader.emplace(pmus.emplace());
    sent.clear();
    saved.clear();
  }

  uint64_t undecoded() const { return pmus->losses.of(Loss::undecoded_frames); }

  std::optional<PmuRegister> pmus{std::in_place};
  std::optional<PhasorReader> reader{*pmus};
  std::vector<Device> devices{{"a"}};
  Sender sender;
  int64_t number = 0;
  Duration now{};
  std::map<std::string, int> sent;
  std::map<std::string, Duration> sent_at;
  std::map<std::string, int> saved;  // by the station and the volts
};

TEST_F(PhasorStreamTest, FramesUnderANoticeKeepTheOldConfiguration) {
  describe();
  for (const int frames_after_fall : {0, 5}) {
    measure(5);
    devices[0].status = kFlag;
    measure(10);
    describe();
    measure(kMinute - 10);
    devices[0].status = 0;
    ++devices[0].changes;
    measure(frames_after_fall);
    describe();
    measure(5);
    describe();
  }
  EXPECT_THAT(saved, ElementsAre(Pair("a 840", sent["a"])));
}

TEST_F(PhasorStreamTest, AWholeMinuteUnderAFlagMayBeOfEitherEdition) {
  describe();
  measure(5);
  devices[0].status = kFlag;
  measure(kMinute);
  ++devices[0].changes;
  describe();
  devices[0].status = 0;
  measure(1);
  EXPECT_THAT(saved, ElementsAre(Pair("a 840", 5)));
  EXPECT_EQ(undecoded(), kMinute);
}

TEST_F(PhasorStreamTest, SoMayAShortFlagThatEndsWithTheNewConfiguration) {
  describe();
  measure(5);
  devices[0].status = kFlag;
  measure(40 * kRate);
  ++devices[0].changes;
  describe();
  devices[0].status = 0;
  measure(1);
  EXPECT_THAT(saved, ElementsAre(Pair("a 840", 5)));
  EXPECT_EQ(undecoded(), 40 * kRate);
}

TEST_F(PhasorStreamTest, FramesThatWaitUnderAFlagAreASignOfLife) {
  measure(2);
  EXPECT_EQ(reader->signs_of_life, 0);  // it may never send a configuration
  describe();
  devices[0].status = kFlag;
  measure(1);
  const uint64_t before = reader->signs_of_life;
  measure(3);
  EXPECT_EQ(reader->signs_of_life, before + 3);
}

TEST_F(PhasorStreamTest, AShortFlagMayPassInAShortSilence) {
  describe();
  measure(5);
  wait(2 * kRate);
  ++devices[0].changes;
  measure(5);
  describe();
  measure(1);
  EXPECT_THAT(saved, ElementsAre(Pair("a 840", 11)));
}

TEST_F(PhasorStreamTest, ASecondChangeUnderOneFlagIsNotMissed) {
  describe();
  measure(5);
  devices[0].status = kFlag;
  for (int change = 0; change < 2; ++change) {
    ++devices[0].changes;
    measure(3);
    EXPECT_TRUE(reader->needs_configuration());
    describe();
  }
  measure(4);
  describe();
  EXPECT_THAT(saved, ElementsAre(Pair("a 840", 12)));
  EXPECT_EQ(undecoded(), 3);
}

TEST_F(PhasorStreamTest, AfterASilenceOrANewConnectionFramesWait) {
  describe();
  for (const bool is_silence : {true, false}) {
    measure(5);
    is_silence ? wait(kMinute) : reader->interrupt();
    ++devices[0].changes;
    measure(5);
    describe();
  }
  measure(1);
  EXPECT_THAT(saved, ElementsAre(Pair("a 840", 21)));
}

TEST_F(PhasorStreamTest, AConfigurationThatComesWithItsChangeIsNotThatOfEarlierFrames) {
  describe();
  wait(kMinute);
  measure(5);
  ++devices[0].changes;
  devices[0].status = kFlag;
  describe();
  measure(3);
  describe();
  EXPECT_THAT(saved, ElementsAre(Pair("a 840", 3)));
}

TEST_F(PhasorStreamTest, OnePmusFlagCostsTheOthersNothing) {
  devices.push_back({"b"});
  describe();
  for (const uint16_t status : {kFlag, kFiller, kFlag, uint16_t{0}, kFlag, uint16_t{0}}) {
    devices[1].status = status;
    ++devices[1].changes;
    measure(2);
  }
  describe();
  measure(1);
  EXPECT_THAT(saved, ElementsAre(Pair("a 840", 13), Pair("b 840", 3)));
}

TEST_F(PhasorStreamTest, SendersWithOneIdAreKeptApart) {
  for (int turn = 0; turn < 9; ++turn) {
    sender = {turn % 3 == 0 ? "north" : "south", turn % 3 == 1 ? "1" : "2"};
    devices = {{sender.host + sender.port, 100 + turn % 3}};
    if (turn / 3 == 1) describe();
    measure(1);
  }
  EXPECT_THAT(saved,
              ElementsAre(Pair("north2 100", 3), Pair("south1 101", 3), Pair("south2 102", 3)));
}

TEST_F(PhasorStreamTest, ASecondPathFillsGapsAndANamesakeIsNotMixedIn) {
  for (int frame = 0; frame < 10; ++frame) {
    for (const std::string host : {"first", "second", "namesake"}) {
      if (host == "first" && frame >= 5) continue;
      sender.host = host;
      devices[0].volts = host == "namesake" ? 60 : 840;
      if (frame == 0) describe();
      measure(1);
      wait(-1);
    }
    wait(1);
  }
  EXPECT_THAT(saved, ElementsAre(Pair("a 840", 10)));
  EXPECT_EQ(pmus->losses.of(Loss::lines_of_namesakes), 10);
}

TEST_F(PhasorStreamTest, TwoPathsGiveEachFrameOnceWhicheverIsQuicker) {
  for (int frame = 0; frame < 12; ++frame, wait(1)) {
    if (frame == 8) number -= 4;
    const Device device{"a", frame < 8 ? 840 : 60};
    if (frame < 10) send_by(frame % 2 == 0 ? "first" : "second", device);
    send_by(frame % 2 == 0 || frame >= 10 ? "second" : "first", device);
  }
  EXPECT_THAT(saved, ElementsAre(Pair("a 840", 8), Pair("a,repeat=1 60", 4)));
  EXPECT_EQ(pmus->losses.text(), "");
}

TEST_F(PhasorStreamTest, APathThatReturnsBeforeItsConfigurationLosesNoFrame) {
  for (int frame = 0; frame < 20; ++frame, wait(1)) {
    if (frame == 10) sent_at["first"] = now;  // so it sends none
    if (frame == 14) sent.erase("first");
    if (frame < 5 || frame >= 10) send_by("first", {"a"});
    send_by("namesake", {"a", 60, 0, 0x4000});
  }
  EXPECT_THAT(saved, ElementsAre(Pair("a 840", 15)));
}

TEST_F(PhasorStreamTest, ASparePathWithACoarserScaleTakesOver) {
  for (int frame = 0; frame < 10; ++frame, wait(1)) {
    if (frame < 3) send_by("first", {"a", 841});
    send_by("second", {"a", 841, 3});
  }
  EXPECT_THAT(saved, ElementsAre(Pair("a 840", 7), Pair("a 841", 3)));
}

TEST_F(PhasorStreamTest, OneFrameThatDiffersDoesNotBanASparePath) {
  for (int frame = 0; frame < 40; ++frame, wait(1)) {
    const int volts = 840 + frame % 2;
    if (frame < 30) send_by("first", {"a", volts});
    send_by("second", {"a", frame == 3 ? 60 : volts});
  }
  EXPECT_THAT(saved, ElementsAre(Pair("a 840", 20), Pair("a 841", 20)));
}

TEST_F(PhasorStreamTest, APathWhoseFramesAreInErrorCostsTheSoundOneNothing) {
  for (const bool error_comes_first : {true, false}) {
    start_again();
    for (int frame = 0; frame < 15; ++frame, wait(1)) {
      const bool is_stale = frame >= 3 && frame < 6;
      if (frame < 3) send_by("first", {"a"});
      if (is_stale && error_comes_first) send_by("first", {"a", 60, 0, 0xC000});
      send_by("second", {"a"});
      if (is_stale && !error_comes_first) send_by("first", {"a", 60, 0, 0xC000});
    }
    EXPECT_EQ(saved["a 840"], 15);
    EXPECT_EQ(saved["a 60"], error_comes_first ? 3 : 0);  // each is then replaced
    EXPECT_EQ(saved.size(), 2);
    EXPECT_EQ(pmus->losses.text(), "");
  }
}

TEST_F(PhasorStreamTest, NorIfItWasInErrorFromTheStart) {
  for (int frame = 0; frame < 15; ++frame, wait(1)) {
    send_by("first", {"a", 60, 0, 0xC000});
    send_by("second", {"a"});
  }
  EXPECT_THAT(saved, ElementsAre(Pair("a 60", 1), Pair("a 840", 15)));
}

TEST_F(PhasorStreamTest, ANamesakeInErrorDoesNotTakeOverInASilence) {
  for (int frame = 0; frame < 20; ++frame, wait(1)) {
    if (frame < 5 || frame >= 10) send_by("first", {"a"});
    send_by("namesake", {"a", 60, 0, 0x4000});
  }
  EXPECT_THAT(saved, ElementsAre(Pair("a 840", 15)));
}

TEST_F(PhasorStreamTest, ASoundFrameDoesNotVouchForChannelsThatOnlyOneInErrorHas) {
  send_by("first", {"a"});
  send_by("second", {.name = "a", .channel = "I"});
  wait(1);
  send_by("first", {"a", 60, 0, 0xC000});
  send_by("second", {.name = "a", .channel = "I"});
  EXPECT_THAT(saved, ElementsAre(Pair("a 60", 1), Pair("a 840", 2), Pair("a,repeat=1 840", 1)));
}

TEST_F(PhasorStreamTest, AProvenPathTakesOverFromOneThatFrozeBeforeItDied) {
  for (int frame = 0; frame < 50; ++frame, wait(1)) {
    const int volts = (frame < 30 ? 840 : 60) + frame % 2;
    if (frame < 33) send_by("first", {"a", frame < 30 ? volts : 841});
    send_by("second", {"a", volts});
  }
  EXPECT_EQ(saved["a 60"] + saved["a 61"], 14);
  EXPECT_EQ(pmus->losses.of(Loss::lines_of_namesakes), 6);
}

TEST_F(PhasorStreamTest, ButNotIfItIsTheOneThatFroze) {
  for (int frame = 0; frame < 50; ++frame, wait(1)) {
    const int volts = frame < 30 ? 840 + frame % 2 : 60;
    if (frame < 33 || frame >= 40) send_by("first", {"a", volts});
    send_by("second", {"a", frame < 30 ? volts : 841});
  }
  EXPECT_THAT(saved, ElementsAre(Pair("a 60", 13), Pair("a 840", 15), Pair("a 841", 15)));
}

TEST_F(PhasorStreamTest, NorIfItMakesOneStepInTheSilence) {
  for (int frame = 0; frame < 60; ++frame, wait(1)) {
    const int volts = 840 + frame % 2;
    if (frame < 40 || frame >= 50) send_by("first", {"a", volts});
    send_by("second", {"a", frame < 30 ? volts : frame < 47 ? 60 : 61});
  }
  EXPECT_EQ(saved["a 840"] + saved["a 841"], 50);
  EXPECT_EQ(saved["a 61"], 0);
}

TEST_F(PhasorStreamTest, ATakeoverLastsOnlyUntilTheFirstPathIsBack) {
  for (const bool spare_freezes : {true, false}) {
    start_again();
    for (int frame = 0; frame < 100; ++frame, wait(1)) {
      const int volts = 840 + frame % 2;
      if (frame < 30 || frame >= 50) send_by("first", {"a", volts});
      send_by("second", {"a", frame < 50 ? volts : spare_freezes ? 60 : 60 + frame % 2});
    }
    EXPECT_EQ(saved["a 840"] + saved["a 841"], 100);
    EXPECT_LE(saved["a 60"] + saved["a 61"], 1);
  }
}

TEST_F(PhasorStreamTest, AFirstPathThatStandsStillGivesWayAndStaysOut) {
  for (int frame = 0; frame < 100; ++frame, wait(1)) {
    const int volts = 840 + frame % 2;
    send_by("first", {"a", frame < 30 ? volts : frame < 70 ? 60 : 61});
    send_by("second", {"a", volts});
  }
  EXPECT_THAT(saved, ElementsAre(Pair("a 60", 6), Pair("a 840", 47), Pair("a 841", 48)));
}

TEST_F(PhasorStreamTest, ButNotToOneThatHadLongDifferedWhileItChanged) {
  for (int frame = 0; frame < 100; ++frame, wait(1)) {
    const int volts = frame < 70 ? 840 + frame % 2 : 0;
    send_by("first", {"a", volts});
    send_by("second", {"a", frame < 30 ? volts : 60 + frame % 2});
  }
  EXPECT_THAT(saved, ElementsAre(Pair("a 0", 30), Pair("a 840", 35), Pair("a 841", 35)));
}

TEST_F(PhasorStreamTest, TheLastPathIsSavedOnADeadBusAfterTheFirstFroze) {
  for (int frame = 0; frame < 70; ++frame, wait(1)) {
    const int volts = frame < 30 ? 840 + frame % 2 : 0;
    if (frame < 40) send_by("first", {"a", frame < 30 ? volts : 841});
    send_by("second", {"a", volts});
  }
  EXPECT_GT(saved["a 0"], 20);
}

TEST_F(PhasorStreamTest, AnErrorOnBothPathsDoesNotEndTheSoundOne) {
  for (int frame = 0; frame < 20; ++frame, wait(1)) {
    send_by("first", frame < 3 ? Device{"a"} : Device{"a", 60, 0, 0xC000});
    send_by("second", frame == 10 ? Device{"a", 61, 0, 0x4000} : Device{"a"});
  }
  EXPECT_EQ(saved["a 840"], 19);
}

TEST_F(PhasorStreamTest, ADeadBusDoesNotMakeAPathOfANamesake) {
  for (int frame = 0; frame < 50; ++frame, wait(1)) {
    if (frame < 40) send_by("first", {"a", 0});
    send_by("namesake", {"a", frame == 0 || frame >= 40 ? 60 : 0});
  }
  EXPECT_THAT(saved, ElementsAre(Pair("a 0", 40)));
}

TEST_F(PhasorStreamTest, ASecondStreamAddsItsOwnChannels) {
  send_by("first", {"a"});
  for (int frame = 0; frame < 5; ++frame) {
    wait(1);
    send_by("second", {.name = "a", .volts = 60, .channel = "I"});
    send_by("first", {"a"});
  }
  EXPECT_THAT(saved, ElementsAre(Pair("a 60", 5), Pair("a 840", 6)));
}

TEST_F(PhasorStreamTest, ADeviceMaySendItsConfigurationFromAnotherPort) {
  for (int turn = 0; turn < 2; ++turn) {
    sender = {"north", "1"};
    measure(3);
    sender = {"north", "2"};
    describe();
  }
  sender = {"north", "1"};
  measure(1);
  EXPECT_THAT(saved, ElementsAre(Pair("a 840", 7)));
}

TEST_F(PhasorStreamTest, FramesThatStillWaitAtTheEndAreCounted) {
  measure(3);
  reader.reset();
  EXPECT_EQ(undecoded(), 3);
}

TEST_F(PhasorStreamTest, ALeapSecondReplacesNeitherOfItsNeighbours) {
  for (const bool is_as_standard : {true, false}) {
    start_again();
    number = int64_t{kNewYear - 1} * kRate;
    describe();
    measure(kRate, 0x10);
    if (!is_as_standard) number -= kRate;
    devices[0].volts = 60;
    measure(kRate, is_as_standard ? 0x10 : 0x30);
    if (is_as_standard) number -= kRate;
    devices[0].volts = 840;
    measure(kRate, 0x20);
    EXPECT_THAT(saved, ElementsAre(Pair("a 840", 2 * kRate), Pair("a,repeat=1 60", kRate)));
  }
}

TEST_F(PhasorStreamTest, NorDoesAClockThatStepsBackReplaceAnything) {
  describe();
  measure(10);
  number -= 2;
  measure(2);  // the same frames again
  wait(1);
  measure(1);
  number -= 2;
  measure(1);  // one that was overtaken
  EXPECT_THAT(saved, ElementsAre(Pair("a 840", 12)));
  for (devices[0].volts = 1; devices[0].volts <= 4; ++devices[0].volts) {
    number = 3;
    measure(1);
  }
  EXPECT_THAT(saved, ElementsAre(Pair("a 840", 12), Pair("a,repeat=1 1", 1),
                                 Pair("a,repeat=2 2", 1), Pair("a,repeat=3 3", 1)));
  EXPECT_EQ(pmus->losses.of(Loss::lines_of_taken_times), 1);
}

TEST_F(PhasorStreamTest, UnderEitherEditionEachFrameIsDecodedRightlyOrCounted) {
  for (uint32_t seed = 1; seed <= 40; ++seed) {
    std::mt19937 dice(seed);
    start_again();
    const bool counts = seed % 2 == 0;
    const bool is_asked = seed % 4 < 2;
    const double share_min = is_asked ? 0.95 : 0.25;
    devices = {{"2005", 840, 0, 0, counts}, {"2011", 840, 0, 0, counts}, {"steady"}};
    std::array<int, 2> flagged_for{};
    for (int frame = 0; frame < 20 * kMinute; ++frame) {
      for (size_t edition = 0; edition < 2; ++edition) {
        int& left = flagged_for[edition];
        const bool falls = left == 1;
        left = std::max(left - 1, 0);
        if (falls && edition == 1) {
          ++devices[1].changes;
        } else if (dice() % 200 == 0 && (left == 0 || (edition == 0 && counts))) {
          left = kMinute;
          if (edition == 0) ++devices[0].changes;
        }
        devices[edition].status = dice() % 20 == 0 ? kFiller : left > 0 ? kFlag : 0;
      }
      if (dice() % (is_asked ? 3 : 100) == 0) describe();
      dice() % 20 == 0 ? wait(1) : measure(1);
    }
    describe();
    measure(1);
    describe();
    SCOPED_TRACE(seed);
    ASSERT_THAT(saved, ElementsAre(Pair("2005 840", testing::Gt(sent["2005"] * share_min)),
                                   Pair("2011 840", testing::Gt(sent["2011"] * share_min)),
                                   Pair("steady 840", sent["steady"])));
    for (const std::string name : {"2005", "2011"}) {
      EXPECT_GE(undecoded(), sent[name] - saved[name + " 840"]);
    }
  }
}

TEST_F(PhasorStreamTest, NorDoesAFlagOfAnyLengthMisleadIt) {
  for (uint32_t seed = 1; seed <= 400; ++seed) {
    std::mt19937 dice(seed);
    start_again();
    const bool counts = seed % 2 == 0;
    const uint32_t described_one_in = seed % 4 < 2 ? 3 : 100;
    const uint32_t changed_one_in = seed % 8 < 4 ? 4 : 200;
    devices = {{"2005", 840, 0, 0, counts}, {"2011", 840, 0, 0, counts}};
    std::array<uint32_t, 2> flagged_for{};
    uint32_t calm_for = 0;  // of the first, whose flag may be cut short but must be seen to fall
    for (int frame = 0; frame < 10 * kMinute; ++frame) {
      bool has_changed = false;
      for (size_t edition = 0; edition < 2; ++edition) {
        uint32_t& left = flagged_for[edition];
        const bool may_rise = left == 0 && (edition == 1 || counts || calm_for > 5);
        const bool falls = left == 1;
        if (left > 0) --left;
        const bool rises = may_rise && dice() % changed_one_in == 0;
        if (rises) left = 3 + dice() % (dice() % 2 == 0 ? 10 : 3 * kMinute / 2);
        if (edition == 0 ? rises : falls) {
          ++devices[edition].changes;
          has_changed = true;
        }
        devices[edition].status = dice() % 20 == 0 ? kFiller : left > 0 ? kFlag : 0;
      }
      calm_for = flagged_for[0] > 0 ? 0 : calm_for + 1;
      if (dice() % (has_changed ? 2 : described_one_in) == 0) describe();
      dice() % 20 == 0 ? wait(1) : measure(1);
    }
    describe();
    measure(1);
    describe();
    SCOPED_TRACE(seed);
    ASSERT_THAT(saved, ElementsAre(testing::Key("2005 840"), testing::Key("2011 840")));
    for (const std::string name : {"2005", "2011"}) {
      EXPECT_GE(undecoded(), sent[name] - saved[name + " 840"]);
    }
  }
}

}  // namespace
}  // namespace weir::c37118
