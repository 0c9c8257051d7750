#include "plant/plant.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "fake/machine.h"
#include "link/resend_code.h"
#include "link/test_key.h"
#include "plant/deletion.h"
#include "span/reader.h"
#include "store/test_selection.h"

namespace weir {
namespace {

using Values = std::map<std::string, double>;  // by "key time"

constexpr uint64_t kSeriesMax = 1000;

// Three nodes, whose diode takes every file at once.
class Substation : public testing::Test {
 protected:
  struct Node {
    Node(fake::Network& network, const NodeName& name) : machine(network, name) {}

    fake::Machine machine;
    std::unique_ptr<Plant> plant;
    std::map<std::string, std::string> registers;
    std::string url = "http://old";
    bool outbox_works = true;
    bool diode_stalled = false;
    uint64_t files = 0;
  };

  struct CountingOutbox final : Outbox {
    explicit CountingOutbox(Node& owner) : node(owner) {}
    Status prepare() override { return node.outbox_works ? ok() : io_error("not mounted"); }
    Status put(const std::string& /*name*/, const std::vector<SharedBytes>& /*pieces*/) override {
      WEIR_TRY(node.diode_stalled ? refused("full") : prepare());
      ++node.files;
      return ok();
    }
    Result<std::vector<std::string>> waiting() override { return std::vector<std::string>(); }
    Status remove(const std::string& /*name*/) override { return ok(); }
    Node& node;
  };

  void SetUp() override {
    for (const NodeName& name : names) start(nodes.emplace_back(network, name));
    leader();
  }

  void start(Node& node) {
    PlantOptions options{.replica = {.source = "s01", .folder = "/data"},
                         .sender = {.budget = {.outage = 10s, .catch_up = 4s},
                                    .keys = {test_key("s01")},
                                    .outbox = std::make_shared<CountingOutbox>(node)}};
    options.series_max = kSeriesMax;
    options.own_url = node.url;
    options.replica.log.voters = names;
    options.replica.log.segment_bytes = 4096;
    node.plant = Plant::open(node.machine.environment(), options).value();
    node.plant->start([&node](const std::string& name, const std::string& value) {
      node.registers[name] = value;
    });
  }

  static void stop(Node& node) {
    node.machine.lose_power();
    node.plant.reset();
    node.registers.clear();
  }

  Node& with_role(LogRole role) {
    const auto has_it = [&](const Node& node) { return node.plant && node.plant->role() == role; };
    WEIR_CHECK(scheduler.run_until([&] { return std::ranges::any_of(nodes, has_it); }, 30s));
    return *std::ranges::find_if(nodes, has_it);
  }
  Node& leader() { return with_role(LogRole::leader); }
  Node& follower() { return with_role(LogRole::follower); }

  template <class Outcome>
  Outcome outcome_of(const std::function<void(Callback<Outcome>)>& begin) {
    std::optional<Outcome> outcome;
    begin([&](Outcome result) { outcome = std::move(result); });
    WEIR_CHECK(scheduler.run_until([&] { return outcome.has_value(); }, 30s));
    return *outcome;
  }

  Status write(Node& node, const std::string& key, int64_t time_ns, double value) {
    const std::string line = fmt::format("{} v={} {}", key, value, time_ns);
    const SharedBytes entry = encode_entry(node.plant->parse(line, {})->batch);
    Status status =
        outcome_of<Status>([&](auto done) { node.plant->write(entry, std::move(done)); });
    if (status.ok()) saved[fmt::format("{} {}", key, time_ns)] = value;
    return status;
  }

  // Rewrites, and a new series now and then.
  void write_for(Duration length) {
    for (const Duration end = scheduler.now() + length; scheduler.now() < end; ++writes) {
      const std::string key = fmt::format("m,n={}", scheduler.below(1 + writes / 10));
      const auto time_ns = static_cast<int64_t>(scheduler.below(20));
      ASSERT_EQ(write(leader(), key, time_ns, static_cast<double>(writes)), ok());
      scheduler.run_for(30ms);
    }
  }

  Status act(Node& node, const Act& act) {
    return outcome_of<Status>([&](auto done) { node.plant->act(act, std::move(done)); });
  }

  SnapshotPtr snapshot(Node& node) {
    WEIR_CHECK(scheduler.run_until([&] { return node.plant->takes_writes(); }, 30s));
    return outcome_of<Result<SnapshotPtr>>([&](auto done) { node.plant->read(std::move(done)); })
        .value();
  }

  Values read(Node& node) {
    const SnapshotPtr history = snapshot(node);
    const std::unique_ptr<Scan> scan = history->scan(everything(*history));
    Values values;
    for (Rows rows; scan->next(rows).value();) {
      for (size_t row = 0; row < rows.size(); ++row) {
        const std::string_view key = history->catalog().name(rows.series[row]).key;
        values[fmt::format("{} {}", key, rows.time_ns[row])] =
            std::bit_cast<double>(rows.bits[row]);
      }
    }
    return values;
  }

