// Late files of one history that a gap parts, and that are admitted together or one lot at a time.
#include "office/lineage/test_admission.h"

namespace weir::office {
namespace {

using Files = std::vector<SharedBytes>;

constexpr int64_t kTime = 1000;

class AdmittedLots : public Admitting {
 protected:
  Files hold_up_files_for(Duration length) {
    Files lot;
    world.link().divert = [&lot](const SharedBytes& file) { lot.push_back(file); };
    world.run_for(length);
    world.link().divert = {};
    return lot;
  }

  // The old plant's next files are lost, and its last ones are held up in `late`.
  void restore_after_a_gap() {
    hold_up_files_for(40s);
    hold_up_the_last_files(2s);
    world.start_plant("s01", backup);
    follow_the_new_plant();
    world.run_for(10s);
  }

  void give_up_the_gap() {
    ASSERT_TRUE(world.reaches(ChainState::halted));
    ASSERT_TRUE(world.eventually([&] { return rule(world, "new-lineage", "needless-loss").ok(); }));
    ASSERT_TRUE(world.catches_up());
  }

  // The plant writes the sample at `kTime` again and again, but only in the two gaps.
  std::vector<Files> give_up_two_gaps() {
    std::vector<Files> lots(2);
    for (Files& lot : lots) {
      world.plant().sample_time_ns = kTime;
      lot = hold_up_files_for(2s);
      world.plant().sample_time_ns.reset();
      std::ranges::copy(hold_up_files_for(38s), std::back_inserter(lot));
      give_up_the_gap();
    }
    saved = table_of(world.plant().store().snapshot());
    return lots;
  }

  void bring(const Files& lot) {
    deliver(lot);
    world.run_for(15s);
  }

  std::set<std::string> keys() {
    std::set<std::string> found;
    for (const auto& [sample, write] : table_of(shown())) found.insert(write.key);
    return found;
  }

  // The last ticks of the old plant use a series that was new in the lot which this gives.
  Files lose_a_name_and_rule() {
    Files lot = hold_up_files_for(500ms);
    world.plant().has_second_series = true;
    std::ranges::copy(hold_up_files_for(1s), std::back_inserter(lot));
    lose_the_plant_behind_a_gap_with_a_new_series();
    rebuild_the_plant();
    EXPECT_EQ(rule(world, "new-lineage", "old-gap"), ok());
    world.run_for(15s);
    return lot;
  }

  const OfficeStore& store() { return world.office("o1").replica("s01")->store(); }

