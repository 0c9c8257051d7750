// A gateway on a machine of its own, with real plants before it and real offices behind it.
#include "office/test_gateway.h"

namespace weir::office {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;

TEST_F(ThroughAGateway, NoRepeatCrossesTheWan) {
  world_.link().loss = 0.002;
  world_.plant().rows_per_tick = 2000;
  world_.run_for(2 * kSmallBudget.outage);
  const size_t first = world_.plant().history().size();
  const uint64_t sent = gateway_.wan().sent_bytes();
  // Four seconds' worth, with a seal in each.
  const auto hoards_live_spans = [&] { return gateway_.chain().cache().live.spans().size() > 56; };
  EXPECT_FALSE(world_.eventually(hoards_live_spans, kSmallBudget.outage));
  uint64_t written = 0;
  for (const SpanPtr& span : std::span(world_.plant().history()).subspan(first)) {
    written += span->size_bytes();
  }
  // Only live, since the office makes the sealed spans itself.
  EXPECT_LT(gateway_.wan().sent_bytes() - sent, written * 12 / 10);
  EXPECT_GT(world_.office("o1").replica("s01")->store().sealed().position + 100,
            world_.plant().store().position());
  EXPECT_TRUE(world_.catches_up());
  EXPECT_LT(world_.chain().report.lag.value(), 250ms);
  EXPECT_THAT(world_.alarm_codes(), IsEmpty());
  EXPECT_THAT(gateway_.alarm_codes(), IsEmpty());
}

TEST_F(ThroughAGateway, AnOfficeThatWasDownForTenBudgetsNeedsNoResend) {
  world_.link().loss = 0.002;
  stop_office_for(kTenBudgets / 2);
  EXPECT_THAT(gateway_.alarm_codes(), ElementsAre("office_unreachable"));
  gateway_.crash();
  world_.run_for(5s);
  gateway_.start();
  world_.run_for(kTenBudgets / 2);
  // Live spans have given way to their sealed ones.
  EXPECT_LT(gateway_.chain().cache().live.disk_bytes(),
            gateway_.chain().cache().sealed.bytes() / 10);
  const Position written = end_link();
  world_.run_for(3s);
  gateway_.crash();
  gateway_.start();
  start_office();
  EXPECT_TRUE(comes_to_show(written));
}

TEST_F(ThroughAGatewayWithoutATail, PowerCutsWhileTheOfficeIsDownLoseNothing) {
  stop_office_for(0s);
  for (int cut = 0; cut < 30; ++cut) {
    world_.run_for(3s + world_.scheduler.below(2000) * 1ms);
    gateway_.crash();
    gateway_.start();
  }
  world_.run_for(kSmallBudget.outage);
  const Position written = end_link();
  start_office();
  EXPECT_TRUE(comes_to_show(written));
}

TEST_F(ThroughAGateway, AnOfficeThatIsRestoredFromTenBudgetsAgoIsFedAgain) {
  std::map<NodeName, fake::Disk::Image> images;
  stop_office_for(0s);
  for (const NodeName& node : nodes_) images[node] = world_.machine(node).disk.image();
  start_office();
  world_.run_for(kTenBudgets);
  ASSERT_TRUE(world_.catches_up());
  stop_office_for(1s);
  for (const NodeName& node : nodes_) world_.machine(node).disk.restore(images[node]);
  start_office();
  world_.forget_reads();
  EXPECT_TRUE(world_.catches_up());
  EXPECT_TRUE(world_.reaches(ChainState::live));
}

TEST_F(ThroughAGateway, ABacklogFillsAThinWanAndLiveSpansGoAhead) {
  constexpr double kBytesPerS = 2e6;
  world_.plant().rows_per_tick = 1000;
  gateway_.wan().is_cut = true;
  world_.run_for(kTenBudgets);
  const Position written = world_.plant().store().position();
  const uint64_t sent = gateway_.wan().sent_bytes();
  const uint64_t backlog = waiting_bytes();
  gateway_.wan().bytes_per_s = kBytesPerS;
  gateway_.wan().round_trip = 200ms;
  gateway_.wan().is_cut = false;
  ASSERT_TRUE(world_.eventually([&] { return gateway_.wan().sent_bytes() > sent + backlog / 10; }));
  const Duration began = world_.scheduler.now();
  const uint64_t sent_then = gateway_.wan().sent_bytes();
  ASSERT_TRUE(world_.eventually([&] {
    // A tick has two positions, and there are 14 a second.
    EXPECT_GE(world_.chain().report.newest + 28, world_.plant().store().position());
    EXPECT_NE(world_.chain().report.state, ChainState::halted);
    return waiting_bytes() < backlog / 10;
  }));
  const auto carried = static_cast<double>(gateway_.wan().sent_bytes() - sent_then);
  EXPECT_GT(carried / to_seconds(world_.scheduler.now() - began), 0.9 * kBytesPerS);
  EXPECT_TRUE(comes_to_show(written));
}

TEST_F(ThroughAGateway, ASpanGoesOnWhereABreakCutItOff) {
  world_.plant().rows_per_tick = 5000;
  gateway_.wan().is_cut = true;
  world_.run_for(4s);
  const Position written = world_.plant().store().position();
  world_.plant().idle = true;
  world_.run_for(20s);
  // A span then takes 11 s, and the WAN never stays up that long.
  gateway_.wan().bytes_per_s = 50e3;
  const uint64_t backlog = waiting_bytes();
  ASSERT_GT(backlog, 2e6);
  for (int breaks = 0; breaks < 30 && waiting_bytes() > 0; ++breaks) {
    gateway_.wan().is_cut = false;
    world_.run_for(8s);
    gateway_.wan().is_cut = true;
    world_.run_for(12s);
  }
  EXPECT_TRUE(comes_to_show(written, 1s));
}

TEST_F(ThroughAGateway, ANewGatewayGetsTheWindowFromTheOffice) {
  world_.run_for(2 * kSmallBudget.outage);
  size_t fetches = 0;
  gateway_.wan().tamper = [&](std::string_view verb, std::string&) { fetches += verb == "fetch"; };
  gateway_.crash();
  gateway_.machine.disk.restore({});
  world_.run_for(kSmallBudget.outage / 2);
  const Position written = world_.plant().store().position();
  gateway_.start();
  EXPECT_TRUE(comes_to_show(written, kSmallBudget.catch_up + 1s));
  EXPECT_GT(fetches, 0);
}

TEST_F(ThroughAGateway, WhatItHasSolvedItselfIsNotFetchedBack) {
  world_.run_for(2 * kSmallBudget.outage);
  gateway_.wan().tamper = [&](std::string_view verb, std::string_view body) {
    if (verb != "fetch") return;
    const auto fetch = gateway::take_record<gateway::Fetch>(body).value();
    EXPECT_EQ(gateway_.chain().cache().sealed.find(fetch.span), nullptr);
  };
  for (int outage = 0; outage < 5; ++outage) {
    blind_for(kSmallBudget.outage);
    EXPECT_TRUE(world_.catches_up());
  }
}

TEST_F(ThroughAGateway, TurnsToAnotherNodeWhenItsOwnDiesOrHangs) {
  const NodeName first = node_in_use();
  world_.crash(first);
  world_.run_for(3s);
  EXPECT_TRUE(comes_to_show(world_.plant().store().position(), 500ms));
  world_.start(first);
  world_.run_for(10s);
  world_.machine(node_in_use()).pause_for(30s);
  const NodeName hung = node_in_use();
  world_.run_for(6s);
  EXPECT_NE(node_in_use(), hung);
  EXPECT_GE(world_.office(node_in_use()).replica("s01")->store().position() + 10,
            world_.plant().store().position());
}

TEST_F(ThroughAGateway, EitherOfTwoHealsTheChainAlone) {
  TestGateway second(world_, "g2");
  world_.link().divert = [&](const SharedBytes& file) {
    gateway_.take(file);
    second.take(file);
  };
  for (TestGateway* lost : {&gateway_, &second}) {
    world_.run_for(2 * kSmallBudget.outage);
    blind_for(18s);
    const Position written = world_.plant().store().position();
    world_.run_for(2s);
    lost->crash();
    EXPECT_TRUE(comes_to_show(written, kSmallBudget.catch_up - 1s));
    lost->start();
  }
}

TEST_F(ThroughAGateway, ARivalThatOnlyTheGatewayHeardIsPassedOn) {
  const std::vector<SpanPtr> image = world_.plant().history();
  TestPlant& original = world_.plant();
  gateway_.wan().is_cut = true;
  world_.run_for(10s);
  TestPlant& clone = world_.start_plant("s01", image);
  world_.run_for(10s);
  clone.stop();
  world_.run_for(3 * kSmallBudget.outage);
  const Position written = original.store().position();
  gateway_.wan().is_cut = false;
  ASSERT_TRUE(world_.reaches(ChainState::forked));
  ASSERT_TRUE(world_.eventually([&] { return world_.run("dismiss-fork", kRuling).ok(); }));
  EXPECT_TRUE(comes_to_show(written));
  EXPECT_TRUE(world_.eventually(
      [&] { return !world_.office("o1").replica("s01")->report().left_out.empty(); }));
}

TEST_F(ThroughAGateway, SpansUnderAKeyThatWasRevokedMeanwhileAreRefused) {
  gateway_.wan().is_cut = true;
  world_.run_for(kSmallBudget.outage);
  const Position before = world_.read().value().snapshot->position();
  const std::map<std::string, std::string> key{{"source", "s01"}, {"key", World::key_of("s01")}};
  ASSERT_EQ(world_.run("revoke-key", key).status(), ok());
  const Position written = end_link();
  gateway_.wan().is_cut = false;
  world_.run_for(15s);
  EXPECT_EQ(world_.read().value().snapshot->position(), before);
  EXPECT_THAT(gateway_.alarm_codes(), Contains("proof_refused"));
  ASSERT_EQ(world_.run("add-key", key).status(), ok());
  EXPECT_TRUE(comes_to_show(written));
}

TEST_F(ThroughAGateway, SpansThatWereSpoiltOnTheirWayAreSoonPutAgain) {
  gateway_.wan().is_cut = true;
  world_.run_for(3 * kSmallBudget.outage);
  const Position written = end_link();
  gateway_.wan().tamper_with_piece = [](const transfer::Ask&, Result<std::string>& bytes) {
    if (bytes.ok() && bytes->size() > 1000) bytes->back() ^= 1;
  };
  gateway_.wan().is_cut = false;
  ASSERT_TRUE(
      world_.eventually([&] { return gateway_.chain().couriers().front().refused_spans() > 0; }));
  gateway_.wan().tamper_with_piece = nullptr;
  EXPECT_TRUE(comes_to_show(written, 5s));
}

TEST_F(ThroughAGatewayWithoutATail, FilesOfASourceThatWasEnrolledWhileTheWanWasDownAreKept) {
  gateway_.wan().is_cut = true;
  gateway_.take_files_of("s09");
  world_.run_for(5s);
  ASSERT_EQ(world_.run("enrol", {{"source", "s09"}, {"key", World::key_of("s09")}}).status(), ok());
  world_.start_plant("s09");
  world_.run_for(4 * kSmallBudget.outage);
  gateway_.wan().is_cut = false;
  EXPECT_TRUE(world_.catches_up("s09"));
  EXPECT_TRUE(
      world_.eventually([&] { return gateway_.machine.disk.list("/data/deferred/s09")->empty(); }));
}

TEST_F(ThroughAGateway, ASpanThatRotsInTheCacheIsSolvedAgain) {
  gateway_.wan().is_cut = true;
  world_.run_for(8s);
  const std::string folder = "/data/cache/s01/spans";
  const std::vector<std::string> spans = gateway_.machine.disk.list(folder).value();
  for (const std::string& span : spans)
    gateway_.machine.disk.flip_bit(fmt::format("{}/{}", folder, span), 800);
  gateway_.wan().is_cut = false;
  EXPECT_TRUE(world_.catches_up());
  EXPECT_TRUE(world_.eventually([&] { return gateway_.alarm_codes().empty(); }));
}

TEST_F(ThroughAGateway, AProofThatRotsInTheCacheIsTakenAgainFromTheRepeats) {
  gateway_.wan().is_cut = true;
  world_.run_for(8s);
  world_.plant().idle = true;
  world_.run_for(3s);
  size_t rotten = 0;
  for (const auto& [path, bytes] : gateway_.machine.disk.image()) {
    if (!path.starts_with("/data/cache/s01/proofs/")) continue;
    gateway_.machine.disk.flip_bit(path, 8 * (bytes.size() - 30));  // in the signature
    ++rotten;
  }
  ASSERT_GT(rotten, 0);
  gateway_.wan().is_cut = false;
  EXPECT_TRUE(world_.catches_up());
  EXPECT_EQ(gateway_.chain().couriers().front().last_refusal(), ok());
}

TEST_F(ThroughAGatewayWithoutATail, SpansWhoseSyncHasFailedAreWrittenAnew) {
  stop_office_for(0s);
  gateway_.machine.disk.faults.sync_failure = 1;
  world_.run_for(3 * kSmallBudget.outage);
  const Position written = world_.plant().store().sealed().position;
  world_.run_for(kSmallBudget.catch_up);
  end_link();
  const uint64_t cached = gateway_.chain().cache().sealed.bytes();
  EXPECT_GT(cached, 1'000'000);
  gateway_.machine.disk.faults = {};
  world_.run_for(3s);
  gateway_.crash();
  gateway_.start();
  start_office();
  EXPECT_TRUE(comes_to_show(written));
  EXPECT_EQ(gateway_.chain().cache().sealed.bytes(), cached);
}

TEST_F(ThroughAGatewayWithoutATail, AnEmptyOneThatReachesNoOfficeKeepsTheFilesAndSaysSo) {
  gateway_.wan().is_cut = true;
  gateway_.crash();
  gateway_.machine.disk.restore({});
  gateway_.start();
  world_.run_for(4 * kSmallBudget.outage);
  EXPECT_GT(gateway_.node().status().chains.at("s01").solving_bytes, 0);
  const Position written = end_link();
  gateway_.wan().is_cut = false;
  EXPECT_TRUE(comes_to_show(written));
}

class ThroughAGatewayWithAShortKeep : public ThroughAGateway {
 protected:
  ThroughAGatewayWithAShortKeep() : ThroughAGateway({.keep = 60s}) {}
  Duration reach() { return gateway_.node().status().chains.at("s01").cache_reach; }
};

TEST_F(ThroughAGatewayWithAShortKeep, OnlyDeliveredSpansExpire) {
  gateway_.wan().is_cut = true;
  world_.run_for(120s);
  EXPECT_GT(reach(), 110s);
  gateway_.wan().is_cut = false;
  ASSERT_TRUE(world_.catches_up());
  world_.run_for(5s);
  EXPECT_NEAR(to_seconds(reach()), 60, 3);
}

TEST_F(ThroughAGatewayWithAShortKeep, ARetiredChainRaisesNoAlarmAndLeavesInTime) {
  world_.plant().idle = true;
  world_.run_for(5s);
  world_.plant().stop();
  ASSERT_TRUE(world_.eventually([&] { return !gateway_.alarm_codes().empty(); }));
  ASSERT_TRUE(world_.eventually([&] { return world_.run("retire", kRuling).ok(); }));
  world_.run_for(3s);
  EXPECT_THAT(gateway_.alarm_codes(), IsEmpty());
  EXPECT_GT(gateway_.node().status().chains.at("s01").cache_bytes, 0);
  gateway_.crash();
  gateway_.start();
  world_.run_for(60s);
  EXPECT_THAT(gateway_.node().status().chains, IsEmpty());
  EXPECT_THAT(gateway_.machine.disk.list("/data/cache/s01/spans").value(), IsEmpty());
}

// The second office has one node.
class TwoOffices : public ThroughAGateway {
 protected:
  static constexpr uint64_t kCacheBytes = 3'000'000;  // about two minutes

