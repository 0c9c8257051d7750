#include "office/intake/forwarder.h"

#include <gmock/gmock.h>

#include "fake/machine.h"

namespace weir::office {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::Field;
using testing::IsEmpty;
using testing::Pair;

constexpr uint32_t kPacketBytes = 1 << 20;

// Two replicas that want everything, and that each take one delivery in a set time.
class ForwarderTest : public testing::Test {
 protected:
  struct Taker {
    fake::Machine machine;
    Duration each = 1ms;
    Duration free_at{};
    bool up = true;
    Duration full_until{};
    std::optional<double> room;
    std::vector<std::string> order;
    std::map<uint64_t, size_t> packets;  // how often each came, by its last position
  };

  ForwarderTest() {
    for (const char* source : {"greedy", "modest"}) {
      directory_.sources[source].placement.replicas = {"a", "b"};
    }
    for (Taker* taker : {&a_, &b_}) {
      taker->machine.listen(kBulkChannel, [this, taker](const NodeName&, const std::string& bytes) {
        take(*taker, bytes);
      });
    }
    start();
  }

  void start(uint64_t disk_bytes_max = 1 << 30) {
    forwarder_.emplace(from_.environment(), roster_,
                       Forwarder::Options{"/queue", disk_bytes_max, 8 << 20});
    forwarder_->adopt(directory_);
  }

  void take(Taker& taker, std::string_view message) {
    if (!taker.up) return;
    ByteReader in(message);
    BulkDelivery delivery;
    tagged::read_head(in, delivery);
    if (scheduler_.now() < taker.full_until) {
      return taker.machine.send("from", kBulkReceiptChannel,
                                tagged::encode(BulkReceipt{delivery.id, "it is full", true}));
    }
    taker.order.push_back(delivery.origin.source);
    for (const PacketLabel& label : delivery.labels) {
      const uint64_t last = label.terms[0].span.range.last.value;
      EXPECT_TRUE(in.raw(label.size_bytes()) == bytes_of(last));
      ++taker.packets[last];
    }
    taker.free_at = std::max(taker.free_at, scheduler_.now()) + taker.each;
    taker.machine.after(taker.free_at - scheduler_.now(), [&taker, id = delivery.id] {
      taker.machine.send("from", kBulkReceiptChannel, tagged::encode(BulkReceipt{id}));
    });
  }

  static std::string bytes_of(uint64_t last) {
    return std::string(kPacketBytes, static_cast<char>(last));
  }

  void send(const std::string& source, int packets) {
    for (; packets > 0; --packets) {
      ++sent_;
      const SpanLabel span{.range = {{sent_ - 1}, {sent_}},
                           .kind = SpanKind::sealed,
                           .size_bytes = kPacketBytes,
                           .shard_bytes = kPacketBytes};
      forwarder_->send({source}, {{{.terms = {{span}}}, share(bytes_of(sent_))}}, [] {}, {});
    }
  }

  void run_for(Duration length) {
    for (const Duration end = scheduler_.now() + length; scheduler_.now() < end;) {
      roster_.tick(scheduler_.now());
      ++reports_;
      if (a_.up) roster_.record("a", {.sequence = reports_});
      if (b_.up) roster_.record("b", {.sequence = reports_, .room = {b_.room}});
      forwarder_->tick();
      scheduler_.run_for(Roster::kReportEvery);
    }
  }

