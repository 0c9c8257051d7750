// A node that takes a diode's files may have the only copy of some, though it holds no replica.
#include "office/test_world.h"

namespace weir::office {
namespace {

class DrainingALandingNode : public testing::Test {
 protected:
  DrainingALandingNode() {
    world_.link().divert = [this](const SharedBytes& file) { world_.deliver(file, "o4"); };
    world_.run_for(3s);
  }

  void blind_for(Duration length) {
    world_.link().loss = 1;
    world_.run_for(length);
    world_.link().loss = 0;
  }
  bool shows_drained() {
    const std::vector<NodeView> nodes = world_.office("o1").overview().nodes;
    const auto node = std::ranges::find(nodes, "o4", &NodeView::name);
    return node != nodes.end() && node->state == "drained";
  }

  // No replica has room behind a gap.
  World world_{{.nodes = 4,
                .adjust = [](const NodeName&,
                             OfficeOptions& options) { options.chain.store.held_bytes_max = 0; },
                .budget = kWithoutATail}};
};

TEST_F(DrainingALandingNode, ItIsNotDrainedWhileSpansWaitInItsCache) {
  blind_for(2 * kWithoutATail.outage);
  ASSERT_TRUE(world_.reaches(ChainState::halted));
  world_.any().run({"drain-node", {{"node", "o4"}}}, [](const auto&) {});
  EXPECT_FALSE(world_.scheduler.run_until([&] { return shows_drained(); }, 8s));
  EXPECT_THAT(world_.any().overview().alarms,
              testing::Contains(testing::Field(&Alarm::code, "drain_waits")));
  world_.restart("o4");
  EXPECT_FALSE(world_.scheduler.run_until([&] { return shows_drained(); }, 5s));

  world_.resend_what_alarms_ask_for();
  EXPECT_TRUE(world_.catches_up());
  EXPECT_TRUE(world_.eventually([&] { return shows_drained(); }));
}

TEST_F(DrainingALandingNode, NorIfItRestartsOnASlowDisk) {
  blind_for(2 * kWithoutATail.outage);
  ASSERT_TRUE(world_.reaches(ChainState::halted));
  world_.any().run({"drain-node", {{"node", "o4"}}}, [](const auto&) {});
  ASSERT_FALSE(world_.scheduler.run_until([&] { return shows_drained(); }, 8s));
  world_.link().loss = 1;
  world_.crash("o4");
  world_.machine("o4").block("cache-room", 8s);
  world_.start("o4");
  const bool is_drained = world_.scheduler.run_until([&] { return shows_drained(); }, 8s);
  EXPECT_FALSE(is_drained);
}

class Unlistable : public ListingWatch {
 public:
  Unlistable(FileSystem& disk, std::string end) : ListingWatch(disk, ""), end_(std::move(end)) {}
  Result<std::vector<std::string>> list(const std::string& folder) override {
    return folder.ends_with(end_) ? unavailable("input/output error") : ListingWatch::list(folder);
  }

 private:
  std::string end_;
};

TEST_F(DrainingALandingNode, NorIfItCannotListAFolderOfItsCache) {
  blind_for(2 * kWithoutATail.outage);
  ASSERT_TRUE(world_.reaches(ChainState::halted));
  world_.any().run({"drain-node", {{"node", "o4"}}}, [](const auto&) {});
  ASSERT_FALSE(world_.scheduler.run_until([&] { return shows_drained(); }, 8s));
  world_.link().loss = 1;
  for (const char* end : {"/cache", "/proofs", "/spans"}) {
    world_.kill("o4");
    Unlistable disk(world_.machine("o4").disk, end);
    world_.disks["o4"] = &disk;
    world_.start("o4");
    EXPECT_FALSE(world_.scheduler.run_until([&] { return shows_drained(); }, 8s)) << end;
    world_.kill("o4");
    world_.disks.clear();
    world_.start("o4");
  }
}

TEST_F(DrainingALandingNode, TheStatusSaysWhileItsDiskMustNotBeReplaced) {
  const auto harm = [&] { return world_.office("o1").losses().back().harm; };
  world_.run_for(15s);  // in which the chain moves to its landing node
  EXPECT_FALSE(world_.eventually([&] { return !harm().empty(); }, 15s));
  blind_for(2 * kWithoutATail.outage);
  ASSERT_TRUE(world_.reaches(ChainState::halted));
  world_.run_for(4s);
  EXPECT_EQ(harm(), "o4 alone has data of s01");
  world_.resend_what_alarms_ask_for();
  EXPECT_TRUE(world_.catches_up());
  EXPECT_TRUE(world_.eventually([&] { return harm().empty(); }));
}

TEST_F(DrainingALandingNode, FilesThatOnlyPassThroughDoNotHoldItUp) {
  ASSERT_EQ(world_.run("drain-node", {{"node", "o4"}}).status(), ok());
  ASSERT_TRUE(world_.eventually([&] { return shows_drained(); }));
  EXPECT_FALSE(world_.eventually([&] { return !shows_drained(); }, 15s));
}

}  // namespace
}  // namespace weir::office
