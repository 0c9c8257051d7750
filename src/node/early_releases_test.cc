#include "node/early_releases.h"

#include <gmock/gmock.h>

namespace weir {
namespace {

using Heard = std::optional<Rollout::Release>;

const Heard kEarly({"0.4.0", {kFirstFormatLevel, kFirstFormatLevel}});
const Heard kUnfinished({"0.4.1", {kFormatsOf041, kFirstFormatLevel}});
const Heard kOwn({"0.5.0", {kFormatsOf050, kFirstFormatLevel}});

Result<uint64_t> beside(const Heard& one, const Heard& other) {
  return level_against_early_releases({.nodes = {{"p1", kOwn}, {"p2", one}, {"p3", other}}});
}

TEST(EarlyReleases, ANodeThatSkipsAReleaseStopsAndLeavesThePlantRunning) {
  EXPECT_THAT(message_of(beside(kEarly, kEarly).status()),
              testing::HasSubstr("beside release 0.4.0 on p2 and p3"));
  EXPECT_EQ(beside(kEarly, std::nullopt).value(), kFirstFormatLevel);
}

TEST(EarlyReleases, OneThatWasMissedIsToldToStop) {
  EXPECT_EQ(beside(kOwn, kEarly).value(), kFormatsOf041);
  EXPECT_EQ(beside(kUnfinished, kEarly).value(), kFormatsOf041);
}

TEST(EarlyReleases, APlantThatNeverFinishedIsLeftAsItIs) {
  EXPECT_EQ(beside(kUnfinished, kUnfinished).value(), kFirstFormatLevel);
}

}  // namespace
}  // namespace weir
