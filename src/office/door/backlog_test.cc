// A backlog on its way from the node that has solved it to the replicas, when those are in trouble.
#include "office/test_world.h"
#include "store/write/store_context.h"

namespace weir::office {
namespace {

using testing::Contains;
using testing::Not;

class Backlog : public testing::Test {
 protected:
  // The diodes deliver to the first replica of s01, and that chain's link goes dead.
  explicit Backlog(World::Options options = {})
      : world_(std::move(options)), replicas_(world_.replicas()), landing_(replicas_[0]) {
    for (const char* source : {"s01", "s02"}) {
      world_.link(source).divert = [this](const SharedBytes& file) {
        world_.deliver(file, landing_);
      };
    }
    world_.run_for(6s);
    world_.link().loss = 1;
    world_.plant().rows_per_tick = 2000;
    world_.run_for(10s);
    world_.plant().rows_per_tick = 1;
    written_ = world_.plant().store().position();
    world_.run_for(2s);
  }

  // Nothing crosses afterwards, so what the office drops is lost.
  void hear_one_turn() {
    world_.link().loss = 0;
    world_.run_for(kSmallBudget.catch_up);
    world_.link().loss = 1;
  }
  size_t copies() {
    return std::ranges::count_if(replicas_, [&](const NodeName& node) {
      const Replica* replica = world_.is_up(node) ? world_.office(node).replica("s01") : nullptr;
      return replica != nullptr && replica->report().position >= written_;
    });
  }
  bool comes_to_have(size_t count, Duration limit) {
    return world_.eventually([&] { return copies() >= count; }, limit);
  }
  std::vector<std::string> alarms() {
    std::vector<std::string> codes;
    for (const auto& [subject, alarm] : world_.office(landing_).own_alarms())
      codes.push_back(alarm.code);
    return codes;
  }
  // Its disk then takes what comes for s01 only after `each`.
  void slow_down(const NodeName& node, Duration each) {
    world_.machine(node).block({"incoming-s01", Priority::bulk}, each);
    for (const Lane& lane : storage::Lanes("s01", Priority::bulk).install)
      world_.machine(node).block(lane, each);
    world_.machine(node).block({"pull-s01", Priority::bulk}, each);
    world_.machine(node).after(each + 50ms, [=, this] { slow_down(node, each); });
  }
  void fill_disk_of(const NodeName& node) {
    world_.machine(node).disk.faults.full_under = "/data/c";  // chains and cache
  }
  uint64_t backlog_bytes() {
    uint64_t bytes = 0;
    for (const SpanPtr& span : world_.plant().store().spans_after({})) bytes += span->size_bytes();
    return bytes;
  }