  TwoOffices() : ThroughAGateway({.cache_bytes_max = kCacheBytes}) {
    const Directory seed = seed_directory({World::peer("p1")}, {{"s01", {World::key_of("s01")}}});
    second_ = Office::open(machine_.environment(), {.data_folder = "/data", .seed = seed}).value();
    gateway_.add_office("second", {"http://p1"}, [this](size_t, auto use) {
      machine_.post([this, use = std::move(use)]() mutable { use(second_->door_server()); });
      return true;
    });
  }

  bool second_catches_up() {
    const Position written = world_.plant().store().position();
    return world_.eventually([&] {
      const SnapshotPtr snapshot = second_->peek("s01");
      return snapshot && snapshot->position() >= written;
    });
  }

  fake::Machine machine_{world_.network, "p1"};
  std::unique_ptr<Office> second_;
};

TEST_F(TwoOffices, ANewOneIsSeededFromTheCacheAndOneThatIsDownSlowsNoOther) {
  ASSERT_TRUE(second_catches_up());
  world_.run_for(kTenBudgets);
  gateway_.wan("second").is_cut = true;
  for (int second = 0; second < 80; ++second) {
    world_.run_for(1s);
    ASSERT_LT(world_.chain().report.lag.value(), 250ms);
  }
  // The cache has been full all along, and what both offices had has made the room.
  EXPECT_NEAR(gateway_.chain().cache().sealed.bytes(), kCacheBytes, kCacheBytes / 10.0);
  EXPECT_THAT(gateway_.alarm_codes(), ElementsAre("office_unreachable"));
  gateway_.wan("second").is_cut = false;
  EXPECT_TRUE(second_catches_up());
}

TEST_F(TwoOffices, AFullCacheDropsTheSlowestOnesOldestWithAnAlarm) {
  ASSERT_TRUE(second_catches_up());
  gateway_.wan("second").is_cut = true;
  world_.run_for(100s);
  gateway_.wan().is_cut = true;
  world_.run_for(80s);
  EXPECT_THAT(gateway_.alarm_codes(), Contains("cache_full"));
  EXPECT_LT(gateway_.chain().cache().sealed.bytes(), kCacheBytes * 11 / 10);
  gateway_.wan().is_cut = gateway_.wan("second").is_cut = false;
  EXPECT_TRUE(world_.catches_up());
  EXPECT_TRUE(world_.eventually(
      [&] { return second_->overview().chains.at(0).report.state == ChainState::halted; }, 60s));
}

}  // namespace
}  // namespace weir::office