  const std::vector<SpanPtr> backup = world.plant().history();
};

TEST_F(AdmittedLots, RankByPositionThoughTheClockWentBack) {
  world.run_for(2s);
  world.plant().machine().wall_origin_ns += Duration(5min).count();
  late = hold_up_files_for(2s);
  world.plant().machine().wall_origin_ns -= Duration(5min).count();
  restore_after_a_gap();
  deliver(late);
  accepted += ",unheard-writes";  // the first run seems to lie in the future
  admit_all();
  std::vector<Position> starts;
  for (const LineageBreak& facts : store().breaks()) {
    if (facts.admitted) starts.push_back(facts.new_after);
  }
  ASSERT_GE(starts.size(), 2);
  EXPECT_TRUE(std::ranges::is_sorted(starts, std::greater()));
}

TEST_F(AdmittedLots, ALaterOneGoesOnFromAnEarlierOneAcrossAGap) {
  world.run_for(2s);
  const Files first_lot = hold_up_files_for(2s);
  restore_after_a_gap();
  for (const Files& lot : {first_lot, late}) {
    bring(lot);
    const std::string listed = message_of(rule(world, "admit"));
    const size_t first = listed.find("positions ");
    const std::string start = listed.substr(first, listed.find(" to ", first) - first);
    EXPECT_EQ(listed.find(start, first + 1), std::string::npos) << "runs share a start: " << listed;
    admit_all();
  }
  const std::vector<LineageBreak>& breaks = store().breaks();
  const LineageBreak& later = breaks.at(breaks.size() - 2);
  ASSERT_GT(later.shared_era, 0);
  EXPECT_TRUE(breaks.at(later.shared_era - 1).admitted) << "or its corrections would lose";
}

TEST_F(AdmittedLots, AnEarlierOneIsKeptThoughALaterOneIsShown) {
  world.run_for(2s);
  const Position heard = world.plant().store().position();
  Files first_lot = hold_up_files_for(3s);
  const Table wanted = table_of(world.plant().store().snapshot());
  const TestPlant& old = world.plant();
  const SpanId tick = id_of(*old.history().back());
  std::ranges::copy(hold_up_files_for(1s), std::back_inserter(first_lot));
  restore_after_a_gap();
  bring(late);
  admit_all();
  for (const NodeName& node : world.up()) world.restart(node);
  world.run_for(3s);
  // A gateway drops what the office says that it has, whichever file brought the span.
  for (const SpanPtr& newest : old.history()) {
    const SpanOrigin origin{old.store().epochs().back().id, newest->header().last.landmark()};
    if (origin.head < tick.last()) continue;
    ASSERT_NE(world.office("o1").replica("s01")->inlet().holding({tick, origin}), Holding::has)
        << "sent at " << origin.head.position.value;
  }
  bring(first_lot);
  admit_all();
  saved = wanted;
  expect_each_replica_to_have(saved_after(heard));
}

TEST_F(AdmittedLots, TheListStandsWhileTheFollowedHistoryPassesItsPositions) {
  world.run_for(6s);
  restore_after_a_gap();
  bring(late);
  ASSERT_TRUE(world.eventually([&] { return has_alarm(world, "spans_left_out"); }));
  const Status listed = rule(world, "admit");
  ASSERT_THAT(message_of(listed), testing::HasSubstr("will show these runs"));
  for (int step = 0; step < 100; ++step, world.run_for(200ms))
    ASSERT_EQ(rule(world, "admit"), listed);
}

enum class Rebuilt : uint8_t { never, before_both, between_them };
// What is left of a lot's heads by the time of its admission.
enum class KeptHeads : uint8_t { all, saved, none };

class TwoGaps : public AdmittedLots,
                public testing::WithParamInterface<std::tuple<Rebuilt, KeptHeads>> {
 protected:
  void restart_the_office(KeptHeads left) {
    const std::vector<NodeName> nodes = world.up();
    for (const NodeName& node : nodes) world.crash(node);
    if (left == KeptHeads::none) world.empty_caches();
    for (const NodeName& node : nodes) {
      if (left == KeptHeads::none) {
        ASSERT_EQ(world.machine(node).disk.remove(PoolMemory::path_in("/data/chains/s01/store")),
                  ok());
      }
      world.start(node);
    }
    world.run_for(15s);
  }
};

TEST_P(TwoGaps, TheLaterCorrectsTheEarlier) {
  const auto [rebuilt, heads] = GetParam();
  const std::vector<Files> lots = give_up_two_gaps();
  if (rebuilt != Rebuilt::never) lose_the_plant();
  for (const Files& lot : lots) {
    if (rebuilt == (&lot == &lots.front() ? Rebuilt::before_both : Rebuilt::between_them)) {
      if (rebuilt == Rebuilt::between_them) {
        for (const NodeName& node : world.up()) world.restart(node);
      }
      rebuild_the_plant();
      ASSERT_EQ(rule(world, "new-lineage"), ok());
      world.run_for(15s);
    }
    bring(lot);
    if (heads != KeptHeads::all) restart_the_office(heads);
    ASSERT_NE(world.chain().report.state, ChainState::forked);
    ASSERT_TRUE(world.eventually([&] { return admit().ok(); }));
    world.run_for(15s);
  }
  EXPECT_EQ(table_of(shown()).at({"volts", kTime}).bits, saved.at({"volts", kTime}).bits);
  EXPECT_EQ(test_store::conflicts_of(shown()), test_store::Conflicts{});
}

INSTANTIATE_TEST_SUITE_P(
    AdmittedLots, TwoGaps,
    testing::Combine(testing::Values(Rebuilt::never, Rebuilt::before_both, Rebuilt::between_them),
                     testing::Values(KeptHeads::all, KeptHeads::saved, KeptHeads::none)));

TEST_F(AdmittedLots, TicksTakeANameThatAnotherRunHas) {
  bring(lose_a_name_and_rule());
  admit_all();
  EXPECT_THAT(keys(), testing::ElementsAre("amps", "volts"));
  expect_it_to_outlast_faults(saved_after(after_gap));
}

TEST_F(AdmittedLots, ARunOfACopyDoesNotStandForAGapAtItsPositions) {
  TestPlant& original = world.plant();
  original.stop();
  world.start_plant("s01", backup).sample_time_ns = 1000;
  const Files of_the_copy = hold_up_files_for(55s);
  world.plant().stop();
  world.start_plant("s01", original.history());
  world.run_for(5s);
  const Position heard = world.plant().store().position();
  late = hold_up_files_for(40s);
  give_up_the_gap();
  saved = table_of(world.plant().store().snapshot());
  deliver(of_the_copy);
  ASSERT_TRUE(world.eventually([&] { return rule(world, "dismiss-fork").ok(); }));
  world.run_for(15s);
  admit_all();
  bring(late);
  admit_all();
  expect_each_replica_to_have(saved_after(heard));
}

}  // namespace
}  // namespace weir::office
