// Two histories that part inside a gap, so that the store cannot tell which is the chain's own.
#include "office/cluster/requests.h"
#include "office/lineage/test_pool.h"

namespace weir::office {
namespace {

using testing::HasSubstr;

class PartedInAGap : public testing::Test {
 protected:
  // Each plant's files go nowhere until a test says where.
  PartedInAGap() {
    world.run_for(3s);
    world.link().divert = [this](const SharedBytes& file) {
      const NodeName sender = read_head_unverified(*file).manifest.health.node;
      for (const NodeName& node : lands_on[sender]) world.deliver(file, node);
    };
    world.run_for(40s);
    original = &world.plant();
    clone = &world.start_plant("s01", original->history());
    world.run_for(30s);
  }

  void send(TestPlant* plant, std::vector<NodeName> nodes) {
    lands_on[plant->machine().self()] = std::move(nodes);
  }
  void hold_an_election(TestPlant*& plant) {
    plant->stop();
    plant = &world.start_plant("s01", plant->history());
    world.run_for(30s);
  }

  // o1 hears the clone first, and its peers the original.
  void let_the_replicas_differ() {
    for (const NodeName& node : world.up()) world.network.isolate(node);
    send(clone, {"o1"});
    send(original, {"o2", "o3"});
    world.run_for(500ms);
    send(clone, {"o1", "o2", "o3"});
    send(original, {"o1", "o2", "o3"});
    world.run_for(500ms);
    world.network.faults.cut.clear();
    world.run_for(3s);
    ASSERT_EQ(world.chain().report.state, ChainState::forked);
  }

  void empty_o3_while_o2_is_down() {
    fake::Disk::Image image = world.machine("o3").disk.image();
    std::erase_if(image, [](const auto& file) { return file.first.starts_with("/data/chains/"); });
    world.crash("o2");
    world.run_for(5s);
    world.restart_from("o3", image);
    world.run_for(2s);
    world.start("o2");
    world.run_for(5s);
  }

  Status rule(const std::string& verb, const std::string& accept = "") {
    return office::rule(world, verb, accept);
  }

  Status keep(const TestPlant* plant) {
    const std::string name = fmt::format("{:016x}@0", plant->store().epochs().back().id);
    return office::rule(world, "dismiss-fork", name, "keep");
  }

  void expect_goes_on_with(TestPlant* plant) {
    world.run_for(12s);
    for (const ChainAlarm& alarm : world.chain().report.alarms) {
      if (!alarm.resend_code.empty()) EXPECT_TRUE(plant->sender().resend(alarm.resend_code).ok());
    }
    ASSERT_TRUE(world.reaches(ChainState::live));
    plant->idle = true;
    world.run_for(8s);
    for (const NodeName& node : world.up())
      EXPECT_EQ(world.read_on(node).value().snapshot->last(), plant->store().applied());
  }

