// Who leads and who counts, when a node answers but cannot do its work or is not what it seems.
#include "base/tagged.h"
#include "consensus/epoch_id.h"
#include "consensus/messages.h"
#include "consensus/test_cluster.h"

namespace weir::testing {
namespace {

class Fitness : public ::testing::Test {
 protected:
  void SetUp() override {
    cluster.start();
    leader = cluster.await_leader();
    ASSERT_NE(leader, nullptr);
    const int index = leader->machine.self().front() - 'a';
    second = &cluster.members[(index + 1) % 3];
    third = &cluster.members[(index + 2) % 3];
    for (int i = 0; i < 5; ++i) ASSERT_TRUE(cluster.write(*leader));
    ASSERT_TRUE(cluster.converges());
  }

  void wait(Duration length) { cluster.scheduler.run_for(length); }
  void write_for(Member& member, Duration length) {
    for (Duration passed{}; passed < length; passed += 20ms) {
      cluster.propose(member);
      wait(20ms);
    }
  }
  Duration time_to_write(Member& member) {
    const Duration began = cluster.scheduler.now();
    EXPECT_TRUE(cluster.write(member));
    return cluster.scheduler.now() - began;
  }
  Duration time_to_stop(Member& member) {
    const Duration began = cluster.scheduler.now();
    member.log->prepare_to_stop();
    cluster.scheduler.run_until([&] { return member.log->may_stop(); }, 1min);
    member.kill();
    return cluster.scheduler.now() - began;
  }
  // Loses the messages of one kind in the present term, while heartbeats pass.
  template <class Body>
  void lose_in_this_term() {
    cluster.network.tap = [term = leader->log->status().term](auto, std::string& bytes) {
      const raft::Message message = tagged::decode<raft::Message>(bytes).value();
      if (message.term.value == term && std::holds_alternative<Body>(message.body)) bytes.clear();
    };
  }
  static void deafen_to_entries(Member& member) {
    member.machine.listen("log-data", [](const NodeName&, const std::string&) {});
  }
  bool has_voted_out() const {
    return std::ranges::any_of(leader->log->status().voters, &VoterHealth::voted_out);
  }

