// Late files are admitted while some pools have no room for them.
#include "office/lineage/test_admission.h"

namespace weir::office {
namespace {

class AdmittingWithoutRoom : public Admitting {
 protected:
  explicit AdmittingWithoutRoom(OfficeOptions options = {})
      : Admitting({.nodes = 3, .office = std::move(options)}) {
    heard = world.plant().store().position();
    world.link().divert = [this](const SharedBytes& file) { late.push_back(file); };
    world.run_for(40s);
    world.link().divert = {};
    EXPECT_TRUE(world.reaches(ChainState::halted));
    EXPECT_TRUE(world.eventually([&] { return rule(world, "new-lineage", "needless-loss").ok(); }));
    EXPECT_TRUE(world.catches_up());
    saved = table_of(world.plant().store().snapshot());
  }

  Position heard;
};

TEST_F(AdmittingWithoutRoom, OneNearlyFullDiskHasNoSay) {
  fake::Disk& disk = world.machine("o2").disk;
  ASSERT_EQ(publish_file(disk, "/other", std::string(100 << 20, 'x')), ok());
  disk.faults.capacity_bytes = disk.used_bytes() + (8 << 20);
  world.run_for(5s);
  deliver(late);
  world.run_for(15s);
  admit_all();
  expect_each_replica_to_have(saved_after(heard));
}

class AdmittingFromFullPools : public AdmittingWithoutRoom {
 protected:
  AdmittingFromFullPools() : AdmittingWithoutRoom({.chain = {.store = {.held_bytes_max = 1}}}) {}
};

TEST_F(AdmittingFromFullPools, TheRunsOfAnyOneAreTaken) {
  admit_all();  // of the repeats that have filled the pools
  world.run_for(15s);
  std::set<uint64_t> wanted;
  size_t index = heard.value / 2;  // a tick has two positions
  for (const NodeName& node : world.up()) {
    const SpanPtr tick = world.plant().history().at(index += 10);
    world.office(node).replica("s01")->histories().pool().keep_live(*tick->bytes(), nullptr);
    for (const auto& row : saved) {
      if (range_of(tick->header()).has(row.second.position)) wanted.insert(row.second.bits);
    }
  }
  world.run_for(5s);
  ASSERT_NE(pooled_on(world, "o2"), pooled_on(world, "o3"));
  for (int round = 0; round < 3; ++round) {
    world.run_for(15s);
    admit().IgnoreError();
  }
  world.run_for(15s);
  // No head leads to those ticks, so their series has a made-up name.
  for (const auto& [sample, write] : table_of(shown())) wanted.erase(write.bits);
  EXPECT_THAT(wanted, testing::IsEmpty());
}

}  // namespace
}  // namespace weir::office
