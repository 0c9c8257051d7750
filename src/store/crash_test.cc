// The store under every disk fault, against the plain model.
#include "store/lineage/history.h"
#include "store/test_node.h"

namespace weir::test_store {
namespace {

// Offers a history in a shuffled order, with repeats, as a carousel would.
class Ordeal {
 public:
  explicit Ordeal(uint64_t seed) : world(seed), chain(seed) { chain.add_random(90); }

  void offer_some() {
    fake::Scheduler& dice = world.scheduler;
    const size_t next = node.store->applied().position.value / 3;
    SpanPtr span = chain.live[std::min(chain.live.size() - 1, next + dice.below(4))];
    if (dice.chance(0.04)) span = chain.sealed[dice.below(chain.sealed.size())];
    node.office().offer(*span->bytes(), [this, span](const Result<Verdict>& verdict) {
      if (!verdict.ok()) return;
      EXPECT_NE(*verdict, Verdict::fork);
      if (*verdict == Verdict::apply) {
        EXPECT_GE(node.store->position(), end_of(span));
      }
    });
    dice.run_for(dice.chance(0.05) ? 1s : dice.between(0ms, 2ms));
    confirm();
  }

  void confirm() {
    ASSERT_GE(node.store->position(), confirmed_);
    confirmed_ = node.store->position();
  }

  void check() {
    confirm();
    const storage::Era& era = node.store->history().newest().era();
    storage::Tally held;
    storage::Tally readable;
    for (const auto& [last, entry] : era.entries()) {
      (last > era.applied().position() ? held : readable).add(entry.stored);
    }
    ASSERT_EQ(era.held(), held);
    ASSERT_EQ(era.readable(), readable);
    ASSERT_EQ(node.table(), chain.table_at(confirmed_));
  }

  void heal_and_finish() {
    node.machine.disk.faults = {};
    node.offer(chain.live);
    world.scheduler.run_for(3min);
    EXPECT_EQ(node.store->applied(), chain.last());
    EXPECT_EQ(node.store->sealed(), chain.sealed.back()->header().last);
    EXPECT_EQ(node.store->epochs(), chain.epochs);
    EXPECT_EQ(node.span_files().size(), node.store->stats().file_count);
    check();
    node.power_cycle();
    check();
  }

  World world;
  Chain chain;
  Node node{world, "a"};

 private:
  Position confirmed_;
};

TEST(Crash, APowerCutAtAnyStepLosesNothingApplied) {
  for (uint64_t step = 0;; ++step) {
    SCOPED_TRACE(step);
    Ordeal ordeal(1);
    bool frozen = false;
    ordeal.node.machine.disk.faults = {.changes_until_frozen = step,
                                       .on_frozen = [&] { frozen = true; }};
    while (!frozen && ordeal.node.store->applied() != ordeal.chain.last()) ordeal.offer_some();
    ordeal.world.scheduler.run_until([&] { return frozen; }, 5s);
    if (!frozen) {
      EXPECT_GT(step, 200);
      return;
    }
    ordeal.confirm();
    ordeal.node.power_cycle();
    ordeal.check();
    if (step % 16 == 0) ordeal.heal_and_finish();
    if (HasFailure()) return;
  }
}

TEST(Crash, MixedFaultsCostOnlyTime) {
  for (uint64_t seed = 0; seed < 60 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Ordeal ordeal(seed);
    fake::Scheduler& dice = ordeal.world.scheduler;
    fake::Disk& disk = ordeal.node.machine.disk;
    for (int round = 0; round < 12; ++round) {
      disk.faults = {.sync_failure = dice.chance(0.4) ? 0.2 : 0};
      if (dice.chance(0.3)) disk.faults.capacity_bytes = disk.used_bytes() + dice.below(2000);
      for (uint64_t count = dice.below(40); count > 0; --count) ordeal.offer_some();
      ordeal.check();
      if (dice.chance(0.3)) continue;

      // A killed process leaves unsynced writes readable; recovery itself may be cut short.
      ordeal.node.stop();
      disk.faults = {};
      if (dice.chance(0.5)) disk.lose_power();
      if (dice.chance(0.3)) disk.faults.changes_until_frozen = dice.below(8);
      if (ordeal.node.try_start().ok()) ordeal.confirm();
      disk.faults = {};
      ordeal.node.power_cycle();
      ordeal.check();
    }
    ordeal.heal_and_finish();
  }
}

TEST(Crash, AStoreOpensAndAnswersOnAFullDisk) {
  Ordeal ordeal(3);
  for (int i = 0; i < 60; ++i) ordeal.offer_some();
  ordeal.node.machine.lose_power();
  ordeal.node.machine.disk.faults.capacity_bytes = ordeal.node.machine.disk.used_bytes();
  ordeal.node.start();
  ordeal.check();
  ordeal.heal_and_finish();
}

}  // namespace
}  // namespace weir::test_store