  fake::Scheduler scheduler_{1};
  fake::Network network_{scheduler_};
  fake::Machine from_{network_, "from"};
  Taker a_{{network_, "a"}};
  Taker b_{{network_, "b"}};
  Directory directory_;
  Roster roster_{0s};
  std::optional<Forwarder> forwarder_;
  uint64_t sent_ = 0;
  uint64_t reports_ = 0;
};

TEST_F(ForwarderTest, ChainsTakeTurns) {
  b_.each = 10ms;
  send("greedy", 60);
  send("modest", 3);
  run_for(2s);
  ASSERT_EQ(b_.order.size(), 63);
  EXPECT_EQ(std::count(b_.order.begin(), b_.order.begin() + 20, "modest"), 3);
}

TEST_F(ForwarderTest, APeerWhoseDiodesNeedItsNetworkGetsOnlyTheRest) {
  b_.room = 10 * kPacketBytes;
  run_for(1s);
  send("greedy", 60);
  run_for(2s);
  EXPECT_EQ(a_.order.size(), 60);
  EXPECT_NEAR(b_.order.size(), 20, 2);
  b_.room.reset();
  run_for(1s);
  EXPECT_EQ(b_.order.size(), 60);
}

TEST_F(ForwarderTest, AChainAtItsBoundCostsAnotherNothing) {
  from_.kill();
  start(10 * kPacketBytes);
  a_.each = b_.each = 10ms;
  send("greedy", 60);
  send("modest", 3);
  run_for(2s);
  EXPECT_EQ(std::ranges::count(b_.order, "modest"), 3);
  // 8 in memory, and 10 on the disk.
  EXPECT_EQ(std::ranges::count(b_.order, "greedy"), 8 + 10);
  EXPECT_THAT(forwarder_->alarms(), ElementsAre(Field(&Alarm::code, "packets_dropped")));
}

TEST_F(ForwarderTest, ASlowReplicaGetsEverythingFromTheDiskAndDelaysNoOther) {
  b_.each = 500ms;
  send("greedy", 80);
  run_for(1s);
  EXPECT_EQ(a_.packets.size(), 80);
  EXPECT_GT(from_.disk.used_bytes(), 60 * kPacketBytes);
  EXPECT_THAT(forwarder_->queued_bytes(),
              ElementsAre(Pair("greedy", ElementsAre(Pair("b", testing::Gt(0))))));
  run_for(15s);
  EXPECT_THAT(forwarder_->alarms(), ElementsAre(Field(&Alarm::code, "office_too_slow")));
  run_for(60s);
  EXPECT_EQ(b_.packets.size(), 80);
  // Only until it has learnt how long receipts take.
  EXPECT_LT(b_.order.size(), 80 + 30);
  EXPECT_THAT(forwarder_->alarms(), IsEmpty());
  EXPECT_EQ(from_.disk.used_bytes(), 0);
}

TEST_F(ForwarderTest, ReceiptsThatComeLateDoNotFillTheNetworkWithRepeats) {
  b_.each = 3s;
  send("greedy", 30);
  run_for(110s);
  EXPECT_EQ(b_.packets.size(), 30);
  EXPECT_LE(b_.order.size(), 30 + 3);
}

// The files land on "from", whose replica has them all. So "b" is the third copy.
class ThirdCopyTest : public ForwarderTest {
 protected:
  void catch_up(int packets, uint64_t reports) {
    directory_.nodes["from"];
    directory_.sources["greedy"].placement.replicas = {"from", "a", "b"};
    const ReplicaReport open{.state = ReplicaState::open};
    ReplicaReport current = open;
    current.wants.stored.append({{}, {UINT64_MAX}});
    for (uint64_t sequence = 1; sequence <= reports; ++sequence) {
      roster_.tick(scheduler_.now());
      for (const char* node : {"a", "b"}) {
        roster_.record(node, {.sequence = sequence, .replicas = {{"greedy", open}}});
      }
      roster_.record("from", {.sequence = sequence,
                              .queued_bytes = forwarder_->queued_bytes(),
                              .replicas = {{"greedy", current}}});
      if (sequence == 1) send("greedy", packets);
      forwarder_->tick();
      scheduler_.run_for(Roster::kReportEvery);
    }
  }
};

TEST_F(ThirdCopyTest, DoesNotGiveWayToAReplicaThatHangs) {
  a_.each = 1h;
  b_.each = 100ms;
  catch_up(60, 200);
  EXPECT_EQ(b_.packets.size(), 60);
}

TEST_F(ThirdCopyTest, DoesNotGiveWayToAReplicaThatIsFarSlower) {
  a_.each = 150ms;
  b_.each = 30ms;
  catch_up(300, 110);
  EXPECT_EQ(b_.packets.size(), 300);
}

TEST_F(ThirdCopyTest, GivesWayToAReplicaThatIsAboutAsQuick) {
  a_.each = 40ms;
  b_.each = 30ms;
  catch_up(300, 110);
  EXPECT_LT(b_.packets.size(), 150);
}

// The diode has gone silent or elsewhere, and a peer waits for what the own replica is to solve.
TEST_F(ForwarderTest, TheOwnReplicaNeverGivesWay) {
  directory_.nodes["from"];
  directory_.sources["greedy"].placement.replicas = {"from", "a", "b"};
  size_t own_deliveries = 0;
  from_.listen(kBulkChannel, [&](const NodeName&, const std::string&) { ++own_deliveries; });
  NodeReport report{.sequence = 1, .replicas = {{"greedy", {.state = ReplicaState::open}}}};
  for (const char* node : {"a", "b"}) roster_.record(node, report);
  report.queued_bytes["greedy"] = {{"from", 2 * kPacketBytes}, {"a", kPacketBytes}};
  roster_.record("from", report);
  ASSERT_TRUE(Backlogs(directory_, roster_).gives_way("greedy", "from"));

  send("greedy", 1);
  forwarder_->tick();
  send("greedy", 1);
  scheduler_.run_for(Roster::kReportEvery);
  EXPECT_EQ(own_deliveries, 2);
}

TEST_F(ForwarderTest, AReplicaThatWasFullIsAskedAgainOnceAnotherHasTakenTheParcel) {
  a_.full_until = 100ms;
  b_.each = 500ms;
  send("greedy", 1);
  run_for(1s);
  EXPECT_THAT(a_.packets, ElementsAre(Pair(1, 1)));
  EXPECT_THAT(b_.packets, ElementsAre(Pair(1, 1)));
}

TEST_F(ForwarderTest, LostMessagesAreSentAgain) {
  network_.faults.loss = 0.2;
  send("greedy", 30);
  run_for(10min);
  EXPECT_EQ(a_.packets.size(), 30);
  EXPECT_EQ(b_.packets.size(), 30);
}

TEST_F(ForwarderTest, OneSecondOfLostMessagesCostsOnlyAFewMore) {
  network_.faults.loss = 1;
  for (int tick = 0; tick < 10; ++tick) {
    send("greedy", 1);
    run_for(Roster::kReportEvery);
  }
  network_.faults.loss = 0;
  run_for(5s);
  EXPECT_EQ(b_.packets.size(), 10);
}

TEST_F(ForwarderTest, MinutesOfLostMessagesCostOnlySecondsMore) {
  network_.faults.loss = 1;
  send("greedy", 10);
  run_for(130s);
  network_.faults.loss = 0;
  run_for(12s);
  EXPECT_EQ(b_.packets.size(), 10);
}

TEST_F(ForwarderTest, WhatIsOnTheDiskWaitsThroughARestartForAnyReplica) {
  a_.up = b_.up = false;
  send("greedy", 30);
  run_for(10s);
  from_.kill();
  start();
  run_for(10s);
  b_.up = true;
  run_for(2s);
  EXPECT_EQ(b_.packets.size(), 30 - 8);
  EXPECT_THAT(b_.packets, Each(Pair(testing::Gt(8), 1)));

  // One is no majority, and may lack what went to the other side of a split.
  a_.up = true;
  run_for(2s);
  EXPECT_EQ(a_.packets, b_.packets);
  EXPECT_EQ(from_.disk.used_bytes(), 0);
}

// The node has the third replica itself, and has been cut off from the other two.
class ForwarderInASplit : public ForwarderTest {
 protected:
  ForwarderInASplit() {
    directory_.sources["greedy"].placement.replicas = {"from", "a", "b"};
    from_.listen(kBulkChannel, [&](const NodeName&, const std::string& message) {
      ByteReader in(message);
      BulkDelivery delivery;
      tagged::read_head(in, delivery);
      from_.send("from", kBulkReceiptChannel, tagged::encode(BulkReceipt{delivery.id}));
    });
    a_.up = b_.up = false;
    run_with_own_replica_for(5s);
  }

