// How spans pass from the door to the replicas, and what the status says meanwhile.
#include "office/door/test_door.h"
#include "store/write/store_context.h"

namespace weir::office {
namespace {

using testing::Contains;
using testing::Not;

TEST_F(AtTheDoor, ASpanIsDeliveredOnceTwoReplicasHaveSyncedIt) {
  const SpanPtr span = seals().front();
  EXPECT_EQ(ask(span), Need::lacks);
  ASSERT_EQ(put(span).value(), Need::has);
  world_.link().loss = 1;
  for (const NodeName& node : world_.up()) world_.restart(node);
  world_.network.tap = [](std::string_view channel, std::string& message) {
    if (channel == "spans") message.clear();
  };
  world_.run_for(2s);
  EXPECT_GE(copies_of(span), 2);
  EXPECT_EQ(ask(span), Need::has);
  EXPECT_TRUE(door().stock("s01")->covers(id_of(*span)));
}

TEST_F(AtTheDoor, EachByteOfABacklogReachesEachReplicaOnce) {
  uint64_t sent_bytes = 0;
  world_.network.tap = [&](std::string_view channel, std::string& message) {
    if (channel == "office-pieces" || channel == "span-chunks") sent_bytes += message.size();
  };
  world_.plant().rows_per_tick = 10'000;
  world_.run_for(3s);
  world_.plant().idle = true;
  const std::vector<SpanPtr> spans = seals();
  uint64_t span_bytes = 0;
  for (const SpanPtr& span : spans) {
    ASSERT_EQ(put(span).value(), Need::has);
    span_bytes += span->size_bytes();
  }
  ASSERT_GT(spans.back()->size_bytes(), 1 << 20);
  EXPECT_TRUE(world_.eventually([&] { return copies_of(spans.back()) == 3; }));
  EXPECT_LT(sent_bytes, 2 * span_bytes * 1.01);
  world_.network.tap = nullptr;
}

// Compacted files are copied from peers too, and would count as bytes that came twice.
class AtTheDoorWithoutCompaction : public testing::WithParamInterface<uint64_t>, public AtTheDoor {
 protected:
  AtTheDoorWithoutCompaction() : AtTheDoor(OfficeOptions().chain.store, GetParam()) {
    for (const NodeName& node : world_.up())
      world_.machine(node).block(storage::Lanes("s01", Priority::bulk).tidy, 1h);
  }
};

TEST_P(AtTheDoorWithoutCompaction, OnASlowNetworkEachReplicaGetsEachByteOnce) {
  world_.network.faults.bulk_spread = 600ms;
  uint64_t sent_bytes = 0;
  world_.network.tap = [&](std::string_view channel, const std::string& message) {
    if (channel == "office-pieces" || channel == "span-chunks") sent_bytes += message.size();
  };
  const std::vector<SpanPtr> spans = put_a_backlog(75s);
  EXPECT_TRUE(world_.eventually([&] { return copies_of(spans.back()) == 3; }));
  // Twice as long as a replica waits before it pulls what a peer has.
  ASSERT_GT(world_.scheduler.now() - began_, 10s);
  uint64_t span_bytes = 0;
  for (const SpanPtr& span : spans) span_bytes += span->size_bytes();
  EXPECT_LT(sent_bytes, 2 * span_bytes * 1.01);
  for (const NodeName& node : world_.up()) {
    Metrics metrics;
    world_.office(node).report(metrics);
    EXPECT_THAT(metrics.prometheus_text(),
                testing::HasSubstr("weir_office_copied_bytes_total{source=\"s01\"} 0\n"));
  }
  world_.network.tap = nullptr;
}

INSTANTIATE_TEST_SUITE_P(Seeds, AtTheDoorWithoutCompaction, testing::Range<uint64_t>(1, 5));

TEST_F(AtTheDoor, AThirdReplicaThatIsFarFasterTakesTheSecondsPlace) {
  const NodeName second = second_fed();
  world_.machine(second).lane_delay_max = 800ms;
  put_a_backlog();
  EXPECT_TRUE(world_.eventually([&] { return second_fed() != second; }, 7s));
}

TEST_F(AtTheDoor, OneReplicaIsNotEnoughAndItsPeerFetchesTheSpanFromIt) {
  world_.crash("o3");
  world_.machine("o2").disk.faults.capacity_bytes = 1;
  const SpanPtr span = seals().front();
  EXPECT_EQ(put(span).value(), Need::later);
  world_.run_for(5s);
  EXPECT_EQ(ask(span), Need::later);
  EXPECT_FALSE(door().stock("s01")->covers(id_of(*span)));
  world_.machine("o2").disk.faults = {};
  EXPECT_TRUE(world_.eventually([&] { return ask(span) == Need::has; }));
}

// Replicas that have heard different heads may take one span for different histories'.
TEST_F(AtTheDoor, NoReplicaWaitsToCopyASpanThatItsPeerHasOnlySetAside) {
  Holding of_o3 = Holding::has;
  Calls o3(world_.machine("o3").environment(), "office-questions");
  o3.serve<SpanQuery>([&](const NodeName&, const SpanQuery&, Calls::Respond<SpanQuery> respond) {
    respond(SpanQuery::Reply{of_o3});
  });
  world_.crash("o2");
  EXPECT_EQ(ask(seals().front()), Need::later);
  of_o3 = Holding::has_aside;
  EXPECT_EQ(ask(seals().front()), Need::lacks);
}

TEST_F(AtTheDoor, AReplicaWhoseDiskHangsDelaysOnlyTheFirstSpan) {
  const std::string second = second_fed();
  world_.machine(second).block({"incoming-s01", Priority::bulk}, 1h);
  world_.machine(second).block({"pull-s01", Priority::bulk}, 1h);
  const Duration began = world_.scheduler.now();
  for (const SpanPtr& span : seals()) EXPECT_EQ(put(span).value(), Need::has);
  EXPECT_LT(world_.scheduler.now() - began, 3s);
}

TEST_F(AtTheDoor, AGatewayThatWithholdsSpansShowsAsLagWhateverItClaims) {
  const SpanPtr span = seals().front();
  ASSERT_TRUE(put(span).ok());
  ASSERT_EQ(ask(seals().at(1)), Need::lacks);
  progress_ = {.gateway = "g",
               .diode_silent_for = 0s,
               .filling_after = Position{},
               .missing_bytes = 0,
               .waiting_bytes = 1};
  world_.plant().idle = true;
  world_.run_for(1min);
  EXPECT_EQ(world_.chain().report.state, ChainState::repairing);
  EXPECT_GE(world_.chain().report.lag, 1min);
  EXPECT_LE(world_.chain().report.complete_through_ns, span->header().last.wall_ns);
  world_.run_for(10min);
  EXPECT_EQ(world_.chain().report.state, ChainState::halted);
}

TEST_F(AtTheDoor, AReplicaThatRefusesLiveSpansWaitsNoLongerForThePlantsSeal) {
  store_options_.held_live_bytes_max = 1000;
  for (const NodeName& node : world_.up()) world_.restart(node);
  progress_ = {.waiting_bytes = 1};  // as if the file were on its way
  world_.run_for(3s);
  const Duration began = world_.scheduler.now();
  for (const SpanPtr& span : std::vector(world_.plant().history())) {
    ASSERT_TRUE(world_.eventually([&] { return put(span).value_or(Need::later) == Need::has; }));
  }
  EXPECT_LT(world_.scheduler.now() - began, 30s);
}

class AtTheDoorWithNoRoomBeyondAGap : public AtTheDoor {
 protected:
  AtTheDoorWithNoRoomBeyondAGap() : AtTheDoor({.held_bytes_max = 1}) {}
};

TEST_F(AtTheDoorWithNoRoomBeyondAGap, AGapHaltsOnceOnlySpansBeyondItWaitAtTheGateway) {
  progress_ = {.gateway = "g", .diode_silent_for = 0s, .waiting_bytes = 1};
  ASSERT_TRUE(put(seals().front()).ok());
  ASSERT_EQ(ask(seals().at(1)), Need::lacks);  // and then the gateway loses it
  const SpanPtr beyond = seals().at(3);
  world_.plant().idle = true;
  world_.run_for(30s);
  ASSERT_EQ(world_.chain().report.state, ChainState::repairing);
  EXPECT_TRUE(world_.eventually(
      [&] {
        EXPECT_NE(put(beyond).value_or(Need::later), Need::has);
        return world_.chain().report.state == ChainState::halted;
      },
      1min));
}

TEST_F(AtTheDoor, AGapHaltsOnceTheGatewayHasLostTheSpanThatItOffered) {
  const auto waits_with = [this](const SpanPtr& span) {
    progress_ = {.gateway = "g",
                 .diode_silent_for = 0s,
                 .filling_after = id_of(*span).range.after,
                 .waiting_bytes = 1};
  };
  waits_with(seals().at(1));
  ASSERT_TRUE(put(seals().front()).ok());
  ASSERT_EQ(ask(seals().at(1)), Need::lacks);
  const SpanPtr beyond = seals().at(3);
  world_.plant().idle = true;
  world_.run_for(30s);
  ASSERT_EQ(world_.chain().report.state, ChainState::repairing);
  waits_with(beyond);
  EXPECT_TRUE(
      world_.eventually([&] { return world_.chain().report.state == ChainState::halted; }, 1min));
}

TEST_F(AtTheDoor, ARivalsSpansAreKeptAndNotAskedForAgain) {
  const std::vector<SpanPtr> own = seals();
  for (const SpanPtr& span : own) ASSERT_TRUE(put(span).ok());
  world_.plant().stop();
  world_.start_plant("s01");
  ASSERT_TRUE(world_.reaches(ChainState::forked));
  world_.run_for(3s);
  const SpanPtr rival = seals().front();
  EXPECT_FALSE(door().stock("s01")->covers(id_of(*rival)));
  EXPECT_EQ(ask(rival), Need::lacks);
  EXPECT_EQ(put(rival).value(), Need::has);
  world_.restart("o2");
  world_.restart("o3");
  world_.run_for(3s);
  EXPECT_EQ(ask(rival), Need::has);
  EXPECT_EQ(position_on("o2"), own.back()->header().last.position);
}

TEST_F(AtTheDoor, TheWindowIsFetchedBackFromAnyReplicaThatKeepsIt) {
  world_.plant().rows_per_tick = 10'000;
  world_.run_for(2s);
  world_.plant().idle = true;
  const SpanPtr span = seals().back();
  fake::Disk& disk = world_.machine("o1").disk;
  const auto fetch = [&](const std::string& path) -> Result<std::string> {
    WEIR_TRY(world_.outcome_of<Status>(
        [&](const auto& done) { door().fetch("s01", id_of(*span), path, done); }));
    return read_file(disk, path);
  };
  EXPECT_TRUE(absl::IsNotFound(fetch("/early").status()));
  ASSERT_TRUE(put(span).ok());
  world_.run_for(1s);
  EXPECT_TRUE(fetch("/linked").value() == **span->bytes());
  ASSERT_TRUE(disk.remove("/data/chains/s01/window").ok());
  EXPECT_TRUE(fetch("/copied").value() == **span->bytes());
}

TEST_F(AtTheDoor, ARottenFileOfTheWindowIsNeverFetchedAndOneSoundCopyIsEnough) {
  world_.plant().rows_per_tick = 10'000;
  world_.run_for(2s);
  world_.plant().idle = true;
  const SpanPtr span = seals().back();
  ASSERT_TRUE(put(span).ok());
  world_.run_for(1s);
  const auto flip_a_bit_on = [&](const NodeName& node) {
    fake::Disk& disk = world_.machine(node).disk;
    const std::string folder = "/data/chains/s01/window";
    disk.flip_bit(folder + "/" + disk.list(folder).value().at(0), span->size_bytes() / 2 * 8);
  };
  const auto fetch = [&](const std::string& path) {
    return world_.outcome_of<Status>(
        [&](const auto& done) { door().fetch("s01", id_of(*span), path, done); });
  };
  fake::Disk& disk = world_.machine("o1").disk;
  for (const NodeName& node : world_.up()) flip_a_bit_on(node);
  EXPECT_TRUE(absl::IsNotFound(fetch("/rotten")));
  EXPECT_FALSE(read_file(disk, "/rotten").ok());
  for (const NodeName& sound : world_.up()) {
    flip_a_bit_on(sound);
    ASSERT_EQ(fetch("/" + sound), ok());
    EXPECT_TRUE(read_file(disk, "/" + sound).value() == **span->bytes()) << sound;
    flip_a_bit_on(sound);
  }
}

TEST_F(AtTheDoor, TheStatusNamesTheLegAtFault) {
  signers_ = {};
  EXPECT_EQ(leg_after(12s), Leg::diode);
  progress_ = {.gateway = "g", .diode_silent_for = 0s};
  EXPECT_EQ(leg_after(2s), Leg::gateway);
  progress_->diode_silent_for = 1min;
  EXPECT_EQ(leg_after(2s), Leg::diode);
  EXPECT_THAT(world_.alarm_codes(), Not(Contains("gateway_silent")));

  progress_.reset();
  EXPECT_EQ(leg_after(12s), Leg::gateway_or_wan);
  for (const NodeName& node : world_.up()) world_.restart(node);
  EXPECT_EQ(leg_after(12s), Leg::gateway_or_wan);
  EXPECT_THAT(world_.alarm_codes(), Contains("gateway_silent"));

  ASSERT_EQ(ask(seals().front()), Need::lacks);
  signers_ = {kKey};
  progress_ = {.gateway = "g", .diode_silent_for = 0s, .waiting_bytes = 1000};
  EXPECT_EQ(leg_after(5s), Leg::wan);
  EXPECT_EQ(world_.chain().report.state, ChainState::repairing);
}

// The diode goes to another node once one says that it is cut off. This one's reports still pass.
TEST(Door, OneThatCannotPassFilesOnSendsItsDiodeElsewhere) {
  World world({});
  ASSERT_TRUE(world.catches_up());
  const std::vector<NodeName> replicas = world.replicas();
  std::vector<NodeName> others = world.up();
  std::erase_if(others,
                [&](const NodeName& node) { return std::ranges::count(replicas, node) > 0; });
  bool has_failed_over = false;
  world.network.tap = [&](std::string_view channel, std::string& message) {
    if (!has_failed_over &&
        (channel == kTidingsChannel || channel == "office-live" || channel == "office-pieces"))
      message.clear();
  };
  world.link().divert = [&](const SharedBytes& file) {
    if (has_failed_over) return world.deliver(file, others[1]);
    world.office(others[0]).take_file(file, [&](const Result<Receipt>& receipt) {
      has_failed_over |= !receipt.ok() || receipt->cut_off;
    });
  };
  world.run_for(1s);
  const Position saved = world.plant().store().applied().position;
  const auto shows_it = [&] { return world.read().value().snapshot->position() >= saved; };
  EXPECT_TRUE(world.eventually(shows_it, 10s));
}

}  // namespace
}  // namespace weir::office
