// The table of docs/internals/board.md, cell by cell, on simulated machines.
#include "board/test_office.h"

namespace weir::board {
namespace {

constexpr Duration kPromised = 5s;

class Availability : public testing::TestWithParam<size_t> {
 protected:
  // Leaves the office current, with a backup of each disk that is some boards old.
  Availability() {
    office_.settle();
    for (size_t node = 0; node < office_.size(); ++node) {
      backups_.push_back(office_.machine(node).disk.image());
    }
    EXPECT_TRUE(office_.serves_within(1s));
  }

  bool serves() { return office_.serves_within(kPromised, office_.soundest_chain()); }
  bool waits() {
    for (size_t node = 0; node < office_.size(); ++node) {
      if (office_.is_up(node) && office_.read(node).ok()) return false;
    }
    return !office_.serves_within(30s, office_.soundest_chain());
  }
  // The clerk is first, since its loss costs most.
  std::vector<size_t> keepers() {
    const size_t clerk = office_.clerk().value();
    std::vector<size_t> nodes{clerk};
    for (const NodeName& name : office_.node(clerk).latest()->keepers().present) {
      if (name != TestOffice::name_of(clerk)) nodes.push_back(TestOffice::number_of(name));
    }
    return nodes;
  }
  // All that are up lose power and return, one of them on an old disk.
  void cut_all_power(size_t old) {
    std::vector<size_t> returning;
    for (size_t node = 0; node < office_.size(); ++node) {
      if (office_.is_up(node)) returning.push_back(node);
    }
    for (const size_t node : returning) office_.cut_power(node);
    if (office_.size() > 1) office_.machine(old).disk.restore(backups_[old]);
    for (const size_t node : returning) office_.start(node);
  }
  void lose_rack(size_t rack) {
    for (size_t node = rack; node < office_.size(); node += 3) office_.cut_power(node);
  }

