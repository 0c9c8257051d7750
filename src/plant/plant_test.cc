
#include "link/format/diode_file.h"
#include "link/format/resend_code.h"
#include "plant/log/deletion.h"
#include "plant/test_substation.h"
#include "store/disk/span_file.h"

namespace weir::test_substation {
namespace {

TEST_F(Substation, AWriteOnAnyNodeIsReadAtOnceOnAnyOther) {
  for (size_t turn = 0; turn < 9; ++turn) {
    ASSERT_EQ(write(nodes[turn % 3], "m", 1, static_cast<double>(turn)), ok());
    EXPECT_EQ(read(nodes[turn / 3]), saved);
  }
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

// Its peers' outboxes work all along.
TEST_F(Substation, ALeaderWhoseOutboxHangsHandsOverToo) {
  const auto files_leave_within = [&](Duration limit) {
    const auto sum = [&] { return nodes[0].files + nodes[1].files + nodes[2].files; };
    return scheduler.run_until([&, before = sum()] { return sum() > before; }, limit);
  };
  Node& first = leader();
  ASSERT_TRUE(files_leave_within(5s));
  first.machine.block("outbox", 1h);
  scheduler.run_for(1s);
  EXPECT_TRUE(files_leave_within(6s));
  EXPECT_THAT(first.plant->alarms(),
              testing::Contains(testing::Field(&Alarm::code, "outbox_unwritable")));
  stop(first);
  EXPECT_TRUE(files_leave_within(5s));
}

TEST_F(Substation, NoHeartbeatPassesAWriteThatItsLeaderHasNotApplied) {
  log_cache_bytes_max = 0;
  for (Node& node : nodes) stop(node);
  for (Node& node : nodes) start(node);
  Node& first = leader();
  scheduler.run_for(5s);
  // The leader syncs the write first and drops it from its cache, and then cannot read it back.
  first.machine.environment().runtime.after(20ms, [&] { first.machine.block("log log", 1h); });
  for (Node& node : nodes) node.machine.block("log log", &node == &first ? 0ms : 30ms);
  ASSERT_EQ(write(follower(), "m", 1, 1), ok());
  const int64_t saved_ns = first.machine.environment().runtime.wall_ns();
  const Position stored = store_of(first).applied().position;
  for (int look = 0; look < 100; ++look) {
    scheduler.run_for(20ms);
    std::string file;
    for (const SharedBytes& piece : first.last_file) file += *piece;
    const Manifest said = read_head_unverified(file).manifest;
    ASSERT_TRUE(said.wall_ns <= saved_ns || said.head.position > stored) << look;
  }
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
  const DeleteRequest request{.pattern = {.key = "m,bay=7"}, .from_ns = 2, .until_ns = 4};
  DeletePlan plan = plan_deletion(*snapshot(follower()), request).value();
  ASSERT_EQ(plan.count_while([] { return true; }), ok());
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
    node.plant->commands().replace("admin", leader().machine.self(), "http://elsewhere",
                                   std::move(done));
  });
  EXPECT_THAT(message_of(replaced), testing::HasSubstr("running"));
}

TEST_F(Substation, AnHeirThatHasStartedIsNotTakenForTheNodeThatItReplaces) {
  Node& node = follower();
  const auto replace = [&](const std::string& url) {
    return outcome_of<Status>([&](auto done) {
      leader().plant->commands().replace("admin", node.machine.self(), url, std::move(done));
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
    asked.plant->commands().replace("admin", dead.machine.self(), "http://new", std::move(done));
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
  EXPECT_EQ(other.plant->url_of(dead.machine.self()), "http://new");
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
                plant.resend("ann", code, {}, std::move(done));
              }).ok());
  EXPECT_EQ(snapshot(follower())->audit().at(0).action, "resend");
}

TEST_F(Substation, ACodeForPositionsThatItHasNeverHadBringsAnElection) {
  write_for(3s);
  const auto elections_after = [&](Range range) {
    const size_t before = store_of(leader()).epochs().size();
    const std::string code = resend_code("s01", store_of(leader()).lineage(), range);
    leader().plant->resend("ann", code, {}, [](const auto&) {});
    scheduler.run_for(3s);
    return store_of(leader()).epochs().size() - before;
  };
  const Position end = store_of(leader()).applied().position;
  EXPECT_EQ(elections_after({{}, end}), 0);
  EXPECT_EQ(elections_after({{}, end + 500}), 1);
  EXPECT_EQ(elections_after({end + 400, end + 500}), 1);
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
  scheduler.run_for(2s);  // the last seal frees more of the log than is to be left free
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
  scheduler.run_for(2s);
  Node& cramped = leader();
  cramped.machine.disk.faults.capacity_bytes = cramped.machine.disk.used_bytes() * 21 / 20;
  scheduler.run_for(10s);
  ASSERT_GT(cramped.plant->replica().store().floor().position, Position{});
  EXPECT_EQ(leader().plant->replica().store().floor().position, Position{});
}

TEST_F(Substation, ADamagedFileGoesOnlyOnceBothPeersHaveDroppedTheirs) {
  write_for(30s);
  PlantStore& store = nodes[0].plant->replica().store();
  const Range first = range_of(store.spans_after({}, 1).at(0)->header());
  nodes[1].plant->replica().store().evict_oldest();
  stop(nodes[2]);
  scheduler.run_for(2s);
  for (const auto& [path, bytes] : nodes[0].machine.disk.image()) {
    const auto name = storage::SpanFileName::parse(path.substr(path.rfind('/') + 1));
    if (name && name->range == first) nodes[0].machine.disk.flip_bit(path, 4 * bytes.size());
  }
  store.suspect(first);
  scheduler.run_for(10s);
  ASSERT_EQ(store.stats().damaged_spans, 1);
  EXPECT_EQ(store.floor().position, Position{});

  start(nodes[2]);
  nodes[2].plant->replica().store().evict_oldest();
  scheduler.run_for(10s);
  EXPECT_EQ(store.stats().damaged_spans, 0);
  EXPECT_EQ(store.floor().position, first.last);
}

TEST_F(Substation, TheLastCopyOfAFileOutlastsATimeOfFailingReads) {
  write_for(30s);
  PlantStore& store = nodes[0].plant->replica().store();
  const Range first = range_of(store.spans_after({}, 1).at(0)->header());
  nodes[1].plant->replica().store().evict_oldest();
  nodes[2].plant->replica().store().evict_oldest();
  scheduler.run_for(2s);
  nodes[0].machine.disk.faults.read_fails = [](const std::string& path, auto /*offset*/) {
    return path.ends_with(".span");
  };
  store.suspect(first);
  scheduler.run_for(30s);
  EXPECT_GT(store.stats().damaged_spans, 0);

  nodes[0].machine.disk.faults = {};
  scheduler.run_for(10s);
  EXPECT_EQ(store.stats().damaged_spans, 0);
  EXPECT_EQ(store.floor().position, Position{});
  EXPECT_EQ(verify(*store.spans_after({}, 1).at(0)), ok());
}

TEST_F(Substation, TheAlarmOfManyNamesBlamesTheFloodFromItsFirstMoment) {
  name_bytes_max = 1000;
  for (Node& node : nodes) stop(node);
  for (Node& node : nodes) start(node);
  ASSERT_EQ(write(leader(), "feeder", 1, 1), ok());
  scheduler.run_for(2s);
  Node& node = leader();
  ASSERT_EQ(write(node, "flood,id=" + std::string(650, 'x'), 1, 1), ok());
  ASSERT_TRUE(scheduler.run_until([&] { return !node.plant->alarms().empty(); }, 2s));
  EXPECT_THAT(node.plant->alarms().front().message, testing::HasSubstr("'flood'"));
}

TEST_F(Substation, ALeaderWhoseDiodeAloneHasStalledHandsOver) {
  Node& first = leader();
  first.diode_stalled = true;
  scheduler.run_for(20s);
  EXPECT_NE(&leader(), &first);
}

TEST_F(Substation, IfAllHaveStalledEachIsTriedOnce) {
  const uint64_t term = leader().plant->replica().log().status().term;
  for (Node& node : nodes) node.diode_stalled = true;
  scheduler.run_for(3min);
  EXPECT_EQ(leader().plant->replica().log().status().term, term + 2);
}

// The parameter is the file or folder that is spoilt.
class LoneNode : public Substation, public testing::WithParamInterface<std::string> {
 protected:
  LoneNode() { names = {"a"}; }
};

TEST_P(LoneNode, GoesOnWithAllThatIsSoundAfterAnOverride) {
  Node& node = nodes[0];
  write_for(5s);
  const bool loses_entries = GetParam().ends_with('/');
  if (loses_entries) scheduler.run_for(5s);  // so that all is sealed
  stop(node);
  fake::Disk::Image image = node.machine.disk.image();
  if (loses_entries) {
    std::erase_if(image, [](const auto& file) { return file.first.starts_with(GetParam()); });
  } else {
    image.at(GetParam()).back() ^= 1;
  }
  node.machine.disk.restore(image);
  start(node);
  scheduler.run_for(1s);
  ASSERT_EQ(node.plant->commands().override_gate("ann"), Result<bool>(true));
  scheduler.run_for(1s);
  ASSERT_EQ(write(node, "later", 1, 1), ok());
  stop(node);
  start(node);
  EXPECT_EQ(read(node), saved);
}

class LoneStore : public LoneNode {};

TEST_F(LoneStore, AMissingFileRaisesAnAlarm) {
  write_for(10s);
  stop(nodes[0]);
  fake::Disk::Image image = nodes[0].machine.disk.image();
  const auto is_span = [](const auto& file) { return file.first.ends_with(".span"); };
  image.erase(std::next(std::ranges::find_if(image, is_span)));
  nodes[0].machine.disk.restore(image);
  start(nodes[0]);
  scheduler.run_for(5s);
  EXPECT_THAT(nodes[0].plant->alarms(),
              testing::Contains(testing::Field(&Alarm::code, "last_copy_damaged")));
}

INSTANTIATE_TEST_SUITE_P(Damage, LoneNode, testing::Values("/data/log/state", "/data/log/"));

TEST_F(Substation, TheAlarmOfManyNamesOutlastsARestart) {
  series_max = 100'000;
  for (Node& node : nodes) stop(node);
  for (Node& node : nodes) start(node);
  std::string lines;
  for (int number = 0; number < 50'000; ++number) lines += fmt::format("m,n={} v=1 1\n", number);
  Node& node = leader();
  node.plant->write(encode_entry(node.plant->parse(lines, {})->batch), [](const Status&) {});
  scheduler.run_for(10s);
  name_bytes_max = store_of(node).catalog().name_bytes() * 10 / 7;
  stop(node);
  start(node);
  EXPECT_THAT(node.plant->alarms(), testing::Contains(testing::Field(&Alarm::code, "names_limit")));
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
}  // namespace weir::test_substation
