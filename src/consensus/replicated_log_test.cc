#include "base/tagged.h"
#include "consensus/messages.h"
#include "consensus/test_cluster.h"

namespace weir::testing {
namespace {

// A group of three that has a leader and a little history.
class Group : public ::testing::Test {
 protected:
  void SetUp() override {
    cluster.start();
    leader = cluster.await_leader();
    ASSERT_NE(leader, nullptr);
    const int index = leader->machine.self().front() - 'a';
    second = &cluster.members[(index + 1) % 3];
    third = &cluster.members[(index + 2) % 3];
    write_many(*leader, 5);
    ASSERT_TRUE(cluster.converges());
  }

  void write_many(Member& member, int count) {
    for (int i = 0; i < count; ++i) ASSERT_TRUE(cluster.write(member, 100));
  }
  void wait(Duration length) { cluster.scheduler.run_for(length); }
  static void restart(Member& member) {
    member.lose_power();
    member.start();
  }
  static void restart_from(Member& member, const fake::Disk::Image& image) {
    member.kill();
    member.machine.disk.restore(image);
    member.start();
  }
  void vote_out_third() {
    third->kill();
    wait(62s);
  }

  Cluster cluster;
  Member* leader = nullptr;
  Member* second = nullptr;
  Member* third = nullptr;
};

TEST(OneVoter, CommitsAloneAndKeepsItsLogThroughAPowerCut) {
  Cluster cluster(1, 1);
  cluster.start();
  Member& only = cluster.members[0];
  ASSERT_TRUE(cluster.write(only));
  only.lose_power();
  only.start();
  ASSERT_TRUE(cluster.write(only));
  EXPECT_EQ(only.applied.position, Position{4});
}

TEST(OneVoter, StopsOnDamageUntilTheOperatorAcceptsTheLoss) {
  Cluster cluster(1, 1);
  cluster.start();
  Member& only = cluster.members[0];
  ASSERT_TRUE(cluster.write(only));
  only.kill();
  only.machine.disk.flip_bit("/data/log/entries/00000000000000000001.log", 500);
  only.start();
  EXPECT_FALSE(cluster.write(only));
  EXPECT_TRUE(only.has_alarm("log_damaged"));
  cluster.history = {};
  ASSERT_TRUE(only.log->override_gate().ok());
  EXPECT_TRUE(cluster.write(only));
}

TEST(Failover, AWriteInFlightIsSavedWithinASecondOfLosingTheLeader) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    Cluster cluster(seed);
    cluster.start();
    Member* leader = cluster.await_leader();
    cluster.scheduler.run_for(cluster.scheduler.between(500ms, 600ms));
    leader->kill();
    const Duration lost_at = cluster.scheduler.now();
    ASSERT_TRUE(cluster.write(cluster.members[leader == &cluster.members[0] ? 1 : 0]));
    EXPECT_LT(cluster.scheduler.now() - lost_at, 1s) << "seed " << seed;
  }
}

// The leader and `second` have been committing a write every 50 ms.
class RoutineGroup : public Group {
 protected:
  void SetUp() override {
    Group::SetUp();
    cluster.entries_are_routine = true;
    for (int turn = 0; turn < 10; ++turn) {
      wait(50ms);
      write_many(*second, 1);
    }
  }

  Duration time_of_a_write(Member& member) {
    const Duration began = cluster.scheduler.now();
    write_many(member, 1);
    return cluster.scheduler.now() - began;
  }
};

TEST_F(RoutineGroup, TheThirdNodeGetsEntriesInBatchesAndIsNeverFarBehind) {
  const uint64_t term = leader->log->status().term;
  std::set<Position> batch_ends;
  for (int turn = 0; turn < 100; ++turn) {
    write_many(*second, 1);
    wait(50ms);
    batch_ends.insert(third->applied.position);
    ASSERT_LE(second->applied.position - third->applied.position, 5);
    ASSERT_TRUE(leader->log->holds_lease());
  }
  EXPECT_LT(batch_ends.size(), 40);
  EXPECT_TRUE(cluster.converges(300ms));
  EXPECT_EQ(leader->log->status().term, term);
}

TEST_F(RoutineGroup, TheThirdNodeStepsInWithinMillisecondsAndThenStays) {
  second->kill();
  EXPECT_LT(time_of_a_write(*leader), 6ms);
  wait(50ms);
  EXPECT_LT(time_of_a_write(*leader), 3ms);
}

TEST_F(RoutineGroup, TheThirdNodeWaitsForNothingOfItsOwn) {
  EXPECT_LT(time_of_a_write(*third), 4ms);
}

TEST_F(RoutineGroup, TheThirdNodeCanBeHandedTheLeadership) {
  ASSERT_EQ(leader->log->hand_over(third->machine.self()), ok());
  wait(20ms);
  EXPECT_TRUE(third->is(LogRole::leader));
}