  TestOffice office_{{.nodes = GetParam(), .chains = std::min<size_t>(GetParam(), 12)}};
  std::vector<fake::Disk::Image> backups_;
};

class OfSeveral : public Availability {};

TEST_P(Availability, UpToSixAreKeepersAndSpreadOverTheRacks) {
  std::map<size_t, size_t> by_rack;
  for (const size_t node : keepers()) ++by_rack[node % 3];
  EXPECT_EQ(keepers().size(), std::min<size_t>(GetParam(), 6));
  for (const auto& [rack, count] : by_rack) EXPECT_LE(count, 2) << rack;
}

TEST_P(Availability, APowerCutFromWhichAllReturn) {
  cut_all_power(keepers().back());
  EXPECT_TRUE(serves());
}

TEST_P(OfSeveral, TheClerkDies) {
  office_.cut_power(keepers()[0]);
  EXPECT_TRUE(serves());
}

TEST_P(OfSeveral, TheClerkFreezesAndWakes) {
  const std::vector<size_t> nodes = keepers();
  office_.machine(nodes[0]).pause_for(4s);
  const Position before = office_.read(nodes[1]).value()->chains[0].point.position;
  office_.scheduler.run_for(3s);
  EXPECT_GT(office_.read(nodes[1]).value()->chains[0].point.position, before + 10);
  EXPECT_TRUE(office_.read(nodes[0]).ok());
  EXPECT_TRUE(serves());
}

TEST_P(OfSeveral, EachReturnsEmptyInTurn) {
  for (const size_t node : keepers()) {
    office_.restart(node, fake::Disk::Image{});
    EXPECT_TRUE(serves());
    office_.settle();
  }
}

TEST_P(OfSeveral, OneDiesAndAnotherRestartsOnAnOldDisk) {
  const std::vector<size_t> nodes = keepers();
  office_.cut_power(nodes[1]);
  office_.restart(nodes[0], backups_[nodes[0]]);
  EXPECT_TRUE(GetParam() == 3 ? waits() : serves());
  office_.start(nodes[1]);
  EXPECT_TRUE(serves());
}

TEST_P(OfSeveral, OneHasLongBeenDeadAndThePowerFails) {
  const std::vector<size_t> nodes = keepers();
  office_.cut_power(nodes[1]);
  office_.scheduler.run_for(13s);
  cut_all_power(nodes[0]);
  EXPECT_TRUE(serves());
}

TEST_P(OfSeveral, APowerCutFromWhichOneDoesNotReturn) {
  const std::vector<size_t> nodes = keepers();
  office_.cut_power(nodes[0]);
  cut_all_power(nodes[1]);
  EXPECT_TRUE(GetParam() == 3 ? waits() : serves());
}

TEST_P(OfSeveral, TwoDieAtOnce) {
  const std::vector<size_t> nodes = keepers();
  office_.cut_power(nodes[0]);
  office_.cut_power(nodes[1]);
  EXPECT_TRUE(GetParam() < 6 ? waits() : serves());
  if (GetParam() < 6) return;
  cut_all_power(nodes[2]);
  EXPECT_TRUE(serves());
}

TEST_P(OfSeveral, TheFirstRackIsLost) {
  lose_rack(0);
  EXPECT_TRUE(GetParam() == 4 ? waits() : serves());
}

TEST_P(OfSeveral, ARackIsLostInAPowerCut) {
  const std::vector<size_t> nodes = keepers();
  const size_t old = *std::ranges::find_if(nodes, [](size_t node) { return node % 3 != 1; });
  lose_rack(1);
  cut_all_power(old);
  EXPECT_TRUE(GetParam() == 3 ? waits() : serves());
}

TEST_P(OfSeveral, KeepersDieOneAfterAnother) {
  const size_t survivable = GetParam() == 3 ? 1 : GetParam() == 4 ? 2 : 3;
  for (size_t count = 0; count < survivable; ++count) {
    office_.cut_power(office_.clerk().value());
    office_.scheduler.run_for(13s);
    EXPECT_TRUE(office_.read(office_.clerk().value()).ok());
    EXPECT_TRUE(office_.edit({share("change")}).ok());
  }
}

// Statements run all the time, and TestOffice checks each against those that have ended.
TEST_P(OfSeveral, NoReadGoesBackInAStorm) {
  size_t answered = 0;
  fake::Scheduler& scheduler = office_.scheduler;
  fake::Network::Faults& faults = office_.network.faults;
  std::optional<size_t> bad;
  for (int round = 0; round < 40; ++round) {
    const size_t node = scheduler.below(std::min<size_t>(office_.size(), 8));
    if (bad && office_.node(*bad).state().is_open) bad.reset();
    const uint64_t draw = scheduler.below(8);
    if (draw == 0 && !bad) {
      office_.restart(bad.emplace(node),
                      scheduler.chance(0.5) ? backups_[node] : fake::Disk::Image{});
    } else if (draw == 1) {
      for (size_t each = 0; each < office_.size(); ++each) office_.restart(each);
    } else if (draw == 2) {
      office_.restart(node);
    } else if (draw == 3) {
      office_.machine(node).pause_for(scheduler.between(0s, 3s));
    } else if (draw == 4) {
      office_.network.isolate(TestOffice::name_of(office_.clerk().value_or(node)));
    } else if (draw == 5) {
      office_.machine(node).disk.faults.sync_failure = 0.3;
    } else {
      faults = {.loss = 0.05, .duplication = 0.05, .reordering = 0.05};
      for (size_t each = 0; each < office_.size(); ++each) office_.machine(each).disk.faults = {};
    }

    for (int step = 0; step < 40; ++step) {
      const size_t at = scheduler.below(office_.size());
      office_.begin_read(at,
                         [&](const Result<BoardPtr>& board) { answered += board.ok() ? 1 : 0; });
      scheduler.run_for(scheduler.between(0ms, 40ms));
    }
  }
  faults = {};
  for (size_t each = 0; each < office_.size(); ++each) office_.machine(each).disk.faults = {};
  scheduler.run_for(3s);
  EXPECT_TRUE(serves());
  EXPECT_GT(answered, 400);
}

INSTANTIATE_TEST_SUITE_P(Nodes, Availability, testing::Values(1, 3, 4, 6, 24),
                         testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(Nodes, OfSeveral, testing::Values(3, 4, 6, 24),
                         testing::PrintToStringParamName());

TEST(SixNodes, AnyTwoDieAndThenThePowerFails) {
  for (size_t one = 0; one < 6; ++one) {
    for (size_t other = 0; other < one; ++other) {
      TestOffice office({.chains = 6, .seed = 6 * one + other});
      office.settle();
      office.cut_power(one);
      office.cut_power(other);
      EXPECT_TRUE(office.serves_within(2s, office.soundest_chain())) << one << " and " << other;
      for (size_t node = 0; node < 6; ++node) {
        if (office.is_up(node)) office.restart(node);
      }
      EXPECT_TRUE(office.serves_within(2s, office.soundest_chain())) << one << " and " << other;
    }
  }
}

}  // namespace
}  // namespace weir::board
