// Two nodes save writes while the third is missing, and the history gets them later.
#include <random>

#include "consensus/epoch_id.h"
#include "plant/possible_loss.h"
#include "plant/test_substation.h"

namespace weir::test_substation {
namespace {

using Image = fake::Disk::Image;

class Holding : public Substation {
 protected:
  void black_out() {
    for (Node& node : nodes) {
      if (node.plant) stop(node);
    }
  }
  void start_all_but(const Node* dead) {
    for (Node& node : nodes) {
      if (&node != dead && !node.plant) start(node);
    }
  }
  static void put_back(Node& node, const Image& image) {
    if (node.plant) stop(node);
    node.machine.disk.restore(image);
  }
  static bool has_alarm(const Node& node, std::string_view code) {
    return std::ranges::count(node.plant->alarms(), code, &Alarm::code) > 0;
  }
  bool comes_to_hold(Node& one, Node& other) {
    const auto holds = [&](Node& node) { return node.plant->holds_writes_of("any"); };
    return scheduler.run_until([&] { return holds(one) && holds(other); }, 15s);
  }
  bool settles() {
    const auto is_settled = [&](const Node& node) {
      return !node.plant || (node.plant->knows_registers() && node.plant->takes_writes().ok() &&
                             !has_alarm(node, "writes_held"));
    };
    scheduler.run_for(3s);
    return scheduler.run_until([&] { return std::ranges::all_of(nodes, is_settled); }, 60s);
  }
  void save(Node& node, int64_t time_ns, double value) {
    ASSERT_EQ(write(node, "m", time_ns, value), ok());
  }
  void expect_all_saved() {
    ASSERT_TRUE(settles());
    for (Node& node : nodes) {
      if (!node.plant) continue;
      EXPECT_EQ(read(node), saved) << node.machine.self();
      EXPECT_THAT(node.machine.disk.list("/data/interims").value_or(std::vector<std::string>()),
                  testing::IsEmpty());
    }
  }
  // `a` and `b` hold writes, after a power cut in which `c` died.
  void hold_without_c() {
    save(a(), 1, 1);
    scheduler.run_for(1s);
    black_out();
    start_all_but(&c());
    ASSERT_TRUE(comes_to_hold(a(), b()));
  }
  void cut_off(const Node& node) { network.isolate(node.machine.self()); }

