// An office that is restored from a backup which was made just after an admission.
#include "office/lineage/test_pool.h"
#include "office/test_backup.h"

namespace weir::office {
namespace {

class BackupOfAnAdmission : public OfficeBackupTest {
 protected:
  BackupOfAnAdmission() : OfficeBackupTest({.nodes = 3, .budget = kWithoutATail}) {}

  // The plant is copied and restarted, so its old history has an epoch of its own. It is put back
  // from the copy, and its last files come after the ruling.
  void SetUp() override {
    OfficeBackupTest::SetUp();
    const std::vector<SpanPtr> copy = world.plant().history();
    world.plant().stop();
    world.start_plant("s01", copy).rows_per_tick = 50;
    world.run_for(3s);
    std::vector<SharedBytes> late;
    world.link().divert = [&](const SharedBytes& file) { late.push_back(file); };
    world.run_for(5s);
    world.plant().stop();
    world.link().divert = {};
    world.start_plant("s01", copy);
    ASSERT_TRUE(world.reaches(ChainState::forked));
    ASSERT_TRUE(world.eventually([&] { return rule(world, "new-lineage").ok(); }));
    ASSERT_TRUE(world.catches_up());
    for (const SharedBytes& file : late) {
      world.deliver(file, "o1");
      world.run_for(5ms);
    }
    ASSERT_TRUE(world.eventually([&] { return has_alarm(world, "spans_left_out"); }));
    world.run_for(12s);
    ASSERT_EQ(back_up(world), ok());
    ASSERT_TRUE(world.eventually([&] { return rule(world, "admit", "mixed-histories").ok(); }));
    world.run_for(1s);
    ASSERT_EQ(world.read().value().snapshot->breaks().size(), 3);
  }

  bool forks_after_a_restore() {
    world.forget_reads();
    restore();
    return world.eventually([&] { return has_alarm(world, "forked"); }, 10s);
  }
};

TEST_F(BackupOfAnAdmission, AWholeOneRestoresWithoutAFork) {
  ASSERT_EQ(back_up(world), ok());
  EXPECT_FALSE(forks_after_a_restore());
}

TEST_F(BackupOfAnAdmission, SoDoesOneThatIsCutShort) {
  volume.faults.capacity_bytes = volume.used_bytes() + 6400;  // for some of the admitted spans
  ASSERT_TRUE(absl::IsResourceExhausted(back_up(world)));
  volume.faults = {};
  EXPECT_FALSE(forks_after_a_restore());
}

}  // namespace
}  // namespace weir::office