  void run_with_own_replica_for(Duration length) {
    for (Duration ran{}; ran < length; ran += Roster::kReportEvery) {
      roster_.record("from", {.sequence = reports_ + 1});
      run_for(Roster::kReportEvery);
    }
  }
};

TEST_F(ForwarderInASplit, AParcelWaitsForTheReplicaThatIsHeardLast) {
  send("greedy", 3);
  run_with_own_replica_for(5s);
  a_.up = true;
  run_with_own_replica_for(1s);
  b_.up = true;
  run_with_own_replica_for(1s);
  EXPECT_EQ(a_.packets.size(), 3);
  EXPECT_EQ(b_.packets.size(), 3);
}

TEST_F(ForwarderInASplit, SoDoesOneThatWasDeferredUntilTheFirstWasHeard) {
  a_.up = true;
  run_with_own_replica_for(300ms);
  send("greedy", 3);
  run_with_own_replica_for(1s);
  b_.up = true;
  run_with_own_replica_for(1s);
  EXPECT_EQ(a_.packets.size(), 3);
  EXPECT_EQ(b_.packets.size(), 3);
}

TEST_F(ForwarderTest, AtTheBoundWhatOneReplicaHasMakesRoom) {
  from_.kill();
  start(10 * kPacketBytes);
  b_.each = 1s;
  for (int file = 0; file < 60; ++file) {
    send("greedy", 1);
    run_for(100ms);
  }
  EXPECT_EQ(a_.packets.size(), 60);
  EXPECT_THAT(forwarder_->alarms(), IsEmpty());
}

TEST_F(ForwarderTest, AFullDiskIsAnAlarm) {
  a_.each = b_.each = 1s;
  from_.disk.faults.capacity_bytes = 10 * kPacketBytes;
  send("greedy", 40);
  run_for(1s);
  EXPECT_THAT(forwarder_->alarms(), ElementsAre(Field(&Alarm::code, "packets_dropped")));
}

}  // namespace
}  // namespace weir::office
