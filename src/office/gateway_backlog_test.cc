// A backlog at a gateway must reach the office, whatever else goes on or fails meanwhile.
#include "office/replica/replica.h"
#include "office/test_gateway.h"
#include "store/lineage/history.h"

namespace weir::office {
namespace {

using testing::Contains;
using testing::IsEmpty;

size_t live_spans_held_on(World& world, const NodeName& node) {
  const storage::Era& era = world.office(node).replica("s01")->store().history().newest().era();
  return std::count_if(era.entries().upper_bound(era.applied().position()), era.entries().end(),
                       [](const auto& entry) { return !entry.second.stored.file; });
}

TEST_F(ThroughAGateway, LiveSpansDoNotPileUpAtTheOfficeBehindALongBacklog) {
  gateway_.wan().is_cut = true;
  world_.plant().rows_per_tick = 5000;
  world_.run_for(8s);
  world_.plant().rows_per_tick = 20;
  gateway_.wan().bytes_per_s = 100e3;
  gateway_.wan().is_cut = false;
  size_t most = 0;
  ASSERT_TRUE(world_.eventually(
      [&] {
        most = std::max(most, live_spans_held_on(world_, "o1"));
        return waiting_bytes() == 0;
      },
      90s));
  EXPECT_LT(most, 200);  // 14 come in each second
  world_.run_for(3s);
  EXPECT_LT(world_.chain().report.lag.value(), 1s);
}

TEST_F(ThroughAGateway, LiveSpansThatCostLittleCrossBeforeTheBacklogHasEnded) {
  gateway_.wan().is_cut = true;
  world_.plant().rows_per_tick = 10'000;
  world_.run_for(12s);
  world_.plant().rows_per_tick = 4;
  world_.run_for(3s);
  gateway_.wan().bytes_per_s = 600e3;
  gateway_.wan().is_cut = false;
  world_.run_for(6s);
  ASSERT_GT(waiting_bytes(), 3'000'000);
  ASSERT_TRUE(world_.eventually([&] { return waiting_bytes() < 2'000'000; }, 60s));
  const std::vector<Range> held = world_.office("o1").replica("s01")->store().holdings().held;
  ASSERT_FALSE(held.empty());
  EXPECT_GT(held.back().last + 14, world_.plant().store().position());  // half a second
  EXPECT_GT(held.back().last - held.back().after, 5 * 28);
}

TEST(BehindAGap, AReplicaHoldsOnlySoManyLiveSpans) {
  World world({.nodes = 1});
  world.link().loss = 1;
  world.run_for(330s);
  const std::vector<SpanPtr> spans = world.plant().history();
  const FileHead head = read_head_unverified(*world.link().sent.back());
  world.plant().stop();
  for (size_t next = 1; next < spans.size(); world.run_for(300ms)) {
    HeardFile file{"s01", head.manifest};
    for (; next < spans.size() && file.live_spans.size() < 256; ++next) {
      file.live_spans.emplace_back(SpanQuestion{id_of(*spans[next]), origin_of(head.manifest)},
                                   *spans[next]->bytes());
    }
    world.office("o1").replica("s01")->take(file);
  }
  EXPECT_EQ(live_spans_held_on(world, "o1"), 4096);
}

TEST_F(ThroughAGateway, TheTimeLeftOverASlowWanAllowsForNewData) {
  world_.plant().rows_per_tick = 1000;
  gateway_.wan().is_cut = true;
  world_.run_for(90s);
  gateway_.wan().bytes_per_s = 3.0 * static_cast<double>(waiting_bytes()) / 90;
  gateway_.wan().is_cut = false;
  std::map<Duration, Duration> ends;
  Duration took{};
  for (double progress = 0; world_.chain().report.lag.value_or(1h) >= 1s; took += 500ms) {
    ASSERT_LT(took, 2min);
    const std::optional<CatchUp> shown = world_.chain().report.catch_up;
    // The live spans of the last second may then make a gap of their own.
    if (shown && progress < 0.95) {
      EXPECT_GE(shown->progress, std::exchange(progress, shown->progress)) << format_duration(took);
      if (shown->left) ends[took] = took + *shown->left;
    }
    world_.run_for(500ms);
  }
  EXPECT_GT(ends.size() * 500ms, took / 2);
  for (auto next = ends.lower_bound(took / 10); next != ends.end(); ++next) {
    const auto& [at, end] = *next;
    EXPECT_LT(abs(end - took), std::max(took - at, took / 5) / 5)
        << format_duration(at) << " end " << format_duration(end);
  }
}

class ThroughAGatewayToASmallOffice : public ThroughAGateway {
 protected:
  ThroughAGatewayToASmallOffice()
      : ThroughAGateway({}, {.nodes = 3, .adjust = [](const NodeName&, OfficeOptions& options) {
                               options.chain.store.held_live_bytes_max = 400'000;
                             }}) {}
};

TEST_F(ThroughAGatewayToASmallOffice, ACatchUpEndsOnAWanOfThreeTimesTheLiveData) {
  world_.plant().rows_per_tick = 1000;
  gateway_.wan().is_cut = true;
  world_.run_for(60s);
  const Position written = world_.plant().store().position();
  gateway_.wan().bytes_per_s = 3.0 * static_cast<double>(waiting_bytes()) / 60;
  gateway_.wan().is_cut = false;
  // What is written meanwhile takes a third of the WAN, so the least is 30 s.
  EXPECT_TRUE(world_.eventually(
      [&] {
        return world_.chain().applied > written && world_.chain().report.lag.value_or(1h) < 1s;
      },
      42s));
}

TEST_F(ThroughAGateway, TurnsFromANodeWhoseDiskTakesNoSpans) {
  for (const bool hangs : {false, true}) {
    const NodeName sick = node_in_use();
    if (hangs) {
      for (const char* lane : {"staging-0", "staging-1", "staging-2", "staging-3"})
        world_.machine(sick).block({lane, Priority::bulk}, 10min);
    } else {
      world_.machine(sick).disk.faults.full_under = "/data/incoming/";
    }
    blind_for(kSmallBudget.outage);
    ASSERT_TRUE(comes_to_show(world_.plant().store().position(), 40s));
    EXPECT_NE(node_in_use(), sick);
  }
}

TEST_F(ThroughAGateway, SaysWhyItsOldestSpanReachesNoNode) {
  for (const NodeName& node : nodes_)
    world_.machine(node).disk.faults.full_under = "/data/incoming/";
  world_.plant().rows_per_tick = 4;
  blind_for(kSmallBudget.outage);
  world_.run_for(75s);
  EXPECT_THAT(gateway_.alarm_codes(), Contains("spans_stuck"));
  EXPECT_THAT(world_.alarm_codes(), Contains("spans_stuck"));
  EXPECT_NE(world_.chain().report.at_fault, Leg::gateway);
  for (const NodeName& node : nodes_) world_.machine(node).disk.faults = {};
  EXPECT_TRUE(world_.catches_up());
  EXPECT_TRUE(world_.eventually([&] { return gateway_.alarm_codes().empty(); }));
}

class WithABadSectorInTheCache : public ThroughAGatewayWithoutATail,
                                 public testing::WithParamInterface<const char*> {
 protected:
  // The file of the oldest waiting span cannot be read, until it has been removed.
  void spoil_after(Duration outage) {
    gateway_.wan().is_cut = true;
    world_.run_for(4s);
    fake::Disk& disk = gateway_.machine.disk;
    const auto& spans = gateway_.chain().cache().sealed.spans();
    const auto newest = std::find_if(spans.rbegin(), spans.rend(),
                                     [](const auto& span) { return span.second.is_ready(); });
    const std::string start =
        fmt::format("/data/cache/s01/{}/{}", GetParam(), file_name_of(newest->first));
    const auto read_fails = [this, start, span = newest->first, came = newest->second.log_time](
                                const std::string& path, std::optional<uint64_t>) {
      const auto* entry = gateway_.chain().cache().sealed.find(span);
      return path.starts_with(start) && entry != nullptr && entry->log_time == came;
    };
    world_.run_for(outage);
    disk.faults.read_fails = read_fails;
    gateway_.wan().is_cut = false;
  }
};

TEST_P(WithABadSectorInTheCache, ASpanThatThePlantRepeatsIsSolvedAgain) {
  spoil_after(2s);
  EXPECT_TRUE(world_.catches_up());
  EXPECT_THAT(gateway_.alarm_codes(), IsEmpty());
}

TEST_P(WithABadSectorInTheCache, AnOlderOneRaisesAnAlarmAndAResendMendsIt) {
  spoil_after(2 * kSmallBudget.outage);
  ASSERT_TRUE(world_.reaches(ChainState::halted));
  world_.run_for(2s);
  EXPECT_THAT(world_.alarm_codes(), Contains("cache_unreadable"));
  EXPECT_EQ(world_.chain().report.at_fault, Leg::gateway);
  world_.resend_what_alarms_ask_for();
  EXPECT_TRUE(world_.catches_up());
}

TEST_P(WithABadSectorInTheCache, AnOlderOneIsKeptInCaseTheDiskRecovers) {
  spoil_after(2 * kSmallBudget.outage);
  const Position written = end_link();
  world_.run_for(10s);
  gateway_.machine.disk.faults = {};
  EXPECT_TRUE(comes_to_show(written));
}

INSTANTIATE_TEST_SUITE_P(Files, WithABadSectorInTheCache, testing::Values("spans", "proofs"));

class TwoChainsThroughAGateway : public ThroughAGateway {
 protected:
  TwoChainsThroughAGateway() : ThroughAGateway({}, {.nodes = 3, .sources = {"s01", "s02"}}) {
    gateway_.take_files_of("s02");
    world_.run_for(3s);
    gateway_.wan().bytes_per_s = 250e3;
    world_.plant().rows_per_tick = 10'000;
    world_.run_for(8s);
    world_.plant().rows_per_tick = 4;
  }
};

TEST_F(TwoChainsThroughAGateway, ABackFillAtOneDelaysNotTheOther) {
  const auto run_a_second = [&] {
    world_.run_for(1s);
    EXPECT_LT(world_.chain("s02").report.lag.value_or(1h), 3s);
    EXPECT_NE(world_.chain().report.state, ChainState::silent);
  };
  for (int second = 0; second < 20; ++second) run_a_second();
  const Position head = world_.plant().store().applied().position;
  for (int second = 0; second < 30 && world_.chain().applied < head; ++second) run_a_second();
  ASSERT_GE(world_.read().value().snapshot->last().position, head);
  EXPECT_TRUE(world_.catches_up());
}

TEST_F(TwoChainsThroughAGateway, ASmallGapDoesNotWaitBehindTheOthersBacklog) {
  world_.link("s02").loss = 1;
  world_.run_for(10s);
  world_.link("s02").loss = 0;
  world_.run_for(kSmallBudget.catch_up + 4s);
  EXPECT_LT(world_.chain("s02").report.lag.value_or(1h), 3s);
  EXPECT_GT(waiting_bytes(), 0);
}

TEST_F(ThroughAGateway, BreaksOfTheWanAreNoLossOfTheDiodes) {
  for (int breaks = 0; breaks < 4; ++breaks) {
    gateway_.wan().is_cut = true;
    world_.run_for(8s);
    gateway_.wan().is_cut = false;
    world_.run_for(6s);
  }
  EXPECT_EQ(world_.chain().report.link.files_lost, 0);
  EXPECT_THAT(world_.alarm_codes(), IsEmpty());
}

TEST_F(ThroughAGateway, CutFilesCountAsLostWithOrWithoutIt) {
  for (const bool is_used : {true, false}) {
    const uint64_t lost = world_.chain().report.link.files_lost;
    world_.link().divert = [&](const SharedBytes& file) {
      const SharedBytes cut = share(file->substr(0, file->size() - 1));
      is_used ? gateway_.take(cut) : world_.deliver(cut);
    };
    world_.run_for(10s);
    EXPECT_NEAR(world_.chain().report.link.files_lost - lost, 139, 15);
    EXPECT_THAT(world_.alarm_codes(), Contains("loss_over_budget"));
  }
}

TEST_F(ThroughAGateway, DeliveredSpansMakeWayBeforeTheDiskIsNearlyFull) {
  fake::Disk& disk = gateway_.machine.disk;
  disk.faults.capacity_bytes = 1'600'000;
  EXPECT_FALSE(world_.eventually([&] { return is_nearly_full(*disk.space("/data")); }, 80s));
  EXPECT_GT(gateway_.chain().cache().sealed.spans().begin()->first.range.after, Position{});
}

TEST_F(ThroughAGateway, HeadsThatListManyElectionsDoNotOverfillAThinWan) {
  for (int election = 0; election < 100; ++election) {
    world_.plant().stop();
    world_.start_plant("s01", world_.plant().history());
  }
  ASSERT_TRUE(world_.catches_up());
  gateway_.wan().bytes_per_s = 30e3;
  for (int second = 0; second < 40; ++second) {
    world_.run_for(1s);
    ASSERT_THAT(world_.alarm_codes(), IsEmpty());
    ASSERT_GT(world_.chain().applied + 5 * 28, world_.plant().store().position());  // 5 s
  }
}

class ThroughASmallCache : public ThroughAGatewayWithoutATail {
 protected:
  ThroughASmallCache() : ThroughAGatewayWithoutATail({.cache_bytes_max = 1'000'000}) {}
};

TEST_F(ThroughASmallCache, TheResendAfterItHasOverflowedWorksTheFirstTime) {
  gateway_.wan().is_cut = true;
  world_.run_for(80s);
  world_.plant().rows_per_tick = 4;
  ASSERT_THAT(gateway_.alarm_codes(), Contains("cache_full"));
  gateway_.wan().bytes_per_s = 60e3;
  gateway_.wan().is_cut = false;
  ASSERT_TRUE(world_.reaches(ChainState::halted));
  world_.run_for(6s);
  const ChainAlarm halt = world_.chain().report.alarms.at(0);
  EXPECT_THAT(halt.alarm.action, testing::HasSubstr("--mbit 0."));
  gateway_.wan().is_cut = true;
  ASSERT_TRUE(world_.plant().sender().resend(halt.resend_code).ok());
  ASSERT_TRUE(world_.eventually([&] { return world_.plant().sender().stats().resending.empty(); }));
  gateway_.crash();
  gateway_.start();
  world_.run_for(3s);
  gateway_.wan().is_cut = false;
  EXPECT_TRUE(comes_to_show(world_.plant().store().position(), 70s));
}

class ThroughATinyCache : public ThroughAGateway {
 protected:
  static constexpr uint64_t kCacheBytes = 200'000;  // less than the plant repeats

