#include "collect/phasor_reader.h"

#include <gmock/gmock.h>

#include "collect/test_frames.h"

namespace weir::c37118 {
namespace {

using testing::ElementsAre;

constexpr uint16_t kChanging = 1 << 10;

class PhasorReaderTest : public testing::Test {
 protected:
  std::string lines_of(const std::string& bytes) {
    std::string lines;
    for (const char byte : bytes) reader->take({&byte, 1}, {}, lines);
    return lines;
  }

  std::vector<int> magnitudes_of(const std::string& bytes) {
    const std::string lines = lines_of(bytes);
    std::vector<int> magnitudes;
    for (size_t at = 0; (at = lines.find("mag=", at + 1)) != lines.npos;)
      magnitudes.push_back(std::stoi(lines.substr(at + 4)));
    return magnitudes;
  }

  PmuRegister pmus;
  std::optional<PhasorReader> reader{pmus};
};

TEST_F(PhasorReaderTest, ADamagedFrameCostsOnlyItself) {
  std::string damaged = data_frame(0);
  damaged[17] ^= 1;
  EXPECT_EQ(
      lines_of(configuration_frame(150'000) + damaged + data_frame(20)),
      "pmu,id=7,station=North stat=0i,valid=t,time_quality=0i,V_mag=150,V_ang=1,freq=50.01,rocof=0 "
      "20000000\n");
  EXPECT_EQ(pmus.losses.of(Loss::damaged_bytes), damaged.size());
}

TEST_F(PhasorReaderTest, SoDoesOneWhoseSizeIsDamaged) {
  std::string damaged = data_frame(20);
  damaged[2] ^= 0x40;
  EXPECT_THAT(magnitudes_of(configuration_frame(100'000) + data_frame(0, 0, 1) + damaged +
                            data_frame(40, 0, 3)),
              ElementsAre(1, 3));
  EXPECT_EQ(pmus.losses.of(Loss::damaged_bytes), damaged.size());
}

TEST_F(PhasorReaderTest, APolarPhasorIsAbsentOnlyIfItsAngleSaysSo) {
  EXPECT_THAT(magnitudes_of(configuration_frame(100'000) + data_frame(0, 0, 0x8000) +
                            data_frame(20, 0x8000, 0x8000) + data_frame(40, 0, 0, 0x8000) +
                            data_frame(60, 0x4000, 5, 0x8000)),
              ElementsAre(32768, 32768));
  EXPECT_THAT(lines_of(data_frame(70, 0x8000, 0x8000)), testing::HasSubstr("valid=f"));
  EXPECT_THAT(lines_of(data_frame(80, 0x8000)), testing::HasSubstr("valid=f"));
}

TEST_F(PhasorReaderTest, AFillerWritesNothing) {
  EXPECT_EQ(lines_of(configuration_frame(100'000) + data_frame(0, 0x8000, 9, 0x8000) +
                     data_frame(20, 0x8000, 0, 0)),
            "");
  EXPECT_EQ(pmus.losses.text(), "");
}

TEST_F(PhasorReaderTest, ANewScaleCountsFromTheFrameInWhichTheFlagFlips) {
  EXPECT_THAT(
      magnitudes_of(configuration_frame(100'000) + data_frame(0) + data_frame(20, kChanging)),
      ElementsAre(100));
  EXPECT_TRUE(reader->needs_configuration());
  EXPECT_THAT(magnitudes_of(configuration_frame(100'000) + data_frame(40, kChanging) +
                            data_frame(80) + data_frame(100)),
              ElementsAre(100));
  const std::string overtaken = data_frame(60, kChanging);
  EXPECT_THAT(magnitudes_of(configuration_frame(200'000) + data_frame(120) + overtaken),
              ElementsAre(100, 200, 200, 200));
  EXPECT_FALSE(reader->needs_configuration());
  EXPECT_EQ(pmus.losses.of(Loss::undecoded_frames), 1);
}

// A device of 2005 may have changed just before its first flag, so the first frame is in doubt.
TEST_F(PhasorReaderTest, SoItDoesIfDataComesFirstAndAnOvertakenFrameFollowsTheChange) {
  EXPECT_THAT(magnitudes_of(data_frame(0, 0, 1) + configuration_frame(100'000) +
                            data_frame(20, kChanging, 2) + configuration_frame(100'000) +
                            data_frame(40, kChanging, 3) + data_frame(80, 0, 5) +
                            data_frame(100, 0, 6) + configuration_frame(200'000) +
                            data_frame(60, kChanging, 4) + data_frame(120, 0, 7)),
              ElementsAre(2, 3, 4, 10, 12, 14));
  EXPECT_FALSE(reader->needs_configuration());
  EXPECT_EQ(pmus.losses.of(Loss::undecoded_frames), 1);
}

TEST_F(PhasorReaderTest, AFrameFromBeforeTheFirstConfigurationIsKept) {
  EXPECT_THAT(
      magnitudes_of(data_frame(0, 0, 1) + configuration_frame(100'000) + data_frame(20, 0, 2)),
      ElementsAre(1, 2));
  EXPECT_EQ(pmus.losses.text(), "");
}

TEST_F(PhasorReaderTest, FramesBetweenTwoFlipsAreNotGuessedAt) {
  EXPECT_THAT(
      magnitudes_of(configuration_frame(100'000) + data_frame(0) + data_frame(20, kChanging) +
                    data_frame(40) + configuration_frame(200'000) + data_frame(60)),
      ElementsAre(100, 200, 200));
  EXPECT_EQ(pmus.losses.of(Loss::undecoded_frames), 1);
}

TEST_F(PhasorReaderTest, ANegativeRateIsTheSecondsBetweenFrames) {
  lines_of(configuration_frame(1, -6));
  EXPECT_EQ(reader->period(), 6s);
}

TEST_F(PhasorReaderTest, TheStreamThatHoldsTheMostGivesWay) {
  const std::string large = encode_frame({.stream = 9, .body = std::string(60'000, 0)});
  std::string lines;
  for (size_t bytes = 0; bytes <= PhasorReader::kHeldBytesMax; bytes += 60'000) {
    reader->take(large, {}, lines);
  }
  std::string frames;
  for (uint32_t millisecond = 0; millisecond < 999; ++millisecond)
    frames += data_frame(millisecond);
  EXPECT_EQ(magnitudes_of(frames + configuration_frame(100'000) + data_frame(999)).size(), 1000);
}

TEST_F(PhasorReaderTest, FragmentsCountOnlyIfTheyAllComeInOrder) {
  EXPECT_EQ(lines_of(configuration_fragment(0, 0) + data_frame(0)), "");
  EXPECT_THAT(message_of(reader->problem), testing::HasSubstr("?cfg=3"));
  reader.emplace(pmus, FrameType::configuration_3);
  const std::string first = configuration_fragment(1, 0, 20);
  const std::string last = configuration_fragment(0xFFFF, 40);
  EXPECT_EQ(lines_of(data_frame(0) + configuration_frame(1) + last + first + last + first +
                     configuration_fragment(3, 20, 20) + last),
            "");
  EXPECT_THAT(magnitudes_of(first + configuration_fragment(2, 20, 20) + last + data_frame(20)),
              ElementsAre(200, 200));
}

}  // namespace
}  // namespace weir::c37118