TEST_F(RoutineGroup, AFailoverTakesNoLongerForTheThirdNodesShorterLog) {
  leader->kill();
  EXPECT_LT(time_of_a_write(*third), 500ms);
}

TEST_F(Group, ProposalsKeepTheirOrderAndApplyOnceOverABadNetwork) {
  cluster.network.faults = {.loss = 0.05, .duplication = 0.2, .reordering = 0.05};
  std::vector<Position> positions;
  for (int i = 0; i < 100; ++i) {
    second->log->propose(share(fmt::format("ordered {}", i)), [&](const Result<Position>& saved) {
      positions.push_back(saved.value());
    });
    wait(50ms);
  }
  wait(4s);
  EXPECT_EQ(positions.size(), 100);
  EXPECT_TRUE(std::ranges::is_sorted(positions));
}

TEST_F(Group, ACutOffOrPausedFollowerCausesNoElection) {
  const uint64_t term = leader->log->status().term;
  cluster.network.isolate(third->machine.self());
  wait(20s);
  EXPECT_TRUE(leader->has_alarm("log_voter_down"));
  cluster.network.faults.cut.clear();
  wait(1s);
  for (Member& member : cluster.members) member.machine.pause_for(5s);
  wait(10s);
  EXPECT_TRUE(leader->is(LogRole::leader));
  EXPECT_EQ(leader->log->status().term, term);
}

TEST_F(Group, ALeaderThatHearsNobodyStepsDown) {
  for (Member* peer : {second, third}) {
    cluster.network.faults.cut.emplace(peer->machine.self(), leader->machine.self());
  }
  wait(3s);
  EXPECT_FALSE(leader->is(LogRole::leader));
  EXPECT_TRUE(cluster.write(*second));
}

TEST_F(Group, ALeaderWhoseOnlyFollowerHasAFullDiskStepsDown) {
  third->kill();
  second->machine.disk.faults.capacity_bytes = 0;
  EXPECT_FALSE(cluster.write(*leader));
  EXPECT_EQ(leader->log->status().leader, "");
  second->machine.disk.faults = {};
  EXPECT_TRUE(cluster.write(*leader));
}

TEST_F(Group, ABusyLeaderKeepsItsLeaseByItsEntries) {
  for (int turn = 0; turn < 200; ++turn) {
    ASSERT_TRUE(cluster.write(*second));
    wait(20ms);
    ASSERT_TRUE(leader->log->holds_lease()) << turn;
  }
}

TEST_F(Group, ALeaderThatWasPausedHasNoLeaseThoughItStillThinksThatItLeads) {
  wait(200ms);
  EXPECT_TRUE(leader->log->holds_lease());
  EXPECT_FALSE(second->log->holds_lease());
  leader->machine.pause_for(2s);
  cluster.network.isolate(leader->machine.self());
  wait(2100ms);
  EXPECT_TRUE(leader->is(LogRole::leader));
  EXPECT_FALSE(leader->log->holds_lease());
}

// Whether `second` grants `third` a trial vote, and a real one, while the leader holds its lease.
class Loyalty : public Group {
 protected:
  std::vector<bool> votes_of_second() {
    third->kill();
    std::vector<bool> votes;
    third->machine.listen("log", [&](const NodeName&, const std::string& bytes) {
      const raft::Message message = tagged::decode<raft::Message>(bytes).value();
      if (const auto* reply = std::get_if<raft::VoteReply>(&message.body)) {
        votes.push_back(reply->granted);
      }
    });
    cluster.network.faults.cut.emplace(second->machine.self(), leader->machine.self());
    const raft::Point far_ahead{.position = {1000}, .term = {1000}};
    for (const bool trial : {true, false}) {
      const raft::Message request{{1000}, raft::VoteRequest{1, trial, far_ahead}};
      third->machine.send(second->machine.self(), "log", tagged::encode(request));
    }
    wait(50ms);
    EXPECT_TRUE(leader->log->holds_lease());
    return votes;
  }
};

TEST_F(Loyalty, AFollowerVotesForNobodyWhileItsLeadersLeaseMayLast) {
  wait(200ms);
  EXPECT_EQ(votes_of_second(), std::vector({false, false}));
}

TEST_F(Loyalty, ARestartDoesNotEndIt) {
  wait(200ms);
  second->kill();
  second->start();
  wait(5ms);  // for the answers to its probes, but not for the next heartbeat
  cluster.network.faults.cut = {{leader->machine.self(), second->machine.self()}};
  EXPECT_EQ(votes_of_second(), std::vector({false, false}));
}

