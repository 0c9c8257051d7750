#include <gtest/gtest.h>

#include "office/lag/manifest_tracker.h"

namespace weir::office {
namespace {

Manifest sent_at(Duration time, Standing standing, uint64_t session) {
  Manifest manifest;
  manifest.standing = standing;
  manifest.session = session;
  manifest.counter = time / 1s;
  manifest.log_time = time;
  manifest.wall_ns = time.count();
  if (standing == Standing::no_quorum) manifest.health.alarms = {{"span_damaged", "", ""}};
  return manifest;
}

TEST(PlantHealth, ADelayedFileBringsNoClearedAlarmBack) {
  ManifestTracker manifests(0s, {});
  manifests.heard(sent_at(100s, Standing::leading, 1), 1000, {100s, 0}, {});
  manifests.overheard(sent_at(80s, Standing::no_quorum, 2), 104s);
  EXPECT_TRUE(manifests.health()->alarms.empty());
  EXPECT_TRUE(manifests.plant_has_quorum());

  Manifest restarted = sent_at(105s, Standing::no_quorum, 3);
  restarted.log_time = 0s;
  manifests.overheard(restarted, 105s);
  EXPECT_FALSE(manifests.plant_has_quorum());
}

}  // namespace
}  // namespace weir::office
