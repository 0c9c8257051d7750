#include "plant/test_substation.h"
#include "span/reader.h"

namespace weir::test_substation {
namespace {

TEST_F(Substation, AllNodesMakeTheSameSealedBytesAndTrimTheirLogs) {
  write_for(10s);
  scheduler.run_for(5s);
  const std::vector<SpanPtr> expected = leader().plant->replica().store().spans_after({});
  ASSERT_GT(expected.size(), 2);
  for (Node& node : nodes) {
    const std::vector<SpanPtr> spans = node.plant->replica().store().spans_after({});
    ASSERT_EQ(spans.size(), expected.size());
    for (size_t i = 0; i < spans.size(); ++i) {
      EXPECT_EQ(spans[i]->header().kind, SpanKind::sealed);
      EXPECT_EQ(**spans[i]->bytes(), **expected[i]->bytes());
    }
    EXPECT_GT(node.plant->replica().log().status().first.value, writes / 2);
  }
}

TEST_F(Substation, FollowersEncodeNothingWhileTheLeaderIsWell) {
  write_for(2s);
  scheduler.run_for(3s);
  const Replica& replica = follower().plant->replica();
  const Position before = replica.store().applied().position;
  const uint64_t copied_before = replica.copied_spans();
  write_for(5s);
  scheduler.run_for(3s);
  uint64_t spans = 0;
  for (const SpanPtr& seal : replica.store().spans_after(before)) {
    spans += seal->inner_boundaries()->size() + 2;  // its ticks, and itself
  }
  EXPECT_GT(spans, 50);
  EXPECT_EQ(replica.copied_spans() - copied_before, spans);
}

TEST_F(Substation, AFollowerSealsByItselfIfNoPeerServesIt) {
  Node& node = follower();
  for (const char* channel : {"live", "span-data"}) {
    node.machine.listen(channel, [](const NodeName&, const std::string&) {});
  }
  write_for(5s);
  scheduler.run_for(6s);
  EXPECT_EQ(node.plant->replica().store().sealed(), leader().plant->replica().store().applied());
  EXPECT_EQ(read(node), saved);
}

TEST_F(Substation, AFollowerKeepsItsOwnRowsIfTheLeadersSpanIsWrong) {
  ASSERT_EQ(write(leader(), "m", 1, 1), ok());
  scheduler.run_for(5s);
  Node& node = follower();
  const Store& leaders = leader().plant->replica().store();
  const Position before = leaders.applied().position;
  // The follower falls behind, so that the forgery comes before its tick and the true span.
  network.faults.cut.emplace(leader().machine.self(), node.machine.self());
  ASSERT_EQ(write(leader(), "m", 2, 2), ok());
  ASSERT_TRUE(scheduler.run_until([&] { return leaders.applied().position > before; }, 1s));
  const SpanPtr right = leaders.spans_after(before).at(0);
  Rows rows = read_all_rows(right).value();
  rows.bits.at(0) ^= 1;
  network.faults.cut.clear();
  leader().machine.send(node.machine.self(), "live",
                        **encode_span({right->header()}, rows).value()->bytes());
  scheduler.run_for(5s);
  EXPECT_EQ(read(node), saved);
  EXPECT_THAT(leader().plant->health().alarms,
              testing::Contains(testing::Field(&Alarm::code, "replicas_differ")));
}

TEST_F(Substation, BlackoutsLoseNoWriteAndNoRegister) {
  for (int round = 0; round < 20; ++round) {
    ASSERT_EQ(act(leader(), {.note = Note{"token", std::to_string(round)}}), ok());
    write_for(scheduler.between(10ms, 2s));
    for (Node& node : nodes) stop(node);
    for (Node& node : nodes) start(node);
    for (Node& node : nodes) {
      ASSERT_EQ(read(node), saved);
      ASSERT_EQ(node.registers["token"], std::to_string(round));
    }
  }
}

TEST_F(Substation, ACheckpointThatAKilledNodeLeftUnsyncedOutlivesAPowerCut) {
  for (int round = 0; round < 8; ++round) {
    Node& node = follower();
    fake::Disk& disk = node.machine.disk;
    const std::string older = disk.image()["/data/checkpoint"];
    write_for(3s);
    stop(node);
    const std::string newer = disk.image()["/data/checkpoint"];
    ASSERT_NE(older, newer);
    ASSERT_EQ(publish_file(disk, "/data/checkpoint", older), ok());
    const std::shared_ptr<File> file = disk.open("/data/next", OpenMode::replace).value();
    ASSERT_EQ(file->write(0, newer), ok());
    ASSERT_EQ(file->sync(), ok());
    ASSERT_EQ(disk.rename("/data/next", "/data/checkpoint"), ok());

    start(node);  // which trims the log up to the checkpoint that it sees
    stop(node);
    EXPECT_EQ(disk.image()["/data/checkpoint"], newer);
    start(node);
  }
}

TEST_F(Substation, AnEmptiedNodeCatchesUpFromSpansAndCanLead) {
  Node& emptied = follower();
  write_for(3s);
  stop(emptied);
  emptied.machine.disk.restore({});
  ASSERT_EQ(act(leader(), {.note = Note{"token", "revoked"}}), ok());
  write_for(8s);
  ASSERT_GT(leader().plant->replica().log().status().first.value, 100);
  start(emptied);
  write_for(3s);
  EXPECT_EQ(read(emptied), saved);
  EXPECT_EQ(emptied.registers["token"], "revoked");

  ASSERT_EQ(leader().plant->replica().log().hand_over(emptied.machine.self()), ok());
  scheduler.run_for(1s);
  write_for(3s);
  EXPECT_EQ(&leader(), &emptied);
  EXPECT_GT(emptied.files, 0);
  for (Node& node : nodes) EXPECT_EQ(read(node), saved);
}

TEST_F(Substation, ANodeWithADamagedCheckpointLearnsItsRegistersAgain) {
  ASSERT_EQ(act(leader(), {.note = Note{"token", "revoked"}}), ok());
  write_for(8s);
  Node& node = follower();
  stop(node);
  node.machine.disk.flip_bit("/data/checkpoint", 200);
  start(node);
  EXPECT_EQ(read(node), saved);
  EXPECT_EQ(node.registers["token"], "revoked");
}

// Its cursors would say that all has been sent, and its positions would outrank every later note.
TEST_F(Substation, ANodeThatReturnsWithAnAbandonedHistoryStopsAndPassesOnNoRegister) {
  write_for(2s);
  const std::array backups{nodes[0].machine.disk.image(), nodes[1].machine.disk.image()};
  write_for(40s);
  ASSERT_EQ(act(leader(), {.note = Note{"token", "valid"}}), ok());
  write_for(3s);
  for (Node& node : nodes) stop(node);
  for (size_t i = 0; i < backups.size(); ++i) {
    nodes[i].machine.disk.restore(backups[i]);
    nodes[i].diode_stalled = true;
    start(nodes[i]);
  }
  scheduler.run_for(2s);
  for (size_t i = 0; i < backups.size(); ++i) ASSERT_EQ(nodes[i].plant->override_gate("ann"), ok());
  const Position restored = snapshot(leader())->position();
  write_for(3s);
  start(nodes[2]);
  write_for(3s);
  EXPECT_THAT(leader().plant->health().alarms,
              testing::ElementsAre(testing::Field(&Alarm::code, "log_diverged")));

  stop(nodes[2]);
  nodes[2].machine.disk.restore({});
  start(nodes[2]);
  ASSERT_EQ(act(leader(), {.note = Note{"token", "revoked"}}), ok());
  scheduler.run_for(5s);
  for (Node& node : nodes) {
    EXPECT_EQ(node.registers["token"], "revoked");
    EXPECT_LE(node.plant->sender().stats().sending_after, restored);
  }
}

}  // namespace
}  // namespace weir::test_substation