  ThroughATinyCache() : ThroughAGateway({.cache_bytes_max = kCacheBytes}) {}

  bool outgrows_its_bound() {
    const gateway::Cache& cache = gateway_.chain().cache();
    // Room is made once a second, and live spans are saved every two.
    return world_.eventually(
        [&] { return cache.sealed.bytes() + cache.live.disk_bytes() > kCacheBytes * 3 / 2; }, 60s);
  }
};

TEST_F(ThroughATinyCache, DeliveredLiveSpansMakeWay) {
  EXPECT_FALSE(outgrows_its_bound());
  EXPECT_THAT(gateway_.alarm_codes(), IsEmpty());
  EXPECT_TRUE(world_.catches_up());
}

TEST_F(ThroughAGatewayWithoutATail, LiveSpansThatTheOfficeLacksMakeWayWithAnAlarm) {
  fake::Disk& disk = gateway_.machine.disk;
  disk.faults.capacity_bytes = 1'500'000;
  disk.faults.full_under = "/data/cache/s01/solver/";
  gateway_.wan().is_cut = true;
  world_.run_for(100s);
  EXPECT_GT(gateway_.chain().cache().live.disk_bytes(), 500'000);
  EXPECT_TRUE(world_.eventually([&] { return !is_nearly_full(*disk.space("/data")); }, 20s));
  EXPECT_THAT(gateway_.alarm_codes(), Contains("cache_full"));
}

TEST(BehindAGap, SpansThatPassThroughThePoolAreNotCalledLeftOut) {
  World world({.nodes = 1});
  world.link().divert = [&, next = size_t{0}](const SharedBytes& bytes) mutable {
    const Manifest manifest = read_head_unverified(*bytes).manifest;
    for (; next < world.plant().history().size(); ++next) {
      const SpanPtr span = world.plant().history()[next];
      const HeardFile file{.source = "s01",
                           .manifest = manifest,
                           .live_spans = {{{id_of(*span), origin_of(manifest)}, *span->bytes()}}};
      world.machine("o1").after(next % 2 == 0 ? 5s : 1s,
                                [&world, file] { world.office("o1").replica("s01")->take(file); });
    }
  };
  EXPECT_FALSE(world.eventually(
      [&] { return std::ranges::count(world.alarm_codes(), "spans_left_out") > 0; }));
  EXPECT_GT(world.chain().applied, Position{500});
}

class AfterAGatewaysDiskOverflowed : public ThroughAGatewayWithoutATail {
 protected:
  void SetUp() override {
    gateway_.machine.disk.faults.capacity_bytes = 1'500'000;
    gateway_.wan().is_cut = true;
    world_.run_for(100s);
    world_.plant().rows_per_tick = 4;
    gateway_.wan().bytes_per_s = 60e3;
    gateway_.wan().is_cut = false;
    ASSERT_TRUE(world_.reaches(ChainState::halted));
  }
};

TEST_F(AfterAGatewaysDiskOverflowed, AResendAtFullRateWorksTheFirstTimeToo) {
  world_.resend_what_alarms_ask_for();
  EXPECT_TRUE(comes_to_show(world_.plant().store().position(), 90s));
}

// The link is 17 times as fast as the WAN, and the gap over three times the gateway's disk.
class BehindANarrowWan : public ThroughAGateway {
 protected:
  BehindANarrowWan()
      : ThroughAGateway(
            {},
            {.nodes = 3, .budget = {.outage = 20s, .catch_up = 4s, .outages = 1, .link_mbit = 8}}) {
  }
};

TEST_F(BehindANarrowWan, OneResendAtFullRateHealsAGapThatNoCacheCouldHold) {
  constexpr uint64_t kDiskBytes = 1'500'000;
  gateway_.machine.disk.faults.capacity_bytes = kDiskBytes;
  blind_for(260s);
  world_.plant().rows_per_tick = 4;
  gateway_.wan().bytes_per_s = 60e3;
  ASSERT_TRUE(world_.reaches(ChainState::halted));
  const uint64_t gap_bytes = world_.plant().store().stats().file_bytes;
  ASSERT_GT(gap_bytes, 3 * kDiskBytes);
  world_.resend_what_alarms_ask_for();
  const Duration on_the_wan = from_seconds(static_cast<double>(gap_bytes) / 60e3);
  EXPECT_TRUE(comes_to_show(world_.plant().store().position(), 4 * on_the_wan));
}

TEST_F(AfterAGatewaysDiskOverflowed, AResendAtTheAdvisedRateWorksTheFirstTime) {
  // The gap is larger than the disk, so no gateway could take it at the diode's rate.
  const auto advice = [&] { return world_.chain().report.alarms.at(0); };
  ASSERT_TRUE(world_.eventually(
      [&] { return advice().alarm.action.find("--mbit 0.3`") != std::string::npos; }, 10s));
  ASSERT_GT(waiting_bytes(), 500'000);
  ASSERT_TRUE(world_.plant().sender().resend(advice().resend_code, 0.3).ok());
  EXPECT_TRUE(comes_to_show(world_.plant().store().position(), 90s));
}

}  // namespace
}  // namespace weir::office