  Node& a() { return nodes[0]; }
  Node& b() { return nodes[1]; }
  Node& c() { return nodes[2]; }
};

TEST_F(Holding, TwoSurvivorsOfAPowerCutSaveWritesAndTheHistoryGetsEachOnce) {
  hold_without_c();
  for (int i = 0; i < 20; ++i) save(i % 2 == 0 ? a() : b(), i / 3, i + 10);
  EXPECT_TRUE(has_alarm(a(), "writes_held"));
  EXPECT_FALSE(can_read(a()));
  start(c());
  expect_all_saved();
  EXPECT_EQ(store_of(c()).stats().row_count, 21);
  EXPECT_FALSE(has_alarm(a(), "writes_may_be_lost"));
}

TEST_F(Holding, WhatOnlyTheDeadNodeHasComesBeforeTheHeldWrites) {
  save(a(), 1, 1);
  scheduler.run_for(1s);
  const Image early = a().machine.disk.image();
  cut_off(b());
  scheduler.run_for(2s);
  save(c(), 2, 2);
  save(c(), 3, 3);
  black_out();
  network.faults.cut.clear();
  put_back(a(), early);
  start_all_but(&c());
  ASSERT_TRUE(comes_to_hold(a(), b()));
  save(b(), 3, 4);
  start(c());
  expect_all_saved();
}

TEST_F(Holding, AnEmptyThirdNodeOrAnOverrideEndsTheWait) {
  hold_without_c();
  save(b(), 1, 2);
  put_back(c(), {});
  start(c());
  expect_all_saved();
  EXPECT_FALSE(has_alarm(a(), "writes_may_be_lost"));

  hold_without_c();
  save(b(), 1, 3);
  for (Node* node : {&a(), &b()}) ASSERT_TRUE(node->plant->commands().override_gate("ann").value());
  expect_all_saved();
  EXPECT_TRUE(has_alarm(a(), "writes_may_be_lost"));
}

TEST_F(Holding, HeldWritesOutliveAnotherPowerCutAndAnOldDisk) {
  hold_without_c();
  save(a(), 1, 2);
  const Image early = b().machine.disk.image();
  save(a(), 2, 3);
  save(a(), 3, 4);
  black_out();
  put_back(b(), early);
  start_all_but(&c());
  ASSERT_TRUE(comes_to_hold(a(), b()));
  save(b(), 3, 5);
  start(c());
  expect_all_saved();
}

TEST_F(Holding, AnInterimThatItsNodeHasForgottenComesBeforeOneThatItBeganSince) {
  scheduler.run_for(1s);
  const Image early = a().machine.disk.image();
  for (const double value : {2, 3}) {
    black_out();
    start_all_but(&c());
    ASSERT_TRUE(comes_to_hold(a(), b()));
    save(a(), 1, value);
  }
  black_out();
  put_back(a(), early);
  start_all_but(&b());
  ASSERT_TRUE(comes_to_hold(a(), c()));
  save(c(), 1, 4);
  start(b());
  expect_all_saved();
}

TEST_F(Holding, WritesGoOnWhileALongInterimIsMovedAndNoBoundaryIsDatedAfterThem) {
  hold_without_c();
  const std::string text(50'000, 'x');
  for (int i = 0; i < 100; ++i) {
    const SharedBytes entry =
        encode_entry(a().plant->parse(fmt::format("t v=\"{}{}\" {}", text, i, i), {})->batch);
    ASSERT_EQ(outcome_of<Status>([&](auto done) { a().plant->write(entry, std::move(done)); }),
              ok());
  }
  const int64_t held_ns = a().plant->wall_ns();
  const uint64_t rows_held = 101;
  scheduler.run_for(1min);
  const Position before = store_of(a()).applied().position;
  start(c());
  int refusals = 0;
  for (int i = 0; i < 400; ++i) {
    refusals += write(b(), "m", 5, i).ok() ? 0 : 1;
    scheduler.run_for(10ms);
    const PlantStore& store = store_of(a());
    if (store.applied().position == before || store.stats().row_count >= rows_held) continue;
    EXPECT_LE(store.applied().wall_ns, held_ns);
  }
  EXPECT_EQ(refusals, 0);
  EXPECT_TRUE(settles());
  EXPECT_EQ(store_of(c()).stats().row_count, rows_held + 400);
}

TEST_F(Holding, ALineWithoutATimeGetsThatOfItsAnswer) {
  hold_without_c();
  scheduler.run_for(3s);
  const int64_t before_ns = b().plant->wall_ns();
  const SharedBytes entry = encode_entry(b().plant->parse("u v=7", {})->batch);
  ASSERT_EQ(outcome_of<Status>([&](auto done) { b().plant->write(entry, std::move(done)); }), ok());
  scheduler.run_for(5min);
  start(c());
  ASSERT_TRUE(settles());
  const std::string sample = read(c()).rbegin()->first;
  ASSERT_THAT(sample, testing::StartsWith("u "));
  EXPECT_LT(std::abs(std::stoll(sample.substr(2)) - before_ns), Duration(1s).count());
}

TEST_F(Holding, SeriesAreLimitedWhileHeldSinceTheLogRefusesNoneLater) {
  hold_without_c();
  uint64_t taken = 0;
  while (taken <= kSeriesMax && write(a(), fmt::format("n{}", taken), 1, 1).ok()) ++taken;
  EXPECT_LE(taken, kSeriesMax);
  ASSERT_EQ(write(b(), "another", 1, 1), ok());
  start(c());
  expect_all_saved();
}

TEST_F(Holding, ANodeThatWasVotedOutHoldsNothingSinceThePairCanGoOnWithoutIt) {
  stop(b());
  scheduler.run_for(12s);
  save(a(), 1, 1);
  black_out();
  start_all_but(&c());
  EXPECT_FALSE(comes_to_hold(a(), b()));
}

TEST_F(Holding, OneMemberThatHasRunThroughoutIsEnoughToMoveAnInterim) {
  hold_without_c();
  save(a(), 1, 2);
  start(c());
  ASSERT_TRUE(
      scheduler.run_until([&] { return !a().plant->replica().log().status().leader.empty(); }, 5s));
  stop(b());
  expect_all_saved();
}

TEST_F(Holding, AWriteIsAcknowledgedOnlyOnceBothDisksHaveIt) {
  hold_without_c();
  b().machine.disk.faults.sync_failure = 1;
  EXPECT_TRUE(absl::IsUnavailable(write(a(), "m", 2, 2)));
}

TEST_F(Holding, ARestartedNodesCopyIsNotTakenForAllOfAnInterim) {
  hold_without_c();
  const Image early = a().machine.disk.image();
  save(a(), 1, 2);
  put_back(a(), early);
  start_all_but(nullptr);
  ASSERT_TRUE(scheduler.run_until(
      [&] { return a().plant->role() != LogRole::gated && c().plant->role() != LogRole::gated; },
      5s));
  stop(b());
  scheduler.run_for(20s);
  EXPECT_FALSE(write(a(), "m", 1, 3).ok());
  start(b());
  expect_all_saved();
}

TEST_F(Holding, APlantThatIsRestoredUnderOtherNamesHasTheHeldWrites) {
  hold_without_c();
  save(a(), 1, 2);
  black_out();
  const Image image = b().machine.disk.image();
  names = {"x", "y", "z"};
  for (const NodeName& name : names) {
    Node& node = nodes.emplace_back(network, name);
    node.machine.disk.restore(image);
    start(node);
  }
  expect_all_saved();
}

TEST_F(Holding, WritesThatWereHeldBeforeAStartFollowNoColdElection) {
  for (const bool restarts : {false, true}) {
    hold_without_c();
    save(a(), 1, 2);
    if (restarts) black_out();
    start_all_but(nullptr);
    expect_all_saved();
    EXPECT_EQ(is_warm_epoch(store_of(c()).epochs().back().id), restarts);
  }
}

TEST_F(Holding, TheLossOfBothCopiesIsToldOf) {
  hold_without_c();
  save(a(), 1, 2);
  start(c());
  const auto is_recorded = [&] {
    return c().plant->knows_registers() && has_alarm(c(), "writes_held");
  };
  ASSERT_TRUE(scheduler.run_until(is_recorded, 5s));
  black_out();
  for (Node* node : {&a(), &b()}) ASSERT_EQ(node->machine.disk.remove("/data/interims"), ok());
  start_all_but(nullptr);
  ASSERT_TRUE(settles());
  EXPECT_TRUE(has_alarm(c(), "writes_may_be_lost"));
}

TEST_F(Holding, TwoLostDisksAreAuditedAndRaiseAnAlarmForADay) {
  save(a(), 1, 1);
  scheduler.run_for(1s);
  put_back(a(), {});
  put_back(b(), {});
  start_all_but(nullptr);
  expect_all_saved();
  EXPECT_THAT(c().plant->health().alarms,
              testing::Contains(testing::Field(&Alarm::code, "writes_may_be_lost")));
  const Registers& registers = c().plant->replica().registers();
  EXPECT_TRUE(possible_loss_alarm(registers, 24h, budget.outage));
  EXPECT_FALSE(possible_loss_alarm(registers, 25h, budget.outage));
}

// One client writes through any node, while power fails, machines stay dead, and disks are put
// back. Each write also sets the samples of all since the last acknowledged one, so the final
// values show whether any came out of order.
class HoldingStorm : public Holding, public testing::WithParamInterface<int> {
 protected:
  Node& any() { return nodes[dice() % 3]; }

  void work_for(Duration length) {
    for (const Duration end = scheduler.now() + length; scheduler.now() < end;) {
      scheduler.run_for(dice() % 400 * 1ms);
      Node& node = any();
      if (!node.plant) continue;
      std::string lines;
      for (int64_t cell = acknowledged; cell <= sent + 1; ++cell) {
        lines += fmt::format("m v={} {}\n", sent + 1, cell);
      }
      ++sent;
      const bool is_held = node.plant->holds_writes_of("any");
      const SharedBytes entry = encode_entry(node.plant->parse(lines, {})->batch);
      const auto outcome = std::make_shared<std::optional<Status>>();
      node.plant->write(entry, [outcome](const Status& status) { *outcome = status; });
      if (dice() % 40 == 0) {
        scheduler.run_for(dice() % 3000 * 1us);
        strike();
      }
      scheduler.run_until([&] { return outcome->has_value(); }, 5s);
      if (!outcome->value_or(unavailable("no answer")).ok()) continue;
      for (; acknowledged <= sent; ++acknowledged) least[acknowledged] = sent;
      acknowledged = sent;
      held += is_held ? 1 : 0;
    }
  }

  void strike() {
    Node& node = any();
    switch (dice() % 9) {
      case 0:
      case 1:
      case 2:
        black_out();
        if (dice() % 2 == 0) lose_disk(any());
        return start_all_but(dead = dead != nullptr && dice() % 2 == 0 ? dead : &node);
      case 3:
        if (node.plant) stop(node);
        return start_all_but(dead);
      case 4:
        return cut_off(node);
      case 5:
        network.faults.cut.emplace(node.machine.self(), any().machine.self());
        return;
      case 6:
        images[&node] = node.machine.disk.image();
        return;
      default:
        network.faults.cut.clear();
        return start_all_but(dead = nullptr);
    }
  }

  // Once, until the plant has settled.
  void lose_disk(Node& node) {
    if (!std::exchange(has_lost_disk, true)) put_back(node, images[&node]);
  }

  std::mt19937_64 dice{static_cast<uint64_t>(GetParam())};
  std::map<Node*, Image> images;
  Node* dead = nullptr;
  bool has_lost_disk = false;
  int64_t sent = 0;
  int64_t acknowledged = 0;
  std::map<int64_t, int64_t> least;
  int held = 0;
};

TEST_P(HoldingStorm, NoAcknowledgedWriteIsLostOrReordered) {
  network.faults = {.delay_max = GetParam() % 3 == 0 ? 30ms : 1ms,
                    .loss = GetParam() % 4 == 0 ? 0.02 : 0,
                    .duplication = GetParam() % 5 == 0 ? 0.05 : 0,
                    .reordering = GetParam() % 5 == 0 ? 0.05 : 0};
  for (int round = 0; round < 3; ++round) {
    work_for(2s);
    for (Node& node : nodes) images[&node] = node.machine.disk.image();
    for (int step = 0; step < 8; ++step) {
      strike();
      work_for(dice() % 3 == 0 ? dice() % 2000 * 1ms : 16s);
    }
    network.faults.cut.clear();
    start_all_but(dead = nullptr);
    scheduler.run_for(10s);
    ASSERT_TRUE(settles());
    has_lost_disk = false;
  }
  network.faults = {};
  ASSERT_TRUE(settles());
  Values values = read(any());
  for (const auto& [cell, value] : least) {
    ASSERT_GE(values[fmt::format("m {}", cell)], value) << "sample " << cell;
  }
  EXPECT_FALSE(has_alarm(a(), "writes_may_be_lost"));
  fmt::print("{} writes, {} of them held\n", sent, held);
}

INSTANTIATE_TEST_SUITE_P(Seeds, HoldingStorm,
                         testing::Range(0, std::getenv("WEIR_LONG") ? 1000 : 12));

}  // namespace
}  // namespace weir::test_substation
