#include "base/tagged.h"
#include "base/wire.h"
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

std::vector<uint64_t> fingerprints_of(const Store& store) {
  std::vector<uint64_t> fingerprints;
  for (const SpanPtr& span : store.spans_after({})) fingerprints.push_back(span->fingerprint());
  return fingerprints;
}

TEST_F(Substation, ANodeWhoseSealHasOtherBytesTakesAPeersInstead) {
  Node& odd = leader();
  Replica& replica = odd.plant->replica();
  std::vector<bool> verdicts;
  // It merges so slowly that a follower's bytes come first, and its own are others.
  replica.store().approve_seals_with([&](Position last, uint64_t own, Callback<bool> verdict) {
    odd.machine.after(3s, [&, last, own, verdict = std::move(verdict)]() mutable {
      replica.seal_agreement().approve(last, own + 1,
                                       [&, verdict = std::move(verdict)](bool won) mutable {
                                         verdicts.push_back(won);
                                         verdict(won);
                                       });
    });
  });
  ASSERT_EQ(write(odd, "m", 1, 1), ok());
  scheduler.run_for(15s);
  EXPECT_THAT(verdicts, testing::AllOf(testing::Not(testing::IsEmpty()), testing::Each(false)));
  EXPECT_EQ(replica.store().sealed(), replica.store().applied());
  EXPECT_EQ(fingerprints_of(replica.store()), fingerprints_of(follower().plant->replica().store()));
}

TEST_F(Substation, AnOverruledFileIsGivenUpOnlyOnceAPeerHasTheRightOne) {
  ASSERT_EQ(write(leader(), "m", 1, 1), ok());
  scheduler.run_for(5s);
  Node& node = follower();
  Replica& replica = node.plant->replica();
  const Position last = replica.store().sealed().position;
  const SpanPtr own = replica.store().spans_after(last - 1).at(0);
  replica.seal_agreement().overruled(fmt::format("seal/{}", last), wire::encode(uint64_t{1}));
  scheduler.run_for(5s);
  EXPECT_EQ(replica.store().spans_after(last - 1).at(0), own);

  const NodeReport claim{.role = LogRole::follower, .overruled_files = {{last, 1}}};
  leader().machine.send(node.machine.self(), "plant", tagged::encode(claim));
  ASSERT_TRUE(scheduler.run_until(
      [&] {
        replica.seal_agreement().replace_overruled_files();
        return replica.store().stats().damaged_spans == 1;
      },
      1s));
  scheduler.run_for(10s);
  EXPECT_NE(replica.store().spans_after(last - 1).at(0), own);
  EXPECT_EQ(read(node), saved);
}

TEST_F(Substation, AFingerprintThatNoNodeCanMatchIsOverruled) {
  ASSERT_EQ(write(leader(), "m", 1, 1), ok());
  scheduler.run_for(5s);
  const Position before = leader().plant->replica().store().sealed().position;
  // As if a node had merged the next seal in another way, and died.
  const Position next = leader().plant->replica().log().status().last;
  for (Position last = next; last < next + 20; ++last) {
    for (Node& node : nodes) node.plant->replica().seal_agreement().applied({last, 1});
  }
  ASSERT_EQ(write(leader(), "m", 2, 2), ok());
  scheduler.run_for(8s);
  for (Node& node : nodes) EXPECT_EQ(node.plant->replica().store().sealed().position, before);
  scheduler.run_for(8s);
  const Store& leaders = leader().plant->replica().store();
  EXPECT_EQ(leaders.sealed(), leaders.applied());
  for (Node& node : nodes) {
    EXPECT_EQ(fingerprints_of(node.plant->replica().store()), fingerprints_of(leaders));
    EXPECT_EQ(node.plant->replica().seal_agreement().overruled_files().size(), 1);
    EXPECT_EQ(read(node), saved);
  }
}

TEST_F(Substation, ANodeThatFellBehindSealsAloneWhatItsPeersHaveDropped) {
  Node& behind = follower();
  const Store& store = behind.plant->replica().store();
  ASSERT_EQ(write(leader(), "m", 1, 1), ok());
  ASSERT_TRUE(scheduler.run_until([&] { return store.seal_count() == 1; }, 5s));
  ASSERT_EQ(store.sealed().position, Position{});
  network.isolate(behind.machine.self());
  write_for(30s);
  for (Node& node : nodes) {
    if (&node != &behind) node.plant->replica().store().evict_oldest();
  }
  scheduler.run_for(2s);
  ASSERT_EQ(leader().plant->replica().store().floor().position, store.applied().position);

  network.faults.cut.clear();
  scheduler.run_for(15s);
  ASSERT_EQ(store.sealed(), leader().plant->replica().store().sealed());
  EXPECT_EQ(read(behind), saved);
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

TEST_F(Substation, ASteadyCollectorsTicksAreClosedWithItsWrites) {
  for (Node* node : {&leader(), &follower()}) {
    const Replica& replica = leader().plant->replica();
    const Duration began = scheduler.now();
    int closed_at_once = 0;
    for (int turn = 1; turn <= 144; ++turn) {
      ASSERT_EQ(write(*node, "m", turn, 1), ok());
      const Position written = replica.log().status().applied;
      scheduler.run_for(began + turn * 50ms - scheduler.now());
      const std::vector<SpanPtr> spans = replica.store().spans_after(written - 1, 1);
      closed_at_once += !spans.empty() && spans[0]->header().last.position == written;
    }
    EXPECT_GT(closed_at_once, 85);  // in the time of 100 files
  }
  EXPECT_EQ(read(follower()), saved);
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
  const SpanMaker::Offer forgery{.span = *encode_span({right->header()}, rows).value()->bytes()};
  leader().machine.send(node.machine.self(), "live", tagged::encode(std::vector{forgery}));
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
  for (size_t i = 0; i < backups.size(); ++i)
    ASSERT_EQ(nodes[i].plant->commands().override_gate("ann").status(), ok());
  const Position restored = snapshot(leader())->position();
  write_for(3s);
  start(nodes[2]);
  write_for(3s);
  EXPECT_THAT(leader().plant->health().alarms,
              testing::ElementsAre(testing::Field(&Alarm::code, "writes_may_be_lost"),
                                   testing::Field(&Alarm::code, "log_diverged")));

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
