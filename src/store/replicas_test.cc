// Two replicas under everything at once: loss, crashes, rot, expiry, compaction and a lineage
// break.
#include "store/lineage/history.h"
#include "store/test_node.h"
#include "store/test_selection.h"

namespace weir::test_store {
namespace {

StoreOptions options_for(uint64_t seed) {
  StoreOptions options = office_options();
  options.retention = seed % 2 == 0 ? 0s : seed % 4 == 1 ? 30s : 330s;
  options.scrub_period = 2s;
  return options;
}

// Faults that destroy data strike only `b`, and `a` gets every span in the end.
class Replicas {
 public:
  explicit Replicas(uint64_t seed)
      : world_(seed),
        dice_(world_.scheduler),
        a_(world_, "a", options_for(seed)),
        b_(world_, "b", options_for(seed)),
        chains_{Chain(seed)} {
    world_.network.faults = {.loss = 0.05, .duplication = 0.05, .reordering = 0.05};
  }

  void run() {
    for (int round = 0; round < 30 && !testing::Test::HasFailure(); ++round) {
      if (round == 15 && dice_.chance(0.7)) break_lineage();
      send(dice_.below(25));
      strike();
      if (dice_.chance(0.4)) b_.exchange->pull("s01", "a", {}, [](const auto&) {});
      if (dice_.chance(0.3)) a_.exchange->pull("s01", "b", {}, [](const auto&) {});
      dice_.run_for(dice_.between(0ms, dice_.chance(0.5) ? 10ms : 2s));
      check(a_);
      check(b_);
    }
    converge();
  }

 private:
  void send(size_t ticks) {
    Chain& chain = chains_.back();
    const size_t first = chain.live.size();
    chain.add_random(ticks);
    for (Node* node : {&a_, &b_}) {
      if (node->office().breaks().size() + 1 < chains_.size()) continue;
      for (const SpanPtr& span : std::span(chain.live).subspan(first)) {
        if (dice_.chance(0.97)) offer(*node, span);
      }
      for (const SpanPtr& span : chain.sealed) {
        if (dice_.chance(0.3)) offer(*node, span);
      }
    }
  }

  static void offer(Node& node, const SpanPtr& span) {
    node.office().offer(*span->bytes(), [](const Result<Verdict>& verdict) {
      EXPECT_FALSE(verdict.ok() && *verdict == Verdict::fork);
    });
  }

  void strike() {
    dice_.run_for(dice_.between(0ms, 15ms));
    if (dice_.chance(0.2)) {
      Node& node = dice_.chance(0.5) ? a_ : b_;
      const Position confirmed = node.store->position();
      node.power_cycle();
      EXPECT_TRUE(&node == &b_ || node.store->position() >= confirmed);
    } else if (dice_.chance(0.05)) {
      b_.stop();
      b_.machine.disk.restore({});
      b_.start();
    } else if (const auto files = b_.span_files(); !files.empty() && dice_.chance(0.2)) {
      const std::string& path = files[dice_.below(files.size())];
      b_.machine.disk.flip_bit(path, dice_.below(8 * b_.machine.disk.image()[path].size()));
    }
  }

  void fill(Node& node) {
    dice_.run_for(1s);
    node.offer(chains_.back().sealed);
    node.offer(chains_.back().live);
  }

  // To a rebuilt plant, or past a gap in the same one.
  void break_lineage() {
    Chain next(dice_.random());
    fill(a_);
    LineageBreak facts{a_.store->applied().position, next.lineage()};
    if (dice_.chance(0.5)) {
      next = chains_.back();
      next.add_random(10);
      facts = {facts.old_last, next.lineage(), end_of(next.add({.closes_seal = true}))};
    }
    ASSERT_EQ(a_.start_lineage(facts), ok());
    dice_.run_for(1s);
    b_.stop();  // so that it offers nothing of the new lineage before it knows of the break
    b_.start();
    chains_.push_back(std::move(next));
  }

  void check(Node& node) {
    const storage::History& history = node.store->history();
    Table expected;
    for (size_t index = 0; index <= history.working_era(); ++index) {
      const storage::Era& era = history.ingesters()[index]->era();
      // Expiry goes oldest first, across lineages too.
      if (era.floor().position() > era.origin()) expected.clear();
      Range kept{era.floor().position(), era.applied().position()};
      if (!era.entries().empty() && kept.last > kept.after) {
        kept.after = std::min(kept.after, era.entries().begin()->second.stored.range().after);
      }
      // What has expired is not shown, even before it is erased.
      for (const auto& [last, entry] : era.entries()) {
        const Duration keep = node.options.retention;
        if (keep == 0s || last > kept.last || history.age_of(index, entry.stored.header()) < keep)
          break;
        const bool ends_era = last == kept.last && index < history.working_era();
        if (!entry.stored.file && !entry.stored.header().closes_seal() && !ends_era) continue;
        expected.clear();
        kept.after = last;
      }
      chains_[index].play(kept, expected, history.shown(index, Position{}).value);
    }
    const SnapshotPtr snapshot = node.store->snapshot();
    const Result<Table> table = read_table(*snapshot, everything(*snapshot));
    if (&node == &b_ && absl::IsDataLoss(table.status())) return;
    ASSERT_EQ(must(table), expected);
  }

  void converge() {
    world_.network.faults = {};
    chains_.back().add({.closes_seal = true});
    fill(a_);
    for (int round = 0; round < 3; ++round) {
      dice_.run_for(70s);
      b_.pull("a").IgnoreError();
    }
    for (Node* node : {&a_, &b_}) {
      EXPECT_EQ(node->store->position(), a_.store->shown(chains_.back().last().position));
      EXPECT_EQ(node->store->alarms(), std::vector<Alarm>());
      EXPECT_EQ(node->span_files().size(), node->store->stats().file_count);
      check(*node);
    }
  }

  World world_;
  fake::Scheduler& dice_;
  Node a_;
  Node b_;
  std::vector<Chain> chains_;
};

TEST(Replicas, ReadRightlyUnderAllFaultsAndConverge) {
  const int first = GTEST_FLAG_GET(random_seed);
  for (int seed = first; seed < first + 24 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Replicas(seed).run();
  }
}

}  // namespace
}  // namespace weir::test_store