  World world_;
  std::vector<NodeName> replicas_;
  NodeName landing_;
  Position written_;
};

class BacklogBesideEachReplica : public Backlog, public testing::WithParamInterface<size_t> {};

TEST_P(BacklogBesideEachReplica, ASlowOneGetsEverythingAndDelaysNoOther) {
  slow_down(replicas_[GetParam()], 15s);
  hear_one_turn();
  EXPECT_TRUE(comes_to_have(2, 3s));
  EXPECT_EQ(copies(), 2);
  EXPECT_TRUE(comes_to_have(3, 5min));
  EXPECT_THAT(alarms(), Not(Contains("packets_dropped")));
}

INSTANTIATE_TEST_SUITE_P(Places, BacklogBesideEachReplica, testing::Range<size_t>(0, 3));

class BacklogBesideEachPeer : public BacklogBesideEachReplica {};

TEST_P(BacklogBesideEachPeer, TheThirdStepsInForOneThatDies) {
  world_.scheduler.at(world_.scheduler.now() + 500ms, [&] { world_.crash(replicas_[GetParam()]); });
  hear_one_turn();
  EXPECT_TRUE(comes_to_have(2, 3s));
}

TEST_P(BacklogBesideEachPeer, ItWaitsThroughAPowerCutForWhicheverComesBackFirst) {
  world_.leave_no_spare_node();
  for (const NodeName& node : {replicas_[1], replicas_[2]}) world_.crash(node);
  world_.machine(landing_).disk.faults.full_under = "/chains/";
  world_.run_for(5s);
  hear_one_turn();
  world_.run_for(5s);
  world_.restart(landing_);
  for (const size_t place : {GetParam(), 3 - GetParam()}) {
    world_.run_for(5s);
    world_.start(replicas_[place]);
  }
  EXPECT_TRUE(comes_to_have(2, 5s));
  world_.machine(landing_).disk.faults = {};
  EXPECT_TRUE(comes_to_have(3, 15s));
}

INSTANTIATE_TEST_SUITE_P(Places, BacklogBesideEachPeer, testing::Values(1, 2));

TEST_F(Backlog, LostMessagesAreSentAgain) {
  world_.network.faults.loss = 0.2;
  hear_one_turn();
  EXPECT_TRUE(comes_to_have(3, 10min));
}

TEST_F(Backlog, ASpellOfLostPiecesCostsOnlyAFewSeconds) {
  world_.network.tap = [](std::string_view channel, std::string& message) {
    const bool is_offer = channel == "office-questions" && message.front() == SpanOffer::kId;
    if (channel == "office-pieces" || channel == "office-live" || is_offer) message.clear();
  };
  hear_one_turn();
  ASSERT_EQ(copies(), 0);
  world_.network.tap = nullptr;
  EXPECT_TRUE(comes_to_have(2, 5s));
}

TEST_F(Backlog, AnswersThatComeLateDoNotFillTheNetworkWithRepeats) {
  uint64_t sent_bytes = 0;
  world_.network.tap = [&](std::string_view channel, std::string& message) {
    if (channel == "office-pieces") sent_bytes += message.size();
  };
  for (const NodeName& node : replicas_) slow_down(node, 3s);
  hear_one_turn();
  EXPECT_TRUE(comes_to_have(2, 30s));
  EXPECT_LT(sent_bytes, 2.2 * backlog_bytes());
  world_.network.tap = nullptr;
}

TEST_F(Backlog, ReplicasThatWereFullAreAskedAgain) {
  for (const NodeName& node : replicas_) world_.machine(node).disk.faults.full_under = "/chains/";
  hear_one_turn();
  ASSERT_LT(copies(), 2);
  for (const NodeName& node : replicas_) world_.machine(node).disk.faults = {};
  EXPECT_TRUE(comes_to_have(2, 5s));
}

TEST_F(Backlog, AFullDiskWhereItLandsIsAnAlarmAndCostsNoPacket) {
  fill_disk_of(landing_);
  hear_one_turn();
  EXPECT_THAT(alarms(), Contains("packets_dropped"));
  EXPECT_TRUE(comes_to_have(2, 5s));
}

TEST_F(Backlog, OneReplicaWithRoomIsEnough) {
  fill_disk_of(landing_);
  fill_disk_of(replicas_[1]);
  hear_one_turn();
  for (const NodeName& node : replicas_) world_.machine(node).disk.faults = {};
  EXPECT_TRUE(comes_to_have(2, 5s));
}

TEST_F(Backlog, ADiskThatFillsInMidTurnCostsNoPacket) {
  world_.link().loss = 0;
  world_.run_for(kSmallBudget.catch_up / 4);
  ASSERT_EQ(copies(), 0);
  fill_disk_of(landing_);
  world_.run_for(kSmallBudget.catch_up * 3 / 4);
  world_.link().loss = 1;
  EXPECT_TRUE(comes_to_have(2, 5s));
}

TEST_F(Backlog, WithNoRoomAnywhereNoFileGoesRoundAndTheRepeatsHealIt) {
  for (const NodeName& node : replicas_) fill_disk_of(node);
  hear_one_turn();
  world_.run_for(1s);
  size_t messages = 0;
  world_.network.tap = [&](std::string_view channel, std::string&) {
    messages += channel == "office-files" ? 1 : 0;
  };
  world_.run_for(2s);
  world_.network.tap = nullptr;
  EXPECT_EQ(messages, 0);
  for (const NodeName& node : replicas_) world_.machine(node).disk.faults = {};
  hear_one_turn();
  EXPECT_TRUE(comes_to_have(2, 5s));
}

class BacklogAtItsBound : public Backlog {
 protected:
  BacklogAtItsBound()
      : Backlog({.sources = {"s01", "s02"}, .office = {.chain = {.spool_bytes_max = 1'000'000}}}) {}
};

TEST_F(BacklogAtItsBound, CostsAnotherChainNothing) {
  for (const NodeName& node : replicas_) slow_down(node, 1h);
  world_.link("s02").loss = 1;
  world_.link().loss = 0;
  world_.run_for(10s);
  EXPECT_THAT(alarms(), Contains("packets_dropped"));
  const Position written = world_.plant("s02").store().position();
  world_.link("s02").loss = 0;
  EXPECT_TRUE(world_.eventually([&] { return world_.chain("s02").applied >= written; },
                                kSmallBudget.catch_up + 1s));
}

}  // namespace
}  // namespace weir::office
