#include "office/cluster/zones.h"

#include "office/test_world.h"

namespace weir::office {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using Zones = std::map<NodeName, std::string>;

const Zones kRacks{{"o1", "a"}, {"o2", "a"}, {"o3", "b"}, {"o4", "b"}, {"o5", "c"}, {"o6", "c"}};
const std::vector<std::string> kSources{"s01", "s02", "s03", "s04"};

bool is_spread(World& world, const Zones& zones = kRacks) {
  return std::ranges::all_of(kSources, [&](const std::string& source) {
    std::set<std::string> used;
    for (const NodeName& node : world.replicas(source)) used.insert(zones.at(node));
    return used.size() == 3 && world.open_replicas(source) == 3;
  });
}

// Any node, any two, and then each zone.
std::vector<bool> survived(World& world) {
  std::vector<bool> answers;
  for (const PossibleLoss& loss : world.any().losses()) {
    if (!loss.is_of_a_disk && !loss.is_in_a_power_cut) answers.push_back(loss.harm.empty());
  }
  return answers;
}

bool survives_each_rack(World& world) {
  return survived(world) == std::vector{true, true, true, true, true};
}

std::optional<Alarm> alarm_of(World& world) {
  for (const auto& [subject, alarm] : world.any().own_alarms()) {
    if (alarm.code == "zones_unmet") return alarm;
  }
  return std::nullopt;
}

TEST(Zones, QueriesAndCommandsOutliveEachRackInTurn) {
  World world({.sources = kSources, .zones = kRacks});
  for (const auto& [zone, nodes] : named_zones(world.any().directory())) {
    ASSERT_TRUE(world.eventually([&] { return survives_each_rack(world); })) << zone;
    for (const NodeName& node : nodes) world.crash(node);
    for (const std::string& source : kSources)
      EXPECT_TRUE(world.catches_up(source)) << zone << source;
    world.run_for(4s);
    EXPECT_EQ(world.run("token", {{"name", zone}}).status(), ok()) << zone;
    EXPECT_THAT(survived(world), ElementsAre(false, false, zone == "a", zone == "b", zone == "c"));
    for (const NodeName& node : nodes) world.start(node);
  }
}

TEST(Zones, AReplicaThatLacksWhatIsShownCountsForNoLoss) {
  World world({.sources = kSources, .zones = kRacks});
  ASSERT_TRUE(world.eventually([&] { return survives_each_rack(world); }));
  world.machine(world.replicas(kSources.front()).back()).disk.faults.capacity_bytes = 1;
  EXPECT_TRUE(world.eventually([&] { return !survived(world).at(1); }, 15s));
}

TEST(Zones, ANodeThatWasAwayIsReplacedWithinItsRack) {
  World world({.sources = kSources, .office = {.replace_after = 5s}, .zones = kRacks});
  ASSERT_TRUE(world.eventually([&] { return survives_each_rack(world); }));
  world.crash("o3");
  EXPECT_TRUE(world.eventually(
      [&] { return world.any().directory().load_of("o3") == 0 && is_spread(world); }));
  world.start("o3");
  EXPECT_TRUE(world.eventually(
      [&] { return world.any().directory().load_of("o3") == 2 && is_spread(world); }));
  EXPECT_EQ(alarm_of(world), std::nullopt);
}

TEST(Zones, ALostRacksCopiesAreMadeElsewhereWithAnAlarmAndReturnWithIt) {
  World world({.sources = kSources, .office = {.replace_after = 5s}, .zones = kRacks});
  ASSERT_TRUE(world.eventually([&] { return survives_each_rack(world); }));
  for (const char* node : {"o5", "o6"}) world.crash(node);
  ASSERT_TRUE(world.eventually([&] { return alarm_of(world).has_value(); }, 60s));
  EXPECT_THAT(alarm_of(world)->action, HasSubstr("Start the nodes of the zone"));
  for (const std::string& source : kSources) EXPECT_EQ(world.open_replicas(source), 3);
  for (const char* node : {"o5", "o6"}) world.start(node);
  EXPECT_TRUE(world.eventually([&] { return is_spread(world) && survives_each_rack(world); }, 60s));
  EXPECT_EQ(alarm_of(world), std::nullopt);
}

TEST(Zones, ARunningOfficeTakesThemFromEachNodesOwnSetting) {
  Zones zones;
  World world({.sources = kSources, .adjust = [&](const NodeName& node, OfficeOptions& options) {
                 options.zone = zones[node];
               }});
  world.run_for(5s);
  ASSERT_FALSE(is_spread(world));
  EXPECT_THAT(survived(world), ElementsAre(true, true));
  zones = kRacks;
  for (const NodeName& node : world.up()) {
    world.restart(node);
    world.run_for(3s);
  }
  EXPECT_TRUE(world.eventually([&] { return is_spread(world) && survives_each_rack(world); }, 60s));
  for (const std::string& source : kSources) EXPECT_TRUE(world.catches_up(source));
}

TEST(Zones, AZoneWithHalfOfTheKeepersRaisesAnAlarmThoughEachChainIsSpread) {
  const Zones uneven{{"o1", "a"}, {"o2", "a"}, {"o3", "a"}, {"o4", "b"}, {"o5", "b"}, {"o6", "c"}};
  World world({.sources = kSources, .zones = uneven});
  world.run_for(ZoneWatch::kAlarmAfter + 5s);
  ASSERT_TRUE(is_spread(world, uneven));
  EXPECT_THAT(alarm_of(world).value().message, HasSubstr("zone a has half of the keepers"));
  EXPECT_THAT(survived(world), ElementsAre(true, testing::_, false, true, true));
}

TEST(Zones, KeepersOfALargeOfficeLeaveALostRackAndReturnToIt) {
  Zones zones;
  for (int node = 1; node <= 9; ++node) zones[fmt::format("o{}", node)] = "aaaaabbcc"[node - 1];
  World world({.nodes = 9, .sources = kSources, .zones = zones});
  const auto keepers_in = [&](const std::string& zone) {
    return std::ranges::count_if(world.any().overview().keepers,
                                 [&](const NodeName& node) { return zones.at(node) == zone; });
  };
  ASSERT_TRUE(world.eventually([&] { return survives_each_rack(world); }));
  EXPECT_EQ(keepers_in("a"), 2);
  for (const char* node : {"o8", "o9"}) world.crash(node);
  ASSERT_TRUE(world.eventually([&] { return keepers_in("c") == 0; }));
  EXPECT_THAT(survived(world), ElementsAre(testing::_, testing::_, false, testing::_, true));
  for (const char* node : {"o8", "o9"}) world.start(node);
  EXPECT_TRUE(world.eventually([&] { return survives_each_rack(world); }));
  EXPECT_EQ(keepers_in("c"), 2);
}

TEST(Zones, TheStatusSaysWhetherAPowerCutMayLeaveANodeDead) {
  for (const auto& [nodes, survives] : {std::pair(1, true), {3, false}, {4, true}, {6, true}}) {
    World world({.nodes = static_cast<size_t>(nodes)});
    ASSERT_TRUE(world.catches_up());
    world.run_for(3s);
    const std::vector<PossibleLoss> losses = world.any().losses();
    const PossibleLoss& cut = *std::ranges::find(losses, true, &PossibleLoss::is_in_a_power_cut);
    ASSERT_EQ(cut.harm.empty(), survives) << nodes << cut.harm;

    std::vector<NodeName> returning = world.up();
    for (const NodeName& node : returning) world.crash(node);
    returning.resize(returning.size() - cut.nodes);
    for (const NodeName& node : returning) world.start(node);
    EXPECT_EQ(world.eventually([&] { return world.run("token", {{"name", "ada"}}).ok(); }),
              survives);
  }
}

TEST(Zones, TwoRoomsAreTooFew) {
  World world({.nodes = 4,
               .sources = kSources,
               .zones = {{"o1", "a"}, {"o2", "a"}, {"o3", "b"}, {"o4", "b"}}});
  world.run_for(ZoneWatch::kAlarmAfter + 5s);
  EXPECT_THAT(alarm_of(world).value().action, HasSubstr("the office has 2"));
  EXPECT_THAT(survived(world), ElementsAre(true, false, false, false));
}

}  // namespace
}  // namespace weir::office
