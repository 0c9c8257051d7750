// A file in the middle of a run is lost while that is being admitted, and the gap is given up.
#include "office/lineage/test_admission.h"

namespace weir::office {
namespace {

class GapInARun : public Admitting {
 protected:
  // The era of the run, which is the third, has taken nothing yet.
  void lose_the_pooled_files_at(Position position) {
    for (const NodeName& node : world.up()) world.crash(node);
    for (const NodeName node : {"o1", "o2", "o3"}) {
      fake::Disk::Image image = world.machine(node).disk.image();
      std::erase_if(image, [&](const auto& file) {
        const std::string& path = file.first;
        if (path.find("/cache/") != std::string::npos || path.find("/era-2-") != std::string::npos)
          return true;
        const auto name = storage::PoolName::parse(path.substr(path.rfind('/') + 1));
        return name && Range{name->after.position, name->last.position}.has(position);
      });
      world.machine(node).disk.restore(image);
      world.start(node);
    }
    world.forget_reads();
  }
};

TEST_F(GapInARun, TheRestStillComesFromThePool) {
  const std::vector<SpanPtr> backup = world.plant().history();
  world.run_for(4s);
  wait_for_a_seal();
  const Position heard = world.plant().store().position();
  hold_up_the_last_files(7s + 500ms);
  const Position sealed = world.plant().store().sealed().position;
  ASSERT_FALSE(saved_after(sealed).empty());
  world.start_plant("s01", backup).sample_time_ns = 1000;
  follow_the_new_plant();
  world.run_for(10s);
  deliver(std::span(late).first(late.size() / 2));
  world.run_for(5s);
  deliver(std::span(late).subspan(late.size() / 2));
  world.run_for(15s);
  ASSERT_EQ(admit(), ok());
  lose_the_pooled_files_at(heard + (sealed - heard) / 4);
  ASSERT_TRUE(world.reaches(ChainState::halted));
  ASSERT_TRUE(world.eventually([&] { return rule(world, "new-lineage").ok(); }));
  ASSERT_TRUE(world.reaches(ChainState::live));
  expect_each_replica_to_have(saved_after(sealed));
}

}  // namespace
}  // namespace weir::office