  World world{{.nodes = 3, .budget = kWithoutATail}};
  std::map<NodeName, std::vector<NodeName>> lands_on;
  TestPlant* original = nullptr;
  TestPlant* clone = nullptr;
};

TEST_F(PartedInAGap, ADismissalMustNameTheHistoryIfTheReplicasDiffer) {
  hold_an_election(original);
  let_the_replicas_differ();
  clone->stop();
  world.run_for(1s);
  EXPECT_THAT(message_of(rule("dismiss-fork")),
              HasSubstr(fmt::format("--keep {:016x}@", original->store().epochs().back().id)));
  const Landmarks had = ticks_on(world, "o1");
  ASSERT_EQ(keep(original), ok());
  expect_goes_on_with(original);
  const Landmark clones = clone->history().rbegin()[5]->header().last.landmark();
  ASSERT_TRUE(had.contains(clones));
  for (const NodeName& node : world.up()) EXPECT_TRUE(pooled_on(world, node).contains(clones));
}

TEST_F(PartedInAGap, AStoppedCloneIsNotKeptForHavingBeenHeardFirst) {
  hold_an_election(original);
  send(clone, {"o1"});
  world.run_for(1s);
  send(original, {"o1"});
  world.run_for(2s);
  clone->stop();
  for (const Duration later : {1s, 15s}) {
    world.run_for(later);
    ASSERT_THAT(message_of(rule("dismiss-fork")), HasSubstr("--keep"));
  }
  ASSERT_EQ(keep(original), ok());
  expect_goes_on_with(original);
}

TEST_F(PartedInAGap, OneDismissalIsEnoughThoughAnEmptiedReplicaHasCopiedAStrayedPeer) {
  hold_an_election(original);
  let_the_replicas_differ();
  clone->stop();
  send(original, {"o1"});
  world.run_for(1s);
  empty_o3_while_o2_is_down();
  ASSERT_EQ(keep(original), ok());
  expect_goes_on_with(original);
}

TEST_F(PartedInAGap, IfTheDismissedHistoryFillsItARulingKeepsAllThatCameOfThat) {
  const std::vector<SpanPtr> filling = original->history();
  const auto is_the_originals = [&](const SharedBytes& file) {
    return read_head_unverified(*file).manifest.health.node == original->machine().self();
  };
  const SharedBytes delayed =
      *std::find_if(world.link().sent.rbegin(), world.link().sent.rend(), is_the_originals);
  hold_an_election(original);
  send(clone, {"o1"});
  world.run_for(1s);
  send(clone, {});
  world.run_for(1s);
  send(original, {"o1"});
  world.run_for(2s);
  original->stop();
  world.deliver(delayed);
  world.run_for(1s);
  ASSERT_EQ(dismiss_all_but_the_first(world), ok());
  world.run_for(1s);

  const Landmarks had = ticks_on(world, "o1");
  for (const SpanPtr& span : filling) {
    for (const NodeName& node : world.up())
      world.office(node).replica("s01")->store().offer(*span->bytes(), [](const auto&) {});
    world.run_for(5ms);
  }
  send(clone, {"o1"});
  world.run_for(4s);
  ASSERT_TRUE(world.eventually([&] { return rule("new-lineage").ok(); }));
  EXPECT_TRUE(world.eventually(
      [&] { return world.read().ok() && !world.read()->snapshot->breaks().empty(); }));
  EXPECT_THAT(ticks_on(world, "o1"), testing::IsSupersetOf(had));
}

TEST_F(PartedInAGap, LateFilesOfADismissedPlantAreIgnoredThoughItsEpochIsShared) {
  send(clone, {"o1"});
  world.run_for(1s);
  send(original, {"o1"});
  world.run_for(2s);
  original->stop();
  world.run_for(1s);
  ASSERT_EQ(dismiss_all_but_the_first(world), ok());
  for (const SharedBytes& file : std::vector(world.link().sent)) {
    if (read_head_unverified(*file).manifest.health.node == original->machine().self())
      world.deliver(file);
  }
  expect_goes_on_with(clone);
}

void let_o4_join_with_a_clones_history(World& world) {
  world.run_for(3s);
  TestPlant& original = world.plant();
  const std::vector<SpanPtr> image = original.history();
  world.run_for(1s);
  TestPlant& clone = world.start_plant("s01", image);
  world.run_for(5s);
  clone.stop();
  original.stop();
  world.run_for(1s);
  ASSERT_EQ(world.run("drain-node", {{"node", "o1"}}).status(), ok());
  const auto joining = [&] { return world.office("o4").replica("s01"); };
  ASSERT_TRUE(world.scheduler.run_until([&] { return joining() != nullptr; }, 10s));
  world.network.isolate("o4");
  world.give_history_to("o4");
  ASSERT_EQ(joining()->store().applied(), clone.store().applied());
  world.network.faults.cut.clear();
  world.run_for(1s);
  ASSERT_FALSE(world.any().directory().sources.at("s01").placement.is_replica("o4"));
}

TEST(Dismissal, ANodeThatIsJoiningWithTheOtherHistoryBeginsAgain) {
  World world({.nodes = 4});
  ASSERT_NO_FATAL_FAILURE(let_o4_join_with_a_clones_history(world));
  ASSERT_EQ(world.run("dismiss-fork", kRuling).status(), ok());
  EXPECT_TRUE(world.eventually([&] { return world.read_on("o4").ok(); }));
}

TEST(Dismissal, ItDoesSoTooIfItWasDownAtTheRuling) {
  World world({.nodes = 4});
  const TestPlant& original = world.plant();
  ASSERT_NO_FATAL_FAILURE(let_o4_join_with_a_clones_history(world));
  world.crash("o4");
  world.run_for(4s);
  ASSERT_EQ(world.run("dismiss-fork", kRuling).status(), ok());
  world.start_plant("s01", original.history());
  world.run_for(1s);
  // As if it had heard of the ruling before it opened its copy.
  fake::Disk::Image image = world.machine("o4").disk.image();
  image.at("/data/directory") = world.machine("o2").disk.image().at("/data/directory");
  world.restart_from("o4", image);
  EXPECT_TRUE(world.eventually([&] { return world.read_on("o4").ok(); }));
  EXPECT_NE(world.chain().report.state, ChainState::forked);
}

TEST(Dismissal, ItLeavesNoSpanOfTheOtherHistoryBehind) {
  World world({.nodes = 3});
  world.run_for(3s);
  TestPlant& original = world.plant();
  const std::vector<SpanPtr> image = original.history();
  world.run_for(1s);
  original.idle = true;
  TestPlant& clone = world.start_plant("s01", image);
  world.run_for(5s);
  clone.stop();
  world.run_for(1s);
  for (const NodeName& node : world.up())
    world.office(node).replica("s01")->store().offer(*clone.history().back()->bytes(),
                                                     [](const auto&) {});
  ASSERT_EQ(world.run("dismiss-fork", kRuling).status(), ok());
  world.run_for(15s);
  EXPECT_EQ(world.chain().report.state, ChainState::live);
}

}  // namespace
}  // namespace weir::office