TEST(Lease, ANodeThatHasJustRestartedDoesNotElectItselfWithinIt) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    Cluster cluster(seed);
    cluster.start();
    Member& leader = *cluster.await_leader();
    const size_t place = leader.machine.self().front() - 'a';
    Member& second = cluster.members[(place + 1) % 3];
    const NodeName third = cluster.members[(place + 2) % 3].machine.self();
    cluster.scheduler.run_for(1s);
    cluster.network.faults.cut = {{leader.machine.self(), third}};
    cluster.scheduler.run_for(1s);
    second.kill();
    second.start();
    cluster.scheduler.run_for(5ms);  // for the answers to its probes
    cluster.network.isolate(leader.machine.self());
    const auto both_lead = [&] { return leader.log->holds_lease() && second.is(LogRole::leader); };
    EXPECT_FALSE(cluster.scheduler.run_until(both_lead, 1s)) << seed;
  }
}

TEST_F(Group, HandsOverWithoutFailingAWrite) {
  wait(200ms);
  ASSERT_TRUE(leader->log->hand_over(third->machine.self()).ok());
  EXPECT_TRUE(cluster.write(*leader));
  EXPECT_TRUE(third->is(LogRole::leader));
}

TEST_F(Group, ARestoredDiskWaitsForThePeerThatHoldsItsWrites) {
  const fake::Disk::Image backup = second->machine.disk.image();
  cluster.network.isolate(third->machine.self());
  write_many(*leader, 5);
  leader->kill();
  cluster.network.faults.cut.clear();
  restart_from(*second, backup);
  EXPECT_EQ(cluster.await_leader(15s), nullptr);
  EXPECT_EQ(second->log->status().waiting_for, std::vector{leader->machine.self()});
  EXPECT_TRUE(second->has_alarm("log_gate_waiting"));
  leader->start();
  EXPECT_TRUE(cluster.write(*third));
  EXPECT_TRUE(cluster.converges());
}

TEST_F(Group, AnOverrideCarriesOnAndTheNodeThatKnewMoreStopsOnItsReturn) {
  const fake::Disk::Image backup = second->machine.disk.image();
  const History before = cluster.history;
  cluster.network.isolate(third->machine.self());
  write_many(*leader, 5);
  leader->snapshot_and_trim();
  leader->kill();
  cluster.network.faults.cut.clear();
  restart_from(*second, backup);
  wait(2s);
  cluster.history = before;
  ASSERT_TRUE(second->log->override_gate().ok());
  write_many(*third, 8);
  leader->start();
  wait(3s);
  EXPECT_TRUE(leader->has_alarm("log_diverged"));
  EXPECT_TRUE(cluster.write(*second));
  restart_from(*leader, {});
  EXPECT_TRUE(cluster.write(*leader));
}

TEST_F(Group, AnEmptyReplacementCatchesUpFromASnapshot) {
  write_many(*leader, 50);
  for (Member* member : {leader, second}) member->snapshot_and_trim();
  wait(1s);
  EXPECT_GT(leader->log->status().first, Position{50});
  restart_from(*third, {});
  EXPECT_TRUE(cluster.write(*third));
  EXPECT_EQ(third->catch_ups, 1);
  EXPECT_TRUE(third->is(LogRole::follower));
}

TEST_F(Group, ALeaderWithAFullDiskHandsOverAndRejoinsOnceThereIsRoom) {
  wait(200ms);
  leader->machine.disk.faults.capacity_bytes = leader->machine.disk.used_bytes();
  write_many(*second, 5);
  wait(1s);
  EXPECT_FALSE(leader->is(LogRole::leader));
  EXPECT_TRUE(leader->has_alarm("log_disk_failing"));
  leader->machine.disk.faults = {};
  wait(1s);
  third->kill();
  EXPECT_TRUE(cluster.write(*leader));
}

TEST_F(Group, DamageFoundWhileRunningIsRefetched) {
  cluster.options.cache_bytes_max = 0;
  restart(*third);
  wait(1s);
  third->log->pause_applying(true);
  write_many(*leader, 30);
  const std::string segment = third->machine.disk.list("/data/log/entries")->at(1);
  third->machine.disk.flip_bit("/data/log/entries/" + segment, 4000);
  third->log->pause_applying(false);
  EXPECT_TRUE(cluster.converges());
  Metrics metrics;
  third->log->report(metrics);
  EXPECT_NE(metrics.prometheus_text().find("weir_log_repairs_total 1"), std::string::npos);
}

TEST_F(Group, EntriesResumeAfterASnapshotThatIsBehindWhatWasApplied) {
  leader->snapshot_and_trim();
  write_many(*leader, 3);
  ASSERT_TRUE(cluster.converges());
  // The failed write makes the node read its log again, and find it gone.
  third->machine.disk.flip_bit("/data/log/entries/00000000000000000001.log", 500);
  third->machine.disk.faults.sync_failure = 1;
  write_many(*leader, 1);
  third->machine.disk.faults = {};
  wait(3s);
  EXPECT_EQ(third->catch_ups, 1);
  EXPECT_TRUE(cluster.write(*third));
}