  const std::vector<NodeName> names = {"a", "b", "c"};
  fake::Scheduler scheduler{7};
  fake::Network network{scheduler};
  std::deque<Node> nodes;
  Values saved;
  uint64_t writes = 0;
};

TEST_F(Substation, AWriteOnAnyNodeIsReadAtOnceOnAnyOther) {
  for (size_t turn = 0; turn < 9; ++turn) {
    ASSERT_EQ(write(nodes[turn % 3], "m", 1, static_cast<double>(turn)), ok());
    EXPECT_EQ(read(nodes[turn / 3]), saved);
  }
}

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

TEST_F(Substation, AStalledDiodeDelaysNoWriteAndNoSeal) {
  for (Node& node : nodes) node.diode_stalled = true;
  write_for(20s);
  EXPECT_GT(writes, 20s / 40ms);
  EXPECT_GT(leader().plant->replica().log().status().first.value, writes / 2);
}

TEST_F(Substation, ALeaderThatCannotWriteItsOutboxHandsOver) {
  Node& first = leader();
  first.outbox_works = false;
  scheduler.run_for(20s);
  EXPECT_NE(&leader(), &first);
  EXPECT_GT(leader().files, 0);
}

TEST_F(Substation, TheLeaderKnowsOfItsPeersRefusalsAndDeaths) {
  Node& node = follower();
  node.plant->counters().refused_lines += 3;
  scheduler.run_for(1s);
  EXPECT_EQ(leader().plant->health().refused_lines, 3);
  stop(node);
  scheduler.run_for(6s);
  EXPECT_THAT(leader().plant->health().nodes_down, testing::ElementsAre(node.machine.self()));
}

TEST_F(Substation, ADeleteHidesItsRangeButNoLaterWrite) {
  for (int64_t time_ns = 1; time_ns <= 4; ++time_ns) {
    ASSERT_EQ(write(leader(), "m,bay=7,phase=a", time_ns, 1), ok());
  }
  ASSERT_EQ(write(leader(), "m,bay=70", 2, 1), ok());
  const DeleteRequest request{.key = split_key("m,bay=7"), .from_ns = 2, .until_ns = 4};
  const DeletePlan plan = plan_deletion(*snapshot(follower()), request).value();
  EXPECT_EQ(plan.sample_count, 2);
  ASSERT_EQ(act(follower(), {"ann", "delete", describe(request, plan), plan.deletion}), ok());
  saved.erase("m,bay=7,phase=a 2");
  ASSERT_EQ(write(leader(), "m,bay=7,phase=a", 3, 9), ok());
  EXPECT_EQ(read(leader()), saved);
  EXPECT_EQ(snapshot(leader())->audit().at(0).actor, "ann");
}

TEST_F(Substation, ANodeThatHasJustStartedDoesNotTakeItsPeersForDead) {
  Node& node = follower();
  stop(node);
  start(node);
  const Status replaced = outcome_of<Status>([&](auto done) {
    node.plant->replace("admin", leader().machine.self(), "http://elsewhere", std::move(done));
  });
  EXPECT_THAT(message_of(replaced), testing::HasSubstr("running"));
}

TEST_F(Substation, AnHeirThatHasStartedIsNotTakenForTheNodeThatItReplaces) {
  Node& node = follower();
  const auto replace = [&](const std::string& url) {
    return outcome_of<Status>([&](auto done) {
      leader().plant->replace("admin", node.machine.self(), url, std::move(done));
    });
  };
  scheduler.run_for(4s);
  stop(node);
  node.url = "http://new";
  start(node);
  scheduler.run_for(1s);
  EXPECT_THAT(message_of(replace("http://new")), testing::HasSubstr("running at http://old"));
  scheduler.run_for(3s);
  EXPECT_THAT(message_of(replace("http://typo")), testing::HasSubstr("running at http://new"));
  EXPECT_EQ(replace("http://new"), ok());
}

TEST_F(Substation, ANewAddressOutlivesABlackoutAndIsKnownBehindTheGate) {
  Node& dead = follower();
  stop(dead);
  scheduler.run_for(4s);
  Node& asked = leader();
  Node& other = follower();
  const Status replaced = outcome_of<Status>([&](auto done) {
    asked.plant->replace("admin", dead.machine.self(), "http://new", std::move(done));
  });
  ASSERT_EQ(replaced, ok());
  for (Node* node : {&asked, &other}) stop(*node);
  other.machine.disk.restore({});
  for (Node* node : {&asked, &other}) start(*node);
  scheduler.run_for(2s);

  // The emptied node has it by hearsay alone, and keeps it.
  for (Node* node : {&asked, &other}) stop(*node);
  start(other);
  ASSERT_EQ(other.plant->role(), LogRole::gated);
  EXPECT_EQ(other.plant->replaced_url(dead.machine.self()), "http://new");
}

TEST_F(Substation, AWinnerOfElectionsThatCannotCommitStillSendsItsHealth) {
  write_for(8s);
  Node& survivor = leader();
  for (Node& node : nodes) {
    if (&node != &survivor) stop(node);
  }
  scheduler.run_for(5s);
  for (Node& node : nodes) {
    if (&node == &survivor) continue;
    node.machine.disk.restore({});
    start(node);
    // They vote, but their fetching of the history never ends.
    node.machine.listen("span-data", [](const NodeName&, const std::string&) {});
  }
  scheduler.run_for(10s);
  const uint64_t files_before = survivor.files;
  scheduler.run_for(20s);
  ASSERT_EQ(survivor.plant->role(), LogRole::candidate);
  ASSERT_EQ(survivor.plant->replica().log().status().leader, survivor.machine.self());
  EXPECT_GE(survivor.files - files_before, 10);
}

TEST_F(Substation, AResendIsAudited) {
  write_for(3s);
  Plant& plant = *leader().plant;
  const std::string code = resend_code("s01", plant.replica().store().lineage(), {{0}, {20}});
  EXPECT_TRUE(outcome_of<Result<Range>>([&](auto done) {
                plant.resend("ann", code, std::move(done));
              }).ok());
  EXPECT_EQ(snapshot(follower())->audit().at(0).action, "resend");
}

TEST_F(Substation, AMalformedEntryIsNotAcknowledgedAndStopsNothing) {
  Plant& plant = *follower().plant;
  EXPECT_FALSE(
      outcome_of<Status>([&](auto done) { plant.write(share("\1junk"), std::move(done)); }).ok());
  write_for(100ms);
  EXPECT_EQ(read(follower()), saved);
}

TEST_F(Substation, AnEntryOfALaterReleaseIsNeverSkipped) {
  Plant& plant = *leader().plant;
  plant.write(share("\x7f"), [](const Status&) {});
  EXPECT_FALSE(write(leader(), "m", 1, 1).ok());
  EXPECT_THAT(plant.alarms(), testing::Contains(testing::Field(&Alarm::code, "apply_stopped")));
}

TEST_F(Substation, AFullDiskGivesUpTheOldestSpansAndSaysSo) {
  for (Node& node : nodes) node.diode_stalled = true;
  write_for(30s);
  for (Node& node : nodes) {
    node.machine.disk.faults.capacity_bytes = node.machine.disk.used_bytes() * 21 / 20;
  }
  scheduler.run_for(10s);
  const PlantHealth health = leader().plant->health();
  EXPECT_GT(health.evicted_spans, 0);
  EXPECT_THAT(health.alarms, testing::Contains(testing::Field(&Alarm::code, "spans_evicted")));
}

// Or the office would be told that the range is lost, and an operator would give it up.
TEST_F(Substation, ALeaderThatHasEvictedYieldsToAPeerThatHasEverything) {
  for (Node& node : nodes) node.diode_stalled = true;
  write_for(30s);
  Node& cramped = leader();
  cramped.machine.disk.faults.capacity_bytes = cramped.machine.disk.used_bytes() * 21 / 20;
  scheduler.run_for(10s);
  ASSERT_GT(cramped.plant->replica().store().floor().position, Position{});
  EXPECT_EQ(leader().plant->replica().store().floor().position, Position{});
}

TEST_F(Substation, WritesThatRaceOnThreeNodesCannotPassTheSeriesLimit) {
  std::vector<Status> outcomes;
  for (Node& node : nodes) {
    std::string lines = "shared v=1 1\n";
    for (uint64_t n = 0; n < 400; ++n) {
      lines +=
          fmt::format("m,node={},n={} v=1 1\n", node.machine.environment().transport.self(), n);
    }
    node.plant->write(encode_entry(node.plant->parse(lines, {})->batch),
                      [&](const Status& outcome) { outcomes.push_back(outcome); });
  }
  ASSERT_TRUE(scheduler.run_until([&] { return outcomes.size() == 3; }, 30s));
  EXPECT_EQ(std::ranges::count(outcomes, ok()), 2);
  EXPECT_EQ(std::ranges::count_if(outcomes, absl::IsUnavailable), 1);

  Node& restarted = follower();
  stop(restarted);
  start(restarted);
  for (Node& node : nodes) {
    snapshot(node);
    EXPECT_EQ(node.plant->replica().store().catalog().size(), 801);
  }
}

}  // namespace
}  // namespace weir