  Cluster cluster;
  Member* leader = nullptr;
  Member* second = nullptr;
  Member* third = nullptr;
};

TEST_F(Fitness, ALeaderWhoseEntriesReachNobodyStandsAside) {
  lose_in_this_term<raft::Append>();
  EXPECT_LT(time_to_write(*second), 800ms);
  EXPECT_TRUE(second->is(LogRole::leader) || third->is(LogRole::leader));
}

// Each small entry that follows it is rejected at once.
TEST_F(Fitness, AnEntryThatIsLostEachTimeIsSentAtMostTwiceATick) {
  int sent = 0;
  cluster.network.tap = [&](auto, std::string& bytes) {
    const raft::Message message = tagged::decode<raft::Message>(bytes).value();
    if (!std::holds_alternative<raft::Append>(message.body) || bytes.size() < 2000) return;
    ++sent;
    bytes.clear();
  };
  cluster.propose(*leader, cluster.options.append_bytes_max);
  cluster.propose(*leader);
  constexpr int kTicks = 6;
  constexpr int kFollowers = 2;
  wait((kTicks - 1) * cluster.options.tick);
  EXPECT_GE(sent, kTicks);
  EXPECT_LE(sent, 2 * kTicks * kFollowers);
  cluster.network.tap = {};
  EXPECT_LT(time_to_write(*leader), 200ms);
}

TEST_F(Fitness, ALeaderThatGetsNoForwardsHandsOver) {
  lose_in_this_term<raft::Forward>();
  EXPECT_LT(time_to_write(*second), 800ms);
  EXPECT_TRUE(third->is(LogRole::leader));
}

TEST_F(Fitness, IfEveryLeaderLosesForwardsOnlyTheLeaderSaysThatItSaves) {
  cluster.network.tap = [](auto, std::string& bytes) {
    const raft::Message message = tagged::decode<raft::Message>(bytes).value();
    if (std::holds_alternative<raft::Forward>(message.body)) bytes.clear();
  };
  EXPECT_FALSE(cluster.write(*second));
  EXPECT_FALSE(second->log->status().saves);
  ASSERT_TRUE(third->is(LogRole::leader));
  EXPECT_TRUE(third->log->status().saves);
  EXPECT_TRUE(cluster.write(*third));
  EXPECT_FALSE(second->log->status().saves);

  cluster.network.tap = {};
  EXPECT_TRUE(cluster.write(*second));
  EXPECT_TRUE(second->log->status().saves);
}

TEST_F(Fitness, IfNoPathCarriesEntriesNoNodeSaysThatItSavesAndElectionsStayRare) {
  for (Member& member : cluster.members) deafen_to_entries(member);
  const uint64_t term = leader->log->status().term;
  write_for(*leader, 4s);
  for (const Member& member : cluster.members) EXPECT_FALSE(member.log->status().saves);
  wait(20s);
  EXPECT_LE(leader->log->status().term, term + 8);
}

TEST_F(Fitness, IfAllPathsAreNarrowANodeWhoseWritesFailHasAnAlarmUntilOneIsSaved) {
  cluster.network.tap = [](std::string_view /*channel*/, std::string& message) {
    if (message.size() > 1400) message.clear();
  };
  const auto write_on_each = [&] {
    for (Member& member : cluster.members) {
      cluster.propose(member, 2000);
      cluster.propose(member);
    }
    wait(200ms);
  };
  for (int round = 0; round < 100; ++round) write_on_each();
  for (int round = 0; round < 300; ++round, write_on_each()) {
    for (const Member& member : cluster.members)
      ASSERT_FALSE(member.log->status().alarms.empty()) << round;
  }
  cluster.network.tap = nullptr;
  for (int round = 0; round < 50; ++round) write_on_each();
  for (const Member& member : cluster.members) EXPECT_TRUE(member.log->status().alarms.empty());
}

TEST_F(Fitness, AFollowerWhoseOwnPortIsNarrowMovesTheLeadOnlyOnce) {
  cluster.network.faults.narrow = {second->machine.self()};
  const uint64_t term = leader->log->status().term;
  for (const Duration end = cluster.scheduler.now() + 40s; cluster.scheduler.now() < end;) {
    EXPECT_FALSE(cluster.write(*second, 2000));
    wait(20ms);
  }
  EXPECT_FALSE(second->log->status().saves);
  EXPECT_EQ(leader->log->status().term, term + 1);
}

TEST_F(Fitness, AfterOneWriteHasWaitedInVainAFaultyNodeRefusesTheNextAtOnceUntilItIsMended) {
  const NodeName& faulty = second->machine.self();
  for (const bool is_cut_off : {true, false}) {
    if (!is_cut_off) cluster.network.faults.narrow = {faulty};
    for (const Member* other : {leader, third}) {
      const NodeName& peer = other->machine.self();
      if (is_cut_off) cluster.network.faults.cut.insert({{faulty, peer}, {peer, faulty}});
    }
    EXPECT_TRUE(cluster.write(*third, 2000));
    EXPECT_FALSE(cluster.write(*second, 2000));
    const Duration began = cluster.scheduler.now();
    EXPECT_FALSE(cluster.write(*second, 2000));
    EXPECT_LT(cluster.scheduler.now() - began, 10ms) << is_cut_off;
    cluster.network.faults.cut.clear();
    cluster.network.faults.narrow.clear();
    wait(500ms);
    EXPECT_TRUE(cluster.write(*second, 2000)) << is_cut_off;
  }
}

TEST_F(Fitness, TheLeadGoesToTheNodeThatReachesBothOthers) {
  const NodeName& one = leader->machine.self();
  const NodeName& other = second->machine.self();
  cluster.network.faults.cut = {{one, other}, {other, one}};
  EXPECT_LT(time_to_write(*second), 900ms);
  write_for(*leader, 20s);
  EXPECT_TRUE(third->is(LogRole::leader));
}

TEST_F(Fitness, ADeafFollowerMovesNoLead) {
  for (const Member* other : {leader, third}) {
    cluster.network.faults.cut.emplace(other->machine.self(), second->machine.self());
  }
  const uint64_t term = leader->log->status().term;
  write_for(*third, 20s);
  EXPECT_EQ(leader->log->status().term, term);
}

TEST_F(Fitness, ANodeMayRestartTenSecondsAfterAnotherHasDied) {
  leader->kill();
  wait(10s);
  second->kill();
  second->start();
  EXPECT_TRUE(cluster.write(*third));
}

TEST_F(Fitness, ANodeMayRestartRightAfterAnotherWasStopped) {
  for (const bool stops_leader : {true, false}) {
    Member* stopped = stops_leader ? leader : third->is(LogRole::leader) ? second : third;
    EXPECT_LT(time_to_stop(*stopped), 600ms);
    for (Member& member : cluster.members) member.kill();
    for (Member& member : cluster.members) {
      if (&member != stopped) member.start();
    }
    ASSERT_NE(cluster.await_leader(), nullptr);
    stopped->start();
    wait(1s);
    EXPECT_FALSE(has_voted_out());
  }
}

TEST_F(Fitness, AStopRightAfterADeathHasTheDeadNodeVotedOutFirst) {
  leader->kill();
  EXPECT_LT(time_to_stop(*second), cluster.options.vote_out_after + 1s);
  second->start();
  EXPECT_TRUE(cluster.write(*third));
}

TEST_F(Fitness, ALeaderThatIsStoppedRightAfterADeathDoesTheSame) {
  second->kill();
  EXPECT_LT(time_to_stop(*leader), cluster.options.vote_out_after + 1s);
  leader->start();
  EXPECT_TRUE(cluster.write(*third));
}

TEST_F(Fitness, AStopWaitsOnlyForTheRestOfADeadPeersTime) {
  second->kill();
  wait(cluster.options.vote_out_after - 1s);
  EXPECT_LT(time_to_stop(*leader), 2s);
  leader->start();
  EXPECT_TRUE(cluster.write(*third));
}

TEST_F(Fitness, AShortSilenceDuringAStopLeavesTheTwoThatStayAbleToGoOn) {
  second->machine.pause_for(2s);
  EXPECT_LT(time_to_stop(*third), 3s);
  wait(2s);
  EXPECT_TRUE(cluster.write(*second));
}

TEST_F(Fitness, AWriteThatHasFailedStaysOutThoughTheLeadersClockWasSlewed) {
  for (int round = 0; round < 400; ++round, wait(120ms)) leader->machine.suspend_for(10ms);
  std::string held;
  cluster.network.tap = [&](auto, std::string& bytes) {
    const raft::Message message = tagged::decode<raft::Message>(bytes).value();
    if (std::holds_alternative<raft::Forward>(message.body)) held = std::exchange(bytes, "");
  };
  third->log->set_ailing(true);  // so that the lead stays where it is
  ASSERT_FALSE(cluster.write(*second));
  cluster.network.tap = {};
  ASSERT_TRUE(cluster.write(*leader));
  const Position corrected = cluster.history.last();
  second->machine.send(leader->machine.self(), "log-data", held);
  wait(1s);
  EXPECT_EQ(cluster.history.last(), corrected);
}

// The two cannot tell this run from one in which the third has merely stayed off since the stop.
TEST_F(Fitness, TwoThatWereStoppedWithTheThirdWaitSinceOneMayHaveGoneOnWithIt) {
  for (Member& member : cluster.members) member.log->prepare_to_stop();
  for (Member* member : {leader, second, third}) time_to_stop(*member);
  const fake::Disk::Image stopped = second->machine.disk.image();
  second->start();
  third->start();
  wait(15s);
  ASSERT_TRUE(second->has_alarm("log_gate_waiting"));
  for (Member* member : {second, third}) ASSERT_EQ(member->log->override_gate(), ok());
  ASSERT_TRUE(cluster.write(*third));
  for (Member* member : {second, third}) member->kill();
  second->machine.disk.restore(stopped);
  second->start();
  leader->start();
  EXPECT_EQ(cluster.await_leader(15s), nullptr);
  third->start();
  EXPECT_TRUE(cluster.converges());
}

// It may have waited in a snapshot, and nothing in the history would tell it from a new request.
TEST_F(Fitness, AClientsRequestFromBeforeAColdStartIsNotSavedAfterIt) {
  const auto ask = [&](const char* payload) {
    second->log->propose(share(payload), [](const auto&) {}, {second->machine.now()});
  };
  leader->kill();
  ask("at a failover");
  wait(2s);
  for (Member& member : cluster.members) member.kill();
  cluster.start();
  ask("at the start");
  ASSERT_NE(cluster.await_leader(), nullptr);
  ask("afterward");
  wait(5s);
  EXPECT_NE(cluster.history.position_of("at a failover"), Position());
  EXPECT_EQ(cluster.history.position_of("at the start"), Position());
  EXPECT_NE(cluster.history.position_of("afterward"), Position());
}

// Those two may have been restored, and the office must not doubt the writes that follow.
TEST_F(Fitness, AnElectionIsColdIfItRestsOnANodeThatHasJustStarted) {
  uint64_t epoch = 0;
  cluster.network.tap = [&](auto, std::string& bytes) {
    const raft::Message message = tagged::decode<raft::Message>(bytes).value();
    const auto* append = std::get_if<raft::Append>(&message.body);
    if (append == nullptr) return;
    for (const raft::Entry& entry : append->entries) {
      if (entry.head.epoch != 0) epoch = entry.head.epoch;
    }
  };
  for (Member* member : {leader, second}) {
    member->kill();
    member->machine.disk.restore({});
  }
  cluster.start();
  ASSERT_EQ(cluster.await_leader(), third);
  EXPECT_NE(epoch, 0);
  EXPECT_FALSE(is_warm_epoch(epoch));
}

TEST_F(Fitness, ALeaderIsElectedThoughAnAnswerTakesLongerThanATrial) {
  cluster.network.faults.delay_min = cluster.network.faults.delay_max = 250ms;
  leader->kill();
  ASSERT_NE(cluster.await_leader(20s), nullptr);
  EXPECT_TRUE(cluster.write(*second));
}

TEST_F(Fitness, OfTwoCopiesOfARequestThatAreUnderWayTogetherOneIsSaved) {
  int saved = 0;
  for (Member* member : {second, third}) {
    member->log->propose(share(member->machine.self()),
                         [&](const auto& at) { saved += at.ok() ? 1 : 0; }, {.once = 7});
  }
  wait(5s);
  EXPECT_EQ(saved, 1);
}

TEST_F(Fitness, AllThreeStopTogetherWithoutWaitingForEachOther) {
  for (Member& member : cluster.members) member.log->prepare_to_stop();
  for (Member* member : {leader, second, third}) EXPECT_LT(time_to_stop(*member), 1100ms);
  cluster.start();
  EXPECT_NE(cluster.await_leader(), nullptr);
}

TEST_F(Fitness, TheDiskOfAStoppedNodeIsEnoughToRestoreTheGroup) {
  time_to_stop(*third);
  for (Member* member : {leader, second}) {
    member->kill();
    member->machine.disk.restore({});
  }
  const Position kept = third->applied.position;
  cluster.history = {};
  cluster.start();
  ASSERT_NE(cluster.await_leader(), nullptr);
  EXPECT_GT(cluster.history.last(), kept);
}

// Until it is voted in again, it cannot stand in for another that dies.
TEST_F(Fitness, ANodeThatReturnsIsVotedInWithinAFewTicks) {
  cluster.network.isolate(third->machine.self());
  write_for(*leader, 30s);
  ASSERT_TRUE(has_voted_out());
  cluster.network.faults.cut.clear();
  write_for(*leader, 200ms);
  EXPECT_FALSE(has_voted_out());
}

TEST_F(Fitness, AnIdleLeaderStays) {
  const uint64_t term = leader->log->status().term;
  wait(1min);
  EXPECT_EQ(leader->log->status().term, term);
  for (const Member& member : cluster.members) EXPECT_TRUE(member.log->status().saves);
}

TEST_F(Fitness, AFollowerThatGetsNoEntriesIsNamedAndDeposesNobody) {
  deafen_to_entries(*third);
  write_for(*second, 12s);
  EXPECT_TRUE(leader->is(LogRole::leader));
  EXPECT_TRUE(leader->has_alarm("log_voter_down"));
  EXPECT_FALSE(third->log->status().saves);
  EXPECT_TRUE(second->log->status().saves);
}

TEST_F(Fitness, ALeaderThatStopsApplyingHandsOverToAPeerThatIsWell) {
  second->log->set_ailing(true);
  leader->log->pause_applying(true);
  write_for(*third, 5s);
  EXPECT_TRUE(third->is(LogRole::leader));
}

TEST_F(Fitness, ThreeAilingNodesDoNotPassTheLeadRound) {
  for (Member* member : {second, third, leader}) {
    member->log->set_ailing(true);
    wait(1s);
  }
  const uint64_t term = leader->log->status().term;
  write_for(*second, 10s);
  EXPECT_EQ(leader->log->status().term, term);
}

TEST_F(Fitness, AVotedOutNodeWithASlowDiskIsVotedInUnderSteadyWrites) {
  third->kill();
  wait(62s);
  ASSERT_TRUE(has_voted_out());
  third->start();
  for (int sync = 0; sync < 50; ++sync) {
    third->machine.block("log log", 200ms);
    write_for(*leader, 200ms);
  }
  EXPECT_FALSE(has_voted_out());
}

TEST_F(Fitness, ANodeThatIsBackButStillVotedOutRaisesAnAlarm) {
  third->kill();
  wait(62s);
  third->start();
  deafen_to_entries(*third);
  wait(2s);
  EXPECT_TRUE(leader->has_alarm("log_voter_down"));
}

TEST_F(Fitness, AWriteInASuspendedMachineExpiresThoughItsClockStoodStill) {
  cluster.network.isolate(leader->machine.self());
  const auto saved = cluster.propose(*leader);
  wait(10ms);
  leader->machine.suspend_for(10s);
  wait(6s);
  ASSERT_TRUE(cluster.write(*second));
  cluster.network.faults.cut.clear();
  wait(10s);
  EXPECT_EQ(*saved, std::optional(false));
}

TEST_F(Fitness, AReplacedMachineDoesNotAnswerTheGateOfAnEmptiedNode) {
  third->kill();
  const fake::Disk::Image old_machine = third->machine.disk.image();
  const NodeName& name = third->machine.self();
  const Position replaced_at = cluster.history.last();
  third->start();
  for (Member& member : cluster.members) member.log->note_replaced(name, replaced_at);
  wait(1s);
  cluster.network.isolate(second->machine.self());
  ASSERT_TRUE(cluster.write(*leader));
  third->kill();
  const fake::Disk::Image new_machine = third->machine.disk.image();
  third->machine.disk.restore(old_machine);
  third->start();
  leader->kill();
  leader->machine.disk.restore({});
  leader->start();
  cluster.network.faults.cut.clear();

  wait(5s);
  EXPECT_TRUE(leader->is(LogRole::gated));
  leader->log->note_replaced(name, replaced_at);
  wait(5s);
  EXPECT_TRUE(leader->is(LogRole::gated));

  third->kill();
  third->machine.disk.restore(new_machine);
  third->start();
  third->log->note_replaced(name, replaced_at);
  ASSERT_NE(cluster.await_leader(), nullptr);
  EXPECT_TRUE(cluster.write(*leader));
  EXPECT_TRUE(cluster.converges());
}

}  // namespace
}  // namespace weir::testing