TEST_F(Group, TwoNodesComeBackFromABlackoutOnceTheThirdIsVotedOut) {
  const fake::Disk::Image backup = second->machine.disk.image();
  vote_out_third();
  write_many(*leader, 3);
  restart(*leader);
  restart_from(*second, backup);
  EXPECT_TRUE(cluster.write(*second));

  restart_from(*third, {});
  wait(2s);
  second->kill();
  EXPECT_TRUE(cluster.write(*third));
}

TEST_F(Group, AVotedOutNodeStandsInOnlyByOverride) {
  vote_out_third();
  second->kill();
  wait(2s);
  third->start();
  EXPECT_EQ(cluster.await_leader(15s), nullptr);
  EXPECT_TRUE(leader->has_alarm("log_no_leader"));
  ASSERT_TRUE(leader->log->override_gate().ok());
  ASSERT_TRUE(third->log->override_gate().ok());
  EXPECT_TRUE(cluster.write(*third));
  EXPECT_FALSE(leader->log->override_gate().ok());
}

TEST_F(Group, RefusesAtOnceWhenTooMuchIsWaiting) {
  cluster.options.proposed_bytes_max = 1000;
  restart(*third);
  const auto accepted = cluster.propose(*third, 800);
  const auto refusal = cluster.propose(*third, 800);
  wait(1us);
  EXPECT_EQ(*refusal, false);
  wait(2s);
  EXPECT_EQ(*accepted, true);
}

TEST_F(Group, IgnoresNoiseFromAPeer) {
  for (int i = 0; i < 2000; ++i) {
    std::string noise = "\1";
    ByteWriter(noise).fixed(cluster.scheduler.random());
    third->machine.send(leader->machine.self(), "log", noise + noise);
  }
  EXPECT_TRUE(cluster.write(*second));
}

TEST(CatchingUp, GoesOnFromTheLogIfTheOnlySnapshotIsLost) {
  Cluster cluster;
  cluster.options.segment_bytes = 1;
  cluster.start();
  Member& leader = *cluster.await_leader();
  Member& laggard = cluster.members[&leader == &cluster.members[0] ? 1 : 0];
  ASSERT_TRUE(cluster.write(laggard));
  cluster.network.isolate(laggard.machine.self());
  for (int count = 0; count < 20; ++count) ASSERT_TRUE(cluster.write(leader));
  cluster.scheduler.run_for(3s);
  leader.snapshot_and_trim();
  cluster.scheduler.run_for(1s);
  cluster.network.faults.cut.clear();
  const auto began = [&] { return laggard.applied.position == Position{}; };
  ASSERT_TRUE(cluster.scheduler.run_until(began, 5s));
  leader.kill();
  cluster.scheduler.run_for(3s);
  EXPECT_TRUE(cluster.write(laggard));
}

TEST_F(Group, AProposalThatWaitsForAPausedLeaderExpires) {
  cluster.options.proposal_timeout = 200ms;
  restart(*third);
  ASSERT_TRUE(cluster.write(*third));
  const Position before = cluster.history.last();
  leader->machine.pause_for(300ms);  // too short for an election
  EXPECT_FALSE(cluster.write(*third));
  wait(2s);
  EXPECT_EQ(cluster.history.last(), before);
  EXPECT_TRUE(cluster.write(*third));
}

TEST_F(Group, AProposalExpiresByWhenItWasAskedForAndHoldsUpNoOther) {
  const Position before = cluster.history.last();
  leader->machine.pause_for(300ms);
  std::vector<bool> saved;
  for (const Duration age : {5000ms, 3900ms, 3000ms}) {
    third->log->propose(share(format_duration(age)),
                        [&](const Result<Position>& position) { saved.push_back(position.ok()); },
                        {third->machine.now() - age});
  }
  wait(500ms);
  EXPECT_EQ(saved, (std::vector{false, false, true}));
  EXPECT_EQ(cluster.history.last(), before + 1);
}

// Or a backup of that leader would hold requests that count as new after a restore.
TEST(NewLeader, AppendsNoRequestBeforeItsOpeningIsCommitted) {
  Cluster cluster;
  cluster.start();
  const auto elected = [](const Member& member) {
    return member.log->status().leader == member.machine.self();
  };
  ASSERT_TRUE(cluster.scheduler.run_until(
      [&] { return std::ranges::any_of(cluster.members, elected); }, 5s));
  Member& leader = *std::ranges::find_if(cluster.members, elected);
  cluster.network.isolate(leader.machine.self());
  cluster.propose(leader);
  cluster.scheduler.run_for(1s);
  EXPECT_EQ(leader.log->status().committed, Position{0});
  EXPECT_EQ(leader.log->status().last, Position{1});
}

}  // namespace
}  // namespace weir::testing
