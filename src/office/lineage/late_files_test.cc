// Files of the old history that reach the office only once its chain has forked.
#include "office/test_world.h"
#include "store/lineage/test_conflicts.h"
#include "store/test_node.h"

namespace weir::office {
namespace {

enum class Way : uint8_t { upload, landing, landing_with_the_rivals };

class LateFiles : public testing::TestWithParam<std::tuple<Way, TestPlant::Start>> {
 protected:
  // The old plant's last files are held up for `length`, and it is then restored.
  void restore_with_files_on_their_way(Duration length) {
    world.run_for(8s);
    const std::vector<SpanPtr> backup = world.plant().history();
    world.run_for(4s);
    world.link().divert = [this](const SharedBytes& file) { late.push_back(file); };
    world.run_for(length);
    world.plant().idle = true;
    world.run_for(300ms);
    old_end = world.plant().store().position();
    world.plant().stop();
    const auto [way, start] = GetParam();
    std::vector<SharedBytes> old_files = std::exchange(late, {});
    if (way != Way::landing_with_the_rivals) world.link().divert = nullptr;
    world.start_plant("s01", backup, start);
    world.run_for(way == Way::landing_with_the_rivals ? 1s : 12s);
    world.link().divert = nullptr;
    std::ranges::copy(old_files, std::back_inserter(late));
    for (size_t file = 0; file < late.size(); ++file) {
      if (way == Way::upload) {
        world.deliver(late[file], "o6");
        world.run_for(5ms);
      } else {
        ASSERT_EQ(publish_file(world.machine("o6").disk, fmt::format("/landing/{:08}", file),
                               *late[file]),
                  ok());
      }
    }
    world.run_for(5s);
    ASSERT_EQ(world.chain().report.state, ChainState::forked);
  }

  void expect_a_ruling_shows_them() {
    ASSERT_TRUE(world.eventually([&] { return world.run("new-lineage", kRuling).ok(); }))
        << world.run("new-lineage", kRuling).status();
    world.run_for(5s);
    for (const ChainAlarm& alarm : world.chain().report.alarms) {
      if (!alarm.resend_code.empty())
        ASSERT_TRUE(world.plant().sender().resend(alarm.resend_code).ok());
    }
    const test_store::Table new_rows = test_store::table_of(world.plant().store().snapshot());
    ASSERT_TRUE(world.catches_up());
    const test_store::Table shown =
        test_store::table_with_lost_writes(world.read().value().snapshot);
    // Its last tick, which has no rows, may not have been sent.
    EXPECT_GE(world.read().value().snapshot->breaks().at(0).facts.old_last + 2, old_end);
    for (const auto& [sample, write] : new_rows) ASSERT_EQ(shown.at(sample).bits, write.bits);
  }

  World world{{.office = {.landing = {.folder = "/landing", .settle = 3s}}}};
  std::vector<SharedBytes> late;
  Position old_end;
};

TEST_P(LateFiles, AFewAreKeptByAnOperatorWhoAcceptsNoRisk) {
  restore_with_files_on_their_way(3s);
  expect_a_ruling_shows_them();
}

TEST_P(LateFiles, SoAreMany) {
  restore_with_files_on_their_way(40s);
  expect_a_ruling_shows_them();
}

INSTANTIATE_TEST_SUITE_P(
    Fork, LateFiles,
    testing::Combine(testing::Values(Way::upload, Way::landing, Way::landing_with_the_rivals),
                     testing::Values(TestPlant::Start::from_disk, TestPlant::Start::with_memory)));

TEST(LateFilesOnDisk, OutlastARestartOfTheWholeOfficeAndTheLossOfTheNodeThatTookThem) {
  World world({});
  world.link().divert = [&](const SharedBytes& file) { world.deliver(file, "o6"); };
  world.run_for(3s);
  TestPlant& original = world.plant();
  world.start_plant("s01");
  ASSERT_TRUE(world.reaches(ChainState::forked));
  world.run_for(5s);
  original.idle = true;
  world.run_for(6s);
  original.stop();
  world.run_for(1s);
  world.link().divert = nullptr;
  for (const NodeName& node : world.up()) world.restart(node);
  world.run_for(5s);
  world.crash("o6");
  world.run_for(5s);
  ASSERT_TRUE(world.eventually([&] { return world.run("new-lineage", kRuling).ok(); }));
  world.run_for(2s);
  EXPECT_EQ(world.read().value().snapshot->breaks().at(0).facts.old_last,
            original.store().position());
}

}  // namespace
}  // namespace weir::office
